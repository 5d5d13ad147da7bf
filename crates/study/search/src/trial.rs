//! What a search algorithm requests from the engine.

use anyhow::Result;
use serde::Serialize;
use slotsim_sweep::Sample;
use std::ops::Range;

/// The index of a value of each varied key.
pub type Point = Vec<usize>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    Minimize,
    Maximize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Chooses points. Its runs enter no reported interval.
    Exploration,
    Confirmation,
}

impl Phase {
    pub fn get_name(self) -> &'static str {
        match self {
            Phase::Exploration => "exploration",
            Phase::Confirmation => "confirmation",
        }
    }
}

/// One run of each point with each seed.
#[derive(Clone, Debug)]
pub struct Trials {
    pub phase: Phase,
    pub points: Vec<Point>,
    pub slot_count: u64,
    /// They are added to the scenario's seed.
    pub seed_offsets: Range<u64>,
}

pub trait Evaluator {
    /// Returns the samples of each point. A run in which the metric has no value gives no sample.
    fn run_trials(&mut self, trials: Trials) -> Result<Vec<Vec<Sample>>>;

    /// Returns whether a full run of `point` has been incomplete. The samples of its earlier runs then do not count.
    fn has_incomplete_run(&self, _point: &[usize]) -> bool {
        false
    }
}
