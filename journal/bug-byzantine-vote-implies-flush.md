# A crash right after `equivocate` is reported as a rollback (open)

**Found by.** Fuzz seed 170140928.

**Symptom.** A false violation of order: "rollback: validator 8 had reported slot 110 and restarted at slot 107 with an intact disk".

**Cause.** V5 lets a validator show the records that its latest vote decides before it flushes them, and the checker treats its next vote as proof of that flush.
`equivocate` signs votes without a flush. Validator 8 signed one in slot 111, crashed in slot 112, and counted as honest at its restart.

**Attempt.** None yet. `apply_histories` could keep `unflushed_slots` when a Byzantine validator signs. That needs a twin test, in which a real rollback of such a validator is still reported.

**Test.** `crash_after_an_equivocating_vote_is_no_rollback` is expected to fail.
