# Fuzzing

## Design

Safety checks alone pass on a chain that has halted, and nearly every bug below was a halt. So each seed requires
progress too, and in three strengths: with everything healed, with exactly Q honest validators (healing everything hides
a protocol that depends on one particular node), and with all builders but one attacking. A quorum also hides a single
node that never recovers, so every validator must vote and be timely at the end of a healed interval.

The limit of 5 slots was set before the first run and never raised. It counts slots of available proposers, because with
a third down, runs of six absent proposers occur in any large sample.

A case is scenario text with its requirements in comments. Storing seeds would lose every regression at the next change
of the generator; that change came within the hour.

## What the seeds found

| Seeds | Failed | State of the code |
|---|---|---|
| 0 to 999 | 96 | First run |
| 0 to 999 | 33 | After 1 |
| 0 to 4,999 | 40 | After 2, 3, 4 and the corrected check; the first version of 4 caused most of these |
| 0 to 9,999 | 1 | After 5 to 7 |
| 0 to 79,999 | 9 | After 8 |
| 80,000 to 119,999 | 1 | After 9 and 10 |
| 120,000 to 159,999 | 1 | After 11. From here on the generator also draws lasting builder attacks. |
| 160,000 to 259,999 | 1 | After 12 |
| 260,000 to 409,999 | 1 | After 13 |
| 0 to 199,999 | 0 | After 14, commit 71b0916: 401 s on 16 threads of a busy 32-core machine |
| 410,000 to 509,999 | 0 | Commit 3787939: 188 s, likewise |

No seed found a fork, a rollback or a lost payload.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Halt, or nodes never timely again | A clock before genesis set the next deadline and bid timers hours ahead. The existing test of a step back passed, because evidence let the node prevote without a view. | Periodic timers fire within a slot. |
| 2 | No-ops under `whole` and `announced` | On a lagging clock a peer's messages fell in the previous slot, so live peers were pruned; backoff then left the mesh empty. | Activity counts for the payload's slot. Backoff yields to `degree_low`. |
| 3 | Slow builder recovery (found beside 4, not measured alone) | A source that acknowledged and sent invalid chunks cost a whole slot. | The next source is asked at once. |
| 4 | Slots without bids after builders restart | Replay fetched one payload at a time, and snapshots of a few builders were taken in consecutive slots. | Three retrievals overlap; snapshots are evenly spaced. |
| 5 | Validators silent for up to hours | Q clocks that were ahead completed R2 for a future t. | A corrected clock lowers t + 1, as it lowers r. |
| 6 | Validity violation | After a restart and a step back, a restored `timely` view was reported again without arrival times. | Restored views count as frozen. |
| 7 | Two meshes for good under `announced` | A partition left two full meshes, or lost the PRUNEs. | A node that got nothing of a payload grafts again and moves two links. |
| 8 | Halt | A builder kept the first `timely` evidence and asked only its signers for the proof. They were down. | Newer evidence replaces it, and the number of signers asked grows fourfold each slot. |
| 9 | Halt | The proposer asked the first bidder for the payload (A2). That one withheld it, and the honest builder's `proven` bid was refused too. | See below. |
| 10 | No-ops under `announced` | Announcements that overtook their block were dropped. | 256 are buffered. |
| 11 | False agreement violation | The checker read four disks, and a fifth node alone had the last vote certificate. | It reads the nodes that reported most first. |
| 12 | One no-op under `announced` | Every mesh peer of the builder was down. | An unanswered builder announces to other peers. |
| 13 | Recovery took 6 slots | A lone builder waited a slot for a snapshot. | It replays at once. |
| 14 | Recovery took 6 slots | Two validators held a higher certified block, which the published Q observations did not name. | The proposer answers a bid on a lower parent with its head's certificate. |

Reading the code found two more. Unverified observations of unknown blocks could fill a recovering node's buffer, which
now drops the oldest. Refusals were added after their slot's deadline, so an empty slot got the reason `block-late`.

### A change to A1

