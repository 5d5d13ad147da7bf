//! Whole sweeps on the virtual engine.

use anyhow::{Result, ensure};
use parquet::file::reader::SerializedFileReader;
use slotsim_results::{RunDirectory, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_sweep::{
    Grid, GridOptions, Metric, Run, RunEngine, Runner, SweepDirectory, SweepResults, execute_runs, write_tables,
};
use slotsim_types::Event;
use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

pub(crate) const COSTS: &str = "prover.cost=100ms,2s";

pub(crate) fn create_grid(dimensions: &[&str], assignments: &[&str], seed_count: u64) -> Result<Grid> {
    Grid::new(create_grid_options(dimensions, assignments, seed_count))
}

pub(crate) fn create_grid_options(dimensions: &[&str], assignments: &[&str], seed_count: u64) -> GridOptions<'static> {
    let assignments = ["validators.count=7", "faults=[]"].iter().chain(assignments).map(|text| text.to_string());
    GridOptions {
        scenario: "quickstart",
        engine: slotsim_virtual::ENGINE_NAME,
        overrides: Overrides { assignments: assignments.collect(), slots: Some(10), seed: Some(5) },
        dimensions: dimensions.iter().map(|text| text.parse().unwrap()).collect(),
        seed_count,
        voting_rules: &["view-merge", "view-merge-unsigned", "frozen-only", "committee"],
    }
}

#[derive(Default)]
pub(crate) struct VirtualRunner {
    failing_seed: Option<u64>,
    interrupted_seed: Option<u64>,
    /// Each run that was executed or failed.
    attempted_runs: Mutex<Vec<Run>>,
    /// The slots that resumed runs have simulated.
    resumed_slots: Mutex<Vec<u64>>,
}

impl RunEngine for VirtualRunner {
    fn start_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Summary> {
        let seed = Some(scenario.get_settings().seed);
        ensure!(seed != self.failing_seed, "injected failure");
        let interrupt = AtomicBool::new(seed == self.interrupted_seed);
        let options = slotsim_virtual::RunOptions { interrupt: Some(&interrupt), ..Default::default() };
        Ok(slotsim_virtual::start_study_run(scenario, directory, options)?)
    }

    fn resume_run(&self, _: &Scenario, directory: &RunDirectory) -> Result<Option<Summary>> {
        let on_progress =
            &mut |progress: slotsim_virtual::RunProgress| self.resumed_slots.lock().unwrap().push(progress.slot.0);
        let options = slotsim_virtual::RunOptions { on_progress: Some(on_progress), ..Default::default() };
        Ok(slotsim_virtual::resume_study_run(directory, options)?)
    }
}

impl Runner for VirtualRunner {
    fn handle_result(&self, run: Run, result: Result<Summary>) {
        if !result.is_err_and(|error| matches!(error.downcast_ref(), Some(slotsim_results::Error::InUse(_)))) {
            self.attempted_runs.lock().unwrap().push(run);
        }
    }
}

pub(crate) fn open_or_create(path: &Path, grid: &Grid) -> Result<SweepDirectory> {
    let mut directory = SweepDirectory::prepare(path, grid.get_manifest())?;
    directory.store_manifest()?;
    Ok(directory)
}

/// Executes every run of `grid` in `path`, and returns the sorted names of those that were attempted.
pub(crate) fn execute_sweep(grid: &Grid, path: &Path, runner: VirtualRunner) -> Vec<String> {
    let directory = open_or_create(path, grid).unwrap();
    execute_runs(grid, &directory, &grid.get_manifest().list_runs(), 2, &AtomicBool::new(false), &runner);
    let mut names =
        Vec::from_iter(runner.attempted_runs.into_inner().unwrap().into_iter().map(|run| directory.get_run_name(run)));
    names.sort();
    names
}

pub(crate) fn write_and_read_table(path: &Path, name: &str) -> Vec<BTreeMap<String, String>> {
    let directory = SweepDirectory::open(path).unwrap();
    write_tables(&directory, &SweepResults::read(&directory).unwrap()).unwrap();
    csv::Reader::from_path(path.join(name)).unwrap().deserialize().map(Result::unwrap).collect()
}

