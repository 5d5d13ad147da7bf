# Hosts that restarted in turn without their stores were all admitted

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Four hosts restarted 1 s apart without `nodes/*/data`. All were admitted, and proven slots became empty. A new script with eight validators
gave a violation on the protocol clock. On the wall clock all four hosts were admitted too, and that one run had no violation.

**Cause.** A host without stores counted every peer that answered as having its data, including one that had just joined empty. The coordinator counts unrepaired
validators, but only beside an outdated host. These hosts had a current time bound, and an absent store was taken for a `disk = "empty"` fault.

**Fix.** A joining host asks its peers for their unrepaired nodes, and waits while those and its own outdated stores are a quorum. A store is outdated if it lacks a
logged vote or its latest flush, and the event log records no loss since the last vote. That exempts disk faults, and covers a host with only some stores absent or old.
The host also reports those stores to the coordinator, which on the protocol clock refuses hosts that join at the same moment. The wall clock has no switch that reports a
repair, so there each agent asks its unrepaired nodes for `/v1/status` once a second.

Changing only the coordinator was considered. It would have left the wall clock open, which has no epochs.

**Tests.** `hosts_that_lose_their_stores_in_turn_form_no_quorum_on_the_protocol_clock` and `..._on_the_wall_clock` fail without the fix.
`every_host_may_lose_its_stores_after_the_previous_repair_on_the_protocol_clock` and `..._on_the_wall_clock` show that a rolling replacement still works.
`unrepaired_validators_of_answering_hosts_count_unless_a_fault_explains_the_loss` and `store_that_the_host_finds_outdated_counts_until_its_first_epoch` cover the counts.
With the script, the third and fourth host now wait on both clocks, and the run has no violation.

**Cost.** The hosts' service has one more request. A joining host reads the event log of each validator with a lost store once more for each try. A validator counts until
it is `ready`, so a rolling replacement that does not wait for that can now stop a run whose nodes had already copied the chain.

**Limits.** On the wall clock, hosts that each keep some of their stores do not count each other if they start at the same moment.
`hosts_that_keep_some_stores_and_start_together_form_no_quorum` shows that and is expected to fail.

**Closed** by [generations and one validation](../../decisions/drivers-of-the-supervisor.md).
