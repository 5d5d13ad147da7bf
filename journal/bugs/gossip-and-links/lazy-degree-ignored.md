# `lazy_degree` had no effect below a quarter of the peers

**Found by.** An independent test of research results, by a model.

**Symptom.** With 50 peers, a sweep over `lazy_degree` = 0, 2 and 6 gave one digest, which suggests that IHAVE does not matter.

**Cause.** Each node applied libp2p's gossip factor of 0.25 as a hidden minimum, while the manual called the key the number of recipients.

**Fix.** The key is exact, and the gossip factor only sets its default, from the mean number of peers. A second key for the factor would have left the same
trap for whoever varies only the first. A node with unusually many peers now announces to slightly fewer than libp2p would.

**Test.** `heartbeat_announces_a_payload_to_lazy_degree_peers`. The calibration against published runs passes with unchanged tolerances.
