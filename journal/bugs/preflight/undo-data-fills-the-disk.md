# Undo data filled the disk under the fast clock

With the `custody_retention_slots = 191` that the preflight recommended for a disk of 157 MB, a `--clock fast` run filled that disk at about slot 600 of 900, in three of three runs.
The clock then waited. With `--checkpoint-interval 2s` the same run took 122 MB and exited with 0.

A store keeps its expired shards until a later checkpoint is complete, which took up to 40 s of wall time. The preflight divided those 40 s by the protocol's slot length, and so counted 33 slots.
That run did 20 slots a second, and kept 400 to 800. The checkpoint that would free them needs space too.

With retention, a checkpoint is now also due after a quarter of the retention, within 64 to 512 slots. That alone would be no bound, because a checkpoint takes wall time to complete.
So the clock also waits a quarter of that distance later, until the next checkpoint has begun. One begins only when its predecessor is complete or abandoned.
Unless checkpoints fail, a store therefore keeps at most 2.5 such distances, whatever the speed, and the preflight counts that.

`fast_run_deletes_expired_shards_however_long_its_checkpoint_interval_is` fails without the fix.
