# Under a `loss` of 0%, one restart marked the rest of the run

**Found by.** An independent test of the marking of slots, by a model.

**Symptom.** In the baseline of a sweep over the amount, one killed validator marked 691 of 700 slots.

**Cause.** [The marks under `loss`](restart-changes-slots-under-loss.md) follow the slot's label, which named the fault at any amount.

**Fix.** A `loss` of 0% labels no slot, like a fault that selects no node.

**Where else.** The label also excused failed retrievals. A `delay` of 0 extends marks only if the votes really stall.

**Test.** `loss_of_no_messages_extends_no_marks`. It was not run without the fix. The script passes.

**Cost.** Such slots now count as fault-free, which changes the digest of such a run.
