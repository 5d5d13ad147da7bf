# Cryptography, coding and execution

## Problem

In each slot of the standard run, 1,000 validators verify about two BLS aggregates each, and 40 builders each generate,
encode and hash a 2 MB payload and execute another. With blst's ordinary API and plain BLAKE3 leaves these are the two
largest CPU items after moving the payload. The virtual engine calls the same `Backend` trait on every message, so it
needs an implementation that costs nanoseconds and still rejects what the real one rejects.

Figures are thread CPU time on one core of a 32-core AMD EPYC virtual machine with load average below 2. Ranges are
over three interleaved rounds of `crates/crypto/backend/examples/compare_options.rs`, which keeps the code of every option. Single figures
are medians of 41 samples from `crates/crypto/backend/examples/work_costs.rs`.

## Aggregate verification

| Step | Option | Time (us) | Chosen |
|---|---|---|---|
| Sum of the keys of 667 signers | one by one | 1,242-1,295 | |
| | batched affine addition | 692-729 | |
| | total minus 333 absent, one by one | 619-648 | |
| | total minus 333 absent, batched affine | 353-426 | yes, if no recent set is nearer |
| Two Miller loops | separate | 694-812 | |
| | precomputed lines for the generator | 630-651 | |
| | one loop with shared squarings | 595-639 | yes |
| Final exponentiation | once, of the product | 506-519 | yes |
| Subgroup check of the signature | | 54-60 | kept |
| Loading one key | compressed, with subgroup check | 102-113 | |
| | uncompressed, on-curve check only | 0.7-0.8 | yes |

- A proposer forms a certificate as soon as it has Q signers, so a third is absent and subtraction only halves the sum.
  The backend therefore also keeps the sums of the last eight large signer sets and starts from whichever differs least.
  A whole verification takes 1,620 us for independent sets of two thirds, 1,312 us when successive sets differ in 10% of
  the validators, and 1,133 us for 32 signers. How much real prevote and vote sets differ was not measured here; the
  virtual engine charges 1,400 us.
- Wrong guess: precomputed lines looked like the obvious gain, since one argument is always the generator. blst's
  `miller_loop_lines` cannot share its squarings with the other pair, and ends up no faster than `miller_loop_n`.
- The hash-to-curve point of a statement is cached, because a validator verifies the certificate of what it has just
  signed. Its gain was not measured separately.
- The floor with this library is about 1,130 us: the loop, the exponentiation and the subgroup check. Going lower needs
  fewer verifications, not faster ones.
- Combining skips subgroup checks, which would quadruple its 19 us a signature. Every sum is verified before use, and
  that checks the subgroup.
- Storing the total key in the genesis file was dropped: loading 1,000 keys, adding them up and computing the genesis
  root takes 2.2 ms in all, and a stored total could disagree with the keys.

## Leaf hashes

A 2 MB payload has 1,000 shards of 6,016 bytes.

| Leaf | Option | Time (us) | Chosen |
|---|---|---|---|
| 6,016 bytes | BLAKE3 | 5.6-6.1 | |
| | SHA-256 with SHA-NI | 4.0-5.0 | |
| | BLAKE3, padded with zeros to 8 KiB | 2.6-3.5 | yes |
| | BLAKE3, padded with zeros to 16 KiB | 2.9-3.5 | |
| 64 KiB | BLAKE3 with a 1-byte domain prefix | 18.3-22.7 | |
| | keyed BLAKE3 with the domain in the key | 9.5-12.3 | yes |

Hashing more bytes is faster: BLAKE3 takes 8 blocks of 1 KiB in one SIMD pass, but 5.9 blocks in three serial passes.
The key holds the unpadded length, so padding creates no collision. The usual prefix byte would have doubled the cost
of verifying chunks on every validator, about 0.3 core-seconds a slot.

## A builder's slot

| Work on a 2 MB payload | Time (ms) |
|---|---|
| Generation, encoding and both trees | 5.7 |
| Execution and the state root | 0.35 |
| A losing builder's slot: both, measured together | 5.9 |
| The winner: generation, encoding, and every chunk and shard | 17.1 |
| Rebuild from W shards, with the commitment check | 14.0 |

- 39 of 40 payloads are never published. Encoding keeps only the bytes and the trees, and computes the recovery shards a
  second time if one is requested. The winner pays for a second encoding; the 39 others allocate no fragments.
- A builder keeps the encoder's 6 MB buffer between slots. A validator frees it, because it encodes rarely.
  [erasure-coding.md](erasure-coding.md) later replaced both of these choices.
- The state is one flat buffer, which is also the snapshot. 38,000 account accesses touch all 25 pages, so tracking
  dirty pages would save nothing at this size. Copying and hashing costs 0.26 ms for a 50 kB payload too.

## Modelled signatures

The first plan was `tag(statement) x signer count`, verified with a popcount. That accepts any set of the right size,
which would hide an aggregator bug that credits the wrong validator. Signer `i` now also adds
`weight[i / 64] << (i % 64)`. The sum over a bitmap is then one multiplication a word, and the conformance test holds
both backends to the exact signer set.

## Workload and modelled backend in 0.6.0

| Accounts | Used by |
|---|---|
| 0 to 999 | Clients, as senders. Builders include their executable transfers first, in place of generated ones. The senders take turns, each in nonce order. |
| 1,000 to 99,999 | Generated transfers, which fill the rest of the payload. The busiest account gets 5.6% of the draws and the busiest 1% get 32%. A client may send to these accounts but not from them. |

Generated transfers depend only on the seed and the pre-state root. After a no-op the next payload therefore starts with
the same transfers, whoever builds it. Only the last transfer depends on the slot and the builder instead. It is never a client's,
so a payload needs 212 bytes to hold a client's transfer.

The model charges 1,600,000 bytes for every snapshot, so receipts change no timing. A coded snapshot's id has that length too.
One with receipts is padded with zeros to K longer shards, and has as many chunks as one without.

| Part | Definition |
|---|---|
| Data of a fragment | Its Merkle path from the leaves up, the root of the other tree, then its contents |

A rebuild decodes K shards, encodes the result again and compares commitments. It returns nothing if a shard was wrong,
or if the builder's chunks and shards encode different payloads.

The coder uses GFNI on CPUs that have it and AVX-512. On other CPUs, a process's first encoding builds 8 MB of tables that it
keeps. The shards are the same. To measure the time and memory of encoding and rebuilding:

```sh
cargo run --release -p slotsim-backend --example payload_memory
```

A node derives both of its keys from one 32-byte secret. One process generates every key of a run, so public keys are
trusted: they carry no proof of possession and get no subgroup check. Every verified signature gets a subgroup check.
Signing does not run in constant time, so the keys must not be used outside the run.

The virtual engine uses this backend by default. `crates/crypto/backend/tests/conformance.rs` holds both backends to the same
results.

| Item | Model |
|---|---|
| Ed25519 signature | A checksum of chain id, signer, type and digest |
| BLS signature | Two additive checksums, so that an aggregate verifies only for its statement and its exact signers |
| Verification hint | A copy of the signature, with the size of a real hint |
| Chunk, shard | No data; valid if its index is in range. The link model charges its real size. |
| Commitment | A hash of pre-state root, slot, builder and length |
| Rebuild | Succeeds with K distinct shards |
| State | A hash chain of the executed commitments; no accounts and no receipts |

Anyone can compute a modelled signature, so a fault must sign only through its own `Context`.

With either backend, the machine model charges the CPU times of `get_work_duration`, which were measured with 1,000 validators and without AVX-512 IFMA. To compare those
durations with those of your machine:

```sh
cargo run --release -p slotsim-backend --example work_costs
```
