# The preflight counted too few threads

**Found by.** An independent test of installations, by a model.

**Symptom.** Under a `ulimit -u` that the preflight had accepted, a run of 9 nodes aborted or blamed the disk. It had 103 threads against an
estimate of 63.

**Cause.** One constant of 29 stood for the coordinator and the agent, which had since gained the threads of replays and rebuilds. The
estimate also lacked the connections between hosts, and nearly all threads that a node starts for requests.

**Fix.** `threads.rs` counts each group, at its bound where it has one. On three cores the peaks were 106 with 9 nodes, 395 with 102, and
133 with 14 nodes and 20 replays. The coordinator had up to 29 threads. An agent had up to 52 on one host, 58 on one of three and 78 on one
of eight.

**Also.** Clients are counted on 32 nodes of a host, because six threads for each of 1,000 nodes would refuse runs that fit. The coordinator
of several hosts still checks only its disk.

**Test.** `estimate_covers_each_peak_that_was_measured_on_three_cores` and `thread_estimate_covers_the_measured_peak` were written with the
fix. The old estimates, 63, 347, 79, 48 and 45, are below their peaks. The finder's script passes.

**Cost.** The estimate of a small run is about twice its peak, and that of the address space grows by 2.2 MB for each further thread of the
agent.
