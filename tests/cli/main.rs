//! End-to-end tests of the `slotsim` binary.
//!
//! Live clusters run one at a time. A loaded machine may lose slots and invalidate timing, so no test asserts on speed
//! or on a particular slot being proven, and tests wait for conditions rather than for durations.

mod check;
mod cluster;
mod compatibility;
mod faults;
mod host_interruption;
mod hosts;
mod input;
mod interruption;
mod locking;
mod repair;
mod retention;
mod run;
mod sweep;
