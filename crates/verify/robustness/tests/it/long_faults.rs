//! Faults that last thousands of slots, on small virtual clusters.

use slotsim_results::{RowOutcome, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Context, Input, Node, Output, Snapshot, Status, Write};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};
use std::sync::{Arc, Mutex};

fn run_scenario(text: &str, options: RunOptions) -> RunOutcome {
    let text = format!("validators.count = 16\nbuilders.count = 3\npayload.size = \"10kB\"\n{text}");
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
    let outcome = run_in_memory(&scenario, options).unwrap();
    assert_eq!(outcome.summary.get_exit_status(), 0, "{}", outcome.summary);
    outcome
}

fn get_max_signing_slots(summary: &Summary) -> f64 {
    summary.recovery_slots.signing.as_ref().expect("a validator restarted").max
}

#[test]
fn rows_name_the_proposer_that_signed_when_absent_ones_are_skipped() {
    let text = "slots = 1000\nprotocol.proposer_selection = \"skip-absent\"\n\
                [[faults]]\nkind = \"crash\"\nvalidators = \"0-4\"\nslots = \"2-1000\"";
    let rows = run_scenario(text, RunOptions::default()).rows;
    for row in &rows[1..] {
        let is_down = row.proposer <= 4;
        assert_eq!((row.outcome == RowOutcome::Empty, row.proposer_down), (is_down, is_down), "{row:?}");
    }
    // The schedule alone loses 5 slots in 16, and four candidates about 1 in 100.
    let empty_count = rows.iter().filter(|row| row.proposer_down).count();
    assert!((1..30).contains(&empty_count), "{empty_count} slots are empty");
}

/// What all nodes did in one interval of slots.
#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    max_buffered_item_count: usize,
    /// Writes that stay on disk until their slot is saved. The safety state replaces its predecessor.
    retained_write_count: usize,
}

const INTERVAL_SLOTS: u64 = 100;

struct MeasuredNode {
    node: Box<dyn Node>,
    usages: Arc<Mutex<Vec<Usage>>>,
}

impl Node for MeasuredNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let first_output = context.outputs.len();
        self.node.handle_input(context, input);
        let is_retained =
            |output: &&Output| matches!(output, Output::Write(write) if !matches!(write, Write::Safety(_)));
        let usage = &mut self.usages.lock().unwrap()[(context.get_slot().0 / INTERVAL_SLOTS) as usize];
        usage.retained_write_count += context.outputs[first_output..].iter().filter(is_retained).count();
        usage.max_buffered_item_count = usage.max_buffered_item_count.max(self.get_status().buffered_item_count);
    }

    fn get_status(&self) -> Status {
        self.node.get_status()
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.node.get_saved_state()
    }
}

#[test]
fn memory_and_disk_stay_bounded_through_a_partition_of_2000_slots() {
    let usages = Arc::new(Mutex::new(vec![Usage::default(); 21]));
    let shared_usages = usages.clone();
    let options = RunOptions {
        node_wrapper: Some(Arc::new(move |_, node| Box::new(MeasuredNode { node, usages: shared_usages.clone() }))),
        ..RunOptions::default()
    };
    let text = r#"
        slots = 2020
        faults = [{ kind = "partition", groups = [{ validators = "0-9", builders = "0" }], slots = "11-2010" }]"#;
    let outcome = run_scenario(text, options);
    let usages = usages.lock().unwrap();
    assert!(usages[0].retained_write_count > 0);
    for usage in &usages[1..20] {
        assert!(usage.max_buffered_item_count <= usages[0].max_buffered_item_count, "{usages:?}");
        assert_eq!(usage.retained_write_count, 0, "{usages:?}");
    }
    assert!(outcome.rows[11..2010].iter().all(|row| row.outcome == RowOutcome::Empty));
    assert!(outcome.rows[2009].saved_in_slot.is_some_and(|slot| slot <= 2011 + 5));
}

#[test]
fn restarts_with_every_disk_mode_inside_1000_noops_keep_the_state() {
    let text = r#"
        slots = 1030
        faults = [
            { kind = "withhold-proof", slots = "11-1010" },
            { kind = "false-sync", validators = "0-1" },
            { kind = "crash", validators = "2-4", builders = "0", slots = "9-200" },
            { kind = "crash", validators = "5-7", builders = "1", slots = "300-400", disk = "stale" },
            { kind = "crash", validators = "8-10", builders = "2", slots = "500-600", disk = "corrupt" },
            { kind = "crash", validators = "11-13", builders = "0", slots = "900", disk = "empty" },
            { kind = "crash", validators = "11-13", builders = "0", slots = "901", offset = "80ms" },
            { kind = "crash", validators = "14-15", builders = "1", slots = "950-1015", disk = "drop-unsynced" },
        ]"#;
    let outcome = run_scenario(text, RunOptions::default());
    assert!(outcome.rows[10..1010].iter().all(|row| row.post_state == outcome.rows[9].post_state));
    assert!(outcome.summary.slots.outcomes.noop > 900 && outcome.rows[1029].outcome == RowOutcome::Proven);
    assert!(get_max_signing_slots(&outcome.summary) <= 5.0, "{}", outcome.summary);
}
