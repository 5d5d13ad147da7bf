# What shows a restore of most voters

**Problem.** An entry is committed once most voters have it on disk. If those return from copies, it can be gone. The manual said that it is lost unless an
answering process has it on its disk, and [an earlier entry](replay-decisions.md#the-simulation) said that no rule can detect more. That was a guess, and it was wrong.

## Who knows of a committed entry

| Holder | Before | Now |
|---|---|---|
| The disk of any host, also one without a vote, or one that has only accepted the entry | The entry is adopted, because every host must answer once most voters are new processes. | Unchanged |
| The memory of a host that still runs, whatever has happened to its disk | Adopted. A seal is answered from memory. | Unchanged |
| The log of the coordinator that recovers | Adopted | Unchanged |
| Stores or evidence that have passed the bound, or a third of the stores in an unknown generation | Refused | Unchanged |
| The memory of a coordinator that has seen the entry only in a host's status | **Lost** | Refused |
| A standby, which has no log but sees every status | **Lost.** It took over the old copies. | It exits, and names the cause. |
| A standby or an earlier coordinator that runs beside a `resume` | **Lost.** Nobody asked it. | Refused while it polls the hosts |

Each coordinator and standby now remembers the longest committed prefix that it has seen, and sends its end with each poll. A host repeats those of the last
second in its answer to a seal. A generation does not start from a log that ends before any of them, unless `--lost-hosts` has accepted a loss.

| Question | Options | Choice |
|---|---|---|
| How does `resume` learn of a standby? | Register standbys in the log, or let the hosts relay | Relay. A restored log would not know a later standby, and one that has exited would block every recovery. |
| How long does a host remember a position? | For its lifetime, or while the polls last | While they last. Whoever restores a backup on purpose stops the standby, and need not restart the hosts. |
| When is it compared? | With the statuses, or with the sealed logs | The sealed logs. Statuses of a healthy run differ in age, and would refuse a second coordinator. |
| Does a standby fetch the entries, so that it could supply them? | Yes, or only their number | Only their number. The stores would still be old copies, so the user must act anyway. |

The first version refused before the validation of the stores. A poll of the dead coordinator that was still in flight then hid the more precise cause in two scripted histories.

## What nobody can detect

Let an entry be lost, and let no remaining disk and no process that reaches a host have heard of it. Take a second history, in which the restored machines lost
power at the times of their copies, and the entry was never committed. Every remaining byte is equal in both. The second history is a plain power cut, from which
the run must continue. A rule sees only those bytes, so it must continue in the first one too. Inodes, file times and clocks do not help, because a directory may move to
another machine, and a power cut may last for any time.

That leaves two cases.

1. **Every machine is restored,** or has been down since the copy. On the protocol clock the replay gives the same records, unless inputs were lost or no replay is possible. On the wall
   clock the later records differ. `restoring_every_host_from_one_copy_changes_no_saved_slot_on_the_wall_clock` is exactly this case: its coordinator is killed before the copy, so the
   run directory is as old as the hosts' directories, and no process survives.
2. **Most voters are restored, and the other machines had not heard of the entry,** because it was in flight or they were stopped or cut off.
   On the protocol clock no record that a client has read changes, because [a slot is published](publication-of-saved-slots.md) only once every log has it, and with it every earlier entry.

Until 0.6.0 the second case could lose an acknowledged transfer or fault command. [An acknowledgement now waits for every log too](../bugs/restored-copies/lead-restore-of-two-hosts-loses-transfer.md).

Two further limits have the same proof. Each row has a second history with the same bytes, in which the run must continue.

| Limit | The second history | Why the run cannot wait instead |
|---|---|---|
| The backup predates a join, and no process of a joined host runs or reaches a restored one. | Power failed at the time of the copy, and no host ever joined. | The copy names no further machine, and any address can join. `resume` would wait for an unknown host after every power cut. |
| On the wall clock, a machine was silent while a slot was published, and all the others are restored. | Those machines lost power at the time of their copies. The silent one heard nothing in either history. | To withhold records until every host confirms them would hide all slots while one host is down. Nodes do not move under that clock, and their chain continues without that host. |

Two partial remedies were examined for the first row. A joined host that has restarted [now reports its log](../bugs/restored-copies/lead-backup-before-join-forks-run.md). A host could also search its parent
directory for the directories of later hosts. A restored machine has none, and they remain after a deliberate restore, so that was not built.

A counter outside the machines would reveal all three cases, such as one that a client keeps. `/v1/generations` gives clients that means. A run cannot require such a counter, because it needs no service but its hosts.
