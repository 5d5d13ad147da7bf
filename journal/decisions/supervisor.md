# One state machine decides every recovery

**Problem.** In 0.5.0 hosts admitted themselves, and guessed the age of their directories. Four known issues were forks or halts after restores, and
[each earlier fix](../bugs/restored-copies/) had left another case. The decisions were mixed with I/O, so only process tests reached them.

## The library

| | raft-rs 0.7.0 | OmniPaxos 0.2.4 |
|---|---|---|
| Build | Runs `protoc`. Without one it runs a prebuilt binary from `protobuf-build`, which has none for macOS on ARM. | Rust only |
| Dependencies | 33 crates, with those of the build | `serde`, and two small ones of its own |
| Global state | `thread_rng` for election timeouts | None |
| One voter; learners | Both | Neither. They cost 4 and about 30 lines here. |
| Change of voters | Joint consensus | A new instance, and the application moves the log |

OmniPaxos won by the first and third rows. Reading its source showed two assumptions. It needs messages in order, so each has a sequence number. Without that
check, the simulation hit the library's assertion "would overwrite decided entries" within a second. It also notices a lost message only by the next one, so a
leader whose entry stays uncommitted appends a no-op.

## How a generation is committed

| Option | Result |
|---|---|
| The library's reconfiguration | It needs a majority of the old processes. After a power cut there is none, and `--lost-hosts` has none by definition. A second path would be needed, and would run rarely. |
| Restarted voters load their instance from disk | A restored copy forgets promises and entries, which Paxos does not tolerate. |
| The coordinator as the only leader | It is no voter among an odd number of hosts, and a wall clock needs inputs while it is lost. |
| **Seal, adopt the latest log, install on all members** | Chosen. Every start takes it. A voter is a process, so promises need no write, and a refused `resume` changes no file. |

These were compared on paper; only the last was built. The library orders the entries within a generation, and the change between two is our own code.

The first idea required a majority of the last generation in the log. That is wrong if that generation was installed on some hosts and may have started:
with seven hosts, the voters of two successive generations have disjoint majorities. A majority of each generation since the last known start is needed.

The positions of stores are not entries. At an estimated 16 bytes for each node and slot, the standard run would have a log of 800 MB. The voters and the coordinator keep
only the latest version of each store. A flush is therefore unrecorded for a moment, which only a replay can make harmless. The versions were to get a file of their own,
but a file-by-file copy of a running run could then pair old versions with a recent bound.

## Simulation

`SEEDS=0..1000000` passed, in 100 parts, in 921 s on two shared cores.

| Histories | Count |
|---|---|
| Continued | 747,771 |
| Refused, after data was destroyed | 167,966 |
| Outside the fault model: most voters restored or declared lost, and a committed entry gone | 68,000 |
| Outside it: continued as a resumed copy | 13,310 |
| Outside it: a third faulty, some by unrecorded flushes | 2,953 |

They had 2.1 million generations, 204,570 of them with losses and 88,451 with moves, 17.3 million inputs and 14.6 million records. A history ends where it leaves the fault model.
The validators are a model of quorum intersection, not the real core.

The first version had these bugs.

| Bug | Found by |
|---|---|
| A running node flushed between its host's inventory and the answer to the seal, so its intact store counted as outdated. | Random histories |
| A sealed host with a log of another timeline served its entries as committed ones. | Random histories |
| A running host of another timeline made the coordinator repeat its attempt without a pause until the timeout. | Random histories |
| A late seal of a dead coordinator ended the running one. Now only an installed generation does. | Random histories |
| A host that returned just as the wall clock's nodes were stopped was never admitted. | 4 of about 120,000 histories |
| `--lost-hosts` for three of four hosts was accepted while the wall clock ran, and dropped a committed bound. | 1 of about 360,000 |
| The peers of a cut-off host stopped reporting the cut once they had fenced it. That looked like its return, so it never failed over. | A scripted history |

Random histories missed the last one, because they ended all failures before they required progress. A third of those that continue now lose one host for good, if the run must survive that.

The checker was too strict in three cases, each of which is the documented start of another timeline. It now accepts a coordinator and most voters that all come from a
resumed copy. It also attributes a lost entry to the attempt that dropped it, which may have been followed by a failover or may never have started.

Eight of the first 36 mutants survived 8,000 random histories. Most need three exact coincidences, or only turn an admission into a refusal. Each has a scripted history now.

## Independent check of the simulation's checker

A model that did not write the checker read it as of 415f3a43, and compared its excuses with the design. It ran no history, so it does not know how often
each excuse applies, and it has shown no bug of the supervisor. The design allows another timeline after `--lost-hosts`, after a second copy is resumed,
and after every machine is restored. On the wall clock it also excuses a third of the validators that lose flushed data unnoticed.

**Verdict: the three accepted cases are legitimate, but the checker excuses more than they need.**

| Excuse | What passes beyond the design | Stricter condition |
|---|---|---|
| `has_lost_majority` is never cleared. | Most voters are restored once, and nothing is lost. Any later generation may then commit different entries on two processes, or commit after its successor has started. Only a new generation's first check has further conditions. | Excuse only the processes of generations up to the one that lost its majority. |
| `!has_diverged` compares only counts of generations, and needs no lost majority. | One host with a copy's log replaces an intact majority that has committed inputs since the copy, within one generation. `check_single_timeline` refuses that, but the checker would not notice if it stopped. | Compare inputs and bounds too. |
| `is_copy_resumed` tests `is_restored`. | An old backup of the same timeline sets that flag, and so does a current copy for a second coordinator. So most voters need not come from the resumed copy. This branch also does not require that every host was asked. | Require the foreign generation in those logs. |
| `list_forks` takes every installed attempt, and for an earlier one every coordinator that was alive. | The `--lost-hosts` of a coordinator that led nothing excuses a loss. So does an attempt whose log was not adopted. | Record each attempt's leader, and require the attempt in the adopted log. |

