# A damaged catalog entered every later checkpoint

**Symptom.** One flipped bit in `rebuild/entries-0.bin`, seven more checkpoints and a restart of that host ended in "replay failed", a
disturbed run and exit status 3. An independent test found it, in 2 of 2 runs.

**Cause.** Each entry had a hash, but only a read of that entry verified it. A checkpoint copied the file as it was on disk, so the
damage got a valid checksum there, and the intact checkpoints were pruned.

**Fix.** The catalog keeps a running hash of the bytes that it appends. A checkpoint compares the file with it after it has hashed the
file for itself. On a mismatch the host abandons the checkpoint and requests a replay, which restores the catalog from the last one.

**Test.** `store_damage::corrupt_catalog_enters_no_checkpoint`. Without the fix, the run is disturbed from slot 20.

**A second window.** That test timed out once in CI, and in 4 of about 35 runs on tmpfs, but in none of 48 on a slow disk. If the damage came after the comparison and
before the copy of the part, the copy failed and was retried until the checkpoint timed out after 60 s. A failed copy now compares the file again. 60 of 60 runs on tmpfs pass.
`failed_copy_reports_a_catalog_that_was_damaged_after_its_verification` of `slotsim-agent` forces that order, and fails without the second comparison.
