//! Audits of several hosts' disks after the slots that they concern.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use slotsim_results::{FailureKind, RunDirectory};

use crate::cluster::{Workspace, assert_output, erase_directory, wait_until};
use crate::host_membership::create_options;
use crate::hosts::{kill_process, spawn_host};
use crate::stale_state::SHORT_SLOTS;

/// No checkpoint follows the fault, so the new coordinator audits every slot after all disks were erased.
#[test]
#[ignore = "needs many processes"]
fn new_coordinator_audits_the_payloads_that_a_fault_has_destroyed() {
    let fault = "{ kind = 'crash', validators = 'all', builders = 'all', slots = 6, offset = '30%', disk = 'empty' }";
    let (workspace, (options, _ports)) = (Workspace::new(16, &format!("faults = [{fault}]")), create_options(3));
    let command = format!("run small.toml --output virtual --engine virtual {SHORT_SLOTS}");
    assert_output(&workspace.execute(&command), 1, "payload lost");
    let run = workspace.spawn(&format!("run small.toml --output out {options} --checkpoint-interval 1h"));
    run.hold_clock_at(11);
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _hosts = [0, 1, 2].map(|index| spawn_host(&workspace, index));
    let slot_duration =
        RunDirectory::open(&workspace.get_path("virtual")).unwrap().read_config().unwrap().timing.slot_duration;
    let read_time = || workspace.fetch_json(0, "/v1/status")?["run_time_ms"].as_i64();
    wait_until("the clock is in slot 10", || read_time() >= Some(10 * slot_duration / slotsim_types::MILLISECOND));
    kill_process(run);
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("bundle.json")).unwrap();
    erase_directory(&workspace.get_path("out"));

    assert_output(&workspace.execute("resume out --bundle bundle.json"), 1, "payload lost");
    let [found, expected] = ["out", "virtual"].map(|name| {
        let summary = RunDirectory::open(&workspace.get_path(name)).unwrap().read_summary().unwrap();
        let verdicts = Vec::from_iter(summary.promises.iter().map(|(_, promise)| promise.status));
        (summary.model_digest, summary.lost_payload_count, verdicts)
    });
    assert_eq!(found, expected, "the live run differs from the virtual run");
}

#[test]
#[ignore = "needs many processes"]
fn damage_that_only_the_final_audit_finds_is_listed() {
    const DAMAGED_SLOT: u64 = 3;
    /// No validator's periodic scrub takes a step in this slot.
    const FINAL_SLOT: u64 = 15;
    let (workspace, (options, _ports)) = (Workspace::new(FINAL_SLOT - 2, ""), create_options(3));
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    run.hold_clock_at(FINAL_SLOT);
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _hosts = [0, 1, 2].map(|index| spawn_host(&workspace, index));
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, FINAL_SLOT - 2));
    let path = workspace.read_endpoints()[4].data_directory.join("shards-0000000000");
    // Erases the slot's index entry.
    File::options().write(true).open(path).unwrap().write_all_at(&[0; 12], 8 + 12 * DAMAGED_SLOT).unwrap();
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
    let failures = workspace.open_run().read_summary().unwrap().unplanned_failures;
    let findings = failures.iter().filter(|failure| failure.kind == FailureKind::StoreDamage);
    assert_eq!(Vec::from_iter(findings.map(|failure| failure.host)), [Some(1)]);
    workspace.assert_promises_hold(&workspace.execute("check out"));
}
