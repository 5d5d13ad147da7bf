//! Unplanned failures under client load. Each trial checks the rows against an undisturbed run, the exit status, and the
//! promises as both checkers see them.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use nix::sys::signal::Signal;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use slotsim_results::{FailureKind, RunState, Summary};
use slotsim_robustness::{
    Cluster, InjectionKind, Reaction, Trial, TrialOptions, TrialReport, is_running, send_signal, stop_processes,
};
use slotsim_scenario::{Overrides, Scenario};

use crate::cluster::{Workspace, get_text};

const SLOTSIM_PATH: &str = env!("CARGO_BIN_EXE_slotsim");
const SCENARIO: &str = include_str!("../../scenarios/robustness/unplanned.toml");
const SMALL_SETTINGS: &str =
    "extra_slots=80 validators.count=10 builders.count=2 timing.slot=60ms payload.size=2kB prover.cost=1ms";
/// Exceeds the `--failover-timeout` of these tests.
const STALL_DURATION: Duration = Duration::from_secs(6);

/// `assignments` and `options` are separated by spaces. The workspace must outlive the trial.
fn start_trial(slot_count: u64, assignments: &str, options: &str) -> (Workspace, Trial) {
    let assignments = format!("{SMALL_SETTINGS} {assignments}");
    let assignments = assignments.split_whitespace().map(String::from).collect();
    let overrides = Overrides { assignments, slots: Some(slot_count), seed: None };
    let scenario =
        Scenario::parse("unplanned", SCENARIO, &overrides, &slotsim_core::voting::list_rule_names()).unwrap();
    let clock_option = if options.contains("--clock") { "" } else { "--clock paced" };
    let arguments = format!("trial --clients 10 {clock_option} {options}");
    let options = TrialOptions::parse_from(arguments.split_whitespace());
    let workspace = Workspace::new(slot_count, "");
    let trial = Trial::start(Path::new(SLOTSIM_PATH), &workspace.get_path(""), &scenario, options).unwrap();
    (workspace, trial)
}

#[track_caller]
fn assert_trial_passes(trial: Trial) -> TrialReport {
    let report = trial.finish_run().unwrap();
    assert!(report.violations.is_empty(), "{report}\n{}", report.log);
    report
}

/// Returns the nodes of the failures of `kind`, in increasing order.
fn list_failed_nodes(summary: &Summary, kind: FailureKind) -> Vec<u32> {
    let failures = summary.unplanned_failures.iter().filter(|failure| failure.kind == kind);
    let mut nodes: Vec<_> = failures.flat_map(|failure| failure.nodes.clone()).collect();
    nodes.sort_unstable();
    nodes
}

fn assert_clock_waits(cluster: &mut Cluster) -> Result<()> {
    let saved_slot = cluster.wait_for_saved_slot(0)?;
    sleep(STALL_DURATION);
    assert!(cluster.wait_for_saved_slot(0)? <= saved_slot + 1);
    Ok(())
}

#[test]
#[ignore = "needs many processes"]
fn random_failures_on_one_host_change_no_row() {
    let (_workspace, mut trial) = start_trial(450, "validators.count=4", "--failover-timeout 3s");
    trial.inject_random_failures(InjectionKind::value_variants(), 11).unwrap();
    assert_trial_passes(trial);
}

#[test]
#[ignore = "needs many processes"]
fn random_failures_on_six_hosts_change_no_row() {
    let (_workspace, mut trial) = start_trial(450, "seed=2", "--hosts 6 --failover-timeout 4s");
    trial.inject_random_failures(InjectionKind::value_variants(), 14).unwrap();
    assert_trial_passes(trial);
}

#[test]
#[ignore = "needs many processes"]
fn overlapping_failures_change_no_row() {
    use InjectionKind::*;
    let (_workspace, mut trial) = start_trial(300, "", "--hosts 4 --overlap-percent 100");
    trial.inject_random_failures(&[KillNode, RestartHost, EraseHost, KillAll], 4).unwrap();
    let failures = assert_trial_passes(trial).summary.unplanned_failures;
    assert!(failures.windows(2).any(|pair| pair[1].slot <= pair[0].slot + 6), "no failures overlap: {failures:?}");
}

