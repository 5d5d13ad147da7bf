# An independent check of the guided schedule and of changing hosts

The guided schedule, shared chunks, shared chain files and hosts that join and leave all changed code behind the five promises. A model that wrote none of it
tested them, and checked the fault tests that they changed. Every verdict here is that model's.

## Method

The recorder and the checker are those of [the check of replay](verification-of-replay.md), and share no code with the product. Clients read records, payloads,
accounts and receipts, and send transfers, while failures overlap. Each machine has its own network namespace and its own ext4 disk. The checker executes the
payloads itself, and compares every row with a virtual run. It now also fails on a schedule mismatch, a fallback or a panic.

The trials had 12 validators and 3 builders, on optimized development builds from 4a6b84a2 to d9914a1a, at a load average near 300.

| Trials | Count | Unplanned failures | What varied |
|---|---|---|---|
| All kinds of failure | 9 | 202 | 1 to 5 hosts, with joins, handovers and killed templates |
| New features | 10 | 208 | The fast clock, coalitions, coding rates, proof systems, arriving transactions, stakes |
| A wrong guiding run | 2 | 89 | `SLOTSIM_GUIDE_FAULT`, during kills and power cuts |
| Launched hosts | 4 | 45 | `resume` on 1 to 5 machines, stopped hosts, a host that runs 5% of the time |
| Power cuts after a partial writeback | 3 | 32 | Frequent rotations of the logs; two trials restart from the disks |
| Payloads of 2 MB that a link delays by 45 s | 1 | 72 | Meant to fill the shared mapping |
| Small constants | 4 | 86 | See below |

These 33 trials have 510,000 recorded operations and 1,824 fault commands. **None lost confirmed data or gave a wrong answer.** No undisturbed row differed, and only
the wrong guiding runs caused a mismatch. The trial with delayed payloads exited with 1 on both engines, because its `bandwidth` fault kept a validator from downloading.

Three more trials ran on f9dda033, with 93 failures. One passed, and **one had a wrong cell**, which is the finding on `proof_delay_ms` below. In the third, a payload expired
before the clients had downloaded it, so the checker could not confirm the last 7 transfers. Two earlier trials did not finish, and led to the findings on a joined host and on the standby.

Chain files are shared only from 128 nodes and about 4,200 slots on. That ran at one slot a second, so **sharing was not tested on the unchanged program**.
Four trials used a build with chain files of 16 slots, 2 groups, a mapping of 400 kB, and a guiding state every 3 slots. The wall clock was not tested.

## Findings

| Trigger | Result | Repeats | Cause | State |
|---|---|---|---|---|
| One of two hosts gets SIGTERM, at a coding rate of 2/3 or 3/5. | It never hands over. | 2 of 2; not at 1/3 | The size of a move used W instead of K. | Fixed in dd3cf951 |
| A joined host starts again from the bundle with which it joined. | It exits, or joins as a further host. | 2 of 2; not with the current bundle | That bundle lacks its index. | Fixed in dd3cf951 |
| A host joins a run with unequal stakes. | One step moves 25 of 47 units of stake. | 2 of 2 | A count of validators was compared with a threshold of stake. | Fixed in 028874d3 |
| A standby takes over and is replaced. Then that coordinator and the hosts die, and the hosts start again. | The second takeover admits the hosts, and then waits forever. A plain `resume` continues the run. | 3 of 3; not without the first takeover | [Threads of the first takeover sent the old plan.](../bugs/failover/replaced-standby-keeps-sending-its-plan.md) | Fixed in b3418426; not repeated by this check |
| The coordinator is killed and resumed while most clocks are 2 s ahead. | **`proof_delay_ms` of one row is 2 s too high**, so `model_digest` differs from that of a virtual run. | 2 of 4, one of them on 4322ae1f; 0 of 2 without the kills | [The resumed recorder lacked the latest releases.](../bugs/resume-and-interruption/resume-loses-schedule-reader-state.md) | Fixed by the model of this check |
| The hosts of a finished run start again beside a standby. | The standby takes over, and writes a disturbed result into its own directory. | 2 of 3; the third hung as above | [Nothing tells it that the run has ended.](../bugs/failover/standby-takes-over-a-complete-run.md) | Fixed |

The findings on the coding rate and on stakes each combine two features that were built at the same time. Reading for uses of a changed threshold found both; no random trial did.

## Research figures

