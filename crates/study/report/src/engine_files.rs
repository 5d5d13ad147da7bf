//! What a report needs from the files that only a run's engine can read.

use anyhow::Result;
use slotsim_results::RunDirectory;
use slotsim_types::Backend;
use std::sync::Arc;

/// Reads the engine's files of a run that has no summary yet.
pub trait EngineFiles: Sync {
    /// Returns the backend that verifies the recording in `directory`.
    fn create_backend(&self, directory: &RunDirectory) -> Result<Arc<dyn Backend>>;

    /// Returns the name of the live engine's clock, or `None` if the run has none.
    fn read_clock_name(&self, directory: &RunDirectory) -> Result<Option<String>>;
}
