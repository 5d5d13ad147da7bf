# How long a failover and the final check read the stores of 1,000 validators

A review by a model asked whether these reads can exceed a timeout.

We ran `standard` for 70 slots on five hosts of one machine, at a load average of 140, and killed one host in slot 69. Its nodes moved 1.4 s after `--failover-timeout`, and the
next slot was checked 12 s later. Stopping all nodes and the final check took 8.8 s. This is one run; longer chains were not timed.

Both times grow with the unexpired payloads. Neither ends a run: `--host-timeout` does not apply while a failover's check runs, and during the final check only a
disk that hangs fires a timer.
