//! The values, penalties and options of blocks (`docs/concepts/economics.md`). They affect no verdict.

use crate::batch::SlotBatch;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_scenario::{ScenarioWorkload, units::Share};
use slotsim_state::Saveable;
use slotsim_types::{BidBasis, BlockRef, Config, NodeId, Slot, Workload};
use std::collections::{BTreeMap, BTreeSet};

/// What the scenario draws for one slot, whichever builder wins it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Saveable)]
pub struct SlotEconomics {
    pub slot: Slot,
    pub block_value: u64,
    pub final_value: i64,
    /// The share of the bid, in parts per billion.
    noop_penalty: u64,
    /// Whether each builder that would have an option would exercise it, by builder index.
    options: BTreeMap<u16, bool>,
}

/// Returns the draws for the slot of `batch`, and for the later slots whose blocks clocks that are ahead put into it.
pub fn list_slot_economics(config: &Config, workload: &ScenarioWorkload, batch: &SlotBatch) -> Vec<SlotEconomics> {
    let block_slots = batch.milestones.iter().map(|milestone| milestone.block.slot).filter(|&slot| slot > batch.slot);
    let slots: BTreeSet<Slot> = block_slots.chain([batch.slot]).collect();
    slots
        .into_iter()
        .map(|slot| SlotEconomics::new(config, workload, slot, workload.get_block_value(slot), BidBasis::default()))
        .collect()
}

/// The terms of a block that is smaller than a whole one, or whose penalty has grown. They replace [`SlotEconomics`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockEconomics {
    pub block: BlockRef,
    pub economics: SlotEconomics,
}

/// `bid_bases` has the blocks that were proposed in `batch` on another basis than the default.
pub fn list_block_economics(
    config: &Config,
    workload: &ScenarioWorkload,
    batch: &SlotBatch,
    bid_bases: &BTreeMap<BlockRef, BidBasis>,
) -> Vec<BlockEconomics> {
    let find_economics = |(block, builder): (BlockRef, NodeId)| {
        let basis = bid_bases.get(&block).copied().unwrap_or_default();
        let block_value = workload.get_fitted_value(block.slot, builder, basis);
        (basis != BidBasis::default() || block_value != workload.get_block_value(block.slot)).then(|| BlockEconomics {
            block,
            economics: SlotEconomics::new(config, workload, block.slot, block_value, basis),
        })
    };
    batch.iter_proposals().filter_map(find_economics).collect()
}

impl SlotEconomics {
    fn new(
        config: &Config,
        workload: &ScenarioWorkload,
        slot: Slot,
        block_value: u64,
        basis: BidBasis,
    ) -> SlotEconomics {
        let find_option =
            |(index, builder)| Some((index, workload.find_proof_option(slot, builder, basis)?.is_exercised));

        SlotEconomics {
            slot,
            block_value,
            final_value: workload.get_final_value(slot, block_value),
            noop_penalty: workload.get_noop_penalty(slot, basis).0,
            options: (0..).zip(config.iter_builders()).filter_map(find_option).collect(),
        }
    }

    pub fn get_noop_penalty(&self, bid_value: u64) -> u64 {
        Share(self.noop_penalty).multiply(bid_value as i64) as u64
    }

    /// Returns whether the builder with `builder_index` would exercise its option; `None` if it would have none.
    pub fn is_option_exercised(&self, builder_index: u32) -> Option<bool> {
        self.options.get(&(builder_index as u16)).copied()
    }
}