fn assert_stalls_cost_no_slot(slot_count: u64, assignments: &str, clock: &str) {
    let (_workspace, mut trial) =
        start_trial(slot_count, assignments, &format!("--clock {clock} --failover-timeout 3s"));
    let stop_nodes = |cluster: &mut Cluster| stop_processes(&cluster.list_node_pids(0)?, STALL_DURATION);
    trial.inject_failure("stop", 5, |cluster| stop_nodes(cluster).map(|()| Reaction::Wait)).unwrap();
    // The clock can run on after the first blocked sync.
    let stall_disk = |cluster: &mut Cluster| cluster.stall_disk(0, |cluster| cluster.wait_for_stall(STALL_DURATION));
    trial.inject_failure("disk stall", 0, |cluster| stall_disk(cluster).map(|()| Reaction::Wait)).unwrap();
    let failures = assert_trial_passes(trial).summary.unplanned_failures;
    let long_failures = failures.iter().filter(|failure| failure.wall_seconds_lost > 4.0);
    assert!(long_failures.filter(|failure| failure.kind == FailureKind::Stall).count() >= 2, "{failures:?}");
}

#[test]
#[ignore = "needs much CPU time"]
fn stall_of_every_node_or_of_the_disk_costs_no_slot_on_the_fast_clock() {
    assert_stalls_cost_no_slot(400, "extra_slots=300 validators.count=4", "fast");
}

#[test]
#[ignore = "runs in real time"]
fn stall_of_every_node_or_of_the_disk_costs_no_slot_on_the_paced_clock() {
    assert_stalls_cost_no_slot(60, "", "paced");
}

#[test]
#[ignore = "needs many processes"]
fn restart_from_an_old_and_an_empty_disk_rolls_nothing_back() {
    let (_workspace, mut trial) = start_trial(60, "", "--hosts 3 --failover-timeout 1min");
    let restart_hosts = |cluster: &mut Cluster| {
        cluster.kill_hosts(&[1])?;
        assert_clock_waits(cluster)?;
        cluster.kill_hosts(&[0, 2])?;
        cluster.erase_disk(2)?;
        (1..3).try_for_each(|host| cluster.start_host(host))?;
        sleep(Duration::from_secs(3));
        cluster.start_host(0).map(|()| Reaction::Restart)
    };
    trial.inject_failure("restarts", 20, restart_hosts).unwrap();
    assert_trial_passes(trial);
}

#[test]
#[ignore = "needs many processes"]
fn host_that_outlives_the_others_and_loses_its_disk_does_not_sign_twice() {
    let (_workspace, mut trial) = start_trial(60, "", "--hosts 4 --failover-timeout 3s");
    let restart_hosts = |cluster: &mut Cluster| {
        cluster.kill_hosts(&[0, 1, 2])?;
        assert_clock_waits(cluster)?;
        cluster.kill_hosts(&[3])?;
        cluster.erase_disk(3)?;
        (0..4).try_for_each(|host| cluster.start_host(host)).map(|()| Reaction::Restart)
    };
    trial.inject_failure("restarts", 20, restart_hosts).unwrap();
    assert_eq!(list_failed_nodes(&assert_trial_passes(trial).summary, FailureKind::HostLost), [3, 7, 11]);
}

#[test]
fn host_that_restarts_while_the_clock_waits_for_the_checker_does_not_hold_the_checker() {
    let (_workspace, mut trial) = start_trial(60, "", "--hosts 3");
    let restart_both = |cluster: &mut Cluster| {
        cluster.kill_coordinator();
        sleep(Duration::from_secs(3));
        cluster.kill_hosts(&[1])?;
        cluster.start_host(1)?;
        cluster.resume_run().map(|()| Reaction::Restart)
    };
    trial.inject_failure("restarts", 20, restart_both).unwrap();
    assert_trial_passes(trial);
}

