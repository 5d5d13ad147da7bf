//! Why a virtual run cannot start or finish.

use std::path::PathBuf;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Results(#[from] slotsim_results::Error),
    #[error(transparent)]
    Scenario(#[from] slotsim_scenario::ScenarioError),
    #[error(transparent)]
    InputLog(#[from] slotsim_input_log::InputLogError),
    #[error("cannot load a checkpoint: {0}")]
    Load(#[from] slotsim_state::LoadError),
    #[error("cannot replace or remove {}: {source}", .path.display())]
    File { path: PathBuf, source: std::io::Error },
    #[error("cannot set up the nodes: {0}")]
    Setup(String),
    #[error(
        "the run needs about {:.1} GB of memory, and this host has {:.1} GB; {remedy}",
        *.needed_bytes as f64 / 1e9,
        *.total_bytes as f64 / 1e9
    )]
    Memory { needed_bytes: u64, total_bytes: u64, remedy: &'static str },
    #[error("interrupted during the pilot runs that calibrate the bids")]
    Interrupted,
    #[error("cannot resume {}: the run is already complete", .0.display())]
    AlreadyComplete(PathBuf),
    #[error(
        "cannot resume {}: slot {slot} replays differently from slots.csv, which this build recorded, so the run's files \
         have changed; resume has modified none of them. Start again with: slotsim run {} --engine virtual",
        .path.display(),
        .path.join(slotsim_results::SCENARIO_FILE).display()
    )]
    ReplayMismatch { path: PathBuf, slot: u64 },
}
