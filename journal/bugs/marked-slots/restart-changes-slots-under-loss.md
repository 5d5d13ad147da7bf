# Under message loss, a restart changed much later slots that were not marked

**Found by.** The model that [changed the draws of the links](../engine-differences/link-draws-amplify-differences.md).

**Symptom.** With a `loss` of 25% from slot 20, a restart in slot 2 changed the outcome of slot 43 with one seed, and of slot 76 with another.

**Cause.** The traces show that the two runs send other messages for good. The restarted node draws its sync peers from a request count that began again.
Clients request other payloads, because the chain lacks a block. Further messages then share a counter with those of the protocol, and change their draws.

**What we tried.** We built three changes that remove these causes. The table counts the seeds, of 60, in which a slot after the 12th still differs.

| Change | 25% loss, one validator restarts | 35%, one validator | 35%, every node |
|---|---|---|---|
| None | 8 | 35 | 54 |
| Sync peers drawn by slot and failure count | 9 | 23 | 37 |
| That, and 32,768 counters instead of 256 | 4 | 8 | 7 |
| Both, and no client requests at all | 2 | 8 | 9 |

None makes the outcomes independent of the restart, so none was taken. We did not trace what remains.

**Fix.** After any failure that marks slots, the checker marks every slot that a `loss` can decide. It does so at any rate of loss. At 1% to 10% no outcome
differed in 81 virtual pairs of runs, and at 11% to 40% one did in 31 of 79, but no rate rules it out.

**Where else.** A `delay` of 20 to 150 ms changed no later slot in 96 pairs. [Stalls of the votes](restart-shifts-vote-stall.md) have their own rule.
`network.packet_loss` is no fault, marks nothing, and was not tested.

**Tests.** `restart_marks_the_slots_of_a_later_message_loss` shows the marks. `restart_changes_later_outcomes_only_under_message_loss` requires equal outcomes outside them.
The marks exceed the six slots that a restart should cost, so `outcomes_under_message_loss_do_not_depend_on_an_earlier_restart` stays as a test that is expected to fail.

**Cost.** One `resume` of a live run with continuous `loss` marks the rest of that run, which then exits with 3 and leaves those slots out of its rates.
