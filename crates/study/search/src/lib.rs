//! Searches for the limit of one setting, or for the extreme of a metric, with virtual runs.
//!
//! [`find_limit`] and [`find_extreme`] choose trials, and an [`Evaluator`] runs them. Both first explore, and then
//! measure what they found on new seeds, so that the choice does not bias the reported interval. [`Search`] connects
//! them to the engine and to the files. `docs/guides/search.md` describes the command.

#![forbid(unsafe_code)]

mod constraint;
mod directory;
mod evaluator;
mod extreme;
mod goal;
mod limit;
mod range;
mod search;
mod space;
mod text;
mod trial;

pub use constraint::{Constraint, Verdict};
pub use directory::SearchDirectory;
pub use evaluator::{ExecutionOptions, Progress};
pub use extreme::{ExtremePlan, find_extreme};
pub use goal::Goal;
pub use limit::{LimitPlan, find_limit};
pub use range::Variable;
pub use search::{Search, SearchOptions};
pub use trial::{Direction, Evaluator, Phase, Trials};
