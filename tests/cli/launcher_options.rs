//! `--ssh`, `--launcher` and `--host-directory` on a run that began without them, or whose directory is lost.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use nix::sys::signal::Signal;

use crate::cluster::{Workspace, erase_directory, has_threads, wait_until};
use crate::host_membership::{SLOT_COUNT, create_options, interrupt_run, wait_for_hosts};
use crate::hosts::{FREQUENT_CHECKPOINTS, kill_process, spawn_host, wait_for_checkpoint, write_launcher};
use crate::resume::read_json;

/// `--ssh` refuses a directory that the group can write.
#[test]
fn host_creates_a_private_directory_under_any_umask() {
    let (workspace, (options, _ports)) = (Workspace::new(2, ""), create_options(1));
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let mut command = Command::new("sh");
    command.args(["-c", r#"umask 002 && exec "$0" host out/bundle.json --index 0 --directory disks"#]);
    let _host = workspace.spawn_command(command.arg(workspace.get_program_path()).current_dir(workspace.get_path("")));
    workspace.assert_promises_hold(&run.wait_for_output());
    assert_eq!(fs::metadata(workspace.get_path("disks")).unwrap().permissions().mode() & 0o777, 0o755);
}

#[test]
#[ignore = "needs many processes"]
fn takeover_of_running_hosts_records_its_launcher() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(2));
    let run = workspace.spawn(&format!("run small.toml --output out {options} --failover-timeout 100s"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _hosts = [0, 1].map(|index| spawn_host(&workspace, index));
    wait_for_hosts(&workspace, &[0, 1]);
    let generation = workspace.read_generation();
    kill_process(run);
    write_launcher(&workspace, "[ $i -lt 2 ] || exit");
    let run = workspace.spawn("resume out --launcher ./launch --host-directory disks");
    wait_until("a generation has started", || workspace.read_generation() > generation);
    interrupt_run(&workspace, run);
    let launcher = read_json(&workspace, "out/launcher.json");
    assert_eq!([&launcher["command"], &launcher["host_directory"]], ["./launch", "disks"]);
}

#[test]
#[ignore = "needs many processes"]
fn resume_from_a_bundle_continues_without_a_machine_that_ssh_cannot_reach() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(3));
    let run = workspace.spawn(&format!("run small.toml --output out {options} {FREQUENT_CHECKPOINTS}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("first.json")).unwrap();
    let [first_host, second_host, third_host] = [0, 1, 2].map(|index| spawn_host(&workspace, index));
    wait_for_checkpoint(&workspace);
    third_host.send_signal(Signal::SIGTERM);
    third_host.wait_for_output();
    wait_for_hosts(&workspace, &[0, 1]);
    let generation = workspace.read_generation();
    [run, first_host, second_host].into_iter().for_each(kill_process);
    erase_directory(&workspace.get_path("out"));

    let script = r#"#!/bin/sh
while [ "$1" != -- ]; do shift; done
case "$2" in 127.0.0.2) index=0;; 127.0.0.3) index=1;; *) exit 255;; esac
case "$3" in *" start host "*) exec "$PROGRAM" host - --index $index --directory disks;; esac
"#;
    fs::create_dir(workspace.get_path("bin")).unwrap();
    fs::write(workspace.get_path("bin/ssh"), script).unwrap();
    fs::set_permissions(workspace.get_path("bin/ssh"), Permissions::from_mode(0o755)).unwrap();
    let mut command = workspace.create_command("resume out --bundle first.json --ssh --host-directory disks");
    command.env("PATH", format!("{}:{}", workspace.get_path("bin").display(), std::env::var("PATH").unwrap()));
    let run = workspace.spawn_command(
        command.env("PROGRAM", workspace.get_program_path()).stdout(Stdio::piped()).stderr(Stdio::piped()),
    );
    wait_until("a generation has started", || {
        assert!(has_threads(run.get_pid()), "`resume` has ended");
        workspace.get_path("out/plan.json").exists() && workspace.read_generation() > generation
    });
    wait_for_hosts(&workspace, &[0, 1]);
    interrupt_run(&workspace, run);
}
