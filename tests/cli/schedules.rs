//! The schedule changes no row, even if its guiding run is wrong.

use std::process::Stdio;

use slotsim_results::RunDirectory;

use crate::cluster::{Process, Workspace, assert_output, wait_until};
use crate::engine_agreement::{NODE_FAULTS, assert_engines_agree};
use crate::hosts::{FREQUENT_CHECKPOINTS, create_host_options, spawn_host};

/// The guiding run lacks most messages from slot 17 on, so the nodes run ahead without them.
const GUIDE_FAULT: (&str, &str) = ("SLOTSIM_GUIDE_FAULT", "loss slots=17-22 amount=90%");

fn spawn_misguided(workspace: &Workspace, arguments: &str) -> Process {
    let mut command = workspace.create_command(arguments);
    command.envs([GUIDE_FAULT]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap().into()
}

fn assert_mismatch_changes_no_row(workspace: &Workspace, run: Process) {
    assert_output(&run.wait_for_output(), 0, "the guiding run differed");
    assert_output(&workspace.execute("run small.toml --output virtual --engine virtual"), 0, "");
    let virtual_run = RunDirectory::open(&workspace.get_path("virtual")).unwrap();
    let [summary, expected] = [workspace.open_run(), virtual_run].map(|run| run.read_summary().unwrap());
    assert_eq!((summary.schedule_mismatch_count, summary.model_digest), (1, expected.model_digest));
    assert_output(&workspace.execute("check out"), 0, "");
}

#[test]
#[ignore = "needs much CPU time"]
fn node_faults_give_the_virtual_rows_on_the_conservative_schedule() {
    assert_engines_agree(&Workspace::new(40, NODE_FAULTS), "--clock fast --schedule conservative");
}

#[test]
fn wrong_guiding_run_is_reported_and_changes_no_row() {
    let workspace = Workspace::new(40, NODE_FAULTS);
    let run = spawn_misguided(&workspace, &format!("run small.toml --output out --clock fast {FREQUENT_CHECKPOINTS}"));
    assert_mismatch_changes_no_row(&workspace, run);
}

#[test]
#[ignore = "needs many processes"]
fn wrong_guiding_run_on_one_of_five_hosts_changes_no_row() {
    let (workspace, (options, _ports)) = (Workspace::new(40, NODE_FAULTS), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out --clock fast {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _hosts = [0, 1, 2, 3].map(|index| spawn_host(&workspace, index));
    let _misguided_host = spawn_misguided(&workspace, "host out/bundle.json --index 4 --directory disks");
    assert_mismatch_changes_no_row(&workspace, run);
}
