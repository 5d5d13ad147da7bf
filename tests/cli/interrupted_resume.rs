//! What a `resume` that ends before its admission leaves behind.

use std::fs;
use std::net::TcpStream;
use std::process::{Output, Stdio};

use nix::sys::signal::Signal;
use slotsim_node::PortReservation;

use crate::cluster::{Process, Workspace, assert_output, get_text, has_threads, wait_until};
use crate::host_membership::{SLOT_COUNT, count_rows, create_options, interrupt_run, wait_for_hosts};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host, write_launcher};
use crate::resume::read_json;
use crate::store_damage::OPTIONS;

/// A prelude of a launcher that starts its hosts once the file `start-late-hosts` exists, as after a slow login.
const DELAYED_START: &str =
    "[ $i -lt 3 ] || exit; until [ -e start-late-hosts ]; do [ -e small.toml ] || exit; sleep 0.05; done";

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

/// Returns an interrupted run of three hosts, whose launcher is `./launch`.
fn create_stopped_run() -> (Workspace, PortReservation) {
    let (workspace, (options, ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(3));
    write_launcher(&workspace, "[ $i -lt 3 ] || exit");
    let run =
        workspace.spawn(&format!("run small.toml --output out {options} --launcher ./launch --host-directory disks"));
    wait_for_hosts(&workspace, &[0, 1, 2]);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    (workspace, ports)
}

/// Kills a `resume` whose launcher has read its input, and then runs `prelude` for each host.
fn kill_launching_resume(workspace: &Workspace, options: &str, prelude: &str) {
    write_launcher(workspace, &format!("touch is-launched; exec >launcher-$i.log 2>&1; {prelude}"));
    let mut command = workspace.create_command(&format!("resume out {options}"));
    // The launcher would keep a pipe open.
    let resume = workspace.spawn_command(command.stdout(Stdio::null()).stderr(Stdio::null()));
    wait_until("the launcher has its input", || workspace.get_path("is-launched").exists());
    kill_process(resume);
    fs::remove_file(workspace.get_path("launch")).unwrap();
    write_launcher(workspace, "[ $i -lt 3 ] || exit");
}

fn read_host_addresses(workspace: &Workspace) -> Vec<String> {
    serde_json::from_value(read_json(workspace, "out/bundle.json")["contents"]["cluster"]["host_addresses"].take())
        .unwrap()
}

fn are_hosts_listening(addresses: &[String]) -> bool {
    addresses.iter().all(|address| TcpStream::connect(address).is_ok())
}

fn are_ports_closed(addresses: &[String]) -> bool {
    addresses.iter().all(|address| TcpStream::connect(address).is_err())
}

/// Asserts that the command of `spawn_resume` checks more slots, and then interrupts it. Returns its output.
fn assert_slots_are_checked(workspace: &Workspace, spawn_resume: impl FnOnce() -> Process) -> String {
    let row_count = workspace.open_run().read_rows().unwrap().len();
    let resume = spawn_resume();
    let has_checked_slots = || workspace.open_run().read_rows().is_ok_and(|rows| rows.len() > row_count + 5);
    wait_until("`resume` has ended or checked slots", || !has_threads(resume.get_pid()) || has_checked_slots());
    resume.send_signal(Signal::SIGINT);
    let output = resume.wait_for_output();
    assert!(has_checked_slots(), "`resume` has ended early: {}", get_text(&output));
    assert_output(&output, 3, "slotsim resume out");
    get_text(&output)
}

#[test]
fn damaged_backup_replaces_no_start_file() {
    let (workspace, (options, _ports)) = (Workspace::new(3, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS} {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    kill_process(run);
    signal_waiting_resume(&workspace, "", Signal::SIGKILL);
    let [backup_path, bundle_path] = ["out/start-files.json", "out/bundle.json"].map(|name| workspace.get_path(name));
    let (mut backup, expected) = (fs::read_to_string(&backup_path).unwrap(), fs::read(&bundle_path).unwrap());
    // The last copy is that of the bundle, and 0x7b is its first byte.
    let index = backup.rfind(r#""hex_bytes":"7b"#).unwrap() + r#""hex_bytes":"7"#.len();
    backup.replace_range(index..=index, "c");
    fs::write(&backup_path, backup).unwrap();
    let output = workspace.execute("resume out");
    assert!(fs::read(&bundle_path).unwrap() == expected, "bundle.json has changed");
    assert_output(&output, 2, "delete start-files.json");
}

#[test]
#[ignore = "needs many processes"]
fn hosts_that_the_user_starts_after_a_killed_resume_keep_running() {
    assert_resume_keeps_manual_hosts("");
}

#[test]
#[ignore = "needs many processes"]
fn hosts_that_the_user_starts_after_a_killed_resume_with_another_directory_keep_running() {
    assert_resume_keeps_manual_hosts("--host-directory wrong");
}

fn assert_resume_keeps_manual_hosts(killed_options: &str) {
    let (workspace, _ports) = create_stopped_run();
    kill_launching_resume(&workspace, killed_options, "exit");
    let (_hosts, addresses) = ([0, 1, 2].map(|index| spawn_host(&workspace, index)), read_host_addresses(&workspace));
    wait_until("the hosts listen", || are_hosts_listening(&addresses));
    let (generation, resume) = (workspace.read_generation(), workspace.spawn("resume out --no-launcher"));
    wait_until("a generation has started", || {
        assert!(are_hosts_listening(&addresses), "a host has exited");
        workspace.read_generation() > generation
    });
    wait_for_hosts(&workspace, &[0, 1, 2]);
    interrupt_run(&workspace, resume);
}

#[test]
#[ignore = "needs many processes"]
fn hosts_of_a_killed_resume_with_another_directory_are_not_used() {
    let (workspace, _ports) = create_stopped_run();
    // The hosts start after the kill, because a coordinator would refuse their data.
    kill_launching_resume(&workspace, "--host-directory wrong", DELAYED_START);
    fs::write(workspace.get_path("start-late-hosts"), "").unwrap();
    let addresses = read_host_addresses(&workspace);
    wait_until("the hosts listen", || are_hosts_listening(&addresses));
    let read_coordinator_id = || read_json(&workspace, "out/plan.json")["coordinator_id"].take();
    // The first command takes back the killed one before it is refused.
    assert_output(&workspace.execute("resume out --no-launcher --lost-hosts 5"), 2, "--lost-hosts names host 5");
    wait_until("the hosts of the killed command have exited", || are_ports_closed(&addresses));
    let (previous_id, generation) = (read_coordinator_id(), workspace.read_generation());
    let resume = workspace.spawn("resume out --no-launcher");
    wait_until("`resume` has written its plan", || read_coordinator_id() != previous_id);
    let _hosts = [0, 1, 2].map(|index| spawn_host(&workspace, index));
    wait_until("a generation has started", || workspace.read_generation() > generation);
    wait_for_hosts(&workspace, &[0, 1, 2]);
    interrupt_run(&workspace, resume);
}

#[test]
#[ignore = "needs many processes"]
fn hosts_of_a_killed_resume_with_the_same_options_are_used() {
    let (workspace, _ports) = create_stopped_run();
    kill_launching_resume(&workspace, "", DELAYED_START);
    fs::write(workspace.get_path("start-late-hosts"), "").unwrap();
    let addresses = read_host_addresses(&workspace);
    wait_until("the hosts listen", || are_hosts_listening(&addresses));
    assert_slots_are_checked(&workspace, || workspace.spawn("resume out --no-launcher"));
}

#[test]
#[ignore = "needs many processes"]
fn late_hosts_that_share_a_process_are_released_together() {
    let (workspace, _ports) = create_stopped_run();
    kill_launching_resume(&workspace, "--hosts 127.0.0.2", DELAYED_START);
    let addresses = read_host_addresses(&workspace);
    assert_output(&workspace.execute("resume out --lost-hosts 5"), 2, "--lost-hosts names host 5");
    fs::write(workspace.get_path("start-late-hosts"), "").unwrap();
    wait_until("the late hosts listen", || are_hosts_listening(&addresses));
    assert_slots_are_checked(&workspace, || workspace.spawn("resume out"));
}

#[test]
#[ignore = "needs many processes"]
fn late_hosts_that_start_during_the_next_resume_do_not_fail_it() {
    let (workspace, _ports) = create_stopped_run();
    kill_launching_resume(&workspace, "--hosts 127.0.0.2", DELAYED_START);
    // The hosts of the next command start once the late ones have exited.
    let wait_for_exit = "for n in $(seq 400); do grep -q 'host 0' launcher-0.log && break; sleep 0.05; done";
    write_launcher(&workspace, &format!("[ $i -lt 3 ] || exit; touch start-late-hosts; {wait_for_exit}"));
    let text = assert_slots_are_checked(&workspace, || workspace.spawn("resume out"));
    assert!(!text.contains("cannot start"), "{text}");
}

#[test]
#[ignore = "needs many processes"]
fn late_host_at_an_unused_address_is_released_while_resume_waits() {
    let (workspace, _ports) = create_stopped_run();
    kill_launching_resume(
        &workspace,
        "--hosts 127.0.0.6,127.0.0.7,127.0.0.8",
        &format!("[ $i != 0 ] || exit; {DELAYED_START}"),
    );
    let addresses = read_host_addresses(&workspace);
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("late.json")).unwrap();
    let _manual_host = workspace.spawn("host late.json --index 0 --directory manual");
    wait_until("the user's host listens", || are_hosts_listening(&addresses[..1]));
    let resume = workspace.spawn("resume out --no-launcher --hosts 127.0.0.2,127.0.0.3,127.0.0.4");
    fs::write(workspace.get_path("start-late-hosts"), "").unwrap();
    let is_released = |index| {
        let output = fs::read_to_string(workspace.get_path(&format!("launcher-{index}.log")));
        output.is_ok_and(|text| text.contains("already ended"))
    };
    wait_until("the launched hosts are released", || is_released(1) && is_released(2));
    resume.send_signal(Signal::SIGINT);
    resume.wait_for_output();
    assert!(are_hosts_listening(&addresses[..1]), "the user's host has exited");
}

#[test]
#[ignore = "needs many processes"]
fn joining_process_of_a_killed_resume_does_not_join_the_next_one() {
    let (workspace, _ports) = create_stopped_run();
    kill_launching_resume(&workspace, "--hosts 127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5", "[ $i = 3 ] || exit");
    let resume = workspace.spawn("resume out");
    let read_output = || fs::read_to_string(workspace.get_path("launcher-3.log")).unwrap_or_default();
    wait_until("the join has ended", || read_output().contains("has joined") || read_output().contains("error"));
    let output = read_output();
    wait_for_hosts(&workspace, if output.contains("has joined") { &[0, 1, 2, 3] } else { &[0, 1, 2] });
    interrupt_run(&workspace, resume);
    assert!(output.contains("another coordinator has replaced the one that launched"), "{output}");
}

#[test]
#[ignore = "needs many processes"]
fn late_hosts_of_a_killed_resume_do_not_fail_the_next_one() {
    let (workspace, _ports) = create_stopped_run();
    kill_launching_resume(&workspace, "--hosts 127.0.0.2", "exit");
    let addresses = read_host_addresses(&workspace);
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("late.json")).unwrap();
    assert_output(&workspace.execute("resume out --lost-hosts 5"), 2, "--lost-hosts names host 5");
    // It is the process that the killed command starts after a slow login.
    let _late_host = workspace.spawn("host late.json --index 2 --directory late");
    wait_until("the late host listens", || are_hosts_listening(&addresses[2..]));
    let text = assert_slots_are_checked(&workspace, || workspace.spawn("resume out"));
    assert!(!text.contains("Address already in use"), "a late host has a port of a node: {text}");
}

#[test]
#[ignore = "needs many processes"]
fn outdated_host_at_the_address_of_another_host_exits() {
    let (workspace, _ports) = create_stopped_run();
    let addresses = read_host_addresses(&workspace);
    kill_launching_resume(&workspace, "--hosts 127.0.0.3", "exit");
    assert_eq!(read_host_addresses(&workspace)[0], addresses[1]);
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("late.json")).unwrap();
    assert_output(&workspace.execute("resume out --lost-hosts 5"), 2, "--lost-hosts names host 5");
    let outdated_host = workspace.spawn("host late.json --index 0 --directory late");
    wait_until("the outdated host listens", || are_hosts_listening(&addresses[1..2]));
    let resume = workspace.spawn("resume out --no-launcher");
    wait_until("the address of host 1 is free", || are_ports_closed(&addresses[1..2]));
    assert_output(&outdated_host.wait_for_output(), 2, "has changed the hosts' addresses");
    resume.send_signal(Signal::SIGINT);
    resume.wait_for_output();
}

#[test]
#[should_panic(expected = "a late host has a port of a node")]
fn late_host_of_a_killed_first_run_does_not_fail_the_next_resume() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(3));
    let options = options.replace("127.0.0.3,127.0.0.4", "127.0.0.2,127.0.0.2");
    write_launcher(
        &workspace,
        "touch is-launched; until [ -e is-launched-again ]; do [ -e small.toml ] || exit; sleep 0.05; done; exit",
    );
    let mut command = workspace
        .create_command(&format!("run small.toml --output out {options} --launcher ./launch --host-directory disks"));
    let run = workspace.spawn_command(command.stdout(Stdio::null()).stderr(Stdio::null()));
    wait_until("the launcher has its input", || workspace.get_path("is-launched").exists());
    kill_process(run);
    let addresses = read_host_addresses(&workspace);
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("late.json")).unwrap();
    fs::remove_file(workspace.get_path("launch")).unwrap();
    write_launcher(&workspace, &format!("touch is-launched-again; {DELAYED_START}"));
    let resume = workspace.spawn("resume out --hosts 127.0.0.2,127.0.0.3,127.0.0.4");
    wait_until("`resume` has run the launcher", || workspace.get_path("is-launched-again").exists());
    // It is the process that the killed command starts after a slow login.
    let late_host = workspace.spawn("host late.json --index 2 --directory late");
    wait_until("the late host listens or is released", || {
        are_hosts_listening(&addresses[2..]) || !has_threads(late_host.get_pid())
    });
    fs::write(workspace.get_path("start-late-hosts"), "").unwrap();
    wait_until("`resume` has ended or checked slots", || !has_threads(resume.get_pid()) || count_rows(&workspace) > 5);
    resume.send_signal(Signal::SIGINT);
    let output = resume.wait_for_output();
    let text = get_text(&output);
    assert!(!text.contains("Address already in use"), "a late host has a port of a node: {text}");
    assert_output(&output, 3, "slotsim resume out");
}
