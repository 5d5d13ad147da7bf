//! What a `resume` that ends before its admission leaves behind.

use std::fs;
use std::net::TcpStream;
use std::process::Output;

use nix::sys::signal::Signal;

use crate::cluster::{Workspace, assert_output, wait_until};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host};
use crate::resume::read_json;
use crate::store_damage::OPTIONS;

/// Sends `signal` to a `resume` that waits for its hosts.
fn signal_waiting_resume(workspace: &Workspace, options: &str, signal: Signal) -> Output {
    let read_coordinator_id = || read_json(workspace, "out/plan.json")["coordinator_id"].take();
    let (previous_id, resume) = (read_coordinator_id(), workspace.spawn(&format!("resume out {options}")));
    wait_until("`resume` has written its plan", || read_coordinator_id() != previous_id);
    resume.send_signal(signal);
    resume.wait_for_output()
}

#[test]
#[ignore = "needs many processes"]
fn interrupted_or_killed_resume_leaves_the_files_of_the_previous_start() {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{OPTIONS} {options}"));
    workspace.wait_for_saved_slot(0, 3);
    run.send_signal(Signal::SIGINT);
    for process in [run].into_iter().chain(hosts) {
        process.wait_for_output();
    }
    // Results of this build would add it to the manifest.
    workspace.switch_to_other_build();
    let names = ["plan", "launcher", "endpoints", "genesis", "bundle", "manifest", "summary", "start-files"];
    let read_files = || names.map(|name| fs::read(workspace.get_path(&format!("out/{name}.json"))).ok());
    let expected = read_files();
    let assert_files_are_unchanged = || {
        for ((name, bytes), expected) in names.iter().zip(read_files()).zip(&expected) {
            assert!(bytes == *expected, "{name}.json has changed");
        }
    };
    let output = signal_waiting_resume(&workspace, "--hosts 127.0.0.1", Signal::SIGINT);
    assert_files_are_unchanged();
    assert_output(&output, 3, "keeps its previous results and options");

    signal_waiting_resume(&workspace, "--hosts 127.0.0.1", Signal::SIGKILL);
    assert_output(&workspace.execute("resume out --lost-hosts 5"), 2, "--lost-hosts names host 5");
    assert_files_are_unchanged();
}

#[test]
#[ignore = "needs many processes"]
fn second_process_of_a_host_does_not_end_the_start() {
    let (workspace, (options, _ports)) = (Workspace::new(3, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS} {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _first_host = spawn_host(&workspace, 0);
    let address = read_json(&workspace, "out/bundle.json")["contents"]["cluster"]["host_addresses"][0].take();
    wait_until("host 0 listens", || TcpStream::connect(address.as_str().unwrap()).is_ok());
    assert_output(&spawn_host(&workspace, 0).wait_for_output(), 2, "in use");
    let _hosts = [1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

#[test]
fn directory_whose_creation_from_a_bundle_was_interrupted_is_created_again() {
    let (workspace, (options, _ports)) = (Workspace::new(3, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS} {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    kill_process(run);
    // The option is refused once the directory is complete.
    let execute_resume = || workspace.execute("resume other --bundle out/bundle.json --lost-hosts 5");
    let get_path = |name: &str| workspace.get_path(&format!("other/{name}"));
    assert_output(&execute_resume(), 2, "--lost-hosts names host 5");
    for names in
        ["lock", "lock scenario.toml", "lock scenario.toml manifest.json evidence.bin slots.csv bundle.json plan.json"]
    {
        for entry in fs::read_dir(get_path("")).unwrap().map(Result::unwrap) {
            if names.split(' ').all(|name| entry.file_name() != name) {
                fs::remove_file(entry.path()).unwrap();
            }
        }
        fs::write(get_path("notes.txt"), "").unwrap();
        assert_eq!(execute_resume().status.code(), Some(2));
        assert!(get_path("notes.txt").exists() && !get_path("genesis.json").exists());
        fs::remove_file(get_path("notes.txt")).unwrap();
        assert_output(&execute_resume(), 2, "--lost-hosts names host 5");
    }
}
