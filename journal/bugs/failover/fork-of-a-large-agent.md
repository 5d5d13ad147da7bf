# A restarted agent needed 40 to 110 s to start 1,040 nodes

**Found by.** The first measurement of a replay at the standard size, on a machine with a load average above 240.

**Symptom.** After a killed agent the run was back at its newest slot in 134 s, and in 59 s in a second run. After a killed node it took 28 s.

**Wrong guess.** The stores' syncs when they open, or the 2.5 GB of state that pass the sockets.

**Cause.** The agent's children appeared at a steady 25 a second, and the agent used 32 s of kernel time meanwhile. `pre_exec`, which set the parent-death
signal, makes the standard library use `fork`. That copies the page tables, one process at a time, and the agent now held 250 MB of parts.

**Fix.** The child sets the signal itself, and checks that its parent is still the one named in its environment. The agent then uses `posix_spawn`.

**Test.** None, because it is a matter of speed. [live-checkpoints.md](../../decisions/live-checkpoints.md) has the times afterwards.
