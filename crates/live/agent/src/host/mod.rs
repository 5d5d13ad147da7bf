//! The host agent, `slotsim host`: runs one machine's nodes and applies their crashes and pauses.
//!
//! It derives the fault schedule from the scenario, and on the protocol clock runs the switch that carries the messages.

mod agent;
mod clock;
mod directory;
mod foreign_store;
mod interruption;
mod jobs;
mod member;
mod node;
mod rejoin;
mod reporter;
mod timeline;
mod watchdog;

use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};

use nix::unistd::{Pid, getppid};
use parking_lot::Mutex;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use slotsim_channel::generate_random_bytes;
use slotsim_channel::{Mesh, Peer};
use slotsim_control::bundle::Bundle;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::Layout;
use slotsim_control::plan::{HostState, Plan};
use slotsim_control::setup::parse_scenario;
use slotsim_node::{DecodedGenesis, Genesis, READY_PREFIX};
use slotsim_preflight::raise_soft_limits;
use slotsim_scenario::Scenario;
use slotsim_types::NodeId;

use self::agent::{Agent, AgentEvent};
use self::clock::ProtocolClock;
pub use self::interruption::record_log_ends;
use self::jobs::JobContext;
pub use self::member::run_cluster_host;
use self::reporter::Reporter;
pub use self::reporter::{Endpoint, reset_endpoints, write_endpoints};
use crate::messages::HostReport;

const HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(50);

/// Runs the nodes of the one-machine run in `directory` until the run ends. The parent process is its coordinator.
pub fn run_local_host(directory: &Path) -> Result<()> {
    let layout = Layout::new(directory)?;
    let genesis = Genesis::read_file(&layout.get_genesis_path())?;
    let mut plan = Plan::read(&layout)?;
    ensure!(plan.hosts.is_empty(), "{} is a run on several hosts, which start from bundle.json", directory.display());
    Host::open(layout, 0, genesis, None, &mut plan)?.run_agent(plan, None).map(drop)
}

/// What a host sets up before it starts a node.
struct Host {
    lock: fs::File,
    state: HostState,
    genesis: Arc<Genesis>,
    scenario: Scenario,
    context: JobContext,
    event_sender: Sender<AgentEvent>,
    events: Receiver<AgentEvent>,
}

impl Host {
    /// Also gives `plan` its protocol clock, if it has one.
    fn open(
        layout: Layout,
        index: usize,
        genesis: Genesis,
        bundle: Option<Arc<Bundle>>,
        plan: &mut Plan,
    ) -> Result<Host> {
        fs::create_dir_all(layout.get_host_directory(index))?;
        let lock = slotsim_results::lock_directory(&layout.get_host_directory(index))?;
        raise_soft_limits()?;
        let genesis_cache_path = layout.get_genesis_cache_path(index);
        let genesis = Arc::new(genesis);
        let (event_sender, events) = mpsc::channel();
        let ready_pipe = forward_ready_lines(event_sender.clone())?;
        let (config, scenario) = (genesis.config.clone(), parse_scenario(&genesis.get_effective_scenario())?);
        let state = HostState {
            attempt: plan.attempt,
            process_id: u64::from_le_bytes(generate_random_bytes()?),
            wait_cause: Some("the start".into()),
            ..HostState::read(&layout, index)?.into_totals()
        };
        let cluster = bundle.as_ref().map(|bundle| &bundle.cluster);
        let clock =
            ProtocolClock::start((&config, &scenario, plan), (index, state.process_id), cluster, event_sender.clone())
                .context("cannot create the clock")?;
        plan.clock_table = clock.as_ref().map(|clock| clock.table.clone());
        let heartbeat_mesh =
            cluster.filter(|_| clock.is_none()).map(|cluster| start_heartbeat_mesh(cluster, index)).transpose()?;
        let context = JobContext {
            heartbeat_mesh,
            layout,
            config,
            host_index: index,
            bundle,
            genesis_cache_path,
            ready_pipe,
            clock,
        };
        Ok(Host { lock, state, scenario, genesis, context, event_sender, events })
    }

    /// Runs the nodes until they have stopped. Returns the host's lock, and the events that follow.
    fn run_agent(
        self,
        plan: Plan,
        published_report: Option<Arc<Mutex<HostReport>>>,
    ) -> Result<(fs::File, Receiver<AgentEvent>)> {
        let Host { lock, state, genesis, scenario, context, event_sender, events } = self;
        // Every start writes it again, so neither a power loss nor another version can leave an invalid one.
        DecodedGenesis::decode(Genesis::clone(&genesis))?.write_cache(&context.genesis_cache_path)?;
        forward_signals(event_sender.clone())?;
        let (report_sender, reports) = mpsc::channel();
        let coordinator_pid: Option<Pid> = plan.hosts.is_empty().then(getppid);
        let reporter =
            Reporter { layout: context.layout.clone(), genesis, host_index: context.host_index, published_report };
        let agent = Agent::new(context, scenario, plan, state, coordinator_pid, event_sender, report_sender)?;
        let reporter_thread = thread::spawn(move || reporter.write_reports(reports));
        let result = agent.run_to_end(&events);
        reporter_thread.join().map_err(|_| anyhow!("the reporter thread panicked"))?.and(result)?;
        Ok((lock, events))
    }
}

fn forward_signals(events: Sender<AgentEvent>) -> Result<()> {
    let mut signals = Signals::new([SIGCHLD, SIGINT, SIGTERM]).context("cannot install signal handlers")?;
    let convert_signal = |signal| if signal == SIGCHLD { AgentEvent::ChildChanged } else { AgentEvent::StopRequested };
    thread::spawn(move || signals.forever().try_for_each(|signal| events.send(convert_signal(signal))));
    Ok(())
}

/// Exchanges heartbeats with every other host. The mesh carries no frame, so any process of a host can continue its session.
fn start_heartbeat_mesh(cluster: &ClusterSettings, host_index: usize) -> Result<Arc<Mesh>> {
    let mesh = Mesh::start_with_heartbeats(cluster.key, host_index, 0, HEARTBEAT_INTERVAL, |_, _| {})?;
    let create_peer = |(index, &address)| (index != host_index).then_some(Peer { address, process_id: 0 });
    mesh.set_peers(&Vec::from_iter(cluster.host_addresses.iter().enumerate().map(create_peer)));
    Ok(mesh)
}

/// Returns the pipe to which nodes write their ready lines.
fn forward_ready_lines(events: Sender<AgentEvent>) -> Result<io::PipeWriter> {
    let (reader, writer) = io::pipe()?;
    thread::spawn(move || {
        let lines = BufReader::new(reader).lines().map_while(Result::ok);
        let mut ids = lines.filter_map(|line| line.strip_prefix(READY_PREFIX)?.parse().ok());
        ids.try_for_each(|id| events.send(AgentEvent::Listening(NodeId(id))))
    });
    Ok(writer)
}
