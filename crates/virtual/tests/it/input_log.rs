//! Logged transfers change only ids and roots, and no fault loses one.

use slotsim_input_log::{InputEntry, InputLog, LoggedInput};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Context, Input, MILLISECOND, Nanos, Node, ProtocolTime, Slot, Snapshot, Status, Transfer};
use slotsim_virtual::{NodeWrapper, RunOptions, RunOutcome, apply_input_log, run_in_memory};
use std::sync::{Arc, Mutex};

const SLOT_DURATION: Nanos = 1200 * MILLISECOND;
const SCENARIO: &str = r#"
validators.count = 7
builders.count = 2
payload.size = "400kB"
prover.cost = "2%"
protocol.custody_retention_slots = 16
virtual.real_backend = true
"#;

/// Shows the test the latest saved state of any builder.
struct ObservedNode(Box<dyn Node>, Arc<Mutex<Option<Snapshot>>>);

impl Node for ObservedNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.0.handle_input(context, input);
        let mut latest = self.1.lock().unwrap();
        *latest = latest.take().into_iter().chain(self.0.get_saved_state()).max_by_key(|saved| saved.slot);
    }

    fn get_status(&self) -> Status {
        self.0.get_status()
    }

    fn set_trace_offset(&mut self, clock_offset: Nanos) {
        self.0.set_trace_offset(clock_offset);
    }
}

fn run_with_entries(settings: &str, entries: Vec<InputEntry>) -> (RunOutcome, Snapshot) {
    let rule_names = slotsim_core::voting::list_rule_names();
    let scenario = Scenario::parse("test", &format!("{SCENARIO}{settings}"), &Overrides::default(), &rule_names);
    let (scenario, add_feed) = apply_input_log(&scenario.unwrap(), InputLog { entries }).unwrap();
    let latest_state = Arc::new(Mutex::new(None));
    let observed_state = latest_state.clone();
    let wrapper: NodeWrapper =
        Arc::new(move |id, node| Box::new(ObservedNode(add_feed(id, node), observed_state.clone())));
    let run = run_in_memory(&scenario, RunOptions { node_wrapper: Some(wrapper), ..RunOptions::default() }).unwrap();
    assert!(run.summary.promises.iter().all(|(_, promise)| promise.violation_count == 0));
    (run, latest_state.lock().unwrap().take().unwrap())
}

fn create_transfer(from: u32, nonce: u64) -> Transfer {
    Transfer { from, to: 5000, amount: 1, nonce }
}

/// The receipts enlarge every snapshot, up to their limit. Validators and builders both rebuild one from its shards.
#[test]
fn transfers_change_no_model_column_and_survive_the_loss_of_every_builder() {
    let settings = r#"
        slots = 90
        faults = [
            { kind = "withhold-proof", slots = "46-49" },
            { kind = "crash", builders = "all", slots = "50-52", disk = "empty" },
            { kind = "crash", validators = "0", slots = "60", disk = "empty" },
        ]"#;
    let create_entry = |slot: u32| InputEntry {
        time: ProtocolTime::from_nanos(Nanos::from(slot) * SLOT_DURATION),
        input: LoggedInput::Transfers((0..500).map(|nonce| create_transfer(slot, nonce)).collect()),
    };
    let (run, saved) = run_with_entries(settings, (1..=80).map(create_entry).collect());
    assert!((1..=80).all(|from| saved.state.get_account(from).unwrap().nonce == 500));
    let (expected, _) = run_with_entries(settings, Vec::new());
    assert_ne!(run.summary.digest, expected.summary.digest);
    assert_eq!(run.summary.model_digest.unwrap(), expected.summary.model_digest.unwrap());
}

