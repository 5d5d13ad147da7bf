//! Checks each slot that has ended, and decides when the run stops.

use crate::{RunProgress, audit::ClusterImage, error::Result, setup::Setup};
use slotsim_results::{EventCollector, Recorder};
use slotsim_types::Slot;
use std::{
    ops::ControlFlow,
    sync::atomic::{AtomicBool, Ordering},
};

/// Checks each finished slot, reports progress and decides when the run ends.
pub struct Supervisor<'a> {
    pub setup: &'a Setup,
    /// The nodes at the end of the slot being checked.
    pub image: ClusterImage<'a>,
    pub recorder: Recorder,
    pub next_slot: Slot,
    pub on_progress: Option<&'a mut dyn FnMut(RunProgress)>,
    pub interrupt: Option<&'a AtomicBool>,
}

impl Supervisor<'_> {
    pub fn create_collector(&self) -> EventCollector {
        self.recorder.create_collector()
    }

    /// Checks the next slot, whose inputs are in `collectors` and whose end `self.image` shows.
    pub fn check_slot<'c>(
        &mut self,
        collectors: impl IntoIterator<Item = &'c mut EventCollector>,
    ) -> Result<ControlFlow<()>> {
        let slot = self.next_slot;
        self.next_slot = slot + 1;
        self.recorder.advance(collectors, self.setup.config.get_slot_start(self.next_slot), &mut self.image)?;
        self.image.deduplicate_chains();
        if let Some(on_progress) = &mut self.on_progress {
            on_progress(RunProgress {
                slot,
                final_slot: self.setup.end_slot - 1,
                results: self.recorder.get_progress(),
            });
        }
        let is_interrupted = self.interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed));
        Ok(if is_interrupted || self.is_complete() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }

    pub fn is_complete(&self) -> bool {
        self.next_slot == self.setup.end_slot
    }
}
