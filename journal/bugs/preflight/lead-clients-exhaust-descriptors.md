# Clients ended a validator at the lowest descriptor limit that the preflight accepts

**Found by.** An independent test of earlier leads, by a model.

**Symptom.** Under `ulimit -n 259`, clients within the API's limits made the store fail with "Too many open files".

**Cause.** Three modules each took a share of the 256 spare descriptors. With the 32 rejected connections the shares added up to all of
them, and left none for the node's own 23.

**Fix.** One function divides the descriptors, after it has reserved 64 for the node and 32 for rejected connections.

**Test.** `clients_leave_the_node_twice_the_23_descriptors_that_it_was_measured_with` came with that function, so it was not run against the
old shares, whose sum at 256 is 256. The finder's script passes.

**Cost.** At the lowest limit a node accepts 88 connections instead of 128. From 816 spare descriptors on it accepts no fewer than before.
