# A host that was lost while the check lagged gave a false excess of the fault model

**Found by.** An independent test of the operator's tools, by a model. 0.4.0 has the bug.

**Symptom.** Two of five hosts failed over, in slots 7 and 10, with a repair between them. The coordinator had been suspended, and the summary said that
four validators were faulty in slot 7.

**Cause.** The check cannot read the disks of a lost host, so it recorded their loss in its open slot, up to three slots early. The fault model counted them from there.

**Fix.** That entry now states the slot of the loss: that of the move, or of the stopped clock while the move is pending. The fault model counts the validator from
that slot on, unless it has an earlier unrepaired loss. The audits and the marks use the entry as before.

**Rejected.** Recording only unreadable disks until the move. A check can end before the slot of the move, and its final audit would then miss shards
without a lost disk to explain them. An unreadable disk also hides the slot in which the node's events end, which the marks need.

**Where else.** A planned loss of disks before a failover was counted in the same way, and so was a silent host on the wall clock, whose loss is now dated by its last answer.
A validator of the lost host that is unrepaired in the open slot still counts until the move, because no disk is left to show its repair.

**Tests.** `host_that_is_lost_while_the_check_lags_counts_from_the_slot_of_its_loss` has the false excess with the earlier entry, two real overlaps, and equal rows and
promises with both entries. `future_disk_loss_hides_no_earlier_loss_of_the_same_validator` and `loss_of_a_host_after_the_checked_slot_states_its_own_slot` cover the rest.
The script passed 4 of 4 trials, and so did one with a planned loss in place of the first failover. Both failed before the fix.

**Cost.** A further kind of action in version 5 of the evidence.
