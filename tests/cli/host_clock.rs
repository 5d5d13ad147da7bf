//! The protocol clock over several hosts, all on loopback.

use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use slotsim_results::RowOutcome;

use crate::cluster::{Workspace, assert_output, wait_until};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host, write_launcher};

fn read_saved_slot(workspace: &Workspace) -> u64 {
    workspace.fetch_json(0, "/v1/status").unwrap()["saved_slot"].as_u64().unwrap()
}

#[test]
fn hosts_have_the_outcomes_of_the_virtual_engine() {
    // The deadline is at 375 ms, and the proofs of slots 2 and 3 miss it by 10 ms on either side.
    let settings = r#"prover.overrides = [{ slots = "2", cost = "365ms" }, { slots = "3", cost = "385ms" }]
    faults = [
        { kind = "crash", validators = "0-2", slots = "7", offset = "100ms" },
        { kind = "pause", validators = "3", slots = "13", offset = "100ms" },
    ]"#;
    let (host_options, _ports) = create_host_options();
    let [expected, actual] = ["--engine virtual".into(), format!("{host_options} --launcher ./launch --clock fast")]
        .map(|options| {
            let workspace = Workspace::new(16, settings);
            write_launcher(&workspace, "");
            let output = workspace.execute(&format!("run small.toml --output out {options}"));
            workspace
                .assert_promises_hold(&output)
                .iter()
                .map(|row| (row.outcome, row.timely_count))
                .collect::<Vec<_>>()
        });
    assert_eq!(expected[1..3], [(RowOutcome::Proven, 7), (RowOutcome::Noop, 0)]);
    assert_eq!(actual, expected);
}

