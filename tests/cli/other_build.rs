//! Processes of one run that have different builds, and so could share no checkpoint.

use crate::cluster::{Workspace, assert_output, wait_until};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host};
use crate::store_damage::OPTIONS;

#[test]
fn host_of_another_build_is_refused_at_its_start() {
    let (workspace, (options, _ports)) = (Workspace::new(5, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS} {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _hosts = [0, 1, 2, 3].map(|index| spawn_host(&workspace, index));
    workspace.switch_to_other_build();
    let host = spawn_host(&workspace, 4);
    assert_output(&run.wait_for_output(), 2, "has another build");
    assert_output(&host.wait_for_output(), 2, "has another build");
}

#[test]
fn coordinator_of_another_build_leaves_the_running_hosts_alone() {
    let (workspace, (options, _ports)) = (Workspace::new(12, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{OPTIONS} {options}"));
    workspace.wait_for_saved_slot(0, 3);
    kill_process(run);
    workspace.switch_to_other_build();
    for command in ["resume out", "resume standby --bundle out/bundle.json --standby"] {
        assert_output(&workspace.execute(command), 2, "the running hosts have another build");
    }
    std::fs::remove_file(workspace.get_path("other-build")).unwrap();
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
}
