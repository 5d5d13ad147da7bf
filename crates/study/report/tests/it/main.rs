//! The integration tests of this crate, which share one binary.

mod connections;
mod report;

use slotsim_results::RunDirectory;
use std::sync::Arc;

struct VirtualFiles;

impl slotsim_report::EngineFiles for VirtualFiles {
    fn create_backend(&self, directory: &RunDirectory) -> anyhow::Result<Arc<dyn slotsim_types::Backend>> {
        Ok(slotsim_virtual::create_run_backend(directory)?)
    }

    fn read_clock_name(&self, _: &RunDirectory) -> anyhow::Result<Option<String>> {
        Ok(None)
    }
}
