# Shards that are no codeword

## Problem

A commitment has one Merkle root over the chunks and one over the shards. No rule tied the two together before a block was proven.

1. A builder encodes its payload, inverts the bytes of half of the shards, and commits to the result.
2. Every validator verifies its chunks, its shard and its samples, and has the proof on time. The block is proven.
3. Validators drop the chunks. A rebuild decodes K shards, encodes them again, and gets another commitment.

With 10 validators under `full`, the checker reported "payload lost: the shards of 10 holders did not rebuild it", and a violation of validity.
One builder broke promises 2 and 3 with no faulty validator. A validator that held the whole payload encoded it only if its own shard was missing.

## Options

| Option | Result |
|---|---|
| Every recipient of the whole payload encodes it again | Built, as `encoding_check = "recipients"`. It gives a no-op under `full`, and cannot work under `sampling`. The CPU time is below. |
| **The proof's statement covers the encoding (P7)** | Chosen. It gives a no-op in both modes, and costs validators nothing. It widens what the mock proof is trusted for, and the model charges no extra proving time. |
| The next builder encodes the payload before it bids `proven` | Not built. All builders may be Byzantine. |
| Each validator checks only its own shard against the payload | Not built. A Byzantine holder can still supply a wrong shard that verifies, and repair could not compute the Merkle paths. |
| The commitment holds a linear fingerprint of each data shard, so that a shard alone shows that it is in the codeword | Not built. It needs no trust in the proof and works under `sampling`. At 1,000 validators, 16-byte fingerprints add 5.3 kB to a shard of at most 6 kB, and every commitment changes. |
| Fraud proofs | Not built. A rebuild and a broadcast would have to fit before the next prevote, so safety would depend on delay. |

Core-seconds a slot in three alternating live runs of a development build on a loaded machine
(`max-payload --slots 20 --clock fast`, with 100 validators, 4 builders and 2 extra slots):

| `encoding_check` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `proof` | 0.75 | 0.88 | 0.83 |
| `recipients` | 1.30 | 1.22 | 1.30 |

An honest builder's prover does not encode the payload again, because its shards have just come from the coder.
