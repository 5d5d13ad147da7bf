# Checks that were loosened after a failing run

A model that wrote none of these changes reviewed them. It put each old check of the fuzzer behind a switch in a copy, and ran only the seeds that the switch affects.

## Loosened before 0.4.0

| Check | Evidence with the old check | Verdict |
|---|---|---|
| A measured delay under `whole` gossip excused a lost slot. | None of 480 seeds and 14 stored cases needs the exemption. Seed 12774 fails with and without it. | Restored: the exemption is deleted. |
| The bounded generator left two relay timeouts of slack. | All 1,068 seeds pass without it. | Restored. |
| A slow validator needed a second builder. | 52 of 749 seeds with one builder fail. 49 are the no-op under `sampling` that the manual describes. Three have `full` availability: two no-ops, and a slot lost as `no-evidence`. | Restored under `full`, where it showed [a bug](../bugs/protocol/sole-builder-vetoed.md). |
| No builder omitted a proof beside a slow validator. | One of 255 seeds fails, by the same no-op under `sampling`. | Restored under `full`. |
| Observations passed the slow validator in time. | One of 223 seeds fails, seed 745. | Restored. The old check was right, and showed [a bug](../bugs/protocol/slow-relay-delays-observations.md). |
| `bids-refused` required a slot without a block. | Seed 70 has a block whose outcome was rejected, although a bid for the outcome with evidence had arrived. The manual defines the cause so. | The old check was wrong. The new one still needs evidence and a refusal. |
| Every validator had to prevote. | Seeds 4, 152, 242, 275 and 289 fail, and each shrinks to a case without any fault. V4 needs no own prevote. | The old check was wrong. |
| `gossip-overload` attacked at 7 s. | With 300 validators and seeds 1 to 3, 15 attacks cost 1 successor at 7 s and 9 at 8 s. | 8 s stays. It is the stronger attack, so the test that `view-merge` loses no slot became stricter. |
| A validator whose log is lost counts as a voter. | Logs are not synced, so a power loss erases reports of real votes. The saved slot still needs a certificate with Q valid signatures (`agreement_requires_valid_vote_certificate`), and `agreement_requires_quorum_of_reported_votes` has the real violation. | The old check was wrong. |
| A node of an unplanned failure counts as unreachable. | Availability is promised only while at most a third is down or unreachable. The new `unplanned_failure_excuses_a_retrieval_only_if_it_stops_the_needed_nodes_at_that_time` has the limits. | The old check was wrong. |
| A queue drop makes recovery incomplete. | Recovery is promised only once messages arrive. The result is exit status 3, never a pass, and the fuzzer and the suite fail on it. The new `queue_drop_leaves_a_lagging_node_undecided_for_five_saved_slots` has the real violation. | The old check was wrong, by reading. A drop on an unrelated link also counts, because the evidence does not name the recipient. |
| Slots 31 to 46 of `byzantine` could be empty. | Seeds 1 to 20 with 100 validators, and 1 to 3 with 1,000, lose only slots 36, 38 to 40 and 43 to 45. Our first rule read the clock only at the start of the slot, and failed slot 40, at whose start it is corrected. The bids are sent before that. | Restored. Only slots 36 and 43, in which every builder omits the proof, and a proposer whose clock is a slot or more off, then or at the previous deadline, are excused. |
| Trials never overlap two failures. | In a copy, three trials on six hosts killed a node or restarted a host just before each of 18 failures. Both checkers held, and no unmarked slot changed. One pair marked 7 slots, and the limit for one failure is 6. Three longer trials were cut off by our own timeout. | Restored as `--overlap-percent`. Its default is 0, because a pair has wider limits than a single failure. That share of the failures follows a restart by at most a slot, and such a pair may mark the sum of the manual's limits. `overlapping_failures_change_only_marked_slots` runs four pairs. |

**Not settled either:** at its own 1,000 validators, `gossip-overload` still costs no attacked block its successor. Seeds 101 to 103 lose one slot, and it follows no attack. The study says so.

