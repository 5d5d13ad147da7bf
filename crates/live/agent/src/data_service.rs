//! The service of one of several hosts. It takes the plan, and serves the events and the stores.

use std::collections::HashSet;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use slotsim_channel::{Mesh, serve_host_requests};
use slotsim_checkpoint::PartStore;
use slotsim_clock::ClockTable;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::host_state::HostPhase;
use slotsim_control::layout::Layout;
use slotsim_control::plan::{Plan, PlanUpdate, merge_joined_hosts};
use slotsim_regeneration::RegenerationClient;
use slotsim_replication::SupervisorHandle;
use slotsim_scenario::Scenario;
use slotsim_supervisor::{GenerationId, Input, ProcessId, StoreVersions};
use slotsim_types::{Config, MILLISECOND, Nanos, ProtocolTime, SECOND};

use crate::audit::{LocalStores, Stores};
use crate::lease::start_lease_renewal;
use crate::messages::{EventBatch, EventCursor, HostReport, HostStatus, JoinRequest, JoinResponse, Json, Request};
use crate::part_transfer::answer_part_request;
use crate::requests::{call_addresses, request_status};
use crate::standbys::Standbys;
use crate::store_survey::answer_survey;
use crate::tail::{LogTail, is_log_damaged};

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

/// A host's service.
pub struct DataService {
    cluster: ClusterSettings,
    layout: Layout,
    config: Arc<Config>,
    scenario: Scenario,
    host_index: usize,
    process_id: ProcessId,
    is_launched: bool,
    was_run_complete: bool,
    pub standbys: Standbys,
    stores: LocalStores,
    parts: Arc<PartStore>,
    /// Set once the host has passed its preflight.
    supervisor: OnceLock<SupervisorHandle>,
    /// Set on the wall clock, where no replay repairs a store that is older than its node's events.
    read_store_versions: OnceLock<Box<dyn Fn() -> StoreVersions + Send + Sync>>,
    plan: Arc<Mutex<Plan>>,
    report: Arc<Mutex<HostReport>>,
    reader: Mutex<Option<EventReader>>,
    /// Where a damaged log has last caused a replay.
    failed_cursor: Mutex<Option<EventCursor>>,
    events_requested_at: Mutex<Instant>,
    /// Set on the wall clock. It has the latest generation for which the agent has fenced its nodes.
    wall_table: OnceLock<Arc<ClockTable>>,
    /// The last request for events that named no later generation than that.
    wall_lease_renewed_at: Mutex<Instant>,
}

/// The position of the one reader of events, and its latest batch in case that response was lost.
struct EventReader {
    tail: LogTail,
    /// The generation in which `tail` was opened.
    generation: GenerationId,
    cursor: EventCursor,
    batch: EventBatch,
}

impl DataService {
    /// Serves host `host_index` until the process ends.
    pub fn start(
        (cluster, listener): (&ClusterSettings, TcpListener),
        (layout, config, scenario): (&Layout, &Arc<Config>, &Scenario),
        (host_index, process_id, is_launched): (usize, ProcessId, bool),
        plan: Arc<Mutex<Plan>>,
        report: Arc<Mutex<HostReport>>,
        mesh: Option<Arc<Mesh>>,
        parts: Arc<PartStore>,
    ) -> Result<Arc<DataService>> {
        let service = Arc::new(DataService {
            was_run_complete: layout.is_run_complete(config, host_index).unwrap_or_default(),
            standbys: Standbys::default(),
            stores: LocalStores::open(config, |_| layout),
            cluster: cluster.clone(),
            layout: layout.clone(),
            config: config.clone(),
            scenario: scenario.clone(),
            reader: Mutex::new(None),
            failed_cursor: Mutex::new(None),
            events_requested_at: Mutex::new(Instant::now()),
            wall_table: OnceLock::new(),
            wall_lease_renewed_at: Mutex::new(Instant::now()),
            supervisor: OnceLock::new(),
            read_store_versions: OnceLock::new(),
            host_index,
            process_id,
            is_launched,
            plan,
            report,
            parts,
        });
        service.stores.set_parallel(service.plan.lock().clock_table.is_some());
        let handler = service.clone();
        if let Some(mesh) = mesh.as_ref().filter(|_| service.plan.lock().clock_table.is_some()) {
            let observed = service.clone();
            start_lease_renewal(
                move || observed.get_last_request_time().elapsed(),
                mesh.clone(),
                config.clone(),
                host_index,
                service.plan.clone(),
            );
        }
        serve_host_requests(listener, cluster.key, host_index, mesh, move |request| handler.handle_request(request));
        Ok(service)
    }

