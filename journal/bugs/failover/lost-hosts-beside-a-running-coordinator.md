# `resume --lost-hosts` forked a run whose coordinator was still at work

**Found by.** Seed 417505 of the supervisor's simulation, whose checker then excused it.

**Symptom.** Two of three hosts were declared lost, but were only cut off from the new coordinator. They continued with the old one, and the third host began another timeline.

**Cause.** The declaration replaced every check. It also silenced the report of a joined host that was not declared.

**Fix.** Each status says when the coordinator of the host's generation last polled. A generation without a declared host waits while any last status shows a poll within 2 s, also that of a host that has since fallen silent.
A declared host that answers and then hangs on its disk can still be removed, which [revoking the declaration](../../decisions/replay-decisions.md) would have prevented. The report of a host counts unless that host is declared.

**What remains.** If the other coordinator and the declared hosts are both cut off from every host that answers, nothing differs from their death. The simulation still accepts that fork.
`declared_hosts_that_are_cut_off_with_their_coordinator_do_not_fork_the_run` is expected to fail: each side starts its own second generation.

**Why no fix is possible.** Call host 0 and the new coordinator side A. Side B is hosts 1 and 2 with the old coordinator. Take three histories that agree until time T.

| History | At T | What the manual promises |
|---|---|---|
| 1 | B is destroyed, and the user declares it lost. | A continues. That is the only purpose of `--lost-hosts`. |
| 2 | A is destroyed. | B continues without an operator, because three hosts survive the loss of one. |
| 3 | The network separates A from B, and the user declares B lost. | |

Every byte that A reads in history 3 is that of history 1, and every byte that B reads is that of history 2. Each side therefore continues in history 3, and each may acknowledge a transfer that the other lacks.

| Remedy | Why it fails |
|---|---|
| A waits for a lease of B to end. | B must renew its lease without A, or it would stop in history 2. A cut can outlast any wait. |
| A refuses. | It would refuse in history 1 too. That is `resume` without the option, which never forks. |
| B needs every host or the user's consent. | No run would survive the loss of a host by itself. |
| A third party decides, such as a shared file system. | It is one more voter, and the same cut can put it on side B. The hosts need no shared storage. |
| A stops B's machines. | It cannot reach them. |

The declaration is thus the one fact that only the user can supply, and in history 3 it is false. Every case in which any process of A hears of B is refused, as above.

**Cost.** Up to 2 s after the end of the previous coordinator. A coordinator that still waits for the lost hosts must be stopped first.

**Tests.** `declared_hosts_are_left_out_only_once_their_coordinator_is_silent`, and a step of `backup_from_before_a_join_is_refused_for_as_long_as_a_joined_host_runs`. Both failed without the fix.
