# Every checkpoint reads all spare shards again

**Found by.** An independent test of the fixes to restores and rebuilds, by a model.

**How it showed.** With one host above two thirds of the stake and 200 kB payloads, its agent read 19 and 43 MB for each checkpoint at the start, and 51 and 94 MB near slot 300. By extrapolation, a checkpoint takes minutes after 10,000 slots of 2 MB.

**Cause.** A checkpoint verifies everything that it reuses: the spare files, and [each object of each copy](storage-damaged-checkpoint-object-is-reused.md). Without retention, the spare shards of such a host grow with the run.

**Fix.** A process remembers the inode, length and change time of each file that it has verified. A checkpoint reads the files that are new or have changed, and a bounded share of the
others in turn: one spare file, and 8 MiB of the file objects of each part. That also bounds the reads of the catalog and of the coordinator's results. The objects of the state are all read, as before.
A checkpoint that must hash or copy the spare files again, after a failure, first verifies them all.

**Cost.** Any write to an object is still found by the next checkpoint. Corruption below the file system is found only when its turn comes, which takes one checkpoint for each 8 MiB of the part's files.
A recovery still verifies everything that it uses. A checkpoint still takes a `stat` of each object, and the header grows by 32 bytes for each MiB.

**Tests.** `checkpoint_does_not_read_the_spare_shards_of_earlier_ones` was expected to fail, and passes unchanged.
`new_part_reads_a_bounded_share_of_a_file_and_still_replaces_its_overwritten_objects` failed without the fix. `changed_files_are_due_at_once_and_the_others_in_turn` covers the schedule.

With the fix, the finder's script measured 47 MB a checkpoint interval in slots 10 to 70, and 63 MB in slots 240 to 300, in one run on a loaded machine.
