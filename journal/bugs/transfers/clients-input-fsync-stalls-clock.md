# About 100 transfers a second nearly stopped a run on 16 hosts with slow disks

**Found by.** An independent test of the clients' interfaces, by a model.

**Symptom.** With a sync of 10 ms, every transfer got 202 at once, and each slot took longer than the one before.

**Cause.** The replicated log syncs its entries in batches, but every process then synced `inputs.bin` once for each. The bound waited behind them in the same queue.

**Fix.** The thread that follows the log takes all queued outputs, up to 4,096, and appends their inputs with one sync before it passes them on. It costs nothing.

**Test.** `queued_inputs_share_one_append`, which failed with batches of one output.
