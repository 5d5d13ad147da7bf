//! `split-view`: the proof is timed to reach only some validators by the observation deadline.

use super::prelude::*;
use crate::builder_faults::SplitRelease;

const RECIPIENTS: Key<Recipients> = Key::new("recipients", "the validators that get the proof in time. Default: half.");
const MARGIN: Key<SlotTime> =
    Key::new("margin", "the proof is sent this long before, and after, the observation deadline. Default: 4%.");

/// It exceeds the longest path of a proof in the `global` profile plus the clock skew.
const DEFAULT_MARGIN: SlotTime = SlotTime::from_percent(4);

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&RECIPIENTS, &MARGIN]);

#[derive(Debug)]
pub struct SplitView(SplitRelease);

impl Fault for SplitView {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let deadline = resolver.config.timing.observation_deadline;
        let margin = resolver.resolve_delay(MARGIN.name, resolver.get_value(&MARGIN)?.unwrap_or(DEFAULT_MARGIN))?;
        Ok(SplitView(SplitRelease {
            recipients: resolver.select_recipients(&RECIPIENTS, Share::from_percent(50))?,
            early_release_at: (deadline - margin).max(0),
            late_release_at: deadline + margin,
            // A recipient passes such a proof to its mesh at once (F6), so no common margin suits every latency.
            is_timed_per_recipient: resolver.get_value(&MARGIN)?.is_none() && resolver.config.has_gossiped_proofs(),
        }))
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        merge_fault(&mut faults.split_view, &self.0, SplitRelease::merge_with);
    }
}
