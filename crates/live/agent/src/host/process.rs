//! The threads that every host process has, on one machine or several.

use std::io::{self, BufRead, BufReader};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use slotsim_channel::{Mesh, Peer, generate_random_bytes};
use slotsim_checkpoint::PartStore;
use slotsim_clock::{ClockTable, FlushRecordTable};
use slotsim_control::bundle::{Bundle, ClusterSettings};
use slotsim_control::host_state::HostState;
use slotsim_control::input_copies::MemoryCopy;
use slotsim_control::layout::Layout;
use slotsim_control::log_follower::{AppliedOutput, LogFollower};
use slotsim_control::plan::Plan;
use slotsim_control::setup::parse_scenario;
use slotsim_node::{Genesis, READY_PREFIX};
use slotsim_preflight::raise_soft_limits;
use slotsim_replication::{SupervisorHandle, Transport};
use slotsim_results::DirectoryIdentity;
use slotsim_scenario::Scenario;
use slotsim_supervisor::Output;
use slotsim_types::NodeId;

use super::agent::{Agent, AgentEvent};
use super::clock::ProtocolClock;
use super::jobs::JobContext;
use super::launcher::NodeLauncher;
use super::read_barrier::ReadBarrier;
use super::reporter::Reporter;
use super::stores::HostedStores;
use super::working_directory::WorkingDirectory;
use crate::data_service::DataService;
use crate::messages::HostReport;
use crate::part_transfer::compute_identity;
use crate::requests::create_transport;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

/// What a host sets up before its admission.
pub struct HostProcess {
    layout: Layout,
    index: usize,
    genesis: Arc<Genesis>,
    bundle: Option<Arc<Bundle>>,
    pub scenario: Scenario,
    pub plan: Arc<Mutex<Plan>>,
    pub state: HostState,
    pub parts: Arc<PartStore>,
    pub stores: Arc<HostedStores>,
    clock: Option<ProtocolClock>,
    table: Arc<ClockTable>,
    /// On one machine the host stops once another directory has the path of this one.
    pub run_directory: Option<DirectoryIdentity>,
    /// On several machines, `layout` resolves through it.
    pub working_directory: Option<Arc<WorkingDirectory>>,
    pub flush_record_table: Option<Arc<FlushRecordTable>>,
    heartbeat_mesh: Option<Arc<Mesh>>,
    input_log: MemoryCopy,
    read_barrier: Arc<ReadBarrier>,
    pub event_sender: Sender<AgentEvent>,
    events: Receiver<AgentEvent>,
}

impl HostProcess {
    pub fn new(
        layout: Layout,
        index: usize,
        genesis: Genesis,
        bundle: Option<Arc<Bundle>>,
        mut plan: Plan,
    ) -> Result<HostProcess> {
        raise_soft_limits()?;
        let ((event_sender, events), scenario) = (mpsc::channel(), parse_scenario(&genesis.get_effective_scenario())?);
        let state = HostState {
            process_id: u64::from_le_bytes(generate_random_bytes()?),
            wait_cause: Some("the start".into()),
            ..HostState::read(&layout, index)?.into_totals()
        };
        let (cluster, barrier_sender) = (bundle.as_ref().map(|bundle| &bundle.cluster), event_sender.clone());
        let on_barrier = Box::new(move || _ = barrier_sender.send(AgentEvent::BarrierReached));
        let clock =
            ProtocolClock::start((&genesis.config, &scenario, &plan), (index, state.process_id), cluster, on_barrier)
                .context("cannot create the clock")?;
        if clock.is_some() {
            slotsim_files::enable_full_disk_wait();
        }
        plan.clock_table = clock.as_ref().map(|clock| clock.table.clone());
        let table = plan.clock_table.clone().map_or_else(|| ClockTable::create().map(Arc::new), Ok);
        let table = table.context("cannot create the clock")?;
        let heartbeat_mesh =
            cluster.filter(|_| clock.is_none()).map(|cluster| start_heartbeat_mesh(cluster, index)).transpose()?;
        let (genesis, plan) = (Arc::new(genesis), Arc::new(Mutex::new(plan)));
        Ok(HostProcess {
            parts: PartStore::new(&layout.get_host_directory(index), compute_identity(&genesis.config)?).into(),
            stores: HostedStores::new(
                layout.clone(),
                genesis.config.clone(),
                clock.as_ref().map(|it| it.journal.clone()),
            )
            .into(),
            input_log: MemoryCopy::create()?,
            read_barrier: Arc::new(ReadBarrier::new(state.process_id, table.clone())),
            table,
            run_directory: None,
            working_directory: None,
            flush_record_table: None,
            layout,
            index,
            genesis,
            bundle,
            scenario,
            plan,
            state,
            clock,
            heartbeat_mesh,
            event_sender,
            events,
        })
    }

    pub fn get_mesh(&self) -> Option<Arc<Mesh>> {
        self.clock.as_ref().and_then(|clock| Some(clock.mesh.as_ref()?.0.clone())).or(self.heartbeat_mesh.clone())
    }

