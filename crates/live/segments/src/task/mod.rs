//! Runs one segment: real node processes from a start state to an end slot, and the report of what they did.

mod follower;
mod reached_state;
mod types;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use slotsim_agent::host::{LocalCluster, LocalClusterOptions};
use slotsim_backend::RealBackend;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_control::setup::{parse_scenario, reserve_loopback_ports, write_node_files};
use slotsim_node::{DecodedGenesis, Genesis};
use slotsim_planner::{ClusterDigest, ClusterState, Expansion, PlanInputs, expand};
use slotsim_regeneration::{HostStores, Regenerator};
use slotsim_results::RecorderOptions;
use slotsim_scenario::Scenario;
use slotsim_state::DigestCache;
use slotsim_types::{Config, Slot};

use self::follower::Follower;
pub use self::reached_state::ReachedState;
use self::reached_state::StartState;
pub use self::types::{Phase, PlannedChain, Progress, RunSetup, Task, TaskResult, TaskSettings, TaskStart};
pub use slotsim_agent::host::GuideMismatch;

/// Any unplanned failure is an error. No process of the task outlives the call or the calling thread.
///
/// It leaves threads behind and disables the syncs of its process, so each task needs a process of its own. That program must
/// have the subcommand `node-template`.
pub fn run_task(run: &RunSetup, task: &Task, plan: &PlannedChain, settings: &TaskSettings) -> Result<TaskResult> {
    let (config, start_slot, end_slot) = (&run.genesis.config, task.start.get_slot(), task.end_slot);
    ensure!(start_slot < end_slot, "a task that starts at slot {start_slot} cannot end at slot {end_slot}");
    let report_progress = |phase, slot| (settings.on_progress)(Progress { phase, slot });
    report_progress(Phase::Expand, start_slot);
    slotsim_files::disable_syncs();
    slotsim_preflight::raise_soft_limits()?;
    let (layout, ports) = (Layout::new(settings.directory)?, reserve_loopback_ports(config)?);
    let genesis = Genesis { addresses: ports.get_addresses().into(), ..run.genesis.clone() };
    write_node_files(&layout, &genesis, iter_nodes(config).zip(&run.secrets))?;
    let (scenario, genesis) = (parse_scenario(&genesis.get_effective_scenario())?, DecodedGenesis::decode(genesis)?);
    let backend = Arc::new(RealBackend::from_key_table(config.clone(), genesis.keys.clone(), [])?);
    let start = derive_start_state(run, &task.start, plan, (&scenario, &genesis))?;
    let start_digest = start.as_ref().map(|start| start.cluster.compute_digest(&start.chain));

    report_progress(Phase::Start, start_slot);
    let (nodes, mut holdings, mut chain, guide_state, audit_start) = match start {
        Some(StartState { cluster, chain, guide, audit_start }) => {
            (Some(cluster.nodes), cluster.holdings, chain, guide, audit_start)
        }
        None => (None, iter_nodes(config).map(|node| (node, Default::default())).collect(), Vec::new(), None, None),
    };
    let regenerator = start_regenerator(&layout, config, backend.clone())?;
    regenerator.load_holdings(&chain, &holdings, Some(plan.states.clone()))?;
    let mut cluster = LocalCluster::create(LocalClusterOptions {
        layout: layout.clone(),
        genesis: &genesis,
        scenario: &scenario,
        regenerator,
        start_slot,
        end_slot,
        node_timeout: settings.node_timeout,
    })?;
    if task.is_guided && (guide_state.is_some() || nodes.is_none()) {
        cluster.start_guide(guide_state);
    }
    let options = RecorderOptions::new(&scenario, config.clone(), backend);
    let (files, slots) = ((&layout, ports.get_addresses()), start_slot..end_slot);
    let mut follower = Follower::new(&options, files, cluster.get_observer(), slots, audit_start)?;
    follower.set_busy_time(cluster.start_nodes(nodes)?);

    let report_slot = |slot| report_progress(Phase::Run, slot);
    report_slot(start_slot);
    for slot in follower.list_read_slots() {
        cluster.run_job(config.get_slot_start(slot), || follower.close_slots(slot, report_slot))?;
        cluster.run_job(config.get_slot_start(slot), || follower.read_stores())?;
    }
    let end_time = config.get_slot_start(end_slot);
    cluster.run_job(end_time, || follower.close_slots(end_slot - 1, report_slot))?;

    report_progress(Phase::Stop, end_slot);
    let (node_digests, end_nodes) = if task.returns_end_state {
        let (nodes, cache) = (cluster.export_nodes()?, DigestCache::default());
        (nodes.iter().map(|node| node.compute_digest(&cache)).collect(), Some(nodes))
    } else {
        (cluster.hash_nodes()?, None)
    };
    cluster.run_job(end_time, || {
        follower.wait_for_downloads();
        follower.close_last_slot()
    })?;
    let guide = cluster.find_guide_state();
    cluster.stop_nodes();
    let regenerator = cluster.get_regenerator();
    let start_tip_slot = holdings.values().map(|it| it.extent.tip_slot).max().unwrap_or(Slot::GENESIS);
    let new_chain = regenerator.read_chain(start_tip_slot)?;
    chain.retain(|committed| committed.block.slot <= start_tip_slot);
    chain.extend_from_slice(&new_chain);
    holdings = regenerator.read_holdings(&chain)?;
    let end_digest = ClusterDigest::new(end_slot, node_digests, &chain, &holdings);

    report_progress(Phase::Report, end_slot);
    let (report, audit_start) = follower.finish_report(|| report_progress(Phase::Report, end_slot))?;
    let encode_state = |nodes| {
        let cluster = ClusterState { slot: end_slot, nodes, holdings };
        ReachedState::encode(StartState { cluster, chain, guide, audit_start })
    };
    Ok(TaskResult {
        start_slot,
        end_slot,
        start_digest,
        end_digest,
        end_state: end_nodes.map(encode_state),
        report,
        chain: new_chain,
        regenerated_shards: regenerator.get_counts(),
    })
}

