//! The files of a run's setup, through a descriptor of its directory.

use anyhow::Result;
use slotsim_control::layout::Layout;
use slotsim_results::RunDirectory;

use crate::options::StartError;

/// Calls `access_files` with a layout that never names the files of another run, which may take the path of `directory`
/// while this process is suspended. The paths in its error become those of `directory`.
pub fn with_pinned_layout<T>(directory: &RunDirectory, access_files: impl FnOnce(&Layout) -> Result<T>) -> Result<T> {
    let pinned_directory = directory.get_identity().pin_directory()?;
    let layout = Layout::new(directory.get_path())?.to_pinned_layout(&pinned_directory);
    access_files(&layout).map_err(|error| match error.is::<StartError>() {
        true => StartError(layout.expand_paths(&format!("{error:#}"))).into(),
        false => layout.expand_error(error),
    })
}
