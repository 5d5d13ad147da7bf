# Bugs: figures

- [Bids collapsed for blocks that were always proven](bids-collapse-for-proven-blocks.md)
- [`check` lost the options of proofs without cost](check-loses-options-of-zero-cost-proofs.md)
- [A `clock-offset` counted as a delay](clock-offset-counted-as-delay.md)
- [A clock over a slot behind counted as a delay of samples](clock-over-a-slot-behind-counts-as-delay.md)
- [A slot that was lost before any clock fault had the cause `clocks-differ`](clock-steps-dropped-during-stall.md)
- [The analysis of a stall with recurring clock steps took quadratic time](clock-steps-take-quadratic-time.md)
- [A builder that won more often than in its pilots bid far above its chance](congested-builder-overbids.md)
- [With late whole payloads, the proving budget was the whole slot](core-pilot-budget-exceeds-deadline.md)
- [Under `whole` gossip, the estimated delivery of a proof had no latency](core-rational-whole-gossip-no-latency.md)
- [A crash of every node hid the time to save of the waiting block](core-restart-hides-time-to-save.md)
- [Late payloads just below the whole size were bid as certain](core-shrunk-late-payload-bid-as-certain.md)
- [A lasting slow builder bid by an unmeasured budget](core-slow-builder-skips-pilots.md)
- [The last builder won every block without value](core-worthless-block-ignores-win-shares.md)
- [The correction of a slow clock counted as a delay of samples](corrected-slow-clock-counts-as-delay.md)
- [Under packet loss, the default decision time varied widely with the seed](decision-time-varies-with-seed.md)
- [Delays and the figures of `nodes.csv` differed from values derived from traces](delays-and-node-figures-biased.md)
- [`duplicate_bytes` exceeded `bytes` in a row](duplicate-bytes-exceed-bytes.md)
- [Views that preceded the payload had the reason `payload-evicted`](early-views-called-eviction.md)
- [The manual implied that an empty slot has `payload_bytes`](empty-rows-lack-declared-terms.md)
- [`explain` omitted a known median](explain-omits-median.md)
- [`explain` can pair a receipt with the wrong copy of a message](explain-pairs-equal-messages.md)
- [`explain` paired a receipt with a later send](explain-pairs-untraced-send.md)
- [A failure during a pause understated the arrivals and times to save of unmarked rows](failure-in-pause-omits-arrivals-and-saves.md)
- [A fast builder clock counted an option without a proof](fast-builder-clock-counts-option-without-proof.md)
- [A run that was interrupted during a halt reported its full throughput](figures-interrupted-halt-keeps-throughput.md)
- [The throughput of an interrupted run was divided by slots that never ran](figures-interrupted-throughput.md)
- [The proving budget was wrong for unequal proof systems](figures-proof-systems-budget.md)
- [Rational builders released their proofs too late](figures-rational-decides-too-late.md)
- [Under a rule that accepts late proofs, rational builders decided far too early](figures-unsigned-rule-shortens-option.md)
- [Validators that held a proven payload counted as deceived](fuzz-false-acceptance-of-proven-block.md)
- [A reason or a stall's cause contradicted the rows](fuzz-label-contradicts-row.md)
- [With several proof systems, rational builders bid by the budget of honest ones](held-proofs-bid-by-honest-budget.md)
- [The failure of a delayed validator changed the delays of unmarked rows](kill-on-slow-disk-false-delay.md)
- [A stall of stopped validators was blamed on the proposers](known-stopped-nodes-stall-cause.md)
- [A builder on a slow uplink bid as certain for blocks whose payload delays a large proof](large-proof-behind-payload-bid-as-certain.md)
- [The chance of a payload that is late in bursts was far off](late-bursts-outlast-payload-sample.md)
- [With an estimate's error and a late decision, rational builders bid as certain for blocks of which half failed](late-decision-inflates-chance.md)
- [A later clock fault hid a delay of samples](later-clock-fault-hides-payload-delay.md)
- [`prover_cpu_ms` omitted the provers that were cancelled](lead-prover-cpu-omits-cancelled-jobs.md)
- [Reasons counted validators instead of stake](model-reasons-ignore-stake.md)
- [An option counted as exercised although the builder had no proof](option-exercised-without-a-proof.md)
- [The sampling error of each group's pilots decided which of two equal builders won](pilot-error-picks-winner.md)
- [The pilots delayed the start of overloaded and of very long runs](pilots-delay-start-of-run.md)
- [Late payloads and packet loss give builders a wrong chance](pilots-misjudge-the-chance.md)
- [A proof that preceded a late block counted as never received](proof-before-late-block-unreported.md)
- [A restart during a partition understated the arrivals of unmarked rows](recovery-in-partition-omits-arrivals.md)
- [The wall time to save omitted a block that was saved only after its nodes restart](restart-hides-wall-time-to-save.md)
- [A slower network had fewer slots over the delay bound](results-delay-bound-ignores-slowest-validators.md)
- [A clock that was ahead counted as a delay](results-fast-clock-false-delays.md)
- [The two fault-free rates added up to more than 100%](results-fault-free-rates-disagree.md)
- [A validator reported a late proof twice](results-late-proof-counted-twice.md)
- [A later release improved the percentiles](results-late-release-leaves-percentile.md)
- [A live run counted traffic after the deadline toward the next slot](results-live-traffic-in-next-slot.md)
- [Under clock skew, arrivals that happened counted as missing](results-skew-false-missing-arrivals.md)
- [A clock that was behind still counted as a delay](results-slow-clock-false-proof-delay.md)
- [The slowest proofs and payloads left the percentiles](results-slowest-arrivals-leave-percentile.md)
- [`diff` listed false differences for a sorted `slots.csv`](results-sorted-rows-false-differences.md)
- [A stall with proposed blocks had no bound on memory and CPU time](results-stall-cost-grows-quadratically.md)
- [A builder that was far too slow still won](results-too-slow-builder-still-wins.md)
- [Rows were final before their slot began](rows-final-before-their-slot.md)
- [A voting rule with a payload deadline got the reason `payload-evicted`](rule-deadline-named-payload-evicted.md)
- [A payload that was released late was called missing under sampling](sampled-late-payload-is-missing.md)
- [A search left a value with an incomplete run undecided](search-drops-batch-with-incomplete-run.md)
- [`search` reported a metric without a value as beyond its threshold](search-fails-metric-without-value.md)
- [A builder on a slow uplink that seldom won bid as if its blocks were certain](settle-rare-slow-builder-bids-as-certain.md)
- [Under `sampling`, a payload that was released just after its slot was called missing](settle-sampled-late-payload-missing.md)
- [A slow builder clock hid an exercised option](slow-builder-clock-hides-exercised-option.md)
- [Slots that slow clocks lose name a late message](slow-clocks-get-false-loss-cause.md)
- [A stall that ended just before a replay was not listed](stall-before-a-replay-not-listed.md)
- [A stall was blamed on absent builders although its slots had blocks](stall-cause-ignores-late-block.md)
- [The manual did not define `recovery_slots.caught_up`](t4core-catch-up-time-is-zero.md)
- [The manual omitted the rounding of long times](t4core-long-times-rounded-to-slots.md)
- [On the wall clock, a cancelled prover counted as an exercised option](tfinal-cancelled-wall-prover-counts-as-option.md)
- [A trace omitted the messages of a node whose clock was slots off](trace-omits-messages-under-clock-offset.md)
- [The `fault` column omits a builder's fault after a late proposal](unreleased-late-proposal-fault-label.md)
- [With `vanish` after the payload, a later release improved the percentiles](vanish-hides-late-payload.md)
- [A proven slot had the reason `views-missing` beside a quorum of views](views-missing-beside-late-quorum.md)
