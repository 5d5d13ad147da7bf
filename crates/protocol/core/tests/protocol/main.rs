//! The rules of `docs/concepts/protocol.md`, on small in-memory clusters.

mod adversary;
mod aggregation;
mod clocks;
mod coding;
mod custody;
mod durability;
mod forwarding;
mod fuzz_regressions;
mod hints;
mod observations;
mod outcomes;
mod overdue_retrievals;
mod proposers;
mod recovery;
mod repair;
mod retention;
mod retrievals;
mod shard_relays;
mod shard_scheduler;
mod slow_disk;
mod stalls;
mod successors;
mod support;
