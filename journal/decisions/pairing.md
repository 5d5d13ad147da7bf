# Pairings in AVX-512 IFMA

## Problem

A live cluster of 1,000 validators does about 2,400 BLS verifications, 3,000 signatures and 3,000 decompressions in each slot.
They were 5 of the slot's 13.3 core-seconds. A process verifies one signature at a time, so batching does not apply: the
parallelism must come from inside one pairing. A brief search found no Rust crate with an IFMA pairing.

All times below are thread CPU time on a shared AMD Zen 5 host. Other processes kept the load average between 30 and 210, and a
virtual core's sibling hyperthread cannot be chosen. "Idle sibling" and "busy sibling" are inferred from blst's time in the same
run. The commands are `cargo run --release -p slotsim-backend --example compare_pairings` and `--example work_costs`.

[verification-hints.md](verification-hints.md) later removed the final exponentiation from most verifications.

## Design

- A field element is 8 signed limbs of 52 bits in one vector. Montgomery's factor 2^416 leaves 35 spare bits, so an addition is
  one instruction without a carry or a comparison. `fp.rs` states the bounds.
- A multiplication transposes 8 elements, so that each lane holds one, and transposes the results back. Formulas therefore read
  as scalar code. Keeping Fp12 transposed would save shuffles, but each formula would become a list of masks and permutations.
- An Fp12 product is a polynomial product with one coefficient in each of 6 lanes. Each lane sums its products and reduces once.
- A G2 doubling is two rounds of multiplications. Spare lanes evaluate both lines, so that costs nothing.
- blst still does the inversion, the 3 Frobenius maps, parsing, hashing and the 68 lines of the generator (26 KB in each process).
- G1 uses complete projective formulas, which have two rounds each, and splits the scalar with the endomorphism.

## Roofline

A loop of independent `vpmadd52luq` takes 0.16 ns an instruction (2 a cycle at 3.1 GHz), with a latency of 4 cycles. A product of
8 lanes is 128 instructions, and so is a reduction. An Fp2 product is 3 products and 2 reductions.

| Part | Count | Instructions each | Time at the limit |
|---|---|---|---|
| Doubling step: G2, squaring, 2 lines | 63 | 5,504 | 55 us |
| Addition step | 5 | 5,376 | 4 us |
| Cyclotomic squaring | 316 | 640 | 32 us |
| Fp12 product | 35 | 2,560 | 14 us |
| Pairing check | | | 106 us |

The pairing check takes 198 us at best. In its profile the product and reduction kernels take about 130 us, and transposing and
carrying their operands about 40 us. Shuffles compete with IFMA: a `vpermq` beside each IFMA instruction raises 0.16 ns to
0.23 ns, and a `vpaddq` adds nothing. G1 is bound by latency instead, at about 85 ns a round.

## Steps

Each row adds one change to the last row that was kept. "Busy" figures are medians of runs in which blst took 1,300 to 1,400 us.
The others are minima of at least 1,200 calls, because the load moved the medians by more than most steps gain.

| Change | Pairing check | Kept |
|---|---|---|
| 1. First version | 699 us (busy) | |
| 2. `build_array` instead of `std::array::from_fn` | 482 us (busy), 263 us (idle) | Yes |
| 3. Transposes from `vpunpck` and `vshufi64x2` instead of `vpermt2q` | 251 us | Yes |
| 4. All low halves of a row before its high halves | 256 us | No |
| 5. Interleave the reductions of the real and imaginary parts (measured with 4) | 222 us | Yes |
| 6. Pack all operands first, then sum in registers | 272 us | No |
| 7. Propagate carries while packing, and start a sum from its first product instead of zeroed memory | 198 us | Yes |

Step 2 was a wrong guess about the compiler. A closure inherits the target features of its function, but `from_fn` has none, so it
called the closure for each vector. Step 6 failed for the same reason in `Iterator::map`, and copied operands of 1.5 KB.

## Result

| Microseconds, median | blst, idle sibling | IFMA, idle sibling | blst, busy sibling | IFMA, busy sibling |
|---|---|---|---|---|
| Pairing check | 768 | 207 | 1,120 to 1,390 | 280 to 365 |
| G1 subgroup check | 42 | 25 | 56 to 70 | 26 to 30 |
| G1 multiplication | 92 | 33 | 122 to 149 | 35 to 40 |

Evicting L1 and L2 before each call adds about 2% with an idle sibling, and up to 9% otherwise.

Whole calls, in three alternating runs of `work_costs`. The first column is the same build with detection forced to false.

| Microseconds, median | blst | IFMA |
|---|---|---|
| Hashing and signing | 146, 144, 145 | 89, 91, 90 |
| Hashing and verification, 32 signers | 953, 924, 941 | 339, 345, 340 |
| The same, 2/3 of 1,000 signers, 10% differ from the last set | 1,429, 1,004, 996 | 408, 426, 514 |
| The same, independent random sets | 1,165, 1,157, 1,176 | 570, 744, 564 |

By subtraction, hashing is about 55 us of each. A validator that has signed the statement has its hash cached. The sum of the keys was a
large share of the last two rows, which predate the next section.

## Sums of keys

A certificate's verification adds about 330 keys, which cost as much as its pairing check. `g2.rs` keeps one partial sum in each lane
and adds with the complete formulas: 12 Fp2 products and 9 reductions for 8 keys, without a branch for equal or opposite points.

Homogeneous coordinates may be scaled, so a key enters as (x, y, 1) in blst's Montgomery form, only split into 52-bit limbs. That needs
no second copy of the keys and no work at start-up. A mixed addition would save one product of 12, but needs z = 1 and therefore
4 blst multiplications a key. It was not built.

| Keys | blst (us), three runs at a load average of 260 | IFMA (us) |
|---|---|---|
| 8 | 12, 20, 20 | 8, 13, 13 |
| 32 | 39, 51, 53 | 17, 23, 23 |
| 333 | 328, 403, 412 | 127, 159, 161 |
| 10,000 | 10,937, 12,008, 12,191 | 3,915, 4,766, 4,846 |

The gain is 2.5 times, short of the target of 3. blst shares inversions and needs only about 6 products a key.

## Equality with blst

The tests compare the Fp12 value of the pairing product, not only the verdict, also for points outside the subgroups. Keys are
not checked for their subgroup, so the exceptions of the G2 addition formula matter. The loop adds the key to 2, 12, 104, 53,760
and 0xd20100000000 times itself, and of those numbers plus or minus one, only 13 shares a factor with the order of the curve.

The first version fell back to blst for such keys. Removing the fallback failed no test: both implementations return zero. It was
deleted, and a test asserts the zero. Three other mutations each fail tests: an offset of 740p instead of 750p, a reduction after
every 16 cyclotomic squarings instead of 4, and 128 scalar digits instead of 129.

## Estimated and not built

Each would save less than 5% of the BLS time that remains in a slot, about 1 core-second.

| Option | Estimate |
|---|---|
| Karabina's compressed squaring | Saves 25 us, but its 5 decompressions each need an inversion and cost about as much |
| Generator lines scaled to a constant term of 1 | 8 us a verification |
| Permuting packed operands instead of packing each shifted copy | 11 us a verification |
| Projective inputs instead of two affine conversions | 6 us a verification |
| Decompression in 8 lanes | 10 us a signature, 0.03 core-seconds a slot |
| Hashing to G1 | Its two square roots are serial chains, where blst has the lower latency. Clearing the cofactor would gain 8 us, but blst does not expose the map without it |
