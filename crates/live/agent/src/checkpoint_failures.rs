//! Reports checkpoints that keep failing. A single failure is normal, as when a node or a host ends meanwhile.

use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;

const WARNING_FAILURE_COUNT: u32 = 3;

/// Counts the consecutive checkpoints of which one process could not store its part.
#[derive(Default)]
pub struct CheckpointFailures(AtomicU32);

impl CheckpointFailures {
    /// Prints one warning for each series of failures. `owner` names this process.
    pub fn report_result<T>(&self, owner: &str, result: &Result<T>) {
        if let Some(error) = self.count_result(result) {
            slotsim_console::eprintln!(
                "warning: {owner} could not store {WARNING_FAILURE_COUNT} checkpoints in a row, so a failure causes a longer \
                 replay: {error:#}"
            );
        }
    }

    /// Returns the error of `result` if it needs a warning.
    fn count_result<'a, T>(&self, result: &'a Result<T>) -> Option<&'a anyhow::Error> {
        let Err(error) = result else {
            self.0.store(0, Ordering::Relaxed);
            return None;
        };
        (self.0.fetch_add(1, Ordering::Relaxed) + 1 == WARNING_FAILURE_COUNT).then_some(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_series_of_three_or_more_failures_has_one_warning() {
        let failures = CheckpointFailures::default();
        for (failure_count, expected) in [(2, 0), (2, 0), (7, 1), (3, 1)] {
            let has_warning = |_: &u32| failures.count_result::<()>(&Err(anyhow::anyhow!("failed"))).is_some();
            assert_eq!((0..failure_count).filter(has_warning).count(), expected);
            assert!(failures.count_result(&Ok(())).is_none());
        }
    }
}
