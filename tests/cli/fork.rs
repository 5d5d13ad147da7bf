//! `fork`, and the checkpoints and input logs that it shares with `resume` and `explain`.

use std::fs;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_input_log::{InputEntry, InputLog, LoggedInput};
use slotsim_results::{RowOutcome, RunDirectory};

use crate::changed_files::replace_seed;
use crate::cluster::{Workspace, assert_output, get_text, wait_until};

fn open_run(workspace: &Workspace, name: &str) -> RunDirectory {
    RunDirectory::open(&workspace.get_path(name)).unwrap()
}

fn replace_text(workspace: &Workspace, name: &str, old_text: &str, new_text: &str) {
    let text = fs::read_to_string(workspace.get_path(name)).unwrap();
    assert!(text.contains(old_text), "{name} lacks `{old_text}`");
    fs::write(workspace.get_path(name), text.replace(old_text, new_text)).unwrap();
}

#[track_caller]
fn fork_run(workspace: &Workspace, arguments: &str, name: &str) -> RunDirectory {
    let output = workspace.execute(&format!("fork {arguments} --output {name}"));
    assert_output(&output, 0, "fork of");
    assert!(!get_text(&output).contains("warning"), "{}", get_text(&output));
    assert_output(&workspace.execute(&format!("check {name}")), 0, "");
    open_run(workspace, name)
}

#[test]
fn fork_applies_its_changes_from_its_slot_on() {
    let workspace = Workspace::new(20, "");
    let rows = workspace.assert_promises_hold(&workspace.execute("run small.toml --engine virtual --output out"));
    let digest = fork_run(&workspace, "out --slot 12", "unchanged").read_summary().unwrap().digest;
    assert_eq!(digest, workspace.open_run().read_summary().unwrap().digest);

    let changed_rows =
        fork_run(&workspace, "out --slot 12 --set faults.0.kind=withhold-proof", "changed").read_rows().unwrap();
    assert_eq!(changed_rows[..10], rows[..10]);
    assert!(changed_rows.iter().all(|row| (row.outcome == RowOutcome::Noop) == (row.slot >= 12)));
    assert_output(&workspace.execute("explain changed --slot 12"), 0, "The builder sent no proof.");
}

#[test]
fn fork_refuses_invalid_input_before_it_creates_a_directory() {
    let workspace = Workspace::new(8, "");
    assert_output(&workspace.execute("run small.toml --engine virtual --output out"), 0, "");
    for (arguments, expected) in [
        ("out --slot 4 --set validators.count=9", "validators.count: it cannot change during a run"),
        ("out --slot 4 --set prover.cots=1s", "did you mean `cost`"),
        ("out --slot 10", "expected 1 to 9"),
        (". --slot 4", "manifest.json"),
    ] {
        assert_output(&workspace.execute(&format!("fork {arguments} --output new")), 2, expected);
        assert!(!workspace.get_path("new").exists());
    }
    assert_output(&workspace.execute("fork out --slot 4 --output out"), 2, "not empty");
    assert_output(&workspace.execute("check out"), 0, "");
}

#[test]
fn fork_warns_if_earlier_rows_replay_differently() {
    let workspace = Workspace::new(12, "seed = 5");
    assert_output(&workspace.execute("run small.toml --engine virtual --output out"), 0, "");
    replace_seed(&workspace, 6);
    for options in ["--slot 10 --set prover.cost=1ms --output changed", "--slot 1 --output unchanged"] {
        assert_output(&workspace.execute(&format!("fork out {options}")), 0, "replays slot 1 differently");
    }
}

#[test]
fn killed_virtual_run_resumes_from_a_checkpoint() {
    let workspace = Workspace::new(1_000_000, "");
    let count_checkpoints = || {
        let entries = fs::read_dir(workspace.get_path("out/checkpoints")).into_iter().flatten().flatten();
        entries.filter(|entry| entry.path().extension().is_some_and(|extension| extension == "bin")).count()
    };
    for arguments in ["run small.toml --engine virtual --set validators.count=200 --output out", "resume out"] {
        let (checkpoint_count, run) = (count_checkpoints(), workspace.spawn(arguments));
        wait_until("the run has a new checkpoint", || count_checkpoints() > checkpoint_count);
        run.send_signal(Signal::SIGKILL);
        run.wait_for_output();
    }
    assert_output(&workspace.execute("check out"), 3, "");
}

