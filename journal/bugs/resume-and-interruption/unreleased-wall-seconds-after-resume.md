# `wall_seconds` included protocol time after a `resume` on several hosts

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model.

**Symptom.** Under `--clock fast`, a resumed run reported the earlier attempts' protocol time as wall time.

**Cause.** The plan adds up the slot clock's time. Only the `resume` of one machine replaced that sum by the measured wall time.

**Fix.** On the protocol clock the coordinator takes the measured wall time from the hosts' stored reports, for any number of hosts.

**Test.** `protocol_time_of_an_earlier_attempt_is_not_wall_time`. It does not compile without the fix.

**Cost.** None.