#[test]
#[ignore = "needs much CPU time"]
fn killed_validators_restart_and_are_named_in_the_results() {
    let (_workspace, mut trial) = start_trial(610, "extra_slots=300 validators.count=7", "--clock fast");
    let kill_validators = |cluster: &mut Cluster| {
        let pids = cluster.list_nodes(0)?;
        send_signal(&[pids[&3], pids[&5]], Signal::SIGKILL).map(|()| Reaction::Restart)
    };
    trial.inject_failure("kills", 20, kill_validators).unwrap();
    let report = assert_trial_passes(trial);
    assert!(report.summary.timing_valid);
    assert_eq!(list_failed_nodes(&report.summary, FailureKind::NodeExit), [3, 5]);
    assert!(report.log.contains("node-exit in slot") && !report.log.contains("overloaded"), "{}", report.log);
}

#[test]
#[ignore = "needs many processes"]
fn node_that_hangs_after_its_restart_is_restarted_again() {
    let (_workspace, mut trial) = start_trial(60, "", "--hosts 3 --failover-timeout 3s");
    let hang_restart = |cluster: &mut Cluster| {
        let old_pids = cluster.list_node_pids(0)?;
        send_signal(&[cluster.list_nodes(0)?[&3]], Signal::SIGKILL)?;
        let new_pid = cluster.wait_for_value("the node has a new process", |cluster| {
            cluster.list_node_pids(0).ok()?.into_iter().find(|pid| !old_pids.contains(pid))
        })?;
        send_signal(&[new_pid], Signal::SIGSTOP).map(|()| Reaction::Restart)
    };
    trial.inject_failure("hung restart", 20, hang_restart).unwrap();
    assert_eq!(list_failed_nodes(&assert_trial_passes(trial).summary, FailureKind::NodeTimeout), [3]);
}

#[test]
#[ignore = "needs many processes"]
fn node_that_restarts_during_a_pause_does_not_hold_the_clock() {
    let faults = r#"faults=[{kind="crash",validators="6",slots="2-3"},{kind="pause",validators="6",slots="3-6"}]"#;
    for options in ["--hosts 1", "--hosts 3"] {
        // A clock that waited for the node would end the run at the host timeout.
        let (_workspace, trial) =
            start_trial(12, faults, &format!("{options} --failover-timeout 20s --host-timeout 21s"));
        assert_eq!(assert_trial_passes(trial).summary.promises.recovery.examined["restarts"], 1);
    }
}

