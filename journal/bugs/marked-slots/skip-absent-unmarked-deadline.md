# Under `skip-absent`, a restart changed the outcome of an unmarked slot whose proof was near the deadline

**Found by.** An independent test of the checker's verdicts, by a model.

**Symptom.** With 12 s slots and no fault, two validators were killed in slot 6. Slot 11, whose proof cost 8.9 s, was proven instead of a no-op, and had no mark.

**Cause.** The slot had another proposer, whose block reached the builder 112 ms earlier. The checker marked the slots of such proposers only if they had a fault.

**Fix.** In the 72 slots after a recovery, a slot counts like one with a fault if a shift of the builder's start could move its payload or proof across the
observation deadline. Another proposer shifts that start by at most its latency to the actual proposer, which the last arrival of the block bounds.
The checker allows twice that time in each direction. The factor is a margin for jitter, and no proof.

**Test.** `restart_under_skip_absent_marks_a_later_arrival_near_the_deadline` fails without the fix. It also requires no marks for arrivals that are further from the deadline.

**Cost.** Each such slot adds up to three marks. If every proof is near the deadline, a restart marks about 78 slots.
