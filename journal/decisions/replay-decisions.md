# When the supervisor replays, restarts or stops

**Problem.** [The supervisor](supervisor.md) could only restart nodes from their disks. That changes rows, and it refuses the loss of one host of three.

| Question | Options | Choice |
|---|---|---|
| Does a new coordinator alone cause a replay? | Continue the nodes, or replay | Replay. It costs one interval of wall time, and leaves one path. |
| Who verifies the checkpoint? | Each host in its answer to the seal, or in a later step | A later step. A sealed host may have an old log, and then does not know the checkpoint. |
| The coordinator's part | Two copies, as a host's, or three | Three, because the coordinator may share a machine with a holder. A replay does not need it, because it can be computed again. |
| An old copy that contains the checkpoint | Lost, or usable | Usable. Otherwise snapshots of all hosts from a second ago would leave no shards. It stays lost for a restart. |
| When has a replay failed by itself? | A limit on the replays without progress, or on the exits of one node | One node: 2 crashes or 16 kills at the same bound. Independent kills during long replays would reach a common limit. Without any limit on kills, a lack of memory would repeat forever. |
| A store that a replay has replaced | Trust its host, or track it in the log | The log, until the next checkpoint. A host can return from a copy. |
| Who detects the loss of the coordinator? | The standby, or the hosts | The hosts. A standby that is only cut off from the coordinator would replace it. |
| Two standbys | A lease, or the order of generations | The order. A seal restarts the hosts' timers, and the standby with the lower generation waits again. |

The options were compared on paper. One consequence is unwelcome: if a third of the stores were replaced and that replay differs, the run can neither replay nor restart.

## The simulation

Each host now computes a hash of the slots and inputs, saves it in checkpoints and loads it again. A replayed slot must give the same hash. Each restart after time 0 needs a reason that the checker sees for itself.
A history that draws only kills, power cuts, stalls, full disks, cuts and lost coordinators must not be disturbed, unless it loses more than two hosts.

| Former excuse | Now |
|---|---|
| A third of the validators lose unrecorded flushes, on any clock. | Only without a replay, and only if no remaining store has the last record. [That was open](../bugs/restored-copies/copies-from-just-before-a-failure.md). |
| Most voters are restored, and a member has the lost entry on disk without having applied it. | Only if every machine was restored. |
| The stores show a lost generation. | Not for a third of the validators. [That was a bug](../bugs/restored-copies/replay-discards-later-stores.md). |
| An attempt whose log was not adopted excuses a loss. | Removed |
| The nodes of a silent host are skipped on the wall clock. | Removed |
| Bounds are not compared when a copy is adopted. | Removed |
| A history ends at its first excuse. | It is resumed, and the new timeline must keep the properties. It gets no further failures. |

The guess that the supervisor drops an entry that an intact voter has only accepted was wrong. Only the checker had allowed it.
A restore of most voters still loses an entry that nobody else has. No rule can detect that. ([Three cases](restores-of-most-voters.md) turned out to be detectable.)

Random histories found three bugs. [A generation could reuse a number](../bugs/failover/generation-number-from-stale-status.md). A host waited for a part that only the coordinator had, in 2 of 30,000.
A standby waited without a timeout beside hosts that had lost the run.

Three changes make the checker accept more, because the design does:

- The limit on a wait applies to each wait, and at most 16 may follow one another. A crash that repeats takes three generations, and each standby has its own timeout.
- A restart may discard a complete store if a replay has replaced it since the last checkpoint.
- A run may stop if a host was lost and something then prevents its replay.

## A million histories

`SEEDS=0..1000000` took 39 minutes on three shared cores, and **11 histories failed**. None of the first 100,000 did.

| Seeds | Failure | Cause, from the trace |
|---|---|---|
| 102732, 296217, 318236, 678216 and two more | A generation is lost although a third of the stores show it. | A bug, since fixed. Every log was an old copy and the build had changed. Only a replay counted the foreign stores, and a restart counted too few after a move. |
| 212075, 337254, 304835 | A wait does not end. | The model. It ran a slot only if it drew a remaining host, so a replay on the last of three, four or seven hosts exceeded the limit. The limit is unchanged, and exited hosts are no longer drawn while it runs. |
| 417505 | Two generations start. | The checker. `--lost-hosts` named two of three hosts, which ran with another coordinator. The design allows that timeline, and the checker accepted it only if it started second. It now accepts either order. |
| 610854 | `resume` fails without a reason. | The checker. One voter had accepted a failover when the build changed, and no process had seen it committed. The checker now counts that host as lost, if the refusal names only its nodes. |

None of the last five loses data or changes a record within the fault model. The first guess for 610854, that the failover was committed, was wrong: a rule for committed failovers left it failing.
The supervisor must adopt the entry all the same, because two of the other four voters may be old copies that have lost it. The refusal changes no file, and the earlier build can resume.

For 417505, revoking `--lost-hosts` for a host that answers was considered. It would not help if the host is cut off from the start. It would also block the user from removing a host that answers and then hangs on its disk.

The totals omit about 2,600 histories of the batches that failed.

| Histories | Count |
|---|---|
| Continued | 841,702 |
| Refused, after data was destroyed | 97,424 |
| Most voters restored or declared lost, and an entry gone | 46,348 |
| Continued as a resumed copy | 11,127 |
| Unrecorded flushes lost without a replay | 771 |

They had 750,086 replays, 553,563 checkpoints and 69,676 takeovers. All 68 mutants are caught. Three survived at first, and each needed a new or stricter scripted history.

## Changed scripted histories

The earlier histories on the protocol clock now give each process another build, so they still test the restart with their old expectations. These run with replays instead:

| History | Change |
|---|---|
| `quorum_of_copies_that_lack_an_unrecorded_flush_changes_no_record` | It was expected to fail, and passes. |
| `coordinator_continues_if_its_successor_*`, `second_coordinator_replaces_the_first_*`, `empty_directories_of_most_voters_*` | None |
| `majority_of_the_previous_generation_*` | It waits for the generation in the log instead of for any write. |

The random histories draw six more kinds of failure, so each seed gives another history than before.

The two process tests `quorum_of_foreign_stores_waits*` keep their failure, and expect the refusal of foreign stores instead of that for too few shards.
