# Hosts that join, leave or are slow

**Problem.** A cluster could only shrink. In one test eight hosts fell to three, although a replacement came for each. One slow host cut a run from 15 slots a second to 0.7, and nothing named it.

## Options

They were compared on paper, except where a figure is given.

| Question | Options | Choice |
|---|---|---|
| How does a store reach its new host? | Copy its files, or rebuild it from the other stores | Rebuild. It is the path of a lost host, and runs in the background. A copy of 200 GB would hold the clock, or need a second mechanism for the changes during it. |
| Who gives a new host its index? | The coordinator, or an entry of the log | The log. Any host can propose the entry, so a join needs no address of the coordinator, which a standby changes. |
| Is an index used again? | For the same machine, or never | Never. A returning machine may be a copy. |
| How does a host leave? | As a member without nodes and then a second generation, or like a lost host without the timeout | The second. It costs one replay, and the 3 s of the lease. |
| Where are the addresses? | In the log, or in the plan | Both. The log's fill in what a plan lacks, and the plan's win, because `resume --hosts` changes them. |
| How is one host of a launcher started again? | A command for each host, or the whole command with a task for each machine | The second, so that `srun` needs no other option than `--overlap`. The other machines' processes exit at once. |
| `resume` with fewer machines | Declare the rest lost, or run two hosts on one machine until one has left | The second. It needs no majority and no timeout, and on a shared file system it loses no store. |
| What shows a slow host? | CPU time, or the share of the wall time in which a validator has work | The share. It also covers a slow disk and a starved agent. Builders are left out, because a prover would make its host look slow, and moving it would make the next one look slow. |

## The price of a rebuild

A planned move discards intact stores, so it must not make the run much more fragile.

- A step needs every store intact, and moves fewer than W validators. A restart from the disks then stays possible, unless validators are Byzantine.
- A step also leaves enough shards for the loss of a host, if the run had that before. Ten validators on two hosts show why: moving three to a third host and then losing the host with four leaves three stores, and W is 4.
- A host that leaves is excluded at once if it has at most half of the validators. Its alternative is SIGKILL.
- The old directory stays until a checkpoint after the rebuild.

In 0.6.0 one hole remained. If the replay of a planned move differed, the moved stores counted as lost for the restart, and with Byzantine validators that could exceed the limit. The run then stopped. Seed 28287 of an early version of the simulation showed it.
The first option below [has been built since](../bugs/failover/planned-move-loses-stores.md), except for a departed host.

| Option | Why 0.6.0 did not have it |
|---|---|
| Move the nodes back to their old directories | The log would need an entry that revokes a loss, and a proof that no moved node has signed since. A mistake there forks the chain, while the hole only stops a run whose replay has already shown another bug. A departed host has also exited by then. |
| Count the Byzantine validators in the limit of a step | A run with a third of them could then never hand a host over. |

## What the simulation found

The first 8,000 histories with joins had three kinds of failure.

| Symptom | Cause | Fix |
|---|---|---|
| `resume` refused at once for lack of a host | A generation with a spare was installed, and may have started. The coordinator had just learned the spare's address. | It waits for that host like for any other. |
| A standby found no host | It knew only the first hosts, which had left. | `bundle.json` follows the hosts, and a standby follows the generations. |
| A restore of the first hosts and the coordinator forked the run | They are a complete older run, and were faster than the hosts that had joined. | A new coordinator gives each host that it knows a second to answer. |

A backup from before a join does not know the new hosts, which seemed to leave the last case open for good. [The new hosts now object by themselves](../bugs/restored-copies/lead-backup-before-join-forks-run.md) for as long as they run.

The checker changed for these histories:

- It accepts the loss of an intact store for a planned move, within the limits above.
- It does not require a fork to ask a host that none of its logs has as a member.
- It counts the majority of a foreign timeline among that timeline's voters, if hosts have joined there.
- Two rules were too strict without joins too. A published slot can be lost although a spare or an excluded host is intact, because those never confirmed it. And hosts of `--lost-hosts` may go on in a generation that the other timeline has adopted.

The first design refused a generation with a member that has no nodes. That was wrong: a spare of an installed generation must be sealed by the next one, whether or not nodes can move.

## Slurm

The guide's script ran on Debian's Slurm 22.05, with three `slurmd` on loopback, 12 validators and a time limit of two minutes. One host was killed, and a second
`srun` started it again, which cost 7.4 s. The job requeued itself three times, exited with 0, and had the virtual run's `model_digest`.
Slurm does not requeue a job at its time limit by itself, so the script no longer uses `exec`. The loss of a Slurm node was not tried.

## A slow host

Four hosts had one core each, with 100 validators under `fast`. After 30 s, 15 busy loops started on the core of one. The machine had a load of 120 to 200 from other work, and each row is one run, so the figures are rough.

| Version | Slots a second before | With the slow host | After the moves | Its nodes, of 26 |
|---|---|---|---|---|
| Conservative schedule, one threshold | 3.5 | 0.1 to 1.0 | 0.4 to 1.4 | 8 after 70 s |
| Guided schedule, and a lower threshold for a host that has been slow | 6.9 | 1.7 | 3.1 to 4.3 | 8 after 50 s, and 6 after 90 s |

The three other hosts alone ran 4.5 slots a second, so the second run regained 70 to 95%. The first estimate of the speed is too high, because a host has work that does not depend on its nodes.
A slow host is never removed, so one whose delay is per message would still limit the run. That was not measured.

## Random changes on real processes

Three runs of 400 slots with 4 validators had random joins, handovers, restarts, lost hosts, killed nodes and lost coordinators. They took 48 to 54 generations, and used 14 to 18 hosts.
Each exited with 0 and had the virtual run's `model_digest`. They had no clients.

An independent test then found three faults of the design. The step limits assumed a coding rate of a third, so a handover at two thirds was refused forever. They compared stake with numbers of validators.
And a joined host could not start again from the bundle with which it had joined.

## Histories after the last change

The million were not repeated. Batches of 104,000 ordinary and 100,000 elastic histories passed, and two further batches failed. Both seeds are fixed.

| Seed | Failure | What the trace shows |
|---|---|---|
| 59553, ordinary | An intact store counts as lost. | The log of the only voter was restored to before a checkpoint's completion, and the build changed. The restart then [counted one rebuilt store as incomplete](../bugs/restored-copies/rebuilt-store-counts-as-lost.md), within the limit. |
| 9990, elastic | A join, a handover or a move does not end. | The run continues and takes checkpoints, but begins no generation. A leaving host [kept its last node](../bugs/failover/leaving-host-keeps-last-node.md). |

## The reactions in 0.6.0

Under `paced` and `fast`, nodes move between running hosts. Each move follows a checkpoint and costs a short replay. It changes no row.

| Event | Reaction |
|---|---|
| You run `slotsim host bundle.json --join`. | The new host takes an average share of the nodes. It needs the same build. |
| A host gets SIGTERM. | It hands over its nodes, and exits. It exits at once if no other host remains, or at SIGINT or a second SIGTERM. |
| A host is slow. | The progress line names it after 10 s. After 30 s it keeps a share in proportion to its speed. It gets nodes back when it is faster. |
| The process of a launched host ends. | The launcher starts it again. |
| A launched host is lost. | The launcher adds a new host on its machine, and repeats that until the machine answers. |

The stores of moved nodes are rebuilt on their new host, and count as lost until then. A large move therefore takes
several steps, each of which waits for the previous rebuild. `bundle.json` follows the hosts, and an older copy works while any of its addresses answers.
