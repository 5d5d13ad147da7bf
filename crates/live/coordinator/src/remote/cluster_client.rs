//! The coordinator's view of the hosts, and its access to their stores.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::BorshDeserialize;
use parking_lot::{Condvar, Mutex};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use slotsim_agent::audit::{ShardHolders, ShardSearch, Stores};
use slotsim_agent::messages::{HostReport, Request};
use slotsim_channel::Client;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::{Bundle, ClusterSettings};
use slotsim_control::host_state::ClockFigures;
use slotsim_control::plan::{Plan, PlanVersion};
use slotsim_control::stopwatch::ProcessStopwatch;
use slotsim_supervisor::{JoinedHost, ProcessId};
use slotsim_types::{Bitmap, ChainSegment, Config, Fragment, MonotonicTime, NodeId, PayloadId, ProtocolTime, Slot};

use super::request_timer::{RequestTimer, get_recovery_progress};
use crate::shared_plan::SharedPlan;

/// More than a small run has hosts at its start, because others may join.
const MIN_PARALLEL_REQUEST_COUNT: usize = 8;
const MAX_PARALLEL_REQUEST_COUNT: usize = 128;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A process that ends with the others at Ctrl-C, or is about to start, refuses connections for less than this.
const MIN_REFUSAL_DURATION: Duration = Duration::from_secs(2);

/// Starts a thread for the host with an index.
type HostTask = Box<dyn Fn(usize) + Send>;

#[derive(Clone, Copy)]
pub struct HostClock {
    pub process_id: ProcessId,
    pub figures: ClockFigures,
    /// The start of slot 0 that the process has, on the coordinator's clock.
    pub genesis: Option<MonotonicTime>,
}

/// What the coordinator last learned from a host.
#[derive(Clone, Default)]
pub struct HostContact {
    pub report: HostReport,
    /// `None` until the clock of a process of the host has been measured.
    pub clock: Option<HostClock>,
    /// When the host last answered, or else when the coordinator started. Times leave out stops of the coordinator.
    pub answered_at: Duration,
    pub answer_count: u64,
    pub plan_version: PlanVersion,

    /// When the latest request failed, and why.
    pub failure: Option<(Duration, String)>,
    /// Whether nothing listened on the host's port at that failure.
    was_refused: bool,
    /// The error with which the host said that it exits.
    pub exit_cause: Option<String>,
    /// A request that may be large has failed since the last probe of the path to the host.
    pub is_probe_due: bool,
    /// Whether the host was lost when its events were last passed to the checker.
    was_lost_at_check: bool,
}

impl HostContact {
    pub fn record_answer(&mut self, now: Duration) {
        (self.answered_at, self.answer_count) = (now, self.answer_count + 1);
    }

    pub fn record_failure(&mut self, now: Duration, error: &anyhow::Error) {
        self.failure = Some((now, format!("{error:#}")));
        self.was_refused =
            error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::ConnectionRefused);
    }

    /// Returns whether the machine of the host runs, and its process has ended.
    pub fn is_refusing_connections(&self) -> bool {
        self.was_refused
            && self.failure.as_ref().is_some_and(|(failed_at, _)| *failed_at > self.answered_at + MIN_REFUSAL_DURATION)
    }

    pub fn has_failed_last(&self) -> bool {
        self.failure.as_ref().is_some_and(|(failed_at, _)| *failed_at > self.answered_at)
    }
}

pub struct ClusterClient {
    pub cluster: ClusterSettings,
    /// The user may move the file or change its mode during the run.
    bundle: OnceLock<Mutex<Bundle>>,
    /// Gives the times of [`HostContact`].
    pub stopwatch: ProcessStopwatch,
    config: Arc<Config>,
    pub plan: Arc<SharedPlan>,
    /// How far the protocol clock may run. It goes to the hosts with each request for events.
    checker_limit: Mutex<ProtocolTime>,
    limit_change: Condvar,
    /// Each host's contact and the client of its stores.
    hosts: boxcar::Vec<(Mutex<HostContact>, Mutex<Client>)>,
    /// Locked while a host is added.
    host_tasks: Mutex<Vec<HostTask>>,
    pool: ThreadPool,
    is_interrupted: Arc<AtomicBool>,
    has_failed: AtomicBool,
    /// Set once a read of a store was given up, although the host may still have the data.
    has_abandoned_read: AtomicBool,
    /// The hosts that a request to a store did not reach since [`Stores::take_unread_nodes`].
    unread_hosts: Mutex<BTreeSet<usize>>,
    is_final_audit: AtomicBool,
    /// Describes the first request that has failed for the host timeout on a host that answers polls.
    request_timeout: OnceLock<String>,
    is_closed: AtomicBool,
}

