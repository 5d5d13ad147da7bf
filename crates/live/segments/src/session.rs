//! One process of the coordinator: opens the pool, the workers, the checker and the API, and writes the results.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;
use slotsim_channel::generate_random_bytes;
use slotsim_control::job_control::watch_directory;
use slotsim_control::layout::Layout;
use slotsim_control::plan::Plan;
use slotsim_control::setup::parse_scenario;
use slotsim_live::{Notification, RunOptions, StartError, create_recorder_options, remove_program_copy};
use slotsim_pool::{AttemptId, Credentials, Pool, ProcessTimes, QueueOptions};
use slotsim_results::{DirectoryIdentity, EngineReport, RunDirectory, SegmentCounts, Summary, get_build_id};

use crate::attempt_log::AttemptLog;
use crate::coordinator::Coordinator;
use crate::files::{SegmentFiles, Setup};
use crate::job::SegmentJob;
use crate::launch::{Placement, WORKERS_DIRECTORY, WorkerProcesses, open_listener};
use crate::merging::Merging;
use crate::plan_feed::PlanFeed;
use crate::planning::PlanContext;
use crate::record_api::{RecordApi, STORE_DIRECTORY};
use crate::run_state::RunState;
use crate::schedule::Schedule;
use crate::task_set::TaskSet;
use crate::worker::WorkerFile;
use crate::worker_watch::WorkerWatch;

/// What `slotsim worker` needs. Only a run on several machines has it.
const WORKER_FILE: &str = "worker.json";
/// The wall time of a task's start and stop, in slots.
const SETUP_SLOT_COUNT: u64 = 20;

pub struct Session<'a> {
    pub directory: &'a RunDirectory,
    pub plan: Plan,
    pub state: RunState,
    pub setup: Setup,
    pub placement: Placement,
    pub started_at: Instant,
}

