//! A run whose directory belongs to another run by the time that it continues.

use crate::{files::*, support::*};
use slotsim_results::*;
use std::{collections::BTreeMap, ffi::OsString, fs, path::Path};

fn read_files(path: &Path) -> BTreeMap<OsString, Vec<u8>> {
    let entries = fs::read_dir(path).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.path().is_file());
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

fn delete_directory(path: &Path) {
    fs::remove_dir_all(path).unwrap();
}

fn rename_directory(path: &Path) {
    fs::rename(path, path.with_extension("old")).unwrap();
}

fn empty_directory(path: &Path) {
    for entry in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
        fs::remove_file(&entry).or_else(|_| fs::remove_dir_all(&entry)).unwrap();
    }
}

/// Calls `continue_run` for a new and a resumed recorder, after a second run has completed at their path.
fn assert_second_run_is_unchanged(continue_run: fn(Recorder, &mut Run) -> Result<()>) {
    for clear_path in [delete_directory, rename_directory, empty_directory] {
        for is_resumed in [false, true] {
            let (mut run, (_parent, directory)) = (create_run(), create_directory());
            let path = directory.get_path();
            let _lock = lock_directory(path).unwrap();
            let mut recorder = Recorder::create(&directory, run.options.clone()).unwrap();
            run.feed(&mut recorder, 1, 20);
            if is_resumed {
                recorder = Recorder::resume(&RunDirectory::open(path).unwrap(), run.options.clone()).unwrap();
            }
            clear_path(path);
            let second_directory = RunDirectory::create(Some(path), "second", "virtual", "seed = 2").unwrap();
            let (_second_lock, mut second_run) = (lock_directory(path).unwrap(), Run::new("pnp"));
            second_run.complete(Recorder::create(&second_directory, second_run.options.clone()).unwrap(), 1);

            let expected = read_files(path);
            let result = continue_run(recorder, &mut run);
            assert!(read_files(path) == expected, "the second run was changed; is_resumed: {is_resumed}");
            assert!(result.unwrap_err().to_string().contains("was moved, deleted or replaced"));
        }
    }
}

#[test]
fn next_slot_fails_and_changes_no_file() {
    assert_second_run_is_unchanged(|mut recorder, run| recorder.advance([], get_time(21, 0), &mut run.disks));
}

#[test]
fn end_of_the_run_fails_and_changes_no_file() {
    assert_second_run_is_unchanged(|recorder, run| {
        recorder.finish([], &mut run.disks, EngineReport { is_complete: true, ..Default::default() }).map(drop)
    });
}

#[test]
fn checkpoint_fails_and_changes_no_file() {
    assert_second_run_is_unchanged(|mut recorder, _| recorder.verify_due_files());
}

#[test]
fn run_whose_lock_file_alone_is_deleted_completes() {
    let (mut run, (_parent, directory)) = (create_run(), create_directory());
    let _lock = lock_directory(directory.get_path()).unwrap();
    let recorder = Recorder::create(&directory, run.options.clone()).unwrap();
    fs::remove_file(directory.get_path().join(LOCK_FILE)).unwrap();
    assert_eq!(run.complete(recorder, 1).0.get_exit_status(), 0);
}

/// Lets a second run take the path between the verification of the directory and a write, as a suspension there does.
#[cfg(target_os = "linux")]
fn assert_suspended_write_changes_no_file(clear_path: fn(&Path)) {
    let (_parent, directory) = create_directory();
    let (path, mut expected) = (directory.get_path(), BTreeMap::new());
    let lock_run = || OutputLock::acquire(path).unwrap();
    let _lock = lock_run();
    _ = directory.get_identity().write_pinned(|root| {
        clear_path(path);
        RunDirectory::create(Some(path), "second", "virtual", "seed = 2").unwrap();
        let _second_lock = lock_run();
        expected = read_files(path);
        replace_file(&root.join(MANIFEST_FILE), b"first")
    });
    assert!(read_files(path) == expected, "the second run was changed");
}

#[test]
#[cfg(target_os = "linux")]
fn write_that_is_suspended_after_its_verification_changes_no_file() {
    for clear_path in [delete_directory, rename_directory, empty_directory] {
        assert_suspended_write_changes_no_file(clear_path);
    }
}

#[test]
fn write_to_an_emptied_directory_fails_before_the_next_run_starts() {
    let (_parent, directory) = create_directory();
    let _lock = OutputLock::acquire(directory.get_path()).unwrap();
    directory.verify_identity().unwrap();
    empty_directory(directory.get_path());
    let result = directory.get_identity().write_pinned(|root| replace_file(&root.join(MANIFEST_FILE), b"first"));
    assert!(matches!(result, Err(Error::DirectoryReplaced(_))) && read_files(directory.get_path()).is_empty());
}

#[test]
fn released_lock_leaves_no_working_directory() {
    let (_parent, directory) = create_directory();
    let (lock, path) =
        (OutputLock::acquire(directory.get_path()).unwrap(), directory.get_path().join(WORKING_DIRECTORY_NAME));
    assert!(path.is_dir());
    drop(lock);
    assert!(!path.exists());
}

#[test]
fn error_of_a_pinned_write_names_the_original_path() {
    let (_parent, directory) = create_directory();
    fs::create_dir_all(directory.get_path().join("working-directory/probe")).unwrap();
    let error = directory.get_identity().write_pinned(|root| replace_file(&root.join("absent/file"), b"")).unwrap_err();
    let expected = format!("{}: ", directory.get_path().join("absent/file").display());
    assert!(error.to_string().starts_with(&expected), "{error}");
}
