//! The values, penalties and options of blocks (`docs/concepts/economics.md`). They affect no verdict.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_scenario::ScenarioWorkload;
use slotsim_types::{Config, Slot, Workload};
use std::collections::{BTreeMap, BTreeSet};

/// What the scenario draws for one slot, whichever builder wins it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SlotEconomics {
    pub slot: Slot,
    pub block_value: u64,
    pub final_value: i64,
    /// The share of the bid, in parts per billion.
    pub noop_penalty: u64,
    /// Whether each builder that would have an option would exercise it, by builder index.
    pub options: BTreeMap<u16, bool>,
}

/// Returns the draws for `frame_slot`, and for the later `block_slots`, which clocks that are ahead put into its frame.
pub(crate) fn list_slot_economics(
    config: &Config,
    workload: &ScenarioWorkload,
    frame_slot: Slot,
    block_slots: impl Iterator<Item = Slot>,
) -> Vec<SlotEconomics> {
    let slots: BTreeSet<Slot> = block_slots.filter(|&slot| slot > frame_slot).chain([frame_slot]).collect();
    slots.into_iter().map(|slot| SlotEconomics::new(config, workload, slot)).collect()
}

impl SlotEconomics {
    fn new(config: &Config, workload: &ScenarioWorkload, slot: Slot) -> SlotEconomics {
        let find_option = |(index, builder)| Some((index, workload.find_proof_option(slot, builder)?.is_exercised));
        SlotEconomics {
            slot,
            block_value: workload.get_block_value(slot),
            final_value: workload.get_final_value(slot),
            noop_penalty: workload.get_noop_penalty().0,
            options: (0..).zip(config.iter_builders()).filter_map(find_option).collect(),
        }
    }
}
