# `resume` accepted a lost quorum if the old copies were whole node directories

**Found by.** An independent test of storage, by a model. Version 0.4.0 has it too.

**Symptom.** Of 7 validators, 3 were declared with `--lost-hosts`, and the directories of 2 were old copies. The nodes started, and no further slot was saved.

**Cause.** A store was compared only with its own event log, which was from the same copy.

**Fix.** A store also counts toward a lost quorum if its log ends before the flush position that the host keeps outside the node's directory.

**Where else.** An old copy of a whole host is refused by its clock. A copy of the node directories and their flush positions, without the host's clock, still looks like validators that had not voted.

**Test.** `stores_that_end_before_their_latest_flush_count_toward_a_lost_quorum`, which does not compile without the fix. The finder's script passes.

**Cost.** None. No stored format changes.
