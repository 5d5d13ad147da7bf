# `resume` dropped the disk mode of a `crash` fault

Found by an independent test of the operator's tools, by a model.

**Symptom.** A run that was killed just before five of seven disks were to be erased reported that availability holds.

**Cause.** A new agent took every action up to the clock's bound for applied, although the bound is ahead of the clock.

**Fix.** After it has applied a disk mode, the agent syncs the action's time to the node's `disk-fault.json`. A new agent applies each
skipped disk mode that neither this file nor a later start in the event log covers. The event log alone is not enough, because a power loss
can erase the start, and a second erasure could destroy repaired shards. Actions well before the host's last stored report count as applied,
which protects runs of earlier versions.

**Where else.** Scheduled faults, several hosts and a restarted agent take the same path. A kill between the damage and the sync of the file
repeats the damage before the node has started; for `corrupt` that can invert the same bytes back.

**Test.** `resume::disk_mode_of_a_crash_that_ends_in_the_skipped_time_is_applied_once`. With the program of 0.4.0 it fails, already in its
wait for the new file. Both scripts pass.

**Cost.** One synced file for each applied disk mode.
