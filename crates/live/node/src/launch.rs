//! How a supervisor starts and controls a node process.
//!
//! 1. It runs the node with [`NodeArguments`] and a pipe as standard input. On the protocol clock that is the socket to the
//!    host's switch, which carries the commands too.
//! 2. The node opens its disk and sockets, then prints [`READY_PREFIX`] and its id as one line to standard output, with
//!    one `write` call, so that all nodes can share one pipe. It prints nothing else there.
//! 3. The supervisor sends [`Command::Start`]. It may do so before the node is ready.
//! 4. The node exits with status 0 at the end of its standard input, and otherwise as [`NodeError`] describes.

use crate::clock::Clock;
use crate::event_log::EventLogError;
use anyhow::Context;
use serde::{Deserialize, Serialize};
use slotsim_api::GenerationStart;
use slotsim_clock::{ClockTable, FlushRecordTable};
use slotsim_journal::HostJournal;
use slotsim_regeneration::RegenerationClient;
use slotsim_scenario::FaultCommand;
use slotsim_state::LoadError;
use slotsim_store::{BackupLink, ExternalPaths, RunGeneration, StoreError};
use slotsim_types::{MonotonicTime, NodeId, Slot};
use std::{ffi::OsString, io, net::SocketAddr, path::PathBuf, sync::Arc};

pub const READY_PREFIX: &str = "ready ";

/// The exit status after a failed write or flush (R4).
pub const DISK_FAILURE_EXIT_STATUS: u8 = 4;

/// The exit status of a node that must start again, from the intact part of its chain (R4).
pub const CORRUPT_CHAIN_EXIT_STATUS: u8 = 5;

/// The exit status of a node whose replay differs from its event log or its store.
pub const REPLAY_MISMATCH_EXIT_STATUS: u8 = 6;

/// The exit status of a node that cannot load its part of a checkpoint.
pub const INVALID_CHECKPOINT_EXIT_STATUS: u8 = 7;

/// The exit status of a node that has acted on an invalid signature, whose check it had deferred.
pub const DEFERRED_SIGNATURE_EXIT_STATUS: u8 = 8;

/// The command line of `slotsim node`.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeArguments {
    /// The validator's index, or the validator count plus the builder's index
    #[arg(long)]
    pub id: u32,
    /// The run's genesis file
    #[arg(long)]
    pub genesis: PathBuf,
    /// The decoded genesis file that `slotsim host` has written, to use instead of --genesis
    #[arg(long, hide = true)]
    pub genesis_cache: Option<PathBuf>,
    /// The host's protocol clock, to use instead of the wall clock
    #[arg(long, hide = true)]
    pub clock_table: Option<PathBuf>,
    /// On the wall clock, the host's table of what clients may see. Without it they see everything at once
    #[arg(long, hide = true, conflicts_with = "clock_table")]
    pub publication_table: Option<PathBuf>,
    /// On the wall clock, the host's table through which a flush waits until another host has recorded it
    #[arg(long, hide = true, conflicts_with = "clock_table")]
    pub flush_record_table: Option<PathBuf>,
    /// The host's journal, to which flushes go instead of a sync
    #[arg(long, hide = true)]
    pub journal_table: Option<PathBuf>,
    /// The host's copy of the input log, without which a builder gets no transfers
    #[arg(long, hide = true)]
    pub input_log: Option<PathBuf>,
    /// The file with the last slot that the checker has audited. Expired shards of later slots are kept
    #[arg(long, hide = true)]
    pub audited_slot_file: Option<PathBuf>,
    /// The file that gets the log position of each flush. It is outside the node's directory, so a restore of that keeps it
    #[arg(long, hide = true)]
    pub flush_position_file: Option<PathBuf>,
    /// Where to serve the HTTP API, if the node has moved from its host in the genesis file
    #[arg(long, hide = true)]
    pub api_address: Option<SocketAddr>,
    /// The number and the id of the generation that the store records
    #[arg(long, hide = true, value_name = "NUMBER:ID", value_parser = parse_generation)]
    pub generation: Option<RunGeneration>,
    /// Begin with a replay or the load of a state, and do not open the store before it
    #[arg(long = "replay", hide = true, requires = "clock_table")]
    pub is_replay: bool,
    /// Nothing reads the node's files after a failure: sync none, and fail at once on a full disk
    #[arg(long = "temporary-files", hide = true, requires = "clock_table")]
    pub has_temporary_files: bool,
    /// The node's secret file
    #[arg(long)]
    pub secrets: PathBuf,
    /// The directory of the node's disk store
    #[arg(long)]
    pub data_directory: PathBuf,
    /// The event log to append to, outside the data directory
    #[arg(long)]
    pub event_log: PathBuf,
}

fn parse_generation(text: &str) -> anyhow::Result<RunGeneration> {
    let (number, id) = text.split_once(':').ok_or_else(|| anyhow::anyhow!("expected NUMBER:ID"))?;
    Ok((number.parse()?, id.parse()?))
}

impl NodeArguments {
    pub fn get_external_store_paths(&self) -> ExternalPaths {
        ExternalPaths {
            audited_slot: self.audited_slot_file.clone(),
            flush_position: self.flush_position_file.clone(),
            chain_bases: Some(self.genesis.with_file_name("chain-bases")),
            ..ExternalPaths::default()
        }
    }

    /// On the protocol clock, the store gets its lost data back from the host's regenerator.
    pub(crate) fn connect_backup(&self) -> anyhow::Result<Option<Arc<BackupLink>>> {
        let connect = |_| RegenerationClient::connect(&self.genesis.with_file_name("."))?.into_backup(NodeId(self.id));
        self.clock_table.as_ref().map(connect).transpose().context("cannot connect to the host's regenerator")
    }

