# Bugs: sweeps and searches

- [A search cut a clock drift to its harmless start](core-search-cuts-clock-drift.md)
- [A search cut a fork's scenario before the fork](figures-search-cuts-fork.md)
- [A search confirmed a rate that its runs could not resolve](figures-search-false-acceptance.md)
- [A sweep's tables had the wrong number for a varied cost](figures-sweep-cost-quantity.md)
- [A sweep's intervals for high percentiles cover less than 95%](intervals-of-high-percentiles.md)
- [A live sweep leaked descriptors and a thread for each run](operator-live-sweep-descriptor-leak.md)
- [An old sweep showed 0 for metrics that were never measured](operator-old-sweep-false-zero-metrics.md)
- [A sweep of 0.2.0 mixed the runs of two versions](operator-old-sweep-mixes-versions.md)
- [A sweep deleted a run that `resume` was using](operator-sweep-deletes-locked-run.md)
- [A sweep never wrote the report of a run that was cut off at its end](operator-sweep-omits-run-report.md)
- [Another build could neither continue nor read an interrupted sweep](other-build-blocks-sweep.md)
- [The 95% intervals of p99 metrics covered 64 to 84%](percentile-intervals.md)
- [An interrupted search hid its violations](results-interrupted-search-hides-violations.md)
- [A resubmitted array task exited because a sibling removed a run](results-resubmitted-array-task-exits.md)
- [A search aborted on a share that selects no node](results-search-aborts-on-rounded-share.md)
- [A search confirmed a lower bound that no run reached](results-search-confirms-false-lower-bound.md)
- [A range of node counts became a range of shares](results-search-count-range-becomes-shares.md)
- [A search cut its runs by the file's faults](results-search-cut-ignores-varied-fault.md)
- [A search left out valid shares if the validator count was varied too](results-search-drops-valid-shares.md)
- [A search refused options that `run` accepts](results-search-exploration-refuses-slots.md)
- [A search denied that any value satisfies a lower bound on an arrival percentile](results-search-lower-bound-denies-solution.md)
- [A search did not say that its fault was dropped](results-search-omits-dropped-fault.md)
- [A search read its scenario again for every run](results-search-rereads-scenario.md)
- [Under `sampling`, a search on `payload_p99_ms` found no failing value](results-search-sampling-limit-undecided.md)
- [A shortened run failed every value of a search](results-search-short-run-fails-every-value.md)
- [A sweep published the runs of another sweep](results-sweep-adopts-stale-runs.md)
- [A later `--vary` silently replaced an earlier one](results-sweep-axis-silently-overridden.md)
- [A sweep exceeded its upper estimate of disk space](results-sweep-disk-estimate-exceeded.md)
- [A sweep refused a variant that empties a table](results-sweep-refuses-empty-table-variant.md)
- [A sweep's report omitted a `--set` that was in effect](results-sweep-report-omits-effective-set.md)
- [A search cut a scenario whose fault does not repeat](search-cut-inflates-fault.md)
- [`search --maximize` omitted the worst combinations](search-maximum-omits-unknown-percentiles.md)
- [A sweep over the slot length also sped up the network and the nodes](slot-length-changes-network.md)
- [A sweep validated only its first seed](sweep-validates-first-seed.md)
- [`load_sweep.py` rejected every sweep of 0.6.0 and later](t4clients-load-sweep-example-rejects-every-sweep.md)
- [A search cut a scenario before the recovery from its fault](t4core-search-cut-omits-recovery.md)
- [A search cut the scenario although its metric grows with the length](t4core-search-cuts-length-dependent-metric.md)
- [`search` cut recurring disk losses to their first period](tcore3-search-cuts-growing-repair.md)
- [A sweep took another selection of faulty nodes for an effect of the varied key](tcore3-varied-fault-is-not-paired.md)
- [A sweep took another draw of recipients for an effect of the varied key](tproto-random-recipients-not-paired.md)
- [`search` accepted a value at which no slot was saved](unreleased-search-accepts-unsaved-runs.md)
- [Sweeps and searches left out the runs with the worst arrivals](verdicts-search-drops-slowest-runs.md)
