//! Checks the age of a host's directory on the wall clock, which has no epoch at which the coordinator could.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_channel::Client;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::plan::{HostPhase, HostState};
use slotsim_control::stored_data::{HostData, NodeData};
use slotsim_store::StorePosition;
use slotsim_types::{Bitmap, Nanos, NodeId};

use crate::flush_history::StorePositions;
use crate::messages::Request;

/// A report is no longer current once the host has neither reported nor refused a connection for this long, because another process may have run.
const MAX_UNOBSERVED_DURATION: Duration = Duration::from_secs(2);

/// The flush position of a complete store, with the process and the time of its report.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct ReportedFlush {
    process_id: u64,
    time: Nanos,
    position: StorePosition,
}

/// What one report of a host shows of its stores. The default confirms no store.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ObservedStores {
    process_id: u64,
    time: Nanos,
    /// The flush positions of the stores that lacked no data.
    positions: StorePositions,
    /// False if a later process of the host may have run. `positions` are lower bounds in either case.
    is_current: bool,
    /// By node index: the last flush in the host's earlier reports. It can make a store outdated, but never current.
    earlier_flushes: BTreeMap<u32, ReportedFlush>,
}

impl ObservedStores {
    pub fn new(state: &HostState, mut positions: StorePositions) -> ObservedStores {
        // A starting host may not have listed its copies as unrepaired yet.
        let is_complete = |node| {
            state.intact_nodes.contains(&node)
                || (state.phase != HostPhase::Starting && !state.unrepaired_nodes.contains(&node))
        };
        positions.retain(|&node, _| is_complete(NodeId(node)));
        ObservedStores {
            process_id: state.process_id,
            time: state.time,
            positions,
            is_current: true,
            ..Self::default()
        }
    }

    fn get_reported_flush(&self, node_index: u32) -> Option<ReportedFlush> {
        let position = *self.positions.get(&node_index)?;
        Some(ReportedFlush { process_id: self.process_id, time: self.time, position })
    }

    /// Returns the nodes in `data` whose stores have every flush of the reporting process. `stored_state` is from the directory of `data`.
    pub fn list_current_nodes(&self, data: &HostData, stored_state: &HostState) -> Bitmap {
        // Nodes can flush after the last report, so `stored_state` must show that the reporting process has stopped them.
        let is_recent =
            self.is_current && (stored_state.phase, stored_state.process_id) == (HostPhase::Stopped, self.process_id);
        let is_current = |data: &&NodeData| {
            is_recent && self.positions.get(&data.node.0).is_some_and(|&flush| data.store_log_end >= Some(flush))
        };
        data.nodes.iter().filter(is_current).map(|data| data.node).collect()
    }

    /// Returns the nodes in `data` whose stores lack a reported flush. `process_ids` have run in the directory of `data`, and
    /// are empty if their file is unreadable.
    pub fn list_outdated_nodes(&self, data: &HostData, process_ids: &[u64]) -> Bitmap {
        let is_other_directory = |process_id| !process_ids.is_empty() && !process_ids.contains(&process_id);
        // The reporting process has compared its own directory with `earlier_flushes`, and may have repaired it since.
        let get_flush = |NodeId(index)| {
            let earlier_flush = self.earlier_flushes.get(&index).filter(|_| is_other_directory(self.process_id));
            self.get_reported_flush(index).or(earlier_flush.copied())
        };
        let is_outdated = |data: &&NodeData| match get_flush(data.node) {
            None => false,
            // A store that started empty in the reporting directory can have a lower position.
            Some(flush) if is_other_directory(flush.process_id) => {
                !(data.flush_position..=data.store_log_end).contains(&Some(flush.position))
            }
            // A disk fault after the report can have reset the position.
            Some(ReportedFlush { position, time, .. }) => {
                data.store_log_end < Some(position) && data.disk_loss_slot.is_none() && data.signed_at <= time
            }
        };
        data.nodes.iter().filter(is_outdated).map(|data| data.node).collect()
    }
}

/// The coordinator's latest [`ObservedStores`] of one host.
#[derive(Clone)]
pub struct StoreObservation {
    pub stores: ObservedStores,
    /// When the last request was sent that showed `stores` to be current.
    pub confirmed_at: Instant,
}

impl StoreObservation {
    /// Keeps the flushes of `previous`, which `self` replaces, because a report has no position of an unrepaired store.
    pub fn inherit_flushes(mut self, previous: Option<StoreObservation>) -> StoreObservation {
        if let Some(StoreObservation { mut stores, .. }) = previous {
            self.stores.earlier_flushes = std::mem::take(&mut stores.earlier_flushes);
            let flushes = stores.positions.keys().filter_map(|&index| Some((index, stores.get_reported_flush(index)?)));
            self.stores.earlier_flushes.extend(flushes);
        }
        self
    }

    fn has_expired(&self, now: Instant) -> bool {
        now > self.confirmed_at + MAX_UNOBSERVED_DURATION
    }

