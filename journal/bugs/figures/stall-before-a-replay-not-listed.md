# A stall that ended just before a replay was not listed

**Found by.** One failure of `stall_of_every_node_or_of_the_disk_costs_no_slot_on_the_paced_clock`. The run had shown a wait of 7 s for its disk, and its summary lacked it. No row changed.

**Wrong guess.** The clock stood at the test's hold, and not for the disk.

**Cause, inferred from the run's second generation.** The disk hung for longer than `--failover-timeout`, so the host returned through a replay. The monitor leaves a stall that ends with a replay to the check's thread,
which measures from the last movement of the clock that it saw. If the clock moved between the disk's return and the replay, that was under 2 s, and neither listed the stall.

**Fix.** The monitor publishes the start of a stall until it has recorded it, and the replay's entry begins there.

**Test.** `start_of_a_stall_is_reported_until_a_new_generation_begins` covers the monitor's part. No test forces the race.
