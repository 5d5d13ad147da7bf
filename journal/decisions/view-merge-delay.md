# View-merge within the delay bound

## The problem

Version 0.2.0 lost honest slots with every delay inside the bound. Each loss had its own scenario.

| Cause | How we knew |
|---|---|
| Nobody forwarded a proof that came directly | 300 validators held it 700 ms early, and every such block was a no-op |
| Evidence went deadline, relay, proposer, builder, proposer: four hops | With 70 ms a hop and no attacker, 12 of 29 successors of slow proofs were lost |
| A view was signed only for the locked block | A certificate released after the deadline left a split block without evidence |
| Validators pulled missing shards after the block arrived | Under `sampling`, a builder that served 40% cost the next slot in 20 of 50 attempts |

The budget decides the design. With 100 ms a hop, three hops fit between the deadline and the next slot, and the block needs two of
the three that fit before the prevote deadline. So nothing may be requested in reaction to evidence or to the block: every request
must already stand at the deadline, and everything else must be pushed.

## Evidence

Builders bid both outcomes and the proposer attaches the evidence (A1, A2).

- **Evidence in the header, signed only by the proposer**, would change block ids and break clients that decode headers. Not built.
- **A separate broadcast** needs no new message, but retries repeat only the block, so a silent relay would leave its group with a
  block and no evidence. Not built.
- **Chosen: an unsigned attachment.** Evidence matters only to a prevote, so nothing has to store it. Headers are unchanged.

Two bids in every slot would double the builders' work, because each outcome has its own pre-state and payload. W `timely`
observations do not rule out `noop`, but Q do. The proposer therefore holds `timely` evidence back until it has Q, or until its retry
timer. Without faults builders then bid once, as before.

## Between W and Q

Both kinds of evidence exist there. `noop` needs no data; `proven` needs a third of the validators or fewer to have what they lacked.

| Option | Verdict |
|---|---|
| Always `noop` | Safe and simplest, but it moves the threshold from W to Q for honest slow provers too |
| The proposer pushes shards | Up to 4 MB from a home uplink, and it lacks the payload under `sampling` |
| `late` validators sign what they lack | Exact, for another signature in every no-op slot |
| `proven` if the proof is small and the proposer had the payload a delay bound early | Chosen: no message, and a split proof is decided as before |

That choice let a lying third veto large proofs, and [has been widened](honest-blocks.md).

If validators are down, `timely` evidence can be the only one while the quorum needs `late` validators. Then the bidders push shards
(A5). All 40 do, because all but one may withhold; that is at most 80 MB, in a slot that needs both an attack and an outage.

A2 used to require the payload at the proposer after an empty slot. Its mutant's test no longer halted, because preferring `noop` covers that
schedule, and without `late` evidence W honest validators hold shards. The model agreed, so the requirement is gone.

## Late certificates

An uncertified view (O4) is its own statement, because R2 reads an observation as a lock. If the certificate reaches only some
validators in time, the views divide among four statements, and none need reach a threshold. Signing both statements whenever the vote
certificate is missing would cost a second signature in every delayed slot. So evidence may be two aggregates, whose signers are united.

## Forwarding

| Option | Messages without faults | Verdict |
|---|---|---|
| Every relay tells every relay and builder | 2,170, computed | Two hops, but most of it is waste |
| A ring of notices, and a broadcast on a gap | About 100, computed | Seven hops, and two more timers |
| A de Bruijn graph of degree 6 over 31 groups | 438, measured | Chosen: two hops between groups, and no state |

A holder waits one relay timeout before it forwards. Without that wait each of a builder's direct retries would start a flood, and
`split-view` could not split: a hop inside a group takes 0.4 ms, less than the jitter and the clock skew.

Large proofs are offered, since 500 holders would each send 4 MB to 14 relays. At first a relay also waited one transfer time before
it requested an offered proof. On a live cluster with 100 ms a hop, a 300 kB proof with one holder then reached nobody else in time. The
wait saved at most one copy a relay, so it remains only for members. That proof now reaches 7 of 25 validators in time, and is still a no-op.

## Results

`cargo run --release -p slotsim-robustness --example successors` at 1,000 validators. Version 0.2.0 ran the same scenario files
(`--write-scenarios`), on its own links without slow start. Slots lost, of attacks:

