# Journal

The journal records what was tried, with its numbers and its wrong guesses. An entry describes the code of its own day, so
its paths and names can be out of date. The [manual](../README.md#documentation) describes today's product.

## Decisions

### The protocol

- [Additions to the protocol](decisions/protocol-rules.md)
- [A pure crate for the rules, and its model check](decisions/specification.md)
- [Strategies and baselines](decisions/strategies.md)
- [View-merge within the delay bound](decisions/view-merge-delay.md)
- [Honest blocks inside the delay bound](decisions/honest-blocks.md)
- [Observations on demand](decisions/observations.md)
- [Broadcast and aggregation of small messages](decisions/aggregation.md)
- [Absent proposers](decisions/absent-proposers.md)
- [Fewer flushes](decisions/flushes.md)
- [Timers and clock steps](decisions/clock-steps.md)
- [Types for the clocks](decisions/time-types.md)
- [Unequal stake](decisions/stake.md)
- [Proofs of k of n systems](decisions/proof-systems.md)
- [Retries when a round trip exceeds `relay_timeout`](decisions/retries-under-delay.md)

### Payloads and the network

- [Payload gossip](decisions/gossip.md)
- [`whole` against more published runs](decisions/whole-gossip.md)
- [An overload that only matters under attack](decisions/gossip-overload.md)
- [Link model](decisions/link-model.md)
- [Connections](decisions/connections.md)
- [Calibrating the link model against kernel TCP](decisions/real-network.md)
- [The custody count and false acceptance](decisions/custody-count.md)
- [Shard relays](decisions/shard-relays.md)
- [One scheduler for a node's shard requests](decisions/shard-scheduler.md)
- [Shard repair](decisions/repair.md)
- [Keeping the state recoverable under custody retention](decisions/retention.md)
- [Snapshots on slow links, and without retention](decisions/snapshot-downloads.md)
- [Baselines that follow their sources](decisions/baselines.md)

### Cryptography

- [Cryptography, coding and execution](decisions/cryptography-and-coding.md)
- [Memory and time of Reed-Solomon coding](decisions/erasure-coding.md)
- [Pairings in AVX-512 IFMA](decisions/pairing.md)
- [Verification hints](decisions/verification-hints.md)

### Scenarios, faults and economics

- [One time scale](decisions/time-scale.md)
- [Data files](decisions/data-files.md)
- [One file for each kind of fault](decisions/fault-kinds.md)
- [Faults and overrides that cost only when they apply](decisions/fault-schedule.md)
- [Byzantine wrappers](decisions/byzantine-wrappers.md)
- [Faults that did not do what they said](decisions/attack-targets.md)
- [Coalitions](decisions/coalitions.md)
- [Economics](decisions/economics.md)
- [Pilot runs that calibrate the bids](decisions/pilot-runs.md)
- [Blocks that fit the deadline](decisions/fit-deadline.md)
- [A backlog and a growing penalty need totals along the chain](decisions/chain-totals.md)
- [Controls of the noise between seeds](decisions/noise-controls.md)

### The checker and the results

- [The checker and its evidence](decisions/checker.md)
- [One checker for each promise](decisions/checker-per-promise.md)
- [The checker reads file by file, and on several threads](decisions/parallel-checker.md)
- [Verdicts that follow what happened](decisions/verdicts.md)
- [Verdicts that do not depend on the checker's lag](decisions/late-audits.md)
- [The check across replays](decisions/check-across-replays.md)
- [Labels that agree with their own figures](decisions/labels.md)
- [Marked slots, and restarts at an earlier time](decisions/marked-slots.md)
- [Arrivals by node](decisions/arrivals.md)
- [Reporters reduce, and one checker judges on a ledger](decisions/split-checker.md)

### Sweeps, reports and inspection

- [Sweeps, the report and the studies](decisions/report.md)
- [Legible sweeps, and a view that survives](decisions/report-interaction.md)
- [Confidence intervals of rates](decisions/intervals.md)
- [Paired differences in sweeps](decisions/paired-differences.md)
- [Keeping only the summary of a run](decisions/keep-summary.md)
- [Searching for a limit](decisions/search.md)
- [Explaining a slot](decisions/explain.md)
- [Checkpoints and forks](decisions/checkpoints-and-forks.md)
- [Closed terminals and Ctrl-Z](decisions/terminal.md)
- [Sweeps that grow](decisions/growing-sweeps.md)
- [Sweeps and searches that lose or skip no work](decisions/interrupted-studies.md)
- [The filters of the report's tables](decisions/table-filters.md)

### The virtual engine

- [One machine model, and exact order on the live engine](decisions/machine-model.md)
- [Virtual engine: design and speed](decisions/virtual-engine.md)
- [Virtual engine: speed with the TCP model](decisions/virtual-engine-speed.md)
- [Virtual engine: 10,000 validators and long runs](decisions/virtual-engine-scale.md)
- [Virtual engine: 100,000 validators, flat memory and the cost of CUBIC](decisions/virtual-engine-size.md)
- [Virtual engine: a window for each node](decisions/virtual-engine-windows.md)
- [Virtual engine: CPU time, memory and CUBIC in 0.6.0](decisions/virtual-engine-cpu-time.md)
- [Virtual engine: segments of slots in parallel](decisions/parallel-segments.md)

### The live engine

- [The protocol clock](decisions/protocol-clock.md)
- [The guided schedule](decisions/guided-schedule.md)
- [The switch, and its rounds between hosts](decisions/switch.md)
- [Transport and event loop of the live node](decisions/transport.md)
- [Bulk data in a shared mapping](decisions/shared-mapping.md)
- [Nodes are forked from a template](decisions/node-template.md)
- [The wall clock is monotonic, and attributes no failure to slots](decisions/wall-clock-rules.md)
- [Clients outside the model](decisions/input-log.md)
- [Payload downloads](decisions/downloads.md)
- [Preflight: memory, address space and advice](decisions/preflight.md)
- [The live engine on one machine](decisions/one-machine.md)
- [Host delay and CPU time of the live cluster](decisions/live-performance.md)
- [Where the CPU time of a guided slot goes](decisions/cpu-time-of-a-slot.md)
- [A segment's nodes verify signatures in batches](decisions/deferred-signatures.md)
- [A live run in segments: the queue and the coordinator](decisions/live-segments.md)
- [The planner and the canonical state](decisions/planner.md)
- [Segments at full size: where the time goes](decisions/segments-at-full-size.md)
- [A live cluster starts from a state, and trusts no file](decisions/start-from-a-state.md)

### Storage

- [Storage](decisions/storage.md)
- [The host journal](decisions/host-journal.md)
- [Stores that can be rewound](decisions/rewindable-stores.md)
- [Rebuilding stores outside the model](decisions/rebuilding-stores.md)
- [The disk that no retention frees](decisions/disk-use.md)
- [What the stores cost a slot, and the disk of the full run](decisions/cost-of-storage.md)
- [Regenerating shards from the chain](decisions/regeneration.md)

### Several hosts and recovery

- [Several machines, and the soak runs](decisions/multi-host.md)
- [The protocol clock on several hosts](decisions/multi-host-clock.md)
- [Resuming a run whose hosts have all stopped](decisions/multi-host-resume.md)
- [The guided schedule on real machines](decisions/many-machines.md)
- [The first attempt at the full live run](decisions/full-live-run.md)
- [The channel between hosts](decisions/host-channel.md)
- [Hosts that join, leave or are slow](decisions/changing-hosts.md)
- [Unplanned failures](decisions/unplanned-failures.md)
- [One state machine decides every recovery](decisions/supervisor.md)
- [The coordinator, the agents and `resume` only drive the supervisor](decisions/drivers-of-the-supervisor.md)
- [When the supervisor replays, restarts or stops](decisions/replay-decisions.md)
- [A host's checkpoints, and how its agent carries out a replay](decisions/live-checkpoints.md)
- [Saving and replaying a live node](decisions/live-node-replay.md)
- [A snapshot replaces the old entries of the replicated log](decisions/log-compaction.md)
- [When a client may see a saved slot](decisions/publication-of-saved-slots.md)
- [What shows a restore of most voters](decisions/restores-of-most-voters.md)

### Tests and independent checks

- [Fuzzing](decisions/fuzzing.md)
- [Wider draws of the fuzzer](decisions/wider-fuzz-draws.md)
- [Trials of unplanned failures](decisions/failure-trials.md)
- [Comparing results with theory](decisions/theory-tests.md)
- [The independent promise check](decisions/promise-audit.md)
- [An independent check of the guided schedule and of changing hosts](decisions/check-of-guided-schedule.md)
- [An independent check of the supervisor and of the replaced fault tests](decisions/verification-of-the-supervisor.md)
- [An independent test of recovery by replay](decisions/verification-of-replay.md)
- [The tests that recovery by replay replaced](decisions/replaced-tests-of-replay.md)
- [Checks that were loosened after a failing run](decisions/loosened-checks.md)
- [Do the tests of 0.6.0's fixes fail without them?](decisions/tests-without-their-fixes.md)
- [Which known issues are limits or findings](decisions/limits-and-findings.md)
- [The duration of CI](decisions/ci-duration.md)
- [Tests hold the clock](decisions/clock-hold.md)
- [The time of the first build](decisions/build-time.md)
- [Verification of the corrected figures](decisions/verification-of-right-results.md)
- [Verification of segments and regeneration](decisions/verification-of-segments.md)

### Releases

- [The bugs of the unreleased work after 0.4.0](decisions/unreleased-fixes.md)
- [The speed of 0.4.0 and 0.5.0](decisions/speed-0.5.0.md)
- [The speed targets of 0.6.0](decisions/speed-0.6.0.md)
- [The manual's figures for 0.5.0](decisions/figures-0.5.0.md)
- [Runs at full size on 0.5.0](decisions/verification-0.5.0.md)
- [The studies' figures for 0.6.0](decisions/figures-0.6.0.md)
- [Checking the research features, and rerunning the studies](decisions/research-figures.md)
- [The studies' figures for 0.7.0](decisions/studies-0.7.0.md)
- [Checks of version 0.6.0 as a whole](decisions/verification-0.6.0.md)
- [A manual of 33,000 words](decisions/manual.md)
- [The open leads of 0.6.0, and their verdicts](decisions/open-leads-0.7.0.md)
- [Verdicts on five leads about several hosts](decisions/failover-leads.md)
- [Checks of version 0.7.0 as a whole](decisions/verification-0.7.0.md)
- [Where the time goes in 0.7.0](decisions/time-breakdown-0.7.0.md)

## Bugs

Each bug has one entry, in the directory of its cause. Each directory has an index. An entry whose name starts with `lead` records a
suspicion and how it was followed up.

| Directory | The cause lay in |
|---|---|
| [bugs/client-history/](bugs/client-history/README.md) | The recorder and the checker of client histories |
| [bugs/clocks/](bugs/clocks/README.md) | Clock offsets and steps |
| [bugs/data-files/](bugs/data-files/README.md) | The reading of workloads and latency matrices |
| [bugs/downloads-and-api/](bugs/downloads-and-api/README.md) | The HTTP API and the retrieval of payloads |
| [bugs/engine-differences/](bugs/engine-differences/README.md) | Models that differed between the two engines |
| [bugs/failover/](bugs/failover/README.md) | The reaction to a lost host or coordinator |
| [bugs/figures/](bugs/figures/README.md) | The derivation of columns, metrics and labels |
| [bugs/gossip-and-links/](bugs/gossip-and-links/README.md) | Gossip and the link model |
| [bugs/marked-slots/](bugs/marked-slots/README.md) | The prediction of the slots that an unplanned failure has changed |
| [bugs/preflight/](bugs/preflight/README.md) | The estimates of memory, disk space and other limits |
| [bugs/protocol/](bugs/protocol/README.md) | The rules of validators and builders |
| [bugs/report/](bugs/report/README.md) | `report.html` and the live page |
| [bugs/restored-copies/](bugs/restored-copies/README.md) | The recognition of old or foreign copies of a directory |
| [bugs/resume-and-interruption/](bugs/resume-and-interruption/README.md) | Signals, `resume` and upgrades |
| [bugs/scenarios-and-faults/](bugs/scenarios-and-faults/README.md) | Settings, selectors and injected faults |
| [bugs/storage/](bugs/storage/README.md) | The nodes' stores and the durability of results |
| [bugs/sweeps-and-searches/](bugs/sweeps-and-searches/README.md) | Sweeps and searches |
| [bugs/tests/](bugs/tests/README.md) | The tests, the fuzzer and the manual |
| [bugs/transfers/](bugs/transfers/README.md) | Clients' transfers and the builders' pools |
| [bugs/verdicts/](bugs/verdicts/README.md) | The checker of the five promises |
