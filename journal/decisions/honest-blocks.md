# Honest blocks inside the delay bound

## The problem

Version 0.3.0 made honest blocks no-ops, and lost honest slots, inside the fault model. Its fuzzer required only that a slot has a
block, and only with every validator up and honest.

| Scenario | 0.3.0 | Now |
|---|---|---|
| An equivocating proposer signs both bids of one builder | 8 no-ops in 400 | 0 |
| A lying third, one slow validator and 300 kB proofs | 30 no-ops in 40 | 1, where the slow validator is the next proposer |
| `real-time-prover`, 2,000 slots | 354 no-ops | 291, all with fewer than W timely validators |
| `sampling`, a fifth down, and a builder that serves 70% | 30 successors lost | 0 |
| The same with 16 validators and 100 ms a hop | 12 lost | 0 |
| A payload given to one of 10 validators, with 40 builders | 9 of 49 successors are no-ops | 0 |

Shorter versions are in `crates/virtual/tests/honest_blocks.rs`. The documentation had attributed 117 no-ops of `real-time-prover` to
slow start. Only 62 remain (291 against 229 on ideal links), and A2 had caused the others.

## Two blocks of one builder

| Option | Verdict |
|---|---|
| Keep the first proof, and switch when the other block is certified | Not built. The proposer chooses when the certificate appears. |
| Prove one after the other | Not built. It fails once a proof takes more than a third of the slot. |
| Prove both in parallel (A7) | Chosen. It assumes that a builder that signs two bids has the hardware for both. |

Two related faults appeared on reading. Bids with equal pre-states share a payload, which the first block consumed, and a validator
kept only one early shard of each builder.

## When both outcomes have evidence

For a large proof the proposer must know that a quorum can have it in time.

| Option | Verdict |
|---|---|
| The proposer's own arrival, plus the worst case of forwarding | Not built. Seven hops and three transfers take over 1,100 ms at 100 ms a hop, so early proofs would still be vetoed. |
| The proposer's own arrival, one delay bound early | Not built. It does nothing for proofs near the deadline, and a builder can serve the proposer alone. |
| Relays that lack the proof ask the next proposer (F5) | Chosen. The proposer learns which groups lack it and supplies them in two hops. An early proof costs no message. |

Under `sampling` the same veto worked with any proof size, because the proposer never counted on shards. It now does when
other builders show, by bidding `proven`, that they hold the payload.

The fuzzer then found three further ways to the same no-op. Failures fell from 44 in 5,000 seeds to 5 in 10,000, and then to none in 4,000.

1. Builders that saw `late` evidence first never bid `proven`. They now do if the proof reached them on time (A1).
2. With equal rank, a higher `noop` bid won. `proven` now ranks above it (A2).
3. A `noop` bid overtook its builder's `proven` bid. The proposer now waits for that bid (A4).

Part of that fall came from the generator, whose first version required more than a proposer can know. With a slow validator it now
draws a second builder that bids honestly, and lets observations pass that validator in time.

The estimate first assumed idle uplinks. In `gossip-overload` with `view-merge` and 300 validators, a block that it had chosen got 216
prevotes, and needed 200. Verification hints then moved certificates by 0.2 ms, that block got 196, and 2 of 24 seeds lost a slot.
The estimate now includes the forwards of `whole` gossip that a proof waits behind. None of the 24 seeds loses a slot.

## Shards with validators down

A5 asked only the builders that had already bid `proven`, which can be the withholder alone. It now asks all, and a request stands until the
builder holds the payload. A validator without its shard also asks two builders at the deadline, which saves up to three hops.

## The next payload

Forty builders pulled a withheld payload from ten validators. Their requests timed out before one round trip of 200 ms, so up to
400 MB of duplicates queued in front of the next payload. After its slot, a payload now gets a quarter of an uplink. Duplicates fell
to about 115 MB, and the withheld payload took up to 300 ms longer to reach everybody.

## What each change gains