The first two rows predate the three changes. Two further excuses are limits of the supervisor that the design does not have:

- Most voters are restored, a minority is intact, and nobody is declared lost. An entry may be lost if no intact member has applied it. That is undetectable if
  only the restored voters had it, and the manual now states this limit. The checker also excuses an entry that an intact voter has on disk without having applied it.
- `UnrecordedFlushesLost` also applies on the protocol clock. The README lists that as a known issue. Limit it to the wall clock once a replay exists.

A history ends at its first excuse, as 8.4% of the million did. Nothing checks the new timeline of those histories.

## After that check

The first three rows are applied, and each attempt now has its leader. The stricter checker failed 7 of about 600,000 histories. Six showed a real bug: the commit of an input
was not synced, so after a power cut the log of a resumed copy could replace an acknowledged input. That commit is synced now. In the seventh, the user had resumed
a copy and declared the answering hosts lost. The checker now accepts that, and it does not compare bounds when a copy is adopted. Nobody else has checked those two excuses.

A model that tested the real programs found two more bugs on the wall clock. Old hosts passed beside evidence of later saved slots, if the coordinator's log was old too.
The unrepaired validators of a silent host were not counted. All three fixes have a scripted history and a mutant.

After these changes, `SEEDS=140000..1000000` passed. The rest of the million was not run again.

The checker still excuses an unrecorded flush of any age, and an attempt whose log was not adopted. It also skips the nodes of an absent host on the wall clock.

## The rules in 0.6.0

| Entry | Meaning |
|---|---|
| Generation | A number, a random id, and the processes that take part |
| Start | The generation's lost stores and moved nodes, and whether the nodes replay or restart |
| Join | The address of a new host, which gets the next index |
| Bound | A protocol time up to which the nodes may run |
| Input | A fault command or transfers, at a time after the bound |
| Saved slot | The latest slot that a node has saved, on the protocol clock |
| Checkpoint | One entry gives it a time after the bound. Another says that three hosts, or all, have each part. |

The *voters* of a generation are its first five hosts, and the coordinator if their number is even. They run OmniPaxos, so an entry is
committed once most of them have it on disk. The generations that have started form the run's *lineage*.

Every process keeps a copy in `supervisor.log`. A snapshot replaces the old entries, and their inputs move to `supervisor.inputs`.

1. **Seal.** The coordinator asks the hosts to leave their generation.
2. **Adopt.** It continues the latest log that agrees with its own, unless a running coordinator or standby has seen a longer one.
3. **Validate.** A store is lost if it is absent, damaged, outside the lineage, or too old. A replay keeps a damaged or old store that has the data of its checkpoint.
4. **Decide.** The first row of the table that applies is taken.
5. **Start.** Every host writes the new log, and the voters commit the start. No file changes before this step.

| Decision | Condition |
|---|---|
| Replay | The build is the same, and each host's part of the last checkpoint has an intact copy. No replay has differed or failed. |
| Restart from the disks | No store is lost, or the lost, unrepaired and Byzantine validators are fewer than a third. |
| Stop | Otherwise. `resume` names the cause at once, and a running run tries again until `--host-timeout`. |

The run also stops if the remaining stores have too few shards, or if a third of the validators' stores are outside the lineage.
A replay has failed if one node crashes twice, or is killed 16 times, without progress of the run.
A store that a replay replaces counts as lost for a restart until it is rebuilt and the next checkpoint is complete.

A restarted process may run from an old copy, so it never votes in its former generation. Step 1 therefore needs one of these:

- Most voters are still the same processes.
- Every host answers, and most voters have the generation in their logs. The hosts of `resume --lost-hosts` count as if they did.

A standby takes these steps once most hosts have heard no coordinator for `--failover-timeout`.

On the wall clock the nodes keep running, and none moves. The validators of returning or silent hosts count as lost until they are `ready`.
If only the returning ones make a third, every node restarts.

A host that has joined is a *spare* until the next generation. The coordinator begins one directly after a checkpoint if a spare waits, a host
leaves, or a host is slow. The moved stores count as lost, so such a generation needs a replay, enough shards, and no other loss or rebuild.

One step moves less than a third of the stake, or a single validator. A leaving host is excluded in one step once it has at most half.
A high coding rate lowers both limits.

A host is slow if its validators have work for most of the time, and for twice as long as those of the median host.

A store's version is its generation and the position of its last flush. The other processes record it about a quarter of a second later.
A restart needs each store's recorded version, but a replay needs only its data of the checkpoint.

On the protocol clock, clients see a saved slot only once every host and the coordinator have it in their logs. No node waits for that.
A restart needs a store in every quorum that has reached that slot, so it detects a snapshot whose versions nobody has recorded.

## Histories of 0.6.0

The million were not completed, for lack of CPU time. `SEEDS=0..320000` ran for both kinds of history, on the code from before the times got their own types.
All 320,000 ordinary histories passed. Elastic seed 269164 [failed](../bugs/restored-copies/joined-host-is-not-asked.md), which ended its part of 10,000 seeds; the other 310,000 passed.

| Histories | Count |
|---|---|
| Continued | 551,081 |
| Refused | 50,528 |
| Outside the fault model | 28,391 |