#[test]
fn node_that_is_killed_during_a_pause_changes_no_row() {
    let workspace = Workspace::new(70, r#"faults = [{ kind = "pause", validators = "6", slots = "2-60" }]"#);
    let run = workspace.spawn("run small.toml --output out --set timing.slot=120ms --set prover.cost=1ms");
    run.hold_clock_at(55);
    workspace.wait_for_saved_slot(0, 3);
    send_signal(&[nix::unistd::Pid::from_raw(workspace.read_pid(6).unwrap())], Signal::SIGKILL).unwrap();
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

#[test]
#[ignore = "runs in real time"]
fn builders_without_free_descriptors_change_no_row() {
    let (_workspace, mut trial) = start_trial(200, "", "");
    for builder in [10, 11] {
        let lower_limit = |cluster: &mut Cluster| {
            let pid = cluster.list_nodes(0)?[&builder];
            prlimit(Pid::from_raw(pid.as_raw()), Resource::Nofile, Rlimit { current: Some(3), maximum: Some(3) })?;
            cluster.wait_until("the builder has ended", |_| !is_running(pid)).map(|()| Reaction::Restart)
        };
        trial.inject_failure("descriptor limit", 5, lower_limit).unwrap();
    }
    assert_eq!(list_failed_nodes(&assert_trial_passes(trial).summary, FailureKind::NodeExit), [10, 11]);
}

fn assert_two_hosts_fail_over(kind: InjectionKind) {
    let (_workspace, mut trial) = start_trial(150, "", "--hosts 8 --failover-timeout 3s");
    trial.inject_random_failures(&[kind], 2).unwrap();
    let summary = assert_trial_passes(trial).summary;
    assert_eq!(summary.unplanned_failures.iter().filter(|failure| failure.kind == FailureKind::HostLost).count(), 2);
}

#[test]
#[ignore = "needs many processes"]
fn run_survives_the_loss_of_a_host_and_of_another_after_the_repair() {
    assert_two_hosts_fail_over(InjectionKind::DestroyHost);
}

#[test]
#[ignore = "needs many processes"]
fn host_that_returns_after_its_nodes_have_moved_ends_them() {
    assert_two_hosts_fail_over(InjectionKind::HangHost);
}

#[test]
#[ignore = "needs many processes"]
fn run_survives_the_loss_of_two_of_four_hosts_at_once() {
    let (_workspace, mut trial) = start_trial(60, "", "--hosts 4 --failover-timeout 3s --host-timeout 8s");
    trial
        .inject_failure("loss of two hosts", 20, |cluster| cluster.kill_hosts(&[2, 3]).map(|()| Reaction::Restart))
        .unwrap();
    assert_eq!(list_failed_nodes(&assert_trial_passes(trial).summary, FailureKind::HostLost), [2, 3, 6, 7, 10, 11]);
}

#[test]
#[ignore = "needs many processes"]
fn run_that_loses_too_many_hosts_stops_and_resumes() {
    let (_workspace, mut trial) = start_trial(60, "", "--hosts 4 --failover-timeout 3s --host-timeout 8s");
    let lose_hosts = |cluster: &mut Cluster| {
        cluster.kill_hosts(&[1, 2, 3])?;
        assert_eq!(cluster.wait_for_exit()?, 3);
        let log = cluster.read_log();
        assert!(
            ["host 2", "host 3", "--host-timeout", "slotsim resume"].iter().all(|text| log.contains(text)),
            "{log}"
        );
        assert_ne!(cluster.open_run()?.read_manifest()?.state, RunState::Complete);
        cluster.kill_hosts(&[0])?;
        (0..4).try_for_each(|host| cluster.start_host(host))?;
        cluster.resume_run().map(|()| Reaction::Restart)
    };
    trial.inject_failure("loss of two hosts", 20, lose_hosts).unwrap();
    assert_eq!(list_failed_nodes(&assert_trial_passes(trial).summary, FailureKind::HostLost), [0u32; 0]);
}

#[test]
#[ignore = "needs much CPU time"]
fn time_to_save_on_a_lan_is_that_of_the_virtual_engine() {
    let settings =
        "--slots 5 --set extra_slots=2 --set validators.count=100 --set builders.count=4 --set network.profile=lan";
    let [expected_ms, actual_ms] = ["--engine virtual", "--clock fast"].map(|option| {
        let workspace = Workspace::new(10, "");
        workspace
            .assert_promises_hold(&workspace.execute(&format!("run max-payload --output out {settings} {option}")));
        workspace.open_run().read_summary().unwrap().time_to_save_ms.unwrap().p99.unwrap()
    });
    assert!((actual_ms / expected_ms - 1.0).abs() < 0.15, "p99 is {actual_ms} ms; expected {expected_ms} ms");
}

#[test]
#[ignore = "needs much CPU time"]
fn fuzz_cases_keep_the_promises_and_make_progress_on_the_live_engine() {
    for seed in 0..6 {
        let (workspace, case) = (Workspace::new(1, ""), slotsim_fuzz::generate_case(seed));
        std::fs::write(workspace.get_path("case.toml"), &case).unwrap();
        let text = get_text(&workspace.execute("run case.toml --output out --clock fast"));
        let (summary, rows) = (workspace.open_run().read_summary().unwrap(), workspace.open_run().read_rows().unwrap());
        slotsim_fuzz::check_results(&case, &summary, &rows)
            .and_then(|()| slotsim_fuzz::check_completeness(&summary))
            .unwrap_or_else(|error| panic!("seed {seed}: {error}\n{text}"));
        assert!(!rows.iter().any(|row| row.is_marked()), "seed {seed}: {text}");
    }
}