| Family | 0.2.0, 0 ms | 50 ms | 100 ms | Now, 0 to 100 ms |
|---|---|---|---|---|
| `split` | 0 of 60 | 3 of 60 | 41 of 60 | 0 of 300 |
| `proof-release` | 0 of 49 | 0 of 49 | 22 of 49 | 0 of 245 |
| `payload-release` | 0 of 44 | 0 of 86 | 64 of 127 | 0 of 429 |
| `2MB-payload` | 0 of 44 | 0 of 86 | 66 of 127 | 0 of 429 |
| `sampling-share` | 3 of 30 | 10 of 30 | 24 of 30 | 0 of 150 |
| `sampling-release` | 1 of 44 | 2 of 86 | 65 of 127 | 0 of 429 |
| `300kB-proof` | 0 of 25 | 0 of 28 | 16 of 31 | 0 of 140 |
| `4MB-proof` | 0 of 25 | 0 of 28 | 18 of 31 | 0 of 140 |
| `late-certificate` | 18 of 63 | 18 of 63 | 16 of 63 | 0 of 315 |
| `split-10%-down` | 0 of 60 | 2 of 60 | 46 of 60 | 0 of 300 |
| `sampling-10%-down` | 1 of 30 | 11 of 30 | 34 of 30 | 0 of 150 |

Each rule's own gain, with that rule alone switched off: the grid at 100 validators, 6 builders and 100 ms (735 attacks), and fuzz seeds 0 to 999.

| Without | Slots lost | Seeds failed |
|---|---|---|
| Nothing | 0 | 0 |
| The attachment (A2) | 106 | 63 |
| Requests before the deadline (A6) | 32 | 12 |
| Bids for both outcomes (A1) | 24 | 0 |
| Uncertified views (O4) | 8 | 0 |
| The shard push (A5) | 4 | 0 |
| The proposer's wait (A4) | 0 | 67 |
| The preference for `noop` (A2) | 0 | 6 |
| Forwarding by holders (F2) | 0, but 21 fewer blocks are proven | 0 |

Neither check alone needs every rule, so both are kept, beside a directed test for each mutant.

A slot without faults, at 1,000 validators and 2 MB. Messages and bytes are medians of `max-payload`; the rest was counted from the nodes'
`Work` outputs over ten slots.

| | 0.2.0 | Now |
|---|---|---|
| Messages | 41,604 | 42,042 |
| Bytes | 2,097,258,346 | 2,097,415,810 |
| BLS signatures, verifications | 3,000, 2,216 | The same |
| Ed25519 signatures, verifications | 42, 3,121 | The same |
| Payloads built, flushes | 40, 4,040 | The same |

Under `whole` gossip at 100 validators, 5 slots were lost with 2 MB payloads or 4 MB proofs. In each, one validator prevoted: the block did not
get through in time on links with a single queue. The other gossip modes, `skip-absent` and two more seeds lost none.

Four live runs of 25 validators with 100 ms a hop (splits, 300 kB proofs, `sampling`, late certificates) had 45 attacks and lost no successor.
A certificate released 1,050 ms or more into its slot came too late for the next bids, so its own block was orphaned.

The schedule on which reporting the view inside the observation had stalled recovery is `crates/verify/fuzz/regressions/recovery-observations.toml`.
It passed in 2,000 variations of its seed, fault instants, pause, split and proposer mode.

## The model

Three changes were made to a copy of the exhaustive model. Every validator signs its view of the current slot's block whatever its lock (O4).
A `proven` prevote needs the proof, which connected holders forward (V6, F1 to F3). The proposer supplies nothing and refuses `proven` beside `late`
evidence, and validators get shards only if W connected ones hold them (A2). The model has no time, so it says nothing about A4 to A6.

| Scenario | Result | States |
|---|---|---|
| N = 4 with a Byzantine validator; 3 blocks, 4 blocks | No violation | 4,600,903; 61,012,034 |
| N = 3; N = 5 with a Byzantine validator | No violation | 4,357,678; 4,139,619 |
| Disk faults; rolling wipes | No violation | 5,555,043; 114,327 |
| Wipes, 3 blocks | No violation | 131,451,202 |
| Any bid with evidence is accepted | Halt | 41 |
| Proofs are not forwarded | Halt | 41 |
| The 16 earlier mutations and findings | The same violations | |

The first run halted in most scenarios, and the fault was the model's: it let a failed block carry no parent certificate, so one validator's
lock never spread. No bid could fail under the old A2, which had hidden that.

## Wrong guesses

- Two mutants survived tests with 12 validators and exactly 100 ms a hop. With groups of four, the proposer's first retry goes to every
  member and saves a hop, and without latency three hops fit exactly. The tests now add the latency, and keep the evidence from the builders.
