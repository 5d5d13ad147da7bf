//! A host's service: its plan, its time, and its nodes' events and stores.

use std::collections::HashSet;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use slotsim_channel::{Mesh, serve_requests};
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::failover::list_unrepaired_nodes;
use slotsim_control::foreign_stores::{read_reference_blocks, read_stored_blocks};
use slotsim_control::layout::Layout;
use slotsim_control::plan::{HostPhase, HostState, Plan};
use slotsim_node::is_store_replaced;
use slotsim_scenario::Scenario;
use slotsim_store::read_latest_flush;
use slotsim_types::{Bitmap, Config, MILLISECOND, Nanos, NodeId, SECOND};

use crate::audit::{LocalStores, Stores};
use crate::exclusion::start_lease_renewal;
use crate::flush_history::StorePositions;
use crate::messages::{CheckerLimit, EventBatch, EventCursor, HostReport, Json, PlanResponse, Request};
use crate::tail::LogTail;

/// The longest time span of one batch of events.
const MAX_BATCH_DURATION: Nanos = 3 * SECOND;
const MAX_RESPONSE_DELAY: Duration = Duration::from_millis(100);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_CHAIN_LIMIT: u32 = 1024;
/// A node writes an entry within about this time of its timestamp. A later one goes into a later batch.
const LOG_WRITE_DELAY: Nanos = 10 * MILLISECOND;

pub fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
}

pub fn encode_plan(plan: Plan) -> Result<Vec<u8>> {
    let (genesis_monotonic_time, monotonic_time) = (plan.genesis_monotonic_time, slotsim_clock::get_monotonic_time());
    Ok(borsh::to_vec(&PlanResponse { plan: Json(plan), genesis_monotonic_time, monotonic_time })?)
}

/// A host's service.
pub struct DataService {
    layout: Layout,
    config: Arc<Config>,
    scenario: Scenario,
    host_index: usize,
    stores: LocalStores,
    plan: Arc<Mutex<Plan>>,
    report: Arc<Mutex<HostReport>>,
    reader: Mutex<Option<EventReader>>,
    events_requested_at: Mutex<Instant>,
}

/// The position of the one reader of events, and its latest batch in case that response was lost.
struct EventReader {
    tail: LogTail,
    cursor: EventCursor,
    batch: EventBatch,
}

impl DataService {
    /// Serves host `host_index` until the process ends.
    pub fn start(
        cluster: &ClusterSettings,
        (layout, config, scenario): (&Layout, &Arc<Config>, &Scenario),
        host_index: usize,
        plan: Arc<Mutex<Plan>>,
        report: Arc<Mutex<HostReport>>,
        mesh: Option<Arc<Mesh>>,
    ) -> Result<Arc<DataService>> {
        let service = Arc::new(DataService {
            stores: LocalStores::open(config, |_| layout),
            layout: layout.clone(),
            config: config.clone(),
            scenario: scenario.clone(),
            reader: Mutex::new(None),
            events_requested_at: Mutex::new(Instant::now()),
            host_index,
            plan,
            report,
        });
        // The audit never takes more than one core from the nodes.
        service.stores.set_parallel(false);
        let (listener, handler) = (bind_listener(cluster.host_addresses[host_index])?, service.clone());
        if let Some(mesh) = mesh.as_ref().filter(|_| service.plan.lock().clock_table.is_some()) {
            start_lease_renewal(service.clone(), mesh.clone(), config.clone(), host_index, service.plan.clone());
        }
        serve_requests(listener, cluster.key, mesh, move |request| handler.handle_request(request));
        Ok(service)
    }

    /// Returns when a coordinator last asked for events, or else when the service started.
    pub fn get_last_request_time(&self) -> Instant {
        *self.events_requested_at.lock()
    }

    /// Returns whether this process has joined a running protocol clock, and no epoch has admitted its data yet.
    fn is_admission_pending(&self) -> bool {
        let is_clock_running = {
            let plan = self.plan.lock();
            plan.clock_table.is_some() && plan.genesis_monotonic_time.is_some() && !plan.is_stop_requested
        };
        let state = &self.report.lock().state;
        is_clock_running
            && (state.phase == HostPhase::Starting
                || (state.phase < HostPhase::Stopping && state.inherited_time_bound.is_some()))
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        self.plan.lock().list_host_nodes(&self.config, self.host_index)
    }

    fn list_unrepaired_nodes(&self, attempt: u32) -> Result<Bitmap> {
        let plan = self.plan.lock().clone();
        ensure!(plan.attempt == attempt, "the host has attempt {} instead of {attempt}", plan.attempt);
        let report = self.report.lock();
        let state =
            HostState { unrepaired_nodes: report.state.iter_incomplete_nodes().collect(), ..report.state.clone() };
        let mut nodes = list_unrepaired_nodes(&self.config, &plan, self.host_index, &state);
        // The agent has not reported on its stores yet.
        if report.state.phase == HostPhase::Starting {
            let is_outdated = |node: &NodeId| {
                !report.initial_log_ends.contains_key(&node.0)
                    || report.initially_outdated_nodes.contains(node)
                    || (!report.state.intact_nodes.contains(node)
                        && is_store_replaced(&self.layout.get_node_arguments(&self.config, *node)).unwrap_or(true))
            };
            nodes.union_with(
                &plan.list_host_nodes(&self.config, self.host_index).into_iter().filter(is_outdated).collect(),
            );
        }
        Ok(nodes)
    }

