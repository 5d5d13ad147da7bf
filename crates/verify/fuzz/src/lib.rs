//! Draws scenarios from seeds, runs them on the virtual engine, and checks the five promises and progress. It
//! also compares the two engines.
//!
//! A *case* is the text of an ordinary scenario file. Comments that start with `#fuzz` state in which slots it must make
//! progress, so a stored case does not depend on the generator. `docs/internals/fuzzing.md` describes both.

#![forbid(unsafe_code)]

mod case;
mod check;
mod consistency;
mod engines;
mod generator;
mod honest_blocks;
mod other_strategy;
mod process_kills;
mod reload;
mod reports;
mod requirement;
mod segments;
mod shrink;
mod takeovers;
mod transfers;
mod weaker_rules;

pub use case::{check_case, check_results};
pub use check::{Failure, check_completeness};
pub use consistency::find_contradiction;
pub use engines::{compare_engines, find_row_difference};
pub use generator::generate_case;
pub use process_kills::{is_process_of_run, list_processes};
pub use reports::{MergeOutcome, MergePlan, find_merge_difference, merge_reports};
pub use segments::{find_count_difference, find_sequential_difference};
pub use shrink::shrink_case;
