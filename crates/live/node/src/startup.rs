//! The start and the lifetime of a node process.

use crate::clock::{self, Clock};
use crate::event_loop::EventLoop;
use crate::modelled::ModelledLoop;
use crate::process::Process;
use crate::wall::WallLoop;
use crate::{Command, DecodedGenesis, Genesis, NodeArguments, NodeError, READY_PREFIX, Secrets, sys};
use anyhow::{Context, Result, anyhow};
use slotsim_clock::ClockTable;
use slotsim_store::Store;
use slotsim_types::{Availability, NodeId};
use std::io::{self, Write};
use std::net::TcpListener;
use std::sync::Arc;

/// Gossip holds the payloads of this many slots. Their memory is touched before slot 1, so that the first slots do
/// not pay for the page faults.
pub const BUFFERED_PAYLOAD_COUNT: usize = 3;

/// Runs a node in this process until its standard input ends. [`crate::launch`] describes the sequence.
pub fn run_node(arguments: &NodeArguments) -> Result<(), NodeError> {
    let clock = match &arguments.clock_table {
        Some(path) => Clock::Protocol(Arc::new(
            ClockTable::open(path).with_context(|| format!("cannot open {}", path.display()))?,
        )),
        None => Clock::Wall,
    };
    sys::retain_freed_memory();
    sys::watch_resumption();
    let genesis = match &arguments.genesis_cache {
        Some(path) => DecodedGenesis::map_cache(path)?,
        None => DecodedGenesis::decode(Genesis::read_file(&arguments.genesis)?)?,
    };
    let (id, config) = (NodeId(arguments.id), genesis.config.clone());
    if id.as_usize() >= config.get_node_count() {
        return Err(anyhow!("--id is {id}, but the run has {} nodes", config.get_node_count()).into());
    }
    let api_address = arguments.api_address.unwrap_or(genesis.addresses[id.as_usize()].api);
    if config.availability == Availability::Full || !config.is_validator(id) {
        sys::prefault_heap(BUFFERED_PAYLOAD_COUNT * config.max_payload_bytes as usize);
    }
    // The listener is first: it fails if this node is already running, before its files are touched.
    let listener = TcpListener::bind(api_address).with_context(|| format!("cannot listen on {api_address}"))?;
    let (store, recovered) = Store::open_in_generation(
        &arguments.data_directory,
        config.clone(),
        id,
        arguments.get_external_store_paths(),
        arguments.generation,
    )?;
    let secrets = Secrets::read_file(&arguments.secrets)?;
    let mut event_loop: Box<dyn EventLoop> = match clock {
        Clock::Wall => Box::new(WallLoop::bind(&config, id, &genesis.addresses, secrets.transport_key)?),
        Clock::Protocol(_) => Box::new(ModelledLoop::open(&config)?),
    };
    let mut process = Process::create(arguments, (genesis, secrets), listener, store.get_reader(), &clock)?;
    io::stdout().write_all(format!("{READY_PREFIX}{id}\n").as_bytes()).context("cannot write to standard output")?;
    let Some(is_restart) = wait_for_start(&mut process, &mut *event_loop)? else { return Ok(()) };

    let stored_state = is_restart.then(|| Box::new(recovered.into_stored_state(&*process.backend)));
    let result = event_loop.run_node(&mut process, store, stored_state);
    // Events of the last batch remain after an error, and that error matters more than one from here.
    let _ = process.log.write_frames();
    if result.is_ok() {
        process.api.finish_downloads();
    }
    result
}

/// Returns whether this is a restart, or `None` if standard input ends first.
fn wait_for_start(process: &mut Process, event_loop: &mut dyn EventLoop) -> Result<Option<bool>> {
    while let Some(command) = event_loop.read_command()? {
        if let Command::Start { genesis_monotonic_time, is_restart } = command {
            clock::set_genesis(genesis_monotonic_time);
            return Ok(Some(is_restart));
        }
        process.apply_command(command)?;
    }
    Ok(None)
}