#[test]
fn live_run_is_forked_and_explained_through_its_input_log() {
    let workspace = Workspace::new(24, "");
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 1);
    assert_output(&workspace.execute("fault out withhold-proof --slots 18-19"), 0, "accepted");
    let rows = workspace.assert_promises_hold(&run.wait_for_output());
    assert_eq!(rows[17].outcome, RowOutcome::Noop);

    let digest = fork_run(&workspace, "out --slot 15", "new").read_summary().unwrap().model_digest;
    assert_eq!(digest, workspace.open_run().read_summary().unwrap().model_digest);
    assert_output(&workspace.execute("explain out --slot 18"), 0, "Path of the block");

    replace_text(&workspace, "out/summary.json", "\"disturbed_from_slot\": null", "\"disturbed_from_slot\": 10");
    assert_output(&workspace.execute("explain out --slot 18"), 3, "cannot reproduce the run from slot 10 on");
    assert_output(
        &workspace.execute("fork out --slot 11 --output late"),
        2,
        "cannot reproduce the run from slot 10 on",
    );
    fork_run(&workspace, "out --slot 10", "early");

    fs::remove_file(workspace.get_path("out/inputs.bin")).unwrap();
    assert_output(
        &workspace.execute("fork out --slot 10 --output lost"),
        2,
        "inputs.bin has only 0 of its 1 fault commands",
    );
}

#[test]
#[ignore = "runs in real time"]
fn commands_replay_equally_while_clocks_are_ten_slots_ahead() {
    let fault =
        "faults = [{ kind = 'clock-offset', validators = 'all', builders = 'all', slots = '2-50', amount = '1000%' }]";
    let workspace = Workspace::new(50, fault);
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 14);
    for arguments in ["withhold-proof", "false-observation --validators 1", "pause --validators 2 duration=100%"] {
        assert_output(&workspace.execute(&format!("fault out {arguments}")), 0, "accepted");
    }
    workspace.assert_promises_hold(&run.wait_for_output());
    let digest = fork_run(&workspace, "out --slot 50", "new").read_summary().unwrap().model_digest;
    assert_eq!(digest, workspace.open_run().read_summary().unwrap().model_digest);
}

#[test]
#[ignore = "runs in real time"]
fn restart_from_disk_is_in_the_input_log_and_neither_a_replayed_exit_nor_a_crash_fault_is() {
    let workspace = Workspace::new(24, "faults = [{ kind = 'crash', validators = '1', slots = '2' }]");
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(3, 5);
    kill(Pid::from_raw(workspace.read_pid(3).unwrap()), Signal::SIGKILL).unwrap();
    crate::stale_state::interrupt_run(&workspace, run, 10);
    assert_eq!(InputLog::read_directory(&workspace.get_path("out")).unwrap().entries, []);
    assert_eq!(workspace.open_run().read_summary().unwrap().disturbed_from_slot, None);
    workspace.switch_to_other_build();
    workspace.assert_promises_hold_after_outage(&workspace.execute("resume out"));

    let (log, directory) = (InputLog::read_directory(&workspace.get_path("out")).unwrap(), workspace.open_run());
    let time = log.find_failure_time().expect("the log has a failure");
    assert_eq!(log.entries, [InputEntry { time, input: LoggedInput::Failure { lost_nodes: Default::default() } }]);
    let slot = directory.read_config().unwrap().get_slot_at(time).0;
    // The log has the restart at the bound, and the summary the slot in which the nodes stopped.
    assert!((slot - 2..=slot).contains(&directory.read_summary().unwrap().disturbed_from_slot.unwrap()));
    // An unfinished run has no summary, so only the log shows the failure.
    fs::remove_file(workspace.get_path("out/summary.json")).unwrap();
    let expected = format!("cannot reproduce the run from slot {slot} on");
    assert_output(&workspace.execute("fork out --slot 24 --output new"), 2, &expected);
}
