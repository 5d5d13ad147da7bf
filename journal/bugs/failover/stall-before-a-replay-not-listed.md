# A stall that ended with a replay was not listed

**Symptom.** `stall_of_every_node_or_of_the_disk_costs_no_slot_on_the_fast_clock` failed in two runs under load. The summary listed one of its two stalls.

**Cause.** The kept run was in generation 2. If the blocked syncs include that of the host's replicated log, the host is silent for the failover timeout,
and returns through a replay. The coordinator drops a wait that a replay ends, because the failure that caused the replay is listed instead. Here no
process had ended, so nothing was. The log is synced more often since it carries the saved slot.

**Fix.** A wait of 2 s or more that ends with a replay is listed as a stall, unless that replay has another listed cause or moves nodes.

**Test.** `long_wait_that_ends_with_a_replay_and_no_failed_process_is_a_stall`. A third failure of the process test, at a load of 200, measured a stall of
3.5 s. The clock had probably run on after the first blocked sync. That was not traced.

**A second find of that CI run.** When a host timed out at the start, the error named only the first such host, which was merely slow. It now names every silent one.

**Under overload.** Ten copies of these tests ran beside a whole CI build, at a load of 600. Both stalls were then listed in every run, but in two of ten the second
was split or shorter than 4 s. `run_survives_the_loss_of_two_of_four_hosts_at_once` failed in four of ten, because its failover took longer than its
`--host-timeout` of 8 s. That timeout did not count the steps of a recovery as progress, which [is fixed](recovery-is-no-progress.md).
