# Subscribers exhausted a builder's descriptors

An independent test of the clients, by a model, found it. On the wall clock, with 250 validators and a limit of 512 descriptors, 255 subscribers made
a builder exit with "Too many open files".

**Cause.** Connections could take half of the whole limit, and payload files an eighth, although the transport needs one descriptor for each node.

**Fix.** Both shares are now of the limit less the node count.

**Test.** `spare_descriptors_exclude_one_for_each_node`, which does not compile without the fix. With the finder's script no node exits.

**Cost.** A node takes fewer connections if its limit is below 2,560 plus the node count, on any clock.
