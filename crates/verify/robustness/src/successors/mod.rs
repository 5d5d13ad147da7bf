//! The successor grid: attacks on one block at many release times and shares, with a delay added to every hop. It
//! counts the slots of honest proposers that they cost. `docs/concepts/voting-rules.md` has its results.

mod attacks;

pub use attacks::{FAMILIES, Family};

use anyhow::Result;
use attacks::{Attack, Parameters};
use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Digest, Slot};
use slotsim_virtual::{RunOptions, run_in_memory};
use std::collections::{BTreeMap, BTreeSet};

/// An attacked slot, its successor, and one slot in which the chain settles.
const SLOTS_PER_ATTACK: u64 = 3;
/// Leaves time for restarted or absent validators to be replaced as relays.
const FIRST_ATTACKED_SLOT: u64 = 4;

/// One run: every attack of a family, at one delay.
pub struct GridRun<'a> {
    pub family: &'a Family,
    pub validator_count: u32,
    pub delay_ms: i64,
    pub overrides: &'a Overrides,
}

#[derive(Debug)]
pub struct GridResult {
    pub attack_count: usize,
    /// The attacked blocks that were saved as `proven`.
    pub proven_count: usize,
    /// The distinct `timely_count`s of the attacked blocks.
    pub timely_counts: BTreeSet<u32>,
    /// The result of each `split-view` attack.
    pub splits: Vec<Split>,
    /// The slots without a block whose proposer was up and not part of an attack.
    pub lost_slots: Vec<SlotRow>,
    pub are_promises_kept: bool,
}

/// The requested and the measured `timely_count` of a `split-view` attack.
#[derive(Clone, Copy, Debug)]
pub struct Split {
    pub requested_count: u32,
    pub reached_count: u32,
}

impl GridResult {
    pub fn count_exact_splits(&self) -> usize {
        self.splits.iter().filter(|split| split.reached_count == split.requested_count).count()
    }

    /// Returns the distinct `timely_count`s that were reached for each requested one.
    pub fn group_splits(&self) -> BTreeMap<u32, BTreeSet<u32>> {
        let mut groups: BTreeMap<u32, BTreeSet<u32>> = BTreeMap::new();
        for split in &self.splits {
            groups.entry(split.requested_count).or_default().insert(split.reached_count);
        }
        groups
    }
}

fn get_attacked_slot(attack_index: usize) -> u64 {
    FIRST_ATTACKED_SLOT + SLOTS_PER_ATTACK * attack_index as u64
}

impl GridRun<'_> {
    fn parse_scenario(&self, text: &str) -> Result<Scenario> {
        Ok(Scenario::parse(self.family.name, text, self.overrides, &slotsim_core::voting::list_rule_names())?)
    }

    pub fn create_scenario_text(&self) -> Result<String> {
        Ok(self.plan_attacks()?.0)
    }

    /// Returns the scenario file and its attacks, in slot order.
    fn plan_attacks(&self) -> Result<(String, Vec<Attack>)> {
        let GridRun { family, validator_count, delay_ms, .. } = *self;
        let settings = format!("validators.count = {validator_count}\n{}\n", family.settings);
        let config = self.parse_scenario(&settings)?.create_config(Digest::default());
        let attacks = (family.list_attacks)(&Parameters { config: &config, delay_ms });
        let mut text = format!("slots = {}\nextra_slots = 3\n{settings}", get_attacked_slot(attacks.len()));
        text += &format!("[[faults]]\nkind = \"delay\"\namount = \"{delay_ms}ms\"\n");
        if let Some(percent) = family.down_percent {
            text += &format!("[[faults]]\nkind = \"crash\"\nvalidators = \"random:{percent}%\"\n");
        }
        for (index, attack) in attacks.iter().enumerate() {
            text += &attack.format_faults(&config, Slot(get_attacked_slot(index)));
        }
        Ok((text, attacks))
    }

    /// Runs on the calling thread.
    pub fn run_attacks(&self) -> Result<GridResult> {
        let (text, attacks) = self.plan_attacks()?;
        let attack_count = attacks.len();
        let options = RunOptions { thread_count: Some(1), ..RunOptions::default() };
        let outcome = run_in_memory(&self.parse_scenario(&text)?, options)?;
        let attacked_slots: BTreeSet<_> = (0..attack_count).map(get_attacked_slot).collect();
        let attacked_rows = outcome.rows.iter().filter(|row| attacked_slots.contains(&row.slot));
        let is_lost = |row: &&SlotRow| {
            matches!(row.outcome, RowOutcome::Empty | RowOutcome::Unsaved)
                && row.slot >= FIRST_ATTACKED_SLOT
                && !row.proposer_down
                && !(self.family.pauses_proposer && attacked_slots.contains(&row.slot))
        };
        let get_split = |(attack, row): (&Attack, &SlotRow)| {
            Some(Split { requested_count: attack.requested_timely_count?, reached_count: row.timely_count })
        };
        Ok(GridResult {
            attack_count,
            splits: attacks.iter().zip(attacked_rows.clone()).filter_map(get_split).collect(),
            proven_count: attacked_rows.clone().filter(|row| row.outcome == RowOutcome::Proven).count(),
            timely_counts: attacked_rows.map(|row| row.timely_count).collect(),
            lost_slots: outcome.rows.iter().filter(is_lost).cloned().collect(),
            are_promises_kept: outcome.summary.get_exit_status() == 0,
        })
    }
}
