//! The blocking steps of a node's life cycle. They run on a thread pool, so that they never delay a signal.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use slotsim_backend::RealBackend;
use slotsim_channel::Client;
use slotsim_checkpoint::{PartEncoder, PartStore};
use slotsim_clock::{ClockTable, FlushRecordTable};
use slotsim_control::bundle::Bundle;
use slotsim_control::input_copies::MemoryCopy;
use slotsim_control::layout::{Durability, Layout, create_directory, retry_step_while_full, write_number};
use slotsim_control::setup::write_node_files;
use slotsim_input_log::LoggedInput;
use slotsim_node::{DecodedGenesis, EventLogError, Genesis};
use slotsim_regeneration::{HostStores, RegenerationClient, Regenerator};
use slotsim_replication::SupervisorHandle;
use slotsim_results::Measurement;
use slotsim_scenario::TimedNodeAction;
use slotsim_store::{DamagePlanFile, DiskFault, StoreError, apply_disk_fault};
use slotsim_supervisor::{LossCause, Party};
use slotsim_types::{Config, NodeId, ProtocolTime};

use super::clock::ProtocolClock;
use super::directory::{has_other_run, lock_directory};
use super::launcher::{NodeLauncher, NodeProcess, excerpt_stderr};
use super::outage::{Outage, append_measurements, has_data_loss, list_outage_measurements};
use super::read_barrier::ReadBarrier;
use super::stores::HostedStores;
use super::working_directory::WorkingDirectory;
use crate::checkpoint_failures::CheckpointFailures;

const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct JobContext {
    pub layout: Layout,
    /// `None` in a run on one machine, which enters its directory at the start.
    pub working_directory: Option<Arc<WorkingDirectory>>,
    pub config: Arc<Config>,
    pub host_index: usize,
    /// `None` in a run on one machine.
    pub bundle: Option<Arc<Bundle>>,
    pub genesis: Arc<Genesis>,
    pub supervisor: SupervisorHandle,
    pub input_log: MemoryCopy,
    pub read_barrier: Arc<ReadBarrier>,
    /// That of the protocol clock, if the run has one. It also tells the nodes what clients may see.
    pub table: Arc<ClockTable>,
    pub stores: Arc<HostedStores>,
    /// Set on the wall clock if the run has other hosts.
    pub flush_record_table: Option<Arc<FlushRecordTable>>,
    pub parts: Arc<PartStore>,
    /// It has the verified hashes of the catalog's file up to the latest checkpoint.
    pub part_encoder: parking_lot::Mutex<Option<PartEncoder>>,
    pub checkpoint_failures: CheckpointFailures,
    /// Held while the nodes write a replay, so that a cancelled job cannot overwrite the record of a later one.
    pub replay_commit_lock: parking_lot::Mutex<()>,
    /// Keeps other host processes out of the directory, from the admission on.
    pub lock: OnceLock<fs::File>,
    /// Set from the admission on, on the protocol clock.
    pub regenerator: OnceLock<Regenerator>,
    pub launcher: NodeLauncher,
    /// `None` on the wall clock.
    pub clock: Option<ProtocolClock>,
    /// `None` on the protocol clock, and on one machine.
    pub heartbeat_mesh: Option<Arc<slotsim_channel::Mesh>>,
}

impl JobContext {
    /// Fails if the directory of another run has appeared since the start of this process.
    pub fn check_directory(&self) -> Result<()> {
        self.working_directory.iter().try_for_each(|directory| directory.track_path())?;
        let is_other = has_other_run(&self.layout, &self.genesis, self.host_index)?;
        ensure!(!is_other, "{} belongs to another run", self.layout.get_root().display());
        Ok(())
    }

    /// Locks the directory, writes what all nodes share, and starts to commit the builders' transfers.
    pub fn claim_directory(&self) -> Result<()> {
        self.working_directory.iter().try_for_each(|directory| directory.bind_process())?;
        let lock = lock_directory(&self.layout, self.host_index)?;
        self.lock.get_or_init(|| lock);
        if self.bundle.is_none() {
            self.layout.protect_working_directory()?;
        }
        create_directory(&self.layout.get_flush_position_directory())?;
        let (supervisor, read_barrier) = (self.supervisor.clone(), self.read_barrier.clone());
        let barrier_log = supervisor.clone();
        let commit_input = move |input: LoggedInput| {
            supervisor.commit_input(ProtocolTime::ZERO, input.encode(), COMMIT_TIMEOUT).map(drop)
        };
        let commit_barrier =
            move |input: LoggedInput| barrier_log.commit_transient_input(input.encode(), COMMIT_TIMEOUT);
        let commit_transfers = move |transfers: Vec<_>| commit_input(LoggedInput::Transfers(transfers.into()));
        let synchronize_log = move || read_barrier.synchronize_log(&commit_barrier, COMMIT_TIMEOUT);
        retry_step_while_full(|| {
            slotsim_node::serve_transfers(self.layout.get_root(), commit_transfers.clone(), synchronize_log.clone())
        })?;
        let genesis = DecodedGenesis::decode(Genesis::clone(&self.genesis))?;
        if self.clock.is_some() {
            let regenerator = retry_step_while_full(|| self.start_regenerator(&genesis))?;
            self.regenerator.get_or_init(|| regenerator);
        }
        // Every process writes it again, so neither a power loss nor another version can leave an invalid one.
        genesis.write_cache(&self.layout.get_genesis_cache_path(self.host_index))
    }

