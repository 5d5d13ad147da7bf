# The nodes of a host that had just left counted as lost disks

**Found by.** An independent test of moves between hosts, by a model.

**Symptom.** A host handed over its nodes, and the coordinator was killed before it had checked that slot. After a `resume` that restarted the nodes from their disks, `nodes.csv` counted a disk loss for each moved
node, and the summary could say that the fault model was exceeded. The stores were complete.

**Cause.** The check recorded the loss of every excluded host's disks, unless the latest generation was a replay. The replay that had restored them was an earlier one.

**Fix.** `Plan::list_last_nodes` omits a node if the generation that excluded its host replayed the unchecked slots, and no later restart has lost its store.

**Test.** `node_of_a_departed_host_is_lost_only_if_no_replay_has_restored_its_store`, whose other cases are the twins with a real loss. It was not run without the fix. The finder's script showed the bug in 2 of 3 runs
before, and in 0 of 5 after.

**Cost.** None.
