//! Replacing the disks of a live cluster.

use std::fs;
use std::os::unix::fs::FileExt;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_node::{EventLogWriter, LogEntry, LogItem};
use slotsim_results::{Measurement, PromiseStatus};
use slotsim_store::list_checkpoint_times;
use slotsim_types::{NodeId, ProtocolTime, SECOND};

use crate::cluster::{Workspace, assert_output, erase_directory, get_parent_pid, get_text, reserve_cores, wait_until};
use crate::resume::read_json;

#[test]
fn erasing_each_disk_once_the_previous_validator_is_ready_loses_no_payload() {
    replace_disks(60);
}

#[test]
#[ignore = "takes two minutes"]
fn erasing_each_disk_after_1500_slots_loses_no_payload() {
    replace_disks(1500);
}

#[test]
#[ignore = "runs in real time"]
fn data_directory_that_the_operator_erases_changes_no_row() {
    let workspace = Workspace::new(40, "");
    let get_data_path = |index: usize| workspace.get_path(&format!("out/nodes/validator-{index}/data"));
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 4);
    assert_output(&workspace.execute("fault out crash --validators 0"), 0, "accepted");
    wait_until("validator 0 is down", || workspace.read_pid(0).is_none());
    erase_directory(&get_data_path(0));
    assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
    wait_until("validator 0 is ready", || {
        workspace.fetch_json(0, "/v1/status").is_some_and(|status| status["ready"] == true)
    });
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");

    erase_directory(&get_data_path(1));
    fs::create_dir(get_data_path(1)).unwrap();
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
    workspace.assert_promises_hold(&workspace.execute("check out"));
}

#[test]
fn validator_is_not_ready_while_its_store_is_marked_unrebuilt() {
    let workspace = Workspace::new(5000, "");
    let _run = workspace.spawn("run small.toml --output out --set timing.slot=100ms");
    workspace.wait_for_saved_slot(0, 2);
    assert_output(&workspace.execute("fault out crash --validators 0"), 0, "accepted");
    wait_until("validator 0 is down", || workspace.read_pid(0).is_none());
    let path = workspace.get_path("out/nodes/validator-0/data/unrebuilt");
    fs::write(&path, "").unwrap();
    assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
    let get_status = || workspace.fetch_json(0, "/v1/status").unwrap_or_default();
    wait_until("validator 0 has repaired its shards", || {
        let status = get_status();
        assert_ne!(status["ready"], true);
        status["is_caught_up"] == true && status["missing_shard_count"] == 0
    });
    fs::remove_file(path).unwrap();
    wait_until("validator 0 is ready", || get_status()["ready"] == true);
}

/// Interrupts a run once it has saved slot 4 and `is_due` holds, and erases the stores of five validators.
fn erase_five_stores(options: &str, is_due: impl Fn(&Workspace) -> bool) -> Workspace {
    let workspace = Workspace::new(16, "");
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    workspace.wait_for_saved_slot(0, 4);
    wait_until("the interruption is due", || is_due(&workspace));
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    for index in 0..5 {
        erase_directory(&workspace.get_path(&format!("out/nodes/validator-{index}/data")));
    }
    workspace
}

#[test]
#[ignore = "runs in real time"]
fn five_erased_data_directories_change_no_row_before_the_first_checkpoint() {
    let workspace = erase_five_stores("--checkpoint-interval 1h", |_| true);
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
}

#[test]
#[ignore = "runs in real time"]
fn shards_that_five_running_validators_lose_before_the_first_checkpoint_are_replayed() {
    let workspace = Workspace::new(5000, "");
    let _run = workspace.spawn("run small.toml --output out --checkpoint-interval 1h --set timing.slot=100ms");
    workspace.wait_for_saved_slot(0, 10);
    let expected = workspace.fetch_bytes(0, "/v1/slots/2").unwrap();
    // The agent must find all stores damaged at once.
    let agent_pid = Pid::from_raw(get_parent_pid(workspace.read_pid(0).unwrap()));
    kill(agent_pid, Signal::SIGSTOP).unwrap();
    for (name, index) in
        ["log-0", "log-1", "shards-0000000000"].into_iter().flat_map(|name| (0..5).map(move |index| (name, index)))
    {
        let path = workspace.get_path(&format!("out/nodes/validator-{index}/data/{name}"));
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize], 0).unwrap();
    }
    kill(agent_pid, Signal::SIGCONT).unwrap();
    wait_until("a payload is served", || workspace.fetch_bytes(0, "/v1/slots/1/payload").is_some());
    wait_until("the run has replayed", || workspace.read_generation() > 1);
    let slot = workspace.fetch_json(6, "/v1/status").unwrap()["slot"].as_u64().unwrap();
    workspace.wait_for_saved_slot(0, slot + 10);
    assert_eq!(workspace.fetch_bytes(0, "/v1/slots/2").unwrap(), expected);
    assert!(!workspace.open_run().read_rows().unwrap().iter().any(|row| row.is_marked()));
}