impl Session<'_> {
    pub fn run_to_end(self, RunOptions { on_notification: notify, interrupt }: RunOptions) -> Result<Summary> {
        let Session { directory, plan, mut state, setup: Setup { run, service_key: key, .. }, placement, started_at } =
            self;
        let (files, layout) = (SegmentFiles::new(directory), Layout::new(directory.get_path())?);
        let identity = Arc::new(DirectoryIdentity::read(directory.get_path())?);
        watch_directory(&identity);
        let scenario = parse_scenario(&run.genesis.get_effective_scenario())?;
        let (listener, addresses) = open_listener(&plan.hosts, state.port).map_err(StartError::from)?;
        let worker_file = WorkerFile { credentials: Credentials { addresses, key }, build_id: get_build_id()? };
        let queue_options = QueueOptions {
            worker_timeout: plan.failover_timeout,
            stall_timeout: plan.host_timeout,
            join_timeout: if plan.hosts.is_empty() { Duration::ZERO } else { plan.host_timeout },
            setup_size: SETUP_SLOT_COUNT,
            first_attempt: AttemptId(u64::from_le_bytes(generate_random_bytes()?)),
        };
        let mut log = AttemptLog::open(directory, started_at.elapsed());
        let pool = Pool::new(queue_options, SegmentJob(files.clone()));
        let has_end_boundary = state.load_results(&files);
        let recorder_options =
            create_recorder_options(&scenario, &run.genesis, scenario.create_shared_fault_schedule())?;
        let mut api = Some(RecordApi::start(&files, &run.genesis, recorder_options.backend.clone())?);
        let mut merging = Merging::create(directory, &recorder_options)?;
        let end_slot = scenario.get_final_slot() + 1;
        let mut tasks = TaskSet::new(plan.failover_timeout);
        tasks.add_missing_tasks(&pool, &state.segments, end_slot);
        pool.serve_workers(listener, key);

        files.remove_directory(WORKERS_DIRECTORY)?;
        announce_workers(&files, &placement, &worker_file, &state, directory, notify)?;
        let processes = WorkerProcesses::start(placement, layout.clone(), &worker_file).map_err(StartError::from)?;
        let mut workers = WorkerWatch::new(processes, worker_file.credentials.addresses, plan.host_timeout);
        let context =
            PlanContext { files: &files, run: &run, scenario: &scenario, is_machine_shared: plan.hosts.is_empty() };
        let coordinator = Coordinator {
            directory,
            files: &files,
            recorder_options: &recorder_options,
            state: &mut state,
            pool: &pool,
            workers: &mut workers,
            plan: PlanFeed::new(context, end_slot, !has_end_boundary),
            tasks,
            merging: &mut merging,
            log: &mut log,
            api: &mut api,
            required_end_slot: end_slot,
            notify,
        };
        let result = coordinator.run_to_end(interrupt);
        let wall_seconds = log.convert_time(pool.read_time());
        // The workers' CPU time must not count twice, so it is read before they are reaped.
        let own_times = ProcessTimes::read_own()?;
        drop(workers);
        pool.wait_for_workers();
        files.remove_directory(WORKERS_DIRECTORY)?;
        remove_program_copy(&layout)?;
        let result = match result {
            Err(error) if error.is::<StartError>() => return Err(error),
            result => result.map_err(|error| format!("{error:#}")),
        };

        log.write_changes(&files)?;
        let mut failures = state.contradictions.clone();
        failures.extend(result.clone().err().filter(|error| !state.contradictions.contains(error)));
        let own_seconds = (own_times.user_ms + own_times.kernel_ms) as f64 / 1000.0;
        let slot_count = state.segments.count_completed_slots();
        let figures = [("worker_count", json!(log.count_workers())), ("coordinator_cpu_seconds", json!(own_seconds))];
        let report = EngineReport {
            is_complete: result == Ok(true),
            wall_seconds,
            cpu_seconds_per_slot: if slot_count > 0 {
                (log.sum_cpu_seconds() + own_seconds) / slot_count as f64
            } else {
                0.0
            },
            modelled: ["clock", "CPU times", "disk times", "network links", "proofs"].map(String::from).into(),
            failures,
            clock: Some(plan.clock.to_string()),
            schedule_mismatch_count: state.guide_mismatch_count,
            mode: Some("segments".into()),
            segments: Some(SegmentCounts {
                accepted_count: merging.segment_count,
                rejected_count: state.dropped_boundary_count,
                repeated_count: log.count_repetitions(),
                skipped_boundary_count: state.skipped_boundary_count,
            }),
            figures: figures.into_iter().map(|(name, value)| (name.into(), value)).collect(),
            ..EngineReport::default()
        };
        let summary = merging.finish(report)?;
        api.take().into_iter().for_each(|api| api.wait_for_clients(interrupt));
        match directory.read_manifest()?.state {
            slotsim_results::RunState::Complete => remove_temporary_files(directory)?,
            slotsim_results::RunState::Incomplete => files.remove_directory(STORE_DIRECTORY)?,
        }
        Ok(summary)
    }
}

fn announce_workers(
    files: &SegmentFiles,
    placement: &Placement,
    worker_file: &WorkerFile,
    state: &RunState,
    directory: &RunDirectory,
    notify: &mut dyn FnMut(Notification),
) -> Result<()> {
    let message = match placement {
        Placement::Local => {
            let Schedule { max_slot_count, parallel_task_count, .. } = state.schedule;
            notify(Notification::Notice(format!(
                "segments have up to {max_slot_count} slots; this machine runs {parallel_task_count} at once"
            )));
            return Ok(());
        }
        Placement::Launched(launcher) => format!("starting the workers with: {}", launcher.method.get_command()),
        Placement::Manual => format!(
            "waiting for workers, as there is no --launcher or --ssh. Copy {} to each machine, and run there: slotsim worker {WORKER_FILE}",
            directory.get_path().join(WORKER_FILE).display()
        ),
    };
    files.change_run_file(WORKER_FILE.as_ref(), |path| {
        slotsim_node::write_secret_file(path, worker_file).map_err(std::io::Error::other)
    })?;
    notify(Notification::Notice(message));
    Ok(())
}

/// Removes the keys, the plan and the stored results of a complete run.
pub fn remove_temporary_files(directory: &RunDirectory) -> Result<()> {
    let files = SegmentFiles::new(directory);
    files.change_run_file(
        WORKER_FILE.as_ref(),
        |path| if path.exists() { std::fs::remove_file(path) } else { Ok(()) },
    )?;
    files.remove_directory("")
}
