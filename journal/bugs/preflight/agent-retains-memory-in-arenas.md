# An agent did not always release the memory of its replays

**Found by.** A model, whose test of [the release after each replay](scale-download-cache-exceeds-preflight.md) failed in 6 of 16 runs under load.

**How it showed.** With 9 nodes, 1 MB payloads, pools of 32 threads and up to 64 arenas, the agent's `RssAnon` grew from 12 to 185 MB over 10 replays.

**Cause.** `malloc_trim` does not release the free end of any arena but the first. Only `free` does, above a threshold that glibc raises to twice the largest block that was freed.
The checkpoint that follows each replay also allocated after the release.

**Fix.** The agent fixes that threshold at 1 MiB, and also releases its freed memory after each checkpoint. In two such runs it then had 21 to 61 MB, with no trend.

**Cost.** None was measurable. With these thresholds set through glibc's environment variables, 30 slots of `standard` with 60 validators took 0.51 to 0.52 core-seconds a slot, as without
them (three pairs, development build).

**Test.** `memory_that_threads_have_freed_in_their_arenas_is_released` runs in a process of its own, and failed without the thresholds. It does not cover the agent's two calls.