impl ClusterClient {
    pub fn new(
        cluster: ClusterSettings,
        plan: Arc<SharedPlan>,
        config: &Arc<Config>,
        is_interrupted: Arc<AtomicBool>,
    ) -> Result<Arc<ClusterClient>> {
        let client = Arc::new(ClusterClient {
            bundle: OnceLock::new(),
            hosts: boxcar::Vec::new(),
            host_tasks: Mutex::default(),
            pool: ThreadPoolBuilder::new()
                .num_threads(
                    plan.get_copy()
                        .iter_remaining_hosts()
                        .count()
                        .clamp(MIN_PARALLEL_REQUEST_COUNT, MAX_PARALLEL_REQUEST_COUNT),
                )
                .build()?,
            config: config.clone(),
            plan,
            checker_limit: Mutex::new(ProtocolTime::ZERO),
            limit_change: Condvar::new(),
            stopwatch: ProcessStopwatch::start(),
            has_failed: AtomicBool::new(false),
            is_interrupted,
            has_abandoned_read: AtomicBool::new(false),
            unread_hosts: Mutex::default(),
            is_final_audit: AtomicBool::new(false),
            request_timeout: OnceLock::new(),
            is_closed: AtomicBool::new(false),
            cluster,
        });
        client.add_hosts(&client.get_plan().joined_hosts);
        Ok(client)
    }

    /// Call it before the hosts are launched.
    pub fn read_bundle(&self) -> Result<()> {
        let bundle = Bundle::read_file(&self.plan.layout.get_bundle_path())?;
        self.bundle.get_or_init(|| bundle.into());
        Ok(())
    }

