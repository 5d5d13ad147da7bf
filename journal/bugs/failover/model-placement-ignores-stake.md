# With unequal stakes, the loss of one of three hosts stopped a run without faults

**Found by.** An independent test of the model's features, by a model.

**How it showed.** With stakes `[10, 1, 1, 10, 1, 1, 10]`, host 0 had 31 of 39 units. Its loss left 8 shards, and 13 are required.

**Cause.** Nodes are placed by their number, and a rebuild used only the surviving stores.

**Fix.** The [spare shards](hosts-crash-fault-defeats-failover.md) of a checkpoint cover any deficit on three or more hosts. A placement by stake was not built. It would not help if one
validator has two thirds, each later move would have to keep it, and it would change where the nodes of stored runs are.

**Cost.** The host in this example keeps 5 of the 39 shards of each payload again, and copies them to two others. A placement by stake would avoid that space.

**Test.** `host_with_most_of_the_stake_is_lost_without_a_changed_row` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
