# With few peers and a third down, a validator stayed outside gossip

**Found by.** An independent test, by a model, as a lead.

**Symptom.** With `peer_count = 4` and 33 of 100 validators down, up to five running validators were never `timely`, in 11 of 12 seeds under `whole`.

**Cause.** The graph of connections was static. A node that missed a payload moved its mesh only among its connections, so a component whose other peers were all down stayed separate.

**Fix.** After a missed payload, a node with fewer than ten connections to relays also connects to a random one. The connection closes when it leaves the mesh. No validator stays outside in those seeds.

**Where else.** `announced` and the topic of large proofs use the same mesh. With the default of 20 peers, every node dials ten, or all that exist.

**Test.** `validators_with_few_peers_rejoin_gossip_while_a_third_is_down`. A similar scenario was run without the fix, but the test itself was not.

**Cost.** With a small `peer_count`, a missed or withheld payload adds connections, up to `degree_high` a node.