    pub fn lock_bundle(&self) -> parking_lot::MutexGuard<'_, Bundle> {
        self.bundle.get().expect("the coordinator has read the bundle").lock()
    }

    /// Call it before the plan has the hosts.
    pub fn add_hosts(&self, joined_hosts: &[JoinedHost]) {
        let tasks = self.host_tasks.lock();
        self.cluster.learn_hosts(joined_hosts);
        for index in self.get_host_count()..self.cluster.list_host_addresses().len() {
            let contact = HostContact { answered_at: self.stopwatch.read_time(), ..HostContact::default() };
            self.hosts.push((contact.into(), self.cluster.create_client(index).into()));
            tasks.iter().for_each(|start_task| start_task(index));
        }
    }

    /// Runs `task` on a thread for each host, including those that join later.
    pub fn spawn_for_each_host(self: &Arc<Self>, task: impl Fn(&ClusterClient, usize) + Clone + Send + 'static) {
        let (client, mut tasks) = (Arc::downgrade(self), self.host_tasks.lock());
        let start_task = move |index| {
            let (client, task) = (client.upgrade(), task.clone());
            std::thread::spawn(move || client.map(|client| task(&client, index)));
        };
        (0..self.get_host_count()).for_each(&start_task);
        tasks.push(Box::new(start_task));
    }

    pub fn get_host_count(&self) -> usize {
        self.hosts.count()
    }

    pub fn get_contact(&self, host_index: usize) -> parking_lot::MutexGuard<'_, HostContact> {
        self.hosts[host_index].0.lock()
    }

    pub fn get_plan(&self) -> Arc<Plan> {
        self.plan.get_copy()
    }

    pub fn get_node_host(&self, node: NodeId) -> usize {
        let (plan, index) = (self.get_plan(), node.as_usize());
        plan.log.as_ref().map_or_else(|| plan.list_node_hosts(&self.config)[index], |log| log.lineage.node_hosts[index])
    }

    /// Returns the earliest start of slot 0 that any of `members` has. They have just answered, so the wait is short.
    pub fn find_running_genesis(&self, members: &BTreeMap<usize, ProcessId>) -> Option<MonotonicTime> {
        let get_clock = |(&index, &id)| self.get_contact(index).clock.filter(|clock| clock.process_id == id);
        let deadline = self.stopwatch.read_time() + self.get_plan().failover_timeout;
        while members.iter().any(|member| get_clock(member).is_none()) && self.stopwatch.read_time() < deadline {
            sleep(RETRY_INTERVAL);
        }
        members.iter().filter_map(|member| get_clock(member)?.genesis).min()
    }

    pub fn get_checker_limit(&self) -> ProtocolTime {
        *self.checker_limit.lock()
    }

    pub fn set_checker_limit(&self, limit: ProtocolTime) {
        *self.checker_limit.lock() = limit;
        self.limit_change.notify_all();
    }

    pub fn wait_for_other_limit(&self, known_limit: ProtocolTime, deadline: Instant) {
        self.limit_change.wait_while_until(&mut self.checker_limit.lock(), |limit| *limit == known_limit, deadline);
    }

    pub fn has_timed_out(&self, host_index: usize) -> bool {
        let (timeout, contact) = (self.get_plan().host_timeout, self.get_contact(host_index));
        contact.failure.as_ref().is_some_and(|(failed_at, _)| *failed_at > contact.answered_at + timeout)
    }

    /// Records a failed attempt of a request that the caller repeats, and stops the run once `timer` reaches the host timeout.
    /// `action` completes "has failed to".
    pub fn record_request_failure(
        &self,
        host_index: usize,
        timer: &mut RequestTimer,
        action: &str,
        error: &anyhow::Error,
    ) {
        self.get_contact(host_index).is_probe_due = true;
        let plan = self.get_plan();
        let get_progress = |index| get_recovery_progress(&self.get_contact(index).report.state);
        let progress = plan.iter_remaining_hosts().map(get_progress).collect();
        let duration = timer.record_failure(&self.get_contact(host_index), progress, self.stopwatch.read_time());
        if duration >= plan.host_timeout && !self.is_lost(host_index) {
            let (name, timeout) = (plan.get_host_name(host_index), plan.host_timeout);
            let cause =
                format!("{name} answers polls, but has failed to {action} for --host-timeout ({timeout:?}): {error:#}");
            _ = self.request_timeout.set(cause);
        }
    }

    /// Has the path to every host probed, after a failure that names none.
    pub fn request_probes(&self) {
        (0..self.get_host_count()).for_each(|index| self.get_contact(index).is_probe_due = true);
    }

    pub fn get_request_timeout(&self) -> Option<&str> {
        self.request_timeout.get().map(String::as_str)
    }

    /// Returns whether the host's nodes have moved to the other hosts.
    pub fn is_excluded(&self, host_index: usize) -> bool {
        self.get_plan().membership.lost_hosts.contains_key(&host_index)
    }

    /// Returns whether the check continues without the host.
    pub fn is_lost(&self, host_index: usize) -> bool {
        self.is_excluded(host_index)
            || self.get_plan().is_spare(host_index)
            || (self.get_plan().clock == ClockMode::Wall && self.has_timed_out(host_index))
    }

    /// Like [`ClusterClient::is_lost`], for the caller that tells the checker of the loss.
    pub fn sample_loss(&self, host_index: usize) -> bool {
        let is_lost = self.is_lost(host_index);
        self.get_contact(host_index).was_lost_at_check = is_lost;
        is_lost
    }

    /// Returns whether the run must stop for hosts that do not answer, which is no loss of their disks. On the wall clock
    /// that takes all of them. On the protocol clock the supervisor decides until the last slot, and then one is enough.
    /// One request that has timed out is enough on either clock.
    pub fn is_unreachable(&self) -> bool {
        let plan = self.get_plan();
        let is_decisive = match plan.clock {
            ClockMode::Wall => plan.iter_remaining_hosts().all(|index| self.get_contact(index).has_failed_last()),
            _ => plan.is_stop_requested,
        };
        self.get_request_timeout().is_some()
            || (is_decisive && plan.iter_remaining_hosts().any(|index| self.has_timed_out(index)))
    }

    /// Returns the cause for which the run must stop, if [`ClusterClient::is_unreachable`].
    pub fn describe_timeout(&self) -> Option<String> {
        if let Some(cause) = self.get_request_timeout() {
            return Some(cause.into());
        }
        let plan = self.get_plan();
        let index =
            plan.iter_remaining_hosts().find(|&index| self.has_timed_out(index)).filter(|_| self.is_unreachable())?;
        Some(format!("{} has not answered within --host-timeout ({:?})", plan.get_host_name(index), plan.host_timeout))
    }

    /// Returns a message for each host that has reported a failure since the previous call.
    pub fn take_host_failures(&self) -> Vec<String> {
        let plan = self.get_plan();
        let take_failure = |index| {
            let cause = self.get_contact(index).exit_cause.take()?;
            Some(format!("{} runs no nodes: {cause}", plan.get_host_name(index)))
        };
        plan.iter_remaining_hosts().filter_map(take_failure).collect()
    }

    /// Ends the waits for hosts that do not answer, as an interruption does.
    pub fn abandon_waits(&self) {
        self.has_failed.store(true, Ordering::Relaxed);
    }

    /// Returns whether the check must end instead of waiting for a host or continuing without it.
    pub fn is_abandoned(&self) -> bool {
        let serves_data =
            |contact: &HostContact| !contact.has_failed_last() && contact.report.state.generation.is_some();
        let is_awaited = |index| !self.is_lost(index) && !serves_data(&self.get_contact(index));
        self.is_unreachable() || (self.is_interrupted() && (0..self.get_host_count()).any(is_awaited))
    }

    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted.load(Ordering::Relaxed) || self.has_failed.load(Ordering::Relaxed)
    }

    /// Ends the threads that poll the hosts, and every wait for a host.
    pub fn close_connections(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    /// Repeats `request` until the host answers or is lost, or the run stops. Counting the shards of a host that is only
    /// cut off or restarting as absent would report a violation that did not happen.
    fn request_from_store<T: BorshDeserialize>(&self, host_index: usize, request: &Request) -> Option<T> {
        let mut timer = RequestTimer::default();
        while !self.is_lost(host_index) && !self.is_closed() {
            let mut client = self.hosts[host_index].1.lock();
            if self.is_abandoned() {
                break;
            }
            match client.send_request(request) {
                Ok(response) => return Some(response),
                Err(_) if self.is_interrupted() => break,
                // The supervisor limits the wait for an admission.
                Err(_) if self.get_contact(host_index).report.state.generation.is_none() => {}
                Err(error) => self.record_request_failure(host_index, &mut timer, "serve its stores", &error),
            }
            drop(client);
            sleep(RETRY_INTERVAL);
        }
        self.unread_hosts.lock().insert(host_index);
        let is_unrecorded =
            self.is_final_audit.load(Ordering::Relaxed) && !self.get_contact(host_index).was_lost_at_check;
        let is_abandoned = is_unrecorded || !self.is_lost(host_index) || self.is_unreachable();
        self.has_abandoned_read.fetch_or(is_abandoned, Ordering::Relaxed);
        None
    }

    /// Sends each host a request for its share of `validators`, all at once.
    fn request_from_owners<T: BorshDeserialize + Send>(
        &self,
        validators: &Bitmap,
        create_request: impl Fn(Bitmap) -> Request + Sync,
    ) -> Vec<T> {
        let mut shares = BTreeMap::<_, Bitmap>::new();
        for validator in validators.iter() {
            shares.entry(self.get_node_host(validator)).or_default().insert(validator);
        }
        self.pool.install(|| {
            let shares = Vec::from_iter(shares).into_par_iter().with_max_len(1);
            shares.filter_map(|(index, share)| self.request_from_store(index, &create_request(share))).collect()
        })
    }
}

