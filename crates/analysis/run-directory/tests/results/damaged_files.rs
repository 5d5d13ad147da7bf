//! Files that a kill, damage or the progress of the nodes has made differ from the recording.

use crate::{files::*, support::*};
use slotsim_results::*;
use slotsim_types::*;
use std::fs;

/// Interrupts `run` in slot 20, flips a bit in the byte at `index` of its checkpoint, and resumes it.
fn resume_with_damaged_checkpoint(mut run: Run, index: usize) -> Summary {
    let (_parent, directory) = create_directory();
    let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    run.feed(&mut recorder, 1, 20);
    recorder.finish([], &mut run.disks, EngineReport::default()).unwrap();
    let mut bytes = read_file(&directory, "audit-state.bin");
    bytes[index] ^= 2;
    fs::write(directory.get_path().join("audit-state.bin"), bytes).unwrap();
    run.complete(Recorder::resume(&directory, run.options.clone()).unwrap(), 1).0
}

#[test]
fn damaged_checkpoint_changes_no_verdict() {
    // The slot, its high byte, the tag and the length of the state, and the state.
    for index in [0, 7, 8, 9, 20] {
        assert_eq!(resume_with_damaged_checkpoint(create_run(), index), create_run().check().0, "byte {index}");
    }
}

#[test]
fn wrong_post_state_after_a_damaged_checkpoint_is_a_violation() {
    let run = Run::with_scenario(10, &"p".repeat(40), "", |header, backend| {
        if let Some(proof) = header.parent_proof.as_mut().filter(|_| header.slot == Slot(31)) {
            *proof = sign_claim(backend, NodeId(10), ProofClaim { post_state: Digest([1; 32]), ..*proof.claim });
            header.pre_state = Digest([1; 32]);
        }
    });
    let violation = resume_with_damaged_checkpoint(run, 20).promises.validity.first_violation.unwrap();
    assert!(violation.slot == 30 && violation.message.starts_with("executing the payload"), "{violation:?}");
}

#[test]
fn resumed_trace_has_each_event_once_after_a_kill_in_any_part_of_its_write() {
    let (_parent, directory, _) = record_run(create_run(), 1);
    let expected = read_file(&directory, TRACE_FILE);
    for (end_slot, length) in [(2, 10), (2, expected.len() / 2), (2, expected.len()), (3, expected.len())] {
        let (mut run, (_parent, directory)) = (create_run(), create_directory());
        run.feed(&mut Recorder::create(&directory, run.options.clone()).unwrap(), 1, end_slot);
        fs::write(directory.get_path().join(TRACE_FILE), &expected[..length]).unwrap();
        run.complete(Recorder::resume(&directory, run.options.clone()).unwrap(), 1);
        assert!(read_file(&directory, TRACE_FILE) == expected, "length {length}");
    }
}

#[test]
fn payload_of_a_killed_run_is_lost_only_if_it_has_not_expired_on_the_disks() {
    for (last_stored_slot, expected_status) in [(80, 3), (60, 1)] {
        let mut run = Run::with_scenario(10, &"p".repeat(80), "protocol.custody_retention_slots = 40", |_, _| {});
        let (_parent, directory) = create_directory();
        run.feed(&mut Recorder::create(&directory, run.options.clone()).unwrap(), 1, 50);
        run.disks.blocks.truncate(last_stored_slot);
        run.disks.holders.insert(Slot(25), Bitmap::default());
        let sources = CheckSources { stores: Ok(&mut run.disks), scenario_text: None };
        let summary = check_run(&directory, run.options.backend, sources).unwrap();
        assert_eq!(summary.get_exit_status(), expected_status, "{summary}");
    }
}

#[test]
fn changed_or_deleted_store_file_is_missing_data() {
    let names = [
        "nodes/builder-0/data/identity",
        "nodes/validator-1/data/log-0",
        "host-data/host-1/nodes/validator-2/data/snapshot-shard-9",
    ];
    let (mut run, (_parent, directory)) = (create_run(), create_directory());
    let paths = names.map(|name| directory.get_path().join(name));
    for path in &paths {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "contents")).unwrap();
    }
    run.complete(Recorder::create(&directory, run.options.clone()).unwrap(), 1);
    for path in &paths {
        for (contents, expected_status) in [(None, 3), (Some("other"), 3), (Some("contents"), 0)] {
            contents.map_or_else(|| fs::remove_file(path), |contents| fs::write(path, contents)).unwrap();
            assert_eq!(check_directory(&directory).unwrap().get_exit_status(), expected_status, "{path:?}");
        }
    }
}
