//! The start and the lifetime of a node process.

use crate::clock::Clock;
use crate::modelled;
use crate::process::Process;
use crate::wall::WallLoop;
use crate::{CommonTables, DecodedGenesis, Genesis, NodeArguments, NodeError, READY_PREFIX, Secrets, sys};
use anyhow::{Context, Result, anyhow};
use slotsim_clock::ClockTable;
use slotsim_store::{ExternalPaths, Reader, Store};
use slotsim_types::{Availability, NodeId};
use std::io::{self, Write};
use std::net::TcpListener;
use std::sync::Arc;

/// Gossip holds the payloads of this many slots. On the wall clock their memory is touched before slot 1, so that the first slots do
/// not pay for the page faults.
pub const BUFFERED_PAYLOAD_COUNT: usize = 3;

/// Runs a node in this process until its standard input ends. [`crate::launch`] describes the sequence.
pub fn run_node(arguments: &NodeArguments) -> Result<(), NodeError> {
    let genesis = match &arguments.genesis_cache {
        Some(path) => DecodedGenesis::map_cache(path)?,
        None => DecodedGenesis::decode(Genesis::read_file(&arguments.genesis)?)?,
    };
    run_forked_node(arguments, CommonTables::new(genesis, NodeId(arguments.id))?)
}

/// Like [`run_node`], with the result of [`crate::serve_forks`].
pub fn run_forked_node(arguments: &NodeArguments, tables: CommonTables) -> Result<(), NodeError> {
    let genesis = &tables.genesis;
    let clock = match &arguments.clock_table {
        Some(path) => Clock::Protocol(Arc::new(
            ClockTable::open(path).with_context(|| format!("cannot open {}", path.display()))?,
        )),
        None => Clock::Wall,
    };
    if arguments.has_temporary_files {
        slotsim_files::disable_syncs();
    } else if let Clock::Protocol(_) = clock {
        slotsim_files::enable_full_disk_wait();
    }
    sys::retain_freed_memory();
    sys::watch_resumption();
    let (id, config) = (NodeId(arguments.id), genesis.config.clone());
    if id.as_usize() >= config.get_node_count() {
        return Err(anyhow!("--id is {id}, but the run has {} nodes", config.get_node_count()).into());
    }
    let api_address = arguments.api_address.unwrap_or(genesis.addresses[id.as_usize()].api);
    if matches!(clock, Clock::Wall) && (config.availability == Availability::Full || !config.is_validator(id)) {
        sys::prefault_heap(BUFFERED_PAYLOAD_COUNT * config.max_payload_bytes as usize);
    }
    // The listener is first: it fails if this node is already running, before its files are touched.
    let listener = TcpListener::bind(api_address).with_context(|| format!("cannot listen on {api_address}"))?;
    let (backup, journal) = (arguments.connect_backup()?, arguments.open_journal()?);
    let open_store = || {
        Store::open_in_generation(
            &arguments.data_directory,
            config.clone(),
            id,
            ExternalPaths { backup: backup.clone(), journal: journal.clone(), ..arguments.get_external_store_paths() },
            arguments.generation,
        )
    };
    let opened_store = (!arguments.is_replay).then(open_store).transpose()?;
    let secrets = Secrets::read_file(&arguments.secrets)?;
    let bind_wall_loop = || WallLoop::bind(&config, id, &genesis.addresses, secrets.transport_key);
    let wall_loop = matches!(clock, Clock::Wall).then(bind_wall_loop).transpose()?;
    let reader = match &opened_store {
        Some((store, _)) => store.get_reader(),
        None => Reader::open(&arguments.data_directory, config.clone(), id).attach_backup(backup),
    };
    let mut process = Process::create(arguments, (tables, secrets), listener, reader, journal, &clock)?;
    io::stdout().write_all(format!("{READY_PREFIX}{id}\n").as_bytes()).context("cannot write to standard output")?;
    let result = match wall_loop {
        Some(mut wall_loop) => wall_loop.run_node(&mut process, opened_store.context("--replay needs --clock-table")?),
        None => modelled::run_node(&mut process, opened_store),
    };
    // Events of the last batch remain after an error, and that error matters more than one from here.
    let _ = process.log.write_frames();
    if result.is_ok() {
        process.api.finish_downloads();
    }
    result
}
