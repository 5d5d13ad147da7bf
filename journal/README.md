# Journal

The journal records what was tried, with its numbers and its wrong guesses. An entry describes the code of its own day, so
its paths and names can be out of date. The [manual](../README.md#documentation) describes today's product.

[decisions/](decisions/) has one entry for each design decision. `bugs/` has one entry for each bug, sorted by cause. An entry whose
name starts with `lead` records a suspicion and how it was followed up.

| Directory | The cause lay in |
|---|---|
| [bugs/client-history/](bugs/client-history/) | The recorder and the checker of client histories |
| [bugs/clocks/](bugs/clocks/) | Clock offsets and steps |
| [bugs/data-files/](bugs/data-files/) | The reading of workloads and latency matrices |
| [bugs/downloads-and-api/](bugs/downloads-and-api/) | The HTTP API and the retrieval of payloads |
| [bugs/engine-differences/](bugs/engine-differences/) | Models that differed between the two engines |
| [bugs/failover/](bugs/failover/) | The reaction to a lost host or coordinator |
| [bugs/figures/](bugs/figures/) | The derivation of columns, metrics and labels |
| [bugs/gossip-and-links/](bugs/gossip-and-links/) | Gossip and the link model |
| [bugs/marked-slots/](bugs/marked-slots/) | The prediction of the slots that an unplanned failure has changed |
| [bugs/preflight/](bugs/preflight/) | The estimates of memory, disk space and other limits |
| [bugs/protocol/](bugs/protocol/) | The rules of validators and builders |
| [bugs/report/](bugs/report/) | `report.html` and the live page |
| [bugs/restored-copies/](bugs/restored-copies/) | The recognition of old or foreign copies of a directory |
| [bugs/resume-and-interruption/](bugs/resume-and-interruption/) | Signals, `resume` and upgrades |
| [bugs/scenarios-and-faults/](bugs/scenarios-and-faults/) | Settings, selectors and injected faults |
| [bugs/storage/](bugs/storage/) | The nodes' stores and the durability of results |
| [bugs/sweeps-and-searches/](bugs/sweeps-and-searches/) | Sweeps and searches |
| [bugs/tests/](bugs/tests/) | The tests, the fuzzer and the manual |
| [bugs/transfers/](bugs/transfers/) | Clients' transfers and the builders' pools |
| [bugs/verdicts/](bugs/verdicts/) | The checker of the five promises |
