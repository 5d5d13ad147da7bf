# An fsync that outlasted its `slow-disk` fault gave a false violation of recovery

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A validator restarted in slot 6 and caught up. In slot 28 of 30 its fsync took 60 s, and the run reported a violation of recovery.

**Cause.** The checker counted only the slots of a `slow-disk` as impaired, although an fsync is pending for up to `amount` after them.

**Fix.** The recording states for each node the slot in which its slow fsync can end. The check of recovery counts that node's five slots from there,
unless the node has restarted since. The run above is now incomplete. The fuzzer fails an incomplete case as it does a violation.

**Where else.** A first version also excused every node until `amount` after a `delay`. Later messages overtake the delayed ones, so that was
not justified. With a `delay` of 60 s in slots 26 to 28 of 30, recovery held in six scenarios on both engines.

**Tests.** `recovery_limit_starts_when_a_slow_fsync_of_the_node_ends` fails without the fix, and still finds the violation with an `amount` that is 1 ms shorter.
`pending_delay_that_cannot_block_the_node_excuses_no_recovery` finds it after a restart, with another node's slow disk, and after a `delay`.

**Cost.** Version 5 of `evidence.bin` has another kind of entry. Earlier recordings open as before, and keep their verdicts.
