# Comparing results with theory

**Problem.** The tests compared nodes with each other, so a biased committee and collapsed bids passed them.

## The tests

`crates/virtual/tests/theory/` takes its expected values from the manual. Most runs use one latency and no other cost, so that each time is a number of hops.
A first attempt predicted the no-ops on the `global` network from a guessed delivery time of 13 ms, and missed by 4.5 standard deviations for one of three seeds.
On the uniform network the threshold is exact, and predicts every single row.

No tolerance was fitted to a result. Frequencies use the exact binomial test, and distributions the Dvoretzky-Kiefer-Wolfowitz inequality, each at a significance of 1e-5.
A change that redraws all random numbers therefore fails one of the fewer than 100 statistical assertions with a probability below 0.1%.

We applied each of these errors to the product's code alone. Every test of correct behaviour failed for at least one.

| Error | Tests that failed |
|---|---|
| A lognormal sigma is 1.5 times too high. | `noops` (lognormal), `workload` |
| A uniform range lacks its top 15%. | `noops` (uniform), `workload` |
| A Pareto shape is too high by 1. | `noops` (Pareto) |
| The auction draws uniform instead of exponential variables. | The three of win shares, and that of one faulty builder |
| The value's Brownian bridge has no variance. | That of options |
| The profit omits the penalty. | That of profits |
| All faults share one constant seed. | Those of independent faults and of consecutive seeds |
| Every fault has half its probability. | Eight, with the intervals of a rate and of a difference |
| A `delay` adds half its amount. | That of the `delay` fault |
| Histograms round down. | Both of `delays` |
| Intervals use 1.96 in place of Student's quantile. | That of totals and medians |
| The last validator never proposes. | None at first. The test of empty slots now also checks each proposer's frequency, and fails. |

## The comparison of all columns

A model that had not written the code also checked the output of version 0.5.0 with scripts of its own.

- It derived the two tables and the summary's totals from the traces of 20 virtual runs with 3 to 1,024 validators, and of two live runs.
- It derived every sweep metric but the CPU time from the files of 600 runs. All values, means and mean differences matched.
- Jitter, pair spread, clock skew, message loss, packet loss and the rounds of slow start matched their formulas.
- It did not derive `reason`, `loss_cause`, the causes of stalls, queue drops or the columns that measure the host.

| Mismatch in 0.5.0 | Measured | Expected |
|---|---|---|
| [Intervals of a p99](../bugs/sweeps-and-searches/intervals-of-high-percentiles.md) | A coverage of 64 to 84% | 95% |
| Delays include `timing.clock_skew`. | `proof_delay_ms` 127 at a skew of 10%, and the bound exceeded in every slot | 13.5 |
| A long pause hides its payload arrivals. | `payload_delay_ms` 272 for a pause of three slots | At least the 1,196 of a pause of one slot |
| The means of `nodes.csv` use the upper edges of bins, and 0 for negative times. | Up to 16 ms too high in 12 s slots on `lan` | |
| An equivocator's prevotes count twice. | 99 | 68 |
| A live `nodes.csv` counts a slot after the last. | 33 prevotes | 32 |
| The candidates of `skip-absent` can repeat. | 31 of 4,000 slots lost with 3 of 10 validators down | None with distinct candidates |
