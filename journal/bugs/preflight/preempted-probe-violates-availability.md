# Other clients' downloads made a run without a fault violate availability

**Found by.** An independent test of downloads, by a model. No release had it.

**How it showed.** Four hosts had a round trip of 400 ms on the wall clock, and most nodes got bursts of 24 requests. The run exited with 1 and reported 1 to 4 violations of availability.

**Cause.** That of [the timeouts on nodes without a concurrency lease](restricted-node-times-out-downloads.md). The run's probe was preempted and queued behind a burst, but counted as started.
So it got `payload_timeout`, which the checker counts as a failed retrieval, instead of `overloaded`.

**Fix and test.** The same removal of the leases and the preemption. In one run of the script that found the bug, all 63 of the run's retrievals then succeeded, and availability held.