Each row switches one change off. The grid is 400 random combinations of 7 to 100 validators, deadlines, sizes, gossip modes, outages and
one builder attack. Version 0.3.0 loses a slot or an honest block in 15 of them.

| Without | Scenarios above | Failures in seeds 0 to 999 | Other effect |
|---|---|---|---|
| The estimate for large proofs (A2) | 30 no-ops in 40 | 12 | |
| The rank of `proven` (A2) | No change | 1 | |
| The wait for a `proven` bid (A4) | No change | 0 | 5 failures in 10,000 seeds before it was added |
| Bids despite `late` evidence (A1) | No change | 0 | Not isolated |
| The relays' queries (F5) | No change | 0 | None in the grid. Without them the estimate would be a guess. |
| A validator's own request (A5) | No change | 0 | 3 more grid runs lose slots |
| The limit on late repair | No change | 0 | 41 of 101 honest blocks are late for some validators, instead of none |

The grid also lost one slot whose proposer had to choose `proven` and lacked the large proof. That proposer now asks for it as a builder does.

One grid run still has 3 honest no-ops: `announced` gossip with 2 MB, 13 running validators, 40 builders and 100 ms a hop. Its payloads
take 750 to 950 ms without any attack, so they are not early. The mesh modes follow gossipsub, and got no limit on late repair.

## The fuzzer

An attack can delay an honest payload, so the attacked run cannot say whether that payload was early. A control run without the attacks
decides, and runs only when an honest block is a no-op.

On 0.3.0, 72 of 3,000 seeds failed: 6 by a cancelled proof, 62 by a veto, 3 by a lost successor and 1 by a delayed payload. Independent
draws never reached the last kind in 4,000 seeds, so some seeds now take the heaviest settings together. Examples of each kind are
in `crates/verify/fuzz/regressions/`.

Later seeds found two more lost successors. In one, builders knew a post-state without holding its payload, so their `proven` bids promised
shards that they lacked. Such a bid now needs the payload, unless only `timely` evidence exists. In the other, a liar completed `timely`
evidence before the `late` evidence arrived. A proposer without any source of shards now waits (A4).

## Forty builders on a few validators

About one seed in 3,000 still lost a slot. Nearly all had 40 builders, at most 16 validators and a withheld payload, but their roots differed.

| Seeds | Root | Fix |
|---|---|---|
| 4456, 56493, 57800 | Under `sampling`, a validator wrote its shard to 39 builders at once: 20 MB, or 310 ms of a home uplink. Under `whole`, its observation or block waited behind them. A5's new request only changed which validator did so. | Answers to builders are paced (A6). |
| 6697 | Seven validators have 84 mesh links, so 4 of 39 builders had none, and `announced` had no IHAVE. | Validators send IHAVE to builders outside the mesh. |
| 67425 | A validator pulled four stripes from the sole holder in four round trips. | A peer that has served a stripe gets the others at once. |
| 51646 | The label `payload-late` was true of the view. Two blocks named one payload, and the first left the tree before the second arrived. | A new block asks the gossip whether its payload is complete. |
| 64798 | An equivocating proposer made both builders withhold, and the fault also withheld the other builder's shards. | `withhold-payload` applies to the builder's own payloads only. |
| 7986 | Under `whole` and `full`, validators forward a payload that is released near the deadline to 12 peers each. Evidence took 19.8 ms against a bound of 15. | None: the fuzzer exempts a slot whose measured delays exceed the bound in that mode. |

Of 1,064 further seeds with 40 builders and a mesh mode, 9 failed after the IHAVE fix and 5 after pacing. Those 5 were of the last kind. Giving
control messages their own queue would remove it, but sharing the queue is what `whole` models.

For 67425 we first let a busy validator start no further copy for a builder. That did not help, because the round trips were the limit and not the queue.

That seed without its retention still fails a retrieval. Two running validators must send a withheld 2 MB payload to 39 builders, whose gossip requests,
downloads and rebuilds overflow both uplinks for longer than a retrieval retries. No data is lost. A fix needs builders to serve each other, and was not built.

