# `slotsim-history` reported lost transfers while the nodes' clocks were ahead

**Found by.** An independent test of the clients, by a model.

**Symptom.** With every clock 12 slots ahead at the end of a recording, a correct run got `Transfers VIOLATED`.

**Cause.** The payloads that had missed a transfer were counted from the slot of its acknowledgement in true time, but the nodes' clocks
number the slots.

**Fix.** The count starts no earlier than the first slot that no node had reported as saved by the next reading of the run's clock. With
correct clocks that slot is not above the earlier bound.

**Also.** A first version took the next status of any kind. In a history with few statuses that excused a real loss, which an existing test
showed.

**Test.** `payload_that_was_saved_ahead_of_the_run_clock_has_not_missed_a_later_transfer` failed without the fix, and has the real loss as
its other case. The finder's script passes.

**Cost.** None.
