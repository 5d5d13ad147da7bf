//! Damage to the objects that consecutive checkpoints share.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_results::FailureKind;

use crate::cluster::{Workspace, wait_until};

/// From about slot 128 on, the nodes' states have objects that outlive a checkpoint.
const DAMAGE_SLOT: u64 = 140;
const NEWER_CHECKPOINT_COUNT: usize = 5;
/// The clock advances by at most one slot in this time, so that the run outlasts the checkpoints on any machine.
const MIN_SLOT_DURATION: Duration = Duration::from_millis(200);

fn list_paths(directory: &Path) -> BTreeSet<PathBuf> {
    fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

/// Inverts one bit in the middle of the file, in place. Returns false if a checkpoint has deleted or not yet written it.
fn flip_bit(path: &Path) -> bool {
    let Ok(file) = File::options().read(true).write(true).open(path) else { return false };
    let (offset, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
    file.read_exact_at(&mut byte, offset).and_then(|()| file.write_all_at(&[byte[0] ^ 1], offset)).is_ok()
}

#[test]
#[ignore = "needs many slots"]
fn checkpoint_that_follows_a_flipped_bit_in_a_shared_object_replays_a_killed_node() {
    let workspace = Workspace::new(500, "");
    let run =
        workspace.spawn("run small.toml --output out --clock fast --checkpoint-interval 100ms --set prover.cost=1ms");
    let (mut held_slot, mut held_at) = (DAMAGE_SLOT + 5, Instant::now());
    run.hold_clock_at(held_slot);
    (20..=DAMAGE_SLOT).step_by(20).for_each(|slot| workspace.wait_for_saved_slot(0, slot));
    let directory = workspace.get_path("out/hosts/0/checkpoints");
    let list_parts =
        || BTreeSet::from_iter(list_paths(&directory).into_iter().filter(|it| it.extension() == Some("part".as_ref())));
    let mut wait_for_checkpoint = || {
        let old_parts = list_parts();
        wait_until("a checkpoint has replaced the earlier ones", || {
            if held_at.elapsed() >= MIN_SLOT_DURATION {
                (held_slot, held_at) = (held_slot + 1, Instant::now());
                run.hold_clock_at(held_slot);
            }
            let parts = list_parts();
            !parts.is_empty() && parts.is_disjoint(&old_parts)
        });
    };
    (0..2).for_each(|_| wait_for_checkpoint());
    let mut damaged_paths = list_paths(&directory.join("objects"));
    damaged_paths.retain(|path| flip_bit(path));
    (0..NEWER_CHECKPOINT_COUNT).for_each(|_| wait_for_checkpoint());
    assert!(damaged_paths.iter().any(|path| path.exists()), "the last checkpoint shares no damaged object");

    kill(Pid::from_raw(workspace.read_pid(2).unwrap()), Signal::SIGKILL).unwrap();
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
    let failures = workspace.open_run().read_summary().unwrap().unplanned_failures;
    assert!(failures.iter().any(|failure| failure.kind == FailureKind::NodeExit), "{failures:?}");
}
