//! Runs supervisors with their real threads and files. The hosts' services are function calls.

#![cfg(target_os = "linux")]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use slotsim_replication::{
    ARCHIVE_FILE_NAME, LOG_FILE_NAME, MAX_PENDING_INPUT_BYTES, SupervisorHandle, Transport, create_record_request,
};
use slotsim_supervisor::{
    Cause, CoordinatorSettings, GenerationId, Input, Inventory, LossCause, Output, RestartCause, Settings, StoreReport,
    StoreVersion,
};
use slotsim_types::{NodeId, ProtocolTime};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);

/// Host `i` has validator `i`.
struct Cluster {
    directory: TempDir,
    host_count: usize,
    hosts: Arc<Mutex<BTreeMap<usize, SupervisorHandle>>>,
    coordinator: Option<(SupervisorHandle, Receiver<Output>)>,
    process_count: u64,
    declared_lost_hosts: BTreeSet<usize>,
}

impl Cluster {
    fn new(host_count: usize) -> Cluster {
        let (directory, declared_lost_hosts) = (tempfile::tempdir().unwrap(), BTreeSet::new());
        Cluster {
            directory,
            host_count,
            hosts: Arc::default(),
            coordinator: None,
            process_count: 0,
            declared_lost_hosts,
        }
    }

    fn get_log_path(&self, name: impl ToString) -> PathBuf {
        self.directory.path().join(name.to_string()).join(LOG_FILE_NAME)
    }

    fn create_arguments(&mut self) -> (Settings, u64, Transport) {
        let (indices, hosts) = (0..self.host_count, self.hosts.clone());
        let settings = Settings {
            validator_count: self.host_count as u32,
            hosts: indices.clone().collect(),
            node_hosts: indices.collect(),
            is_wall_clock: false,
            initial_host_count: self.host_count,
            ..Settings::default()
        };
        let transport = Transport::Remote(Box::new(move |index| {
            let hosts = hosts.clone();
            Box::new(move |request| {
                let host = hosts.lock().get(&index).cloned().context("connection refused")?;
                host.answer_request(&request)
            })
        }));
        self.process_count += 1;
        // A stopped host keeps its socket, so each pair of a host and a coordinator has its own.
        let (name, pair_number) = (self.directory.path().file_name(), self.process_count.div_ceil(2));
        let local_transport = Transport::Local(format!("slotsim-test-{name:?}-{pair_number}"));
        (settings, self.process_count, if self.host_count == 1 { local_transport } else { transport })
    }

    /// The host's store ends at `offset`.
    fn start_host(&mut self, index: usize, offset: u64) {
        let ((settings, process, transport), path) = (self.create_arguments(), self.get_log_path(index));
        let (host, outputs) =
            SupervisorHandle::start_host(path.parent().unwrap(), settings, index, process, transport).unwrap();
        self.hosts.lock().insert(index, host.clone());
        let (node, version) = (NodeId(index as u32), StoreVersion { position: (0, offset), ..Default::default() });
        thread::spawn(move || {
            for output in outputs {
                if let Output::Fence { generation, .. } = output {
                    let stores = [(node, StoreReport { version, ..Default::default() })].into();
                    host.send_input(Input::Fenced {
                        generation,
                        inventory: Inventory { stores, ..Default::default() },
                    });
                }
            }
        });
    }

    fn start_processes(&mut self, offset: u64) {
        (0..self.host_count).for_each(|index| self.start_host(index, offset));
        let ((settings, process, transport), path) = (self.create_arguments(), self.get_log_path("coordinator"));
        let timeouts = CoordinatorSettings {
            failover_timeout: TIMEOUT,
            host_timeout: TIMEOUT,
            is_start_manual: false,
            witness_timeout: Duration::ZERO,
            lease_duration: Duration::ZERO,
            declared_lost_hosts: self.declared_lost_hosts.clone(),
            surplus_hosts: [].into(),
            reached_time: None,
            replay: None,
            is_standby: false,
            is_from_bundle: false,
        };
        let result =
            SupervisorHandle::start_coordinator(path.parent().unwrap(), settings, timeouts, process, transport);
        self.coordinator = Some(result.unwrap());
    }

