//! The start and the lifetime of a node process.

use crate::driver::Driver;
use crate::event_loop::{EventLoop, LoopExit};
use crate::protocol_loop::ProtocolLoop;
use crate::sys::{self, Notifier};
use crate::{Command, DecodedGenesis, EventLogWriter, Genesis, NodeArguments, NodeError, READY_PREFIX, Secrets};
use crate::{
    clock::{self, Clock},
    environment::Environment,
    network::Network,
    wall::WallLoop,
};
use anyhow::{Context, Result, anyhow, bail};
use slotsim_api::{ApiHandle, ApiOptions};
use slotsim_backend::RealBackend;
use slotsim_clock::ClockTable;
use slotsim_results::Measurement;
use slotsim_store::{Reader, Store};
use slotsim_types::{Availability, Backend, Config, Input, Nanos, NodeId, Slot, Status};
use std::fs;
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, mpsc};

/// Client requests that may wait for the event loop. The API refuses further ones.
const MAX_QUEUED_CLIENT_INPUTS: usize = 1024;

/// Gossip holds the payloads of this many slots. Their memory is touched before slot 1, so that the first slots do
/// not pay for the page faults.
pub const BUFFERED_PAYLOAD_COUNT: usize = 3;

/// Bulk data may wait for the slot length divided by this, so that one wake-up handles several chunks.
const BULK_SLACK_DIVISOR: Nanos = 300;

/// What outlives a restart of the node inside the process.
pub struct Process {
    pub id: NodeId,
    pub config: Arc<Config>,
    pub backend: Arc<dyn Backend>,
    pub environment: Environment,
    pub network: Network,
    pub api: Arc<ApiHandle>,
    pub client_inputs: mpsc::Receiver<Input>,
    pub notifier: Arc<Notifier>,
    pub log: EventLogWriter,
    /// The next start must log [`Measurement::DiskReplaced`].
    pub is_store_replaced: bool,
}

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
    let open_store = || {
        Store::open_audited(&arguments.data_directory, config.clone(), id, arguments.audited_slot_file.as_deref())
            .map_err(|error| NodeError::Disk(error.into()))
    };
    // The listener is first: it fails if this node is already running, before its files are touched.
    let listener = TcpListener::bind(api_address).with_context(|| format!("cannot listen on {api_address}"))?;
    let (mut store, mut recovered) = open_store()?;
    let secrets = Secrets::read_file(&arguments.secrets)?;
    let mut event_loop: Box<dyn EventLoop> = match clock {
        Clock::Wall => Box::new(WallLoop::bind(&config, id, &genesis.addresses, secrets.transport_key)?),
        Clock::Protocol(_) => Box::new(ProtocolLoop::new(&config)),
    };
    let mut process = Process::create(arguments, (genesis, secrets), listener, store.get_reader(), &clock)?;
    io::stdout().write_all(format!("{READY_PREFIX}{id}\n").as_bytes()).context("cannot write to standard output")?;
    let Some(mut is_restart) = process.wait_for_start(&mut *event_loop)? else { return Ok(()) };
    process.is_store_replaced =
        update_store_fingerprint(arguments).context("cannot record the fingerprint of the store")?;

    loop {
        let stored_state = is_restart.then(|| Box::new(recovered.into_stored_state(&*process.backend)));
        let mut driver = Driver::new(&mut process, clock.clone(), store);
        let exit = event_loop.run_node(&mut driver, stored_state);
        if !matches!(exit, Ok(LoopExit::ChainDamaged)) {
            // Events of the last batch remain after an error, and that error matters more than one from here.
            let _ = driver.process.log.write_frames();
            return exit.map(drop);
        }
        eprintln!("node {id}: the stored chain is corrupt; restarting from its intact part");
        driver.process.api.publish_status(Status::default(), Slot::GENESIS);
        driver.log_measurement(Measurement::NodeDown(id));
        driver.log_measurement(Measurement::DiskLost(id));
        drop(driver);
        process.network.reset_held_bytes();
        (store, recovered) = open_store()?;
        is_restart = true;
    }
}

/// Keeps the inode and the change time of the store's `identity` file beside the event log. No copy of the file has both.
/// Returns whether they differ from those of the previous start.
fn update_store_fingerprint(arguments: &NodeArguments) -> io::Result<bool> {
    let metadata = fs::metadata(arguments.data_directory.join("identity"))?;
    let fingerprint = format!("{} {}.{:09}", metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
    let path = arguments.event_log.with_extension("store");
    let is_replaced = path.exists() && fs::read(&path)? != fingerprint.as_bytes();
    fs::write(path, fingerprint).map(|()| is_replaced)
}

impl Process {
    fn create(
        arguments: &NodeArguments,
        (genesis, secrets): (DecodedGenesis, Secrets),
        listener: TcpListener,
        reader: Reader,
        clock: &Clock,
    ) -> Result<Process> {
        let (id, config) = (NodeId(arguments.id), genesis.config.clone());
        let backend: Arc<dyn Backend> =
            Arc::new(RealBackend::from_key_table(config.clone(), genesis.keys.clone(), [(id, secrets.signing_keys)])?);
        let environment = Environment::new(genesis.get_scenario_text(id)?, config.clone(), &*backend, id)?;

        let notifier = Arc::new(Notifier::new()?);
        let (input_sender, client_inputs) = mpsc::sync_channel(MAX_QUEUED_CLIENT_INPUTS);
        let (api_notifier, api_clock) = (notifier.clone(), clock.clone());
        let keys = genesis.keys;
        let options = ApiOptions {
            config: config.clone(),
            node: id,
            backend: backend.clone(),
            reader,
            on_read_failure: exit_after_read_failure,
            spill_directory: arguments.data_directory.clone(),
            get_public_keys: Box::new(move || keys.to_public_keys()),
            get_time: Box::new(move || api_clock.get_time()),
            submit_input: Box::new(move |input| {
                input_sender.try_send(input).inspect(|()| api_notifier.set_readable()).is_ok()
            }),
        };
        let api = Arc::new(slotsim_api::start_server(listener, options)?);
        Ok(Process {
            network: Network::new(config.clone(), environment.get_topology(), id, api.clone()),
            log: EventLogWriter::open(&arguments.event_log)?,
            id,
            config,
            backend,
            environment,
            api,
            client_inputs,
            notifier,
            is_store_replaced: false,
        })
    }

    /// Returns whether this is a restart, or `None` if standard input ends first.
    fn wait_for_start(&mut self, event_loop: &mut dyn EventLoop) -> Result<Option<bool>> {
        while let Some(command) = event_loop.read_command()? {
            if let Command::Start { genesis_unix_nanos, is_restart } = command {
                clock::set_genesis(genesis_unix_nanos);
                return Ok(Some(is_restart));
            }
            self.apply_command(command)?;
        }
        Ok(None)
    }

    pub fn apply_command(&mut self, command: Command) -> Result<()> {
        match command {
            Command::Start { .. } => bail!("received a second Start command"),
            Command::CorrectClock { genesis_unix_nanos } => clock::set_genesis(genesis_unix_nanos),
            Command::SetFaults { commands } => self.environment.apply_fault_commands(&commands)?,
        }
        Ok(())
    }

    pub fn get_bulk_slack(&self) -> Nanos {
        self.config.timing.slot_duration / BULK_SLACK_DIVISOR
    }
}

/// Ends the node as a failed read of its own does, so that the result shows an unplanned failure.
fn exit_after_read_failure(error: &slotsim_store::StoreError) {
    let error = NodeError::Disk(error.clone().into());
    eprintln!("error: {error}");
    std::process::exit(error.get_exit_status().into())
}
