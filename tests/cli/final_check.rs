//! A launched host that fails during the final check.

use std::fs;
use std::net::TcpStream;

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;

use crate::cluster::{Workspace, has_threads, wait_until};
use crate::host_membership::{create_options, find_agent};
use crate::hosts::{kill_process, write_launcher};
use crate::resume::read_json;

#[test]
#[ignore = "needs many processes"]
fn launcher_starts_a_host_again_while_the_final_check_blocks_the_coordinator() {
    kill_host_and_coordinator_in_final_check(|_| true);
}

/// `resume` then requests the stop from the start, and the new host process begins the replay without a clock.
#[test]
#[ignore = "needs many processes"]
fn host_that_restarts_after_all_nodes_have_stopped_replays_for_the_next_coordinator() {
    kill_host_and_coordinator_in_final_check(|workspace| {
        let read_state = |index| read_json(workspace, &format!("out/host-data/host-{index}/hosts/{index}/state.json"));
        (0..2).all(|index| read_state(index)["phase"] == "Stopped")
    });
}

fn kill_host_and_coordinator_in_final_check(is_kill_due: impl Fn(&Workspace) -> bool) {
    let (workspace, (options, _ports)) = (Workspace::new(10, ""), create_options(2));
    write_launcher(&workspace, "[ $i -lt 2 ] || exit");
    // The hosts outlive the coordinator, so they must not inherit a pipe that this test reads to its end.
    let command = format!("run small.toml --output out {options} --launcher ./launch --failover-timeout 60s");
    let log = fs::File::create(workspace.get_path("run.log")).unwrap();
    let run = workspace.spawn_command(workspace.create_command(&command).stdout(log.try_clone().unwrap()).stderr(log));
    let agent = find_agent(&workspace, 1);
    // The coordinator blocks when it opens this file.
    let fifo_path = workspace.get_path("out/summary.json.tmp");
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    run.release_clock();
    wait_until("the final check has begun", || read_json(&workspace, "out/plan.json")["is_stop_requested"] == true);
    wait_until("the kill is due", || is_kill_due(&workspace));

    kill(agent, Signal::SIGKILL).unwrap();
    wait_until("the host has exited", || !has_threads(agent.as_raw()));
    let address = read_json(&workspace, "out/bundle.json")["contents"]["cluster"]["host_addresses"][1].clone();
    wait_until("the host listens again", || TcpStream::connect(address.as_str().unwrap()).is_ok());
    kill_process(run);
    fs::remove_file(fifo_path).unwrap();
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
}