## Bugs that this found

[A sole builder's veto](../bugs/protocol/sole-builder-vetoed.md), [a slow relay](../bugs/protocol/slow-relay-delays-observations.md) and [a stale payload](../bugs/protocol/stale-payload-delays-block.md) are fixed.

With the restored checks, seeds 0 to 3,999 and 30,000 to 33,999 pass under `view-merge`. Six fail the second run, by a no-op under a `committee` of at most three:
1726, 2956, 30066, 30785, 32865 and 33166. Version 0.4.0 has the same no-op in all but the first. [Seeds 1726 and 2956 are traced](../bugs/protocol/weaker-rules-lose-honest-blocks.md).

## Changed since 0.4.0

| Change | Verdict |
|---|---|
| A retrieval fails after eight slots instead of about one. | **Weaker, and restored for the fuzzer.** Its cases have two extra slots, so it no longer saw a failure in their last six. It now requires an answer to those requests. With the default `extra_slots`, a new test shows that a failure in the last slot of a virtual run is a violation. A run with fewer neither judges nor counts such a request. |
| `samples_notice_failures_during_a_short_outage_and_requests_without_an_answer` drops answers. | As strict. The retrievals of the old input now succeed, and only a sample during the outage gives the new violation. |
| Five mutants lost their regression cases: `a2-half-timely`, `a5-conclusive`, `a2-half-bidders`, `a6-answer-time` and `a6-stale-shards`. | Each is caught by its directed test; we ran them. All five cases still run. Three fail on 0.4.0, but `slow-validator-proposes` and `liar-backs-withholder` pass there, so nothing shows that those two reach a bug. |
| `a4-proven-bid` follows a renamed argument. | The same mutant; it is caught. |
| `o1-flush` lost its model test, and `shard_is_durable_before_a_proven_prevote` has a new schedule. | The mode and the function that they used are gone. `o1-flush` and `v3-flush` are both still caught; we ran them. |
| `WIPED_BUILDERS`, also in `altered_results_are_contradictions`, has a longer replay. | Needed. The old input now stalls for 2 slots instead of 4, which is within the property's tolerance, so the alteration contradicted nothing. No assertion changed. |
| `first_snapshot_without_retention_is_in_slot_128_and_deletes_nothing` | As strict. It follows the documented interval, with the same 14 slots for the certificate. |
| `bid_is_the_break_even_share_of_the_chance_and_the_penalty` | The old value was the bug. The tolerance is unchanged. |
| The test of the exemption under `whole` | It had become stricter. `measured_delay_excuses_no_lost_slot` replaces it. |
| `slotsim-history` exits with 3 for a node that refuses connections in the final audit. | The old check was wrong: a client cannot tell that from the end of the run. It is no pass, and a node that answers and lags is still a violation. |
| A percentile of arrivals may be unknown although it has samples. | The old check required the wrong figure. An unknown value must now fall among the validators without an arrival. Such a row can no longer refute the reason `block-late`. |
| The checker excuses an unflushed record after an earlier one. | The lost range must now match exactly, and the test has the real violation. |
| `slow_recovery_marks_slots_unless_a_fault_explains_it`, the tests of `honest_blocks.rs`, the check of stored chains, and `compatibility.rs` | Stricter. |
| Under a weaker rule, an interval's last block may be a no-op. | Right, because a slot outside the interval decides it. 67 of 4,689 seeds need it, and 0.4.0 has the same no-op in 65. It proves the block of seed 1804, so the allowance could hide a regression. It [now needs](../bugs/protocol/weaker-rules-lose-honest-blocks.md) an empty next slot and a fault after the interval. |
| So may a block that a Byzantine proposer extends after an empty slot. | Removed: the fuzzer no longer has this excuse. |
| So may any block under `committee` while validators lie. | Wrong, and [replaced](../bugs/protocol/weaker-rules-lose-honest-blocks.md): the liars in the block's committee must alone reach the threshold. |
| The suite's limits of 5 slots extend past three crashed proposers in a row. | **Wider.** [The manual has that exception](../bugs/protocol/thirds-seed-4.md), and the protocol is unchanged. A review narrowed the limit on signing to the restart concerned. |
| An event log that was replaced counts as lost. | The rule for an erased log. A missing log of a running node is an error. |
| The live probe discarded `overloaded`, `disk_error`, a connect timeout, and a timeout while the node has queued retrievals. | **Weaker, and replaced.** The old check blamed the protocol for the load of other clients. These refusals are now counted, and [leave availability incomplete if the answers end](../bugs/verdicts/probe-discards-overloaded-requests.md). |
| The time of a failed retrieval on several hosts | As strict. [A test fails](../bugs/verdicts/history-hosts-fast-false-availability-violation.md) if the probe does not use the node's time. |
| Format versions, signatures of helpers, the flush count of the removed mode, and the order in `connect_hosts` | They follow the code, and no check is weaker. |

## Read by a second model

It wrote none of the changes in this table.

| Change | Verdict |
|---|---|
| The suite's limit on signing applies to each restart slot. | As strict as in 0.4.0, except after the three crashed proposers of the manual. There the old limit was wrong: R2 waits for a certificate or for observations, and a proposer publishes both. `down_proposers_extend_the_signing_limit_of_only_one_restart` and `proposers_that_have_not_recovered_extend_no_limit` have the misses. |
| `wait_for_saved_slot` had a timeout for each slot. | **Weaker, and restored.** It accepted one slot in two minutes. The two tests that it was changed for passed with the single timeout at a load average above 100. |
| The test that replaced the script of [a false violation on several hosts](../bugs/verdicts/history-hosts-fast-false-availability-violation.md) | **Weaker:** it passes without the fix. A new test beside it fails in 10 of 10 runs with the fix reverted. |
| `retrieval_keeps_a_client_while_its_request_is_repeated` blocks until the HEAD request arrives. | **Weaker:** it waits 300 s instead of ten repeats, and passes if HEAD is sent after twice the timeout. The new `head_request_joins_a_retrieval_before_its_first_request_times_out` fails then. |
| `download_that_advances_outlasts_the_timeout_on_both_clocks` has scripted responses. | Stricter for the timeouts, but **weaker** for `fetch_url`: it passes if that reports no progress. The new `download_that_advances_on_a_socket_is_repeated_after_its_timeout` fails then. |
| `refusal_at_a_limit_is_no_failed_retrieval_and_a_lack_of_shards_is_one` | Stricter. It has both old codes, and sends them through a socket. |
| `range_response_holds_one_batch_at_a_time` | As strict. Only its setup moved into a function. |
| The mutant `a4-timely-proposer` has the case `noop-bid-arrives-first`. | As strict. The case passes without the mutation and fails with it; we ran both. The earlier case still runs as a regression. |
| `cut_counts_from_the_last_heartbeat_and_the_report_waits_until_it_is_certain` expects a cut after a silence of 1 s. | The old value was the bug of unmarked short cuts. It still requires no cut at 200 ms, and the same end of the report. |
| `cut_that_is_shorter_than_a_second_marks_its_slot`, `client_that_half_closes_gets_its_payload` | Stricter. They were expected to fail, and the second now also compares the payload. |
| `rate_limit_accepts_500_transfers_in_any_second` | Stricter. It has the old assertions, for each clock alone too. |
| The tests of `exclusion.rs`, and `pool_of_the_builder_decides_admission_and_status_of_a_transfer` | They follow new arguments. No assertion changed. |

The two new tests of the probe use real timers, and tolerate a delay of 4 s and 2 s. The same model replaced [two tests whose assertions were wrong](../bugs/tests/flaky-tests.md).
A third model read both replacements, and confirmed that the old assertions were wrong. The manual promises no proven block on an overloaded wall clock, and the
same fixtures must now prove one on the paced clock. The overload alone loses slots in the studies, and the attack's effect is now required on four seeds instead of one.
