//! Hosts that start again without their data, or with an old copy of it, while the rest of the run continues.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::cluster::{
    Process, Workspace, assert_output, erase_directory, get_process_state, has_threads, reserve_cores, wait_until,
};
use crate::hosts::{
    FREQUENT_CHECKPOINTS, assert_run_has_recovered, create_host_options, kill_process, spawn_cluster, spawn_host,
    wait_for_checkpoint,
};
use crate::stale_state::{SHORT_SLOTS, copy_directory, inject_empty_slot, interrupt_run};
use crate::store_damage::read_disk_loss_counts;

/// Starts `slotsim` with `arguments`, and with its standard error in the file `name`.
fn spawn_logged(workspace: &Workspace, arguments: &str, name: &str) -> Process {
    let file = File::create(workspace.get_path(name)).unwrap();
    workspace.spawn_command(workspace.create_command(arguments).stdout(Stdio::piped()).stderr(file))
}

/// Like [`spawn_cluster`], with the coordinator's standard error in `run.txt`.
fn spawn_logged_cluster(workspace: &Workspace, options: &str) -> (Process, [Process; 5]) {
    let run = spawn_logged(workspace, &format!("run small.toml --output out {options}"), "run.txt");
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    (run, [0, 1, 2, 3, 4].map(|index| spawn_host(workspace, index)))
}

/// Waits until `run.txt` contains `text`, and fails if a generation after `generation` starts first.
fn wait_for_refused_generation(workspace: &Workspace, generation: u64, text: &str) {
    wait_until(&format!("run.txt contains `{text}`"), || {
        assert_eq!(workspace.read_generation(), generation, "a host has joined");
        fs::read_to_string(workspace.get_path("run.txt")).unwrap().contains(text)
    });
}

/// Waits until the file `name` contains `text`, and fails if one of validators 1 to 4 starts first.
fn wait_for_refusal(workspace: &Workspace, name: &str, text: &str) {
    wait_until(&format!("{name} contains `{text}`"), || {
        assert!((1..5).all(|index| workspace.fetch_json(index, "/v1/status").is_none()), "a node has started");
        fs::read_to_string(workspace.get_path(name)).unwrap().contains(text)
    });
}

fn read_records(workspace: &Workspace) -> Vec<Value> {
    serde_json::from_value(workspace.fetch_json(0, "/v1/slots").unwrap()).unwrap()
}

/// Kills `hosts`, and waits for the end of validators 1 to 4.
fn kill_hosts(workspace: &Workspace, hosts: impl IntoIterator<Item = Process>) {
    hosts.into_iter().for_each(kill_process);
    wait_until("the nodes have ended", || (1..5).all(|index| workspace.fetch_json(index, "/v1/status").is_none()));
}

/// Kills `hosts`, and waits for the end of every node.
fn kill_all_hosts(workspace: &Workspace, hosts: [Process; 5]) {
    end_all_nodes(workspace, || kill_hosts(workspace, hosts));
}

/// Calls `end_hosts`, and waits for the end of every node.
fn end_all_nodes(workspace: &Workspace, end_hosts: impl FnOnce()) {
    wait_until("endpoints.json has every pid", || workspace.read_endpoints().iter().all(|it| it.pid.is_some()));
    let pids = Vec::from_iter(workspace.read_endpoints().iter().filter_map(|endpoint| endpoint.pid));
    end_hosts();
    wait_until("every node has ended", || pids.iter().all(|&pid| get_process_state(pid).is_none()));
}

fn spawn_host_in(workspace: &Workspace, index: usize, directory: &str) -> Process {
    let arguments = format!("host out/bundle.json --index {index} --directory {directory}");
    spawn_logged(workspace, &arguments, &format!("host-{index}.txt"))
}