- Updating a block's refusal to the latest reason lost `ProofMissing`: once the block is committed its parent is gone, which reads as
  `BelowLock`. Only missing data replaces a reason now.

## The attacks and their exceptions in 0.6.0

Under the last three a frozen view binds only in the slot after its block, so that a split view cannot halt the chain. Under
`committee` the other validators sign observations only in slots without a vote certificate, where recovery needs them.
After an empty slot these rules can therefore accept a late proof or drop a timely one. An accepted late proof violates validity. A dropped one does not, and counts in `timely_proofs_dropped`.
Each slot's committee is a uniform sample of the validators. Lying members that alone reach a committee's threshold for `late` evidence can drop a timely proof.
Under `view-merge-unsigned` an honest builder that has the payload carries any proof that it has when it bids, timely or not.

Under `view-merge` with the default strategy, no builder costs the next slot its block while each hop is delayed by at most a third of the delay bound, or 100 ms.
This needs a prevote deadline no shorter than the bound, as by default, and one builder that bids honestly.

```sh
cargo run --release -p slotsim-robustness --example successors    # about 25 core-minutes; --help lists the options
```

The command attacks every third block of 1,000 validators on the virtual engine, with 0, 25, 50, 75 and 100 ms added to every hop.
In half of the attacks, except those on certificates, the attacker also bids the wrong outcome for the next slot.
For each requested split, the command prints the values of `timely_count` that the attacks reached. Only one of the four margins of the
`split` families aims at the exact count. The others let some copies arrive late, or let the recipients forward theirs in time.

| Family | Varies | Attacks | Slots lost | Requested splits that were reached |
|---|---|---|---|---|
| `split`, `split-300kB` | Recipients from 0 to 100%, with W and Q and the counts below them, at four margins | 600 | 0 | All 15 counts exactly, at every delay |
| `proof-release` | The release: by 1 ms near the deadline, and by 50 ms into the next slot | 245 | 0 | |
| `payload-release`, `2MB-payload`, `sampling-release` | The release of the payload, by 6 ms | 1,287 | 0 | |
| `sampling-share` | The share of validators that are served, while no builder is | 150 | 0 | |
| `300kB-proof` | The release and the recipients of a large proof | 140 | 0 | W and Q exactly |
| `4MB-proof` | The same | 140 | 0 | None: requests for W and Q made 0 to 196 validators timely. Only the release times split more evenly. |
| `late-certificate` | When the proposer releases the prevote certificate, up to 1,450 ms, at three splits | 315 | 0 | 200, 500 and 800, or one fewer |
| `split-10%-down`, `split-300kB-10%-down`, `sampling-10%-down` | As above, with a tenth of the validators down | 750 | 0 | About nine tenths of each count, because some recipients are down |

Validators that are down make relays fail, and each retry takes one `relay_timeout` from the prevote round. A retry
counts toward the delay of its hop.

Under `sampling`, a sole builder that withholds its payload leaves no honest builder to supply shards. If validators are down, it can
leave fewer than Q `timely` and too few `late` for evidence. The next slot can then be empty with `shard-missing`.

Under `whole` gossip, validators pace their forwards of a late payload or proof (A6). They do not pace one that takes longer than the observation deadline
to send to a full mesh, which is above 4.6 MB on the default home links. A block can wait behind those copies for longer than the bound, and its slot is then lost.

These cases are outside the delay bound:

- Under `whole` gossip, packet loss can leave a connection less than one payload and one proof a slot. Its blocks are then late without any attack.
- If a third lies and a further validator's view never reaches the next proposer, fewer than Q validators are honest and connected. A builder can split them so that
  no evidence forms, and slots are empty until that view arrives. A view that arrives just after the proposal costs that slot too.
- If a third lies and a further validator is slower than the bound, the quorum needs a liar, which may have reported `timely` without its shard.
  Under `sampling`, a withheld payload can then empty the next slot unless a builder answers that liar, or the proposer can send every shard in time (A5).

Inside the bound, an honest block is proven if its proof and payload arrive early and the next proposer is honest. That also holds
if its own proposer equivocates, or if the previous builder withholds its payload. The fuzzer checks it.

A lying third and one validator outside the bound can form `late` evidence against such a block. The next proposer
overrules it, unless the `timely` observations miss its wait (A4), and except in two cases that have the reason `data-uncertain`:

- The next proposer is that slow validator and still lacks the data, and too few other builders bid `proven`.
- Under `sampling`, no builder but the block's own bids `proven`, and the proposer cannot rebuild the payload and send the missing shards in time.
