# Under `sampling`, a search on `payload_p99_ms` found no failing value

**Found by.** An independent test of the results, by a model.

**Symptom.** With one of 7 validators delayed by `0..6000ms:500ms`, every delay from 500 ms on was undecided for `payload_p99_ms<500`, and the search advised more `--slots`.
0.4.0 left out the missing arrivals, and wrongly confirmed 6,000 ms.

**Cause.** [An earlier fix](results-search-confirms-false-lower-bound.md) took the lower limit of an unknown percentile from the measured arrivals alone. A validator
that samples reports none after its deadline, so only the fast validators counted, in a run of any length.

**Fix.** Validators report every arrival up to the observation deadline, so the lower limit is at least that deadline. The search now gives `[0ms, 500ms)`.
The advice names a lower threshold, and the manual says when more slots help.

**Where else.** The limit applies to blocks and proofs too.

**Test.** `seed_with_an_unknown_arrival_percentile_leaves_the_mean_and_differences_unknown` now checks the limit, and fails without the fix.

**Cost.** None. Under `sampling`, a threshold above the deadline stays undecided, because no run measures such an arrival.
