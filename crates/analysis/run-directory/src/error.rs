//! Errors of reading and writing a run directory.

use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("output directory {} is not empty; choose another --output, because a run is never overwritten", .0.display())]
    OutputNotEmpty(PathBuf),
    #[error("{} is not a run directory: it has no manifest.json; a sweep keeps its runs under runs/", .0.display())]
    NotARun(PathBuf),
    #[error("{} has only its summary, because of --keep summary; `slotsim run` with its scenario.toml repeats the run", .0.display())]
    Reduced(PathBuf),
    #[error("{} has format version {found}, but this program reads versions up to {expected}", path.display())]
    UnsupportedVersion { path: PathBuf, found: u32, expected: u32 },
    #[error("{} was recorded with other protocol parameters or another slot count", .0.display())]
    ConfigMismatch(PathBuf),
    #[error("{} was changed, and the inputs of a run cannot change: {difference}; undo the edit", path.display())]
    ChangedInput { path: PathBuf, difference: String },
    #[error("{} is in use by another slotsim process", .0.display())]
    InUse(PathBuf),
    #[error("the run directory {} was moved, deleted or replaced; this run writes no further results there", .0.display())]
    DirectoryReplaced(PathBuf),
    #[error("cannot lock {}: {cause}; choose a directory on a file system that supports flock", path.display())]
    Lock { path: PathBuf, cause: std::io::Error },
    #[error("this build has only the virtual engine; the live engine needs Linux and the Cargo feature `live`")]
    LiveEngineUnavailable,
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<dyn std::error::Error + Send + Sync> },
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Attaches the path of the affected file to an error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<Box<dyn std::error::Error + Send + Sync>>> WithPath<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::File { path: path.to_owned(), cause: cause.into() })
    }
}
