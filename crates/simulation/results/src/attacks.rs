//! Whether each attack reached its target, so that a failed attack is not mistaken for a protocol that resisted it.
//! `docs/reference/faults.md` lists the targets. They affect no verdict.

use crate::{SlotSet, recording::Frame};
use serde::{Deserialize, Serialize};
use slotsim_faults::{AttackOutcome, AttackTarget, FaultKind, schedule::FaultSchedule};
use slotsim_types::{BlockRef, Digest, Slot};
use std::collections::BTreeMap;

/// The attacks of one fault kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttackResult {
    pub attack_count: u64,
    pub missed_slots: SlotSet,
    /// What the first attack that missed reached instead.
    pub first_miss: Option<String>,
}

/// Returns the targets of the attacks on the blocks that were proposed during `frame`.
pub(crate) fn list_attack_targets(schedule: &FaultSchedule, frame: &Frame) -> Vec<(BlockRef, FaultKind, AttackTarget)> {
    let mut targets = Vec::new();
    for (block, builder) in frame.iter_proposals() {
        let block_targets = schedule.list_attack_targets(block.slot, builder);
        targets.extend(block_targets.into_iter().map(|(kind, target)| (block, kind, target)));
    }
    targets
}

#[derive(Default)]
pub(crate) struct AttackTally {
    /// The targets, by block id, of the slots whose rows are not final.
    pending_targets: BTreeMap<Slot, Vec<(Digest, FaultKind, AttackTarget)>>,
    pub results: BTreeMap<FaultKind, AttackResult>,
}

impl AttackTally {
    pub fn add_targets(&mut self, targets: &[(BlockRef, FaultKind, AttackTarget)]) {
        for (block, kind, target) in targets {
            self.pending_targets.entry(block.slot).or_default().push((block.id, *kind, target.clone()));
        }
    }

    /// Counts the attacks on `block`, at most one of each kind. The slots must increase.
    pub fn add_outcome(&mut self, block: BlockRef, outcome: &AttackOutcome) {
        let targets = self.pending_targets.remove(&block.slot).unwrap_or_default();
        let targets = targets.iter().filter(|(id, _, target)| *id == block.id && target.applies_to(outcome));
        let misses: BTreeMap<_, _> = targets.map(|(_, kind, target)| (*kind, target.describe_miss(outcome))).collect();
        for (kind, miss) in misses {
            let result = self.results.entry(kind).or_default();
            result.attack_count += 1;
            if let Some(miss) = miss {
                result.missed_slots.push(block.slot.0);
                result.first_miss.get_or_insert_with(|| format!("in slot {}, {miss}", block.slot));
            }
        }
    }
}