#[test]
fn tables_hold_every_run_and_the_mean_over_seeds() {
    let output = tempfile::tempdir().unwrap();
    let grid = create_grid(&[COSTS, "builders.count=2,3"], &[], 2).unwrap();
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    let runs = write_and_read_table(output.path(), "runs.csv");
    let describe_run = |row: &BTreeMap<String, String>| {
        ["prover.cost", "builders.count", "seed", "noop_percent", "validity"].map(|key| &*row[key]).join(" ")
    };
    let expected = ["100ms 2 5 0", "100ms 2 6 0", "100ms 3 5 0", "100ms 3 6 0"]
        .into_iter()
        .chain(["2s 2 5 100", "2s 2 6 100", "2s 3 5 100", "2s 3 6 100"])
        .map(|text| format!("{text} holds"));
    assert_eq!(runs.iter().map(describe_run).collect::<Vec<_>>(), expected.collect::<Vec<_>>());

    let means = write_and_read_table(output.path(), "means.csv");
    let mean = means.iter().find(|row| row["metric"] == "kilobytes_per_node_slot").unwrap();
    let [first, second] = [0, 1].map(|index| runs[index]["kilobytes_per_node_slot"].parse::<f64>().unwrap());
    // With two samples the standard error is half their difference, and Student's quantile is 12.706.
    let (center, margin) = ((first + second) / 2.0, 12.706 * (first - second).abs() / 2.0);
    assert!(margin > 0.0);
    for (column, expected) in [("mean", center), ("ci_low", center - margin), ("ci_high", center + margin)] {
        assert!((mean[column].parse::<f64>().unwrap() - expected).abs() < margin * 1e-3, "{column}: {mean:?}");
    }
}

#[test]
fn points_with_one_seed_share_their_workload() {
    let output = tempfile::tempdir().unwrap();
    execute_sweep(&create_grid(&[COSTS], &[], 2).unwrap(), output.path(), VirtualRunner::default());
    let read_workload = |name: &str| -> Vec<_> {
        let rows = RunDirectory::open(&output.path().join("runs").join(name)).unwrap().read_rows().unwrap();
        rows.iter().map(|row| (row.proposer, row.builder, row.payload_bytes)).collect()
    };
    assert_eq!(read_workload("point-000-seed-5"), read_workload("point-001-seed-5"));
    assert_ne!(read_workload("point-000-seed-5"), read_workload("point-000-seed-6"));
}

#[test]
fn repeats_only_failed_and_interrupted_runs() {
    let (output, grid) = (tempfile::tempdir().unwrap(), create_grid(&["prover.cost=1ms"], &[], 3).unwrap());
    let runner = VirtualRunner { failing_seed: Some(5), interrupted_seed: Some(7), ..Default::default() };
    assert_eq!(execute_sweep(&grid, output.path(), runner).len(), 3);
    let count_unfinished_runs =
        || SweepResults::read(&SweepDirectory::open(output.path()).unwrap()).unwrap().unfinished_run_count;
    assert_eq!(count_unfinished_runs(), 2);
    assert_eq!(execute_sweep(&grid, output.path(), VirtualRunner::default()), ["point-000-seed-5", "point-000-seed-7"]);
    assert_eq!(count_unfinished_runs(), 0);
}

#[test]
fn interrupted_run_continues_from_its_checkpoint_unless_it_has_another_scenario() {
    let (fresh_output, grid) = (tempfile::tempdir().unwrap(), create_grid(&[], &[], 1).unwrap());
    execute_sweep(&grid, fresh_output.path(), VirtualRunner::default());
    let expected_digest = write_and_read_table(fresh_output.path(), "runs.csv")[0]["digest"].clone();
    for (stored_seed, expected_first_slot) in [(5, Some(6)), (6, None)] {
        let (output, runs) = (tempfile::tempdir().unwrap(), grid.get_manifest().list_runs());
        let sweep = open_or_create(output.path(), &grid).unwrap();
        let (path, scenario) =
            (sweep.get_run_path(runs[0]), grid.create_scenario(Run { seed: stored_seed, ..runs[0] }).unwrap());
        let directory = RunDirectory::create(Some(&path), "quickstart", "virtual", &scenario.to_toml()).unwrap();
        let interrupt = AtomicBool::new(false);
        let options = slotsim_virtual::RunOptions {
            on_progress: Some(&mut |progress| interrupt.store(progress.slot.0 >= 8, Ordering::Relaxed)),
            interrupt: Some(&interrupt),
            checkpoints: slotsim_virtual::CheckpointSchedule::Slots(vec![slotsim_types::Slot(6)]),
            ..Default::default()
        };
        assert!(!slotsim_virtual::run(&scenario, &directory, options).unwrap().complete);
        let runner = VirtualRunner::default();
        execute_runs(&grid, &sweep, &runs, 1, &AtomicBool::new(false), &runner);
        assert_eq!(runner.resumed_slots.into_inner().unwrap().first().copied(), expected_first_slot);
        assert_eq!(write_and_read_table(output.path(), "runs.csv")[0]["digest"], expected_digest);
        assert!(!path.join("checkpoints").exists());
    }
}