impl Stores for ClusterClient {
    fn read_chain(&self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        self.request_from_store(self.get_node_host(node), &Request::Chain { node, after_slot, limit, time: None })?
    }

    fn read_earlier_chain(
        &self,
        node: NodeId,
        after_slot: Slot,
        limit: u32,
        time: ProtocolTime,
    ) -> Option<ChainSegment> {
        self.request_from_store(
            self.get_node_host(node),
            &Request::Chain { node, after_slot, limit, time: Some(time) },
        )?
    }

    fn list_damaged_nodes(&self) -> Vec<(u32, Bitmap)> {
        let nodes = (0..self.config.get_node_count() as u32).map(NodeId).collect();
        let lists = self.request_from_owners::<Bitmap>(&nodes, |_| Request::DamagedNodes);
        lists.into_iter().filter_map(|nodes| Some((self.get_node_host(nodes.iter().min()?) as u32, nodes))).collect()
    }

    fn list_holders(&self, validators: &Bitmap, payloads: &[PayloadId], search: ShardSearch) -> Vec<Bitmap> {
        self.audit_holders(validators, payloads, search, Slot::GENESIS).into_iter().map(|it| it.holders).collect()
    }

    fn audit_holders(
        &self,
        validators: &Bitmap,
        payloads: &[PayloadId],
        search: ShardSearch,
        audited_slot: Slot,
    ) -> Vec<ShardHolders> {
        let mut totals = vec![ShardHolders::default(); payloads.len()];
        let create_request =
            |validators| Request::Holders { validators, payloads: payloads.to_vec(), search, audited_slot };
        for shares in self.request_from_owners::<Vec<ShardHolders>>(validators, create_request) {
            for (total, share) in totals.iter_mut().zip(shares) {
                total.holders.union_with(&share.holders);
                total.fileless.union_with(&share.fileless);
                total.lost.union_with(&share.lost);
            }
        }
        totals
    }

