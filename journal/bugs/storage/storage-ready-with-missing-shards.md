# A validator that had found damage was `ready` again too early

**Found by** an independent test of storage, by a model.

**How it showed.** With 300 shards zeroed, a validator repaired the one that was read and was `ready` one slot later.

**Cause.** Only a start made the store verify everything.

**Fix.** Any new damage starts a full scrub, and custody is unverified until a whole pass has found nothing new. The pass wraps around from its position, so
its own findings cost one more pass instead of one each.

**Where else.** A lost snapshot shard starts it too, and is now reported once. A chain hole restarts the node. The store counted a repaired shard as present slightly
before the validator did, which would have ignored a second loss in that interval; both now learn of it with the same input.
`second_loss_of_a_shard_is_reported_only_once_the_node_knows_of_its_repair` fails without that.

**Tests.** `custody_is_unverified_from_the_first_damage_until_every_lost_shard_is_reported`. The script passes.

**Cost.** After damage a validator is not `ready` for one second for every 256 slots of history, and up to twice that. It votes and serves meanwhile.
