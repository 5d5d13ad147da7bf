# Checking the research features, and rerunning the studies

**Problem.** Parallel segments changed rows after slot 127, and rare outcomes got exact intervals. Both came after most studies had run.
An earlier check of the research features had also left out coalitions and those intervals, and had compared the payload deadline only with the run's own percentiles.
A model that had written none of the features did the work below, with a release build of 40188894.

## Derived values

| Feature | Derived value | Result |
|---|---|---|
| `fork` | Two quorums overlap in 2Q - N validators. | With 7, 11, 12, 16, 23 and 32 validators, that many members fork the chain under all three seeds, and one fewer under none. |
| `secret-proof`, `withhold-block` | Each slot's outcome follows from the column `proposer`. | No slot differs in 36 runs with 11, 16 and 100 validators, and W - 1 or W members. |
| Rare intervals | Garwood's Poisson limits | All 60 intervals are within 1% of them, and 59 cover the fault's probability. The four intervals of the study agree too. |
| Payload deadline | A released payload needs an offer, a request and a chunk. | With hops of 15 ms, a release 50 ms before the deadline is timely, and one 40 ms before it is late. |
| Exercise rate | The normal tail, at four pairs of volatility and decision time | 0.75, 5.90, 2.52 and 10.56%, against 0.84, 6.03, 2.64 and 10.71%. The lowest p-value is 0.43. |
| Growing penalty | A separate simulation of the counter gives 0.107% and 0.122%. | 0.107% and 0.125% |
| Arrivals | Percentiles of `arrivals.parquet` | The nine percentiles that the slot's row has are equal. |

Nine scenarios of 10 validators and 20 slots, which cover every feature that changes rows, had equal model digests and exit statuses on both engines.

**The agreement with the published rates is no validation.** The volatility was fitted to 0.82%, and the no-op target of 0.1% is what gives about 0.096%. The guide now says so.

The mutants of the safety rules were read, and not run: `p1-holder-threshold`, `o1-payload-deadline`, `b2-threshold`, `b1-stake` and `o3-stake` each name a test of the exhaustive model.
The fuzzer draws the new settings, but its test of coverage requires only the new fault kinds.

## The rerun

**Wrong guess.** We expected the figures to move. No figure that the guide keeps changed in a study with an unchanged scenario, except for the narrower intervals of rare outcomes.

The machine gave one to two cores at first. The studies of the heavy tail, the free option and the throughput therefore have 100 validators instead of 1,000, and the deadline study has five of its ten deadlines.
The exercise rates are the same. The no-ops in the other two studies' former tables moved by at most 0.8 points, and no conclusion changed.

| Not rerun | Why | What is known |
|---|---|---|
| The availability modes | It needs 120 minutes of CPU time. | Its runs have 100 slots. Its plot may show the wider intervals for rates of 0 and 100%. |
| The overload | It was stopped after 18 minutes of CPU time, when the overloaded runs had not yet written a row. Their pilot runs are the likely cause. | Its runs have 35 slots. Two seeds of the arm `attack` had the guide's result. It has no plot. |
| The strategy `simple` | It was stopped after 37 of 72 runs. | Its runs have 100 slots. |
| The 3,627 attacks of the example `successors`, the calibration tables and the tutorial's search | They did not fit. | The tutorial's sweep was rerun, and has the same answer. |

The voting rules took 130 minutes of CPU time on the busy machine. The guide no longer has the overload at 2 MB, the column for `ideal` links, or five of the nine network settings.
[The earlier rerun](figures-0.6.0.md) and the history of the guide have their figures.