#[test]
fn run_that_is_interrupted_within_a_slot_loses_no_slot() {
    let (output, grid) = (tempfile::tempdir().unwrap(), create_grid(&[], &[], 1).unwrap());
    let scenario = grid.create_scenario(grid.get_manifest().list_runs()[0]).unwrap();
    let directory = RunDirectory::create(Some(output.path()), "quickstart", "virtual", &scenario.to_toml()).unwrap();
    let interrupt = AtomicBool::new(false);
    let observer = &mut |_, _, event: &Event| {
        interrupt.fetch_or(matches!(event, Event::ViewFrozen(view) if view.block.slot.0 == 4), Ordering::Relaxed);
    };
    let options =
        slotsim_virtual::RunOptions { observer: Some(observer), interrupt: Some(&interrupt), ..Default::default() };
    assert!(!slotsim_virtual::start_study_run(&scenario, &directory, options).unwrap().complete);
    let runner = VirtualRunner::default();
    let summary = runner.resume_run(&scenario, &directory).unwrap().unwrap();
    assert_eq!(runner.resumed_slots.into_inner().unwrap()[0], 5);
    assert_eq!(summary.digest, slotsim_virtual::run_in_memory(&scenario, Default::default()).unwrap().summary.digest);
}

#[test]
fn simultaneous_sweeps_execute_each_run_once() {
    let (output, grid) = (tempfile::tempdir().unwrap(), create_grid(&[COSTS], &[], 6).unwrap());
    let path = output.path().join("new");
    let mut names = std::thread::scope(|scope| {
        let threads = [(); 4].map(|()| scope.spawn(|| execute_sweep(&grid, &path, VirtualRunner::default())));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert_eq!(names.len(), 12);
    names.sort();
    names.dedup();
    assert_eq!(names.len(), 12);
}

#[test]
fn refuses_a_different_grid_and_a_foreign_directory() {
    let output = tempfile::tempdir().unwrap();
    let open_directory = |grid: Result<Grid>| open_or_create(output.path(), &grid.unwrap());
    fs::write(output.path().join("notes.txt"), "").unwrap();
    assert!(open_directory(create_grid(&[COSTS], &[], 2)).err().unwrap().to_string().contains("is not empty"));
    assert_eq!(fs::read_dir(output.path()).unwrap().count(), 1);
    fs::remove_file(output.path().join("notes.txt")).unwrap();
    open_directory(create_grid(&[COSTS], &[], 2)).unwrap();
    let mut later_seeds = create_grid_options(&[COSTS], &[], 2);
    later_seeds.overrides.seed = Some(7);
    for (grid, expected) in [
        (create_grid(&["prover.cost=200ms,3s"], &[], 2), "--vary was `prover.cost=100ms,2s`"),
        (create_grid(&[], &["prover.cost=100ms"], 2), "omits a key"),
        (Grid::new(later_seeds), "--seed was `5`, and is now `7`"),
        (create_grid(&[COSTS], &["builders.count=3"], 2), "the scenario"),
    ] {
        let message = open_directory(grid).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
    fs::write(output.path().join("sweep.json"), r#"{"format_version": 99}"#).unwrap();
    assert!(format!("{:#}", SweepDirectory::open(output.path()).err().unwrap()).contains("format version 99"));
}

#[test]
fn repeats_a_run_that_another_build_resumed() {
    let (output, grid) = (tempfile::tempdir().unwrap(), create_grid(&[COSTS], &[], 1).unwrap());
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    let path = output.path().join("runs/point-001-seed-5/manifest.json");
    let mut manifest: slotsim_results::Manifest = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    for (build_id, resume_build_ids) in
        [(manifest.build_id, vec![Default::default()]), (Some(Default::default()), vec![])]
    {
        (manifest.build_id, manifest.resume_build_ids) = (build_id, resume_build_ids);
        fs::write(&path, serde_json::to_vec(&manifest).unwrap()).unwrap();
        assert_eq!(execute_sweep(&grid, output.path(), VirtualRunner::default()), ["point-001-seed-5"]);
    }
}

#[test]
fn rare_events_on_which_all_seeds_agree_have_an_interval() {
    let output = tempfile::tempdir().unwrap();
    let grid = create_grid(&["prover.cost=100ms"], &[r#"faults=[{kind="withhold-proof",slots="4"}]"#], 3).unwrap();
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    let means = write_and_read_table(output.path(), "means.csv");
    let read_estimate = |metric: &str| {
        let row = means.iter().find(|row| row["metric"] == metric).unwrap();
        ["ci_low", "mean", "ci_high"].map(|column| row[column].parse::<f64>().unwrap())
    };
    assert!(matches!(read_estimate("noop_percent"), [0.1..5.0, 10.0, 25.0..100.0]));
    assert!(matches!(read_estimate("stalled_percent"), [0.0, 0.0, 10.0..100.0]));
    assert!(matches!(read_estimate("fault_free_proven_percent"), [0.1..90.0, 100.0, 100.0]));
}

#[test]
fn validates_every_point() {
    for (dimensions, seed_count, expected) in [
        (
            &["timing.observation_deadline=75%,40%", "timing.prevote_deadline=25%,50%"][..],
            1,
            "=40%, timing.prevote_deadline=50%",
        ),
        (&["prover.cots=1ms"], 1, "did you mean `cost`"),
        (&["seed=1,2"], 1, "use --seeds"),
        (&["slots=5,6"], 1, "--slots would override"),
        (&[COSTS, "mode=fast(prover.cost=1ms)"], 1, "both set `prover.cost`"),
        (&["prover.cost.lognormal.sigma=0.1,0.8", "mode=a(),b(prover.cost=1ms)"], 1, "both set `prover.cost`"),
        (&["faults[0].slots=1,2", "faults.0.slots=3,4"], 1, "both set `faults.0.slots`"),
        (&["prover.cost.lognormal.sigma=0.1", "prover.cost.uniform=['1ms','2ms']"], 1, "both set"),
        (&["prover.cost={lognormal={median='9ms',sigma=0.1}}", "prover.cost.lognormal.sigma=0.2"], 1, "both set"),
        (&["mode=a()", "mode=b()"], 1, "given twice"),
        (&["metric=a(),b()"], 1, "name of a result column"),
        (&["prover.cost_unit=a()", COSTS], 1, "name of a result column"),
        (&[COSTS], u64::MAX, "expected 1 to 100000"),
    ] {
        let message = format!("{:#}", create_grid(dimensions, &[], seed_count).err().unwrap());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn escapes_formulas_in_csv_but_not_in_parquet() {
    let output = tempfile::tempdir().unwrap();
    let grid = create_grid(&["@name==1+1(),-5()", "builders.count=2"], &[], 1).unwrap();
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    let runs = write_and_read_table(output.path(), "runs.csv");
    assert_eq!([&runs[0]["'@name"], &runs[1]["'@name"]], ["'=1+1", "-5"]);
    let reader = SerializedFileReader::try_from(&*output.path().join("runs.parquet")).unwrap();
    let first_row = reader.into_iter().next().unwrap().unwrap().to_string();
    assert!(first_row.starts_with(r#"{@name: "=1+1", builders.count: 2, seed: 5,"#), "{first_row}");
}

#[test]
fn varied_quantities_are_numbers_in_parquet() {
    let output = tempfile::tempdir().unwrap();
    let grid = create_grid(&["prover.cost=10s,7s,25%", "payload.size=50kB"], &["timing.slot=2s"], 1).unwrap();
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    assert_eq!(write_and_read_table(output.path(), "runs.csv")[0]["prover.cost"], "10s");
    for (name, first_cost) in [("runs", "10000.0"), ("means", "10000.0"), ("differences", "7000.0")] {
        let reader = SerializedFileReader::try_from(&*output.path().join(format!("{name}.parquet"))).unwrap();
        let rows: Vec<_> = reader.into_iter().map(|row| row.unwrap().to_string()).collect();
        assert!(rows[0].starts_with(&format!("{{prover.cost: {first_cost}, payload.size: 50000.0,")), "{}", rows[0]);
        let labels =
            r#"prover.cost_label: "25%", prover.cost_unit: "ms", payload.size_label: "50kB", payload.size_unit: "B"}"#;
        let last_row = rows.last().unwrap();
        assert!(last_row.starts_with("{prover.cost: 500.0,") && last_row.ends_with(labels), "{last_row}");
    }
}

#[test]
fn difference_between_other_random_faulty_nodes_has_only_the_interval_of_all_seeds() {
    for (selector, dimension, has_interval) in [
        ("random:2", "faults.0.kind=crash,pause", false),
        ("random:2", "faults.0.slots=1-8,2-8", false),
        ("random:2", "faults.0.slots=1-8,1-6", true),
        ("random:2", "faults.0.validators=random:1,random:2", true),
        ("2", "faults.0.kind=crash,pause", true),
    ] {
        let faults = format!("faults=[{{kind='crash',validators='{selector}',slots='1-8'}}]");
        let output = tempfile::tempdir().unwrap();
        execute_sweep(&create_grid(&[dimension], &[&faults], 1).unwrap(), output.path(), VirtualRunner::default());
        let differences = write_and_read_table(output.path(), "differences.csv");
        let row = differences.iter().find(|row| row["metric"] == "lost_percent").unwrap();
        assert_eq!(!row["ci_low"].is_empty(), has_interval, "{selector} {dimension}");
    }
}

#[test]
fn difference_between_other_random_recipients_has_only_the_interval_of_all_seeds() {
    for (keys, has_interval) in [
        ("kind='split-view',recipients='random:2'", false),
        ("kind='split-view'", false),
        ("kind='withhold-certificate',validators='0'", false),
        ("kind='split-view',recipients='0-1'", true),
        ("kind='withhold-proof'", true),
    ] {
        let (faults, output) = (format!("faults=[{{{keys},slots='1-8'}}]"), tempfile::tempdir().unwrap());
        let grid = create_grid(&["faults.0.slots=1-8,2-8"], &[&faults], 1).unwrap();
        execute_sweep(&grid, output.path(), VirtualRunner::default());
        let differences = write_and_read_table(output.path(), "differences.csv");
        let row = differences.iter().find(|row| row["metric"] == "lost_percent").unwrap();
        assert_eq!(!row["ci_low"].is_empty(), has_interval, "{keys}");
    }
}

#[test]
fn differences_pair_each_point_with_the_first_value_of_each_key() {
    let output = tempfile::tempdir().unwrap();
    execute_sweep(
        &create_grid(&[COSTS, "builders.count=2,3,4"], &[], 2).unwrap(),
        output.path(),
        VirtualRunner::default(),
    );
    fs::remove_dir_all(output.path().join("runs/point-002-seed-5")).unwrap();
    let differences = write_and_read_table(output.path(), "differences.csv");
    let columns =
        ["prover.cost", "builders.count", "compared_key", "baseline_label", "run_count", "mean", "higher_count"];
    let noop_rows = differences.iter().filter(|row| row["metric"] == "noop_percent");
    assert_eq!(
        noop_rows.map(|row| columns.map(|column| &*row[column]).join(" ")).collect::<Vec<_>>(),
        [
            "100ms 3 builders.count 2 2 0 0",
            "100ms 4 builders.count 2 1 0 0",
            "2s 2 prover.cost 100ms 2 100 2",
            "2s 3 prover.cost 100ms 2 100 2",
            "2s 3 builders.count 2 2 0 0",
            "2s 4 prover.cost 100ms 1 100 1",
            "2s 4 builders.count 2 2 0 0",
        ]
    );
    // Only seed 6 has both runs.
    let (runs, metric) = (write_and_read_table(output.path(), "runs.csv"), "kilobytes_per_node_slot");
    let read_value = |name: &str| {
        runs.iter().find(|row| row["run"] == format!("runs/{name}")).unwrap()[metric].parse::<f64>().unwrap()
    };
    let row = differences.iter().find(|row| row["metric"] == metric && row["builders.count"] == "4").unwrap();
    let expected = read_value("point-002-seed-6") - read_value("point-000-seed-6");
    assert!(expected.abs() > 1.0 && (row["mean"].parse::<f64>().unwrap() - expected).abs() < 1e-6, "{row:?}");
}

#[test]
fn later_key_refines_a_variant_which_replaces_a_fixed_setting() {
    let dimensions = ["prover=a(prover.cost={lognormal={median='9ms',sigma=0.1}})", "prover.cost.lognormal.sigma=0.2"];
    let grid = create_grid(&dimensions, &["prover.cost=5ms"], 1).unwrap();
    assert_eq!(grid.get_manifest().fixed_settings, ["validators.count=7", "faults=[]", "slots=10"]);
}

#[test]
fn refuses_runs_without_a_manifest() {
    let (output, grid) = (tempfile::tempdir().unwrap(), create_grid(&[COSTS], &[], 1).unwrap());
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    fs::remove_file(output.path().join("sweep.json")).unwrap();
    assert!(open_or_create(output.path(), &grid).err().unwrap().to_string().contains("holds no sweep"));
}

#[test]
fn refuses_the_run_of_another_point_or_seed() {
    for source in ["point-001-seed-5", "point-000-seed-6"] {
        let output = tempfile::tempdir().unwrap();
        execute_sweep(&create_grid(&[COSTS], &[], 2).unwrap(), output.path(), VirtualRunner::default());
        let path = output.path().join("runs/point-000-seed-5");
        fs::remove_dir_all(&path).unwrap();
        fs::rename(path.with_file_name(source), &path).unwrap();
        let error = SweepResults::read(&SweepDirectory::open(output.path()).unwrap()).unwrap_err();
        assert!(error.to_string().contains("point-000-seed-5 holds a run with another scenario"), "{error}");
    }
}

#[test]
fn keeps_an_unfinished_run_while_another_command_has_locked_it() {
    let (output, grid) = (tempfile::tempdir().unwrap(), create_grid(&[COSTS], &[], 1).unwrap());
    execute_sweep(&grid, output.path(), VirtualRunner { interrupted_seed: Some(5), ..Default::default() });
    let path = output.path().join("runs/point-000-seed-5");
    let lock = slotsim_results::lock_directory(&path).unwrap();
    assert_eq!(execute_sweep(&grid, output.path(), VirtualRunner::default()), ["point-001-seed-5"]);
    assert!(!RunDirectory::open(&path).unwrap().read_summary().unwrap().complete);
    drop(lock);
    assert_eq!(execute_sweep(&grid, output.path(), VirtualRunner::default()), ["point-000-seed-5"]);
}

#[test]
#[cfg(target_os = "linux")]
fn run_that_is_removed_during_a_scan_is_unfinished() {
    use std::io::Write;

    let (output, grid) = (tempfile::tempdir().unwrap(), create_grid(&["prover.cost=1ms"], &[], 1).unwrap());
    execute_sweep(&grid, output.path(), VirtualRunner { interrupted_seed: Some(5), ..Default::default() });
    let path = output.path().join("runs/point-000-seed-5/manifest.json");
    let manifest = fs::read(&path).unwrap();
    // The scan's first read of the FIFO ends only after the file has been removed.
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    std::thread::spawn(move || {
        let mut fifo = fs::File::options().write(true).open(&path).unwrap();
        fs::remove_file(&path).unwrap();
        fifo.write_all(&manifest).unwrap();
    });
    let runs = grid.get_manifest().list_runs();
    assert_eq!(SweepDirectory::open(output.path()).unwrap().list_unfinished_runs(&runs).unwrap(), runs);
}

/// Executes the first run of `grid` in `path` until it is interrupted in slot 20.
fn execute_interrupted_run(path: &Path, assignments: &[&str]) -> (SweepDirectory, RunDirectory) {
    let assignments = assignments.iter().map(|&text| text.into()).collect();
    let grid = Grid::new(GridOptions {
        overrides: Overrides { assignments, slots: Some(5000), seed: None },
        ..create_grid_options(&["prover.cost=100ms"], &[], 1)
    })
    .unwrap();
    let (sweep, run) = (open_or_create(path, &grid).unwrap(), grid.get_manifest().list_runs()[0]);
    let scenario = grid.create_scenario(run).unwrap();
    let directory =
        RunDirectory::create(Some(&sweep.get_run_path(run)), "quickstart", "virtual", &scenario.to_toml()).unwrap();
    let interrupt = AtomicBool::new(false);
    let options = slotsim_virtual::RunOptions {
        on_progress: Some(&mut |progress| interrupt.store(progress.slot.0 >= 20, Ordering::Relaxed)),
        interrupt: Some(&interrupt),
        ..Default::default()
    };
    assert!(!slotsim_virtual::run(&scenario, &directory, options).unwrap().complete);
    (sweep, directory)
}

#[test]
fn reports_the_violation_of_an_interrupted_run() {
    for (voting_rule, expected_status) in [("view-merge-unsigned", Some(1)), ("view-merge", None)] {
        let (output, rule) = (tempfile::tempdir().unwrap(), format!("protocol.voting_rule={voting_rule}"));
        let faults = "faults=[{kind='withhold-proof',slots='2',release_at='80%'}]";
        let (sweep, _) = execute_interrupted_run(output.path(), &[&rule, faults]);
        let runs = sweep.get_manifest().list_runs();
        assert_eq!(sweep.read_exit_statuses(&runs).unwrap(), [expected_status]);
        let text = slotsim_sweep::format_violations(&sweep, &runs).unwrap();
        assert_eq!(text.contains("Violation of validity"), expected_status.is_some());
    }
}

#[test]
fn traffic_of_an_interrupted_run_is_per_simulated_slot() {
    let output = tempfile::tempdir().unwrap();
    let (_, run) = execute_interrupted_run(output.path(), &["faults=[]"]);
    let (summary, rows) = (run.read_summary().unwrap(), run.read_rows().unwrap());
    let node_count = summary.validator_count + summary.builder_count;
    let expected = summary.slots.traffic.messages as f64 / f64::from(node_count) / rows.len() as f64;
    let sample = Metric::find_by_name("messages_per_node_slot").unwrap().sample_run(&summary, &rows);
    assert_eq!(sample.unwrap().get_value(), expected);
}

#[test]
fn both_fault_free_rates_leave_out_exercised_options() {
    let output = tempfile::tempdir().unwrap();
    let (_, run) = execute_interrupted_run(output.path(), &["faults=[]"]);
    let (summary, mut rows) = (run.read_summary().unwrap(), run.read_rows().unwrap());
    (rows[0].outcome, rows[0].option_exercised) = (slotsim_results::RowOutcome::Noop, Some(true));
    let get_rate = |name| Metric::find_by_name(name).unwrap().sample_run(&summary, &rows[..10]).unwrap().get_value();
    assert_eq!(["fault_free_proven_percent", "fault_free_noop_percent"].map(get_rate), [100.0, 0.0]);
}

#[test]
fn disk_estimate_covers_repeated_disk_losses() {
    let faults = "faults=[{kind='crash',validators='3',slots='2',every=8,disk='empty'}]";
    let mut options = create_grid_options(&["payload.size=1kB"], &[faults], 1);
    options.overrides.slots = Some(800);
    let (output, grid) = (tempfile::tempdir().unwrap(), Grid::new(options).unwrap());
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    let entries = fs::read_dir(output.path().join("runs/point-000-seed-5")).unwrap();
    let used_bytes: u64 = entries.map(|entry| entry.unwrap().metadata().unwrap().len()).sum();
    let run = grid.get_manifest().list_runs()[0];
    let result_bytes = slotsim_results::estimate_result_bytes(&grid.create_scenario(run).unwrap());
    let total_bytes = result_bytes + slotsim_sweep::estimate_catch_up_bytes(&grid, run).unwrap();
    assert!((result_bytes..total_bytes).contains(&used_bytes), "{result_bytes} {used_bytes} {total_bytes}");
}

#[test]
fn metric_that_an_earlier_version_did_not_measure_has_no_value() {
    let output = tempfile::tempdir().unwrap();
    let (_, run) = execute_interrupted_run(output.path(), &["faults=[]"]);
    let (mut summary, rows) = (run.read_summary().unwrap(), run.read_rows().unwrap());
    for (name, first_version) in
        [("lost_payload_count", 2), ("evidence_over_bound_percent", 2), ("missed_attack_count", 3)]
    {
        for version in 1..=3 {
            summary.format_version = version;
            let sample = Metric::find_by_name(name).unwrap().sample_run(&summary, &rows);
            assert_eq!(sample.is_some(), version >= first_version, "{name} in version {version}");
        }
    }
}

#[test]
fn sweep_without_a_build_id_leaves_out_a_run_that_a_later_build_resumed() {
    let output = tempfile::tempdir().unwrap();
    execute_sweep(&create_grid(&[COSTS], &[], 1).unwrap(), output.path(), VirtualRunner::default());
    for name in ["sweep.json", "runs/point-000-seed-5/manifest.json", "runs/point-001-seed-5/manifest.json"] {
        let path = output.path().join(name);
        let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let build_id = manifest["build_id"].take();
        if name.contains("point-001") {
            manifest["resume_build_ids"] = serde_json::json!([build_id]);
        }
        fs::write(path, manifest.to_string()).unwrap();
    }
    assert_eq!(SweepResults::read(&SweepDirectory::open(output.path()).unwrap()).unwrap().unfinished_run_count, 1);
}

#[test]
fn later_key_adds_to_a_table_that_a_variant_has_emptied() {
    let grid = create_grid(&["timing=defaults(timing={speedup='auto'})", "timing.slot=2s,3s"], &[], 1).unwrap();
    assert_eq!(grid.get_manifest().get_point_count(), 2);
}

#[test]
fn seed_with_an_unknown_arrival_percentile_leaves_the_mean_and_differences_unknown() {
    let output = tempfile::tempdir().unwrap();
    let grid = create_grid(&["prover.cost=100ms,200ms"], &[], 2).unwrap();
    let names = execute_sweep(&grid, output.path(), VirtualRunner::default());
    let path = output.path().join("runs").join(&names[3]).join("summary.json");
    let mut summary: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    summary["histograms"]["missing_arrivals"]["proof_count"] = 10.into();
    fs::write(&path, summary.to_string()).unwrap();

    let results = SweepResults::read(&SweepDirectory::open(output.path()).unwrap()).unwrap();
    let point = &results.points[1];
    for (name, is_known) in [("proof_p50_ms", true), ("proof_p99_ms", false)] {
        let index = slotsim_sweep::METRICS.iter().position(|metric| metric.name == name).unwrap();
        assert_eq!(results.points[0].estimates[index].unwrap().run_count, 2);
        assert_eq!([0, 1].map(|run_index| point.runs[run_index].values[index].is_some()), [true, is_known]);
        assert_eq!(point.estimates[index].is_some(), is_known, "the mean of {name}");
        for differences in [&point.differences, &point.scaled_differences] {
            assert_eq!(differences[0].as_ref().unwrap()[index].is_some(), is_known, "the difference of {name}");
        }
    }

    let summary: slotsim_results::Summary = serde_json::from_value(summary).unwrap();
    let metric = slotsim_sweep::METRICS.iter().find(|metric| metric.name == "proof_p99_ms").unwrap();
    let Some(slotsim_sweep::Sample::Censored { lower_limit }) = metric.sample_run(&summary, &[]) else {
        panic!("the sample of proof_p99_ms is not censored");
    };
    assert_eq!(lower_limit, summary.observation_deadline_ms);
}

#[test]
fn grid_whose_later_seed_is_invalid_is_refused() {
    let faults = "faults=[{ kind = 'partition', slots = '2', groups = [{ validators = 'random:2' }, \
                  { validators = 'region:europe' }, { validators = 'random:3' }] }]";
    assert!(create_grid(&[COSTS], &[faults], 3).is_ok());
    let error = format!("{:#}", create_grid(&[COSTS], &[faults], 4).err().expect("seed 8 is invalid"));
    assert!(error.contains("prover.cost=100ms, seed 8") && error.contains("only 2 are available"), "{error}");
}

/// Reports this many further runs as disturbed.
struct DisturbedRunner(Mutex<u32>);

impl RunEngine for DisturbedRunner {
    fn start_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Summary> {
        let (mut summary, mut count) =
            (slotsim_virtual::run(scenario, directory, Default::default())?, self.0.lock().unwrap());
        (summary.disturbed_from_slot, *count) = ((*count > 0).then_some(3), count.saturating_sub(1));
        fs::write(directory.get_path().join("summary.json"), serde_json::to_vec(&summary)?)?;
        Ok(summary)
    }

    fn resume_run(&self, _: &Scenario, _: &RunDirectory) -> Result<Option<Summary>> {
        unreachable!("every run is complete")
    }
}

impl Runner for DisturbedRunner {
    fn handle_result(&self, _: Run, result: Result<Summary>) {
        result.unwrap();
    }
}

#[test]
fn disturbed_run_is_repeated_twice_and_then_stays_unfinished() {
    let engine = slotsim_results::LIVE_ENGINE_NAME;
    let grid = Grid::new(GridOptions { engine, ..create_grid_options(&["prover.cost=1ms"], &[], 1) }).unwrap();
    for (disturbed_count, expected_status) in [(2, Some(0)), (3, None)] {
        let (output, runs) = (tempfile::tempdir().unwrap(), grid.get_manifest().list_runs());
        let directory = open_or_create(output.path(), &grid).unwrap();
        execute_runs(&grid, &directory, &runs, 1, &AtomicBool::new(false), &DisturbedRunner(disturbed_count.into()));
        assert_eq!(directory.read_exit_statuses(&runs).unwrap(), [expected_status]);
    }
}

#[test]
fn varied_cost_has_the_value_that_ran() {
    let output = tempfile::tempdir().unwrap();
    let dimensions = ["prover.cost=3s/12s,25%", "timing.observation_deadline=9s/12s,5s"];
    let grid = create_grid(&dimensions, &["timing.slot=6s", "timing.speedup=1"], 1).unwrap();
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    let results = SweepResults::read(&SweepDirectory::open(output.path()).unwrap()).unwrap();
    for point in results.points {
        let run = RunDirectory::open(&output.path().join("runs").join(&point.runs[0].name)).unwrap();
        let (cost_ms, summary) = (run.read_rows().unwrap()[0].proving_cost_ms, run.read_summary().unwrap());
        assert_eq!(point.quantities, [cost_ms, Some(summary.observation_deadline_ms)], "{:?}", point.labels);
    }
}

#[test]
fn false_acceptance_without_an_event_has_an_upper_limit() {
    let output = tempfile::tempdir().unwrap();
    let grid = create_grid(&["builders.count=2"], &["faults=[{kind='withhold-shards'}]"], 2).unwrap();
    execute_sweep(&grid, output.path(), VirtualRunner::default());
    let means = write_and_read_table(output.path(), "means.csv");
    let mean = means.iter().find(|row| row["metric"] == "false_acceptance_percent").unwrap();
    // 140 validators have not accepted, so the exact upper limit is 2.6%.
    assert!(mean["mean"] == "0" && (2.6..30.0).contains(&mean["ci_high"].parse::<f64>().unwrap()), "{mean:?}");
}

#[test]
fn difference_from_a_point_without_events_has_the_exact_limits_of_the_means() {
    let faults = "arm=none(),vanish(faults=[{kind='vanish',slots='50',every=125}])";
    let mut options = create_grid_options(&[faults], &["validators.count=4", "payload.size=1kB"], 2);
    options.overrides.slots = Some(1000);
    let output = tempfile::tempdir().unwrap();
    execute_sweep(&Grid::new(options).unwrap(), output.path(), VirtualRunner::default());
    let results = SweepResults::read(&SweepDirectory::open(output.path()).unwrap()).unwrap();
    // `noop_percent` and `proven_percent`
    for (index, sign) in [(0, 1.0), (2, -1.0)] {
        let (low, high) = results.points[1].differences[0].as_ref().unwrap()[index].unwrap().estimate.interval.unwrap();
        // Garwood's limits in 2,000 slots are 0.457 and 1.299% for 16 events, and 0.184% for none.
        let expected = [0.8 - f64::hypot(0.8 - 0.457, 0.184), 1.299];
        let limits = if sign > 0.0 { [low, high] } else { [-high, -low] };
        assert!(limits.iter().zip(expected).all(|(limit, expected)| (limit - expected).abs() < 0.005), "{limits:?}");
    }
}
