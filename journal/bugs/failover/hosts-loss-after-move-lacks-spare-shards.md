# The loss of a host between a move and the next checkpoint can leave too few shards

**Found by.** An independent test of the fixes to restores and rebuilds, by a model.

**How it showed.** With unequal stakes or a `crash` fault, a host was killed just after a join or a drain. The run stopped for good. The same kill 20 slots later passed.

**Cause.** The [spare shards](hosts-crash-fault-defeats-failover.md) of a checkpoint cover the deficit of its placement. A moved validator's previous store is not read, although the deficit counted it. The count also takes the minimum of the parts' spare shards, because a host imports only the parts of its nodes.

**Fix.** Every shard on which a checkpoint has relied stays readable until a later checkpoint covers the new placement.

- The count and the decoder read the stores that nodes have left on the hosts of the generation since the checkpoint. A node that returns
  renames its previous store into `moved-nodes`, which is searched too, and which only a complete checkpoint empties.
- Each host serves the spare shards that it has imported, and every part with a node has an importer. The count therefore takes the union of all parts' spare
  shards and of the stores' holders, where it summed stakes.
- On four or more hosts, each host selects its spare shards as if the largest other holder were lost too. That covers a second loss after a failover.
- While stores are unrebuilt, a checkpoint counts only the others. If those lack shards, it waits for the rebuild, and the previous checkpoint stays in use.

**Not chosen.** The checkpoint before a planned move could cover that move, but the supervisor selects the moves after it, and a failover has no such checkpoint.

**Cost.** On four or more hosts, spare shards begin when two hosts together have over two thirds of the stake that holds a payload, and no longer only when one has.
Equal hosts without faults still have none. A checkpoint asks one more host. A payload that needs another host's spare shards or a previous store is decoded
by the slow search of every file. The time was not measured.

**Not covered.** The loss of three hosts, or of two out of three, between two checkpoints can still leave too few shards.

**Tests.** The four tests of `crates/live/rebuild/tests/rebuild/moves.rs`. The first replaces the expected failure, whose cluster had no way to name a previous store; it
keeps that count, and also compares the rebuilt files. All four were seen to fail with the previous stores, the second host and the wait taken out. `host_with_most_of_the_stake_is_lost_directly_after_a_join`
runs real hosts. With the program from before the fix it timed out while it waited for the failover, in 1 of 1 runs.
