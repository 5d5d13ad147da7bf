# The bugs of the unreleased work after 0.4.0

Commit 95f4fcf holds work on top of 0.4.0 (433baea) that was never released. It mixed features, speed work and restructuring with bug fixes.
We read its journal, changelog, tests and fuzz cases, and its changes to the protocol, the checker, the live engine and the study tools. We did not read its
changes to the link model, the switch, the clock's scheduler, the fault wrappers and the virtual engine's queues beyond their journal and the names of their tests.

The tables list each bug that 0.4.0 has too. "Replay" means that the named case of `crates/verify/fuzz/regressions/` fails on the binary of 0.4.0.
"Code" means that 0.4.0 has the same code, and that the original case needs a fault kind or a machine that we lack.

## Bugs that it fixed

| Bug | Shown on 0.4.0 by | Journal |
|---|---|---|
| Builders that outnumber the validators overload them, which loses slots and retrievals | Replay: `builders-fill-meshes`, `shards-behind-chunks-for-builders`, `forwards-to-builders-delay-certificate`, `builders-overload-two-validators` | [Lost slots](../bugs/protocol/fuzz-honest-slot-lost.md) |
| A download asks every rebuilder within one round trip, and a rebuild repeats shards that are in flight | Replay: `retrievals-fill-uplinks` | `../bugs/downloads-and-api/fuzz-failed-retrieval.md` |
| Under `whole`, the next block waits behind the forwards of a late payload | Replay: `late-payload-delays-block` | [Whole gossip](../bugs/gossip-and-links/known-whole-gossip-costs-successor.md) |
| Liars make evidence conclusive, and nobody sends the missing shards | Replay: `conclusive-evidence-of-liars` | [Sampling](../bugs/protocol/known-sampling-withholder-costs-successor.md) |
| A slow proposer makes an early block a no-op | The manual of 0.4.0 | [No-ops](../bugs/protocol/fuzz-honest-block-noop.md) |
| All builders recover at once, the chain comes from one slow peer, and repair delays a slow sync | Replay: `builders-recover-at-once`, `builders-replay-at-once`, `chain-from-one-slow-peer`, `repair-delays-slow-sync` | [Builder recovery](../bugs/marked-slots/core-builder-recovery-exceeds-six-slots.md) |
| A snapshot download's timeout omits the transfer time and never shrinks | Code | [Recovery](../bugs/protocol/fuzz-node-not-recovered.md) |
| A certificate that one validator holds costs the next slot | A mutant | [Head certificate](../bugs/protocol/unreleased-head-certificate.md) |
| A stall keeps a wrong cause | Fuzz seeds 9000883, 9002410 and 9097640 | [Labels](../bugs/figures/fuzz-label-contradicts-row.md) |
| The checker takes the unflushed record of V5 for a rollback | Code | [False rollback](../bugs/protocol/unreleased-earlier-record-after-vote.md) |
| A validator that a fault holds down across a `resume` counts as a possible voter and viewer | Code | [Unobserved validator](../bugs/protocol/unreleased-down-validator-stays-unobserved.md) |
| A builder that waits for its prover loses a client's notification | Code | [Notification](../bugs/downloads-and-api/unreleased-lost-client-notification.md) |
| After a `resume` on several hosts, `wall_seconds` includes protocol time | Code | [Wall time](../bugs/resume-and-interruption/unreleased-wall-seconds-after-resume.md) |
| On a real network, a preempted prover and reordered packets invalidate the timing | Code | [Real network](../bugs/gossip-and-links/unreleased-real-network-timing.md) |
| `search` accepts a value at which no slot is saved | Its binary | [Search](../bugs/sweeps-and-searches/unreleased-search-accepts-unsaved-runs.md) |
| Two spellings of a region in a latency matrix become two regions | Code | [Latency matrix](../bugs/data-files/unreleased-latency-region-spellings.md) |
| Overrides and selections refuse a region in another case | Code | [Region case](../bugs/data-files/unreleased-region-case.md) |
| The `fault` column omits a builder's fault after a late proposal | Its binary | [Fault label](../bugs/figures/unreleased-late-proposal-fault-label.md) |
| A small mean without an interval is printed as 0.00 | Code | [Means](../bugs/report/unreleased-small-mean-printed-as-zero.md) |
| A hung checker holds the run for ever | Its script | `../bugs/failover/known-checker-wait-no-timeout.md` |
| A torn fingerprint of the store excuses a real rollback | Code | `../bugs/verdicts/core-corrupt-chain-false-rollback.md` |

## Bugs that it left open

| Bug | In 0.4.0 | Journal |
|---|---|---|
| `sampling-large-shards-arrive-late`, `sampling-proposer-lacks-the-payload` | Yes, by replay | [Sampling](../bugs/protocol/known-sampling-withholder-costs-successor.md) |
| `sampling-no-evidence-forms` | Yes, by replay | [No evidence](../bugs/protocol/unreleased-no-evidence-forms.md) |
| Wiped builders stall the chain for many slots under 0.1% packet loss | Yes | [Builder recovery](../bugs/marked-slots/core-builder-recovery-exceeds-six-slots.md) |
| Under `skip-absent`, a late certificate makes two honest candidates propose | Yes: fuzz seeds 9077129 and 9089800 | [Lost slots](../bugs/protocol/fuzz-honest-slot-lost.md) |
| A stale disk on a slow clock rolls records back | Yes | `../bugs/clocks/history-caught-up-rollback-slow-clock.md` |
| Outcomes differ between the engines under `equivocate` | Yes | `../bugs/engine-differences/history-equivocation-outcomes-differ.md` |
| `bbr-late-after-bandwidth-fault`, `retrieval-fails-under-bandwidth-fault`, `sampling-only-proven-bid-is-late` | They need the faults `bandwidth` and `withhold-shards`, which 0.4.0 lacks | |

## What we did not take

- Its narrowings: the excess `recovery-clocks`, the clock budget of the generator, the allowance for coalitions, and plan polls that count as a host's contact.
- `cubic` as the default, and its new `gossip-overload`. Both change experiments and fix no wrong answer.
- The refusal of `--host-timeout`, `--failover-timeout` and `--allow-overload` in virtual runs. They have no effect there, and commands of 0.4.0 would stop working.
- Its restructuring, except that a validator paces its outputs in one place, which the fix for gossip chunks needs.
