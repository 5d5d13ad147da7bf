# Unmarked rows lacked the events of a host that was lost while the coordinator was behind

**Found by.** An independent test of the verdicts, by a model. 0.4.0 has the bug.

**Symptom.** Exactly Q = 5 of 7 validators got each proof on time. The coordinator was killed, and one of four hosts 2 s later. After `resume`, one or two unmarked slots before the failover
were `split-view` with a `timely_count` of 4, and counted as missed attacks. Under a `crash`, such a slot was marked as `resume` although no failure listed it.

**Cause.** Hosts run up to three slots beyond the check, and the unfetched events of a lost host are gone. The marks began with the first slot that was unsaved at the failover.
Only a `node-exit` extended them to the first slot with lost events.

**Fix.** `host-lost`, `host-restart` and `resume` extend them too, unless the row of that slot is final. That takes an old copy, and marking every slot since one was [a bug](../failover/hosts-lost-hosts-backdated.md).
The intact log of a paused node ends early without a loss, and extends nothing.

**Where else.** `resume --lost-hosts` and a host's power loss lose events in the same way, and have the same fix. After an old copy, counts still come from the remaining nodes, and [doubtful reasons are marked](marks-old-copy-false-unmarked-reason.md).
The manual called marked rows complete. Lost events cannot be recovered, so it now says that their counts omit them.

**Tests.** `failure_of_a_host_marks_the_slots_whose_events_were_lost_with_it` and `pause_before_the_failure_of_a_host_is_a_loss_of_events_only_with_the_disk` fail without the fix.
The script passed 5 of 5 runs with a killed coordinator and 5 of 5 with a suspended one, each with 6 marked slots.

**Cost.** A failover marked one or two more slots. `resume --lost-hosts`, with the coordinator killed 2 s before the hosts, marked 7 and 8 slots in two runs, which exceeds the usual limit of 6. The manual lists that case.
