//! The values of scenario settings, with their syntax and their errors. Scenarios and faults share them.

#![forbid(unsafe_code)]

pub mod coding_rate;
pub mod distribution;
pub mod error;
pub mod selection;
pub mod tree;
pub mod units;
