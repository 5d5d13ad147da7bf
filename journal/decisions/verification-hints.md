# Verification hints

## Problem

In each slot of the standard run, 1,040 nodes each verify two certificates. In a profile without IFMA, BLS took 2.9 of 9.4
core-seconds a slot. The final exponentiation is 45% of a pairing check, and every node computes the same one.

Times are thread CPU time on a shared AMD Zen 5 host with a load average of 50 to 160. "Without IFMA" is the same host with
`SLOTSIM_DISABLE_AVX512=1`. A busy sibling hyperthread adds up to 65%, so each figure is the lowest median of three to five runs,
unless a range is given. The programs are the examples `compare_pairings` and `work_costs` of `slotsim-backend`.

## Design

Novakovic and Eagen ("On Proving Pairings", 2024) replace the final exponentiation by a witness c with f = c^(p - z), up to a scaling
factor. The power of z shares the squarings of the Miller loop, and the power of p is a Frobenius map.

Our recipient applies the easy part of the final exponent to its result, which needs no inversion in a comparison with 1. That
has three effects:

- No scaling factor is sent, and c has 6 coordinates instead of 12.
- The witness is a fixed power in the cyclotomic subgroup. Four Frobenius images share 381 cheap squarings.
- The two implementations scale their lines differently, and still compute the same witness.

`crates/crypto/pairing/src/witness.rs` has the argument for soundness. This Python program prints the digits of the exponent:

```python
z = -0xD201000000010000
r = z**4 - z**2 + 1
p = (z - 1) ** 2 * r // 3 + z
h = (p**4 - p**2 + 1) // r
e = -pow((p - z) * (p**6 - 1) * (p**2 + 1), -1, h) % h
print([hex(e // p**index % p) for index in range(4)])
```

The hint also holds the signature divided by 1 - z. Multiplying any curve point by 1 - z gives an element of G1, so one
multiplication replaces the two of the subgroup check, and the square root of the decompression.

The hint is a field of the announcement and not of the aggregate, so no header, disk format or client sees it.

## What each change gains

| Change | Operation | Without IFMA (us) | With IFMA (us) |
|---|---|---|---|
| Precomputed lines of the generator, in one loop with the key's | Miller loop | 416 to 345 | Present before |
| Of that, multiplying the two lines of a step first | Miller loop | 1 to 4% | Not built |
| Generator lines with a constant term of 1 | Pairing check | Part of the first row | 207 to 204, within the noise |
| Residue witness | Pairing check | 683 to 356 | 204 to 109 |
| The signature divided by 1 - z | Subgroup check and decompression | 53 to 20 | 37 to 13 |
| Affine sums of groups, added in one batch | Cost of 21 groups over one | Within the noise | About 30 to about 0 |
| Variable-time digits on blst's point operations | G1 multiplication | 89 to 66 | Present before |

Generating a payload's transfers in a loop of their own takes 4 to 6% off its generation and encoding. Cache misses on the accounts
were 83% of the generator's samples.

These are the core-seconds a slot of `standard --slots 18 --set extra_slots=2 --clock fast` under `perf`, in three alternating runs
of commits ececc3e and bf5e0b8, built without LTO. Validators still signed an observation in every slot.
Ed25519 did not change, so its time shows
how much the other load slowed each run.

| CPU | Version | Whole slot | BLS | Ed25519 | BLS over Ed25519 |
|---|---|---|---|---|---|
| Without IFMA | Before | 6.11, 5.78, 7.93 | 2.20, 2.01, 3.06 | 0.133, 0.117, 0.167 | 16.6, 17.2, 18.3 |
| | After | 4.72, 5.86, 6.53 | 1.19, 1.58, 1.88 | 0.127, 0.147, 0.172 | 9.3, 10.7, 10.9 |
| With IFMA | Before | 4.37, 5.76, 5.41 | 0.79, 1.23, 1.00 | 0.115, 0.168, 0.133 | 6.9, 7.3, 7.5 |
| | After | 4.29, 5.13, 5.22 | 0.55, 0.83, 0.75 | 0.111, 0.170, 0.143 | 5.0, 4.9, 5.2 |

## What a hint costs

- The proposer computes two hints a slot, each in 1.5 ms without IFMA and 0.52 ms with it. Each saves the recipients
  0.37 or 0.12 core-seconds, which is 12 or 4 ms on 32 cores.