| Figure | Derived from | Result |
|---|---|---|
| Backlog, payload sizes and waiting transactions | A queue over the rows, at four rates | Equal in every row |
| Transaction latency, p50 and p99 | The same queue | 120 ms higher at the lowest rate, as if arrivals begin one bid lead before time 0. With that offset, at most 0.7% higher, which fits the upper edges of the histogram. |
| Growing penalty | The recurrence, over 53 no-ops | Equal |
| Payload deadline | The rows' percentiles of arrival | No contradiction, but no slot of the 400 became a no-op, so this check is weak |
| Tolerated failures | Q - H for four codes | Equal. With one shard each, H disks keep a payload and H - 1 lose it. |
| False acceptance | The hypergeometric share for 40 to 60 signers | The bound is equal. The measured 13.5, 5.6 and 21.3% are below the bounds of 14.6, 6.5 and 24.7%. |
| Outages of five proof systems | The binomial tail | 2.7 and 48.7% no-ops, against 3.1 ± 0.3 and 47.2 ± 0.9% |
| Correlated proving times | Order statistics of 100,000 draws | 29.3 and 26.3%, within the range for a budget of 880 to 895 ms |

## Changed fault tests

| Commit | Change | Verdict |
|---|---|---|
| 8dbf2f5c | While the simulation waits for progress, an exited host no longer skips a slot. | As strict. The limit and the phase of failures are unchanged. |
| 8dbf2f5c, d3adcceb | The timeline of `--lost-hosts` may start first, or adopt a generation. | Weaker, as the design allows. It needs a majority that the user has declared dead. |
| 8dbf2f5c, d3adcceb | A refusal may follow a failover that one voter accepted, or any planned move. | Weaker, as the design allows: the replay must be impossible too, and no file changes. It excused 2 of 22,000 elastic histories without a lost host. There a move turned a disturbed run into a refused one. |
| d3adcceb | A joined host that no log names counted as lost. | **Too wide**, because it applied although an answering host was no old copy. The narrower rule of 028874d3 passes seeds 0 to 22,000. |
| d3adcceb | A published slot is lost only if every member was restored, not every host. | Weaker, and right: only members confirm a slot. |
| d3adcceb | A planned move may discard an intact store, and waits for no lease if its host is fenced. | As strict for failures. A new check limits planned moves. |
| d3adcceb | A replay is required with up to two excluded hosts, instead of two without nodes. | Departures count too, so some elastic histories demand less. Others are unchanged. |
| d3adcceb | `resume` refuses 10 machines for 9 nodes, instead of 1 for 5 hosts. | Replaced by a feature, which has its own test |
| dd3cf951 | Most voters of a foreign generation with a joined member may continue it. | Weaker, as the design allows: the coordinator must be a resumed copy too. |
| dd3cf951 | Two tests of membership have a failover timeout of 60 or 10 s, instead of 5 s. | The timing changed, but no expectation is weaker. One test gained two kills. |
| 47563f20 | Unrecorded flushes are excused only on the wall clock. | Stricter for records that a client can read. The former open bug passes because its slot is now unpublished, and two new tests cover a published one. |
| 47563f20 | Pinned seeds run without clients. | As strict: they keep their histories. |
| f0f4478a | A fake host claims the latest slot. | As strict |
| fcca5c08 | A replay may start from a store with a damaged log. | Weaker, and right: the store must contain the checkpoint, and a restart from the disks still rejects it. |
| 244caf8c | Only a change of readiness syncs the journal before an answer. | Weaker as a unit test, which also drops the stream. The power cuts above, some directly after a streamed record, lost nothing. |
| 6f9ac007 | Shards are requested in batches. | As strict, with one more case |
| efacbdb7 | The preflight's limits are lower. | Stricter |
| 8147ee38 | Lost saves compare the times to save, instead of every column of unmarked rows. | Stricter in rows and weaker in columns. The median of slot 20 may be higher by any amount. |
| 36f60ac0 | `erase_chain_entries` waits for each finding before the next damage. | The damage and the expectation are the same. It no longer covers damage during a rebuild, which the trials above do. |
| 6cab70c4 | A test of a shortage damages the logs too, at slot 10 instead of 70. | As strict |
| 868efe71, aa84b0fe | A test waits for a row, and deletions are repeated. | As strict |

## Other changed checks

A model that wrote none of these changes judged them by reading alone.

| Commit | Change | Verdict |
|---|---|---|
| dd3cf951 | `has_foreign_majority` excuses the adoption of a foreign timeline. | As strict without a joined host, because it is then false. With one it is weaker, as the table above says. It needs foreign logs on the coordinator and on a strict majority of voters. |
| 67ca81d7 | The fuzzer compares a payload's arrival with the payload deadline. | As strict without that key: both checks use the observation deadline as before. The key is drawn for a quarter of the undemanding cases, so the same seed can now give another scenario. |
| b9a816da | The fuzzer bounds a quorum by its smallest and its largest number of members. | As strict for equal stakes, where both are N - N/3 and the limits of faults are unchanged. For unequal stakes, a count between the two passes either way. Faults are drawn as if they hit the largest validators, so they seldom reach the limit of stake. |
| 67ca81d7, ee81eefe | A late view of the cluster model misses the payload deadline in even slots, and has a late second proof in odd ones. | The same views are late, so the properties are as strict. A proof that is late by a nanosecond now occurs only in odd slots. No case of this model has the default of one system without a payload deadline. |
