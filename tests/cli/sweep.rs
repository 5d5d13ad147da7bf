//! `slotsim sweep` and `slotsim report`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use nix::sys::signal::Signal;
use slotsim_results::RunDirectory;

use crate::cluster::{Workspace, assert_output, get_text, wait_until};

fn execute_with(executable: &Path, workspace: &Workspace, arguments: &str) -> Output {
    let mut command = Command::new(executable);
    command.args(arguments.split_whitespace()).current_dir(workspace.get_path(""));
    command.output().unwrap()
}

#[test]
fn last_share_writes_the_tables_and_a_repeat_runs_nothing() {
    let workspace = Workspace::new(10, "");
    let command = "sweep small.toml --vary builders.speeds=[1,1],[2,2] --seeds 2 --output out";
    assert_output(&workspace.execute(&format!("{command} --share 1/2")), 0, "Unfinished runs: 2");
    assert!(!workspace.get_path("out/runs.csv").exists());
    assert_output(&workspace.execute("report out"), 0, "out/report.html");
    assert_output(&workspace.execute(&format!("{command} --share 0/2")), 0, "out/runs.csv");
    let table = fs::read_to_string(workspace.get_path("out/runs.csv")).unwrap();
    assert_eq!(table.lines().count(), 5);
    assert_output(&workspace.execute(command), 0, "4 runs, 4 already finished");
    assert_eq!(fs::read_to_string(workspace.get_path("out/runs.csv")).unwrap(), table);
    assert_output(&workspace.execute(&format!("{command} --slots 5")), 2, "holds a different sweep");
    assert_output(&workspace.execute("check out/runs/point-001-seed-2"), 0, "all five promises hold");
}