    /// Does nothing on the protocol clock, whose lease the data service renews.
    pub fn start_wall_lease(&self, service: Arc<DataService>) {
        if let Some(mesh) = self.heartbeat_mesh.clone() {
            service.set_wall_table(self.table.clone());
            let get_request_silence = move || service.get_wall_lease_renewal_time().elapsed();
            let (config, plan, table) = (self.genesis.config.clone(), self.plan.clone(), self.table.clone());
            crate::lease::start_wall_lease_renewal(get_request_silence, mesh, config, self.index, plan, table);
        }
    }

    /// Starts the supervisor, and the thread that applies its log and passes its outputs on to the agent. The plan must be
    /// from a coordinator.
    pub fn start_supervisor(&self) -> Result<SupervisorHandle> {
        let plan = self.plan.lock().clone();
        // Only the build that has written a checkpoint can read it.
        ensure!(
            self.clock.is_none() || plan.build_id == Some(slotsim_results::get_build_id()?),
            "the coordinator has another build of slotsim; copy its binary"
        );
        let transport = match &self.bundle {
            Some(bundle) => create_transport(bundle.cluster.clone()),
            None => Transport::Local(plan.get_supervisor_socket_name()),
        };
        let settings = plan.create_supervisor_settings(&self.genesis.config);
        let mut follower = LogFollower::new(Some(self.layout.clone()), self.input_log.clone(), &self.scenario, &plan)?;
        let (supervisor, outputs) = SupervisorHandle::start_host(
            &self.layout.get_host_directory(self.index),
            settings,
            self.index,
            self.state.process_id,
            transport,
        )?;
        if let Some(directory) = self.working_directory.clone() {
            supervisor.set_directory_creator(move || directory.bind_process());
        }
        let (plan, events, read_barrier) = (self.plan.clone(), self.event_sender.clone(), self.read_barrier.clone());
        let cluster = self.bundle.as_ref().map(|bundle| bundle.cluster.clone());
        let convert_output = move |(output, log): AppliedOutput| {
            if let (Output::LearnHosts(hosts), Some(cluster)) = (&output, &cluster) {
                cluster.learn_hosts(hosts);
            }
            log.into_iter().for_each(|log| plan.lock().apply_log(log));
            read_barrier.record_output(&output);
            AgentEvent::Supervisor(output)
        };
        thread::spawn(move || {
            std::iter::from_fn(|| follower.receive_outputs(&outputs).transpose()).try_for_each(|result| match result {
                Ok(batch) => batch.into_iter().try_for_each(|output| events.send(convert_output(output)).ok()),
                Err(error) => events.send(AgentEvent::Failed(error)).ok(),
            })
        });
        Ok(supervisor)
    }

    /// Runs the nodes until they have stopped, and then answers the supervisor for as long as the host `is_needed`.
    pub fn run_agent(
        self,
        supervisor: SupervisorHandle,
        published_report: Option<Arc<Mutex<HostReport>>>,
        is_needed: impl FnMut(&Plan) -> bool,
    ) -> Result<()> {
        let HostProcess {
            parts,
            stores,
            input_log,
            read_barrier,
            layout,
            index: host_index,
            genesis,
            bundle,
            scenario,
            plan,
            state,
            clock,
            table,
            run_directory,
            working_directory,
            flush_record_table,
            heartbeat_mesh,
            event_sender,
            events,
        } = self;
        slotsim_preflight::limit_retained_memory();
        forward_signals(event_sender.clone())?;
        let context = JobContext {
            config: genesis.config.clone(),
            stores,
            launcher: NodeLauncher::new(layout.get_absolute_root().into(), forward_ready_lines(event_sender.clone())?),
            layout: layout.clone(),
            genesis: genesis.clone(),
            supervisor: supervisor.clone(),
            lock: Default::default(),
            regenerator: Default::default(),
            part_encoder: Default::default(),
            checkpoint_failures: Default::default(),
            replay_commit_lock: Default::default(),
            parts,
            input_log,
            read_barrier,
            host_index,
            bundle,
            clock,
            table,
            heartbeat_mesh,
            working_directory,
            flush_record_table,
        };
        let (report_sender, reports) = mpsc::channel();
        let reporter = Reporter { layout, genesis, host_index, published_report, write_step_count: Arc::default() };
        let agent = Agent::new(
            context,
            scenario,
            plan,
            state,
            event_sender,
            (report_sender, reporter.write_step_count.clone()),
        )?;
        let reporter_thread = thread::spawn(move || reporter.write_reports(reports));
        let result = agent.run_to_end(&events, run_directory, is_needed);
        supervisor.stop();
        reporter_thread.join().map_err(|_| anyhow!("the reporter thread panicked"))?.and(result)
    }
}

fn forward_signals(events: Sender<AgentEvent>) -> Result<()> {
    let mut signals = Signals::new([SIGCHLD, SIGINT, SIGTERM]).context("cannot install signal handlers")?;
    let convert_signal = |signal| match signal {
        SIGCHLD => AgentEvent::ChildChanged,
        SIGTERM => AgentEvent::HandoverRequested,
        _ => AgentEvent::StopRequested,
    };
    thread::spawn(move || signals.forever().all(|signal| events.send(convert_signal(signal)).is_ok()));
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
        ids.all(|id| events.send(AgentEvent::Listening(NodeId(id))).is_ok())
    });
    Ok(writer)
}
