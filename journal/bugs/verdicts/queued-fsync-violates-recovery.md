# A queued second fsync gave a false violation of recovery

**Found by.** An independent test of the checker's verdicts, by a model.

**Symptom.** A validator restarted in slot 6 and caught up. A `slow-disk` of 16 s in slot 15 of 30 gave a violation of recovery on the virtual engine,
and one of 40 s did so on the live engine.

**Cause.** A flush keeps the duration that applied when it was requested, even if it waits for the running fsync until after the fault.
The node is thus blocked for up to twice the `amount`, and the checker allowed for one.

**Fix.** The recorded end of a node's slow fsyncs includes the wait for the running one, which can belong to an earlier fault with a higher `amount`.
No more than one flush waits. The storing of repaired shards needs no further time, because a validator has only one such job at a time.

**Tests.** `recovery_limit_starts_when_a_slow_fsync_of_the_node_ends` stated the wrong bound, and now has half its amounts. It and
`recovery_limit_includes_the_wait_behind_an_fsync_of_an_earlier_fault` fail without the fix. Both still find the violation with an `amount` that is 1 ms shorter.

**Cost.** A node that really fails to recover within that further time makes the check incomplete instead of violated.
