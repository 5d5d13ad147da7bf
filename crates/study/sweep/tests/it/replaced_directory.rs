//! A sweep that was suspended while another one took its directory.

#![cfg(target_os = "linux")]

use crate::sweep::{COSTS, VirtualRunner, create_grid, execute_sweep, open_or_create};
use slotsim_sweep::{Retention, SweepResults, execute_runs, write_tables};
use std::{collections::BTreeMap, fs, path::Path, path::PathBuf, sync::atomic::AtomicBool};

fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read_entry = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => read_files(&path).into_iter().chain([(path, Vec::new())]).collect(),
    };
    fs::read_dir(path).unwrap().flat_map(|entry| read_entry(entry.unwrap().path())).collect()
}

#[test]
fn changes_no_file_of_the_next_sweep() {
    let empty_directory: fn(&Path) = |path| {
        for path in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
    };
    let delete_directory: fn(&Path) = |path| fs::remove_dir_all(path).unwrap();
    let rename_directory: fn(&Path) = |path| fs::rename(path, path.with_file_name("moved")).unwrap();
    for clear_path in [empty_directory, delete_directory, rename_directory] {
        let (parent, grid) = (tempfile::tempdir().unwrap(), create_grid(&[COSTS], &[], 2).unwrap());
        let (path, runs, runner) =
            (parent.path().join("sweep"), grid.get_manifest().list_runs(), VirtualRunner::default());
        let mut directory = open_or_create(&path, &grid).unwrap();
        execute_runs(&grid, &directory, &runs[..1], 1, &AtomicBool::new(false), &runner);
        let results = SweepResults::read(&directory).unwrap();
        let locked_runs = [0, 1].map(|index| directory.lock_run_directory(runs[index]).unwrap().unwrap());

        clear_path(&path);
        let next_grid = create_grid(&[COSTS], &[], 1).unwrap();
        assert_eq!(execute_sweep(&next_grid, &path, VirtualRunner::default()).len(), 2);
        let expected = read_files(&path);

        let [finished_run, new_run] = locked_runs;
        assert!(
            new_run.execute_run("quickstart", "virtual", &grid.create_scenario(runs[1]).unwrap(), &runner).is_err()
        );
        assert!(finished_run.reduce_run(Retention::Summary).is_err());
        drop(new_run);
        execute_runs(&grid, &directory, &runs, 1, &AtomicBool::new(false), &runner);
        for result in [
            write_tables(&directory, &results),
            directory.reduce_run(runs[0], Retention::Summary),
            directory.store_manifest().map(drop),
        ] {
            assert!(result.unwrap_err().to_string().contains("was moved, deleted or replaced"));
        }
        drop(directory);
        assert!(read_files(&path) == expected, "the next sweep was changed");
    }
}