    /// Returns when a coordinator last asked for events, or else when the service started.
    pub fn get_last_request_time(&self) -> Instant {
        *self.events_requested_at.lock()
    }

    pub fn set_wall_table(&self, table: Arc<ClockTable>) {
        self.wall_table.get_or_init(|| table);
    }

    pub fn get_wall_lease_renewal_time(&self) -> Instant {
        *self.wall_lease_renewed_at.lock()
    }

    pub fn set_supervisor(&self, supervisor: SupervisorHandle) {
        self.supervisor.get_or_init(|| supervisor);
    }

    pub fn set_version_reader(&self, read_store_versions: impl Fn() -> StoreVersions + Send + Sync + 'static) {
        self.read_store_versions.get_or_init(|| Box::new(read_store_versions));
    }

    /// Returns whether the agent has taken over its stores, and has recorded the ends of its event logs.
    fn is_admitted(&self) -> bool {
        self.report.lock().state.generation.is_some()
    }

    fn create_status(&self, plan: &Plan) -> HostStatus {
        let generation = plan.log.as_ref().and_then(|log| log.lineage.generations.last());
        HostStatus {
            generation: generation.map(|(generation, _)| (generation.id.number, generation.coordinator)),
            process_id: self.process_id,
            build_id: slotsim_results::get_build_id().ok(),
            plan_version: plan.get_version(),
            is_admitted: plan.is_admitted(),
            is_launched: self.is_launched,
            is_stop_requested: plan.is_stop_requested,
            is_exiting: plan.is_interrupted || plan.is_released,
            was_run_complete: self.was_run_complete,
            host_addresses: plan.host_addresses.clone(),
            genesis_monotonic_time: plan.genesis_monotonic_time.filter(|_| plan.is_admitted()),
            monotonic_time: slotsim_clock::get_monotonic_time(),
        }
    }

    /// Returns whether `update` would make this host exit before its admission, although another host has a later generation
    /// with another coordinator. A coordinator without a clock has had no generation, so it has not been replaced.
    fn is_stale_release(&self, update: &PlanUpdate) -> bool {
        let release = update.plan.as_ref().filter(|plan| plan.is_released && update.genesis_monotonic_time.is_some());
        let Some(plan) = release.filter(|_| !self.plan.lock().is_admitted()) else { return false };
        let statuses = call_addresses(&self.cluster, |mut client| request_status(&mut client));
        let mut generations = statuses.into_iter().filter_map(|status| status.ok()?.generation);
        generations.any(|(number, coordinator)| number > plan.generation.number && coordinator != update.coordinator_id)
    }

