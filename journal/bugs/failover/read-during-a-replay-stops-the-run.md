# A download during a replay stopped the run

**Symptom.** Before the first checkpoint, the stores of four paused validators of seven were deleted, and a fifth one's host was lost. The run stopped with
`2 shards of the payload of slot 4 would remain`, although a replay from genesis needs no store. `resume` continued it undisturbed.

**Cause.** A replay keeps its shards in an overlay until it ends, but reports them to the catalog at once. A download asked a replayed node for such a shard. The
files lacked it, so the host tried to decode it from the other stores, which had it only in their overlays too. Any shortage stopped the run.

The first guess was that the validation missed the deleted stores of running nodes. It does, but that only costs one more generation.

**Fix.** During a replay, a shard from after the node's tip at the checkpoint is no shortage. The download waits, as for any rebuild.

A shortage outside a replay stopped the run in the same needless way if the payload was later than the checkpoint. The host now asks for one replay, which writes those
shards again. It stops the run if a shortage follows at the same checkpoint.

**Tests.** `failover_before_the_first_checkpoint_survives_the_loss_of_most_stores`, `read_of_a_shard_that_only_the_replay_has_written_is_no_shortage` and
`shards_that_five_running_validators_lose_before_the_first_checkpoint_are_replayed`.
