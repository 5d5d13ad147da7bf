# A search confirmed a rate that its runs could not resolve

**Found by.** An independent test of research results, by a model.

**Symptom.** `search` confirmed `false_acceptance_percent<0.000001` for a sample count whose rate was 7,000 times that.

**Cause.** The metric was a plain figure. Runs without an event gave Student's interval no width, and the search took the mean of 0 as exact. The four counts had the same defect.

**Fix.** `false_acceptance_percent` is a rate over the validators of each block, with the interval of the other rates, in sweeps too. In a search, the interval of a count is widened by the share of runs that could differ without being in the sample. A threshold of 0 on a count is refused, as it is for a rate. If even 10,000 seeds could not resolve the threshold of a rate, a value gets the minimum of 48 by default.

**Cost.** Such searches need more runs, or end with status 3. A run that 0.6.0 has reduced with `--keep summary` keeps the old interval.

**Test.** `crates/study/search/tests/rare_events.rs`, and `false_acceptance_without_an_event_has_an_upper_limit` in `crates/study/sweep/tests/sweep.rs`. They were seen to fail without the fix.
