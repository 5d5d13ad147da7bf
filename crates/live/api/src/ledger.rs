//! What a builder's API knows of accounts and transfers.

use crate::error::{ApiError, ApiResult, ErrorCode};
use slotsim_types::{MILLISECOND, Nanos, SECOND, SharedTransferPool, Slot, Snapshot, Status};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

const MAX_TRANSFERS_PER_SECOND: usize = 500;
/// The run's clock waits if it advances by less than `STALL_RUN_TIME` in `STALL_WALL_TIME`.
const STALL_RUN_TIME: Nanos = 10 * MILLISECOND;
/// A client at the full rate has sent `MAX_TRANSFERS_PER_STALL` transfers after this time.
const STALL_WALL_TIME: Duration =
    Duration::from_millis((1000 * MAX_TRANSFERS_PER_STALL / MAX_TRANSFERS_PER_SECOND) as u64);
const MAX_TRANSFERS_PER_STALL: usize = 50;

/// The state that clients may see, and the builder's pending transfers.
#[derive(Default)]
pub(crate) struct Ledger {
    status: Status,
    /// The tip when the node caught up. An older state may precede one that clients saw before a restart (R3).
    min_state_slot: Slot,
    saved_state: Option<Snapshot>,
    /// A state that includes a slot which is not saved yet.
    next_state: Option<Snapshot>,
    pub pool: SharedTransferPool,
    /// The times of the latest accepted submissions on the wall clock and on the run's, the most recent first.
    submissions: VecDeque<(Instant, Nanos)>,
}

impl Ledger {
    pub fn update_status(&mut self, status: Status) {
        if !self.status.is_caught_up {
            self.min_state_slot =
                if status.saved_slot == Slot::GENESIS { Slot::GENESIS } else { status.saved_slot + 1 };
        }
        self.status = status;
        self.promote_state();
    }

    pub fn update_state(&mut self, snapshot: Snapshot) {
        self.next_state = Some(snapshot);
        self.promote_state();
    }

    fn promote_state(&mut self) {
        if let Some(snapshot) = self.next_state.take_if(|snapshot| snapshot.slot - 1 <= self.status.saved_slot) {
            self.saved_state = Some(snapshot);
        }
    }

    /// Returns `None` while the node or its state is behind.
    pub fn get_saved_state(&self) -> Option<Snapshot> {
        self.saved_state.clone().filter(|snapshot| self.status.is_caught_up && snapshot.slot >= self.min_state_slot)
    }

    pub fn add_submission(&mut self, now: Instant, run_time: Nanos) {
        self.submissions.truncate(MAX_TRANSFERS_PER_SECOND - 1);
        self.submissions.push_front((now, run_time));
    }

    /// Each transfer uses the modelled uplink, so the limit also applies on the run's clock, which may stand still.
    pub fn check_rate(&self, now: Instant, run_time: Nanos) -> ApiResult<()> {
        let oldest_in_window = self.submissions.get(MAX_TRANSFERS_PER_SECOND - 1);
        let is_recent =
            |&(instant, time): &(Instant, Nanos)| now - instant < Duration::from_secs(1) || run_time - time < SECOND;
        if oldest_in_window.is_some_and(is_recent) {
            let message = format!(
                "a builder accepts at most {MAX_TRANSFERS_PER_SECOND} transfers a second, also on the run's clock"
            );
            return Err(ApiError::new(ErrorCode::RateLimited, message));
        }
        // The transfers of a stall would leave as one burst, which their client has not sent.
        let count = self.submissions.partition_point(|&(_, time)| run_time - time < STALL_RUN_TIME);
        if count >= MAX_TRANSFERS_PER_STALL && now - self.submissions[count - 1].0 >= STALL_WALL_TIME {
            let message = format!("a builder accepts {MAX_TRANSFERS_PER_STALL} transfers while the run's clock waits");
            return Err(ApiError::new(ErrorCode::RateLimited, message));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{http::StatusCode, response::IntoResponse};

    #[test]
    fn stall_of_the_clock_turns_no_steady_client_into_a_burst() {
        for (interval_micros, expected_count) in [(0, 500), (2000, 50), (10_000, 50)] {
            let (mut ledger, start) = (Ledger::default(), Instant::now());
            for now in (0..600).map(|index| start + Duration::from_micros(index * interval_micros)) {
                if ledger.check_rate(now, SECOND).is_ok() {
                    ledger.add_submission(now, SECOND);
                }
            }
            assert_eq!(ledger.submissions.len(), expected_count);
            assert!(ledger.check_rate(start + Duration::from_secs(7), 2 * SECOND).is_ok());
        }
    }

    #[test]
    fn rate_limit_accepts_500_transfers_in_any_second() {
        // Either clock alone limits the rate.
        for (wall_factor, run_factor) in [(1, 1), (1, 10_000), (10_000, 1)] {
            let (mut ledger, start) = (Ledger::default(), Instant::now());
            let mut submit_at = |milliseconds: u64| {
                let now = start + Duration::from_millis(wall_factor * milliseconds);
                let run_time = run_factor * milliseconds as Nanos * MILLISECOND;
                ledger.check_rate(now, run_time).map_err(|error| error.into_response().status())?;
                ledger.add_submission(now, run_time);
                Ok(())
            };
            (0..500).for_each(|milliseconds| assert_eq!(submit_at(milliseconds), Ok(())));
            let rejected = Err(StatusCode::TOO_MANY_REQUESTS);
            assert_eq!([499, 999, 1000, 1000, 1001].map(submit_at), [rejected, rejected, Ok(()), rejected, Ok(())]);
        }
    }
}
