# `resume --lost-hosts` from an old copy marked every slot since the copy

Found by an independent test of several hosts, by a model.

**Symptom.** 97 slots were marked instead of 6, and the summary named an excess of the fault model that never happened.

**Cause.** An empty directory has no time, so the outage was dated at the end of the copy's evidence.

**Fix.** A lost host dates it at the interruption time on which the hosts have agreed.

**Where else.** A failover was dated in the same way. If the check is further behind than a running check can be and has no events of the
host, it now records the nodes as unobserved, and their new hosts record the lost disks at the move. Their rows still count them as down
from the copy on, because their events are gone.

**A loss during the catch-up.** If the check had already fetched later events of the host, the loss was still dated at the slot being
checked. A host that was killed in slot 603, with the check in slot 155, gave a false excess of the fault model in slot 404. The check now
keeps those events, records the nodes as unobserved at the end of each slot, and records the loss once it is within four slots of the last
event. The same run then has no excess. `host_that_is_lost_while_the_check_catches_up_is_not_backdated` failed before this.

**Test.** `outage_of_a_lost_host_is_not_dated_by_an_old_run_directory` and
`check_of_an_old_copy_does_not_record_lost_disks_before_the_failover`. They do not compile without the fix, so they were not seen to fail.
The script passes with 6 marked slots.

**Cost.** Nodes whose events are gone count as down, also in the cause of a stall. [The others do not](lost-host-counts-as-down-early.md).
