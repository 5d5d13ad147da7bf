# Undo data fills the disk under the fast clock

This bug is open, and has no test in the suite.

With the `custody_retention_slots = 191` that the preflight recommended for a disk of 157 MB, a `--clock fast` run filled that disk at about slot 600 of 900, in three of three runs.
The clock then waited. With `--checkpoint-interval 2s` the same run took 122 MB and exited with 0.

A store keeps its expired shards until a later checkpoint is complete, which takes up to 40 s of wall time. The preflight divides those 40 s by the protocol's slot length, and so counts 33 slots.
That run did 20 slots a second, and kept 400 to 800. The checkpoint that would free them needs space too.

The fix is to take a checkpoint also after a fixed number of slots, and to count that number in the preflight.