    fn handle_request(&self, request: Request) -> Result<Vec<u8>> {
        // The checker would keep the shards as lost that an old copy lacks, although the host may return with its latest data.
        let is_audit = matches!(
            request,
            Request::Chain { .. } | Request::Holders { .. } | Request::Shards { .. } | Request::Snapshots { .. }
        );
        ensure!(!(is_audit && self.is_admission_pending()), "the host's first epoch has not started");
        let stores = self.stores.create_handle();
        let reads_stores = !matches!(
            request,
            Request::Plan
                | Request::AdoptPlan(_)
                | Request::Events { .. }
                | Request::Release
                | Request::UnrepairedNodes { .. }
        );
        let response = match request {
            Request::Plan => encode_plan(self.plan.lock().clone())?,
            Request::Events { from, checker_limit, plan } => {
                plan.into_iter().for_each(|plan| self.plan.lock().adopt_plan(plan.0));
                *self.events_requested_at.lock() = Instant::now();
                self.wait_for_slot_end(from.time, checker_limit);
                borsh::to_vec(&self.read_events(from)?)?
            }
            Request::Chain { node, after_slot, limit } => {
                borsh::to_vec(&stores.read_chain(node, after_slot, limit.min(MAX_CHAIN_LIMIT)))?
            }
            Request::FailoverChain { node, after_slot } => {
                borsh::to_vec(&stores.read_chain(node, after_slot, MAX_CHAIN_LIMIT))?
            }
            Request::Holders { validators, payload, search } => {
                borsh::to_vec(&stores.filter_holders(&validators, payload, search))?
            }
            Request::HolderCounts { validators, payloads, search } => {
                // The clock stands still before a failover, so this takes no core from the nodes.
                let count_holders = |payload| stores.filter_holders(&validators, payload, search).len();
                borsh::to_vec(&payloads.into_par_iter().map(count_holders).collect::<Vec<_>>())?
            }
            Request::AdoptPlan(plan) => {
                self.plan.lock().adopt_plan(plan.0);
                Vec::new()
            }
            Request::UnrepairedNodes { attempt } => borsh::to_vec(&self.list_unrepaired_nodes(attempt)?)?,
            Request::StoredBlocks { slot } => {
                borsh::to_vec(&read_stored_blocks(&self.layout, &self.config, &self.list_nodes(), slot))?
            }
            Request::ReferenceBlocks { slot } => {
                borsh::to_vec(&read_reference_blocks(&self.layout, &self.config, &self.list_nodes(), slot))?
            }
            Request::Snapshots { validators } => borsh::to_vec(&stores.list_snapshots(&validators))?,
            Request::Shards { validators, payload } => borsh::to_vec(&stores.read_shards(&validators, payload))?,
            Request::ReleaseShards { audited_slot } => borsh::to_vec(&stores.release_shards(audited_slot)?)?,
            Request::ReleasedSlot => borsh::to_vec(&stores.get_released_slot())?,
            Request::Failure { .. } => bail!("only the coordinator accepts a host's failure"),
            Request::ObservedStores { .. } => bail!("only the coordinator observes a host's stores"),
            Request::Release => {
                let mut plan = self.plan.lock();
                plan.release_hosts();
                encode_plan(plan.clone())?
            }
        };
        // The coordinator repeats a request that fails.
        if reads_stores {
            stores.check_access()?;
        }
        Ok(response)
    }

    /// Lets the protocol clock run to `checker_limit`, and waits for the end of the slot that contains `time`.
    fn wait_for_slot_end(&self, time: Nanos, checker_limit: CheckerLimit) {
        let Some(table) = self.plan.lock().clock_table.clone() else { return };
        let (slot_end, started_at) = (self.config.get_slot_start(self.config.get_slot_at(time) + 1), Instant::now());
        loop {
            if table.get_applied_command_count() >= checker_limit.fault_command_count {
                table.set_checker_limit(checker_limit.time);
            }
            if table.get_watermark() >= slot_end.min(checker_limit.time) || started_at.elapsed() >= MAX_RESPONSE_DELAY {
                return;
            }
            sleep(MIN_POLL_INTERVAL.max(started_at.elapsed() / 2));
        }
    }

    fn read_flush_positions(&self, plan: &Plan) -> StorePositions {
        let read_position = |node| {
            let arguments = self.layout.get_node_arguments(&self.config, node);
            let paths = arguments.get_external_store_paths();
            Some((node.0, read_latest_flush(&arguments.data_directory, self.config.clone(), node, paths)?))
        };
        plan.list_host_nodes(&self.config, self.host_index).into_iter().filter_map(read_position).collect()
    }