    fn stop_processes(&mut self) {
        self.coordinator.take().inspect(|(coordinator, _)| coordinator.stop());
        std::mem::take(&mut *self.hosts.lock()).values().for_each(SupervisorHandle::stop);
    }

    fn get_host(&self, index: usize) -> SupervisorHandle {
        self.hosts.lock()[&index].clone()
    }

    /// Returns the time of the next start and the inputs before it, or the first refusal.
    fn wait_for_start(&self) -> Result<(i64, Vec<Vec<u8>>), Cause> {
        let ((coordinator, outputs), mut inputs) = (self.coordinator.as_ref().unwrap(), Vec::new());
        loop {
            match outputs.recv_timeout(TIMEOUT).unwrap() {
                Output::ApplyInput(input) => inputs.push(input.data.to_vec()),
                Output::ListFaultyValidators { generation, .. } => {
                    coordinator.send_input(Input::FaultyValidators { generation, validators: [].into() });
                }
                Output::Start(lineage) => return Ok((lineage.generations.last().unwrap().1.time.as_nanos(), inputs)),
                Output::Wait(Cause::SilentHosts(_)) => {}
                Output::Wait(cause) | Output::Stop(cause) => return Err(cause),
                _ => {}
            }
        }
    }

    /// Starts a run in which host 0 records the offset 7 and commits the bound 99 and one input.
    fn start_run(host_count: usize) -> Cluster {
        let mut cluster = Cluster::new(host_count);
        cluster.start_processes(0);
        assert_eq!(cluster.wait_for_start(), Ok((0, vec![])));
        let (host, version) = (cluster.get_host(0), StoreVersion { position: (0, 7), ..Default::default() });
        host.send_input(Input::RequestBound(ProtocolTime::from_nanos(99)));
        assert_eq!(
            host.commit_input(ProtocolTime::from_nanos(150), b"input".to_vec(), TIMEOUT).unwrap(),
            ProtocolTime::from_nanos(150)
        );
        host.send_input(Input::StoreVersions([(NodeId(0), version)].into()));
        cluster
    }
}

