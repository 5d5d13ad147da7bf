# Outcomes on slow disks differ between the engines

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** With 700 ms added to every fsync, the virtual engine proved 26 of 60 blocks and the live engine 36.

**Cause.** A proposer accepts aggregates only from relays that one of its broadcasts has addressed, and a broadcast's last timer removed it.
The live engine skips the timer of a finished broadcast, so only there did late prevotes count.

**Fix.** Broadcasts stay until the duty ends, and the timer of a finished one does nothing. The engines now prove 42 and 43 blocks, and
agree up to slot 47. **A second cause stays open,** on which the finder's script then failed in 9 slots. The fsyncs run back to back, and the
measured and the modelled base time add up to a difference of 2.6 ms by slot 38. In slot 39, a validator's write joins a flush on one engine
and waits for the next on the other, after which the runs are different samples of one experiment. Any deadline turns a small difference of
times into another outcome. Equal outcomes would need modelled CPU and disk times on the live engine, which exists to measure them.

Since [the fix of the jitter draws](link-draws-amplify-differences.md), the finder's script passes five times of five. That entry also has the attempt
with modelled CPU time. A change of the fsync time by 0.1 ms still changes outcomes, because a disk that is never idle adds it up over every flush.

**Tests.** `proposer_collects_prevotes_after_its_broadcast_has_ended`. `outcomes_on_slow_disks_do_not_depend_on_microseconds_of_fsync_time`
is expected to fail, and shows the second cause on one engine.

**Cost.** None.

**Closed** by [one machine model](../../decisions/machine-model.md). `saturated_disks_give_the_virtual_rows` replaces the test that was expected to fail.
