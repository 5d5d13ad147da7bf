//! The scenarios, and what each must show besides the five promises.

use anyhow::Result;
use slotsim_scenario::{Overrides, Scenario};
use std::ops::RangeInclusive;

type SlotRanges = &'static [RangeInclusive<u64>];

#[derive(Clone, Debug)]
pub struct Case {
    pub name: &'static str,
    pub scenario_text: &'static str,
    /// Slots at whose start a fault ends or changes. A block must be saved within five slots of each.
    pub healing_slots: &'static [u64],
    /// Slots without a connected quorum, in which no vote certificate may form.
    pub no_quorum_slots: SlotRanges,
    /// Besides those, the only slots that may be empty although their proposer is up, honest, connected and on time.
    pub lossy_slots: SlotRanges,
    /// Slots outside the fault model of availability, in which a payload request may fail.
    pub impaired_slots: SlotRanges,
    /// The slot in which the live suite kills `slotsim run`.
    pub kill_slot: Option<u64>,
}

macro_rules! create_case {
    ($name:literal) => {
        Case {
            name: $name,
            scenario_text: include_str!(concat!("../../../../scenarios/robustness/", $name, ".toml")),
            healing_slots: &[],
            no_quorum_slots: &[],
            lossy_slots: &[],
            impaired_slots: &[],
            kill_slot: None,
        }
    };
}

// A node that restarts in slot s signs from slot s + 3 (R1, R2). If a quorum needs it, slots s to s + 2 are lost.
pub const CASES: [Case; 8] = [
    Case { healing_slots: &[17, 29, 41, 53], lossy_slots: &[17..=19, 29..=31, 41..=43], ..create_case!("thirds") },
    Case {
        healing_slots: &[12, 23, 34, 42, 58],
        no_quorum_slots: &[17..=22, 37..=41],
        impaired_slots: &[4..=11, 16..=22, 28..=33, 37..=41, 46..=57],
        ..create_case!("partitions")
    },
    Case {
        healing_slots: &[8, 17, 26],
        no_quorum_slots: &[7..=9, 16..=18, 25..=27],
        lossy_slots: &[6..=6, 10..=10, 19..=19, 28..=28],
        impaired_slots: &[6..=7, 15..=16, 24..=25],
        ..create_case!("power-loss")
    },
    Case { healing_slots: &[11], lossy_slots: &[10..=13], kill_slot: Some(10), ..create_case!("killed-run") },
    Case { healing_slots: &[7, 17, 22, 28, 40, 47, 51], ..create_case!("restarts") },
    Case {
        healing_slots: &[17, 28, 35, 40, 46, 51],
        // Every builder omits the proof in slots 8 + 7k.
        lossy_slots: &[8..=8, 15..=15, 22..=22, 29..=29, 36..=36, 43..=43, 50..=50],
        ..create_case!("byzantine")
    },
    Case { healing_slots: &[3, 8, 14, 20, 24, 27, 30, 33, 38], ..create_case!("outbidding") },
    Case { healing_slots: &[101], ..create_case!("empty-disks") },
];

impl Case {
    pub fn load_scenario(&self, overrides: &Overrides) -> Result<Scenario> {
        Ok(Scenario::parse(self.name, self.scenario_text, overrides, &slotsim_core::voting::list_rule_names())?)
    }
}
