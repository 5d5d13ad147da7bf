//! What a live run's coordinator records so that it can verify a replay, and list each replayed failure once.

use super::Recorder;
use crate::error::Result;
use slotsim_recording::{Entry, ReplayedFailure};
use slotsim_types::Slot;

impl Recorder {
    /// Records the `digest` of the events of the first unchecked slot.
    pub fn add_event_digest(&mut self, digest: u64) -> Result<()> {
        self.open_files()?;
        self.add_entry(Entry::EventDigest { slot: self.pending.get_first_open_slot(), digest })
    }

    /// Returns `None` if the recording has no digest of `slot`.
    pub fn get_event_digest(&self, slot: Slot) -> Option<u64> {
        *self.event_digests.get(slot.0 as usize)?
    }

    /// Lists the `failures` that the generations up to `generation_number` have replayed.
    pub fn add_replays(&mut self, generation_number: u64, failures: Vec<ReplayedFailure>) -> Result<()> {
        self.open_files()?;
        self.add_entry(Entry::Replays { generation_number, failures })
    }

    /// Returns the latest `generation_number` of [`Recorder::add_replays`].
    pub fn get_generation_number(&self) -> u64 {
        self.generation_number
    }

    pub(super) fn apply_replay_entry(&mut self, entry: &Entry) {
        match *entry {
            // A slot has a second digest if the run was killed before its batch.
            Entry::EventDigest { slot, digest } if slot == self.analysis.checker.run.timeline.next_batch_slot => {
                self.event_digests.extend((self.event_digests.len() as u64..=slot.0).map(|_| None));
                *self.event_digests.get_mut(slot.0 as usize).expect("`slot` was added") = Some(digest);
            }
            Entry::Replays { generation_number, .. } => self.generation_number = generation_number,
            _ => {}
        }
    }
}
