# Checks of version 0.7.0 as a whole

## Independent tests

Three independent tests of 0.6.0, by models, found 15 further bugs. Five more then read the fixes and tried to break them on the real programs, and found 19. A fix had caused or worsened twelve of those.
Eleven of the twelve are fixed, and [one is open](../bugs/storage/hosts-checkpoint-rereads-spare-shards.md). A second reading of [the open leads](open-leads-0.7.0.md) reproduced four more bugs.

The fixes of those last finds have had no independent test. Neither has the early query for stripes.

The same tests read the existing tests that the fixes had changed, except some of the supervisor's scenarios. They found none that was weakened to pass. `impairments.rs` no longer asserts the number of timely validators while nobody forwards.

## The finders' scripts

They ran once on a development build of 91c57a7b, which precedes the last fixes of hung nodes, of the stop, of `whole` gossip and of replaced run directories.

| Scripts | Pass | Other |
|---|---|---|
| The 100 open bugs of 0.6.0 | 99 | [`lead-refused-resume-changes-logs`](../bugs/resume-and-interruption/lead-refused-resume-changes-logs.md) still shows its bug. |
| The 139 bugs of earlier versions | 137 | Two did not run: one needs `polars`, and one a build of 0.3.0. |

Six of them first gave an error of their harness, and passed when they were repeated. Four had lacked the source tree or the network, and two had missed their moment.

## Mutants

The fixes moved or duplicated the code of three mutants, and hid three others behind a new rule. Those three have a new test, case or history, and each mutant still removes its rule.

## Not done at that time

The studies and the figures of `performance.md` were not measured again, apart from [two runs](time-breakdown-0.7.0.md). No alternating runs against 0.6.0 give the cost of the fixes together. The fuzzer ran a few thousand new seeds, and its draws are not wider.

## The last checks

| Check | Commit | Result |
|---|---|---|
| All 239 scripts of the finders, once each | a5066292 | 238 pass. `clients-parallel-downloads` gave an error of its harness, because its downloads met [the run's end](../bugs/downloads-and-api/clients-parallel-downloads.md). |
| 53,000 new virtual seeds | 9b6c05d7 and fdae8dea | 12 fail, each with a lost honest block and none with a violation. Two pass since, and the README lists the causes of the others. One further batch met [a slow seed](../bugs/protocol/many-small-aggregates-slow-virtual-run.md). |
| Recorded clients under overlapping failures, by an independent test | 9b6c05d7 | 46 trials, four of them with 1,000 validators on four hosts, had no lost transfer, changed record or wrong bytes. |
| Finished, interrupted and killed runs of 0.6.0 on one to four hosts | 9b6c05d7 | All 46 cases open or resume. |
| `standard`, live, with 5,000 slots, a retention of 1,000, 20 clients and three killed nodes | a5066292 | It exits with 0, and has the virtual run's `model_digest`. |
| Three alternating runs against 0.6.0 | a5066292 | [No cost is measurable](../../docs/reference/performance.md) in `standard` on either engine. |

The live run stayed inside the preflight's estimates, in samples every 20 s. It used 4.6 of 6.5 GB of anonymous and shared memory, 8.2 of 11.3 GB of disk, 3,317 of 3,768 threads, and 1,089 of 1,296 descriptors in one process.
The history of its clients had no violation in 674,957 operations, but was incomplete for availability and recovery, because its final audit had not ended when the run did.

The goal of 100,000 virtual and 300 live seeds without a failure was not reached.
