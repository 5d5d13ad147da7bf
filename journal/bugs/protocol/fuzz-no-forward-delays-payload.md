# Validators behind a relay that did not forward never got the slot's block

**Found by.** The fuzzer, in 5 seeds of its wider draws, all with `no-forward` on up to a third of the stake.

**Symptom.** Some validators completed a payload about a slot late. Under `committee` that lost a slot or a timely proof. Under `view-merge`, their `late` views joined those of Byzantine
validators, or they lacked their shards for the next block.

**Cause.** In all five, the payload was late because the block was. A relay acknowledged the block and its certificates, and forwarded none. The proposer retries only until it has a quorum,
so the remaining validators learned of the block from the next one.

**Fix.** Rule A11 (`missing_block.rs`): a validator that has seen any data of the slot, and has no block at the prevote deadline, fetches the certified block. It asks the sender of that data, and then
validators that it draws by stake. The rule does not depend on why the block is missing. It uses the existing `SyncRequest`, so it spreads no uncertified block, and no rule of safety changes.

**Failed attempt.** The first version asked for all blocks above its head. A restarted validator on a slow link then got a page of history for each request, and `sync_behind_a_deep_link_queue_is_no_violation` failed.
A request now covers four slots, and a validator that is syncing sends none.

**Not chosen.** The proposer could retry until every validator has answered, but it cannot tell a missed validator from a crashed one, and would retry in every slot of a crash.

**Limit.** A validator that gets no chunk, shard, proof or sample request either cannot tell the slot from an empty one, and asks nobody.

**Cost.** One request and one block for each such validator, and a few requests if the block has no certificate. `standard` keeps its digest over 300 virtual slots, and `quickstart` keeps its own.
Runs in which a block misses some validators change their rows.

**Tests.** The five regression cases `relay-drops-block-*`, which all failed without the fix.
