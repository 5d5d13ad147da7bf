//! Starts and rewinds the guiding run, and reports a mismatch.

use slotsim_clock::Schedule;
use slotsim_console::eprintln;
use slotsim_supervisor::{Failure, Lineage};
use slotsim_virtual::GuideState;

use super::Agent;
use crate::host::clock::ProtocolClock;
use crate::host::guide::Guide;

impl Agent {
    /// Follows each rewind of the clock, before any node runs. `state` is that of the checkpoint.
    pub(super) fn start_guide(&mut self, lineage: &Lineage, state: Option<GuideState>) {
        let is_guided = self.plan.schedule == Schedule::Guided && lineage.is_predictable();
        self.guide = self.context.clock.as_ref().filter(|_| is_guided).map(|clock| {
            let (inputs, nodes) = ((&self.scenario, &self.plan.fault_commands[..]), self.nodes.keys().copied());
            Guide::start(clock.switch.clone(), inputs, nodes.collect(), state, false)
        });
    }

    /// Must precede each rise of the durable bound.
    pub(super) fn update_guide(&mut self, clock: &ProtocolClock) {
        let Some(guide) = &mut self.guide else { return };
        // The table of a new process has no bound at first.
        guide
            .update_commands(&self.plan.fault_commands, clock.table.get_durable_bound().max(clock.get_watermark() - 1));
        if let Some(mismatch) = clock.switch.read_scheduler(|scheduler| scheduler.get_mismatch()) {
            let slot = self.context.config.get_slot_at(mismatch.arrival);
            eprintln!(
                "warning: the guiding run differs in slot {slot}: {mismatch}. This is a defect of slotsim, and changes no \
                 result: the run replays, and continues on the conservative schedule"
            );
            self.report_failure(Failure::ScheduleMismatch);
        }
    }
}
