//! The loss of a host directly after a move of nodes, usually before the next checkpoint.

use slotsim_results::FailureKind;

use crate::cluster::{Workspace, wait_until};
use crate::host_membership::{SLOT_COUNT, create_options, interrupt_run, spawn_joining_host, wait_for_hosts};
use crate::hosts::{kill_process, spawn_host};

#[test]
#[ignore = "needs many processes"]
fn host_with_most_of_the_stake_is_lost_directly_after_a_join() {
    let workspace = Workspace::new(SLOT_COUNT, "validators.stakes = [10, 1, 1, 10, 1, 1, 10]");
    let (options, _ports) = create_options(3);
    let run = workspace.spawn(&format!("run small.toml --output out {options} --failover-timeout 10s"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let [first_host, _second_host, _third_host] = [0, 1, 2].map(|index| spawn_host(&workspace, index));
    wait_for_hosts(&workspace, &[0, 1, 2]);
    let _joined_host = spawn_joining_host(&workspace, "out/bundle.json", 5);
    wait_until("the move has begun", || workspace.read_generation() > 1);
    kill_process(first_host);
    wait_for_hosts(&workspace, &[1, 2, 3]);
    assert_eq!(interrupt_run(&workspace, run).1, [FailureKind::HostLost]);
}
