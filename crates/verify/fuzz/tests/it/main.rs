//! The integration tests of this crate, which share one binary.

mod backup_relays;
mod consistency;
mod draws;
mod fixed_bugs;
mod forks;
mod fuzz;
mod limits;
mod open_bugs;
mod reports;
