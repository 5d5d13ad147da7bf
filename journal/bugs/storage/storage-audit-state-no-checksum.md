# A flipped bit in `audit-state.bin` gave wrong post-states

**Found by.** An independent test of storage, by a model.

**Symptom.** `resume` reported a wrong post-state in every later slot.

**Cause.** The checker trusted the file.

**Fix.** The state must have the root that the recorded chain has for its slot. Otherwise, and if the file cannot be decoded, the payloads
are executed again from genesis or a certified snapshot. The root serves as the checksum, so files of earlier versions are covered and the
format stays.

**Where else.** A wrong slot number, and a file that is ahead of the evidence, fail the same comparison. The migration of 0.2.0 runs with
retention compares the state with the stored chain. `time-bound.json` and `audited-slot.json` still have no checksum.

**Test.** `damaged_checkpoint_changes_no_verdict`, and the twin `wrong_post_state_after_a_damaged_checkpoint_is_a_violation`. The tests were
not run without the fix.

**Script.** The unchanged script passed once. An earlier attempt timed out on an overloaded machine.

**Cost.** After such damage, or a real wrong post-state, `resume` executes all payloads again.
