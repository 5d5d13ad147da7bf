# Verdicts on five leads about several hosts

A model tried each of these [open leads](open-leads-0.7.0.md) with real processes of a development build, with every host on one machine.

| Lead | Trial | Verdict |
|---|---|---|
| Under `wall`, `resume` with one dead host restarts the other hosts' nodes. | The coordinator and one host were killed, once with three hosts and once with four. With three, all 14 nodes got new processes. With four, only that host's did. | It is [the rule](wall-clock-rules.md) for a third of the stake that returns at once, which could otherwise sign from old copies. The guide now states it. |
| A machine joined and was lost five times. | A packet filter separated two of three launched hosts for 80 s. Four hosts were lost. | [Fixed](../bugs/failover/cut-off-machine-joins-repeatedly.md). The same trial now loses one host, and the machine joins once the cut has healed. |
| The launcher starts no host during the final check. | One of two hosts was killed at the request to stop, and just after its nodes had stopped. Both runs exited with 3. | [Fixed](../bugs/failover/launcher-idle-during-final-check.md). Both now exit with 0. |
| Compaction of the log on several hosts is untested under failures. | Two runs on three hosts had 40 clients, and ten kills or stops of hosts, of the coordinator or of all. The logs shrank 35 times. | No bug. All 53,722 acknowledged transfers executed, and neither run was disturbed. The supervisor's simulation also compacts in its random histories. |
| `ssh_starts_the_hosts_again_after_a_failure_and_for_resume` failed where the target directory was a symbolic link. | None. The test compared `/proc/PID/exe`, which is canonical, with a path through the link. | A mistake of the test, which now compares canonical paths. |
