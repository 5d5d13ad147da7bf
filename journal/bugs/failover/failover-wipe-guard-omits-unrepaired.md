# After a failover, wipes that came one at a time exceeded the fault model

**Found by.** An independent test of failovers, by a model.

**Symptom.** Two moved validators and a wiped one were unrepaired, and `slotsim fault` accepted a fourth loss of a disk, with a limit of three. Six
proven payloads were lost.

**Cause.** `check_moved_validators` counted the moved validators and the wipes to come, but no validator whose wipe had passed.

**Fix.** It counts every unrepaired validator, and takes them from the same function as the check of a failover.

**Where else.** That set includes erased and restored stores, and hosts that restarted with an empty directory or [from a
snapshot](../restored-copies/failover-restored-host-uncounted.md).

**Test.** `wipe_counts_moved_and_otherwise_unrepaired_validators_together`, which fails without the fix.

**Script.** The unchanged script passed in 3 of 3 runs.

**Cost.** More wipes are refused until the moved validators are ready.