/// Returns `None` at genesis.
fn derive_start_state(
    run: &RunSetup,
    start: &TaskStart,
    plan: &PlannedChain,
    (scenario, genesis): (&Scenario, &DecodedGenesis),
) -> Result<Option<StartState>> {
    let config = genesis.config.clone();
    let secret_keys = iter_nodes(&config).zip(run.secrets.iter().map(|secrets| secrets.signing_keys.clone()));
    let create_backend = || RealBackend::from_key_table(config.clone(), genesis.keys.clone(), secret_keys);
    let state = match start {
        TaskStart::Genesis => return Ok(None),
        TaskStart::Reached(state) => state.decode(&create_backend()?),
        TaskStart::Planned(boundary) => {
            let inputs = PlanInputs { scenario, backend: Arc::new(create_backend()?), config };
            let convert_expansion = |Expansion { state, chain, guide, audit_start }| StartState {
                cluster: state,
                chain,
                guide: Some(guide),
                audit_start,
            };
            expand(&inputs, boundary, plan.pieces, plan.states.clone()).map(convert_expansion).map_err(Into::into)
        }
    };
    state.map(Some).with_context(|| format!("cannot derive the state at slot {}", start.get_slot()))
}

fn start_regenerator(layout: &Layout, config: &Arc<Config>, backend: Arc<RealBackend>) -> Result<Regenerator> {
    let (node_layout, node_config) = (layout.clone(), config.clone());
    let stores = HostStores {
        config: config.clone(),
        run_directory: layout.get_root().into(),
        get_data_directory: Box::new(move |node| node_layout.get_node_arguments(&node_config, node).data_directory),
        input_log_path: None,
    };
    Regenerator::start(stores, backend).context("cannot start the regenerator")
}
