//! The values, penalties and options of blocks (`docs/concepts/economics.md`). They affect no verdict.

use crate::{RowOutcome, SlotRow, recording::Frame};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_scenario::{ScenarioWorkload, units::Share};
use slotsim_types::{Config, Slot, Workload};
use std::collections::{BTreeMap, BTreeSet};

/// What the scenario draws for one slot, whichever builder wins it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SlotEconomics {
    pub slot: Slot,
    block_value: u64,
    final_value: i64,
    /// The share of the bid, in parts per billion.
    noop_penalty: u64,
    /// Whether each builder that would have an option would exercise it, by builder index.
    options: BTreeMap<u16, bool>,
}

/// Returns the draws for the slot of `frame`, and for the later slots whose blocks clocks that are ahead put into it.
pub(crate) fn list_slot_economics(config: &Config, workload: &ScenarioWorkload, frame: &Frame) -> Vec<SlotEconomics> {
    let block_slots = frame.milestones.iter().map(|milestone| milestone.block.slot).filter(|&slot| slot > frame.slot);
    let slots: BTreeSet<Slot> = block_slots.chain([frame.slot]).collect();
    slots.into_iter().map(|slot| SlotEconomics::new(config, workload, slot)).collect()
}

impl SlotEconomics {
    fn new(config: &Config, workload: &ScenarioWorkload, slot: Slot) -> SlotEconomics {
        let find_option = |(index, builder)| Some((index, workload.find_proof_option(slot, builder)?.is_exercised));
        SlotEconomics {
            slot,
            block_value: workload.get_block_value(slot),
            final_value: workload.get_final_value(slot),
            noop_penalty: workload.get_noop_penalty(slot).0,
            options: (0..).zip(config.iter_builders()).filter_map(find_option).collect(),
        }
    }

    /// Sets the columns of `row` that follow from its builder, its bid and its outcome.
    pub fn complete_row(&self, row: &mut SlotRow) {
        let (Some(builder), Some(bid_value)) = (row.builder, row.bid_value) else { return };
        let is_noop = row.outcome == RowOutcome::Noop;
        (row.block_value, row.final_value) = (Some(self.block_value), Some(self.final_value));
        row.noop_penalty = is_noop.then(|| Share(self.noop_penalty).multiply(bid_value as i64) as u64);
        let is_withheld = is_noop && row.proof_release_ms.is_none();
        row.option_exercised = self.options.get(&(builder as u16)).map(|&is_exercised| is_exercised && is_withheld);
    }
}
