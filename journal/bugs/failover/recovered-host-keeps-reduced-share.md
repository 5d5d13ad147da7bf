# A host that was slow did not get all its nodes back

**Found by.** A model that read `SpeedMonitor::end_window` for [the open leads of 0.6.0](../../decisions/open-leads-0.7.0.md). It was not observed in a run.

**Symptom.** A host that had recovered kept fewer nodes than the others, or none. The run was slower than necessary, and no row changed.

**Cause.** A host's speed rose only while it had a node and was busy at most half as long as the median host. A recovered host with over
half of its share is busier than that, so a speed of 3/16 rose to 3/4 and stayed there. A host without nodes shows no speed at all.

**Fix.** A host that no longer limits the run gets twice its speed on trial, after a minute. Each reduction of its speed doubles that time, up to about an hour,
and a trial that succeeds resets it.

**Not chosen.** A lower threshold for the measured speed does nothing for a host without nodes, and lets noise move nodes back and forth.

**Cost.** A trial of a host that is still slow costs two replays, and 30 s at that host's pace. In the test's model such a host has at most 8 trials in 1,000 windows of 10 s. No real run was measured.

**Tests.** `host_that_was_slow_returns_to_its_full_speed` was expected to fail, and passes unchanged. It and `host_without_nodes_returns_to_its_full_speed` were seen to fail without the fix.
`host_that_stays_slow_gets_further_nodes_ever_more_seldom` bounds the cost.
