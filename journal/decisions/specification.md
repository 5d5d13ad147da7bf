# A pure crate for the rules, and its model check

## Problem

Researchers read and change the rules, but V2 sat inside a cache of verified evidence, R1 to R3 were spread over the follower, the voter
and the recovery buffer, and validation returned `bool`. An earlier exhaustive explorer restated the rules of 0.2.0 in its own code. It
could not notice a change of the core, and it had no lease.

## The crate

| Option | Result |
|---|---|
| Functions over the block tree | Not built. The tree holds `Arc`s, arrival times and write flags, so a model could not hash or merge its states. |
| One pure state machine with inputs and outputs | Not built. It would have to own the order of flushes and verifications, which decides virtual time. |
| A `Copy` state of the lock, the lease and four slots, and functions over plain values | Chosen. The voter and the models hold the same `SigningState`. |

A signature check costs virtual time, so its position in a rule is behaviour. V2 and A2 therefore take closures, and B1 takes a
`Verifier`. The digests of 41 fault scenarios, under all four voting rules and both proposer modes, were equal before and after each move.

The rules that forward proofs and shards stayed in the core. They consist of sends and timers, and a pure function for them would only
rename a condition.

## The models

The earlier explorer needed 3.7 million states to find the fork without R2, and 131 million for its largest case. Three reductions keep
each check here below 200,000:

- Crashes, unflushed writes and clock steps are in a model of one validator. The cluster model can then assume durable statements and
  equal clocks. The two are related by argument, and not by a checked refinement.
- The cluster model sorts its validators, and resets the fields that restrict no later slot.
- Wipes are checked twice: with three blocks and no proofs for agreement, and with two blocks and a proof for outcomes.

Seven slots leave room for two complete recoveries and a block after them. One wipe cannot cause a fork among four validators even
without R2, because two of the three voters keep their locks.

The mutant `r1-clock-margin` survived the first model, which expected a second prevote. R2 alone prevents that, because the validator
takes part only from r + 2. The margin prevents a second observation of a slot whose view the wipe erased, so that became a property.

Each check also has a `sometimes` property, such as a prevote after a recovery, so rules that forbid everything do not pass.

## The functions and the models in 0.6.0

| Rules | Module | Functions |
|---|---|---|
| B1, B4 | `blocks` | `validate_block`, `validate_bid`, `validate_certificate` |
| B2 | `blocks` | `validate_proof`, `meets_proof_threshold` |
| C3 | `blocks` | `validate_snapshot_certificate` |
| C6 | `recovery` | `get_recovery_delay_slots` |
| S1 | `proposers` | `get_scheduled_proposer` |
| S2, S3 | `proposers` | `iter_proposers`, `allows_takeover` |
| S4 | `proposers` | `is_proposer_candidate` |
| O1 | `voting`, `views` | `is_timely`, `freeze_views` |
| O2 | `views` | `observe_head`, `is_observation_needed` |
| O3 | `voting` | `is_evidence`, `is_conclusive` |
| O4 | `views` | `needs_uncertified_view` |
| O5 | `views` | `is_omissible` |
| O7 | `views` | `needs_head_certificate` |
| V1 | `signing` | `check_prevote`, `record_prevote` |
| V2 | `voting` | `check_outcome`, and one file for each voting rule |
| V3, V6 | `signing` | `check_shard`, `check_proof` |
| V4 | `signing` | `check_vote`, `record_vote` |
| V5 | `signing` | `saves_ancestors`, `needs_commit_flush` |
| V7 | `signing` | `needs_prevote_flush`, `extend_lease` |
| V8 | `signing`, `stalls` | `check_late_vote`, `is_long_vote_stall`, `attaches_prevote` |
| R1 | `recovery` | `compute_restart_slot`, `restore`, `may_observe` |
| R2 | `recovery` | `counts_toward_recovery`, `find_recovery_slot`, `finish_recovery` |
| R3 | `recovery` | `is_caught_up`, `has_enough_heads`, `confirms_tip`, `correct_first_slot` |
| R4 | `recovery` | `restore_view` |
| A3 | `auction` | `may_propose` |
| A8 to A10 | `stalls` | `may_publish_proof`, `may_discard_block`, `awaits_certificate` |

`slotsim-strategy` decides A1, A2, A4 and A5. `slotsim-core` has the other rules, which move data.

```sh
cargo test -p slotsim-spec --test model -- --nocapture
```

Three [stateright](https://crates.io/crates/stateright) models call the functions for prevotes, votes, views and recovery, and visit every
reachable state within their bounds. A failure prints a shortest sequence of actions that leads to it.

| Model | Faults | Bounds | States |
|---|---|---|---|
| 4 validators | One is Byzantine | 4 slots and 4 certified blocks, the first 2 with proofs | 143,507 |
| 4 validators | Any number of wipes, one validator at a time | 7 slots and 3 certified blocks without proofs | 255,552 |
| 4 validators | The same | 7 slots and 2 certified blocks, the first with a proof | 141,437 |
| 4 validators with late votes (V8) | One is Byzantine | 4 slots and 4 certified blocks without proofs | 332,847 |
| 4 validators with late votes | Wipes, one validator at a time | 5 slots and 3 certified blocks without proofs | 2,229,777 |
| 4 validators under each weaker voting rule | One is Byzantine | 4 slots and 3 certified blocks, the first 2 with proofs | 38,929 to 45,751 |
| 1 validator | Any number of crashes, with any clock | 4 slots | 226,760 |
| 1 validator | Crashes and wipes, with a clock that lags by up to a slot | 4 slots | 171,348 |
| Catch-up | One of 4 validators is wiped, with a clock that lags by any amount | 4 slots | 621,624 |

With 4 validators, an adversary chooses every block and who receives what. These properties must hold:

- A slot has at most one certified block, and each certified block extends the saved chain.
- A proof that reached no honest validator on time is not accepted, and one that reached Q on time is not dropped.
- W honest validators hold shards when a `proven` outcome is certified.

The adversary may also propose nothing, propose either outcome, and withhold any proof. That includes every behaviour of A8, A10 and the fallback to `noop`.
Every validator that is not `timely` counts toward `late` evidence, even without the block, which includes every uncertified view of O4.
A validator may drop a block at any time if A9 allows it. Under a weaker rule the second property applies only in the slot after the block, and under the published rule only its second half.

The single validator has a disk and the lease of V7. These properties must hold:

- Its prevotes are in increasing slots and respect its earlier votes, and no vote or late vote is below a prevote.
- After a wipe, it does not observe a slot a second time.
- It prevotes `proven` only with the proof and a durable shard.
- A `timely` view survives a crash exactly if its shard does.
- It shows a record only if the block is durable, and never shows fewer records once it is caught up.

In the model of the catch-up, a wiped validator never shows fewer records once it is caught up, whichever old certificates it receives.

The mutation tests require that a model fails when a safety rule is removed. The models do not cover
liveness, block validity, proposer selection, or the core's calls of the rules. The core's tests and the fuzzer cover those.
