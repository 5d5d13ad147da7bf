# Where the CPU time of a guided slot goes

## Problem

The target is 0.6 times the 4.4 core-seconds of 0.5.0, and the roofline is 1.3. The first profile, on the conservative schedule, had 40% of its samples in the kernel, mostly
in wake-ups, and cold caches in the rest. Tuning single system calls there would have been wasted, so this profile is of the guided schedule with [the mapping](shared-mapping.md).

## Profile

One run of `standard --clock fast` for 100 slots under `perf`, at high priority on a shared Zen 5 machine with 32 virtual cores. The run's own counters gave 2.17 core-seconds a slot
for the nodes and 0.43 for the supervisor. The samples add up to 1.86, so the table gives shares.

| Part | Share |
|---|---|
| Validators: BLS in IFMA; in blst (hashing to G1, inversions, decompression) | 15%; 9% |
| Validators: chunk hashes; Ed25519 | 8%; 6% |
| Validators: writes; creating files; sockets and wake-ups; the rest of the kernel | 3%; 2%; 4%; 4% |
| Validators: the core and the driver; allocation and copies | 9%; 4% |
| Builders; the prover's burn | 10%; 8% |
| Switch; checker; the agent's other threads; scrub and syncs; guiding run | 7%; 4%; 3%; 2%; 1% |

The work that the workload prescribes is 56%. No function of the core exceeds 1%.

## Changes

Each was timed by itself in a loop on the loaded machine. The gain for a slot is calculated from that, because it is below the noise of a whole run.

| Change | Before | After | A slot | Kept |
|---|---|---|---|---|
| 16 shard leaves in the lanes of one BLAKE3 call: a tree of 1,000 shards of 1.5, 3 and 6 kB | 2.6, 2.2, 2.6 ms | 0.3, 0.7, 1.6 ms | 60 ms | Yes |
| Tables of the builders' Ed25519 keys, in radix 256 | 55 us | 32 us | 48 ms | Yes |
| The same in radix 64, with a third of the memory | 48 us | 30 us | 37 ms | No |
| `glibc.malloc.tcache_count=200`: share of the allocator, and memory of a validator | 4.1%, 1.0 MB | 3.5%, 1.4 MB | Within the noise | No |

- [An earlier entry](verification-hints.md) rejected the lanes because the library's kernel takes one key, and another key would change every commitment. A kernel
  of our own takes a key for each lane, and changes no hash.
- Its first version looped over the rounds and permuted the words with `array::map`. That ran at 0.7 ms with `opt-level` 2 and at 2.0 ms with 3.
  Unrolling by a macro made both equal.
- The Ed25519 tables add through the library's public `EdwardsPoint`, in scalar code. We expected 16 us. They take 26 MB for 40 builders, which only
  [the template](node-template.md) makes affordable. A proposer's key has no table.

## Without IFMA the target is missed

On an idle machine without IFMA, 300 slots of commit 4a6b84a2 took 4.4 to 4.5 core-seconds a slot, against 6.2 to 6.6 for 0.5.0. That is 0.71 times, and precedes the Ed25519 tables.
The nodes' private memory was 2.3 GB instead of 23.7. The rest would have to come from the Miller loop, which is already on blst's `mulx` primitives.

## Not built

| Option | Estimate |
|---|---|
| Hashing to G1 with both square roots in IFMA lanes | 2% of a slot, with our own isogeny map |
| Without IFMA, caching the lines of the latest key sum | A fifth of a verification, but only if two certificates have exactly the same signers. How often they do was not counted. |
| A blocking `read` instead of `ppoll` and `read` | Under 1%, and the API could not wake a node while the agent is stopped |
| No `statx` before each write of the event log | 0.4%, and a truncated log would go unnoticed |
