# A proven payload was lost, because its shards were no codeword

**Found by.** An independent test, by a model.

**Symptom.** A builder inverts half of its shards and commits to the result. Every chunk, shard and sample verifies, and ten honest validators save
the block as proven. A rebuild then gets another commitment, so the payload is lost. One builder broke validity and availability.

**Cause.** A commitment has one Merkle root over the chunks and one over the shards. No rule tied the two together before a block was proven.

| Option | Result |
|---|---|
| Every recipient of the whole payload encodes it again | Built in commit 95f4fcf as `encoding_check = "recipients"`, and not ported. It cannot work under `sampling`. That commit measured 1.2 to 1.3 core-seconds a slot against 0.75 to 0.88, with 100 live validators. |
| The prover gives no proof for a miscoded payload | P7 of that commit. The faulty builder's own code enforces it, and it needs a new event and a new reason. |
| **The proof states the commitment that the prover derives from the payload** | Chosen. The builder publishes that proof, and every node rejects it by B2. The reason is `proof-invalid`, and no format changes. |

The rule widens what the mock proof is trusted for, as the post-state already is. The model charges no proving time for the encoding.

**Model.** A copy of the exhaustive explorer got one block whose shards rebuild nothing, with N = 4, a Byzantine validator and three certified blocks.
Without P7 it finds the lost payload after 543 states. With P7 it finds no violation and no halt in 404,657 states if the first block is miscoded, and in 554,445
if the second is. Such a block has no valid proof, which the models of `slotsim-spec` already include.

**The same kind elsewhere.** We read each path on which a node trusts coded data, and found no second case.

- Snapshots: each validator encodes the bytes itself after checking their root, and attests only to its own commitment.
- Repair and retrieval: every shard is verified, and a rebuild is encoded again and compared with the commitment.
- Shard relays forward unverified shards, but custody verifies each before it counts.
- `sampling` had the bug too, and P7 fixes it there.

**Tests.** `miscoded_block_is_a_noop_and_violates_no_promise` and `miscoded_fragments_verify_and_no_subset_rebuilds`. The fuzzer draws `bad-encoding`
with no new allowance, and the case `miscoded-payload-proven` catches the mutant `p7`. The new kind changes the case of most fuzz seeds.
