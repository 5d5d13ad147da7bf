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

## Other failures on an overloaded machine

These failed once or twice at load averages of 130 to 500, and have passed since. Their causes are unconfirmed.

| Test | Failure |
|---|---|
| `resumes_after_sigkill_and_after_ctrl_c` | Its ports changed, probably because another run had taken them. |
| `injected_faults_and_resume_work_on_the_fast_clock`, `old_run_directory_reports_no_expired_payload_as_lost`, `host_that_is_lost_during_a_failover_counts_together_with_the_moving_nodes` | A timeout |
| `interrupted_live_run_continues_from_its_node_data` | The fixture on the wall clock proved no later slot. |
| `stall_of_every_node_or_of_the_disk_costs_no_slot_on_the_paced_clock` | Fewer than two stalls were recorded with over 4 s. |
