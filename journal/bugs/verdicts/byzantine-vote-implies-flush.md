# A crash right after `equivocate` was reported as a rollback

**Found by.** Fuzz seed 170140928.

**Symptom.** A false violation of order: "rollback: validator 8 had reported slot 110 and restarted at slot 107 with an intact disk".

**Cause.** V5 lets a validator show the records that its latest vote decides before it flushes them, and the checker treated its next vote as proof of that flush.
`equivocate` signs votes without a flush. Validator 8 signed one in slot 111, crashed in slot 112, and counted as honest at its restart.

**Fix.** In a slot with `equivocate`, the first vote of a validator with an active Byzantine fault shows no flush. Its second report of that vote, which follows the flush, still does, and so does its observation.

**Cost.** If `equivocate` coincides with another Byzantine fault, the first votes of that fault's validators show no flush either.

**Tests.** `crash_after_an_equivocating_vote_is_no_rollback` runs the seed. `first_vote_of_an_equivocator_shows_no_flush` requires a rollback for an older record, after the second vote, and for an honest validator.