    /// Returns the table that limits what clients see. On the protocol clock that is the table of `clock`.
    pub(crate) fn open_publication_table(&self, clock: &Clock) -> anyhow::Result<Option<Arc<ClockTable>>> {
        let open_table = |path| ClockTable::open(path).map(Arc::new).context("cannot open the publication table");
        match clock {
            Clock::Wall => self.publication_table.as_deref().map(open_table).transpose(),
            Clock::Protocol(table) => Ok(Some(table.clone())),
        }
    }

    pub(crate) fn open_flush_record_table(&self) -> anyhow::Result<Option<Arc<FlushRecordTable>>> {
        let open_table = |path| FlushRecordTable::open(path).map(Arc::new);
        self.flush_record_table.as_deref().map(open_table).transpose().context("cannot open the table of flush records")
    }

    pub(crate) fn open_journal(&self) -> anyhow::Result<Option<Arc<HostJournal>>> {
        let open_journal = |path| HostJournal::open(path, self.id as usize).map(Arc::new);
        self.journal_table.as_deref().map(open_journal).transpose().context("cannot open the host journal")
    }

    /// Returns the arguments that follow `slotsim node`.
    pub fn to_command_line(&self) -> Vec<OsString> {
        let options: [(&str, OsString); 5] = [
            ("--id", self.id.to_string().into()),
            ("--genesis", self.genesis.clone().into()),
            ("--secrets", self.secrets.clone().into()),
            ("--data-directory", self.data_directory.clone().into()),
            ("--event-log", self.event_log.clone().into()),
        ];
        let optional_paths = [
            ("--genesis-cache", &self.genesis_cache),
            ("--clock-table", &self.clock_table),
            ("--publication-table", &self.publication_table),
            ("--flush-record-table", &self.flush_record_table),
            ("--journal-table", &self.journal_table),
            ("--input-log", &self.input_log),
            ("--audited-slot-file", &self.audited_slot_file),
            ("--flush-position-file", &self.flush_position_file),
        ];
        let paths = optional_paths.into_iter().filter_map(|(name, path)| Some((name, path.clone()?.into())));
        let address = self.api_address.map(|address| ("--api-address", address.to_string().into()));
        let generation = self.generation.map(|(number, id)| ("--generation", format!("{number}:{id}").into()));
        let options = options.into_iter().chain(paths).chain(address).chain(generation);
        options
            .flat_map(|(name, value)| [name.into(), value])
            .chain(self.is_replay.then(|| "--replay".into()))
            .chain(self.has_temporary_files.then(|| "--temporary-files".into()))
            .collect()
    }
}

/// One JSON line on a node's standard input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Starts the protocol. `is_restart` is false only for the first start of a run, which precedes slot 1. A node
    /// on the protocol clock does not use `genesis_monotonic_time`.
    Start { genesis_monotonic_time: MonotonicTime, is_restart: bool },
    /// Moves the start of slot 0, after the host's clock has drifted from the other hosts' clocks.
    CorrectClock { genesis_monotonic_time: MonotonicTime },
    /// Lists every change to the scenario's fault schedule so far, so each list extends the previous one. A restarted
    /// node needs it again, before `Start`.
    SetFaults { commands: Vec<FaultCommand> },
    /// Lists the generations of the run for the API, the current one last.
    SetGenerations { generations: Vec<GenerationStart> },
}

impl Command {
    pub fn write_to(&self, pipe: &mut impl io::Write) -> io::Result<()> {
        let mut line = serde_json::to_vec(self)?;
        line.push(b'\n');
        pipe.write_all(&line)
    }
}

/// Why a node stopped before the end of its standard input.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("the node stopped signing after a disk failure: {0:#}")]
    Disk(anyhow::Error),
    #[error("the stored chain is corrupt at slot {0}; the next start syncs it again")]
    CorruptChain(Slot),
    #[error("the replay differs from the original run: {0}")]
    ReplayMismatch(String),
    #[error("cannot load the checkpoint: {0}")]
    InvalidCheckpoint(LoadError),
    #[error("a signature whose check was deferred is invalid")]
    InvalidDeferredSignature,
    #[error("{0:#}")]
    Other(#[from] anyhow::Error),
}

impl From<StoreError> for NodeError {
    fn from(error: StoreError) -> NodeError {
        if error.is_replay_mismatch() {
            NodeError::ReplayMismatch(error.to_string())
        } else {
            NodeError::Disk(error.into())
        }
    }
}

impl From<EventLogError> for NodeError {
    fn from(error: EventLogError) -> NodeError {
        NodeError::Disk(error.into())
    }
}

impl NodeError {
    pub fn get_exit_status(&self) -> u8 {
        match self {
            NodeError::Disk(_) => DISK_FAILURE_EXIT_STATUS,
            NodeError::CorruptChain(_) => CORRUPT_CHAIN_EXIT_STATUS,
            NodeError::ReplayMismatch(_) => REPLAY_MISMATCH_EXIT_STATUS,
            NodeError::InvalidCheckpoint(_) => INVALID_CHECKPOINT_EXIT_STATUS,
            NodeError::InvalidDeferredSignature => DEFERRED_SIGNATURE_EXIT_STATUS,
            NodeError::Other(_) => 2,
        }
    }
}

/// Prints the error of `result`, and returns the exit status of the process.
pub fn report_exit(result: Result<(), NodeError>) -> u8 {
    result
        .inspect_err(|error| slotsim_console::eprintln!("error: {error}"))
        .map_or_else(|it| it.get_exit_status(), |()| 0)
}