    /// Returns `stores` for a starting process of the host. They are not current for a later one, even if this one never reports.
    pub fn record_host_start(&mut self, now: Instant) -> ObservedStores {
        let is_current = std::mem::take(&mut self.stores.is_current) && !self.has_expired(now);
        ObservedStores { is_current, ..self.stores.clone() }
    }

    /// A refused connection shows that no process of the host runs, unless a firewall has rejected it.
    pub fn record_failure(&mut self, error: &anyhow::Error, requested_at: Instant) {
        let is_refused = error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::ConnectionRefused);
        if is_refused && !self.has_expired(requested_at) {
            self.confirmed_at = requested_at;
        }
    }
}

/// Returns the default if no coordinator answers.
pub fn request_observed_stores(cluster: &ClusterSettings, host_index: usize) -> ObservedStores {
    let mut client = Client::new(cluster.coordinator_address, cluster.key);
    client.send_request(&Request::ObservedStores { host_index }).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use slotsim_types::{SECOND, Slot};

    use super::*;

    #[test]
    fn copy_is_current_only_if_it_has_all_that_a_complete_store_has_reported() {
        let node = NodeId(0);
        let running = HostState { phase: HostPhase::Running, process_id: 7, time: 10 * SECOND, ..HostState::default() };
        let starting = HostState { phase: HostPhase::Starting, ..running.clone() };
        let unrepaired = HostState { unrepaired_nodes: [node].into(), ..running.clone() };
        let intact = HostState { intact_nodes: [node].into(), ..unrepaired.clone() };
        for (description, state, process_id, phase, log_offset, expected) in [
            ("current copy", &running, 7, HostPhase::Stopped, 100, true),
            ("missing flush", &running, 7, HostPhase::Stopped, 99, false),
            ("stop of another process", &running, 6, HostPhase::Stopped, 100, false),
            ("copy of a host that may have run on", &running, 7, HostPhase::Running, 100, false),
            ("earlier store with a longer log", &running, 7, HostPhase::Running, 500, false),
            ("second start of an old copy", &unrepaired, 7, HostPhase::Stopped, 100, false),
            ("old copy that was stopped while it started", &starting, 7, HostPhase::Stopped, 100, false),
            ("second start of a current copy", &intact, 7, HostPhase::Stopped, 100, true),
        ] {
            let data = HostData { nodes: vec![create_node_data(log_offset)], ..HostData::default() };
            let stored_state = HostState { phase, process_id, ..HostState::default() };
            let stores = ObservedStores::new(state, [(0, (1, 100))].into());
            assert_eq!(stores.list_current_nodes(&data, &stored_state).contains(node), expected, "{description}");
            assert!(ObservedStores::default().list_current_nodes(&data, &stored_state).is_empty());
        }
    }

    fn create_node_data(log_offset: u64) -> NodeData {
        let position = Some((1, log_offset));
        NodeData { store_log_end: position, flush_position: position, ..NodeData::default() }
    }

    /// Returns the last state of process 7, and its report of a flush of node 0 at offset 100.
    fn create_observation() -> (HostState, StoreObservation) {
        let state = HostState { phase: HostPhase::Stopped, process_id: 7, time: 10 * SECOND, ..HostState::default() };
        let stores = ObservedStores::new(&state, [(0, (1, 100))].into());
        (state, StoreObservation { stores, confirmed_at: Instant::now() })
    }

    #[test]
    fn store_is_outdated_only_if_it_lacks_a_reported_flush() {
        let (_, mut observation) = create_observation();
        let stores = observation.record_host_start(observation.confirmed_at + 2 * MAX_UNOBSERVED_DURATION);
        let erased = NodeData { disk_loss_slot: Some(Slot(5)), ..create_node_data(10) };
        let repaired = NodeData { signed_at: 11 * SECOND, ..create_node_data(10) };
        for (description, node_data, process_ids, expected) in [
            ("current directory", create_node_data(100), vec![6, 7], false),
            ("flush after the report", create_node_data(200), vec![7, 8], false),
            ("unreadable process list", create_node_data(200), vec![], false),
            ("disk fault after the report", erased, vec![7], false),
            ("vote after such a fault", repaired, vec![7], false),
            ("no flush in the other directory", create_node_data(100), vec![6], false),
            ("restored snapshot", create_node_data(99), vec![7], true),
            ("flush in a copy", create_node_data(99), vec![6], true),
            ("flush in a new store", create_node_data(200), vec![6], true),
        ] {
            let data = HostData { nodes: vec![node_data], ..HostData::default() };
            assert_eq!(stores.list_outdated_nodes(&data, &process_ids).contains(NodeId(0)), expected, "{description}");
            assert!(ObservedStores::default().list_outdated_nodes(&data, &process_ids).is_empty());
        }
    }

    /// Returns the successor of `previous` after `process_id` has reported a flush of node 0 at `log_offset`.
    fn add_report(previous: StoreObservation, process_id: u64, log_offset: u64, is_complete: bool) -> StoreObservation {
        let unrepaired_nodes = (!is_complete).then_some(NodeId(0)).into_iter().collect();
        let state = HostState { process_id, unrepaired_nodes, time: 20 * SECOND, ..create_observation().0 };
        let stores = ObservedStores::new(&state, [(0, (1, log_offset))].into());
        StoreObservation { stores, confirmed_at: previous.confirmed_at }.inherit_flushes(Some(previous))
    }

    fn is_node_outdated(observation: &StoreObservation, node_data: NodeData, process_ids: &[u64]) -> bool {
        let data = HostData { nodes: vec![node_data], ..HostData::default() };
        observation.stores.list_outdated_nodes(&data, process_ids).contains(NodeId(0))
    }

    #[test]
    fn store_stays_outdated_after_a_report_from_an_empty_directory() {
        let observation = add_report(create_observation().1, 8, 10, false);
        assert!(is_node_outdated(&observation, create_node_data(99), &[6]), "the store at offset 99 is not outdated");
        assert!(!is_node_outdated(&observation, create_node_data(100), &[6, 7]));

        // The repaired store replaces the flush of process 7, although its offset is lower.
        let observation = add_report(add_report(observation, 8, 20, true), 9, 20, false);
        assert!(is_node_outdated(&observation, create_node_data(100), &[6, 7]));
        assert!(!is_node_outdated(&observation, create_node_data(20), &[8]));
    }

    #[test]
    fn only_an_old_store_is_outdated_after_reports_from_unrepaired_copies() {
        let observation = add_report(add_report(create_observation().1, 8, 150, false), 9, 150, false);
        let erased = NodeData { disk_loss_slot: Some(Slot(5)), ..create_node_data(10) };
        let repaired = NodeData { signed_at: 11 * SECOND, ..create_node_data(10) };
        for (description, node_data, process_ids, expected) in [
            ("outdated original directory", create_node_data(99), vec![6], true),
            ("restored snapshot", create_node_data(99), vec![6, 7], true),
            ("current original directory", create_node_data(100), vec![6, 7], false),
            ("flush after the report of process 7", create_node_data(120), vec![6, 7], false),
            ("disk fault after that report", erased, vec![6, 7], false),
            ("vote after such a fault", repaired, vec![6, 7], false),
            ("directory of the last report", create_node_data(200), vec![9], false),
            ("unreadable process list", create_node_data(10), vec![], false),
        ] {
            assert_eq!(is_node_outdated(&observation, node_data, &process_ids), expected, "{description}");
        }
        let data = HostData { nodes: vec![create_node_data(150)], ..HostData::default() };
        for process_id in [7, 9] {
            let stored_state = HostState { process_id, ..create_observation().0 };
            assert!(observation.stores.list_current_nodes(&data, &stored_state).is_empty());
        }
    }

    /// A copy can vote while its host lists it as unrepaired. See `journal/bugs/restored-copies/short-run-from-copy-forks.md`.
    #[test]
    #[should_panic(expected = "the store at offset 100 is not outdated")]
    fn original_store_is_outdated_after_a_vote_in_an_unrepaired_copy() {
        let observation = add_report(create_observation().1, 8, 150, false);
        let is_outdated = is_node_outdated(&observation, create_node_data(100), &[7]);
        assert!(is_outdated, "the store at offset 100 is not outdated");
    }

    #[test]
    fn report_confirms_a_copy_only_for_the_first_starting_process() {
        let (state, mut observation) = create_observation();
        let data = HostData { nodes: vec![create_node_data(100)], ..HostData::default() };
        for expected in [true, false] {
            let stores = observation.record_host_start(observation.confirmed_at);
            assert_eq!(stores.list_current_nodes(&data, &state).contains(NodeId(0)), expected);
        }
    }

    /// A firewall that rejects both directions hides a later process. See `journal/bugs/restored-copies/stale-report-confirms-old-copy.md`.
    #[test]
    #[should_panic(expected = "the report is current after 12 s")]
    fn report_expires_while_a_firewall_rejects_connections() {
        let (_, mut observation) = create_observation();
        let started_at = observation.confirmed_at;
        let get_instant = |seconds| started_at + Duration::from_secs(seconds);
        for seconds in 1..=12 {
            observation.record_failure(&io::Error::from(ErrorKind::ConnectionRefused).into(), get_instant(seconds));
        }
        assert!(!observation.record_host_start(get_instant(12)).is_current, "the report is current after 12 s");
    }

    #[test]
    fn report_stays_current_only_while_the_host_refuses_connections_without_a_gap() {
        let started_at = Instant::now();
        let get_instant = |seconds| started_at + Duration::from_secs(seconds);
        for (kind, request_seconds, expected) in [
            (ErrorKind::ConnectionRefused, [1, 3, 5], true),
            (ErrorKind::ConnectionRefused, [1, 4, 5], false),
            (ErrorKind::TimedOut, [1, 3, 5], false),
        ] {
            let mut observation = StoreObservation { confirmed_at: started_at, ..create_observation().1 };
            for seconds in request_seconds {
                observation.record_failure(&io::Error::from(kind).into(), get_instant(seconds));
            }
            let is_current = observation.record_host_start(get_instant(6)).is_current;
            assert_eq!(is_current, expected, "{kind:?} at {request_seconds:?}");
        }
    }
}
