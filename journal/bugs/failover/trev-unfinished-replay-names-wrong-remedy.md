# A refusal did not say that the earlier build can continue the run

**Found by.** An independent test of [the end of a replay](tmoves-reversed-move-loses-shards.md), by a model.

**Symptom.** Every process was killed while the nodes wrote a replay. Another build then refused to resume, as intended, but advised only against old copies. The earlier build finished the run.

**Cause.** The error had one remedy for every loss.

**Fix.** If another build prevents the replay, the error says to resume with the one that has run the nodes.

**Test.** The project has none for the text. The finder's script shows the new advice, and still reports the bug, because the error also warns of old copies.

**Cost.** None.
