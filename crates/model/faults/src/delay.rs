//! Outputs that a wrapper releases later.

use slotsim_state::Saveable;
use slotsim_types::{Context, Nanos, NodeTime, Output, Timer};
use std::collections::BTreeMap;

/// Further outputs for the same release time are dropped. The largest run publishes one shard per validator.
const MAX_OUTPUTS_PER_RELEASE: usize = 65_536;

/// The id of each [`Timer::Fault`] is the release time that it stands for.
#[derive(Default, Saveable)]
pub struct DelayedOutputs(BTreeMap<NodeTime, Vec<Output>>);

impl DelayedOutputs {
    /// Emits `output` at `release_at` on the node's clock, or now if that time has passed.
    pub fn emit_at(&mut self, context: &mut Context, release_at: NodeTime, output: Output) {
        if release_at <= context.now {
            return context.outputs.push(output);
        }
        let outputs = self.0.entry(release_at).or_insert_with(|| {
            context.set_timer(release_at, Timer::Fault(release_at.as_nanos() as u64));
            Vec::new()
        });
        if outputs.len() < MAX_OUTPUTS_PER_RELEASE {
            outputs.push(output);
        }
    }

    pub fn handle_timer(&mut self, context: &mut Context, timer_id: u64) {
        context.outputs.extend(self.0.remove(&NodeTime::from_nanos(timer_id as Nanos)).unwrap_or_default());
    }
}