    fn start_regenerator(&self, genesis: &DecodedGenesis) -> Result<Regenerator> {
        let backend = RealBackend::from_key_table(self.config.clone(), genesis.keys.clone(), [])?;
        let (layout, config) = (self.layout.clone(), self.config.clone());
        let stores = HostStores {
            config: config.clone(),
            run_directory: layout.get_root().into(),
            get_data_directory: Box::new(move |node| layout.get_node_arguments(&config, node).data_directory),
            input_log_path: Some(self.input_log.get_path()),
        };
        Regenerator::start(stores, Arc::new(backend))
            .with_context(|| format!("cannot start the regeneration service in {}", self.layout.get_root().display()))
    }

    pub fn get_regenerator(&self) -> Result<&Regenerator> {
        self.regenerator.get().context("only an admitted host on the protocol clock has a regenerator")
    }

    /// See [`Regenerator::can_damage_store`].
    pub fn can_damage_store(&self, node: NodeId) -> bool {
        self.regenerator.get().is_none_or(|regenerator| regenerator.can_damage_store(node))
    }

    /// Iterates over clients of the other hosts among `parties`.
    pub fn iter_peer_clients(&self, parties: Option<&BTreeSet<Party>>) -> impl Iterator<Item = Client> {
        parties.into_iter().flatten().filter_map(|&party| match (party, &self.bundle) {
            (Party::Host(index), Some(bundle)) if index != self.host_index => Some(bundle.cluster.create_client(index)),
            _ => None,
        })
    }

    /// Submits an unplanned exit to the input log without blocking. The supervisor repeats it until it is committed.
    pub fn submit_node_exit(&self, node: NodeId, exit_time: ProtocolTime) {
        _ = self.supervisor.commit_input(
            ProtocolTime::ZERO,
            LoggedInput::NodeExit { node, exit_time }.encode(),
            Duration::ZERO,
        );
    }

    /// On several hosts: writes the genesis file and the keys of `nodes` from the bundle.
    pub fn write_node_files(&self, nodes: &[NodeId]) -> Result<()> {
        let Some(bundle) = self.bundle.as_ref() else { return Ok(()) };
        if nodes.is_empty() && self.layout.get_genesis_path().exists() {
            return Ok(());
        }
        write_node_files(
            &self.layout,
            &bundle.genesis,
            nodes.iter().map(|&node| (node, &bundle.secrets[node.as_usize()])),
        )
    }

    /// Returns why the store of `node`, which is down, counts as lost. The node itself refuses the store of another node.
    pub fn validate_store(&self, node: NodeId) -> Option<LossCause> {
        self.supervisor.validate_store(node, self.stores.read_store(node).ok()?.map(|(report, _)| report).as_ref())
    }

    /// Appends to the event log of a node that is down, where it is ordered between the node's last event and its next start.
    ///
    /// A log that has lost entries gets none. Its reader or the node's next start then causes a replay, which writes them all.
    pub fn log_measurements(
        &self,
        node: NodeId,
        time: ProtocolTime,
        measurements: impl IntoIterator<Item = Measurement>,
    ) -> Result<()> {
        let path = self.layout.get_node_arguments(&self.config, node).event_log;
        match append_measurements(&path, self.clock.as_ref().map(|clock| &*clock.table), node, time, measurements) {
            Err(EventLogError::Missing { .. }) => Ok(()),
            result => Ok(result?),
        }
    }

    pub fn spawn_node(&self, node: NodeId, api_address: Option<SocketAddr>, is_replay: bool) -> Result<NodeProcess> {
        let stderr_path = self.layout.get_stderr_path(&self.config, node);
        let stderr =
            slotsim_files::retry_while_full(|| OpenOptions::new().create(true).append(true).open(&stderr_path))
                .with_context(|| format!("cannot open {}", stderr_path.display()))?;
        let mut arguments = self.layout.get_node_arguments(&self.config, node);
        arguments.genesis_cache = Some(self.layout.get_genesis_cache_path(self.host_index));
        arguments.input_log = Some(self.input_log.get_path());
        arguments.journal_table = self.clock.as_ref().map(|clock| clock.journal.get_table_path());
        arguments.publication_table = self.clock.is_none().then(|| self.table.get_path());
        arguments.flush_record_table = self.flush_record_table.as_ref().map(|table| table.get_path());
        arguments.clock_table = self.clock.as_ref().map(|clock| clock.table.get_path());
        (arguments.api_address, arguments.is_replay) = (api_address, is_replay);
        let generation = self.stores.get_report(node).map(|report| report.version.generation);
        arguments.generation = generation.map(|generation| (generation.number, generation.id));
        let stderr_offset = stderr.metadata()?.len() as usize;
        let (pid, commands) =
            self.launcher.spawn_node(&arguments, self.clock.as_ref().map(|it| &it.switch), &stderr)?;
        Ok(NodeProcess { pid, commands, stderr_offset })
    }

