//! What a builder's API knows of accounts and transfers.

use crate::error::{ApiError, ApiResult, ErrorCode};
use slotsim_types::{Slot, Snapshot, Status};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

const MAX_TRANSFERS_PER_SECOND: usize = 500;

/// The state that clients may see, and the rate of their submissions.
#[derive(Default)]
pub(crate) struct Ledger {
    status: Status,
    /// The tip when the node caught up. An older state may precede one that clients saw before a restart (R3).
    min_state_slot: Slot,
    saved_state: Option<Snapshot>,
    /// The states that include a slot which is not saved or not published yet, oldest first.
    next_states: VecDeque<Snapshot>,
    /// The times of the latest accepted submissions, the most recent first.
    submissions: VecDeque<Instant>,
}

impl Ledger {
    pub fn update_status(&mut self, status: Status, published_slot: Slot) {
        if !self.status.is_caught_up {
            self.min_state_slot =
                if status.saved_slot == Slot::GENESIS { Slot::GENESIS } else { status.saved_slot + 1 };
        }
        self.status = status;
        self.promote_states(published_slot);
    }

    pub fn update_state(&mut self, snapshot: Snapshot) {
        self.next_states.retain(|earlier| earlier.slot < snapshot.slot);
        self.next_states.push_back(snapshot);
    }

    fn promote_states(&mut self, published_slot: Slot) {
        let visible_slot = self.status.saved_slot.min(published_slot);
        while let Some(snapshot) = self.next_states.pop_front_if(|snapshot| snapshot.slot - 1 <= visible_slot) {
            self.saved_state = Some(snapshot);
        }
    }

    /// Returns `None` while the node or its state is behind.
    pub fn get_saved_state(&mut self, published_slot: Slot) -> Option<Snapshot> {
        self.promote_states(published_slot);
        self.saved_state.clone().filter(|snapshot| self.status.is_caught_up && snapshot.slot >= self.min_state_slot)
    }

    /// Counts a submission, or fails if it would exceed the rate limit.
    pub fn add_submission(&mut self, now: Instant) -> ApiResult<()> {
        if self.submissions.get(MAX_TRANSFERS_PER_SECOND - 1).is_some_and(|&time| now - time < Duration::from_secs(1)) {
            let message = format!("a builder accepts at most {MAX_TRANSFERS_PER_SECOND} transfers a second");
            return Err(ApiError::new(ErrorCode::RateLimited, message));
        }
        self.submissions.truncate(MAX_TRANSFERS_PER_SECOND - 1);
        self.submissions.push_front(now);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{http::StatusCode, response::IntoResponse};

    #[test]
    fn rate_limit_accepts_500_transfers_in_any_second() {
        let (mut ledger, start) = (Ledger::default(), Instant::now());
        let mut submit_at = |milliseconds: u64| {
            let result = ledger.add_submission(start + Duration::from_millis(milliseconds));
            result.map_err(|error| error.into_response().status())
        };
        (0..500).for_each(|milliseconds| assert_eq!(submit_at(milliseconds), Ok(())));
        let rejected = Err(StatusCode::TOO_MANY_REQUESTS);
        assert_eq!([499, 999, 1000, 1000, 1001].map(submit_at), [rejected, rejected, Ok(()), rejected, Ok(())]);
    }
}
