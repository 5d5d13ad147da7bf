//! Ends the retries of a background job whose result is no longer needed.

use std::sync::{Arc, Weak};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Dropping it cancels its tokens.
#[derive(Default)]
pub struct CancellationGuard(Arc<()>);

#[derive(Clone)]
pub struct CancellationToken(Weak<()>);

impl CancellationGuard {
    pub fn create_token(&self) -> CancellationToken {
        CancellationToken(Arc::downgrade(&self.0))
    }
}

impl CancellationToken {
    pub fn is_cancelled(&self) -> bool {
        self.0.strong_count() == 0
    }

    /// Repeats `operation` until it succeeds. After the cancellation it returns the last error.
    pub fn retry_operation<T>(&self, mut operation: impl FnMut() -> Result<T>) -> Result<T> {
        loop {
            match operation() {
                Err(_) if !self.is_cancelled() => sleep(RETRY_INTERVAL),
                result => return result,
            }
        }
    }
}