Bug 9 is a counterexample to A1 and A2 as first written, once retrieval takes time. Both kinds of evidence exist, the
shards are with validators that are down, and the honest builder has the payload, so it bids `proven` for ever. Each new
proposer has only the bid cutoff to fetch the payload, and a faulty builder can be the one that it asks.

- Asking every bidder costs 40 payloads after each empty slot. Not built.
- Calling the seeds outside the model was tempting, because two of the three had one builder, which was faulty. The third
  had an honest one.
- Chosen: after a slot without a certified block, a builder with `late` evidence also bids `noop`, and `proven` wins a tie.
  Q honest observations give either `late` evidence or W honest shards, so one of the two bids can succeed. The promises
  are unaffected: `late` evidence cannot exist if Q non-faulty validators were timely.

### Wrong guesses

- The check that every validator *prevotes* was wrong: a node whose clock lags sees the certificate first, and V4 needs
  no own prevote. It now requires every validator's vote, which an earlier prevote in a future slot blocks as well.
- The first prefetch made replay slower. The cache evicts in order of arrival, so an early payload was gone before its
  turn, and each loss cost a slot. Executed payloads are now evicted at once.

## Shrinking

The regressions had grown to 175 drawn files, most of them for the first two bugs, and nothing showed that they still reached any bug.

| Option | Verdict |
|---|---|
| Shrink the generator's random choices, as proptest does | Not built. A stored case could not be shrunk after the generator changes. |
| Remove any line or lower any number | Not built. A case with fewer validators or another deadline can fail on correct code, because it leaves the fault model. |
| Steps that keep a case inside the model (chosen) | Cases keep 1 to 6 faults. |

We undid each known fix behind a switch in a copy, replayed all files, and shrank the smallest that failed. Where none failed, we tried other seeds. Each stored
case passed with its fix and failed without it. Of 32 bugs, the old files and the new seeds together still reached only 19, and other seeds reached 5 more.

No case was found for bugs 1, 10, 11, 13 and 14, a missed snapshot certificate, the rank of `proven` (A2) or bids after `late` evidence (A1). Later rules
probably cover them twice. Their old files tested nothing, and were deleted. Each has a directed test instead.

| Bug | Test | Mutant |
|---|---|---|
| 1 | `timers_continue_after_a_clock_before_genesis` | `periodic-timers` |
| 10 | `requests_a_chunk_whose_announcement_overtook_its_block` | |
| 11 | `last_vote_certificate_is_found_on_the_only_disk_that_has_it` | |
| 13 | `sole_builder_replays_in_the_slot_in_which_it_has_fetched_the_chain` | `sole-builder-replay` |
| 14 | `proposer_answers_a_bid_on_a_lower_parent_with_the_certificate_of_its_head` | `a2-lower-parent` |
| Missed snapshot certificate | `validator_requests_a_snapshot_certificate_that_it_missed` | `c5-missed-certificate` |
| Rank of `proven` | `proven_bid_wins_a_tie`, and the existing `proven_with_data_outranks_a_higher_noop_bid` | `a2-tie`, `a2-proven-first` |
| Bids after `late` evidence | `builder_with_late_evidence_bids_noop_and_also_a_proof_that_was_on_time` | `a1-late-evidence` |

## Left out on purpose

The generator was never narrowed after a failure. From the start it excludes validators and a builder that are hours ahead
together (a certified future block stops the chain until its slot, by V1), and clock steps of a slot or more in an epoch
with disk loss (outside the model).

Replay takes time in proportion to the chain. If every builder loses its disk, 5 slots suffice for the few hundred slots
of a case but not for a long run.

Lasting link overload is not drawn: bursts of 2 MB last four slots at most. With 16 MB payloads over `whole` gossip, a
client's retrieval can time out although the shards exist. The checker reported that against availability, because it
excused only injected network faults. It now also excuses a failure within 16 slots of a payload whose delay was a whole slot
beyond the bound. Seeds 1 and 3 of that study configuration, which had failed, both hold. Reported queue drops have since
replaced that rule ([checker.md](checker.md)).

## Mutations

Feature flags would put faults into honest code, and a generic mutation tool changes expressions, not rules. So mutations
are text substitutions on a copy, built without optimization: 63 s for 13 mutants on a busy 32-core machine.

