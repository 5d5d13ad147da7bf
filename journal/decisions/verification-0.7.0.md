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

## Not done

The studies and the figures of `performance.md` were not measured again, apart from [two runs](time-breakdown-0.7.0.md). No alternating runs against 0.6.0 give the cost of the fixes together. The fuzzer ran a few thousand new seeds, and its draws are not wider.
