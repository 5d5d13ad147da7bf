//! Real node processes under a minimal supervisor. The test program also serves as the node program.

use clap::Parser;
use procfs::process::{Process, Task};
use slotsim_backend::{KeySet, ModelledBackend};
use slotsim_node::*;
use slotsim_results::{Audit, EngineReport, FailureKind, Measurement, Recorder, RecorderOptions, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{
    Bitmap, ChainSegment, Digest, Event, Fragment, MonotonicTime, NodeId, PayloadId, ProtocolTime, Record, Slot,
};
use std::io::{BufRead, BufReader, Read};
use std::net::{Ipv4Addr, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, process, sync::Arc};

/// Holds the command line of a node, one argument a line.
const ARGUMENTS_VARIABLE: &str = "SLOTSIM_TEST_NODE_ARGUMENTS";
const NODE_COUNT: u32 = 5;
/// Nodes that spin also wait for cores, so a test must end even if every interval seems starved.
const MAX_STARVED_WAIT: Duration = Duration::from_secs(600);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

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
    genesis_monotonic_time: MonotonicTime,
    _ports: PortReservation,
}

impl Cluster {
    fn create(faults: &str) -> Cluster {
        let text = format!("{SCENARIO}{faults}");
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        let config = Arc::new(scenario.create_config(Digest([1; 32])));
        let KeySet { public_keys, secret_keys } = KeySet::generate(&config).unwrap();
        let ports = PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), NODE_COUNT as usize).unwrap();
        let genesis = Genesis {
            config,
            scenario: scenario.to_toml(),
            calibrated_scenario: None,
            public_keys,
            addresses: ports.get_addresses().into(),
        };
        let directory = tempfile::tempdir().unwrap();
        let cluster =
            Cluster { children: Vec::new(), directory, genesis_monotonic_time: MonotonicTime::ZERO, _ports: ports };
        genesis.write_file(&cluster.get_arguments(0).genesis).unwrap();
        let transport_key = TransportKey::generate().unwrap();
        for (signing_keys, id) in secret_keys.into_iter().zip(0..) {
            Secrets { signing_keys, transport_key }.write_file(&cluster.get_arguments(id).secrets).unwrap();
        }
        cluster
    }

    fn start(faults: &str) -> Cluster {
        let mut cluster = Cluster::create(faults);
        cluster.start_nodes(NODE_COUNT);
        cluster
    }

    fn start_nodes(&mut self, node_count: u32) {
        self.children = (0..node_count).map(|id| self.spawn_node(id)).collect();
        for child in &mut self.children {
            let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
            assert!(lines.any(|line| line.unwrap().contains(READY_PREFIX)));
        }
        self.genesis_monotonic_time = slotsim_clock::get_monotonic_time();
        (0..node_count as usize).for_each(|index| self.send_start(index, false));
    }

    fn get_arguments(&self, id: u32) -> NodeArguments {
        let get_path = |name| self.directory.path().join(format!("{name}-{id}"));
        let genesis = self.directory.path().join("genesis");
        let [secrets, data_directory, event_log] = ["secrets", "data", "events"].map(get_path);
        NodeArguments {
            id,
            genesis,
            genesis_cache: None,
            publication_table: None,
            flush_record_table: None,
            journal_table: None,
            clock_table: None,
            audited_slot_file: None,
            flush_position_file: None,
            api_address: None,
            generation: None,
            is_replay: false,
            has_temporary_files: false,
            input_log: None,
            secrets,
            data_directory,
            event_log,
        }
    }

    fn spawn_node(&self, id: u32) -> Child {
        process::Command::new(env::current_exe().unwrap())
            .args(["cluster::run_node_process", "--exact", "--ignored", "--nocapture"])
            .env(ARGUMENTS_VARIABLE, self.get_arguments(id).to_command_line().join("\n".as_ref()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    fn send_start(&mut self, index: usize, is_restart: bool) {
        let command = Command::Start { genesis_monotonic_time: self.genesis_monotonic_time, is_restart };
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

    /// The wall clock does not wait for a node without CPU time, so the timeout excludes the intervals in which the nodes were starved.
    fn wait_until_saved(&self, id: u32, slot: Slot) {
        let (mut unstarved_time, mut sample) = (Duration::ZERO, (Instant::now(), self.read_run_queue_time()));
        let started_at = Instant::now();
        while self.get_saved_slot(id) < slot {
            let has_time = unstarved_time < Duration::from_secs(120) && started_at.elapsed() < MAX_STARVED_WAIT;
            assert!(has_time, "node {id} did not save slot {slot}");
            std::thread::sleep(Duration::from_millis(50));
            let interval = sample.0.elapsed();
            if interval >= SAMPLE_INTERVAL {
                let (_, previous_time) = std::mem::replace(&mut sample, (Instant::now(), self.read_run_queue_time()));
                if sample.1.saturating_sub(previous_time) < interval / 2 {
                    unstarved_time += interval;
                }
            }
        }
    }

    /// Returns how long the nodes' threads have waited for a core, apart from those that run only on an idle one.
    fn read_run_queue_time(&self) -> Duration {
        let processes = self.children.iter().flat_map(|child| Process::new(child.id() as i32));
        let tasks = processes.flat_map(|process| process.tasks().into_iter().flatten().flatten());
        let is_urgent = |task: &Task| task.stat().is_ok_and(|stat| stat.policy != Some(libc::SCHED_IDLE as u32));
        Duration::from_nanos(tasks.filter(is_urgent).flat_map(|task| task.schedstat()).map(|it| it.run_delay).sum())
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

struct EmptyDisks;

impl Audit for EmptyDisks {
    fn read_chain(&mut self, _: NodeId, _: Slot, _: u32) -> Option<ChainSegment> {
        None
    }

    fn get_shard_holders(&mut self, _: PayloadId) -> Bitmap {
        Bitmap::default()
    }

    fn read_shard(&mut self, _: NodeId, _: PayloadId) -> Option<Fragment> {
        None
    }
}

/// Returns the summary of a run that ends with the slot of `time`, and whose only input is `measurement`.
fn check_measurement(
    Genesis { config, scenario, .. }: Genesis,
    time: ProtocolTime,
    measurement: Measurement,
) -> Summary {
    let scenario = Scenario::parse("test", &scenario, &Overrides::default(), &["view-merge"]).unwrap();
    let recorder = Recorder::new_in_memory(RecorderOptions {
        backend: Arc::new(ModelledBackend::new(config.clone())),
        slot_count: config.get_slot_at(time).0,
        faults: scenario.create_shared_fault_schedule(),
        trace: None,
        config,
        scenario,
    });
    let mut collector = recorder.create_collector();
    collector.record_measurement(time, measurement);
    let report = EngineReport { is_complete: true, ..Default::default() };
    recorder.finish([&mut collector], &mut EmptyDisks, report).unwrap()
}

/// The test takes the role of node 1 on another host, and sends only the count of its one datagram of a slot.
#[test]
fn lost_datagram_is_logged_and_marks_its_slot() {
    let mut cluster = Cluster::create("");
    let arguments = cluster.get_arguments(0);
    let mut genesis = Genesis::read_file(&arguments.genesis).unwrap();
    genesis.addresses[1].peer.set_ip([127, 0, 0, 2].into());
    genesis.write_file(&arguments.genesis).unwrap();
    cluster.start_nodes(1);

    // A node ignores the losses before its start. This slot follows that start under any load.
    let slot = Slot(500);
    let time = genesis.config.get_slot_start(slot);
    let key = serde_json::to_value(Secrets::read_file(&arguments.secrets).unwrap().transport_key).unwrap();
    let key = [hex::decode(key.as_str().unwrap()).unwrap(), genesis.config.chain_id.0.into()].concat();
    let count = borsh::to_vec(&(NodeId(1), NodeId(0), [time; 3], 1u64)).unwrap();
    let mac = blake3::keyed_hash(&blake3::derive_key("slotsim datagram count 1", &key), &count);
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    socket.send_to(&[mac.as_bytes(), &count[..]].concat(), genesis.addresses[0].peer).unwrap();

    let (mut log, start) = (EventLogReader::new(arguments.event_log), Instant::now());
    let (logged_time, failure) = loop {
        let failure = log.read_entries(usize::MAX).unwrap().into_iter().find_map(|entry| match entry.item {
            LogItem::Measurement(failure @ Measurement::UnplannedFailure { .. }) => Some((entry.time, failure)),
            _ => None,
        });
        if let Some(failure) = failure {
            break failure;
        }
        assert!(start.elapsed() < Duration::from_secs(120), "node 0 logged no failure");
        std::thread::sleep(Duration::from_millis(50));
    };
    assert_eq!(logged_time, time);
    let summary = check_measurement(genesis, logged_time, failure);
    let [failure] = &summary.unplanned_failures[..] else { panic!("{summary}") };
    assert_eq!((failure.kind, failure.slot, &failure.nodes[..]), (FailureKind::MessageLoss, slot.0, &[0][..]));
    // The earlier slots are marked because they are unsaved.
    assert_eq!(summary.slots.marked_slots.ranges, [(slot.0, slot.0)]);
}
