//! Failures of hosts that must lose no data, no results and no marks.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use nix::sys::signal::Signal;

use crate::cluster::{Process, Workspace, assert_output, erase_directory, get_text, reserve_cores, wait_until};
use crate::hosts::{
    FREQUENT_CHECKPOINTS, create_host_options, kill_process, spawn_cluster, spawn_host, wait_for_checkpoint,
};

fn wait_for_slot(workspace: &Workspace, slot: u64) {
    wait_until(&format!("slot {slot} has begun"), || {
        workspace.fetch_json(6, "/v1/status").is_some_and(|status| status["slot"].as_u64() >= Some(slot))
    });
}

/// Damages the stores of the first `validator_count` validators during a fault of `kind` on them, and then kills host 4,
/// which has validator 4 alone.
fn fail_host_beside_damaged_stores(
    kind: &str,
    validator_count: usize,
    checkpoint_option: &str,
    damage_store: fn(&Path),
    check_run: fn(&Workspace, Process),
) {
    let faults =
        format!("faults = [{{ kind = '{kind}', validators = '0-{}', slots = '6-2000' }}]", validator_count - 1);
    let (workspace, (options, _ports)) = (Workspace::new(2000, &faults), create_host_options());
    let (run, [_hosts @ .., last_host]) =
        spawn_cluster(&workspace, &format!("{options} --failover-timeout 5s --host-timeout 15s {checkpoint_option}"));
    wait_for_slot(&workspace, 9);
    for endpoint in &workspace.read_endpoints()[..validator_count] {
        damage_store(&workspace.get_path("").join(&endpoint.data_directory));
    }
    kill_process(last_host);
    check_run(&workspace, run);
}

#[test]
#[ignore = "needs many processes"]
fn failover_regenerates_stores_that_were_replaced_while_their_nodes_are_down() {
    // A complete copy would be no loss, so this one lacks its write-ahead logs.
    let replace_with_copy = |directory: &Path| {
        let copy = directory.with_extension("copy");
        // The host deletes the files of old checkpoints meanwhile.
        wait_until("the store is copied", || {
            Command::new("cp").arg("-rT").args([directory, &copy]).status().unwrap().success()
        });
        ["log-0", "log-1"].iter().for_each(|name| fs::remove_file(copy.join(name)).unwrap());
        // The host would begin to repair a store that is absent or partly copied.
        renameat2(AT_FDCWD, directory, AT_FDCWD, &copy, RenameFlags::RENAME_EXCHANGE).unwrap();
    };
    fail_host_beside_damaged_stores("crash", 2, FREQUENT_CHECKPOINTS, replace_with_copy, |workspace, _run| {
        let records = workspace.fetch_json(6, "/v1/slots?limit=5").unwrap();
        workspace.wait_for_saved_slot(4, 15);
        assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
        for index in [0, 1, 4] {
            workspace.wait_for_saved_slot(index, 15);
            assert_eq!(workspace.fetch_json(index, "/v1/slots?limit=5").unwrap(), records);
        }
        assert!(!workspace.open_run().read_rows().unwrap().iter().any(|row| row.is_marked()));
    });
}

#[test]
#[ignore = "needs many processes"]
fn failover_from_a_checkpoint_survives_the_loss_of_most_stores() {
    let faults = "faults = [{ kind = 'pause', validators = '0-3', slots = '6-2000' }]";
    let (workspace, (options, _ports)) = (Workspace::new(2000, faults), create_host_options());
    let options = format!("{options} --failover-timeout 5s --host-timeout 15s {FREQUENT_CHECKPOINTS}");
    let (_run, [_hosts @ .., last_host]) = spawn_cluster(&workspace, &options);
    wait_for_slot(&workspace, 9);
    // A replay from a checkpoint before the commit of slot 1 would need no old shard.
    wait_for_checkpoint(&workspace);
    for endpoint in &workspace.read_endpoints()[..4] {
        erase_directory(&workspace.get_path("").join(&endpoint.data_directory));
    }
    kill_process(last_host);
    assert_paused_run_recovers(&workspace);
    wait_until("a payload is served", || workspace.fetch_bytes(0, "/v1/slots/1/payload").is_some());
}

/// Waits for the failover, ends the pause, and asserts that every validator serves the records from before.
fn assert_paused_run_recovers(workspace: &Workspace) {
    workspace.wait_for_saved_slot(6, 3);
    let records = workspace.fetch_json(6, "/v1/slots?limit=3").unwrap();
    let read_plan = || fs::read_to_string(workspace.get_path("out/plan.json")).unwrap();
    wait_until("the move is committed", || read_plan().contains("from_host"));
    assert_output(&workspace.execute("fault out pause --end"), 0, "accepted");
    for index in 0..7 {
        workspace.wait_for_saved_slot(index, 15);
        assert_eq!(workspace.fetch_json(index, "/v1/slots?limit=3").unwrap(), records);
    }
    assert!(!workspace.open_run().read_rows().unwrap().iter().any(|row| row.is_marked()));
}

