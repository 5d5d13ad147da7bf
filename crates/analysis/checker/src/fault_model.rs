//! Finds where the run exceeded the fault model, and by what. That explains a violation, and never excuses one.

use crate::{run_history::RunHistory, slot_set::SlotSet};
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Stake};

const LOST_DISK_DESCRIPTION: &str = "with a lost disk that was not yet repaired";

/// One way in which a run exceeded the fault model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Saveable)]
pub struct ModelExcess {
    pub cause: ExcessCause,
    pub first_slot: u64,
    /// Names the validators that were faulty in `first_slot`, and their faults.
    pub message: String,
    /// Lists every range.
    pub slots: SlotSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Saveable)]
#[serde(rename_all = "kebab-case")]
pub enum ExcessCause {
    /// W validators were Byzantine, had an unrepaired disk loss, or lacked a lost payload's shard since they were Byzantine.
    FaultyValidators,
    /// W validators were those or had a clock behind by more than `clock_skew`. Only validity depends on this limit.
    SlowClocks,
}

#[derive(Default, Saveable)]
pub struct FaultModel {
    /// In the order of their first slots.
    pub excesses: Vec<ModelExcess>,
    /// Validators whose clock is behind during the current batch, or whose view on such a clock can still decide a block.
    pub(crate) slow_clocks: Bitmap,
}

impl FaultModel {
    /// Counts the validators that are faulty at the end of the current batch.
    pub(crate) fn check_current_faults(&mut self, run: &RunHistory) {
        let lost_disks = run.timeline.list_validators(|node, _| run.timeline.has_unrepaired_loss(node));
        self.check_faulty_validators(run, &lost_disks, &self.slow_clocks.clone());
    }

    /// Records an excess if W validators are Byzantine, in `lost_disks` or in `slow_clocks`.
    pub(crate) fn check_faulty_validators(&mut self, run: &RunHistory, lost_disks: &Bitmap, slow_clocks: &Bitmap) {
        let byzantine = &run.timeline.byzantine.validators;
        let mut faulty = byzantine.clone();
        faulty.union_with(lost_disks);
        let mut groups = vec![(byzantine, "Byzantine"), (lost_disks, LOST_DISK_DESCRIPTION)];
        if run.config.sum_stake(&faulty) >= run.witness_threshold {
            self.add_excess(run, ExcessCause::FaultyValidators, run.config.sum_stake(&faulty), &groups);
        }
        faulty.union_with(slow_clocks);
        if run.config.sum_stake(&faulty) >= run.witness_threshold && !slow_clocks.is_empty() {
            groups.push((slow_clocks, "with a clock behind by more than clock_skew"));
            self.add_excess(run, ExcessCause::SlowClocks, run.config.sum_stake(&faulty), &groups);
        }
    }

    /// Records an excess if W validators are faulty for a lost payload. `former_byzantine` are those whose fault has ended, and
    /// that have not repaired their shard of it. They may have prevoted without that shard, so it never had a spare one.
    pub(crate) fn check_lost_payload(&mut self, run: &RunHistory, lost_disks: &Bitmap, former_byzantine: &Bitmap) {
        let groups = [
            (&run.timeline.byzantine.validators, "Byzantine"),
            (former_byzantine, "formerly Byzantine, with a shard that was not yet repaired"),
            (lost_disks, LOST_DISK_DESCRIPTION),
        ];
        let faulty_stake = run.config.sum_stake(&groups.iter().flat_map(|(validators, _)| validators.iter()).collect());
        if faulty_stake >= run.witness_threshold && !former_byzantine.is_empty() {
            self.add_excess(run, ExcessCause::FaultyValidators, faulty_stake, &groups);
        }
    }

    fn add_excess(&mut self, run: &RunHistory, cause: ExcessCause, faulty_stake: Stake, groups: &[(&Bitmap, &str)]) {
        let slot = run.timeline.current_slot.0;
        if let Some(excess) = self.excesses.iter_mut().find(|excess| excess.cause == cause) {
            return excess.slots.push_with_limit(slot, usize::MAX);
        }
        let groups = groups.iter().filter(|(validators, _)| !validators.is_empty());
        let groups: Vec<_> = groups.map(|(validators, fault)| describe_validators(validators, fault)).collect();
        let (faulty, limit) = (run.config.describe_stake(faulty_stake), run.witness_threshold - 1);
        let message = format!("{faulty} were faulty, and {limit} are tolerated: {}", groups.join("; "));
        self.excesses.push(ModelExcess { cause, first_slot: slot, message, slots: [slot].into_iter().collect() });
    }
}

/// Returns a text such as `334 with a slow clock (validators 0-333)`.
pub(crate) fn describe_validators(validators: &Bitmap, attribute: &str) -> String {
    let indices: SlotSet = validators.iter().map(|node| u64::from(node.0)).collect();
    format!("{} {attribute} (validators {})", validators.len(), indices.format_ranges())
}
