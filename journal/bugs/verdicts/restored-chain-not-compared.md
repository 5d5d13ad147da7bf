# Agreement held although a node served conflicting records

**Found by.** An independent test, by a model, which restored the store of another continuation.

**Cause.** The checker compared only the records that a node reported as saved. A restarted node serves the records of its store without reporting them.
`check` compared only the length of each stored chain.

**Fix.** A restarted node reports its tip, and the checker compares it once the verified chain reaches that slot. A block's id covers its ancestors, so one
comparison suffices. `check` compares the last block of each store in the same way.

Reading the tip from the disk was rejected. It takes one request for each node after a `resume`, and the disk may have been replaced again by then.

**Tests.** `restored_chains.rs` of the run directory, and `chain_of_each_restarted_node_is_compared`.
