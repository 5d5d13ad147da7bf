# The test of a failover without enough shards did not wait for its checkpoint

**Finder.** A model that ran `host_failures::failover_reads_the_shards_that_would_remain` at a load of 280, where it hung in 2 of 4 runs.

**Cause.** The test erased four stores and killed a host once slot 9 had begun. Checkpoints take wall time, so under load the last complete one could be that at 0.5 s,
before the commit of slot 1. A replay from it needs no shard. The failover therefore rightly succeeded, and the test waited for a refusal.
It hung again in 1 of 6 runs at a load of about 250. There the killed host had the checkpoint at 0.5 s, and an incomplete one at 3.5 s.

**Fix.** The test waits for a complete checkpoint from after the start of slot 9. Its fault, timeouts and assertions are unchanged, and so is the product.

**Test.** It passed 20 of 20 times at loads of 160 to 345.
