# After an interrupted resume, one lost store beside resumed copies stops the chain

This bug is open.

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** A run was stopped, and its host directories were copied. A first `resume` was interrupted before any host had started, and a second one ran from the copies.
Before they were `ready`, a host restarted without one of the eight stores. It waited, and no further slot was saved, on either clock. No record changed.

**Cause.** A copy is intact only if it shows the stop of the previous attempt, and an interrupted `resume` is an attempt too.

**Rejected.** These changes were examined and not implemented, because a fork is worse than this stall:

- A comparison with the last attempt that passed the validation needs a new field in the stored plan.
- Accepting the stop of any earlier attempt would confirm a copy from before a short attempt, which `resume` tolerates.
- Accepting a stop after the plan's `interrupted_at` would confirm an old copy of a host that stopped last and was then named in `--lost-hosts`.

**Test.** `resume_confirms_a_copy_after_an_attempt_in_which_no_host_started` is an expected failure.
