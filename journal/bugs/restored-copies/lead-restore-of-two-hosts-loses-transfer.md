# A restore of two hosts of three lost an acknowledged transfer

**Found by.** The project's own analysis, which accepted it as a limit. An independent test by a model then showed it with real processes.

**Symptom.** The coordinator and one host were suspended while a builder answered 202. The other two hosts returned from copies, and the transfer was gone without a warning.

**Cause.** An input was acknowledged once most voters had it. [Nothing can detect its loss afterwards](../../decisions/restores-of-most-voters.md).

**Fix.** The count of inputs is published as the saved slot is: once every member and the coordinator have confirmed it. Transfers and fault commands wait for that.

That alone left a hole. A builder answers 202 at once for a transfer that its host's copy of the log has, so a client's second attempt would have been acknowledged by a majority again.
The API now reads only the acknowledged part of that copy, and a read barrier waits until the inputs before it are acknowledged.

**Cost.** Two more messages a host for each input. On the protocol clock, a submission gets 503 after 5 s while any host or the coordinator is silent, and a fault command waits.
The wall clock [waits for a second](lead-wall-clock-snapshot-changes-record.md).

**Tests.** `input_is_acknowledged_only_once_every_machine_has_it_in_its_log` and `input_that_a_majority_has_committed_waits_for_the_third_host`. The simulation's checker no longer excuses the loss of an
acknowledged input while any member is intact. These two and the random histories failed when inputs were acknowledged at their commit.
`api_reads_only_acknowledged_transfers` and `barrier_waits_for_the_acknowledgement_of_earlier_transfers` cover the second part, and failed without it.

The new messages changed the histories of three seeds that tests keep, even with a random generator of their own, because any message can make a process send a pending proposal earlier.
Those tests now run without them. Each of the twelve seeds ends with the same step and generator state as in 0.6.0, apart from the one whose bug is fixed.