The exemption first compared a block's delay with the whole bound. Seeds 103731 and 307112 then failed with one hop of about a bound, so it now
allows a block its two hops' share.

## `late` evidence that arrives first

Seed 9985 made an early block with 9 of 10 timely validators a no-op. Three liars and the slow validator completed `late` evidence 267 ms after
the deadline. `timely` evidence took 410 ms against a bound of 400: two hops with 132 ms added to each, an aggregator timeout of 80 ms and clock
skew. The proposer, whose clock was 25 ms ahead, had taken a `noop` bid 35 ms earlier, because any evidence ended A4's wait.

| Option | Verdict |
|---|---|
| Subtract the aggregator timeout and the skew from the generator's hop delay | Not built. The documented condition is a third of the bound on each hop, and the case meets it. |
| Always wait after `late` evidence | Not built. It delays the successor of every withheld proof. |
| Wait if the proposer's own data was early, and outstanding observations can still matter | Chosen. The limit remains a quarter of the prevote deadline. |

We ran that seed's validator faults and delays with 4 builders, 200 kB payloads and 100 scenario seeds for each setting.

| Settings | Failures before | After |
|---|---|---|
| `always`, with both availability modes and proofs of 256 B and 300 kB | 30 of 400 | 0 |
| `on-demand`, the same | 0 of 400 | 0 |
| `on-demand` with a skew of 2% of the slot, twice the generator's maximum | 1 of 100 | 0 |

The wait could cost a successor when validators are down, because their observations stay outstanding. In 128 runs of 60 slots with 3 or 6 of 30
validators down, 50 or 100 ms a hop and a builder that serves some validators, no run's counts of proven, no-op and empty slots changed.

## The two remaining vetoes

**No second `proven` bid under `sampling`.** Observations cannot tell an honest builder beside W - 1 liars from a withholder that served only W - 1 honest
validators and is backed by the same liars. Holding the payload can. The proposer now rebuilds it when `late` evidence forms although its samples
were early, and sends the shards itself. That takes two more hops, and needs an uplink that carries about one payload in a third of the prevote
round. Rebuilding in every slot would save the hops, but would cost the download that `sampling` exists to avoid. It was not built.

A proposer that samples the slow validator has no early arrival, and took a `noop` bid that overtook the `proven` ones (seed 409408). Under `sampling`,
a `timely` view is now enough for A4's wait.

**The slow validator is the next proposer.** No rule closes this. `late` evidence has N - Q + 1 signers, so every quorum contains one of them, and
the proposer is the only honest one. If the liars abstain, `proven` needs the proposer's own prevote, and so its shard and the proof (V3, V6). Its links are outside
the bound, so nothing that it knows shows that data which it lacks will arrive by the prevote deadline. A rule that chose `proven` would lose the slot in
the run in which it does not, whereas `noop` always gets a quorum. Dropping V3 or V6 would give up availability or validity.

## The model

Safety does not depend on these rules, because the model's proposer already chooses any outcome. Progress does. In a copy of the model,
only builders supply shards, and `proven` outranks `late` evidence if the proposer is timely or an honest builder can rebuild the payload.

| Scenario | Result | States |
|---|---|---|
| N = 4 with a Byzantine validator | No violation | 4,982,807 |
| N = 3; N = 5 with a Byzantine validator | No violation | 4,717,532; 3,714,841 |
| Disk faults; rolling wipes | No violation | 15,437,929; 4,208,499 |
| `proven` always outranks `late` evidence | Halt | 41 |

The copy needed the [same correction](view-merge-delay.md#the-model) as before: a failed block still spreads its parent's certificate.

## A wrong guess

We first required another builder's `proven` bid under `full` too. Three safety tests then got a no-op, because their second builder lacks
the proof and not the payload. The proposer holds the payload there, so it now sends the shards itself when no builder can.