- A certificate's announcement grows by 384 bytes. The median time to save rose from 44.5 to 45.0 ms of protocol time.
- A wrong hint makes a verification about 1.55 times as expensive as one without a hint.
- The changed timing exposed [a wrong estimate in A2](honest-blocks.md#when-both-outcomes-have-evidence).

## Roofline

This is the work of a fault-free slot with two signatures a validator and a payload of 1 MB, at the measured time of each call
on an idle core. An observation in every slot would add 0.15 core-seconds without IFMA, and 0.11 with it.

| Work | Count | Without IFMA: us each | Core-seconds | With IFMA: us each | Core-seconds |
|---|---|---|---|---|---|
| Hinted verification, with the hash cached | 2,080 | 405 | 0.84 | 135 | 0.28 |
| Hashing to G1 and signing | 2,000 | 111 | 0.22 | 85 | 0.17 |
| Decompression by relays | 2,000 | 13 | 0.03 | 13 | 0.03 |
| Verification by relays and the proposer | 64 | 750 | 0.05 | 240 | 0.02 |
| Ed25519 verification | 3,120 | 41 | 0.13 | 41 | 0.13 |
| BLAKE3 of chunks | 16,640 | 10 | 0.17 | 10 | 0.17 |
| A builder's generation, encoding and execution | 40 | 5,200 | 0.21 | 4,800 | 0.19 |
| Sum | | | 1.65 | | 0.99 |

The BLS rows add up to 1.14 and 0.50 core-seconds. One profile each of commit 7083f83, which signs observations only on demand, had 1.57
and 0.69. The load average was 250, and Ed25519 exceeded its row by 1.23 to 1.3 times in the same profiles.

The witness check is the largest item. Without IFMA it has about 9,550 products and 4,400 reductions, or 530,000 `mulx`
instructions. The two carry chains allow one a cycle, which is 170 us at 3.1 GHz, against 356 us measured. With IFMA
[the limit](pairing.md#roofline) is 59 us, against 109 us.

## Tried and not kept

| Option | Result |
|---|---|
| Ed25519 in IFMA, with `RUSTFLAGS='--cfg curve25519_dalek_backend="avx512"'` | A verification takes 26 us instead of 41, which is 0.05 core-seconds a slot. A manifest cannot set that flag, and `SLOTSIM_DISABLE_AVX512` could not switch it off. |
| Zeroing only the padding of a Merkle leaf, not its whole buffer | About 1% of a builder's encoding |
| Stripes of 256 KiB instead of 512 | Under 1% of it |

## Estimated and not built

| Option | Estimate |
|---|---|
| Hashing 16 shards in the lanes of one BLAKE3 call | Each leaf has its own key, and the library's kernel takes one key. It would change every commitment. |
| The G2 doubling in homogeneous coordinates instead of blst's | 5 of the 138 products of a step |
| The slopes of the key's lines in the hint | About 20 of those 138, for 6.5 kB more in each announcement |
| The Miller loop in AVX2 | It needs about 2.5 times the instructions of IFMA at half the width, so it would be close to blst. |
| Hints for the aggregates of relays | Each has one recipient, so a hint costs more than it saves. |

## Wrong guesses

- We expected key sums of about 330 keys. A fault-free certificate consists of whole groups, so it needs no single key. The cost
  was in 22 constant-time additions of the groups' sums.
- [An earlier entry](cryptography-and-coding.md) rejected precomputed lines, because blst's loop for them cannot share squarings.
  blst exports the Fp12 operations, so a loop of our own can.

## The format of a hint

A proposer sends a *hint* of 384 bytes with each certificate that it announces. The hint nearly halves the CPU time that a
recipient needs to verify the certificate. It is neither signed nor stored, and recipients do not trust it. If it is missing or
wrong, they verify the certificate without it.

In the table, p is the field's modulus, z is the curve's parameter, and field elements are big-endian.

| Bytes | Value | What the recipient checks | What that replaces |
|---|---|---|---|
| 0-95 | An uncompressed curve point S | (1 - z)S is the certificate's signature. | Decompression and the subgroup check |
| 96-383 | An element a of Fp6, which stands for c = a + w in Fp12 | The Miller product times c^(p - z) becomes 1 when raised to (p^6 - 1)(p^2 + 1). | The final exponentiation |

journal/decisions/verification-hints.md has the measurements and the alternatives.
