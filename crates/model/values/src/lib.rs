//! The value types of a scenario's settings: quantities with units, distributions and selections of nodes.
//!
//! Each type parses, prints and validates itself. `docs/reference/scenarios.md` describes their syntax.

#![forbid(unsafe_code)]

pub mod coding_rate;
pub mod distribution;
pub mod error;
pub mod selection;
pub mod stake;
pub mod tree;
pub mod units;
