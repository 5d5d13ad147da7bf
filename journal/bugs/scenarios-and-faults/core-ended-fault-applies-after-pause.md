# A fault that ended with a pause still applied after it

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** On the virtual engine, a `slow-disk` that covered exactly a `pause` cost 10 slots, and a `clock-offset` gave a violation. The
live engine showed neither.

**Cause.** At one instant, the schedule continued the node before it changed the clock and the disk, and the virtual engine handles the held
inputs at once.

**Fix.** The settings change first. That also applies a fault that starts when a pause ends.

**Tests.** `disk_fault_that_covers_only_a_pause_has_no_effect`. The finder's script passes.

**Cost.** None.
