//! Compares the results of seeded runs with values that follow from the manual and from probability theory.

mod bids;
mod delays;
mod economics;
mod faults;
mod fitted_blocks;
mod intervals;
mod noops;
mod payload_deadline;
mod penalties;
mod proof_systems;
mod scenarios;
mod stakes;
mod statistics;
mod transactions;
mod workload;
