# A disk of the coordinator that hung during the start or the final check had no timeout

**Found by.** A review of the failover code, by a model.

**Symptom.** The exit timer ran only while slots were checked. It also printed before it exited, which blocks if standard error is a file on the same
disk.

**Cause.** Those phases have no measure of progress, and may take minutes on a healthy disk.

**Fix.** `DiskProbe` writes and syncs a temporary file every 5 s, and fires an exit timer if that hangs. The timer waits at most 5 s for its message,
and flushes nothing.

**Test.** `blocked_write_fires_the_timer` and `blocked_task_does_not_block_its_caller`, which do not compile without the fix. With every sync delayed
by `strace` and `--host-timeout 3s`, a coordinator that waited for its hosts reported the hang after 32 s and exited with 3. The final check was not
tried.

**Cost.** One sync of one byte every 5 s.