Random schedules alone are not enough. Failures in seeds 0 to 2,999, before lasting builder attacks were added:

| Mutation | Seeds | Mutation | Seeds |
|---|---|---|---|
| `prevote-round` | 3,000 (the checker rejects the certificate's kind) | `r2-wait` | 0 |
| `r2-observations` | 1,263 | `a2-payload` | 0 |
| `a1-fetch` | 499 | `a2-ranking` | 0 |
| `o1-durable-proof` | 130 | `r4-lost-shard` | 0 |
| `v3` | 60 | `v1-future-block` | 0 |
| `v4-later-prevote` | 6 | `r1-clock-margin` | 0 |
| `lock` | 2 | | |

Honest builders extend the highest block, so they rarely offer the conflicting successor that a lock must refuse. Each
mutation therefore has a directed test.

Two quorums share at least W validators, so one round of fewer than W wipes cannot fork even without R2's wait. The test
wipes two of four validators in turn, the second as soon as the first signs again. That exceeds the stated model, in which
a loss counts until a later vote certificate; R2 is what makes it safe.

### The existing tests of the four named cases

| Case | Finding |
|---|---|
| Far-future block | Fails under `v1-future-block`. Kept. |
| Wiped node whose clock lags | Fails under `r1-clock-margin`. Kept. |
| Clock steps back | The blocks that it might vote for again had left the tree, so no voting rule was exercised. A new test offers an earlier certificate after a later prevote. |
| Only holder wiped | Nobody offered a conflicting block, and up to four nodes held the certificate. Replaced by a test with exactly one holder and a conflicting bid. |

`Cluster::restart_node` counts the records on the disk as reported. That adds a comparison of the disk with earlier
reports, but it would hide a node that had stopped reporting before its crash. `crash_node` now fails in that case unless
a flush is outstanding, so only the instant between a flush and its report is excused.

## What a seed draws and must satisfy in 0.6.0

| Part | Range |
|---|---|
| Nodes | 3 to 42 validators, and rarely up to 140; 1 to 40 builders |
| Timing | Slots of 60 ms to 12 s, with every deadline and timeout |
| Modes | Every mode of proposers, observations, availability, gossip, transport and congestion control |
| Workload | Payloads of 0 to 2 MB, and proofs of 256 B to 300 kB. No client submits transfers. |
| Retention | None, or 1 to 50 slots |
| Faults | All kinds, overlapping, at any instant |

Most seeds alternate epochs of faults with intervals that require progress. The others attack inside the delay bound, take a third of the validators down,
replace every disk in turn, or destroy the state of every builder.

Each schedule stays within the fault model, except that clock steps may make W validators faulty. A late proof
that only such clocks had on time is then the one violation that a case may have.

| When | Check |
|---|---|
| Always | The checker finds no violation and lacks no data. No reason, cause or figure contradicts its row or the summary. |
| Always | A run that saves and loads its whole state at four random slots has the same digest and verdicts. |
| With attacks and delay inside the bound | Every slot of an honest proposer has a block. An honest block is proven if its successor's proposer is honest, and if a control run without the attacks delivers its data early. |
| With a third down and no other fault | Every slot is proven unless its proposer is down, or was restarted in the last 5 slots. |
| After the faults end | After 5 slots of available proposers, every slot of such a proposer is proven. In the end every validator votes and is timely. |
| At the end of the run | Every node is ready, has saved the latest slot, lacks no shard and buffers little. If packet loss makes most payloads late, a backlog may instead last two slots. |
| In a further run of half of the cases, under a weaker voting rule | The same, except that a late proof may be accepted and an attack may cost slots. A timely proof may be dropped only by a captured committee, or by later faults after an empty slot. |
| In a further run of a quarter of the cases, under the strategy `simple` | Every promise holds, and progress resumes in each interval without faults. |

A scenario file states its intervals in comments, so it does not depend on the generator:

```toml
#fuzz { first_slot = 38, last_slot = 59, excluded = [3, 5, 6], grace_slots = 5, has_faulty_builders = false }
```
