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
