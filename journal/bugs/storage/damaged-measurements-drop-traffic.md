# A damaged `measurements-N.bin` dropped the earlier traffic from `nodes.csv`

Seen twice as a lead by independent tests, by a model, and reproduced by the test below.

**Symptom.** After a kill of the coordinator and damage to the file of the last checked slot, `resume` exited with 0. The traffic and
the arrival times in `nodes.csv` counted only from that slot, which `first_measured_slot` alone showed.

**Cause.** That file was the only copy of the sums. The other one has those of the previous slot, and a checkpoint has earlier ones.
`resume` discarded all of them if one slot was missing.

**Fix.** `resume` continues from the latest intact sums, and reads the missing slots from the event logs again. It accepts a slot only if
its events have the digest in the recording. That also restores the unwritten lines of `arrivals.csv`. If the logs cannot supply a slot,
a damaged file is missing data, and the run exits with 3.

**Cost.** Such a `resume` reads the recording since the checkpoint twice, and those slots of the logs once more. Without a checkpoint or an
intact file, as for a run of 0.6.0, that is the whole run.

**Second fix.** On several hosts the logs were at first read again only after a replay, because a second read would have changed
`event-gaps.json`. Now only a slot after the coordinator's first watermark writes that file, and every resumed run reads the logs.

**Third fix.** One damaged file still lost the figures if the logs could not replace it. Each slot's sums are now written to two files, so there are four. That costs
the coordinator a second write and sync in each slot.

**Limit.** No copy remains if both files of the last slot are damaged and the logs no longer give the digest of a slot. The run then names the file and exits with 3. The logs fail after the loss of a host that no replay replaces, or
if the wall clock's check has taken a host's late events in a later slot.

**Test.** `damaged_progress::damaged_measurements_are_derived_from_the_event_logs`, which failed without the fix.
`damaged_measurements_are_derived_from_the_inputs` and `damaged_measurements_without_their_inputs_are_missing_data` of
`slotsim-results` use the new interface, and were not run without it.
Both `damaged_measurements_are_derived_from_the_logs_of_hosts_*` failed without the second fix.
`corrupt_log_from_which_measurements_would_be_derived_costs_no_host` guards the second read, and was not run without it.
`damaged_measurements_without_their_inputs_lose_no_traffic` failed without the third fix. Since that fix, the tests of the logs damage both copies.

**Ctrl-C during the second read.** By the code, an interruption or an unreachable host could end the read of the logs, and the run then recorded the file as damaged for good.
A stopping run now leaves the measurements to the next `resume`. The test is `interrupted_check_does_not_abandon_the_measurements_that_it_could_not_derive`, which failed without the fix.