    fn read_shards(&self, validators: &Bitmap, payload: PayloadId) -> Vec<(NodeId, Fragment)> {
        self.request_from_owners::<Vec<_>>(validators, |validators| Request::Shards { validators, payload }).concat()
    }

    fn list_snapshots(&self, validators: &Bitmap) -> Vec<PayloadId> {
        self.request_from_owners::<Vec<_>>(validators, |validators| Request::Snapshots { validators }).concat()
    }

    fn take_unread_nodes(&self) -> Bitmap {
        let (hosts, plan) = (std::mem::take(&mut *self.unread_hosts.lock()), self.get_plan());
        hosts.into_iter().flat_map(|host_index| plan.list_host_nodes(&self.config, host_index)).collect()
    }

    fn release_shards(&self, audited_slot: Slot) -> io::Result<()> {
        let release = |index| _ = self.request_from_store::<()>(index, &Request::ReleaseShards { audited_slot });
        self.pool.install(|| (0..self.get_host_count()).into_par_iter().for_each(release));
        Ok(())
    }

    fn get_released_slot(&self) -> Slot {
        let request_slot = |index| self.request_from_store::<Slot>(index, &Request::ReleasedSlot);
        self.pool
            .install(|| (0..self.get_host_count()).into_par_iter().filter_map(request_slot).max())
            .unwrap_or_default()
    }

    fn forget_failed_reads(&self) {
        self.unread_hosts.lock().clear();
        self.has_abandoned_read.store(false, Ordering::Relaxed);
    }

    fn start_final_audit(&self) {
        self.is_final_audit.store(true, Ordering::Relaxed);
    }

    fn set_parallel(&self, _is_parallel: bool) {}

