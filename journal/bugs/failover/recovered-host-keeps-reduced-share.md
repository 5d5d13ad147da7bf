# A host that was slow may never get all its nodes back

**Status.** Open. No fix was tried.

**Found by.** A model that read `SpeedMonitor::end_window` for [the open leads of 0.6.0](../../decisions/open-leads-0.7.0.md). It was not observed in a run.

**Symptom.** A host that has recovered keeps fewer nodes than the others. The run can be slower than necessary, and no row changes.

**Cause.** A host's speed rises only while it has a node and is busy at most half as long as the median host, and at most fourfold in one step. A recovered host with over
half of its share is busier than that. A speed of 3/16 therefore rises to 3/4 and stays there.

**Test.** `host_that_was_slow_returns_to_its_full_speed` in `crates/live/supervisor/src/speed.rs` is expected to fail. It does not cover a host without nodes.
