//! `slotsim resume --bundle`: continues a run on several hosts whose run directory is lost.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use slotsim_agent::requests::create_transport;
use slotsim_channel::generate_random_bytes;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::{Bundle, ClusterSettings};
use slotsim_control::layout::{Layout, read_optional_file};
use slotsim_control::plan::{Plan, update_joined_hosts};
use slotsim_control::setup::parse_scenario;
use slotsim_files::{Durability, replace_file};
use slotsim_node::Genesis;
use slotsim_preflight::{check_coordinator_disk, estimate_coordinator_disk, wait_for_disk_space};
use slotsim_replication::SupervisorHandle;
use slotsim_results::{INITIAL_FILES, LOCK_FILE, MANIFEST_FILE, Recorder, RunDirectory, SCENARIO_FILE, lock_directory};
use slotsim_scenario::DATA_FILES;
use slotsim_supervisor::{Cause, CoordinatorSettings, JoinedHost, Output};
use slotsim_types::Slot;

use crate::checking::create_recorder_options;
use crate::options::DeploymentChanges;
use crate::recovery::create_coordinator_settings;
use crate::remote::{
    StandbySurvey, check_builds, introduce_standby, learn_joined_hosts, list_admitted_hosts, list_running_hosts,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A coordinator that runs reaches a new host well within this time.
const INTRODUCTION_INTERVAL: Duration = Duration::from_secs(1);

/// Why a standby has stopped waiting.
pub enum StandbyOutcome {
    CoordinatorLost,
    /// No host answers, and none has reported that the run is complete.
    HostsExited,
    RunComplete,
}

/// A run of which this machine has only `bundle.json`.
pub struct BundledRun {
    bundle: Bundle,
    /// Whether any host has answered a standby.
    has_host_answered: Arc<AtomicBool>,
}

impl BundledRun {
    /// Fails unless `path` is absent, empty or a directory of the run of the bundle at `bundle_path`.
    pub fn open(bundle_path: &Path, path: &Path) -> Result<BundledRun> {
        let bundle = Bundle::read_file(bundle_path)?;
        learn_joined_hosts(&bundle.cluster);
        if list_partial_files(&bundle, path)?.is_some() {
            return Ok(BundledRun { bundle, has_host_answered: Arc::default() });
        }
        if path.join(MANIFEST_FILE).exists() {
            let genesis = Genesis::read_file(&Layout::new(path)?.get_genesis_path());
            ensure!(
                genesis.is_ok_and(|genesis| genesis.config.chain_id == bundle.genesis.config.chain_id),
                "{} is not a directory of the run in {}; name a new directory",
                path.display(),
                bundle_path.display()
            );
        } else {
            ensure!(
                !path.exists() || path.read_dir()?.next().is_none(),
                slotsim_results::Error::OutputNotEmpty(path.into())
            );
            ensure!(
                bundle.manifest.is_some(),
                "{} is from a version whose hosts keep no copy of the run directory",
                bundle_path.display()
            );
        }
        Ok(BundledRun { bundle, has_host_answered: Arc::default() })
    }

    /// Makes `path` the run's directory as of its start, unless it is one already. [`crate::resume`] gets the rest from the hosts.
    pub fn create_directory(&mut self, path: &Path) -> Result<()> {
        self.bundle.plan.joined_hosts = self.bundle.cluster.list_joined_hosts();
        let Bundle { genesis, plan, manifest, data_files, .. } = &self.bundle;
        let is_incomplete = !path.join(MANIFEST_FILE).exists() || list_partial_files(&self.bundle, path)?.is_some();
        let Some(manifest) = manifest.as_ref().filter(|_| is_incomplete) else {
            let _lock = lock_directory(path)?;
            let layout = Layout::new(path)?;
            update_moved_hosts(&layout, &self.bundle.cluster)?;
            return add_joined_hosts(&layout, &plan.joined_hosts);
        };
        let scenario = parse_scenario(&genesis.get_effective_scenario())?;
        if plan.clock != ClockMode::Wall {
            slotsim_files::enable_full_disk_wait();
        }
        wait_for_disk_space("resume", || Ok([estimate_coordinator_disk(&scenario, Slot::GENESIS, path)?]));
        check_coordinator_disk(&scenario, Slot::GENESIS, path)?;
        let options = create_recorder_options(&scenario, genesis, scenario.create_shared_fault_schedule())?;
        // It precedes the lock file, so that a directory with other files stays unchanged.
        if list_partial_files(&self.bundle, path)?.is_none() {
            slotsim_results::create_output_directory(Some(path), &manifest.scenario)?;
        }
        let _lock = lock_directory(path)?;
        for path in list_partial_files(&self.bundle, path)?.into_iter().flatten() {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        let directory = RunDirectory::create_with_manifest(Some(path), manifest, &genesis.scenario)?;
        let layout = Layout::new(path)?;
        for name in DATA_FILES.into_iter().filter(|&name| data_files.contains_key(name)) {
            let bytes = hex::decode(&data_files[name]).with_context(|| format!("the bundle has an invalid {name}"))?;
            replace_file(&path.join(name), &bytes, Durability::Synced)
                .with_context(|| format!("cannot write {name}"))?;
        }
        Recorder::create(&directory, options)?;
        self.bundle.write_file(&layout)?;
        Plan { is_from_bundle: true, ..plan.clone() }.write(&layout)?;
        // This file comes last, so that its absence marks a directory whose creation was cut short.
        genesis.write_file(&layout.get_genesis_path())
    }

    pub fn wait_for_takeover(&self, changes: &DeploymentChanges, interrupt: &AtomicBool) -> Result<StandbyOutcome> {
        let (mut plan, log_directory) = (self.bundle.plan.clone(), tempfile::tempdir()?);
        changes.update_plan(&mut plan);
        let cluster = &self.bundle.cluster;
        let hosts = list_admitted_hosts(cluster)?;
        check_builds(&plan, &hosts)?;
        self.has_host_answered.fetch_or(!hosts.is_empty(), Ordering::Relaxed);
        plan.coordinator_id = u64::from_le_bytes(generate_random_bytes()?).max(1);
        plan.build_id = Some(slotsim_results::get_build_id()?);
        plan.joined_hosts = cluster.list_joined_hosts();
        let (supervisor, outputs) = SupervisorHandle::start_coordinator(
            log_directory.path(),
            plan.create_supervisor_settings(&self.bundle.genesis.config),
            CoordinatorSettings {
                is_standby: true,
                ..create_coordinator_settings(&plan, &self.bundle.genesis.config)?
            },
            plan.coordinator_id,
            create_transport(cluster.clone()),
        )?;
        let (_introduction_guard, end) = mpsc::channel::<()>();
        let (peers, mut survey) = (cluster.clone(), StandbySurvey::new(self.has_host_answered.clone()));
        let (completion_sender, completions) = mpsc::channel();
        thread::spawn(move || {
            while end.recv_timeout(INTRODUCTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                if !introduce_standby(&peers, &mut plan, &mut survey) {
                    _ = completion_sender.send(());
                    break;
                }
            }
        });
        let wait_for_decision = || {
            while !interrupt.load(Ordering::Relaxed) {
                match outputs.recv_timeout(POLL_INTERVAL) {
                    _ if completions.try_recv().is_ok() => return Ok(StandbyOutcome::RunComplete),
                    Ok(Output::LearnHosts(hosts)) => cluster.learn_hosts(&hosts),
                    Ok(Output::TakeOver) => return Ok(StandbyOutcome::CoordinatorLost),
                    Ok(Output::Stop(Cause::SilentHosts(_))) => {
                        // Hosts of another release that have started meanwhile are silent too.
                        list_admitted_hosts(cluster)?;
                        let running_hosts = list_running_hosts(cluster);
                        ensure!(
                            running_hosts.is_empty(),
                            "the hosts {running_hosts:?} run, but this standby could not take over within --host-timeout; \
                             start every host, and then the standby again"
                        );
                        ensure!(
                            self.has_host_answered.load(Ordering::Relaxed),
                            "no host has answered within --host-timeout, so this standby protects no run; start it once \
                             the hosts run, with the current bundle.json, or omit --standby to continue a stopped run"
                        );
                        return Ok(StandbyOutcome::HostsExited);
                    }
                    Ok(Output::Stop(Cause::RunComplete(_))) => return Ok(StandbyOutcome::RunComplete),
                    Ok(Output::Stop(cause)) => return Err(cause.into()),
                    Ok(_) | Err(RecvTimeoutError::Timeout) => {}
                    Err(error) => return Err(error).context("the supervisor has stopped"),
                }
            }
            bail!("interrupted before the takeover")
        };
        let result = wait_for_decision();
        supervisor.stop();
        result
    }
}

/// Returns the files to remove, in order; `None` unless `path` holds only what an interrupted [`BundledRun::create_directory`]
/// has written for `bundle`.
fn list_partial_files(bundle: &Bundle, path: &Path) -> Result<Option<Vec<PathBuf>>> {
    let Some(manifest) = bundle.manifest.as_ref().filter(|_| path.join(LOCK_FILE).exists()) else { return Ok(None) };
    let layout = Layout::new(path)?;
    let get_path = |name: &str| layout.get_root().join(name);
    let scenario_bytes = read_optional_file(&get_path(SCENARIO_FILE))?.unwrap_or_default();
    let mut expected_paths = vec![get_path(MANIFEST_FILE), get_path(SCENARIO_FILE)];
    match read_optional_file(&get_path(MANIFEST_FILE))? {
        Some(bytes) if bytes != serde_json::to_vec_pretty(manifest)? => return Ok(None),
        Some(_) => {
            let paths =
                INITIAL_FILES.map(get_path).into_iter().chain([layout.get_bundle_path(), layout.get_plan_path()]);
            expected_paths.splice(..0, paths);
        }
        None => {}
    }
    let temporary_paths = expected_paths.iter().cloned().chain([layout.get_genesis_path()]);
    let mut paths = Vec::from_iter(temporary_paths.map(|path| path.with_added_extension("tmp")));
    paths.extend(expected_paths);
    paths.retain(|path| path.exists());
    // The further entry is the lock file.
    let is_partial = path.read_dir()?.count() == paths.len() + 1;
    Ok((is_partial && bundle.genesis.scenario.as_bytes().starts_with(&scenario_bytes)).then_some(paths))
}

/// Writes the names and addresses that an admitted host of `cluster` reports to the bundle and the plan of a run directory, if
/// they differ. Without such a host the directory stays unchanged, because `cluster` may be older.
fn update_moved_hosts(layout: &Layout, cluster: &ClusterSettings) -> Result<()> {
    let mut bundle = Bundle::read_file(&layout.get_bundle_path())?;
    let is_moved = |(known, host): (&JoinedHost, JoinedHost)| *known == host && known.address != host.address;
    if !bundle.plan.joined_hosts.iter().zip(cluster.list_joined_hosts()).any(is_moved) || !learn_joined_hosts(cluster) {
        return Ok(());
    }
    let (mut plan, hosts) = (Plan::read(layout)?, cluster.list_joined_hosts());
    update_joined_hosts(&mut plan.joined_hosts, &hosts);
    update_joined_hosts(&mut bundle.plan.joined_hosts, &hosts);
    plan.write(layout)?;
    bundle.write_file(layout)
}

/// Adds `hosts` to the bundle of a run directory, whose own hosts may all have left.
pub(crate) fn add_joined_hosts(layout: &Layout, hosts: &[JoinedHost]) -> Result<()> {
    let mut bundle = Bundle::read_file(&layout.get_bundle_path())?;
    if hosts.len() <= bundle.plan.joined_hosts.len() {
        return Ok(());
    }
    bundle.cluster.learn_hosts(hosts);
    bundle.plan.joined_hosts = bundle.cluster.list_joined_hosts();
    bundle.write_file(layout)
}

/// Returns whether a coordinator has ended with `error` because another one has taken over its hosts.
pub fn is_replaced(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Cause::Replaced))
}

/// Returns whether `error` says that another process has the lock of the run directory.
pub fn is_directory_in_use(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(slotsim_results::Error::InUse(_)))
}

/// Waits until no process has the lock of the run directory at `path`, or the directory is gone.
pub fn wait_for_directory(path: &Path, interrupt: &AtomicBool) -> Result<()> {
    while matches!(lock_directory(path), Err(slotsim_results::Error::InUse(_))) {
        ensure!(!interrupt.load(Ordering::Relaxed), "interrupted before the takeover");
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