    fn handle_request(&self, request: Request) -> Result<Vec<u8>> {
        match request {
            Request::Status { update } => {
                let update = update.filter(|(id, update)| *id == self.process_id && !self.is_stale_release(&update.0));
                let mut plan = self.plan.lock();
                if let Some((_, update)) = update {
                    plan.apply_update(update.0);
                }
                Ok(borsh::to_vec(&Json(self.create_status(&plan)))?)
            }
            Request::Supervisor(request) => {
                Ok(borsh::to_vec(&self.supervisor.get().context("the host is starting")?.answer_request(&request)?)?)
            }
            Request::Events { coordinator_id, from, checker_limit, generation_number } => {
                Ok(borsh::to_vec(&self.serve_events(coordinator_id, from, checker_limit, generation_number)?)?)
            }
            Request::StandbyPoll { standby_id, has_seen_completion } => {
                self.standbys.record_request(standby_id, has_seen_completion);
                let plan = self.plan.lock();
                Ok(borsh::to_vec(&(plan.is_complete && plan.is_admitted()))?)
            }
            Request::Release => {
                self.plan.lock().release_hosts();
                Ok(Vec::new())
            }
            Request::Part(request) => {
                ensure!(request.is_read_only() || self.is_admitted(), "no generation has admitted the host yet");
                let notify_supervisor = |input| _ = self.supervisor.get().map(|it| it.send_input(input));
                Ok(answer_part_request(&self.parts, request, notify_supervisor)?)
            }
            Request::Join(Json(request)) => Ok(borsh::to_vec(&Json(self.answer_join(request)?))?),
            Request::Probe(_) => Ok(Vec::new()),
            request => self.read_stores(request),
        }
    }

    fn answer_join(&self, JoinRequest { build, host, origin }: JoinRequest) -> Result<JoinResponse> {
        if self.is_admitted() {
            if build != slotsim_results::get_build_id()?.to_string() {
                return Ok(Err(format!("host {} has another build of slotsim; copy its binary", self.host_index)));
            } else if self.plan.lock().is_stop_requested {
                return Ok(Err("the run is stopping".into()));
            }
            let is_new = host.as_ref().is_some_and(|host| self.cluster.find_joined_host(host.id).is_none());
            if is_new && origin.is_some_and(|origin| origin.is_superseded(&self.plan.lock())) {
                return Ok(Err("another coordinator has replaced the one that launched this process".into()));
            }
            self.supervisor.get().zip(host).into_iter().for_each(|(it, host)| it.send_input(Input::Join(host)));
        }
        let plan = self.plan.lock();
        let members = plan.iter_members().filter(|_| plan.is_admitted()).collect();
        let mut joined_hosts = self.cluster.list_joined_hosts();
        // The caller may hold the address of a host that only the coordinator has read from the logs, and that the admission needs.
        if !plan.is_admitted() && plan.joined_hosts.starts_with(&joined_hosts) {
            merge_joined_hosts(&mut joined_hosts, &plan.joined_hosts);
        }
        Ok(Ok((joined_hosts, plan.membership.lost_hosts.keys().copied().collect(), members)))
    }

    fn serve_events(
        &self,
        coordinator_id: ProcessId,
        from: EventCursor,
        checker_limit: ProtocolTime,
        generation_number: u64,
    ) -> Result<EventBatch> {
        if self.plan.lock().accepts_coordinator(coordinator_id) {
            *self.events_requested_at.lock() = Instant::now();
            // The coordinator also asks a host that it has left out, such as one whose disk has stalled.
            if self.wall_table.get().is_some_and(|table| table.get_latest_generation() >= generation_number) {
                *self.wall_lease_renewed_at.lock() = Instant::now();
            }
            if self.is_admitted() {
                self.wait_for_slot_end(from.time, checker_limit);
                if self.report.lock().state.replay_time.is_none() {
                    match self.read_events(from) {
                        Err(error) if is_log_damaged(&error) && self.request_log_replay(from) => {}
                        result => return result,
                    }
                }
            }
        }
        let (report, store_versions) = (Json(self.report.lock().clone()), Json(StoreVersions::new()));
        Ok(EventBatch {
            report,
            entries: Vec::new(),
            end_time: from.time,
            has_later_entries: false,
            time: None,
            store_versions,
        })
    }

