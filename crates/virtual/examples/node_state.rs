//! Measures saving each node alone, as the processes of a live run do.
//!
//! `cargo run --release -p slotsim-virtual --example node_state -- VALIDATOR_COUNT SLOT...` runs `standard` on the real
//! backend, and saves every node at its first input of each SLOT.

use slotsim_scenario::{Overrides, Scenario};
use slotsim_state::SavedState;
use slotsim_types::{Context, Input, Node, Slot, Status, Timer};
use slotsim_virtual::{NodeWrapper, RunOptions, run_in_memory};
use std::{
    collections::{BTreeMap, HashSet},
    sync::{Arc, Mutex},
    time::Duration,
};

/// A smaller shared value counts for each node that has it.
const MIN_DEDUPLICATED_BYTES: usize = 1024;

#[derive(Default)]
struct Totals {
    byte_count: usize,
    distinct_byte_count: usize,
    hashes: HashSet<blake3::Hash>,
    save_time: Duration,
    hash_time: Duration,
}

static TOTALS: Mutex<BTreeMap<(Slot, &str), Totals>> = Mutex::new(BTreeMap::new());

struct MeasuredNode {
    node: Box<dyn Node>,
    remaining_slots: Vec<u64>,
}

impl Node for MeasuredNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if self.remaining_slots.extract_if(.., |slot| *slot == context.get_slot().0).count() > 0 {
            let clock = cpu_time::ThreadTime::now();
            let state = SavedState::new(&self.node);
            let save_time = clock.elapsed();
            let parts = Vec::from_iter(
                state.shared_values.iter().chain([&state.root]).map(|part| (blake3::hash(part), part.len())),
            );
            let hash_time = clock.elapsed() - save_time;
            let role = if context.config.is_validator(context.node) { "validators" } else { "builders" };
            let mut all_totals = TOTALS.lock().expect("no thread panics");
            let totals = all_totals.entry((context.get_slot(), role)).or_default();
            (totals.save_time, totals.hash_time) = (totals.save_time + save_time, totals.hash_time + hash_time);
            for (hash, length) in parts {
                totals.byte_count += length;
                totals.distinct_byte_count +=
                    length * usize::from(length < MIN_DEDUPLICATED_BYTES || totals.hashes.insert(hash));
            }
        }
        self.node.handle_input(context, input);
    }

    fn get_status(&self) -> Status {
        self.node.get_status()
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        self.node.is_timer_obsolete(timer)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers = std::env::args().skip(1).map(|text| text.parse()).collect::<Result<Vec<u64>, _>>()?;
    let [validator_count, _, ..] = numbers[..] else { return Err("expected VALIDATOR_COUNT SLOT...".into()) };
    let slots = numbers[1..].to_vec();
    let assignments =
        vec![format!("validators.count={validator_count}"), "virtual.real_backend=true".into(), "extra_slots=2".into()];
    let overrides = Overrides { assignments, slots: slots.iter().copied().max(), seed: None };
    let scenario = Scenario::load("standard", &overrides, &slotsim_core::voting::list_rule_names())?;
    let wrap_node: NodeWrapper =
        Arc::new(move |_, node| Box::new(MeasuredNode { node, remaining_slots: slots.clone() }));
    run_in_memory(&scenario, RunOptions { node_wrapper: Some(wrap_node), ..Default::default() })?;
    for ((slot, role), totals) in TOTALS.lock()?.iter() {
        let [size, distinct_size] = [totals.byte_count, totals.distinct_byte_count].map(|count| count as f64 / 1e6);
        let Totals { save_time, hash_time, .. } = totals;
        println!(
            "slot {slot}, {role}: {size:.1} MB, {distinct_size:.1} MB distinct; CPU {save_time:.0?} to save, {hash_time:.0?} to hash"
        );
    }
    Ok(())
}
