//! Promise 5 under a custody retention limit: the validators' disks alone must yield the current state.

use super::Checker;
use crate::recording::StateAudit;
use slotsim_types::Bitmap;

const RECOVERED_STATES: &str = "recovered_states";

impl Checker {
    pub fn has_recovered_state(&self) -> bool {
        self.promises.recovery.examined.contains_key(RECOVERED_STATES)
    }

    pub fn list_unobserved_validators(&self) -> Bitmap {
        self.list_validators(|node, _| self.unobserved.contains(node))
    }

    pub(super) fn add_unread_state(&mut self, unread: &Bitmap) {
        let message = format!("the disks of {} validators could not be read to recover the state", unread.len());
        self.promises.recovery.add_missing_data(self.saved_slot, message);
    }

    /// Checks the attempt to recover the final state, which `occasion` dates.
    pub fn check_state_audit(&mut self, audit: &StateAudit, occasion: &str) {
        match audit.base_slot {
            Some(_) => self.promises.recovery.add_examined(RECOVERED_STATES, 1),
            // Only version 0.2.0 deletes shards without a snapshot. Its resumed run has none for the first slots.
            None if !audit.has_snapshot
                && self.count_validators(|_, state| state.has_lost_disk_since(Default::default())) == 0 => {}
            None => self.promises.recovery.add_violation(
                self.saved_slot,
                format!("state lost: no snapshot and later payloads on the validators' disks rebuilt it {occasion}"),
            ),
        }
    }
}
