# The planner and the canonical state

## The problem

A live segment needs the real state of 1,040 nodes at its first slot, with the ids, roots and signatures of the run's random keys, before any earlier slot has run live.
And two such states must be comparable, although one comes from the virtual engine and one from processes.

A prototype showed that this works, and where it did not. It got one of 7 boundaries of `standard` wrong (slot 129), and one inside a partition. It panicked on `bad-encoding`.
It had no conversion for stopped nodes, forged bytes, partial transfers or forks. It left `Incarnation` out, so that 6 of 21 checks of catch-up silently did not happen.
It compared 2.6 to 4.6 GB at each boundary, and planned on one thread.

## How to get real values

| Option | Result |
|---|---|
| The virtual engine with the real backend | 0.95 s a standard slot, against 0.03 s modelled: 13 hours. It is now the oracle of the tests. |
| Rebuild the chain from its structure, as the virtual engine's `Renamer` does | Not built. It must know each fault: it has a special case for `omit-proof`, and none for validators' faults. It cannot name a block that a node knows only by its id. |
| Record the preimage of every digest, and evaluate lazily in the loader's rewriter | The prototype. It needs no knowledge of faults. But it recursed as deep as the chain, ran on one thread, never freed a preimage, and found out only while it computed that a value had none. |
| **Record preimages, compile them into a program, and then evaluate that** | Chosen. |

Compiling needs no key and no real byte. So it tells cheaply whether a boundary is possible, and which preimages are still needed. The program separates the serial steps from the parallel ones,
and the same code serves the chain and a boundary.

### What each kind of value needed

| Value | Problem | Solution |
|---|---|---|
| Digests that are not hashes: a miscoded commitment, the id of a gossiped proof, the 4-byte prefix in a timer | No preimage. This was the `bad-encoding` failure. | The code that derives them calls `add_preimage`. The prototype searched for the prefix. |
| BLS signatures | The prototype signed the statement and signers that stood next to the signature. That turns a forged aggregate into a valid one. | Each sum records its parts, so a signature is converted without its context. Sums with a wrong part, and relabelled ones, follow without a special case. |
| Ed25519 signatures | The prototype put their input into every modelled signature, which changes the ids of all virtual runs, and their stored evidence would no longer verify. | Only a *symbolic* backend does so. |
| Fragments | A modelled chunk, shard and range of shards look alike. | One tag byte, also only in the symbolic backend. A fault's corruption changes the tag, and is repeated on the real bytes. |
| Parts of shards | Two buffers of the core kept bare bytes, which a modelled run leaves empty. That fits the prototype's 7,938 unexplained bytes in a partition. | They keep the whole `ShardPart`. |
| Pages of a download, chunks of an assembly | Bare bytes too. The prototype missed the pages. That is probably its failure at slot 129, just after the snapshot of slot 128. | One visitor each. Keeping whole pages would cost every run 20 kB for each download. |

We considered recording every single signature too, which is more uniform. We estimated 0.8 MB of preimages a slot instead of 0.3, or 3 GB on 32 threads. A single signature names its signer, so only its statement is recorded.

We expected a long tail of further cases, and found none: the first run of the differential test passed. The rule that moves a boundary has therefore never applied to a scenario. Its test removes preimages.

## The canonical state

| Option | Result |
|---|---|
| Compare the bytes | The prototype: 2.6 to 4.6 GB, and a payload had to be coded again, because its encoding depended on which parts had been computed. |
| Hash commitments instead of bulk bytes | Not built. It would accept a node with wrong bytes under the right id. |
| **Hash every byte, and each shared allocation once** | 30 to 50 ms on 4 cores for 130 to 160 MB, which the nodes refer to as 2.2 to 4.9 GB. |

Three changes made that possible. A payload always saves its chunks. Its Merkle trees are shared bytes: inline, they would take 3 MB in each of 10,000 nodes. And the saver's table hashes 4 kB of a long value instead of all of it.

A node's old chain is hashed as the exclusive or of its entries' hashes. The first idea was to hash its differences from a common chain. But the two sides do not have the same common chain: the virtual engine's depends on which
thread committed first. And the hash would not cover the common chain's signatures and vote certificates, which no id covers either.

The time of a node's latest log entry is not in the state. It decides only the timestamp of an entry while the node's core is busy, and following it in the virtual engine would cost a store for each message.