    fn check_access(&self) -> io::Result<()> {
        match self.has_abandoned_read.load(Ordering::Relaxed) {
            true => Err(io::Error::other(
                self.get_request_timeout().unwrap_or("the audit was waiting for a host that does not answer"),
            )),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use slotsim_channel::{ServiceKey, serve_requests};

    use super::*;

    /// Returns a client of two hosts that fail every request.
    fn create_cluster_client_with_timeout(
        clock: ClockMode,
        host_timeout: Duration,
        is_interrupted: bool,
    ) -> Arc<ClusterClient> {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        serve_requests(listener, key, None, |_: Request| anyhow::bail!("the host is exiting"));
        let cluster = ClusterSettings::new(key, address, vec![address; 2]);
        let plan = Plan { clock, hosts: vec![String::new(); 2], host_timeout, ..Plan::default() };
        let config = Arc::new(slotsim_control::setup::create_unkeyed_config(
            &slotsim_control::setup::parse_scenario("slots = 1").unwrap(),
        ));
        ClusterClient::new(cluster, SharedPlan::new(Default::default(), plan), &config, Arc::new(is_interrupted.into()))
            .unwrap()
    }

    /// Each host was last polled the given seconds after its last answer.
    fn create_cluster_client(silent_seconds: [u64; 2], is_interrupted: bool) -> Arc<ClusterClient> {
        let cluster_client =
            create_cluster_client_with_timeout(ClockMode::Wall, Duration::from_secs(10), is_interrupted);
        for (index, seconds) in silent_seconds.into_iter().enumerate() {
            let mut contact = cluster_client.get_contact(index);
            contact.failure = Some((contact.answered_at + Duration::from_secs(seconds), String::new()));
        }
        cluster_client
    }

    /// Runs `send_requests` while both hosts answer a poll each millisecond. It must stop the run, whose cause is returned.
    fn wait_for_request_timeout(clock: ClockMode, send_requests: impl FnOnce(&ClusterClient) + Send) -> String {
        let cluster_client = create_cluster_client_with_timeout(clock, Duration::from_millis(50), false);
        (0..2).for_each(|index| cluster_client.get_contact(index).report.state.generation = Some(Default::default()));
        std::thread::scope(|scope| {
            scope.spawn(|| send_requests(&cluster_client));
            let deadline = Instant::now() + Duration::from_secs(30);
            while !cluster_client.is_unreachable() && Instant::now() < deadline {
                (0..2)
                    .for_each(|it| cluster_client.get_contact(it).record_answer(cluster_client.stopwatch.read_time()));
                sleep(Duration::from_millis(1));
            }
            cluster_client.close_connections();
        });
        cluster_client.describe_timeout().expect("the request is repeated without a timeout")
    }

    #[test]
    fn read_that_keeps_failing_on_a_host_that_answers_polls_stops_the_run() {
        let expected =
            "answers polls, but has failed to serve its stores for --host-timeout (50ms): the host is exiting";
        for clock in [ClockMode::Fast, ClockMode::Wall] {
            let cause = wait_for_request_timeout(clock, |cluster_client| {
                assert!(cluster_client.read_chain(NodeId(0), Slot(0), 1).is_none());
                let error = cluster_client.check_access().unwrap_err().to_string();
                assert!(error.ends_with(expected), "{error}");
            });
            assert!(cause.starts_with("host 0") && cause.ends_with(expected), "{cause}");
        }
    }

    #[test]
    fn plan_that_never_reaches_a_host_that_answers_polls_stops_the_run() {
        let cause =
            wait_for_request_timeout(ClockMode::Fast, |client| crate::remote::plan_sender::send_plans(client, 1, 1));
        assert!(cause.starts_with("host 1") && cause.contains("has failed to receive the plan"), "{cause}");
    }

    #[test]
    fn check_does_not_wait_for_a_host_that_answers_and_will_not_be_admitted() {
        for (generation, expected) in [(Some(Default::default()), false), (None, true)] {
            let cluster_client = create_cluster_client([0, 0], false);
            (0..2).for_each(|index| cluster_client.get_contact(index).report.state.generation = generation);
            assert!(!cluster_client.is_abandoned());
            cluster_client.abandon_waits();
            assert_eq!(cluster_client.is_abandoned(), expected);
        }
    }

    #[test]
    fn final_audit_abandons_the_read_of_a_host_that_was_lost_after_the_last_slot() {
        for is_recorded in [false, true] {
            let cluster_client = create_cluster_client([11, 0], false);
            assert!(!is_recorded || cluster_client.sample_loss(0));
            cluster_client.start_final_audit();
            assert!(cluster_client.read_chain(NodeId(0), Slot(0), 1).is_none());
            assert_eq!(cluster_client.check_access().is_ok(), is_recorded);
        }
    }

    #[test]
    fn unanswered_read_counts_as_absent_data_only_for_a_lost_host_beside_running_ones() {
        for (silent_seconds, is_interrupted, is_recorded) in
            [([11, 0], false, true), ([11, 0], true, true), ([11, 9], false, false), ([1, 0], true, false)]
        {
            let cluster_client = create_cluster_client(silent_seconds, is_interrupted);
            assert!(cluster_client.read_chain(NodeId(0), Slot(0), 1).is_none());
            assert_eq!(cluster_client.check_access().is_ok(), is_recorded, "{silent_seconds:?}, {is_interrupted}");
        }
    }
}
