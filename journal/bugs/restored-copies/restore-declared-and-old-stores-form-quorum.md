# `resume` accepted a lost quorum of declared and old stores

**Found by.** An independent test of restores, by a model.

**Symptom.** Of 7 validators, 3 were declared with `--lost-hosts`, and the stores of 2 were old copies. The nodes started, and no further slot was saved.

**Cause.** An intact store below the saved slot was always taken for that of a validator that had not voted.

**Fix.** A store counts toward a lost quorum if its lock is below the last vote in its validator's event log. A vote follows the flush of its lock.

**Where else.** If the event log is from the same old copy, the [flush position](storage-declared-and-old-node-directories-form-quorum.md) shows that the store is old.

**Test.** `stores_that_lack_a_logged_vote_count_toward_a_lost_quorum`, which does not compile without the fix. The script passed 2 of 2 times.

**Cost.** None. No stored format changes.
