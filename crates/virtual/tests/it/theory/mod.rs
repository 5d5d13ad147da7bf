//! Compares the results of seeded runs with values that follow from the manual and from probability theory.

mod bids;
mod builder_faults;
mod builder_links;
mod delays;
mod economics;
mod faults;
mod fitted_blocks;
mod intervals;
mod invariance;
mod noops;
mod payload_deadline;
mod penalties;
mod proof_systems;
mod rational;
mod scenarios;
mod stakes;
mod statistics;
mod throughput;
mod transactions;
mod workload;
