//! Real node processes under a minimal supervisor. The test program also serves as the node program.

use clap::Parser;
use slotsim_backend::KeySet;
use slotsim_node::*;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Digest, Event, Record, Slot};
use std::io::{BufRead, BufReader, Read};
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant, SystemTime};
use std::{env, fs, process, sync::Arc};

/// Holds the command line of a node, one argument a line.
const ARGUMENTS_VARIABLE: &str = "SLOTSIM_TEST_NODE_ARGUMENTS";
const NODE_COUNT: u32 = 5;

const SCENARIO: &str = r#"
validators.count = 4
builders = { count = 1, win_shares = [1.0] }
timing.slot = "400ms"
payload.size = "150kB"
prover.cost = "5ms"
network.profile = "lan"
"#;

#[derive(Parser)]
struct NodeCommandLine {
    #[command(flatten)]
    arguments: NodeArguments,
}

#[test]
#[ignore = "the entry point of the node processes that the other tests start"]
fn run_node_process() {
    let Ok(lines) = env::var(ARGUMENTS_VARIABLE) else { return };
    let command_line = NodeCommandLine::parse_from(["node"].into_iter().chain(lines.lines()));
    if let Err(error) = run_node(&command_line.arguments) {
        eprintln!("{error}");
        process::exit(error.get_exit_status().into());
    }
}

struct Cluster {
    children: Vec<Child>,
    directory: tempfile::TempDir,
    genesis_unix_nanos: i64,
    _ports: PortReservation,
}

impl Cluster {
    fn create(faults: &str) -> Cluster {
        let text = format!("{SCENARIO}{faults}");
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        let config = Arc::new(scenario.create_config(Digest([1; 32])));
        let KeySet { public_keys, secret_keys } = KeySet::generate(&config).unwrap();
        let ports = PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), NODE_COUNT as usize).unwrap();
        let genesis =
            Genesis { config, scenario: scenario.to_toml(), public_keys, addresses: ports.get_addresses().into() };
        let directory = tempfile::tempdir().unwrap();
        let cluster = Cluster { children: Vec::new(), directory, genesis_unix_nanos: 0, _ports: ports };
        genesis.write_file(&cluster.get_arguments(0).genesis).unwrap();
        let transport_key = TransportKey::generate().unwrap();
        for (signing_keys, id) in secret_keys.into_iter().zip(0..) {
            Secrets { signing_keys, transport_key }.write_file(&cluster.get_arguments(id).secrets).unwrap();
        }
        cluster
    }

    fn start(faults: &str) -> Cluster {
        let mut cluster = Cluster::create(faults);
        cluster.children = (0..NODE_COUNT).map(|id| cluster.spawn_node(id)).collect();
        for child in &mut cluster.children {
            let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
            assert!(lines.any(|line| line.unwrap().contains(READY_PREFIX)));
        }
        cluster.genesis_unix_nanos = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as i64;
        (0..NODE_COUNT as usize).for_each(|index| cluster.send_start(index, false));
        cluster
    }

    fn get_arguments(&self, id: u32) -> NodeArguments {
        let get_path = |name| self.directory.path().join(format!("{name}-{id}"));
        let genesis = self.directory.path().join("genesis");
        let [secrets, data_directory, event_log] = ["secrets", "data", "events"].map(get_path);
        NodeArguments {
            id,
            genesis,
            genesis_cache: None,
            clock_table: None,
            audited_slot_file: None,
            flush_position_file: None,
            api_address: None,
            secrets,
            data_directory,
            event_log,
        }
    }

    fn spawn_node(&self, id: u32) -> Child {
        process::Command::new(env::current_exe().unwrap())
            .args(["run_node_process", "--exact", "--ignored", "--nocapture"])
            .env(ARGUMENTS_VARIABLE, self.get_arguments(id).to_command_line().join("\n".as_ref()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    fn send_start(&mut self, index: usize, is_restart: bool) {
        let command = Command::Start { genesis_unix_nanos: self.genesis_unix_nanos, is_restart };
        command.write_to(self.children[index].stdin.as_mut().unwrap()).unwrap();
    }

    fn read_records(&self, id: u32) -> Vec<Record> {
        let entries = EventLogReader::new(self.get_arguments(id).event_log).read_entries(usize::MAX).unwrap();
        let records = entries.into_iter().filter_map(|entry| match entry.item {
            LogItem::Event(Event::Saved(record)) => Some(*record),
            _ => None,
        });
        records.collect()
    }

    fn get_saved_slot(&self, id: u32) -> Slot {
        self.read_records(id).last().map_or(Slot::GENESIS, |record| record.slot)
    }

    fn wait_until_saved(&self, id: u32, slot: Slot) {
        let start = Instant::now();
        while self.get_saved_slot(id) < slot {
            assert!(start.elapsed() < Duration::from_secs(120), "node {id} did not save slot {slot}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Waiting closes the control pipe.
        self.children.iter_mut().for_each(|child| drop(child.wait()));
    }
}

/// Waits for a node that must stop by itself, and returns its exit status and its standard error.
fn wait_for_failure(child: &mut Child) -> (Option<i32>, String) {
    let mut message = String::new();
    child.stderr.take().unwrap().read_to_string(&mut message).unwrap();
    (child.wait().unwrap().code(), message)
}

#[test]
fn killed_node_rejoins_with_the_same_records() {
    let mut cluster = Cluster::start("");
    cluster.wait_until_saved(3, Slot(2));
    cluster.children[3].kill().unwrap();
    cluster.children[3].wait().unwrap();
    cluster.wait_until_saved(0, cluster.get_saved_slot(3) + 3);
    cluster.children[3] = cluster.spawn_node(3);
    cluster.send_start(3, true);
    let final_slot = cluster.get_saved_slot(0) + 3;
    (0..NODE_COUNT).for_each(|id| cluster.wait_until_saved(id, final_slot));

    let expected = cluster.read_records(0);
    for id in 1..NODE_COUNT {
        for record in cluster.read_records(id).iter().filter(|record| record.slot <= final_slot) {
            assert!(expected.contains(record), "node {id} saved {record:?}");
        }
    }
    assert!(cluster.children.iter_mut().all(|child| child.wait().unwrap().success()));
}

#[test]
fn full_disk_stops_only_that_node() {
    let mut cluster = Cluster::start(r#"faults = [{ kind = "disk-full", validators = "2", slots = "2-1000" }]"#);
    let (status, message) = wait_for_failure(&mut cluster.children[2]);
    assert_eq!(status, Some(DISK_FAILURE_EXIT_STATUS.into()), "{message}");
    assert!(message.contains("No space left"), "{message}");
    cluster.wait_until_saved(0, cluster.get_saved_slot(2) + 3);
}

#[test]
fn refuses_secret_file_that_others_can_read() {
    let cluster = Cluster::create("");
    fs::set_permissions(cluster.get_arguments(0).secrets, fs::Permissions::from_mode(0o644)).unwrap();
    let (status, message) = wait_for_failure(&mut cluster.spawn_node(0));
    assert_eq!(status, Some(2));
    assert!(message.contains("has mode 644"), "{message}");
}
