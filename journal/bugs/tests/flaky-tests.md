# Tests that failed now and then

## `mesh::connects_every_pair_once_on_the_request_port`

CI found it. On 0.4.0 it failed in 5 of 300 runs, eight at once on a loaded machine, always with one or two connections too many.

The test listed the peers from host 0 upwards. A host dials the higher indexes at once, and an acceptor refuses a dialer that it has not listed
yet, as `refuses_new_dialer_until_it_is_listed` requires. If the test's thread was preempted between two hosts, the dialer was refused and
connected again. The mesh was right, and the test's setup had a race.

The setup now lists the acceptors first, and the assertions are unchanged. The whole test binary then passed 200 times in a row, four at once, at
load averages of 49 to 114.

## Clusters on the wall clock

`checker_that_lags_beyond_the_retention_and_a_disk_loss_audits_every_payload` failed once at a load average above 200 on 23 cores. Its summary
listed 48 of 50 slots as overloaded, and node 6 never saved slot 2. The wall clock waits for nothing, so that is the documented result on such a
machine. CI used to run three builds and the browser beside these tests, and now starts the tests when those jobs have ended.

It later failed in 2 of 40 runs under load with another cause, [a bug of the checker's retrievals](../verdicts/lagging-checker-probes-stopped-nodes.md).

## Other failures on an overloaded machine

These failed once or twice at load averages of 130 to 500. We ran four of them on one core beside eight busy loops.

| Test | Failure | Cause and fix |
|---|---|---|
| `host_that_is_lost_during_a_failover_counts_together_with_the_moving_nodes` | A timeout | Reproduced: the run stopped because the clock had waited 14 s for the checker. The coordinator had a niceness of 10 and its checker 19, so other programs starved them. The priority is now lowered only on the wall clock (`priority_is_lowered_only_on_the_wall_clock`), and the test then passed beside the loops. |
| `injected_faults_and_resume_work_on_the_fast_clock`, `old_run_directory_reports_no_expired_payload_as_lost` | A timeout | Probably one timeout of 120 s for 60 slots, because both took over 250 s beside the loops. A timeout for each slot made both pass, but was too weak, so the single one is [restored](../../decisions/loosened-checks.md). |
| `stall_of_every_node_or_of_the_disk_costs_no_slot_on_the_paced_clock` | Fewer than two stalls were recorded with over 4 s. | Read from the code: `wall_seconds_lost` came from the stopwatch for timeouts, which counts at most 250 ms between two readings of the starved coordinator. It is now true wall time (`stall_includes_the_wall_time_that_the_stopwatch_has_missed`). |
| `resumes_after_sigkill_and_after_ctrl_c` | Its ports changed. | Read from the code: they were free for the runs of other tests from the kill until `resume`. The test now reserves them, which leaves only the start of `resume`. |
| `interrupted_live_run_continues_from_its_node_data` | The fixture on the wall clock proved no later slot. | Reproduced in one of two runs. The old fixtures keep the wall clock, which waits for nothing, so their blocks got no quorum. It now runs beside no other test, as described below. |

`lock_machine` kept only the clusters of its other callers away, so any other test could take the cores of a cluster on the wall clock. The nine tests that need such a
cluster to save slots now call `reserve_cores`, which excludes every other test that has a workspace. No assertion or limit changed. The eight that are not ignored
passed once on two shared cores, with two test threads and tests of the fast clock between them. They no longer overlap with other tests, so the suite takes
a few minutes longer. Programs outside the suite can still starve them, and no test can prevent that.

The marks for a silence of 200 ms between hosts fail no test by themselves, because tests on the wall clock accept invalid timing. They could fail
`host_that_is_unreachable_on_the_wall_clock_marks_slots_also_if_no_coordinator_sees_it` through [a bug](../marked-slots/short-cuts-blame-healthy-hosts.md) that is now fixed.

`download_that_advances_outlasts_the_timeout_on_both_clocks` depended on real sleeps. It now gives the probe scripted responses, and also covers a download that stalls.

## `interrupted_live_run_continues_from_its_node_data`

Beside 12 busy loops on one core, three of three resumed fixtures of 0.1.0 and 0.2.0 kept every promise, but slots 15 to 20 were no-ops. Each summary listed slots 14 to 20 as overloaded.
That is the documented result on the wall clock, so the unconditional assertion of a proven block was wrong there.

The test now selects the paced clock in the plans of those two fixtures, and still requires the proven block. It passed 20 of 20 runs at load averages above 100.
`interrupted_run_on_the_wall_clock_proves_a_block_unless_every_slot_is_overloaded` resumes them unchanged, with every old assertion. It accepts the lack of a proven block only if
each of slots 15 to 20 is overloaded or next to such a slot. Both tests passed beside the busy loops.

## `both_causes_cost_honest_successors_of_attacked_blocks`

It required that only attacked blocks lose their successors, but the manual says that the overload alone can cost a slot. We ran seeds 1 to 8 with the jitter of formats 3 and 4.
In each of the 16 runs, one to five attacked blocks lost their successors. Two runs also lost the successor of an honest block, for which 108 and 217 of 300 validators were timely.
So any change of the draws failed the test with a chance of about one in eight.

It now requires a lost honest successor on each of four seeds instead of one, with the old assertions. Any other lost slot must follow an overloaded block with split views,
and such slots must be fewer than a quarter of all lost ones. They are 1 of 14.

## `every_copy_arrives_as_it_was_sent_and_equal_data_enters_a_host_once`

It failed once under heavy load, because host 2 received three copies of the data instead of two. A delay of 2 s before host 0 sends its frame to host 2 gives the same failure.
The hash that host 1 forwards then overtakes the original, and host 2 requests the data, as `DataCache` prescribes. Every node still gets every copy at its modelled time,
so the test assumed an order between connections that nothing ensures. To avoid the second transfer would only save traffic.

Nodes of hosts 1 and 2 now forward once both hosts have the original. The assertions are unchanged. The test passes with that delay, and 200 of 200 times under load without it.
`reference_that_overtakes_the_original_is_requested_and_delivered_once` covers the other order.

## The browser test `a sweep names the run of a violation, and plots paired differences`

It compares the page's CSV download with `differences.csv` as text. JavaScript writes a magnitude below 1e-6 with an exponent, and Rust does not.
It failed once, when a limit of the measured `cpu_seconds_per_slot` was -3.0e-8. The numbers were equal. The download now writes no exponent.
