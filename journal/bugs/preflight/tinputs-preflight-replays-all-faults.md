# The preflight's time and memory grew with every repetition of a disk fault

**Found by.** An independent test of the inputs and audits, by a model. 0.6.0 did not have it.

**How it showed.** The refusal of 1,000,000 slots, with a `stale` fault on 333 validators in every fourth, took 20 s and 680 MB.

**Cause.** The estimate of the disk faults generated every node action of the run, and kept each disk loss.

**Fix.** It stops after 100,000 disk losses of the host or 5,000,000 actions, and assumes that the rest of the run continues at that rate.

**Cost.** In such a run it misses a different fault that begins later.

**What remains.** On several hosts, the estimate of the spare shards still follows every action, in constant memory. That added 2.5 s for 30 validators and 1,000,000 slots.

**Test.** `estimate_of_many_faults_follows_from_a_bounded_sample` came with the fix, and was not run without it.