    fn read_events(&self, cursor: EventCursor) -> Result<EventBatch> {
        let plan = self.plan.lock().clone();
        let mut reader = self.reader.lock();
        if let Some(reader) = reader.as_ref().filter(|reader| reader.cursor == cursor) {
            return Ok(reader.batch.clone());
        }
        let is_continued = |reader: &EventReader| {
            let (batch_index, time) = (reader.cursor.batch_index + 1, reader.batch.end_time);
            cursor == EventCursor { batch_index, time, ..reader.cursor }
        };
        // A reader stays after a failed read, because a new one would take a missing log for one that is not written yet.
        *reader = reader.take().filter(is_continued);
        let known_nodes: HashSet<_> = reader.iter().flat_map(|reader| reader.tail.iter_nodes()).collect();
        let new_nodes =
            plan.list_host_nodes(&self.config, self.host_index).into_iter().filter(|node| !known_nodes.contains(node));
        // The report is read first, so that a batch of a stopped host never misses a later entry.
        let report = Json(self.report.lock().clone());
        // The host marks the ends of its event logs only once the coordinator has accepted its data.
        let new_nodes = new_nodes.filter(|_| report.0.stored_data.is_none());
        let mut tail = LogTail::open(&self.layout, &self.config, new_nodes, cursor.time)?;
        let time = plan.get_time();
        let now = time.map_or(Nanos::MIN, |time| match &plan.clock_table {
            // The clock has stopped with the nodes, whose logs are complete.
            Some(_) if report.0.state.phase == HostPhase::Stopped && plan.has_ended(&self.config, &self.scenario) => {
                cursor.time.max(time) + SECOND
            }
            Some(table) => table.get_watermark(),
            None => time - LOG_WRITE_DELAY,
        });
        let end_time = now.min(cursor.time.max(0).saturating_add(MAX_BATCH_DURATION)).max(cursor.time);
        let mut entries = Vec::new();
        reader
            .iter_mut()
            .map(|reader| &mut reader.tail)
            .chain([&mut tail])
            .try_for_each(|tail| tail.read_until(end_time))?;
        reader.take().into_iter().for_each(|reader| tail.add_logs(reader.tail));
        let has_later_entries = tail.take_entries(end_time, |node, entry| entries.push((node, entry)));
        let batch = EventBatch {
            plan_version: plan.get_version(),
            report,
            entries,
            flush_positions: self.read_flush_positions(&plan),
            end_time,
            has_later_entries,
            time,
        };
        *reader = Some(EventReader { tail, cursor, batch: batch.clone() });
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use slotsim_clock::ClockTable;
    use slotsim_types::Slot;

    use super::*;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    fn create_service(root: &tempfile::TempDir) -> DataService {
        let scenario = parse_scenario("slots = 1").unwrap();
        let (layout, config) = (Layout::new(root.path()).unwrap(), Arc::new(create_unkeyed_config(&scenario)));
        DataService {
            stores: LocalStores::open(&config, |_| &layout),
            layout,
            config,
            scenario,
            host_index: 0,
            plan: Arc::default(),
            report: Arc::default(),
            reader: Mutex::new(None),
            events_requested_at: Mutex::new(Instant::now()),
        }
    }

    #[test]
    fn starting_host_lists_a_copy_as_unrepaired_unless_it_is_intact() {
        let (root, node) = (tempfile::tempdir().unwrap(), NodeId(0));
        let service = create_service(&root);
        let is_listed = || service.list_unrepaired_nodes(0).unwrap().contains(node);
        service.report.lock().initial_log_ends.insert(node.0, (1, 100));
        assert!(!is_listed());
        std::fs::create_dir_all(service.layout.get_node_directory(&service.config, node)).unwrap();
        slotsim_node::mark_store_replaced(&service.layout.get_node_arguments(&service.config, node)).unwrap();
        assert!(is_listed());
        service.report.lock().state.intact_nodes.insert(node);
        assert!(!is_listed());
    }

    #[test]
    fn rejoining_host_answers_the_audit_only_from_its_first_epoch_or_its_stop_on() {
        let root = tempfile::tempdir().unwrap();
        let service = create_service(&root);
        let (node, after_slot, table) = (NodeId(0), Slot::GENESIS, Arc::new(ClockTable::create().unwrap()));
        for (is_wall_clock, phase, inherited_time_bound, expected) in [
            (false, HostPhase::Starting, None, false),
            (false, HostPhase::Running, Some(5), false),
            (false, HostPhase::Running, None, true),
            (false, HostPhase::Stopped, Some(5), true),
            (true, HostPhase::Starting, None, true),
        ] {
            let clock_table = (!is_wall_clock).then(|| table.clone());
            *service.plan.lock() = Plan { genesis_monotonic_time: Some(0), clock_table, ..Plan::default() };
            service.report.lock().state = HostState { phase, inherited_time_bound, ..HostState::default() };
            let requests = [
                Request::Chain { node, after_slot, limit: 1 },
                Request::Snapshots { validators: Bitmap::default() },
                Request::FailoverChain { node, after_slot },
            ];
            let is_answered = requests.map(|request| service.handle_request(request).is_ok());
            assert_eq!(is_answered, [expected, expected, true], "{phase:?}, bound {inherited_time_bound:?}");
        }
    }
}
