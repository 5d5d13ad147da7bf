# One checker for each promise

**Problem.** One struct with 45 fields in 24 files checked the promises, derived the rows and predicted the slots that a failure had changed. Any method could
change any field. A violation was a string, which the fuzzer matched by its prefix.

**Decision.** `slotsim-checker` has a timeline of faults, the verified chain, and five checkers that read both and own their results. `slotsim-metrics` reads the
same history and the verdict on each outcome. A violation has a kind, and a column is one entry with its type, its source and its expression.

| Question | Chosen | Rejected |
|---|---|---|
| How do the checkers see a node's actions? | One pass, in which each checker sees the state before the timeline applies the action | A pass for each checker. A start can reveal a disk loss, so each would need the timeline's intermediate states. |
| Who keeps the voters and viewers of a block? | Each checker, and the metrics, keep what they need | One shared record, which had tied the verdicts to the rows |
| What does a violation hold? | A kind and a message | A variant with fields for each kind. No reader needs more than the kind and the slot, and `summary.json` would have gained 26 formats. |

**Check.** The summaries, `slots.csv` and `nodes.csv` of 1,014 fuzz cases were equal before and after. They have no unplanned failures, which the 203 scripted tests cover.

**Cost.** `checker_throughput` in release builds, alternating on three shared cores, nine passes each: 468 to 849 µs a slot before (median 557), and
422 to 788 after (median 491). That is within the noise. The later build also has the unrounded times, which raise the recording from 1,329 to 1,575 bytes a slot.

**What remains coupled.** The marks change the timeline through `mark_observed` and `record_possible_start`, and pass `failed_nodes` to `Checker::finish`.
They also group the reports into the entries of `unplanned_failures`. The rest of the prediction is in `metrics/src/marks/`.

**What grows with the slots.** `Chain` keeps a record and a proposer for each slot, and `CustodyAuditor` a holder count. Stalls, violations, restarts and
the ranges of excesses grow with their own number. Everything else is dropped when its slot is final.
