# A healthy validator skipped a snapshot and was no longer ready

**Found by.** Fuzz seed 110018719.

**Symptom.** A validator that had been caught up for ten slots was not `ready` 15 slots after the last fault.

**Cause.** After a stall, slots 70 and 75 both had a snapshot. The validator's turn to download the first came in slot 75, but it considered only the latest, whose turn was in slot 80.
The others certified the first, so it had to repair that shard.

**Fix.** A validator downloads the latest open snapshot whose turn has come.

**Test.** The regression case `overlapping-snapshot-windows`, which fails without the fix.

**Cost.** When two windows overlap, the validators with a late turn download both snapshots, as the others already did.
