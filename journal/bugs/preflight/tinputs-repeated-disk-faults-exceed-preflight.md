# A repeated disk fault filled a file system that the preflight had accepted

**Found by.** An independent test of the inputs and audits, by a model.

**How it showed.** Two of seven validators restarted with empty disks in every tenth of 200 slots under `fast`. The estimate was 212 MB, the peak 402 MB, and the run
stopped on a file system of 280 MB.

**Cause.** Each fault keeps the whole archive in an undo directory until a later checkpoint is complete, and the validator repairs a new copy. With hard links the estimate
had no term for that, and without them only the largest fault. Since 1c77bab0 a store also keeps these directories before the first checkpoint, which a new coordinator needs for its audits.

**Fix.** The estimate follows the scenario's disk faults, and takes the peak of what they keep. An undo directory counts for two checkpoint intervals, which under `fast` are
converted to slots at the estimated speed. The values that `stale` and `corrupt` faults remove count until retention deletes them, on every clock, because their files never shrink.

**Cost.** The estimate of that run is now 494 MB, so the preflight refuses such a run on a small disk. It assumes that each repair ends before the next fault, so it overestimates a run whose repairs are slower.

**Not covered.** A fast run that is faster than its estimate keeps more. With `corrupt`, that run grew by 120 MB, of which the new term explains only about 70; the estimate's other margins cover the rest.

**Tests.** `disk_estimate_counts_the_emptied_archives_of_two_checkpoint_intervals` and `disk_estimate_counts_the_values_that_other_damage_leaves_in_the_files` came with the new terms,
and were not run without them. The test of the copies without hard links now has a `stale` fault and the same bounds, because an `empty` one costs the same with links.

`disk_estimate_without_hard_links_includes_the_emptied_archives` keeps those bounds for the `empty` fault.
`disk_estimate_counts_the_emptied_archives_of_a_long_checkpoint_interval` failed until the estimate used the run's `--checkpoint-interval`.
