# `resume` reported a false violation of order for a run whose nodes had moved

**Found by** an independent test of several hosts, by a model.

**Symptom.** A check that began before a node's move, as in a new or an old run directory without the hosts' copy of the results, exited
with 1: "gap: validator 6 reported slot 21 after slot 0".

**Cause.** The event log of a moved node begins at the checkpoint of its move. A reader from genesis did not mark the node as unobserved
until then. Where a later reader did, the checker still took the node's next record for a gap.

**Fix.** A reader from genesis marks the node as unobserved if its log begins after slot 0 without its first start. The checker reports the
records that an unobserved node skips as missing data, so the run exits with 3. Any later gap of that node is still a violation.

**Tests.** `node_whose_log_begins_after_slot_0_is_unobserved_from_genesis` and
`records_from_a_time_without_an_event_log_are_missing_data_and_a_later_gap_is_a_violation`. Both failed without the fix.