#[test]
fn five_erased_data_directories_are_regenerated_for_a_replay_from_a_checkpoint() {
    // A store keeps the times of the complete checkpoint and of later ones.
    let workspace = erase_five_stores("--checkpoint-interval 100ms", |workspace| {
        let times = list_checkpoint_times(&workspace.get_path("out/nodes/validator-0/data")).unwrap();
        times.into_iter().min() >= Some(ProtocolTime::from_nanos(2 * SECOND))
    });
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
    assert!(workspace.open_run().read_summary().unwrap().regenerated_shards.unplanned_failure >= 5);
    workspace.assert_promises_hold(&workspace.execute("check out"));
}

#[test]
#[ignore = "runs in real time"]
fn five_erased_data_directories_on_the_wall_clock_are_refused_unless_their_loss_is_recorded_and_then_lose_payloads() {
    let _lock = reserve_cores();
    let workspace = erase_five_stores("--clock wall", |_| true);
    let get_stamp_path = |index| workspace.get_path(&format!("out/nodes/validator-{index}/data/generation-1.json"));
    let generation = read_json(&workspace, "out/plan.json")["generation"].take();
    assert_output(&workspace.execute("resume out"), 2, "5 stores of host 0 are absent");

    // A `crash` fault with `disk = "empty"` leaves this entry and this stamp.
    for index in 0..5 {
        let path = workspace.get_path(&format!("out/nodes/validator-{index}/events.log"));
        let time = read_json(&workspace, "out/hosts/0/state.json")["time"].as_i64().unwrap() + 1;
        let stamp = serde_json::json!({ "generation": generation, "incarnation": 1, "is_unrepaired": true });
        fs::create_dir(get_stamp_path(index).parent().unwrap()).unwrap();
        fs::write(get_stamp_path(index), stamp.to_string()).unwrap();
        let mut log = EventLogWriter::open(&path).unwrap();
        log.append_entry(&LogEntry {
            time: ProtocolTime::from_nanos(time),
            item: LogItem::Measurement(Measurement::DiskLost(NodeId(index))),
        });
        log.write_frames().unwrap();
    }
    assert_output(&workspace.execute("resume out"), 1, "payload lost");
    let summary = workspace.open_run().read_summary().unwrap();
    assert!(summary.lost_payload_count > 0 && summary.fault_model_exceeded_in_slot.is_some());
}

#[test]
fn fork_after_a_fault_has_erased_every_store_is_reported() {
    let fault = r#"faults = [{ kind = "crash", validators = "all", builders = "all", slots = "6-7", disk = "empty" }]"#;
    let workspace = Workspace::new(16, fault);
    assert_output(&workspace.execute("run small.toml --output out --clock fast"), 1, "payload lost");
    let summary = workspace.open_run().read_summary().unwrap();
    assert_eq!(summary.promises.order.status, PromiseStatus::Violated);
    assert!(summary.lost_payload_count > 0 && summary.fault_model_exceeded_in_slot.is_some());
}

fn replace_disks(history_slot_count: u64) {
    let workspace = Workspace::new(5000, "");
    let run = workspace.spawn("run small.toml --output out --set timing.slot=100ms");
    (60..=history_slot_count).step_by(60).for_each(|slot| workspace.wait_for_saved_slot(0, slot));
    let get_status = |index| workspace.fetch_json(index, "/v1/status").unwrap_or_default();
    for index in 0..7 {
        assert_output(&workspace.execute(&format!("fault out crash --validators {index} --disk empty")), 0, "accepted");
        wait_until(&format!("validator {index} is down"), || workspace.read_pid(index).is_none());
        assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
        wait_until(&format!("validator {index} is ready"), || {
            let status = get_status(index);
            assert!(status["ready"] != true || status["missing_shard_count"] == 0, "{status}");
            status["ready"] == true
        });
    }
    let is_proven = |slot: &u64| workspace.fetch_json(6, &format!("/v1/slots/{slot}")).unwrap()["outcome"] == "proven";
    let proven_slots: Vec<_> = (1..=history_slot_count).filter(is_proven).collect();
    assert!(!proven_slots.is_empty());
    for slot in proven_slots {
        wait_until(&format!("the payload of slot {slot} is retrieved"), || {
            workspace.fetch_bytes(6, &format!("/v1/slots/{slot}/payload")).is_some()
        });
    }
    run.send_signal(Signal::SIGINT);
    let output = run.wait_for_output();
    assert_eq!(workspace.open_run().read_summary().unwrap().lost_payload_count, 0, "{}", get_text(&output));
}

#[test]
#[ignore = "takes 20 s"]
fn lost_store_of_a_lagging_validator_gets_back_the_shards_that_have_expired_elsewhere() {
    // The restarted builder requests old shards, which only the validators on its side still have in custody.
    let settings = r#"protocol.custody_retention_slots = 8
faults = [
    { kind = "partition", groups = [{ validators = "5-6", builders = "0" }], slots = "13-150" },
    { kind = "crash", builders = "0", slots = "140", disk = "empty" },
]"#;
    let workspace = Workspace::new(165, settings);
    let options = "--clock fast --checkpoint-interval 200ms --set payload.size=100kB --set prover.cost=1ms";
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    workspace.wait_for_saved_slot(0, 40);
    let path = workspace.get_path("out/nodes/validator-0/data/shards-0000000032");
    wait_until("retention has deleted later shards", || !path.exists());
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    erase_directory(&workspace.get_path("out/nodes/validator-6/data"));
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
}