/// Copies `disks` to `old` while `hosts` are stopped, and returns the number of saved slots.
fn copy_host_directories(workspace: &Workspace, hosts: &[Process]) -> u64 {
    hosts.iter().for_each(|host| host.send_signal(Signal::SIGSTOP));
    // A node may still remove a temporary file meanwhile.
    wait_until("the directories are copied", || {
        Command::new("cp").args(["-aT", "disks", "old"]).current_dir(workspace.get_path("")).status().unwrap().success()
    });
    let copied_slot_count = read_records(workspace).len() as u64;
    hosts.iter().for_each(|host| host.send_signal(Signal::SIGCONT));
    copied_slot_count
}

fn assert_records_are_kept(workspace: &Workspace, output: &Output, records: &[Value]) {
    let rows = assert_run_has_recovered(workspace, output);
    for (record, row) in records.iter().zip(&rows) {
        assert_eq!(record["block_id"], serde_json::to_value(row.block_id).unwrap());
    }
}

/// Restarts hosts 1 to 4, which have five of the seven validators, without their directories and then with them.
fn assert_hosts_wait_for_their_data(clock: &str) {
    let (workspace, (options, _ports)) = (Workspace::new(30, ""), create_host_options());
    let (run, [_first_host, hosts @ ..]) =
        spawn_cluster(&workspace, &format!("{options} --clock {clock} {FREQUENT_CHECKPOINTS}"));
    workspace.wait_for_saved_slot(0, 4);
    if clock != "wall" {
        wait_for_checkpoint(&workspace);
    }
    let records = read_records(&workspace);
    kill_hosts(&workspace, [run].into_iter().chain(hosts));

    let spawn_hosts = |restored_count| {
        [1, 2, 3, 4]
            .map(|index| spawn_host_in(&workspace, index, if index <= restored_count { "disks" } else { "unmounted" }))
    };
    // Hosts 2 to 4 still have a third of the validators.
    for restored_count in [0, 1] {
        let (hosts, output) = (spawn_hosts(restored_count), workspace.execute("resume out"));
        (restored_count + 1..5).for_each(|index| assert_output(&output, 2, &format!("unmounted/host-{index}")));
        assert!(!workspace.get_path("unmounted").exists());
        kill_hosts(&workspace, hosts);
    }
    // Host 4 has lost its disk for good.
    let _hosts = spawn_hosts(3);
    assert_records_are_kept(&workspace, &workspace.execute("resume out"), &records);
}

