//! The state of a node process that both event loops and the driver use.

use crate::api_addresses::read_api_addresses;
use crate::clock::{self, Clock};
use crate::environment::Environment;
use crate::logged_inputs::{create_transfer_reader, iter_logged_transfers};
use crate::replayed_log::ReplayedLog;
use crate::slot_reporter::SlotReporter;
use crate::sys::Notifier;
use crate::transfer_socket::{commit_transfers, synchronize_log};
use crate::{Command, CommonTables, EventLogWriter, NodeArguments, NodeError, Secrets};
use anyhow::{Result, bail};
use slotsim_api::{ApiHandle, ApiOptions};
use slotsim_backend::RealBackend;
use slotsim_clock::get_monotonic_time;
use slotsim_journal::HostJournal;
use slotsim_machine::Incarnation;
use slotsim_store::{ExternalPaths, Reader};
use slotsim_types::{Config, MILLISECOND, Nanos, Node, NodeId, ProtocolTime, Slot, Status};
use std::net::TcpListener;
use std::sync::Arc;

/// Bulk data may wait for the slot length divided by this, so that one wake-up handles several chunks.
const BULK_SLACK_DIVISOR: Nanos = 300;

/// At most this many validators sync their event log with each frozen view. After a power cut of every host, the checker needs
/// a `timely` view of each proven slot that it had not yet read.
const SYNCED_LOG_COUNT: u32 = 8;

/// An event loop sends what the node has output after handling inputs for this long, even if more are due.
pub const MAX_BATCH_DURATION: Nanos = MILLISECOND;

pub struct Process {
    pub arguments: NodeArguments,
    /// False once the store was seen without the mark of an unfinished rebuild.
    pub may_be_unrebuilt: bool,
    /// The published status is ready, or would be without an unfinished rebuild.
    pub is_repaired: bool,
    pub backup: Option<Arc<slotsim_store::BackupLink>>,
    pub id: NodeId,
    pub config: Arc<Config>,
    pub backend: Arc<RealBackend>,
    pub environment: Environment,
    pub clock: Clock,
    /// `None` without a host agent, and on the protocol clock, where the switch reports the saved slots.
    slot_reporter: Option<Arc<SlotReporter>>,
    pub api: Arc<ApiHandle>,
    pub notifier: Arc<Notifier>,
    pub journal: Option<Arc<HostJournal>>,
    /// Set on the wall clock if the run has other hosts.
    pub flush_record_table: Option<Arc<slotsim_clock::FlushRecordTable>>,
    pub log: EventLogWriter,
    /// Whether the node is one of the [`SYNCED_LOG_COUNT`].
    pub is_log_synced: bool,
    /// The slot of the latest view for which it has requested that sync.
    pub frozen_slot: Slot,
    /// During a replay it takes the entries instead of `log`.
    pub replayed_log: Option<ReplayedLog>,
    /// The end of the latest replay. Clients see no new state until the clock has reached it.
    pub replay_end_time: ProtocolTime,
    pub replay_number: u64,
    pub incarnation: Incarnation,
    /// The time of the latest state that clients were shown.
    pub published_time: ProtocolTime,
    /// What clients were last told.
    pub published_status: Status,
    /// The buffers of a rebuild may have been freed since the last release of memory.
    pub has_rebuilt: bool,
}