    /// Asks for a replay, which writes the damaged log at `cursor` again. Returns false if none can help.
    fn request_log_replay(&self, cursor: EventCursor) -> bool {
        let (plan, mut failed_cursor) = (self.plan.lock().clone(), self.failed_cursor.lock());
        // The coordinator opens the logs again after each replay.
        if plan.get_replay().is_some() && self.reader.lock().as_ref().is_some_and(|it| it.generation != plan.generation)
        {
            return true;
        }
        match *failed_cursor {
            _ if !plan.can_replay() => false,
            Some(earlier) if earlier.time >= cursor.time => earlier.reader_id == cursor.reader_id,
            _ => {
                *failed_cursor = Some(cursor);
                self.supervisor.get().inspect(|it| it.send_input(Input::RequestRecovery)).is_some()
            }
        }
    }

    fn read_stores(&self, request: Request) -> Result<Vec<u8>> {
        // The checker would keep the shards as lost that an old copy lacks, although the host may return with its latest data.
        let is_validation = matches!(request, Request::Survey { .. });
        ensure!(is_validation || self.is_admitted(), "no generation has admitted the host yet");
        let stores = self.stores.create_handle();
        let response = match request {
            Request::Chain { node, after_slot, limit, time: None } => {
                borsh::to_vec(&stores.read_chain(node, after_slot, limit.min(MAX_CHAIN_LIMIT)))?
            }
            Request::Chain { node, after_slot, limit, time: Some(time) } => {
                borsh::to_vec(&stores.read_earlier_chain(node, after_slot, limit.min(MAX_CHAIN_LIMIT), time))?
            }
            Request::DamagedNodes => {
                // The wall clock has no regenerator.
                let client = RegenerationClient::connect(self.layout.get_root()).ok();
                borsh::to_vec(&client.map(|client| client.list_damaged_nodes()).transpose()?.unwrap_or_default())?
            }
            Request::Holders { validators, payloads, search, audited_slot } => {
                borsh::to_vec(&stores.audit_holders(&validators, &payloads, search, audited_slot))?
            }
            Request::Survey { nodes, request } => {
                borsh::to_vec(&answer_survey(&self.layout, &self.config, &nodes, &request)?)?
            }
            Request::Snapshots { validators } => borsh::to_vec(&stores.list_snapshots(&validators))?,
            Request::Shards { validators, payload } => borsh::to_vec(&stores.read_shards(&validators, payload))?,
            Request::ReleaseShards { audited_slot } => borsh::to_vec(&stores.release_shards(audited_slot)?)?,
            Request::ReleasedSlot => borsh::to_vec(&stores.get_released_slot())?,
            _ => bail!("only the coordinator accepts a host's failure"),
        };
        // The coordinator repeats a request that fails.
        stores.check_access()?;
        Ok(response)
    }

