//! Runs whose workload, stakes and latencies come from CSV files.

use std::fs;

use nix::sys::signal::Signal;
use slotsim_results::{Reason, RowOutcome, RunDirectory, SlotRow};

use crate::cluster::{Workspace, assert_output, assert_promises_hold};
use crate::engine_agreement::assert_engines_agree;
use crate::hosts::{create_host_options, write_launcher};

const BLOCKS: &str = "Proving (ms);Payload bytes;Block value\r\n240,0;1000;7000\r\n480;2000;8000\r\n720;3000;9000\r\n";
const STAKES: &str =
    "name,stake_wei\na,64000000000000000001\nb,32000000000000000000\nc,1\nd,48e18\ne,32e18\nf,32e18\ng,40e18\n";
const PINGS: &str = "source,destination,round_trip_ms\neast,west,80\neast,east,10\nwest,west,10\n";

fn create_workspace() -> Workspace {
    let workspace = Workspace::new(
        20,
        "workload = { file = 'blocks.csv', order = 'sequence' }\nnetwork.latency_file = 'pings.csv'
        validators.stake_file = 'measured.csv'",
    );
    fs::write(workspace.get_path("measured.csv"), STAKES).unwrap();
    fs::write(workspace.get_path("blocks.csv"), BLOCKS).unwrap();
    fs::write(workspace.get_path("pings.csv"), PINGS).unwrap();
    workspace
}

/// Asserts that the run has a copy of each file, and removes the originals.
fn remove_copied_files(workspace: &Workspace) {
    for (name, copy_name, expected) in [
        ("blocks.csv", "out/workload.csv", BLOCKS),
        ("pings.csv", "out/latency.csv", PINGS),
        ("measured.csv", "out/stakes.csv", STAKES),
    ] {
        assert_eq!(fs::read_to_string(workspace.get_path(copy_name)).unwrap(), expected);
        fs::remove_file(workspace.get_path(name)).unwrap();
    }
}

fn assert_blocks_follow_the_file(rows: &[SlotRow]) {
    assert!(rows[17..].iter().any(|row| row.block_id.is_some()));
    for row in rows.iter().filter(|row| row.block_id.is_some()) {
        let number = (row.slot as u32 - 1) % 3 + 1;
        // The slot of 500 ms stands for 12 s.
        assert_eq!((row.payload_bytes, row.proving_cost_ms), (Some(1000 * number), Some((10 * number).into())));
        assert_eq!(row.block_value, Some((6000 + 1000 * number).into()));
        assert!(row.bid_value <= row.block_value);
    }
}

#[test]
fn virtual_run_is_repeated_from_its_directory_without_the_files() {
    let workspace = create_workspace();
    let rows = workspace.assert_promises_hold(&workspace.execute("run small.toml --engine virtual --output out"));
    assert_blocks_follow_the_file(&rows);
    remove_copied_files(&workspace);
    workspace.assert_promises_hold(&workspace.execute("check out"));
    assert!(workspace.execute("fork out --slot 9 --output fork").status.success());
    for name in ["workload.csv", "latency.csv", "stakes.csv"] {
        let [copy, original] = ["fork", "out"].map(|run| fs::read(workspace.get_path(run).join(name)).unwrap());
        assert_eq!(copy, original);
    }
    let output = workspace.execute("run out/scenario.toml --engine virtual --output repeat");
    assert_eq!(assert_promises_hold(&RunDirectory::open(&workspace.get_path("repeat")).unwrap(), &output), rows);
}

#[test]
fn failed_proof_makes_a_noop_on_both_engines() {
    let workspace = Workspace::new(9, "workload.file = 'blocks.csv'");
    fs::write(workspace.get_path("blocks.csv"), "proving_ms,payload_bytes\n240,1000\nfailed,2000\n480,3000\n").unwrap();
    let rows = workspace.assert_promises_hold(&workspace.execute("run small.toml --engine virtual --output out"));
    let noops = rows.iter().filter(|row| row.outcome != RowOutcome::Proven);
    assert_eq!(
        Vec::from_iter(noops.map(|row| (row.payload_bytes, row.reason))),
        [(Some(2000), Reason::ProofMissing); 3]
    );
    fs::remove_dir_all(workspace.get_path("out")).unwrap();
    assert_engines_agree(&workspace, "--clock fast");
}

#[test]
#[ignore = "needs many processes"]
fn live_run_on_several_hosts_resumes_without_the_files() {
    let (workspace, (options, _ports)) = (create_workspace(), create_host_options());
    write_launcher(&workspace, "");
    let run = workspace.spawn(&format!("run small.toml --output out {options} --launcher ./launch"));
    workspace.wait_for_saved_slot(0, 3);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    remove_copied_files(&workspace);
    assert_blocks_follow_the_file(&workspace.assert_promises_hold_after_outage(&workspace.execute("resume out")));
}
