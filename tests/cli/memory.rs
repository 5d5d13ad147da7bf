//! The memory that the processes of a live run keep after downloads and replays.

use std::fs;
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::cluster::{Workspace, get_parent_pid, wait_until};

fn read_anonymous_kib(pid: i32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn node_drops_a_downloaded_payload_from_its_cache() {
    let workspace = Workspace::new(12, "");
    let run = workspace.spawn("run small.toml --output out --clock fast");
    run.hold_clock_at(4);
    let count_cached_payloads = |node_index| {
        let metrics = String::from_utf8(workspace.fetch_bytes(node_index, "/metrics")?).unwrap();
        metrics.lines().find_map(|line| line.strip_prefix("slotsim_http_memory_payloads ")?.parse::<u64>().ok())
    };
    for node_index in 0..7 {
        wait_until("the payload is served", || workspace.fetch_bytes(node_index, "/v1/slots/1/payload").is_some());
        assert!(count_cached_payloads(node_index) >= Some(1));
    }
    run.hold_clock_at(9);
    wait_until("a cache is empty", || (0..7).any(|node_index| count_cached_payloads(node_index) == Some(0)));
    workspace.assert_promises_hold(&run.wait_for_output());
}

#[test]
#[ignore = "replays a run 12 times"]
fn agent_releases_the_memory_of_its_replays() {
    let workspace = Workspace::new(130, "");
    let mut command = workspace
        .create_command("run small.toml --output out --clock fast --set payload.size=1MB --checkpoint-interval 1s");
    // The default grows with the cores, and each arena keeps some free memory at its end.
    let run =
        workspace.spawn_command(command.env("MALLOC_ARENA_MAX", "24").stdout(Stdio::piped()).stderr(Stdio::piped()));
    let mut agent_pid = 0;
    for index in 0..12 {
        let (node_index, slot) = (index % 7, 10 * (index as u64 + 1));
        run.hold_clock_at(slot);
        workspace.wait_for_saved_slot(node_index, slot - 3);
        let (pid, generation) = (workspace.read_pid(node_index).unwrap(), workspace.read_generation());
        agent_pid = get_parent_pid(pid);
        kill(Pid::from_raw(pid), Signal::SIGKILL).unwrap();
        wait_until("the node has restarted", || {
            workspace.read_generation() > generation && workspace.read_pid(node_index).is_some_and(|it| it != pid)
        });
        workspace.wait_for_saved_slot(node_index, slot - 3);
    }
    // The agent has about 31 MB, and 115 MB if it releases nothing.
    wait_until("the agent has under 80 MB", || read_anonymous_kib(agent_pid) < 80_000);
    workspace.assert_promises_hold(&run.wait_for_output());
}
