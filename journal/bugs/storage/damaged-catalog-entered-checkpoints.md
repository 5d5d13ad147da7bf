# A damaged catalog entered every later checkpoint

**Symptom.** One flipped bit in `rebuild/entries-0.bin`, seven more checkpoints and a restart of that host ended in "replay failed", a
disturbed run and exit status 3. An independent test found it, in 2 of 2 runs.

**Cause.** Each entry had a hash, but only a read of that entry verified it. A checkpoint copied the file as it was on disk, so the
damage got a valid checksum there, and the intact checkpoints were pruned.

**Fix.** The catalog keeps a running hash of the bytes that it appends. A checkpoint compares the file with it after it has hashed the
file for itself. On a mismatch the host abandons the checkpoint and requests a replay, which restores the catalog from the last one.

**Test.** `store_damage::corrupt_catalog_enters_no_checkpoint`. Without the fix, the run is disturbed from slot 20.
