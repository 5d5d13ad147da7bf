# The loss of one of three hosts stopped the run during a `crash` fault

**Found by.** An independent test of several hosts, by a model.

**How it showed.** With 4 of 13 validators down, host 0 was lost: "4 shards of the payload of slot 3 would remain, and 5 are required".

**Cause.** A rebuild read only the shards that the model gives to the surviving validators. A proven payload may have only Q holders, and the largest of three hosts can
have more than Q - K of them. After disk faults inside the fault model, all remaining shards can be on one host.

**Options.**

| Option | Why, or why not |
|---|---|
| Generate the payload again from the seed | It needs the pre-state and the builder's pool of clients' transfers. |
| Ask the builders | They keep only recent payloads, and can be on the lost host. |
| Every host decodes and keeps the shards that its validators lack | It decodes every payload on every host during a fault, and a host whose nodes are all down knows no block. It does nothing for unequal stakes. |
| Each host adds to its checkpoint what the others lack | Built. It is one shard a slot in this case, and a checkpoint is already copied, verified and committed. |

**Fix.** Before it stores its part, a host asks the other hosts' catalogs how much stake holds each slot, and stops asking once no slot is short. It copies the deficit from its
own stores into immutable files of the part, and deletes those when the deficit has gone and no rebuild runs. The hosts that take its nodes import the files. The coordinator's count includes them.

A disk fault after the checkpoint can destroy shards on which that count relied. The surviving stores keep those in their undo directories until the next checkpoint, so the count and the
decoder now read those too.

**Cost.** Each checkpoint makes one request to each of the hosts that together have a third of the stake. Without a deficit it writes nothing. The preflight counts the spare shards of a run without faults, and not those that faults add.
The time was not measured.

**Later.** On four or more hosts the spare shards [cover the loss of two](hosts-loss-after-move-lacks-spare-shards.md).

**Tests.** The four tests of `crates/live/rebuild/tests/rebuild/spare_shards.rs`. All failed with the spare shards and the count of undo directories taken out.
