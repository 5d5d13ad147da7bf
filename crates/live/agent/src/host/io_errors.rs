//! Tells an I/O error, which may end and says nothing about the data, from data that is absent or invalid.

use std::io::{self, ErrorKind};

use anyhow::Result;
use backon::BlockingRetryable;
use slotsim_control::layout::is_caused_by_full_disk;
use slotsim_store::StoreError;

use crate::audit::READ_RETRIES;

/// Returns whether a file operation has caused `error`, and not the contents of a file.
pub fn is_io_error(error: &anyhow::Error) -> bool {
    let is_system_error = |it: &io::Error| !matches!(it.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof);
    error.chain().any(|cause| {
        cause.downcast_ref().is_some_and(is_system_error) || matches!(cause.downcast_ref(), Some(StoreError::Io { .. }))
    })
}

/// Repeats the idempotent `operation` for [`READ_RETRIES`] while it fails with an I/O error. A write has already
/// waited for a full disk.
pub fn retry_io_errors<T>(operation: impl FnMut() -> Result<T>) -> Result<T> {
    let is_disk_full = |error: &anyhow::Error| {
        is_caused_by_full_disk(error)
            || matches!(error.downcast_ref(), Some(StoreError::Io { cause, .. }) if slotsim_files::is_disk_full(cause))
    };
    operation.retry(READ_RETRIES).when(|error| is_io_error(error) && !is_disk_full(error)).call()
}

/// Returns `None` in place of an error that is no I/O error.
pub fn discard_invalid_data<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if !is_io_error(&error) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_io_error_is_retried_and_only_invalid_data_is_discarded() {
        for (kind, expected) in [(ErrorKind::StaleNetworkFileHandle, Some(7)), (ErrorKind::InvalidData, None)] {
            let mut results =
                [Err(anyhow::Error::new(io::Error::from(kind)).context("cannot read")), Ok(7)].into_iter();
            assert_eq!(discard_invalid_data(retry_io_errors(|| results.next().unwrap())).unwrap(), expected);
        }
        discard_invalid_data::<()>(Err(io::Error::from(ErrorKind::OutOfMemory).into())).unwrap_err();
    }
}