#[test]
fn violation_under_a_weak_rule_is_a_result() {
    let workspace = Workspace::new(10, r#"faults = [{ kind = "split-view", recipients = 0, slots = "4" }]"#);
    let command = "sweep small.toml --vary protocol.voting_rule=view-merge-unsigned,view-merge --seeds 1 --output out";
    assert_output(&workspace.execute(&format!("{command} --threads 1")), 1, "VIOLATED");
    let output = workspace.execute(command);
    assert_output(
        &output,
        1,
        "Violation of validity with protocol.voting_rule=view-merge-unsigned, seed 1\n  slot 4: ",
    );
    assert_output(&output, 1, "run  out/runs/point-000-seed-1\n");
    let table = fs::read_to_string(workspace.get_path("out/runs.csv")).unwrap();
    assert!(
        table.contains("\nview-merge-unsigned,1,1,holds,violated,") && table.contains("\nview-merge,1,0,"),
        "{table}"
    );
}

#[test]
fn another_build_of_the_same_version_reuses_no_run() {
    let workspace = Workspace::new(5, "");
    let (original, copy) = (Path::new(env!("CARGO_BIN_EXE_slotsim")), workspace.get_path("slotsim"));
    // Another process writes the copy, because a descriptor that a concurrent fork inherits would block its execution.
    let run_shell = |script: &str| {
        assert!(Command::new("sh").args(["-c", script]).args([original, &copy]).status().unwrap().success())
    };
    run_shell(r#"cp "$0" "$1""#);
    let command = "sweep small.toml --vary prover.cost=5ms,10ms --seeds 1";
    let share_command = format!("{command} --output out --share 1/2");
    assert_output(&workspace.execute(command), 0, "0 already finished");
    assert_output(&workspace.execute(&format!("{command} --output out --share 0/2")), 0, "Unfinished runs: 1");
    assert_output(&execute_with(&copy, &workspace, command), 0, "2 already finished");

    run_shell(r#"echo >> "$1""#);
    assert_output(&execute_with(&copy, &workspace, command), 0, "0 already finished");
    let earlier_rows = std::fs::read(workspace.get_path("out/runs/point-000-seed-1/slots.csv")).unwrap();
    let other_command = share_command.replace("small.toml", "quickstart");
    assert_output(&execute_with(&copy, &workspace, &other_command), 2, "holds a different sweep");
    std::fs::write(workspace.get_path("out/report.md"), "notes").unwrap();
    let output = execute_with(&copy, &workspace, &share_command);
    assert!(workspace.get_path("out/report.md").exists());
    assert_output(&output, 0, "The earlier results are unchanged in out/earlier-results-1");
    assert_output(&output, 0, "Unfinished runs: 1");
    assert_eq!(
        std::fs::read(workspace.get_path("out/earlier-results-1/runs/point-000-seed-1/slots.csv")).unwrap(),
        earlier_rows
    );
    assert_output(&workspace.execute("report out/earlier-results-1"), 0, "report.html");
    let whole_command = format!("{command} --output out");
    assert_output(&execute_with(&copy, &workspace, &whole_command), 0, "1 already finished");
    assert_output(&workspace.execute(&whole_command), 2, "holds a different sweep: the build");
}

fn create_task_command(workspace: &Workspace, arguments: &str, id: usize) -> Command {
    let mut command = workspace.create_command(arguments);
    let variables = [("ID", id), ("COUNT", 8), ("MIN", 0), ("MAX", 7), ("STEP", 1)];
    command.envs(variables.map(|(suffix, value)| (format!("SLURM_ARRAY_TASK_{suffix}"), value.to_string())));
    command
}

#[test]
fn array_task_executes_every_run_that_no_other_process_is_executing() {
    let workspace = Workspace::new(3, "");
    let command = "sweep small.toml --vary prover.cost=5ms,10ms --seeds 4 --output";
    let execute_task =
        |output, id| create_task_command(&workspace, &format!("{command} {output}"), id).output().unwrap();
    assert_output(&execute_task("own", 3), 0, "own/runs.csv");

    fs::create_dir_all(workspace.get_path("out/locks")).unwrap();
    let other_task = fs::File::create(workspace.get_path("out/locks/point-001-seed-2")).unwrap();
    other_task.lock().unwrap();
    assert_output(&execute_task("out", 0), 0, "Unfinished runs: 1. Other processes are executing them");
    assert_output(&workspace.execute(&format!("{command} out")), 3, "Other processes are executing them");
    other_task.unlock().unwrap();
    // No task writes the tables after a `resume`.
    let run_path = workspace.get_path("out/runs/point-001-seed-2");
    let resume_lock = fs::create_dir(&run_path).map(|()| slotsim_results::lock_directory(&run_path).unwrap()).unwrap();
    assert_output(&execute_task("out", 1), 3, "is in use by another slotsim process");
    resume_lock.unlock().unwrap();
    let output = execute_task("out", 5);
    assert_output(&output, 0, "8 runs, 7 already finished");
    assert_output(&output, 0, "out/runs.csv");
}

/// Interrupts `command` twice, and asserts that the run in `run_name` loses no slot.
pub fn assert_virtual_run_continues(command: &str, run_name: &str) {
    let workspace = Workspace::new(3_000_000, "");
    let path = workspace.get_path(run_name);
    let count_rows = || RunDirectory::open(&path).and_then(|run| run.read_rows()).map_or(0, |rows| rows.len() as u64);
    let list_checkpoint_slots = || {
        let entries = fs::read_dir(path.join("checkpoints")).into_iter().flatten().flatten();
        let parse_slot = |name: &str| name.strip_prefix("slot-")?.strip_suffix(".bin")?.parse::<u64>().ok();
        BTreeSet::from_iter(entries.filter_map(|entry| parse_slot(entry.file_name().to_str()?)))
    };
    let execute_until = |is_met: &dyn Fn() -> bool| {
        let process = workspace.spawn(command);
        wait_until("the run has advanced", is_met);
        process.send_signal(Signal::SIGTERM);
        assert_output(&process.wait_for_output(), 3, "");
    };
    execute_until(&|| count_rows() > 0);
    let slot = list_checkpoint_slots().pop_last().expect("the interrupt has written a checkpoint");
    assert!(slot > count_rows(), "the checkpoint of slot {slot} precedes the last row");
    // A continued run saves its state after its first slot.
    execute_until(&|| list_checkpoint_slots().contains(&(slot + 1)));
    assert!(list_checkpoint_slots().len() <= 2);
}

#[test]
fn interrupted_sweep_continues_its_virtual_run() {
    let command = "sweep small.toml --seeds 1 --keep summary --output out";
    assert_virtual_run_continues(command, "out/runs/point-000-seed-1");
}

#[test]
fn interrupted_sweep_continues_its_live_run_and_restarts_one_without_a_plan() {
    let workspace = Workspace::new(30, "");
    for (output, has_plan) in [("out", true), ("damaged", false)] {
        let command = format!("sweep small.toml --engine live --seeds 1 --output {output}");
        let (process, path) = (workspace.spawn(&command), workspace.get_path(output).join("runs/point-000-seed-1"));
        let read_rows = || RunDirectory::open(&path).and_then(|directory| directory.read_rows()).unwrap_or_default();
        wait_until("the run has 5 rows", || read_rows().len() >= 5);
        process.send_signal(Signal::SIGTERM);
        assert_output(&process.wait_for_output(), 3, "Repeat this one to continue");
        let first_block_id = read_rows()[0].block_id;
        if !has_plan {
            fs::remove_file(path.join("plan.json")).unwrap();
        }
        assert_output(&workspace.execute(&command), 0, if has_plan { "runs.csv" } else { "starts again" });
        // Each new live run has a new chain id.
        assert_eq!((read_rows().len(), read_rows()[0].block_id == first_block_id), (30, has_plan));
    }
}

#[test]
fn more_seeds_reuse_the_default_directory_and_fewer_keep_their_runs() {
    let workspace = Workspace::new(3, "");
    assert_output(&workspace.execute("sweep small.toml --seeds 2"), 0, "2 runs, 0 already finished");
    assert_output(&workspace.execute("sweep small.toml --seeds 3"), 0, "3 runs, 2 already finished");
    assert_output(&workspace.execute("sweep small.toml --seeds 1"), 0, "The tables omit 2 runs");
    assert_output(&workspace.execute("sweep small.toml --seeds 3"), 0, "3 runs, 3 already finished");
}

#[test]
fn until_width_adds_seeds_until_the_means_and_differences_are_narrow() {
    let workspace = Workspace::new(20, "faults = [{ kind = 'vanish' }]");
    let command = "sweep small.toml --vary faults.0.probability=10%,50% --keep summary --until-width";
    let arguments = format!("{command} noop_percent=15 --threads 1 --output out");
    let spawn_task =
        |id| create_task_command(&workspace, &arguments, id).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    for task in [0, 1].map(spawn_task) {
        assert_output(&task.unwrap().wait_with_output().unwrap(), 0, "out/runs.csv");
    }
    let read_table = |name: &str| fs::read_to_string(workspace.get_path("out").join(name)).unwrap();
    let tables = ["means.csv", "differences.csv"].map(read_table);
    let rows = Vec::from_iter(
        tables.iter().flat_map(|table| table.lines()).filter_map(|line| line.split_once(",noop_percent,")),
    );
    assert_eq!(rows.len(), 3);
    for (_, cells) in rows {
        let numbers = Vec::from_iter(cells.split(',').take(4).map(|cell| cell.parse::<f64>().unwrap()));
        assert!(numbers[0] > 14.0 && numbers[3] - numbers[2] <= 15.0, "{cells}");
    }
    assert!(!get_text(&workspace.execute(&arguments)).contains("slots to simulate"));
    assert_eq!(["means.csv", "differences.csv"].map(read_table), tables);

    for (options, expected_status, expected) in [
        ("noop_percent=1e-6 --output out", 3, "needs more than 50000 seeds"),
        ("option_exercise_percent=1 --output out", 3, "no point has a value of option_exercise_percent"),
        ("noop_percent=0", 2, "above 0"),
        ("proof_p50_ms=1%", 2, "the unit of proof_p50_ms is ms"),
        ("noop_percent=1 --share 0/2", 2, "cannot be used with"),
    ] {
        assert_output(&workspace.execute(&format!("{command} {options}")), expected_status, expected);
        assert!(workspace.get_path("out/means.csv").exists());
    }
}

#[test]
fn disk_usage_is_within_the_estimate_and_an_excess_is_refused() {
    let workspace = Workspace::new(10, "");
    let output = workspace.execute("sweep small.toml --vary slots=5,200 --seeds 8 --output out");
    let text = get_text(&output);
    let estimate = text.split_once("needs up to ").and_then(|(_, rest)| rest.split_once(" MB")).expect(&text).0;
    let get_bytes = |path: &str| {
        let output = Command::new("du").args(["--summarize", "--bytes"]).arg(workspace.get_path(path)).output();
        get_text(&output.unwrap()).split_whitespace().next().unwrap().parse::<f64>().unwrap()
    };
    let ratio = get_bytes("out/runs") / (estimate.parse::<f64>().unwrap() * 1e6);
    assert!((0.3..1.0).contains(&ratio), "{ratio}");
    assert!(get_bytes("out/runs/point-000-seed-1/report.html") < 20_000.0);

    let output = workspace.execute("sweep small.toml --vary slots=10000000 --seeds 100000 --output large");
    assert_output(&output, 2, "100000 runs need about 3.0 PB of disk");
    assert!(!workspace.get_path("large").exists());
}

#[test]
fn invalid_point_starts_nothing() {
    let workspace = Workspace::new(10, "");
    let output = workspace.execute("sweep small.toml --vary timing.observation_deadline=75%,10% --output out");
    assert_output(&output, 2, "in the runs with timing.observation_deadline=10%");
    assert!(!workspace.get_path("out").exists());
}

#[test]
fn sweeps_on_the_live_engine() {
    let workspace = Workspace::new(4, "");
    workspace.execute("sweep small.toml --engine live --vary prover.cost=5ms,10ms --seeds 1 --output out");
    let table = fs::read_to_string(workspace.get_path("out/runs.csv")).unwrap();
    assert_eq!(table.matches("holds,holds,holds,holds,holds").count(), 2, "{table}");
}

#[test]
fn repeat_writes_the_report_of_a_finished_run_that_has_none() {
    let workspace = Workspace::new(3, "");
    let command = "sweep small.toml --vary builders.count=2 --seeds 1 --output out";
    assert_output(&workspace.execute(command), 0, "0 already finished");
    let path = workspace.get_path("out/runs/point-000-seed-1/report.html");
    let expected = fs::read(&path).unwrap();
    fs::rename(&path, path.with_added_extension("tmp")).unwrap();
    assert_output(&workspace.execute(command), 0, "1 already finished");
    assert!(fs::read(&path).unwrap() == expected);
}

fn list_file_names(path: &Path) -> Vec<String> {
    let mut names =
        Vec::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

const REDUCED_FILE_NAMES: [&str; 5] = ["lock", "manifest.json", "metrics.json", "scenario.toml", "summary.json"];

#[test]
fn keep_summary_changes_no_table_and_keeps_violating_runs() {
    let faults = r#"faults = [{ kind = "split-view", recipients = 0, slots = "4" }, { kind = "vanish", slots = "5-40", probability = 0.3 }]"#;
    let workspace = Workspace::new(40, faults);
    let command = "sweep small.toml --vary protocol.voting_rule=view-merge,view-merge-unsigned \
        --vary faults.1.probability=0.2,0.5 --seeds 2";
    let read_tables = |directory: &str| {
        ["runs.csv", "means.csv", "differences.csv"]
            .map(|name| fs::read_to_string(workspace.get_path(directory).join(name)).unwrap())
    };
    assert_output(&workspace.execute(&format!("{command} --output all")), 1, "VIOLATED");
    let expected_tables = read_tables("all");
    assert_output(&workspace.execute(&format!("{command} --output all --keep summary")), 1, "8 already finished");
    assert_eq!(read_tables("all"), expected_tables);

    assert_output(&workspace.execute(&format!("{command} --output out --keep summary")), 1, "VIOLATED");
    for directory in ["all", "out"] {
        assert_eq!(list_file_names(&workspace.get_path(directory).join("runs/point-001-seed-2")), REDUCED_FILE_NAMES);
    }
    let output = workspace.execute(&format!("{command} --output out"));
    assert_output(&output, 1, "8 already finished");
    assert!(!get_text(&output).contains("warning"), "{}", get_text(&output));
    assert_output(&workspace.execute("report out"), 0, "out/report.html");
    assert!(workspace.get_path("out/runs/point-002-seed-1/report.html").exists());
    assert_output(&workspace.execute("check out/runs/point-002-seed-1"), 1, "validity");
    for subcommand in ["check", "report", "resume"] {
        assert_output(
            &workspace.execute(&format!("{subcommand} out/runs/point-000-seed-1")),
            2,
            "has only its summary",
        );
    }
}

#[test]
fn keep_summary_removes_the_node_data_of_a_live_run() {
    let workspace = Workspace::new(4, "");
    let command = "sweep small.toml --engine live --vary prover.cost=5ms --seeds 1 --keep summary --output out";
    assert_output(&workspace.execute(command), 0, "out/runs.csv");
    assert_eq!(list_file_names(&workspace.get_path("out/runs/point-000-seed-1")), REDUCED_FILE_NAMES);
}

#[test]
fn prints_the_selected_metrics_with_exact_intervals_for_independent_slots() {
    let workspace = Workspace::new(100, "");
    let command =
        "sweep small.toml --seeds 2 --output out --vary arm=plain(),delayed(faults=[{kind=\"delay\",amount=\"1ms\"}])";
    assert_output(&workspace.execute(&format!("{command} --metrics noops")), 2, "unknown metric `noops`");
    let output = workspace.execute(&format!("{command} --metrics violation_count,noop_percent"));
    // Without an event in 200 slots, the limit is 1 - 0.025^(1 / 200), or 1 - 0.025^(8 / 200) for bursts.
    for expected in ["violation_count  noop %", "0.00 [0.00, 1.83]", "0.00 [0.00, 13.72]", "from arm=plain:\n"] {
        assert_output(&output, 0, expected);
    }
}