#[test]
fn transfer_reaches_the_builders_at_its_true_time() {
    // Builders bid for slot 6 at 120 ms before its start on their own clocks.
    for (clock_offset, lead_time, expected_slot) in [(1, 130, 6), (1, 110, 7), (50, 180, 6), (50, 160, 7)] {
        let fault = format!("kind = 'clock-offset', builders = 'all', slots = '2-10', amount = '{clock_offset}ms'");
        let input = LoggedInput::Transfers([create_transfer(1, 0)].into());
        let entry = InputEntry { time: ProtocolTime::from_nanos(6 * SLOT_DURATION - lead_time * MILLISECOND), input };
        let (_, saved) = run_with_entries(&format!("slots = 10\nfaults = [{{ {fault} }}]"), vec![entry]);
        let slot = saved.state.get_execution_slot(&create_transfer(1, 0).get_id());
        assert_eq!(slot, Some(Slot(expected_slot)), "clock_offset {clock_offset}, lead_time {lead_time}");
    }
}

/// If that payload and the next one gave the same state without transfers, only transfers would make the builder fetch the second.
#[test]
fn transfers_change_no_model_column_if_a_builder_misses_the_payload_after_its_noop() {
    let settings = r#"
        slots = 24
        seed = 1
        faults = [
            { kind = "withhold-proof", slots = "2", every = 4 },
            { kind = "partition", slots = "3", every = 4, groups = [{ builders = "0" }] },
        ]"#;
    let create_entry = |slot: u32| InputEntry {
        time: ProtocolTime::from_nanos(Nanos::from(slot) * SLOT_DURATION),
        input: LoggedInput::Transfers([create_transfer(slot, 0)].into()),
    };
    let (run, _) = run_with_entries(settings, (1..=20).map(create_entry).collect());
    let (expected, _) = run_with_entries(settings, Vec::new());
    assert_ne!(run.summary.digest, expected.summary.digest);
    assert_eq!(run.summary.model_digest.unwrap(), expected.summary.model_digest.unwrap());
}

/// Each entry is the builders' first input of its slot, and the partitions begin with some of those slots.
#[test]
fn transfers_change_no_model_column_if_builders_take_part_in_a_fork() {
    let settings = r#"
        slots = 24
        faults = [
            { kind = "fork", validators = "0-1", builders = "all" },
            { kind = "partition", slots = "4-5", every = 5, groups = [{ validators = "2-4" }] },
        ]"#;
    let create_entry = |slot: u32| InputEntry {
        time: ProtocolTime::from_nanos(Nanos::from(slot) * SLOT_DURATION),
        input: LoggedInput::Transfers([create_transfer(slot, 0)].into()),
    };
    let [run, expected] = [(1..=24).map(create_entry).collect(), Vec::new()].map(|it| run_with_entries(settings, it).0);
    assert_eq!(run.summary.model_digest.unwrap(), expected.summary.model_digest.unwrap());
}

/// The stalled chain gives a builder and its twin the same parent, and only the former has the transfers.
#[test]
fn transfers_change_no_model_column_if_a_builder_and_its_twin_build_on_one_state() {
    let settings = r#"
        seed = 363
        slots = 30
        builders.win_shares = [0.5, 0.5]
        faults = [
            { kind = "invalid-signature", validators = "5-6", slots = "4-15" },
            { kind = "withhold-proof", slots = "12-13", release_at = "300%" },
            { kind = "late-proposer", slots = "16-28", validators = "all", amount = "90%" },
            { kind = "equivocate", validators = "5-6" },
            { kind = "fork", validators = "5-6", builders = "0-0" },
            { kind = "partition", slots = "20-26", groups = [{ validators = "0-2" }] },
        ]"#;
    let create_entry = |slot: u32| InputEntry {
        time: ProtocolTime::from_nanos(Nanos::from(slot) * SLOT_DURATION),
        input: LoggedInput::Transfers([create_transfer(slot, 0)].into()),
    };
    let [run, expected] = [(1..=30).map(create_entry).collect(), Vec::new()].map(|it| run_with_entries(settings, it).0);
    assert_eq!(run.summary.model_digest.unwrap(), expected.summary.model_digest.unwrap());
}
