# A restart in the next slot hid a lost datagram (partly open)

**Found by.** An independent test of the marking of slots, by a model.

**Symptom.** Under `--clock wall`, a cut of 100 ms made a slot a no-op. It was not marked if Ctrl-C or a `crash` followed 400 ms into the next slot.

**Cause.** A sender kept [its counts](lost-datagram-unmarked.md) in memory until its deadline of the next slot, long after the slot was saved.

**Fix.** Nodes count by quarter slot, and send each count 200 ms after its quarter. With the default timing, a loss before the deadline is found within its slot.
An unplanned restart before then marks that slot itself.

**What stays open.** A scheduled `crash` of the sender or the recipient, within a quarter slot plus 200 ms of the modelled arrival, still hides the loss. With slots of under
about 800 ms, or a later deadline, an unplanned restart can do so too. An earlier count is no fix, because the same cut would lose it.

**Tests.** `loss_before_the_deadline_is_found_within_its_slot`, which does not compile without the fix. The rest is [a stated limit](../../decisions/wall-clock-rules.md).
The script passed 3 of 3 times with Ctrl-C, and 3 of 3 with a `crash`. Three runs on five hosts with scheduled faults and no cut marked none of their 200 slots.

**Cost.** Up to four counts a slot for each pair of nodes instead of one, and up to four more wake-ups of each node.
