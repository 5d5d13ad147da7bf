# A download from a lost host never timed out

**Found by.** An independent test of the clients, by a model. Version 0.6.0 has the bug too.

**Symptom.** One of four hosts was cut off, and clients still reached it. The run failed over and saved 83 further slots in 100 s, while a download from that host got no answer.

**Cause.** The timeout had to pass on the host's copy of the run's clock, which had stopped for good.

**Fix.** [The wait for that clock is bounded](download-waits-with-the-clock.md). While the host's lease has expired, the bound is the download's timeout. The finder's script gets `not_ready` after 10.1 s.

**Test.** `wall_clock_suffices_while_the_run_clock_waits_and_is_not_current`, which does not compile without the fix.

**Cost.** A download that lacks shards on a host without a lease no longer waits for the end of the outage.

**Not covered.** An event stream of such a node keeps sending comments, as it does whenever no slot is saved.