## Where the time goes

`plan_times standard 50000 8 256`, one run with 8 threads on 4 cores of a loaded machine. It took 1,451 s and 1.26 GB, and no boundary moved.

| Stage | Serial? | CPU s | ms a slot |
|---|---|---|---|
| The virtual engine's drafts and final passes | No | 3,663 | 73.3 |
| Building and coding the winning payloads, and the signatures that no id covers | No | 258 | 5.2 |
| The state chain | Yes | 70 | 1.41 |
| Renaming the drafts, compiling and saving boundaries | Yes | 27 | 0.55 |
| Ids, and the signatures that they cover | Yes | 18 | 0.35 |

The three serial stages run at the same time. The sum of 4,036 CPU s is 126 s on 32 cores and 505 s on 8, so the virtual run is the limit on both, and the state chain only from about 57 cores.
On one thread, the virtual run takes about 30 ms a slot, and the first boundary at slot 128 comes after 4 s. In segments, the first boundary at slot 256 took 52 and 58 s with about two free cores,
because the forecast, a draft and a final pass precede it.

The last boundary has 2.5 MB, and the pieces before it 131 MB. Its expansion took 1.1 s, against 0.7 to 0.9 s for an early one, and 1.3 to 3.4 s in the prototype.

| Change | Gain by itself |
|---|---|
| Inspect the nodes only at boundaries, or after 384 slots, instead of at each report | The compiling thread fell from 1.36 to 0.55 ms a slot. The first figure is from 8,400 slots, and includes about 0.3 ms for the run's sequential end. |
| Leave the gossip forest out of a saved node. A histogram of a boundary's values showed one copy for each node. | With 10,000 validators, the expanded state fell from 2,585 to 181 MB, the peak from 6.2 to 0.4 GB, and the time from 14 to 4.8 s. |
| Apply generated transfers without listing them first | **None, so it was dropped.** A profile under load blamed the list for a quarter of the stage. Alternating in one process gave 0.72 to 0.91 ms a slot with the list, and 0.72 to 0.86 without. The state chain thus needs 36 s on a core of its own, against a floor of 32 s, and the 70 s above come from sharing cores and caches. |

A run without a planner pays one test of a thread-local value for each digest and repair timer. 200 standard slots took 28.6, 27.3 and 28.4 CPU ms a slot before the change, and 27.2, 25.5 and 22.2 after it, with the same `digest`.
The difference is the machine's load. The symbolic backend's own cost is within that noise: none of its functions is among the 40 most expensive ones in a profile.

## Tests

The oracle is a virtual run with the real backend, under another chain id and other keys than the modelled run. Unless stated, boundaries are 8 slots apart.

| Scenarios | Boundaries | Wrong or moved |
|---|---|---|
| 1,620 drawn by the fuzzer. Another 115 did not finish within 30 s, and are not counted. | 17,712 | 0 |
| The ten built-in ones, with their own node counts, for 140 slots | 180 | 0 |
| Seven written cases with every kind of fault, every 2 slots | 141 | 0 |
| The same cases with real processes, every 3 slots | 90 | 0 |

The oracle shares the export of a disk's chain with the planner, so a separate test checks that export, and only real processes compare it with a store.

Six mutants each removed one conversion: of corrupt fragments, parts and pages, of downloaded pages, of a proof's timer, and of a payload that executes on another state. The written cases caught each, at 1 to 21 boundaries.

## What remains

- The virtual run is the limit: a coordinator of 8 cores planned about 70 slots a second, where 64 workers could run 200. It simulates each slot twice. The plan could use the drafts alone, since it is only a guess. But a draft reads old blocks from a forecast. If such a read is wrong, a signer set
  can differ, and then every later id does. That needs the recorded reads of the virtual engine's single pass.
- Scenarios that the virtual engine cannot segment are planned at its sequential speed.
- Each payload in an unbroken run of accepted `omit-proof` blocks depends on the one before it, outside the stored states. Every step and every expansion repeats that run from its start, at about 8 ms a block.
- After a `stale` or `corrupt` disk, a virtual disk takes the prevote certificate of its new tip from the lost child, and a live store uses the one that it received. If one block has two certificates with different
  signers, the states differ, and the boundary is rejected. This is from reading the code; no test has shown it.
