//! Errors of the log's file.

use std::{
    io,
    path::{Path, PathBuf},
};

#[derive(Debug, thiserror::Error)]
#[error("cannot use the input log {}: {cause}", path.display())]
pub struct InputLogError {
    pub path: PathBuf,
    pub cause: io::Error,
}

impl InputLogError {
    pub(crate) fn new(path: &Path, cause: io::Error) -> InputLogError {
        InputLogError { path: path.to_owned(), cause }
    }
}
