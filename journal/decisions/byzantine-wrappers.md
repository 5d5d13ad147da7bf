# Byzantine wrappers

## Problem

A fault that the protocol shrugs off proves nothing unless it would also break a protocol that lacks the rule. Each
wrapper was therefore run against copies of the core with one check removed, using the tests in `crates/model/faults`.

| Check removed | Exposed by |
|---|---|
| Signature of evidence (V2) | `omit-proof`, which relabels `timely` evidence as `late` |
| Pre-state of a proof (B2) | `invalid-proof` |
| One prevote a slot (V1) | `equivocate` |
| Certificates in import and sync (R3) | `false-sync`, second version |
| Proposer's signature (B1) | `false-sync`, with the second version of its test |

## What failed

- The first `false-sync` and its test exposed neither of the last two. Its forged blocks failed the builder's signature
  check before any certificate mattered, and the test compared records, which hold no signature. The wrapper now also
  serves a validly signed block that was never certified, and the test compares stored blocks over 100 seeds.
- Dropping a withheld proof's messages is not enough. The honest builder inside the wrapper has the proof on time and
  puts it into its next bid. Dropping that bid would leave a lone builder with no bid under a rule without evidence, so
  the wrapper rewrites it as a no-op.

## Choices

- Wrappers rewrite outputs instead of running a second honest instance with the same keys. A second instance needs its
  own disk and timers from both engines. The price is a small certificate collector in `equivocation.rs`.
- `split-view` uses one margin for all recipients, less the upload time of their copies, and not each link's latency.
  The wrapper then needs no topology. With a margin below the longest latency, the farthest recipients are late.
- A validator's wrapper reads the schedule once a slot and otherwise compares the clock with a range. This is enough for
  injected faults, which start at a slot boundary.

## The exact behaviour of each kind in 0.6.0

A fault applies to the builder's block in the scheduled slot. In other slots the builder bids, gossips and serves as usual.

| `kind` | Behaviour | Result under `view-merge` |
|---|---|---|
| `slow-builder` | The prover needs `factor` times the CPU time. The declared cost is unchanged. | No-op if the proof misses the deadline |
| `prover-killer` | The workload raises the declared cost; no wrapper is involved. | Depends on when the proof arrives |
| `prover-outage` | The named proof systems give no proof. | No-op if too few are left |
| `vanish` | Never starts the prover. With `after = "bid"` it sends no chunk or shard either. | No-op |
| `withhold-payload` | Until `release_at`, chunks, shards and offers go only to `recipients`, also on request. The proof is published as usual. | No-op without recipients or an early release |
| `withhold-shards` | Sends no chunk, and releases first the shards that validators will sample. | No-op unless the rest rebuilds the payload |
| `withhold-proof` | Until `release_at`, the proof goes only to `recipients`, directly and not through relays. | Proven if the recipients forward it in time, or it is released in time |
| `split-view` | The direct copies for `recipients` are completed `margin` before the deadline. The ordinary broadcast starts `margin` after it. | Proven if at least Q validators are timely; no-op if fewer than W are; in between A2 decides |
| `invalid-proof` | Publishes a proof with a wrong post-state. By slot modulo 5 it also has a wrong signature, pre-state, commitment, cost or chain id. | No-op |
| `replay-proof` | Publishes the last proof that one of its bids carried. By slot modulo 3 it is unchanged, relabelled for this block, or relabelled and signed again. Without such a proof it acts as `invalid-proof`. | No-op |
| `bad-encoding` | Commits to shards that are not the encoding of its payload. Every chunk and shard verifies, but the proof does not (P7). | No-op |
| `omit-proof` | Bids declare the parent a no-op, with `timely` evidence relabelled as `late`. | Validators that were timely refuse the block. If a quorum was, the slot is empty and a later block proves the parent. |
| `withhold-snapshot` | During the slot, whoever wins it, snapshots go only to `recipients`. | Others ask another builder. Shards are deleted only once Q validators have a snapshot. |
| `false-snapshot` | During the slot, whoever wins it, snapshots have one changed balance. | The root check rejects them. |