/// A replay from genesis needs no store.
#[test]
#[ignore = "needs many processes"]
fn failover_before_the_first_checkpoint_survives_the_loss_of_most_stores() {
    fail_host_beside_damaged_stores("pause", 4, "--checkpoint-interval 1h", erase_directory, |workspace, _run| {
        assert_paused_run_recovers(workspace)
    });
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn host_that_is_unreachable_on_the_wall_clock_disturbs_the_run_also_if_no_coordinator_sees_it() {
    let _lock = reserve_cores();
    let (workspace, (options, _ports)) = (Workspace::new(30, ""), create_host_options());
    let (run, [_hosts @ .., last_host]) = spawn_cluster(&workspace, &format!("{options} --clock wall"));
    workspace.wait_for_saved_slot(0, 1);
    [run, last_host].into_iter().for_each(kill_process);
    let mut status = None;
    wait_until("validator 6 answers", || {
        status = workspace.fetch_json(6, "/v1/status");
        status.is_some()
    });
    let slot = status.unwrap()["slot"].as_u64().unwrap();
    wait_for_slot(&workspace, slot + 10);
    let _last_host = spawn_host(&workspace, 4);
    let text = get_text(&workspace.execute("resume out"));
    let failures = workspace.open_run().read_summary().unwrap().unplanned_failures;
    assert!(failures.iter().any(|failure| failure.slot <= slot + 1), "host 4 was killed by slot {slot}: {text}");
}

#[test]
#[ignore = "takes minutes"]
fn time_in_which_the_coordinator_is_stopped_does_not_end_a_run_on_the_wall_clock() {
    let _lock = reserve_cores();
    let (workspace, (options, _ports)) = (Workspace::new(170, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} --clock wall --host-timeout 30s"));
    workspace.wait_for_saved_slot(0, 2);
    run.send_signal(Signal::SIGSTOP);
    // The hosts close an idle connection after 60 s.
    sleep(Duration::from_secs(70));
    run.send_signal(Signal::SIGCONT);
    // The coordinator has sampled no retrieval meanwhile, and that is the only finding.
    assert_output(&run.wait_for_output(), 3, "the sample retrievals have gaps");
    let summary = workspace.open_run().read_summary().unwrap();
    let promises = &summary.promises;
    for promise in [&promises.agreement, &promises.validity, &promises.order] {
        assert_eq!(promise.status, slotsim_results::PromiseStatus::Holds, "{summary}");
    }
    assert_eq!((promises.availability.violation_count, promises.recovery.violation_count), (0, 0), "{summary}");
    assert!(summary.complete && promises.availability.examined["client_retrievals"] > 0, "{summary}");
    assert_eq!(workspace.open_run().read_rows().unwrap().len(), 170);
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn node_that_hears_no_coordinator_lists_no_generations_on_the_wall_clock() {
    let _lock = reserve_cores();
    let (workspace, (options, _ports)) = (Workspace::new(2000, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} --clock wall"));
    workspace.wait_for_saved_slot(4, 2);
    let is_listed = || workspace.fetch_json(4, "/v1/generations").is_some_and(|body| body.is_array());
    wait_until("validator 4 lists the generations", is_listed);
    run.send_signal(Signal::SIGSTOP);
    wait_until("validator 4 reports only the time", || {
        !is_listed() && workspace.fetch_json(4, "/v1/status").is_some_and(|status| status["run_time_ms"].is_u64())
    });
    run.send_signal(Signal::SIGCONT);
    wait_until("validator 4 lists the generations again", is_listed);
}

#[test]
fn old_process_of_a_moved_node_reports_no_run_time() {
    let (workspace, (options, _ports)) = (Workspace::new(2000, ""), create_host_options());
    let (_run, hosts) = spawn_cluster(&workspace, &format!("{options} --failover-timeout 5s"));
    workspace.wait_for_saved_slot(4, 2);
    let old_url = workspace.read_endpoints()[4].url.clone();
    hosts[4].send_signal(Signal::SIGSTOP);
    wait_until("validator 4 has moved", || workspace.read_endpoints()[4].url != old_url);
    workspace.wait_for_saved_slot(4, 8);
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let status = agent.get(format!("{old_url}/v1/status")).call().unwrap().body_mut().read_to_string().unwrap();
    assert!(status.contains(r#""run_time_ms":null"#), "{status}");
}

/// Kills the cluster, and returns the output of a `resume` without the last `lost_count` hosts and without a launcher.
fn resume_without_hosts(workspace: &Workspace, run_options: &str, lost_count: usize) -> std::process::Output {
    let (options, _ports) = create_host_options();
    let (run, hosts) =
        spawn_cluster(workspace, &format!("{options} {run_options} --failover-timeout 3s --host-timeout 10s"));
    workspace.wait_for_saved_slot(0, 2);
    if run_options == FREQUENT_CHECKPOINTS {
        wait_for_checkpoint(workspace);
    }
    [run].into_iter().chain(hosts).for_each(kill_process);
    let _hosts = Vec::from_iter((0..5 - lost_count).map(|index| spawn_host(workspace, index)));
    workspace.execute(&format!("resume out --lost-hosts {}", ["4", "3", "2"][..lost_count].join(",")))
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn resume_does_not_wait_for_a_host_that_it_declares_dead_on_the_wall_clock() {
    let (_lock, workspace) = (reserve_cores(), Workspace::new(12, ""));
    workspace.assert_promises_hold(&resume_without_hosts(&workspace, "--clock wall", 1));
}

#[test]
#[ignore = "needs many processes"]
fn resume_names_the_cause_if_it_declares_too_many_hosts_dead() {
    assert_output(
        &resume_without_hosts(&Workspace::new(1000, ""), FREQUENT_CHECKPOINTS, 3),
        2,
        "3 validators would be lost",
    );
}

#[test]
#[ignore = "needs many processes"]
fn resume_without_most_hosts_replays_from_genesis_before_the_first_checkpoint() {
    let workspace = Workspace::new(12, "");
    workspace.assert_run_is_undisturbed(&resume_without_hosts(&workspace, "--checkpoint-interval 1h", 3));
}