    /// Lets the protocol clock run to `checker_limit`, and waits for the end of the slot that contains `time`.
    fn wait_for_slot_end(&self, time: ProtocolTime, checker_limit: ProtocolTime) {
        let Some(table) = self.plan.lock().clock_table.clone() else { return };
        let (slot_end, started_at) = (self.config.get_slot_start(self.config.get_slot_at(time) + 1), Instant::now());
        table.set_checker_limit(checker_limit);
        loop {
            if table.get_durable_watermark() >= slot_end.min(checker_limit)
                || started_at.elapsed() >= MAX_RESPONSE_DELAY
            {
                return;
            }
            sleep(MIN_POLL_INTERVAL.max(started_at.elapsed() / 2));
        }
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
        let generation = reader.as_ref().map_or(plan.generation, |reader| reader.generation);
        let known_nodes: HashSet<_> = reader.iter().flat_map(|reader| reader.tail.iter_nodes()).collect();
        let new_nodes =
            plan.list_host_nodes(&self.config, self.host_index).into_iter().filter(|node| !known_nodes.contains(node));
        // The report is read first, so that a batch of a stopped host never misses a later entry.
        let report = Json(self.report.lock().clone());
        let mut tail = LogTail::open(&self.layout, &self.config, new_nodes, cursor.time, plan.get_replay_start())?;
        let time = plan.get_time();
        let now = time.map_or(ProtocolTime::MIN, |time| match &plan.clock_table {
            // The clock has stopped with the nodes, whose logs are complete.
            Some(_) if report.0.state.phase == HostPhase::Stopped && plan.has_ended(&self.config, &self.scenario) => {
                cursor.time.max(time) + SECOND
            }
            Some(table) => table.get_durable_watermark(),
            None => time - LOG_WRITE_DELAY,
        });
        let end_time = now.min(cursor.time.max(ProtocolTime::ZERO).saturating_add(MAX_BATCH_DURATION)).max(cursor.time);
        let mut entries = Vec::new();
        reader.iter_mut().map(|reader| &mut reader.tail).chain([&mut tail]).try_for_each(|tail| {
            tail.clock_table.clone_from(&plan.clock_table);
            tail.replayable_after = plan.get_earliest_replay_time().filter(|_| generation == plan.generation);
            tail.read_until(end_time)
        })?;
        reader.take().into_iter().for_each(|reader| tail.add_logs(reader.tail));
        let has_later_entries = tail.take_entries(end_time, |node, entry| entries.push((node, entry)));
        // They are read after the entries, so that they include every flush which those show.
        let store_versions = Json(self.read_store_versions.get().map(|read| read()).unwrap_or_default());
        let batch = EventBatch { report, entries, end_time, has_later_entries, time, store_versions };
        *reader = Some(EventReader { tail, generation, cursor, batch: batch.clone() });
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {

    use slotsim_types::{Bitmap, NodeId, Slot};

    use super::*;
    use crate::store_survey::SurveyRequest;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    fn create_service(root: &tempfile::TempDir) -> DataService {
        let scenario = parse_scenario("slots = 1").unwrap();
        let (layout, config) = (Layout::new(root.path()).unwrap(), Arc::new(create_unkeyed_config(&scenario)));
        DataService {
            was_run_complete: false,
            standbys: Standbys::default(),
            stores: LocalStores::open(&config, |_| &layout),
            cluster: ClusterSettings::new(
                slotsim_channel::ServiceKey::generate().unwrap(),
                ([0; 4], 0).into(),
                Vec::new(),
            ),
            parts: PartStore::new(root.path(), Default::default()).into(),
            layout,
            config,
            scenario,
            host_index: 0,
            process_id: 7,
            is_launched: false,
            supervisor: OnceLock::new(),
            read_store_versions: OnceLock::new(),
            plan: Arc::default(),
            report: Arc::default(),
            reader: Mutex::new(None),
            failed_cursor: Mutex::new(None),
            events_requested_at: Mutex::new(Instant::now()),
            wall_table: OnceLock::new(),
            wall_lease_renewed_at: Mutex::new(Instant::now()),
        }
    }

    #[test]
    fn waiting_host_is_not_released_by_a_coordinator_that_its_peers_have_replaced() {
        let root = tempfile::tempdir().unwrap();
        // Coordinator 9 sends the plan of its generation 1. Without a clock it has had no generation.
        for (peer_generation, has_clock, expected) in
            [(Some((2, 8)), true, false), (Some((2, 9)), true, true), (None, true, true), (Some((2, 8)), false, true)]
        {
            let (mut service, listener) = (create_service(&root), TcpListener::bind("127.0.0.1:0").unwrap());
            let (key, address) = (service.cluster.key, listener.local_addr().unwrap());
            service.cluster = ClusterSettings::new(key, address, vec![address; 2]);
            let status = HostStatus { generation: peer_generation, ..service.create_status(&Plan::default()) };
            slotsim_channel::serve_requests(listener, key, None, move |_: Request| {
                Ok(borsh::to_vec(&Json(status.clone()))?)
            });

            let mut plan = Plan { coordinator_id: 9, generation: GenerationId { number: 1, id: 0 }, ..Plan::default() };
            plan.release_hosts();
            let genesis_monotonic_time = has_clock.then(slotsim_clock::get_monotonic_time);
            let update = Box::new(Json(PlanUpdate { coordinator_id: 9, plan: Some(plan), genesis_monotonic_time }));
            service.handle_request(Request::Status { update: Some((service.process_id, update)) }).unwrap();
            assert_eq!(service.plan.lock().is_released, expected, "{peer_generation:?}, {has_clock}");
        }
    }

    #[test]
    fn service_refuses_a_request_for_another_host() {
        let (root, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let DataService { cluster, layout, config, scenario, plan, report, parts, .. } = create_service(&root);
        let address = listener.local_addr().unwrap();
        let (cluster, run) =
            (ClusterSettings::new(cluster.key, address, vec![address; 2]), (&layout, &config, &scenario));
        DataService::start((&cluster, listener), run, (1, 7, false), plan, report, None, parts).unwrap();
        let is_answered = |mut client| request_status(&mut client).is_ok();
        assert_eq!(crate::requests::call_hosts(&cluster, is_answered), [false, true]);
        assert_eq!(call_addresses(&cluster, is_answered), [true, true]);
    }

    #[test]
    fn waiting_host_tells_a_joining_one_the_hosts_of_the_plan() {
        let root = tempfile::tempdir().unwrap();
        let (service, address) = (create_service(&root), ([127, 0, 0, 2], 1).into());
        let expected = vec![slotsim_supervisor::JoinedHost { id: 1, name: "b".into(), address }];
        service.plan.lock().joined_hosts.clone_from(&expected);
        let response = service.answer_join(JoinRequest { build: String::new(), host: None, origin: None });
        assert_eq!(response.unwrap().unwrap().0, expected);
    }

    #[test]
    fn request_of_a_generation_that_the_host_lacks_does_not_renew_the_wall_lease() {
        let root = tempfile::tempdir().unwrap();
        let (service, table) = (create_service(&root), Arc::new(ClockTable::create().unwrap()));
        table.raise_latest_generation(2);
        service.set_wall_table(table);
        let from = EventCursor { reader_id: [0; 8], batch_index: 0, time: ProtocolTime::ZERO };
        for (generation_number, expected) in [(2, true), (3, false)] {
            let previous_time = Instant::now() - Duration::from_secs(1);
            *service.wall_lease_renewed_at.lock() = previous_time;
            let request = Request::Events { coordinator_id: 0, from, checker_limit: from.time, generation_number };
            service.handle_request(request).unwrap();
            assert_eq!(service.get_wall_lease_renewal_time() > previous_time, expected, "{generation_number}");
        }
    }

    #[test]
    fn batch_of_events_has_the_versions_of_the_stores() {
        let root = tempfile::tempdir().unwrap();
        let (service, expected) = (create_service(&root), StoreVersions::from([(NodeId(0), Default::default())]));
        let versions = expected.clone();
        service.set_version_reader(move || versions.clone());
        let cursor = EventCursor { reader_id: [0; 8], batch_index: 0, time: ProtocolTime::ZERO };
        assert_eq!(service.read_events(cursor).unwrap().store_versions.0, expected);
    }

    #[test]
    fn host_answers_the_audit_only_after_its_admission() {
        let root = tempfile::tempdir().unwrap();
        let (service, node, after_slot) = (create_service(&root), NodeId(0), Slot::GENESIS);
        for generation in [None, Some(Default::default())] {
            service.report.lock().state.generation = generation;
            let requests = [
                Request::Chain { node, after_slot, limit: 1, time: None },
                Request::Snapshots { validators: Bitmap::default() },
                Request::Survey { nodes: Bitmap::default(), request: SurveyRequest::ListBlocks { after_slot } },
            ];
            let is_answered = requests.map(|request| service.handle_request(request).is_ok());
            assert_eq!(is_answered, [generation.is_some(), generation.is_some(), true]);
        }
    }
}
