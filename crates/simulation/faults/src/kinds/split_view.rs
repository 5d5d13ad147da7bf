//! `split-view`: the proof is timed to reach only some validators by the observation deadline.

use super::prelude::*;
use crate::builder::find_decisive_proof_fault;
use slotsim_types::Nanos;

const RECIPIENTS: Key<Recipients> = Key::new("recipients", "the validators that get the proof in time. Default: half.");
const MARGIN: Key<SlotTime> =
    Key::new("margin", "the proof is sent this long before, and after, the observation deadline. Default: 4%.");

/// It exceeds the longest path of a proof in the `global` profile plus the clock skew.
const DEFAULT_MARGIN: SlotTime = SlotTime::from_percent(4);

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&RECIPIENTS, &MARGIN]);

#[derive(Debug)]
pub struct SplitView {
    pub recipients: NodeSet,
    /// When the proof is sent to `recipients`, as an offset from the start of the slot.
    pub early_release_at: Nanos,
    /// When the proof is sent to the other nodes, as an offset from the start of the slot.
    pub late_release_at: Nanos,
}

impl Fault for SplitView {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let deadline = resolver.config.timing.observation_deadline;
        let margin = resolver.resolve_delay(MARGIN.name, resolver.get_value(&MARGIN)?.unwrap_or(DEFAULT_MARGIN))?;
        Ok(SplitView {
            recipients: resolver.select_recipients(&RECIPIENTS, Share::from_percent(50))?,
            early_release_at: (deadline - margin).max(0),
            late_release_at: deadline + margin,
        })
    }

    fn find_attack_target(&self, block: &AttackedBlock) -> Option<AttackTarget> {
        find_decisive_proof_fault::<Self>(block.builder_faults)
            .map(|split| AttackTarget::TimelyCount(split.recipients.len()))
    }
}
