# The launcher started no host during the final check

**Found by.** A model that read the code. Another model reproduced it with real processes.

**Symptom.** One of two launched hosts was killed as the nodes stopped, or during the audit. The run waited for `--host-timeout` and exited with 3. With three hosts it cost a failover.

**Cause.** The launcher did nothing once the stop was requested. The coordinator also ran it only between its reads of the hosts' states, which the audit does not make.

**Fix.** A thread runs the launcher until the hosts are released or the run is interrupted. During the final check it starts the hosts that have exited, and adds no new ones.

**Cost.** None. A start during the audit is not announced.

**Test.** `launcher_starts_a_host_again_while_the_final_check_blocks_the_coordinator`, which was seen to fail without the fix.