    /// Applies `disk_faults` to a node that is down, and records the outage in its event log.
    pub fn record_outage(
        &self,
        node: NodeId,
        time: ProtocolTime,
        outage: Option<Outage>,
        disk_faults: &[(DiskFault, TimedNodeAction)],
    ) -> Result<()> {
        let arguments = self.layout.get_node_arguments(&self.config, node);
        self.log_measurements(node, time, list_outage_measurements(node, self.host_index, outage, disk_faults))?;
        if let Some(report) = self.stores.get_report(node).filter(|_| has_data_loss(disk_faults)) {
            if let Some(cause) = self.validate_store(node) {
                ensure!(self.clock.is_none(), StoreError::BrokenSeal { path: arguments.data_directory, node });
                // The fault makes the store count as lost in any case, so a loss that precedes it needs no generation.
                self.stores.isolate_store(node, cause, report.version.generation)?;
            }
            self.stores.mark_unrepaired(node, report.version.generation)?;
        }
        let path = &self.layout.get_disk_damage_path(&self.config, node);
        for &(fault, TimedNodeAction { time: fault_time, .. }) in disk_faults {
            let connect_backup = |regenerator: &Regenerator| {
                regenerator.suspend_store(node);
                RegenerationClient::connect(self.layout.get_root())?.into_backup(node)
            };
            let (plan_file, backup) = (DamagePlanFile { path, fault_time }, self.regenerator.get().map(connect_backup));
            apply_disk_fault(
                &arguments.data_directory,
                &self.config,
                node,
                fault,
                Some(plan_file),
                backup.transpose()?,
            )?;
            self.record_disk_fault(node, fault_time)?;
        }
        Ok(())
    }

    /// Records that the store of `node` has the disk mode of its restart at `time`.
    pub fn record_disk_fault(&self, node: NodeId, time: ProtocolTime) -> Result<()> {
        write_number(&self.layout.get_disk_fault_path(&self.config, node), time.as_nanos(), Durability::Synced)
    }

    /// Makes the stores and event logs of `nodes`, which have stopped, durable. No later start replays the write-ahead
    /// logs of a complete run, and `check` reads the archives.
    pub fn sync_node_files(&self, nodes: &[NodeId]) -> Result<()> {
        nodes.par_iter().try_for_each(|&node| {
            let data_directory = self.layout.get_node_arguments(&self.config, node).data_directory;
            sync_node_directories(&self.layout, &data_directory, &self.layout.get_node_directory(&self.config, node))
        })
    }

    /// Returns the end of what `node` wrote to its standard error after `stderr_offset`.
    pub fn read_stderr(&self, node: NodeId, stderr_offset: usize) -> String {
        let bytes = fs::read(self.layout.get_stderr_path(&self.config, node)).unwrap_or_default();
        self.layout.expand_paths(&excerpt_stderr(bytes.get(stderr_offset..).unwrap_or_default()))
    }
}

/// Returns the node whose store has failed `result`, because it has changed while a fault had the node down.
pub fn find_broken_seal<T>(result: &Result<T>) -> Option<NodeId> {
    match result.as_ref().err()?.downcast_ref()? {
        &StoreError::BrokenSeal { node, .. } => Some(node),
        _ => None,
    }
}

/// A store on a failed disk is a failure of one node, which must not cost the run its results.
fn sync_node_directories(layout: &Layout, data_directory: &Path, node_directory: &Path) -> Result<()> {
    let sync_directory = |path: &Path| match path.exists() {
        true => slotsim_files::sync_directory_files(path).with_context(|| format!("cannot sync {}", path.display())),
        false => Ok(()),
    };
    if let Err(error) = sync_directory(data_directory) {
        let error = layout.expand_error(error);
        slotsim_console::eprintln!("warning: {error:#}; a power loss may erase the end of this store's archive");
    }
    sync_directory(node_directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_sync_is_fatal_for_an_event_log_and_not_for_a_store() {
        let directory = tempfile::tempdir().unwrap();
        // Listing a regular file fails with `ENOTDIR`.
        let failed_directory = directory.path().join("failed");
        fs::write(&failed_directory, "").unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        sync_node_directories(&layout, &failed_directory, directory.path()).unwrap();
        sync_node_directories(&layout, directory.path(), &failed_directory).unwrap_err();
    }
}