#[track_caller]
fn wait_until(is_done: impl Fn() -> bool) {
    let started_at = std::time::Instant::now();
    while !is_done() {
        assert!(started_at.elapsed() < TIMEOUT, "the condition was not met within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(5));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop_processes();
    }
}

#[test]
fn agent_of_one_machine_commits_the_inputs_of_its_coordinator() {
    let cluster = Cluster::start_run(1);
    let (coordinator, _) = cluster.coordinator.as_ref().unwrap();
    assert_eq!(
        coordinator.commit_input(ProtocolTime::ZERO, vec![0; MAX_PENDING_INPUT_BYTES], TIMEOUT).unwrap(),
        ProtocolTime::from_nanos(150)
    );
    let error =
        coordinator.commit_input(ProtocolTime::ZERO, vec![0; MAX_PENDING_INPUT_BYTES + 1], TIMEOUT).unwrap_err();
    assert!(error.to_string().contains("the limit is 4194304"), "{error}");
}

#[test]
fn input_that_a_majority_has_committed_waits_for_the_third_host() {
    let mut cluster = Cluster::start_run(3);
    let (host, third_host) = (cluster.get_host(0), cluster.hosts.lock().remove(&2).unwrap());
    let submitter = host.clone();
    let submission = thread::spawn(move || submitter.commit_input(ProtocolTime::ZERO, b"second".to_vec(), TIMEOUT));
    let (_, outputs) = cluster.coordinator.as_mut().unwrap();
    outputs.iter().find(|it| matches!(it, Output::ApplyInput(input) if *input.data == *b"second")).unwrap();
    (0..20).for_each(|_| host.commit_transient_input(Vec::new(), TIMEOUT).unwrap());
    assert!(!submission.is_finished(), "the input was acknowledged without host 2");
    cluster.hosts.lock().insert(2, third_host);
    submission.join().unwrap().unwrap();
}

#[test]
fn bound_and_inputs_survive_torn_and_absent_files() {
    let mut cluster = Cluster::start_run(2);
    cluster.stop_processes();
    fs::remove_file(cluster.get_log_path("coordinator")).unwrap();
    let path = cluster.get_log_path(0);
    fs::write(&path, [fs::read(&path).unwrap(), vec![9, 0, 0, 0, 1]].concat()).unwrap();
    for _ in 0..2 {
        cluster.start_processes(7);
        assert_eq!(cluster.wait_for_start(), Ok((100, vec![b"input".to_vec()])));
        cluster.stop_processes();
    }
}

#[test]
fn damaged_log_of_the_only_voter_is_refused_until_its_host_is_declared_lost() {
    let mut cluster = Cluster::start_run(1);
    for data in [b"second", b"latest"] {
        cluster.get_host(0).commit_input(ProtocolTime::ZERO, data.to_vec(), TIMEOUT).unwrap();
    }
    cluster.stop_processes();
    let path = cluster.get_log_path(0);
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(6).position(|window| window == b"second").unwrap();
    bytes[offset] ^= 1;
    fs::write(&path, &bytes).unwrap();
    cluster.start_processes(7);
    assert_eq!(cluster.wait_for_start(), Err(Cause::DamagedLog([0].into())));
    cluster.stop_processes();
    assert_eq!(fs::read(&path).unwrap(), bytes);

    let expected_inputs = Vec::from(["input", "second", "latest"].map(Vec::from));
    for declared_lost_hosts in [[0].into(), [].into()] {
        cluster.declared_lost_hosts = declared_lost_hosts;
        cluster.start_processes(7);
        assert_eq!(cluster.wait_for_start(), Ok((100, expected_inputs.clone())));
        cluster.stop_processes();
    }
}

#[test]
fn refused_resume_changes_no_file() {
    let mut cluster = Cluster::start_run(2);
    cluster.stop_processes();
    let read_files =
        |cluster: &Cluster| ["coordinator", "0", "1"].map(|it| fs::read(cluster.get_log_path(it)).unwrap());
    let expected_files = read_files(&cluster);
    cluster.start_processes(6);
    let losses = [(0, [(NodeId(0), LossCause::Outdated)].into())].into();
    assert_eq!(
        cluster.wait_for_start(),
        Err(Cause::TooManyLosses { count: 1, limit: 0, losses, restart_cause: RestartCause::NoReplay })
    );
    cluster.stop_processes();
    assert_eq!(read_files(&cluster), expected_files);
}

#[test]
fn confirmed_record_of_a_version_survives_a_kill() {
    let mut cluster = Cluster::start_run(2);
    let send_record =
        |version| cluster.get_host(1).answer_request(&create_record_request([(NodeId(0), version)].into())?);
    let generation = GenerationId { number: 9, id: 9 };
    send_record(StoreVersion { generation, ..Default::default() }).unwrap_err();
    wait_until(|| send_record(StoreVersion { position: (0, 8), ..Default::default() }).is_ok());
    let bytes_at_kill = fs::read(cluster.get_log_path(1)).unwrap();
    cluster.stop_processes();
    fs::write(cluster.get_log_path(1), bytes_at_kill).unwrap();

    cluster.start_processes(7);
    let Err(Cause::TooManyLosses { losses, .. }) = cluster.wait_for_start() else { panic!("the old store has passed") };
    assert_eq!(losses, [(0, [(NodeId(0), LossCause::Outdated)].into())].into());
}

#[test]
fn hosts_join_once_their_directories_appear() {
    let mut cluster = Cluster::start_run(3);
    let root = cluster.directory.path().to_owned();
    let get_paths = |index: usize| (root.join(index.to_string()), root.join(format!("unmounted-{index}")));
    for index in [1, 2] {
        cluster.get_host(index).stop();
        fs::rename(get_paths(index).0, get_paths(index).1).unwrap();
    }
    [1, 2].into_iter().for_each(|index| cluster.start_host(index, 7));
    cluster.get_host(0).stop();
    cluster.start_host(0, 7);
    // The cause also names host 0 while its last status predates the generation.
    while cluster.wait_for_start().unwrap_err() != Cause::NoMajority([1, 2].into()) {}
    for (directory, moved_directory) in [1, 2].map(get_paths) {
        assert!(!directory.exists());
        if directory.ends_with("2") {
            fs::rename(moved_directory, directory).unwrap();
        }
    }
    // The refusal is reported again if a host was silent in between.
    assert_eq!((0..).find_map(|_| cluster.wait_for_start().ok()).unwrap().0, 100);
}

/// `format-1.bin` is the log of host 0 after `Cluster::start_run(2)`.
#[test]
fn log_of_format_1_opens() {
    let mut cluster = Cluster::new(2);
    cluster.process_count = 100;
    for path in [0, 1].map(|index| cluster.get_log_path(index)) {
        fs::create_dir(path.parent().unwrap()).unwrap();
        fs::write(path, include_bytes!("format-1.bin")).unwrap();
    }
    cluster.start_processes(6);
    assert!(matches!(cluster.wait_for_start(), Err(Cause::TooManyLosses { .. })));
    cluster.stop_processes();
    cluster.start_processes(7);
    assert_eq!(cluster.wait_for_start(), Ok((100, vec![b"input".to_vec()])));
}

#[test]
fn failed_write_is_reported_and_repeated() {
    let mut cluster = Cluster::new(1);
    let temporary_path = cluster.get_log_path(0).with_added_extension("tmp");
    fs::create_dir_all(&temporary_path).unwrap();
    cluster.start_processes(0);
    wait_until(|| cluster.get_host(0).get_write_error().is_some());
    fs::remove_dir(temporary_path).unwrap();
    assert_eq!((cluster.wait_for_start(), cluster.get_host(0).get_write_error()), (Ok((0, vec![])), None));
}

/// Returns a stopped run of three hosts whose logs are compacted, and its inputs.
fn create_compacted_run() -> (Cluster, Vec<Vec<u8>>) {
    let (mut cluster, mut inputs) = (Cluster::start_run(3), vec![b"input".to_vec()]);
    for round in 0..2 {
        for index in 0..8 {
            let data = vec![8 * round + index; 200_000];
            cluster.get_host(1).commit_transient_input(data.clone(), TIMEOUT).unwrap();
            cluster.get_host(1).commit_input(ProtocolTime::ZERO, data.clone(), TIMEOUT).unwrap();
            inputs.push(data);
        }
        let get_length = |path: PathBuf| fs::metadata(path).map_or(0, |metadata| metadata.len());
        let expected_length = 1_600_000 * (u64::from(round) + 1);
        for path in ["coordinator", "0", "1", "2"].map(|name| cluster.get_log_path(name)) {
            wait_until(|| {
                get_length(path.with_file_name(ARCHIVE_FILE_NAME)).abs_diff(expected_length) < 250_000
                    && get_length(path.clone()) < 250_000
            });
        }
    }
    cluster.stop_processes();
    (cluster, inputs)
}

#[test]
fn archived_inputs_reach_an_empty_coordinator_and_a_host_with_a_damaged_archive() {
    let (mut cluster, inputs) = create_compacted_run();
    for host in 0..3 {
        fs::remove_dir_all(cluster.get_log_path("coordinator").parent().unwrap()).unwrap();
        let path = cluster.get_log_path(host).with_file_name(ARCHIVE_FILE_NAME);
        let mut bytes = fs::read(&path).unwrap();
        bytes[1_500_000] ^= 1;
        fs::write(&path, bytes).unwrap();
        cluster.start_processes(7);
        assert!(cluster.wait_for_start() == Ok((100, inputs.clone())), "the inputs differ after damage on host {host}");
        cluster.stop_processes();
    }
}

#[test]
fn running_processes_supply_the_inputs_although_every_archive_is_damaged() {
    let (mut cluster, inputs) = create_compacted_run();
    cluster.start_processes(7);
    cluster.wait_for_start().unwrap();
    for path in ["coordinator", "0", "1"].map(|name| cluster.get_log_path(name).with_file_name(ARCHIVE_FILE_NAME)) {
        let mut bytes = fs::read(&path).unwrap();
        bytes[1_500_000] ^= 1;
        fs::write(&path, bytes).unwrap();
    }
    cluster.get_host(2).stop();
    fs::remove_dir_all(cluster.get_log_path(2).parent().unwrap()).unwrap();
    cluster.start_host(2, 7);
    cluster.wait_for_start().unwrap();
    cluster.get_host(2).commit_input(ProtocolTime::ZERO, Vec::new(), TIMEOUT).unwrap();
    let archive = fs::read(cluster.get_log_path(2).with_file_name(ARCHIVE_FILE_NAME)).unwrap();
    assert!(archive.len() > inputs[..inputs.len() - 2].concat().len(), "the archive has {} bytes", archive.len());
}