impl Process {
    pub fn create(
        arguments: &NodeArguments,
        (CommonTables { genesis, mut backend, setup }, secrets): (CommonTables, Secrets),
        listener: TcpListener,
        reader: Reader,
        journal: Option<Arc<HostJournal>>,
        clock: &Clock,
    ) -> Result<Process> {
        let (id, config) = (NodeId(arguments.id), genesis.config.clone());
        backend.add_secret_key(id, secrets.signing_keys)?;
        let backend = Arc::new(backend);
        let run_directory = arguments.genesis.with_file_name(".");
        let environment = Environment::new(setup, backend.clone(), id, arguments.input_log.clone());

        let notifier = Arc::new(Notifier::new()?);
        let (lookup_notifier, api_clock) = (notifier.clone(), clock.clone());
        let (keys, addresses, cache_path) = (genesis.keys, genesis.addresses, arguments.genesis_cache.clone());
        let (leased_clock, backup) = (api_clock.clone(), reader.get_backup());
        let publication_table = arguments.open_publication_table(clock)?;
        let wall_table = publication_table.clone().filter(|_| matches!(clock, Clock::Wall));
        let slot_reporter = wall_table.map(|table| Arc::new(SlotReporter::new(table)));
        let options = ApiOptions {
            config: config.clone(),
            node: id,
            backend: backend.clone(),
            reader,
            shard_reader: Reader::open(&arguments.data_directory, config.clone(), id).attach_backup(backup.clone()),
            journal: journal.clone(),
            on_read_failure: exit_after_read_failure,
            spill_directory: arguments.data_directory.clone(),
            get_public_keys: Box::new(move || keys.to_public_keys()),
            get_time: Box::new(move || api_clock.get_reached_time()),
            get_clock_offset: Box::new(environment.create_clock_offset_reader()),
            is_time_current: Box::new(move || leased_clock.is_current()),
            has_pending_damage: Box::new({
                let backup = backup.clone();
                move || backup.as_ref().is_some_and(|backup| backup.has_pending_damage())
            }),
            list_shard_sources: Box::new({
                // During a replay, downloads follow the faults at its end.
                let (list_sources, clock) = (environment.create_shard_source_reader(), clock.clone());
                move |time| list_sources(time.max(clock.get_time()))
            }),
            list_api_addresses: Box::new(move || read_api_addresses(cache_path.as_deref(), &addresses)),
            iter_logged_transfers: Box::new({
                let path = arguments.input_log.clone();
                move || iter_logged_transfers(path.as_deref())
            }),
            read_logged_transfers: Box::new(create_transfer_reader(
                arguments.input_log.as_deref(),
                publication_table.clone(),
            )),
            synchronize_log: Box::new({
                let run_directory = run_directory.clone();
                move |kind| synchronize_log(&run_directory, kind).is_ok()
            }),
            commit_transfers: Box::new(move |transfers| commit_transfers(&run_directory, transfers).is_ok()),
            get_published_slot: match (slot_reporter.clone(), publication_table.clone()) {
                (Some(reporter), _) => Box::new(move || reporter.get_published_slot()),
                (None, Some(table)) => Box::new(move || table.get_published_slot()),
                (None, None) => Box::new(|| Slot(u64::MAX)),
            },
            is_generation_current: Box::new({
                let table = publication_table.clone();
                move || table.as_ref().is_none_or(|table| table.has_lease(slotsim_clock::get_boot_time()))
            }),
            get_latest_generation: Box::new({
                let table = publication_table.clone();
                move || table.as_ref().map_or(0, |table| table.get_latest_generation())
            }),
            wake_node: Box::new(move || lookup_notifier.set_readable()),
            has_only_records: false,
        };
        let min_log_length = match clock {
            Clock::Protocol(table) if !arguments.is_replay => table.get_event_log_length(id),
            _ => 0,
        };
        let api = Arc::new(slotsim_api::start_server(listener, options)?);
        Ok(Process {
            backup,
            may_be_unrebuilt: true,
            is_repaired: false,
            journal,
            clock: clock.clone(),
            slot_reporter,
            arguments: arguments.clone(),
            flush_record_table: arguments.open_flush_record_table()?,
            replayed_log: None,
            replay_end_time: ProtocolTime::MIN,
            replay_number: 0,
            incarnation: Incarnation::default(),
            published_time: ProtocolTime::MIN,
            published_status: Status::default(),
            has_rebuilt: false,
            log: EventLogWriter::open_with_min_length(&arguments.event_log, min_log_length)?,
            frozen_slot: Slot::GENESIS,
            is_log_synced: !arguments.has_temporary_files
                && id.0.is_multiple_of(config.validator_count.div_ceil(SYNCED_LOG_COUNT)),
            id,
            config,
            backend,
            environment,
            api,
            notifier,
        })
    }

    /// Shows clients the status and the saved state of `node`, and returns that status.
    pub fn publish_state(&mut self, node: &dyn Node, is_custody_verified: bool) -> Status {
        if let Some(snapshot) = node.get_saved_state() {
            self.api.publish_saved_state(snapshot);
        }
        let mut status = node.get_status();
        self.is_repaired = status.is_ready && is_custody_verified;
        status.is_ready = self.is_repaired && !self.may_be_unrebuilt;
        self.api.publish_status(status);
        self.slot_reporter.iter().for_each(|it| it.report_slot(status.saved_slot, get_monotonic_time()));
        status
    }

    pub fn apply_command(&mut self, command: Command) -> Result<()> {
        match command {
            Command::Start { .. } => bail!("received a second Start command"),
            Command::CorrectClock { genesis_monotonic_time } => clock::set_genesis(genesis_monotonic_time),
            Command::SetGenerations { generations } => self.api.set_generations(generations),
            Command::SetFaults { commands } => self.environment.apply_fault_commands(&commands)?,
        }
        Ok(())
    }

    pub fn get_external_store_paths(&self) -> ExternalPaths {
        let (backup, journal) = (self.backup.clone(), self.journal.clone());
        ExternalPaths { backup, journal, ..self.arguments.get_external_store_paths() }
    }

    pub fn is_replaying(&self) -> bool {
        self.replayed_log.is_some()
    }

    pub fn get_bulk_slack(&self) -> Nanos {
        self.config.timing.slot_duration / BULK_SLACK_DIVISOR
    }
}

/// Ends the node as a failed read of its own does, so that the result shows an unplanned failure.
fn exit_after_read_failure(error: &slotsim_store::StoreError) {
    if error.is_rebuild_pending() {
        return;
    }
    let error = NodeError::Disk(error.clone().into());
    slotsim_console::eprintln!("error: {error}");
    std::process::exit(error.get_exit_status().into())
}
