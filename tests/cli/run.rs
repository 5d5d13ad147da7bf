//! Runs without node faults.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use nix::sys::signal::Signal;
use slotsim_results::{RowOutcome, RunDirectory};

use crate::cluster::{Workspace, assert_output, assert_promises_hold, read_start_time, wait_until};

#[test]
fn runs_quickstart_by_default() {
    let workspace = Workspace::new(1, "");
    let output = workspace.execute("run --clock fast");
    let directory = RunDirectory::open(&workspace.get_path("runs/quickstart-001")).unwrap();
    let rows = assert_promises_hold(&directory, &output);
    for fault in ["vanish", "withhold-payload", "withhold-proof", "invalid-proof", "replay-proof"] {
        assert_ne!(rows.iter().find(|row| row.fault == fault).unwrap().outcome, RowOutcome::Proven, "{fault}");
    }
    assert!(directory.read_summary().unwrap().cpu_seconds_per_slot > 0.0);
    for name in ["slots.parquet", "resources.csv", "preflight.json", "endpoints.json"] {
        assert!(directory.get_path().join(name).is_file(), "{name}");
    }
    let secrets = fs::metadata(directory.get_path().join("nodes/validator-0/secrets.json")).unwrap();
    assert_eq!(secrets.permissions().mode() & 0o777, 0o600);
}

#[test]
fn simultaneous_runs_do_not_collide_and_leave_no_process() {
    let workspaces = [Workspace::new(8, ""), Workspace::new(8, "")];
    let runs = workspaces.each_ref().map(Workspace::spawn_run);
    workspaces.iter().for_each(|workspace| workspace.wait_for_saved_slot(0, 1));
    let has_pids = |workspace: &Workspace| workspace.read_endpoints().iter().all(|it| it.pid.is_some());
    wait_until("every pid is known", || workspaces.iter().all(has_pids));
    let endpoints = workspaces.each_ref().map(Workspace::read_endpoints);
    assert!(endpoints[0].iter().all(|first| endpoints[1].iter().all(|second| first.url != second.url)));
    // Another process may get one of these pids later.
    let list_start_times = || Vec::from_iter(endpoints.iter().flatten().map(|it| read_start_time(it.pid.unwrap())));
    let start_times = list_start_times();
    for (workspace, run) in workspaces.iter().zip(runs) {
        workspace.assert_promises_hold(&run.wait_for_output());
    }
    assert!(start_times.iter().zip(list_start_times()).all(|(start_time, current)| *start_time != current));
}

#[test]
fn prover_uses_five_times_the_cpu_time_at_five_times_the_cost() {
    let overrides = r#"prover.overrides = [{ slots = "1-5", cost = "20ms" }, { slots = "6-10", cost = "100ms" }]"#;
    let workspace = Workspace::new(10, overrides);
    let rows = workspace.assert_promises_hold(&workspace.spawn_run().wait_for_output());
    let [base_time, fivefold_time] = [&rows[..5], &rows[5..]].map(|rows| {
        let times: Vec<f64> = rows.iter().filter_map(|row| row.prover_cpu_ms).collect();
        times.iter().sum::<f64>() / times.len() as f64
    });
    assert!((4.5..=5.5).contains(&(fivefold_time / base_time)), "{fivefold_time} ms against {base_time} ms");
}

#[test]
fn runs_and_checks_on_the_virtual_engine() {
    let workspace = Workspace::new(20, "");
    workspace.assert_promises_hold(&workspace.execute("run small.toml --engine virtual --output out --threads 2"));
    assert_output(&workspace.execute("check out"), 0, "all five promises hold");
    assert_output(&workspace.execute("resume out"), 0, "already complete");
    assert_output(&workspace.execute("fault out crash --validators 0"), 2, "no live cluster");
}

#[test]
fn live_nodes_report_the_drops_of_their_full_queues() {
    // One chunk occupies a link for 50 ms, and a message may wait 1 ms.
    for (uplink, downlink) in [("1Mbit/s", "1000Gbit/s"), ("1000Gbit/s", "1Mbit/s")] {
        let settings = format!(
            "network.time_scale = 1\nnetwork.max_queue_delay = \"1ms\"\nnetwork.mesh.chunk_size = \"6kB\"\n\
             network.classes = [{{ name = \"slow\", share = 1.0, uplink = \"{uplink}\", downlink = \"{downlink}\" }}]"
        );
        let workspace = Workspace::new(30, &settings);
        let run = workspace.spawn_run();
        let read_drop_count =
            || slotsim_live::check(&RunDirectory::open(&workspace.get_path("out")).ok()?).ok()?.queue_drop_count;
        wait_until("the recording has a queue drop", || read_drop_count() > Some(0));
        run.send_signal(Signal::SIGINT);
        run.wait_for_output();
        assert!(workspace.open_run().read_summary().unwrap().queue_drop_count > Some(0));
    }
}
