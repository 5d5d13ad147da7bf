# The committee was no random sample

**Found by.** An independent test of research results, by a model.

**Symptom.** With 1,024 validators, of which the lowest 30% lie, `committee` dropped 42 of 200 timely proofs. A random committee is captured with probability 4e-47.

**Cause.** The committee was the start of an affine permutation whose stride was a power of 2^31 - 1. That is 1 or -1 modulo a power of two, so the members
were contiguous. Its test checked only the size. An audit of every draw found more of this kind:

| Draw | Defect |
|---|---|
| The eight validators asked for a proof, and the signers of evidence asked for it | A contiguous range. The comment's "once in 6,561" assumed independence, but faults select contiguous ids. |
| The builders asked for a shard, and for a snapshot | Adjacent ids |
| The holders asked in a rebuild | A contiguous range |
| A payload's six rebuilders, and repair's 16 inventories | Drawn with replacement |
| The validators asked for their heads | Uniform, but each node sorted and kept all validators |

**Fix.** `Permutation` is the one sampler, and `slotsim_spec::draws` has the protocol's uses of it. The same run now drops none of 200 proofs.

| Sampler | Result |
|---|---|
| Sorting by hash, or Fisher-Yates | Not used. Membership would need time or memory linear in the validators, on every node and in every slot. |
| Swap-or-not, as in Ethereum | Not built. It needs several times the rounds, and validators test every signer of each piece of evidence. |
| **A Feistel network with cycle walking** | Chosen. An item took 54 ns on a loaded machine, and the state is 16 bytes. |

These are the chi-squared statistics of the difference between two items whose indices differ in one digit, over 2 million keys:

| Rounds, least radix | 256 items, 254 degrees of freedom | 9 items, 7 degrees |
|---|---|---|
| 4, 16 | 77,159 | 15 |
| 6, 16 | 546 | 10 |
| 8, 2 | 241 | 1,950 |
| **8, 16** | 241 | 11 |

**Left as they are.** The four candidates of `skip-absent` are independent draws, because stored chains verify against them. The manual now says so.
Repair's attempts, gossip's queries and certificate requests are independent draws too, as their comments assume. `announced` pushes a chunk to peers
that are adjacent in its mesh, whose order is already random.

**Tests.** `crates/virtual/tests/draws.rs` compares frequencies and overlaps with the hypergeometric distribution, at powers of two, primes and round numbers.
It also compares the no-ops of whole runs with the tail of that distribution. Our first test of the shard relays expected uniform relays in a whole run, and failed.
The test was wrong: P6 draws among the signers of a certificate, which are the fastest validators.

The open case `pushed-shard-misses-prevote` passed by chance with the new draws, while 53 of 200 other seeds of it failed. It now has seed 1, which fails in the same slot.
