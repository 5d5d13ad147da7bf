//! Lets a node act on signatures before it verifies them, in the slots for which its host allows that.

use crate::NodeError;
use crate::clock::Clock;
use crate::process::Process;
use slotsim_types::ProtocolTime;

/// A batch covers about 100 slots, and then takes 60 kB.
const MAX_DEFERRED_SIGNATURE_COUNT: usize = 512;

impl Process {
    /// Must precede each event, at `time`.
    pub fn update_deferral(&self, time: ProtocolTime) -> Result<(), NodeError> {
        let Clock::Protocol(table) = &self.clock else { return Ok(()) };
        self.backend.set_deferral(table.is_deferral_allowed(self.config.get_slot_at(time)));
        if self.backend.count_deferred_signatures() >= MAX_DEFERRED_SIGNATURE_COUNT {
            self.verify_deferred_signatures()?;
        }
        Ok(())
    }

    /// Must precede the end of the node and the export of its state.
    pub fn verify_deferred_signatures(&self) -> Result<(), NodeError> {
        let is_valid = self.backend.count_deferred_signatures() == 0 || self.backend.verify_deferred_signatures();
        is_valid.then_some(()).ok_or(NodeError::InvalidDeferredSignature)
    }

    /// Lets the host refuse the results of a process that ends with unverified signatures.
    pub fn publish_deferred_count(&self) {
        if let Clock::Protocol(table) = &self.clock {
            table.set_deferred_signature_count(self.id, self.backend.count_deferred_signatures() as u64);
        }
    }
}