#[test]
#[ignore = "needs many processes"]
fn injected_fault_reaches_every_host_in_time_on_the_fast_clock() {
    let (workspace, (options, _ports)) = (Workspace::new(100_000, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} --clock fast"));
    workspace.wait_for_saved_slot(0, 1);
    assert_output(&workspace.execute("fault out crash --validators 1-2 --duration 1s"), 0, "accepted");
    workspace.wait_for_saved_slot(0, read_saved_slot(&workspace) + 20);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    let (summary, rows) = (workspace.open_run().read_summary().unwrap(), workspace.open_run().read_rows().unwrap());
    assert!(summary.timing_valid && summary.promises.iter().all(|(_, promise)| promise.violation_count == 0));
    assert_eq!(rows.iter().filter(|row| row.fault == "crash" && row.down_validator_count == 2).count(), 2);
}

#[test]
#[ignore = "needs many processes"]
fn clock_waits_for_a_host_that_stops_answering() {
    let (workspace, (options, _ports)) = (Workspace::new(12, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &options);
    workspace.wait_for_saved_slot(0, 2);
    hosts[4].send_signal(Signal::SIGSTOP);
    sleep(Duration::from_secs(7));
    hosts[4].send_signal(Signal::SIGCONT);
    let output = run.wait_for_output();
    assert_output(&output, 0, "the clock waits for host 4 (127.0.0.5), which does not answer");
    assert!(
        workspace
            .assert_promises_hold(&output)
            .iter()
            .all(|row| (row.outcome, row.timely_count) == (RowOutcome::Proven, 7))
    );
}

#[test]
#[ignore = "needs many processes"]
fn all_hosts_restart_beside_a_running_coordinator_without_repeating_a_slot() {
    let (workspace, (options, _ports)) = (Workspace::new(60, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} --clock fast"));
    run.hold_clock_at(30);
    workspace.wait_for_saved_slot(0, 5);
    hosts.into_iter().for_each(kill_process);
    wait_until("the nodes have ended", || (0..9).all(|index| workspace.fetch_json(index, "/v1/status").is_none()));

    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    let rows = workspace.assert_run_is_undisturbed(&run.wait_for_output());
    assert_eq!((rows[59].outcome, rows[59].timely_count), (RowOutcome::Proven, 7));
    assert_eq!(
        workspace.open_run().read_summary().unwrap().promises.recovery.examined.get("restarts").unwrap_or(&0),
        &0
    );
}

#[test]
#[ignore = "needs many processes"]
fn time_in_which_a_host_is_stopped_does_not_count_toward_its_linger_time() {
    let (workspace, (options, _ports)) = (Workspace::new(12, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out {options} --failover-timeout 5s"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _hosts = [0, 1, 2, 3].map(|index| spawn_host(&workspace, index));
    let host = workspace.spawn("host out/bundle.json --index 4 --directory disks --linger 4s");
    workspace.wait_for_saved_slot(0, 2);
    host.send_signal(Signal::SIGSTOP);
    kill_process(run);
    sleep(Duration::from_secs(5));
    host.send_signal(Signal::SIGCONT);
    sleep(Duration::from_millis(500));
    assert_output(&workspace.execute("resume out"), 0, "12 proven");
}

#[test]
#[ignore = "needs many processes"]
fn retrievals_that_fail_in_partitions_that_begin_inside_a_slot_are_excused_on_the_fast_clock() {
    let groups = (0..7).map(|index| format!("{{ validators = '{index}-{index}' }}")).collect::<Vec<_>>().join(", ");
    let faults = [(10, 8), (28, 12), (46, 20), (64, 40)].map(|(first_slot, offset_ms)| {
        let slots = format!("{first_slot}-{}", first_slot + 11);
        format!("{{ kind = 'partition', groups = [{groups}], slots = '{slots}', offset = '{offset_ms}ms' }}")
    });
    let workspace = Workspace::new(82, &format!("faults = [{}]", faults.join(", ")));
    let (options, _ports) = create_host_options();
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} --clock fast"));
    workspace.assert_promises_hold(&run.wait_for_output());
    let examined = workspace.open_run().read_summary().unwrap().promises.availability.examined;
    assert!(examined.get("excused_retrievals") > Some(&0), "no retrieval failed: {examined:?}");
}

/// A node of the region `far` fails each seeded retrieval, because its round trip exceeds the timeout. Most of them overlap
/// a partition, some only at their end. The virtual engine, which has one exact clock, decides which are excused.
#[test]
#[ignore = "needs many processes"]
fn partition_in_the_last_slot_of_a_failed_retrieval_excuses_it_on_the_fast_clock() {
    let settings = r#"seed = 5
        timing.observation_deadline = "75%"
        network.time_scale = 1
        network.regions = [{ name = "near", share = "70%" }, { name = "far", share = "30%" }]
        network.round_trip_times = [["20ms", "6s"], ["6s", "6s"]]
        [[faults]]
        kind = "partition"
        groups = [{ validators = "region:far", builders = "region:far" }]
        slots = "10"
        every = 10
        offset = "373ms"
        duration = "10ms""#;
    let (workspace, (options, _ports)) = (Workspace::new(80, settings), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} --clock fast"));
    run.wait_for_output();
    workspace.execute("run small.toml --output virtual --engine virtual");
    let [expected, summary] = ["virtual", "out"]
        .map(|name| slotsim_results::RunDirectory::open(&workspace.get_path(name)).unwrap().read_summary().unwrap());
    let get_verdict = |summary: &slotsim_results::Summary| {
        (
            summary.get_exit_status(),
            summary.model_digest,
            Vec::from_iter(summary.promises.iter().map(|(_, it)| it.violation_count)),
        )
    };
    assert_eq!(get_verdict(&summary), get_verdict(&expected));
    // One retrieval lies wholly between two partitions and one begins after the last, so nothing excuses them.
    assert_eq!(get_verdict(&summary).2, [0, 0, 2, 0, 0], "{summary}");
    let examined = summary.promises.availability.examined;
    assert!(examined.get("excused_retrievals") > Some(&0), "no retrieval failed: {examined:?}");
}
