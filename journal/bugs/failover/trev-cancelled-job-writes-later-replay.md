# The job of a cancelled replay made nodes write the next one

**Found by.** An independent test of [the end of a replay](tmoves-reversed-move-loses-shards.md), by a model. It took two kills, a sync of 12 s, a replay that differs and a paused coordinator.

**Symptom.** The nodes of one host wrote a replay that another had not verified. The restart counted no loss, and a certified block showed 4 or 5 of its 7 votes.

**Cause.** The request to finish a replay named none. A job that had waited for its sync sent it after the next replay had begun.

**Fix.** The request has the number of its generation, and a node refuses another one.

**Open.** By the code, a fence can read the first, empty record while the job still syncs the second, which counts complete stores as lost. That was not run.

**Result.** The finder's script waits for the write that the nodes now refuse, and so ends with a harness error. With a delay in place of that wait, 5 of 5 runs lose no vote. They stop incomplete,
because that host's stores lack the first replay and count as lost.

**Test.** `node_reports_the_end_of_a_replay_only_after_it_has_repeated_every_event` now also sends an earlier number. It does not compile without the fix, so it was not seen to fail.

**Cost.** None.
