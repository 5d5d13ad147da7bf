# Every checkpoint reads all spare shards again

**Found by.** An independent test of the fixes to restores and rebuilds, by a model.

**How it showed.** With one host above two thirds of the stake and 200 kB payloads, its agent read 19 and 43 MB for each checkpoint at the start, and 51 and 94 MB near slot 300. By extrapolation, a checkpoint takes minutes after 10,000 slots of 2 MB.

**Cause.** A checkpoint verifies everything that it reuses: the spare files, and [each object of each copy](storage-damaged-checkpoint-object-is-reused.md). Without retention, the spare shards of such a host grow with the run.

**Open.** No fix was tried. Verifying a bounded, rotating share at each checkpoint would end the growth, and find damage later. A placement by stake would avoid most spare shards.

**Tests.** `checkpoint_does_not_read_the_spare_shards_of_earlier_ones` in `spare_shards.rs` is expected to fail.
