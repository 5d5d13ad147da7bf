//! A scripted validator on the protocol clock.

use super::wait_for_proof;
use crate::driver::Driver;
use crate::process::Process;
use crate::{clock::Clock, *};
use rustix::event::{PollFd, PollFlags};
use slotsim_backend::KeySet;
use slotsim_clock::ClockTable;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_store::Store;
use slotsim_types::*;
use std::{net::TcpListener, sync::Arc};

const SCENARIO: &str = "validators.count = 4\nbuilders.count = 1";

/// Outputs these at its start.
struct ScriptedNode(Vec<Output>);

impl Node for ScriptedNode {
    fn handle_input(&mut self, context: &mut Context, _: Input) {
        context.outputs.append(&mut self.0);
    }

    fn get_status(&self) -> Status {
        Status::default()
    }
}

fn run_validator(start_output: Output, run_steps: impl FnOnce(&mut Driver)) {
    let directory = tempfile::tempdir().unwrap();
    let [genesis, secrets, data_directory, event_log] =
        ["genesis", "secrets", "data", "events"].map(|name| directory.path().join(name));
    let (genesis_cache, clock_table, audited_slot_file, api_address) = Default::default();
    let arguments = NodeArguments {
        id: 0,
        genesis,
        genesis_cache,
        clock_table,
        audited_slot_file,
        flush_position_file: None,
        api_address,
        secrets,
        data_directory,
        event_log,
    };
    let clock = Clock::Protocol(Arc::new(ClockTable::create().unwrap()));
    let (mut process, store) = create_process(&arguments, &clock);
    let mut driver = Driver::new(&mut process, clock, store);
    driver.node = Box::new(ScriptedNode(vec![start_output]));
    driver.start_node(None, 0).unwrap();
    run_steps(&mut driver);
}

fn create_process(arguments: &NodeArguments, clock: &Clock) -> (Process, Store) {
    let scenario = Scenario::parse("test", SCENARIO, &Overrides::default(), &["view-merge"]).unwrap();
    let config = Arc::new(scenario.create_config(Digest([1; 32])));
    let KeySet { public_keys, secret_keys } = KeySet::generate(&config).unwrap();
    let signing_keys = secret_keys.into_iter().nth(arguments.id as usize).unwrap();
    let secrets = Secrets { signing_keys, transport_key: TransportKey::generate().unwrap() };
    let (store, _) = Store::open(&arguments.data_directory, config.clone(), NodeId(arguments.id)).unwrap();
    let genesis = Genesis { config, scenario: SCENARIO.into(), public_keys, addresses: Vec::new() };
    let (genesis, listener) = (DecodedGenesis::decode(genesis).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    (Process::create(arguments, (genesis, secrets), listener, store.get_reader(), clock).unwrap(), store)
}

#[test]
fn client_notification_outlasts_the_wait_for_a_proof() {
    run_validator(Output::Prove { block: BlockRef::default(), cpu_time: MILLISECOND }, |driver| {
        let notifier = driver.process.notifier.clone();
        let poll_notifier =
            |should_block| sys::poll_descriptors(&mut [PollFd::new(&*notifier, PollFlags::IN)], should_block).unwrap();
        // The prover's only thread notifies first, and then a client.
        assert_eq!(poll_notifier(true), [true]);
        notifier.set_readable();
        wait_for_proof(driver, || Ok(())).unwrap();
        assert_eq!(poll_notifier(false), [true]);
    });
}

#[test]
fn deadline_holds_the_gate_only_until_its_slot_has_a_vote_certificate() {
    run_validator(Output::SetTimer { at: 900 * MILLISECOND, timer: Timer::Deadline(Slot(2)) }, |driver| {
        let deadline = driver.queue.get_next_time();
        assert!(deadline < Nanos::MAX);
        assert_eq!(driver.get_active_time(), deadline);
        driver.published_status.saved_slot = Slot(1);
        assert_eq!(driver.get_active_time(), Nanos::MAX);
    });
}