- Honest recipients of a withheld payload gossip it, so with `availability = "full"` a few recipients can be enough for
  it to reach everybody. The builder sends every chunk to the first 32 recipients, and the others get their shard.
- The builder's next bid never reveals a proof that it has kept from everybody: it declares the block a no-op. After a
  false proof it also sends a higher bid that carries the false proof.
- `omit-proof` with `builders` usually loses the auction, because the proposer ranks valid evidence above value. Without
  `builders`, every builder omits the proof.
- A proof that is computed after its release time goes out at once.
- If a slot has several faults, `vanish` takes precedence over the other faults of the block's payload and proof, `withhold-proof` over `split-view`, and
  `replay-proof` over `invalid-proof`. All others combine, and so do `withhold-payload` and `vanish` with `after = "payload"`.
- Faults of one kind on the same block take the most damaging value of each setting, in any order: the highest factor or cost, the
  earlier `after`, the latest release, and only the `recipients` that all of them have.
- A builder stops withholding a payload or a proof once it has saved that slot.

A recipient forwards a proof one `relay_timeout` after it has all of it, so the copies must be completed at nearly the same time. If the
proof exceeds one packet (1,448 bytes), the builder sends all but its last bytes as soon as it is computed. The last bytes leave the uplink
`margin` before the deadline. Exactly the recipients are then timely, under these conditions:

- The builder's uplink can send a copy to every recipient between the end of proving and the deadline. With the default links and prover
  that is about 750 MB in total, such as 500 copies of 1.5 MB. Packet loss lowers that limit.
- `margin` exceeds one hop, and is less than `relay_timeout` plus two hops. Add a `delay` fault's amount and `prover.verification_time` to `margin`.
- The recipients are up, and have the payload.

Under `whole` and `announced` gossip, a recipient passes a proof above 8 KiB to its mesh at once. Unless `margin` is set, the builder then
times each copy by its recipient's latency and clock, so that it is complete just before the deadline. It does not allow for `delay` faults.
Other validators are timely too if a hop in the mesh is shorter than the difference of two clocks plus the jitter. That is usual on `lan`, and adds
an occasional validator on `global`. The summary reports it as a miss. Set `timing.clock_skew` and `network.jitter` to 0 for an exact split.

A fault applies while the validator's clock is in a scheduled slot. The kinds combine. The last two do not count as Byzantine.

| `kind` | Behaviour |
|---|---|
| `equivocate` | As proposer, signs a second bid: one with another parent or outcome if there is one. Even validators get the first block and odd validators the second; one relay timeout later everybody gets both. It collects and broadcasts the certificates of both. With only one bid it proposes one block. |
| | As voter, prevotes every block and votes for every prevote certificate that it sees, and sends them straight to every candidate for proposer. It signs both views in every observation and uncertified view. |
| `false-observation` | Signs the opposite view. If the slot is 3 modulo 8 it names a block that does not exist instead, and if it is 7 modulo 8, the genesis block. All such validators sign the same statement, so their signatures aggregate. |
| `false-sync` | Answers successive history requests with: a forged last block under relabelled certificates; a forged inner block; a valid block that was never certified, under relabelled certificates; a wrong proposer signature; a truncated segment; a gap; reversed blocks; an earlier response. Every proof, shard and chunk that it serves on request is corrupt. In repair it claims or denies every shard, and reports false losses. It forwards gossip honestly. |
| `invalid-signature` | Its attestations, and the aggregates that it sends as a relay, carry malformed bytes (one in four) or a well-formed signature of another statement. |
| `late-proposer` | Sends its block `amount` after the start of the slot. |
| `no-forward` | Forwards no chunk, proof, shard or announcement. As a relay it still acknowledges what it drops. |

With fewer than a third of the validators faulty, an equivocating proposer can lose its own slot. Validator faults alone cost no
other slot in the tests, which include runs with exactly Q honest validators.

Of several faults on one proof, only the first of these counts: `vanish`, a false proof, `withhold-proof`, `split-view`, `prover-killer`,
`slow-builder`. The other kinds only change what the faulty node sends, so they have no target. The summary prints a line for each kind that missed:
