//! Failures that coincide with the request to stop the nodes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread;

use nix::libc::O_NONBLOCK;
use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};
use slotsim_results::{BatchReader, FailureKind};

use crate::cluster::{Workspace, assert_output, has_threads, wait_until};
use crate::hosts::{create_host_options, spawn_cluster};
use crate::stale_state::SHORT_SLOTS;

const SLOT_COUNT: usize = 60;

/// Opens a pipe for writing. It fails while the pipe has no reader, and a write fails once the pipe is full.
fn open_without_blocking(path: &Path) -> io::Result<File> {
    File::options().write(true).custom_flags(O_NONBLOCK).open(path)
}

/// Returns the headers of the host's parts of the checkpoints.
fn list_part_paths(workspace: &Workspace) -> Vec<PathBuf> {
    let entries = fs::read_dir(workspace.get_path("out/hosts/0/checkpoints")).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|path| path.to_string_lossy().ends_with("-host-0.part")).collect()
}

/// A full pipe holds the coordinator before its request to stop. A FIFO in place of the checkpoint's header then holds the
/// recovery until the agent has obeyed that request.
#[test]
#[ignore = "runs in real time"]
fn node_that_is_killed_after_the_last_slot_is_replayed_before_the_final_check() {
    let workspace = Workspace::new(SLOT_COUNT as u64, "");
    let run = workspace.spawn(&format!("run small.toml --output out {SHORT_SLOTS} --checkpoint-interval 100ms"));
    // A checkpoint is deleted once a later one is complete.
    let mut first_paths = Vec::new();
    wait_until("a checkpoint is complete", || {
        first_paths.extend(list_part_paths(&workspace));
        first_paths.first().is_some_and(|path| !path.exists())
    });
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume");

    let (old_paths, (mut reader, writer)) = (list_part_paths(&workspace), io::pipe().unwrap());
    let pipe_path = format!("/proc/self/fd/{}", writer.as_raw_fd());
    let mut pipe = open_without_blocking(pipe_path.as_ref()).unwrap();
    let run = workspace.spawn_command(
        workspace.create_command("resume out --checkpoint-interval 1h").stdout(Stdio::piped()).stderr(writer),
    );
    wait_until("the only further checkpoint is complete", || old_paths.iter().all(|path| !path.exists()));
    while pipe.write_all(b"\n").is_ok() {}
    drop(pipe);
    run.release_clock();
    let mut batches = BatchReader::default();
    wait_until("the last of the two extra slots is checked", || {
        batches.read_batches(&workspace.open_run()).is_ok() && batches.get_fault_labels().len() > SLOT_COUNT + 2
    });

    let [header_path] = list_part_paths(&workspace).try_into().unwrap();
    let [moved_path, fifo_path] = ["header", "fifo"].map(|name| workspace.get_path(name));
    fs::rename(&header_path, &moved_path).unwrap();
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    fs::hard_link(&fifo_path, &header_path).unwrap();
    let pids = Vec::from_iter(workspace.read_endpoints().iter().map(|endpoint| endpoint.pid.unwrap()));
    kill(Pid::from_raw(pids[3]), Signal::SIGKILL).unwrap();
    let mut fifo = None;
    wait_until("the agent verifies the checkpoint", || {
        fifo = open_without_blocking(&fifo_path).ok();
        fifo.is_some()
    });
    let output_thread = thread::spawn(move || io::read_to_string(&mut reader).unwrap());
    wait_until("the nodes have stopped", || !pids.iter().any(|&pid| has_threads(pid)));
    fs::rename(&moved_path, &header_path).unwrap();
    // Unlike `fifo`, this descriptor waits for space.
    let mut blocking_fifo = File::options().read(true).write(true).open(&fifo_path).unwrap();
    blocking_fifo.write_all(&fs::read(header_path).unwrap()).unwrap();
    drop((fifo, blocking_fifo));

    let mut output = run.wait_for_output();
    output.stderr = output_thread.join().unwrap().trim().into();
    workspace.assert_run_is_undisturbed(&output);
    let failures = workspace.open_run().read_summary().unwrap().unplanned_failures;
    assert_eq!(failures.iter().filter(|failure| failure.kind == FailureKind::NodeExit).count(), 1, "{failures:?}");
}

#[test]
#[ignore = "five hosts and a failover timeout"]
fn interrupted_coordinator_does_not_wait_for_the_hosts_of_its_successor() {
    let (workspace, (options, _ports)) = (Workspace::new(100_000, ""), create_host_options());
    let (run, _hosts) =
        spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} --failover-timeout 3s --host-timeout 5min"));
    workspace.wait_for_saved_slot(0, 3);
    let _standby = workspace.spawn("resume standby --bundle out/bundle.json --standby");
    run.send_signal(Signal::SIGSTOP);
    wait_until("the standby has started a generation", || workspace.get_path("standby/endpoints.json").exists());
    [Signal::SIGINT, Signal::SIGCONT].into_iter().for_each(|signal| run.send_signal(signal));
    let thread = thread::spawn(|| run.wait_for_output());
    wait_until("the coordinator has exited", || thread.is_finished());
    assert_output(&thread.join().unwrap(), 3, "another coordinator has taken over");
}
