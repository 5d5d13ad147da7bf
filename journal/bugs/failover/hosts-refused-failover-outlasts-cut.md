# After a refused failover, a healed cut never ended for the run

**Found by.** An independent test of several hosts, by a model.

**Symptom.** Two racks could not reach each other for longer than `--failover-timeout`. The failover was rightly refused. After the cut had healed the run stayed
halted, and stopped at `--host-timeout`.

**Cause.** The attempt had sealed one rack, whose hosts then refused the other's connections. The other rack reported them as silent forever, so
the coordinator never tried all hosts together. The simulation did not model that a seal closes connections.

**Fix.** A host probes each silent peer with a message of the supervisor. The peer answers if their seals separate them, which includes a new process on either side.
While no attempt is in progress, the coordinator does not count such a link as broken. During an attempt it does, so a cut-off host is still chosen as before.

**Not chosen.**

| Option | Why not |
|---|---|
| Keep the connections until the next generation starts | A cut-off host renews its lease while it hears its peers, and the attempt waits for that lease to expire. |
| Try all hosts after each refusal | During a lasting cut each try starts a generation that cannot finish its replay, which defers `--host-timeout`. |

**Test.** `run_continues_with_every_host_once_the_cut_behind_a_refused_failover_has_healed`, also with a host that restarts during the cut. It was seen to fail without the fix.
The simulation now closes links at a seal, in scripted and random histories. The tests of single seeds keep their histories.

**Cost.** One message each 100 ms to each silent peer, and a new version of the hosts' protocol.
