# `resume --lost-hosts` from an old copy marked every slot since the copy

Found by an independent test of several hosts, by a model.

**Symptom.** 97 slots were marked instead of 6, and the summary named an excess of the fault model that never happened.

**Cause.** An empty directory has no time, so the outage was dated at the end of the copy's evidence.

**Fix.** A lost host dates it at the interruption time on which the hosts have agreed.

**Where else.** A failover was dated in the same way. If the check is further behind than a running check can be and has no events of the
host, it now records the nodes as unobserved, and their new hosts record the lost disks at the move. Their rows still count them as down
from the copy on, because their events are gone.

**Open.** If the check has already fetched later events of the host when it is lost, the loss is still dated at the slot being checked.
Those events make the nodes observed again, and the audit cannot read their disks, so without the early loss it would report lost shards.
Dropping the events would hide evidence. A fix needs a new recorded fact, an unreadable disk of an observed node.
`host_that_is_lost_while_the_check_catches_up_is_not_backdated` is expected to fail. This case was read from the code and not reproduced
with processes.

**Test.** `outage_of_a_lost_host_is_not_dated_by_an_old_run_directory` and
`check_of_an_old_copy_does_not_record_lost_disks_before_the_failover`. They do not compile without the fix, so they were not seen to fail.
The script passes with 6 marked slots.

**Cost.** None.