#[test]
#[ignore = "needs many processes"]
fn quorum_of_hosts_without_data_waits_on_the_protocol_clock() {
    assert_hosts_wait_for_their_data("paced");
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn quorum_of_hosts_without_data_waits_on_the_wall_clock() {
    let _lock = reserve_cores();
    assert_hosts_wait_for_their_data("wall");
}

#[test]
#[ignore = "needs many processes"]
fn all_hosts_without_data_or_from_old_copies_wait_beside_a_running_coordinator() {
    let (workspace, (options, _ports)) = (Workspace::new(24, ""), create_host_options());
    let (run, hosts) = spawn_logged_cluster(&workspace, &format!("{options} {FREQUENT_CHECKPOINTS}"));
    workspace.wait_for_saved_slot(0, 1);
    let copied_slot_count = copy_host_directories(&workspace, &hosts);
    workspace.wait_for_saved_slot(0, copied_slot_count + 9);
    let records = read_records(&workspace);
    kill_hosts(&workspace, hosts);

    for (directory, text) in [("unmounted", "unmounted/host-4"), ("old", "7 validators would be lost")] {
        let hosts = [0, 1, 2, 3, 4].map(|index| spawn_host_in(&workspace, index, directory));
        wait_for_refusal(&workspace, "run.txt", text);
        kill_hosts(&workspace, hosts);
    }
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_records_are_kept(&workspace, &run.wait_for_output(), &records);
}

fn get_store_path(workspace: &Workspace, validator: usize) -> PathBuf {
    workspace.get_path(&format!("disks/host-{}/nodes/validator-{validator}/data", validator % 5))
}

/// Restarts host `index` of five, and moves the stores of its validators to `store-<validator>` meanwhile.
fn restart_host_without_stores(workspace: &Workspace, index: usize, host: Process) -> Process {
    kill_process(host);
    for validator in (index..7).step_by(5) {
        wait_until("the validator has ended", || workspace.fetch_json(validator, "/v1/status").is_none());
        fs::rename(get_store_path(workspace, validator), workspace.get_path(&format!("store-{validator}"))).unwrap();
    }
    spawn_host_in(workspace, index, "disks")
}

fn wait_for_ready_validators(workspace: &Workspace) {
    let is_ready = |index| workspace.fetch_json(index, "/v1/status").is_some_and(|status| status["ready"] == true);
    wait_until("every validator is ready", || (0..7).all(is_ready));
}

fn assert_records_are_served(workspace: &Workspace, records: &[Value]) {
    for index in 0..7 {
        workspace.wait_for_saved_slot(index, records.len() as u64);
        assert_eq!(workspace.fetch_json(index, "/v1/slots").unwrap().as_array().unwrap()[..records.len()], *records);
    }
}

/// Hosts 1 to 4 have five of the seven validators. Validators 0 and 5 are down, and those of hosts 1 to 3 are too few to
/// repair their stores. Host 1 has two, so no other host may join without its store.
#[test]
#[ignore = "needs eight cores for the wall clock"]
fn hosts_that_lose_their_stores_in_turn_form_no_quorum_on_the_wall_clock() {
    let (_lock, workspace, (options, _ports)) = (reserve_cores(), Workspace::new(1000, ""), create_host_options());
    let (_run, [_first_host, second_host, hosts @ ..]) =
        spawn_logged_cluster(&workspace, &format!("{options} --clock wall"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 4));
    let records = read_records(&workspace);
    assert_output(&workspace.execute("fault out crash --validators 0,4,5"), 0, "accepted");
    wait_until("the fault has begun", || {
        [0, 4, 5].iter().all(|&index| workspace.fetch_json(index, "/v1/status").is_none())
    });
    let generation = workspace.read_generation();
    let _second_host = restart_host_without_stores(&workspace, 1, second_host);
    wait_until("host 1 has joined", || {
        workspace.read_generation() > generation && workspace.fetch_json(1, "/v1/status").is_some()
    });
    let generation = workspace.read_generation();
    let _hosts = Vec::from_iter(hosts.into_iter().zip(2..).map(|(host, index)| {
        let host = restart_host_without_stores(&workspace, index, host);
        wait_for_refused_generation(&workspace, generation, &format!("{} validators would be lost", index + 1));
        host
    }));
    for index in 2..5 {
        fs::rename(workspace.get_path(&format!("store-{index}")), get_store_path(&workspace, index)).unwrap();
    }
    wait_until("the hosts have joined", || {
        workspace.read_generation() > generation && workspace.fetch_json(2, "/v1/status").is_some()
    });
    assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
    assert_records_are_served(&workspace, &records);
}

fn assert_every_host_rejoins_after_the_previous_repair(clock: &str) {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (_run, hosts) = spawn_cluster(&workspace, &format!("{options} --clock {clock}"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 4));
    let records = read_records(&workspace);
    let _hosts = Vec::from_iter(hosts.into_iter().enumerate().map(|(index, host)| {
        let host = restart_host_without_stores(&workspace, index, host);
        wait_for_ready_validators(&workspace);
        host
    }));
    assert_records_are_served(&workspace, &records);
}

#[test]
#[ignore = "needs many processes"]
fn every_host_may_lose_its_stores_after_the_previous_repair_on_the_protocol_clock() {
    assert_every_host_rejoins_after_the_previous_repair("paced");
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn every_host_may_lose_its_stores_after_the_previous_repair_on_the_wall_clock() {
    let _lock = reserve_cores();
    assert_every_host_rejoins_after_the_previous_repair("wall");
}

fn read_host_state(workspace: &Workspace, directory: &str, index: usize) -> Value {
    let path = workspace.get_path(&format!("{directory}/host-{index}/hosts/{index}/state.json"));
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap_or_default()
}

#[test]
fn hosts_restart_from_complete_copies_beside_one_lost_store() {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (_run, hosts) = spawn_cluster(&workspace, &format!("{options} --clock paced"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 4));
    let records = read_records(&workspace);
    kill_all_hosts(&workspace, hosts);
    copy_directory(&workspace, "disks", "moved");
    erase_directory(&workspace.get_path("moved/host-1/nodes/validator-1/data"));

    let _hosts = [0, 2, 3, 4, 1].map(|index| spawn_host_in(&workspace, index, "moved"));
    assert_records_are_served(&workspace, &records);
}

/// Hosts 0, 2 and 3 have four of the seven validators, so their copies cannot become ready before host 1 joins.
fn assert_host_with_one_lost_store_joins_complete_copies(end_hosts: fn(&Workspace, [Process; 5])) {
    let (_lock, workspace, (options, _ports)) = (reserve_cores(), Workspace::new(1000, ""), create_host_options());
    let (_run, hosts) = spawn_cluster(&workspace, &format!("{options} --clock wall --allow-overload"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 4));
    let records = read_records(&workspace);
    end_hosts(&workspace, hosts);
    copy_directory(&workspace, "disks", "moved");
    erase_directory(&workspace.get_path("moved/host-1/nodes/validator-1/data"));

    let _hosts = [0, 2, 3, 1, 4].map(|index| spawn_host_in(&workspace, index, "moved"));
    assert_records_are_served(&workspace, &records);
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn host_with_one_lost_store_joins_complete_copies_on_the_wall_clock() {
    assert_host_with_one_lost_store_joins_complete_copies(kill_all_hosts);
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn host_with_one_lost_store_joins_copies_of_stopped_hosts_on_the_wall_clock() {
    assert_host_with_one_lost_store_joins_complete_copies(|workspace, [hosts @ .., last_host]| {
        wait_for_host_reports(workspace, 1);
        end_all_nodes(workspace, || {
            // The run would end if every host reported its stop.
            kill_process(last_host);
            hosts.iter().for_each(|host| host.send_signal(Signal::SIGTERM));
            hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
        });
    });
}

/// Waits until `slots.csv` has the row of `slot`, for which the coordinator needs a report of every host.
fn wait_for_host_reports(workspace: &Workspace, slot: usize) {
    wait_until(&format!("slots.csv has slot {slot}"), || {
        fs::read_to_string(workspace.get_path("out/slots.csv")).is_ok_and(|text| text.lines().count() > slot)
    });
}

/// Hosts 0, 2 and 3 have four of the seven validators, and host 1 has two.
#[test]
#[ignore = "needs eight cores for the wall clock"]
fn empty_host_waits_beside_old_copies_on_the_wall_clock() {
    let (_lock, workspace, (options, _ports)) = (reserve_cores(), Workspace::new(1000, ""), create_host_options());
    let (_run, hosts) = spawn_logged_cluster(&workspace, &format!("{options} --clock wall --allow-overload"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 1));
    workspace.wait_for_saved_slot(0, copy_host_directories(&workspace, &hosts) + 4);
    kill_all_hosts(&workspace, hosts);

    assert_empty_host_waits_beside(&workspace, "old");
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn empty_host_waits_beside_outdated_original_directories_on_the_wall_clock() {
    let (_lock, workspace, (options, _ports)) = (reserve_cores(), Workspace::new(1000, ""), create_host_options());
    let (_run, hosts) = spawn_logged_cluster(&workspace, &format!("{options} --clock wall --allow-overload"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 1));
    kill_all_hosts(&workspace, hosts);
    copy_directory(&workspace, "disks", "moved");
    let hosts = [0, 1, 2, 3, 4].map(|index| spawn_host_in(&workspace, index, "moved"));
    wait_until("the copies are ready", || {
        (0..7).all(|index| workspace.fetch_json(index, "/v1/status").is_some_and(|status| status["ready"] == true))
    });
    wait_until("no host lists an unrepaired node", || {
        (0..5).all(|index| {
            read_host_state(&workspace, "moved", index)["unrepaired_nodes"].as_array().is_some_and(Vec::is_empty)
        })
    });
    wait_for_host_reports(&workspace, read_records(&workspace).len() + 4);
    kill_all_hosts(&workspace, hosts);
    assert_empty_host_waits_beside(&workspace, "disks");
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn original_directories_are_outdated_after_a_short_run_from_copies_and_a_new_coordinator_on_the_wall_clock() {
    let (_lock, workspace, (options, _ports)) = (reserve_cores(), Workspace::new(1000, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} --clock wall --allow-overload"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 1));
    kill_all_hosts(&workspace, hosts);
    copy_directory(&workspace, "disks", "moved");
    let hosts = [0, 1, 2, 3, 4].map(|index| spawn_host_in(&workspace, index, "moved"));
    wait_until("a node has started from a copy", || workspace.fetch_json(1, "/v1/status").is_some());
    kill_hosts(&workspace, [run].into_iter().chain(hosts));
    let _hosts =
        [0, 1, 2, 3, 4].map(|index| spawn_host_in(&workspace, index, if index == 1 { "moved" } else { "disks" }));
    let _run = spawn_logged(&workspace, "resume out", "run.txt");
    wait_for_refusal(&workspace, "run.txt", "disks/host-4");
}

/// Each host has three of 15 validators, and keeps the store of one.
#[test]
#[ignore = "needs eight cores for the wall clock"]
fn hosts_that_keep_some_stores_and_start_together_form_no_quorum_on_the_wall_clock() {
    let (_lock, workspace, (options, _ports)) = (reserve_cores(), Workspace::new(1000, ""), create_host_options());
    let options = format!("{options} --clock wall --allow-overload --set validators.count=15");
    let (_run, hosts) = spawn_logged_cluster(&workspace, &options);
    workspace.wait_for_saved_slot(0, 1);
    kill_all_hosts(&workspace, hosts);
    (0..10).for_each(|validator| erase_directory(&get_store_path(&workspace, validator)));
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    wait_for_refusal(&workspace, "run.txt", "10 validators would be lost");
}

/// Starts hosts 0, 2 and 3 in `directory`, and host 1 without data. They wait for host 4, and also once that has started.
fn assert_empty_host_waits_beside(workspace: &Workspace, directory: &str) {
    let generation = workspace.read_generation();
    let _old_hosts = [0, 2, 3].map(|index| spawn_host_in(workspace, index, directory));
    let _empty_host = spawn_host_in(workspace, 1, "unmounted");
    wait_for_refused_generation(workspace, generation, "has no majority");
    let _last_host = spawn_host_in(workspace, 4, directory);
    wait_for_refused_generation(workspace, generation, "unmounted/host-1");
    assert!(!workspace.get_path("unmounted").exists(), "host 1 has joined");
}

/// Hosts 0, 2, 3 and 4 have five of the seven validators. Validators 0, 4 and 5 are down, so no copy becomes ready.
fn assert_host_with_one_lost_store_joins_resumed_copies(clock: &str, stop_signal: Signal) {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} --clock {clock}"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 4));
    let records = read_records(&workspace);
    assert_output(&workspace.execute("fault out crash --validators 0,4,5"), 0, "accepted");
    let is_running = |index| workspace.fetch_json(index, "/v1/status").is_some();
    wait_until("the fault has begun", || ![0, 4, 5].into_iter().any(is_running));
    run.send_signal(stop_signal);
    run.wait_for_output();
    match stop_signal {
        Signal::SIGKILL => kill_hosts(&workspace, hosts),
        _ => hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, "")),
    }
    copy_directory(&workspace, "disks", "moved");

    let _run = workspace.spawn("resume out");
    let [host, _hosts @ ..] = [1, 0, 2, 3, 4].map(|index| spawn_host_in(&workspace, index, "moved"));
    let fetch_time = || workspace.fetch_json(1, "/v1/status").and_then(|status| status["run_time_ms"].as_f64());
    let mut first_time = None;
    wait_until("the clock runs", || fetch_time().is_some_and(|time| time > *first_time.get_or_insert(time) + 2000.0));
    kill_process(host);
    wait_until("validator 1 has ended", || !is_running(1));
    fs::rename(workspace.get_path("moved/host-1/nodes/validator-1/data"), workspace.get_path("store-1")).unwrap();
    let _host = spawn_host_in(&workspace, 1, "moved");
    wait_until("validator 1 has started", || is_running(1));
    assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
    assert_records_are_served(&workspace, &records);
}

#[test]
#[ignore = "needs many processes"]
fn host_with_one_lost_store_joins_resumed_copies_on_the_protocol_clock() {
    assert_host_with_one_lost_store_joins_resumed_copies("paced", Signal::SIGINT);
}

#[test]
#[ignore = "needs many processes"]
fn host_with_one_lost_store_joins_resumed_copies_of_a_killed_run() {
    assert_host_with_one_lost_store_joins_resumed_copies("paced", Signal::SIGKILL);
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn host_with_one_lost_store_joins_resumed_copies_on_the_wall_clock() {
    let _lock = reserve_cores();
    assert_host_with_one_lost_store_joins_resumed_copies("wall --allow-overload", Signal::SIGINT);
}

/// Host 4 has only validator 4, whose downlink would make a repair within the model last many slots.
#[test]
#[ignore = "runs five hosts for 80 slots"]
fn lost_disk_and_a_copy_from_just_after_its_replay_are_no_loss_in_the_model() {
    let settings = r#"network.classes = [{ name = "slow", share = "100%", uplink = "1Gbit/s", downlink = "3Mbit/s" }]"#;
    let (workspace, (options, _ports)) = (Workspace::new(80, settings), create_host_options());
    let overrides = "--set timing.slot=400ms --set timing.speedup=1 --set network.profile=lan --set payload.size=20kB \
                     --set prover.cost=2ms";
    let (run, [_other_hosts @ .., host]) = spawn_cluster(&workspace, &format!("{options} {overrides}"));
    let fetch_status = || workspace.fetch_json(4, "/v1/status").unwrap_or_default();
    let kill_host = |host| {
        kill_process(host);
        wait_until("validator 4 has ended", || fetch_status().is_null());
    };
    run.hold_clock_at(70);
    workspace.wait_for_saved_slot(4, 50);
    kill_host(host);
    fs::rename(workspace.get_path("disks/host-4"), workspace.get_path("lost")).unwrap();
    let host = spawn_host_in(&workspace, 4, "disks");
    workspace.wait_for_saved_slot(4, 50);
    let copied_slot_count = copy_host_directories(&workspace, std::slice::from_ref(&host));
    run.hold_clock_at(80);
    workspace.wait_for_saved_slot(4, copied_slot_count + 4);
    assert_eq!(fetch_status()["ready"], true);
    let records = read_records(&workspace);
    kill_host(host);

    let _host = spawn_host_in(&workspace, 4, "old");
    assert_records_are_kept(&workspace, &run.wait_for_output(), &records);
    assert_eq!(read_disk_loss_counts(&workspace)[..7], [0; 7]);
}

/// Hosts 1 to 4 lose their data in turn. Validators 0, 4 and 5 are down, so no node could repair its store within the model.
fn assert_hosts_that_lose_data_in_turn_are_rebuilt(restart_host: fn(&Workspace, usize, Process) -> Process) {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (_run, [_first_host, hosts @ ..]) = spawn_logged_cluster(&workspace, &format!("{options} --clock paced"));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, 4));
    let records = read_records(&workspace);
    assert_output(&workspace.execute("fault out crash --validators 0,4,5"), 0, "accepted");
    let is_running = |index| workspace.fetch_json(index, "/v1/status").is_some();
    wait_until("the fault has begun", || ![0, 4, 5].into_iter().any(is_running));
    let _hosts = Vec::from_iter(hosts.into_iter().zip(1..).map(|(host, index)| {
        let host = restart_host(&workspace, index, host);
        let is_rebuilt = |path: PathBuf| path.join("shards-0000000000").exists() && !path.join("unrebuilt").exists();
        wait_until("the stores are rebuilt", || {
            (0..7).all(|validator| is_rebuilt(get_store_path(&workspace, validator)))
        });
        host
    }));
    assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
    assert_records_are_served(&workspace, &records);
    assert!(!workspace.open_run().read_rows().unwrap().iter().any(|row| row.is_marked()));
}

#[test]
#[ignore = "needs many processes"]
fn hosts_that_lose_their_stores_in_turn_are_rebuilt() {
    assert_hosts_that_lose_data_in_turn_are_rebuilt(restart_host_without_stores);
}

#[test]
#[ignore = "needs many processes"]
fn hosts_that_lose_their_node_directories_in_turn_are_rebuilt() {
    assert_hosts_that_lose_data_in_turn_are_rebuilt(|workspace, index, host| {
        kill_process(host);
        wait_until("the validators have ended", || {
            (index..7).step_by(5).all(|it| workspace.fetch_json(it, "/v1/status").is_none())
        });
        for name in ["nodes", "flush-positions"] {
            let source = workspace.get_path(&format!("disks/host-{index}/{name}"));
            fs::rename(source, workspace.get_path(&format!("{name}-{index}"))).unwrap();
        }
        spawn_host_in(workspace, index, "disks")
    });
}

/// Returns a run that has resumed from a backup. `abandoned-disks` holds the host directories of an earlier timeline
/// of that backup, which has an empty slot and 60 slots after it.
fn spawn_cluster_beside_abandoned_copy(workspace: &Workspace, options: &str) -> (Process, [Process; 5]) {
    let resume_cluster = || (workspace.spawn("resume out"), [0, 1, 2, 3, 4].map(|index| spawn_host(workspace, index)));
    let stop_cluster = |(run, hosts): (Process, [Process; 5]), slot, name: &str| {
        interrupt_run(workspace, run, slot);
        hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
        ["out", "disks"].iter().for_each(|source| copy_directory(workspace, source, &format!("{name}-{source}")));
        workspace.open_run().read_rows().unwrap().len() as u64
    };
    let slot_count = stop_cluster(spawn_cluster(workspace, &format!("{options} {SHORT_SLOTS}")), 3, "backup");
    let cluster = resume_cluster();
    workspace.wait_for_saved_slot(0, slot_count + 4);
    let empty_slot = inject_empty_slot(workspace);
    stop_cluster(cluster, empty_slot + 60, "abandoned");

    ["out", "disks"].iter().for_each(|target| copy_directory(workspace, &format!("backup-{target}"), target));
    let cluster =
        (spawn_logged(workspace, "resume out", "run.txt"), [0, 1, 2, 3, 4].map(|index| spawn_host(workspace, index)));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, empty_slot + 3));
    cluster
}

/// Restarts hosts 1 to 4, which have five of the seven validators, with foreign stores and then with their own.
fn assert_quorum_of_foreign_stores_waits(is_first_host_down: bool) {
    let (workspace, (options, _ports)) = (Workspace::new(2000, ""), create_host_options());
    let (_run, [first_host, hosts @ ..]) = spawn_cluster_beside_abandoned_copy(&workspace, &options);
    let (records, validators) = (read_records(&workspace), [1, 2, 3, 4, 6]);
    kill_hosts(&workspace, hosts);
    let first_host = if is_first_host_down {
        kill_process(first_host);
        None
    } else {
        Some(first_host)
    };
    wait_until("validator 6 has ended", || workspace.fetch_json(6, "/v1/status").is_none());
    for validator in validators {
        fs::rename(get_store_path(&workspace, validator), workspace.get_path(&format!("store-{validator}"))).unwrap();
        let store = format!("disks/host-{}/nodes/validator-{validator}/data", validator % 5);
        copy_directory(&workspace, &format!("abandoned-{store}"), &store);
    }

    let hosts = [1, 2, 3, 4].map(|index| spawn_host_in(&workspace, index, "disks"));
    let _first_host = first_host.unwrap_or_else(|| spawn_host(&workspace, 0));
    wait_for_refusal(&workspace, "run.txt", "or delete those stores");
    wait_for_refusal(&workspace, "run.txt", "1 store of host 4 is from another timeline");
    kill_hosts(&workspace, hosts);
    for validator in validators {
        erase_directory(&get_store_path(&workspace, validator));
        fs::rename(workspace.get_path(&format!("store-{validator}")), get_store_path(&workspace, validator)).unwrap();
    }
    let _hosts = [1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_records_are_served(&workspace, &records);
}

#[test]
#[ignore = "needs many processes"]
fn quorum_of_foreign_stores_waits() {
    assert_quorum_of_foreign_stores_waits(false);
}

#[test]
#[ignore = "needs many processes"]
fn quorum_of_foreign_stores_waits_if_the_only_other_host_starts_last() {
    assert_quorum_of_foreign_stores_waits(true);
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn host_that_returns_to_its_original_directory_has_lost_the_other_one_on_the_wall_clock() {
    let (_lock, workspace, (options, _ports)) = (reserve_cores(), Workspace::new(40, ""), create_host_options());
    let (run, [_hosts @ .., host]) = spawn_cluster(&workspace, &format!("{options} --clock wall"));
    // Host 4 has validator 4 alone. Its first store gets the longer log, and its second store the later slots.
    workspace.wait_for_saved_slot(4, 16);
    // Its thread of the lowest priority can keep a killed node's ports for many seconds on a loaded machine.
    let kill_host = |host| {
        wait_until("validator 4 has a pid", || workspace.read_pid(4).is_some_and(has_threads));
        let pid = workspace.read_pid(4).unwrap();
        kill_process(host);
        wait_until("validator 4 has ended", || !has_threads(pid));
    };
    kill_host(host);
    let slot_count = read_records(&workspace).len() as u64;
    let host = spawn_host_in(&workspace, 4, "unmounted");
    workspace.wait_for_saved_slot(4, slot_count + 5);
    kill_host(host);
    let _host = spawn_host(&workspace, 4);
    workspace.assert_promises_hold_after_outage(&run.wait_for_output());
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn quorum_of_old_copies_waits_on_the_wall_clock() {
    let _lock = reserve_cores();
    let (workspace, (options, _ports)) = (Workspace::new(30, ""), create_host_options());
    let (run, hosts) = spawn_logged_cluster(&workspace, &format!("{options} --clock wall"));
    workspace.wait_for_saved_slot(0, 1);
    workspace.wait_for_saved_slot(0, copy_host_directories(&workspace, &hosts) + 5);
    let (records, [_first_host, hosts @ ..]) = (read_records(&workspace), hosts);
    kill_hosts(&workspace, hosts);

    let hosts = [1, 2, 3, 4].map(|index| spawn_host_in(&workspace, index, "old"));
    wait_for_refusal(&workspace, "run.txt", "5 validators would be lost");
    kill_hosts(&workspace, hosts);
    let _hosts = [1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_records_are_kept(&workspace, &run.wait_for_output(), &records);
}
