# `block_received_count` was below the number of frozen views (no bug)

An independent test of the protocol, by a model, saw this in three runs with paused validators.

We traced all 12 such slots. Each validator that is not counted got the block when its pause ended, 300 ms after the observation deadline, and froze its view then.
The column counts the validators that had the block at the deadline, as the manual says, and was exactly that number in each slot.
