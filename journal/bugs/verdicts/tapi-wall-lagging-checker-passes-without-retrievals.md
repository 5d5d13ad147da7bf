# Availability held on the wall clock although a late checker had made no retrieval

**Found by.** An independent test of the API, by a model.

**Symptom.** A firewall kept every node from collecting shards. With a coordinator that was suspended until the nodes had stopped, availability held without any `client_retrievals`.
So it did with a coordinator that was killed, and resumed after that stop.

**Cause.** The checker required answers only for payloads that were saved beside the run's client. The wall clock has no seeded retrievals, so nothing else examined a download.
The suspended coordinator used to leave a retrieval pending, which hid that until [it stopped asking stopped nodes](lagging-checker-probes-stopped-nodes.md).

**Fix.** The checker counts the payloads that it checks without the client, since the last returned one. On the wall clock, availability is incomplete at one such payload if none was ever returned,
and otherwise at 16. The recording already had these facts, so one rule covers a lag, a resume and `check`.

**Tests.** `check_that_lags_until_the_end_leaves_availability_incomplete_on_the_wall_clock` failed without the fix.

**Changed tests.** The two `checker_that_lags_` tests in `tests/cli/retention.rs` required availability to hold without a retrieval, which was the bug. The one that lags until the nodes have stopped now requires
this finding or an unanswered retrieval, and no other. It has 40 slots, so that an early retrieval does not change that. The one that races with that stop requires either that, or all promises and a retrieval. Its assertion about the audits is unchanged.

**Second fix.** The first one forgot a gap at the next successful retrieval, and omitted a last one of fewer than 16 payloads. The checker now sums all gaps, reports the sum as
`unsampled_payloads`, and applies the limit of 16 to it. The test's case of a late success expected `holds`, and now expects `incomplete`.

**Cost.** Such runs exit with 3.
