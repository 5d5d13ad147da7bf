# The recovery check trusted the lease that a validator reported

Found by a model, in the code of [an earlier fix](figures-unreported-lease-violates-recovery.md).

**Symptom.** A defective validator that stores a lease far in the future never signs again after a restart. Recovery was `incomplete`
instead of violated.

**Cause.** The five slots in which it must recover began at the end of whatever lease it reported.

**Fix.** The checker limits the reported lease to what the protocol allows. A validator signs only in a slot that its clock shows, and a vote
extends the lease by one slot (V7). The recording has the slots that injected offsets made each clock show, and `clock_skew` alone can put a
clock one slot ahead.

**Cost.** None in the recording or the rows.

**Test.** `lease_beyond_the_slots_that_the_clock_has_shown_violates_recovery` in `crates/virtual/tests/future_slots.rs`, which failed without
the fix. It also runs the same faults with an honest validator, for which recovery holds.
