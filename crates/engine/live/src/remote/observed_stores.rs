//! Checks the age of a copy of a host's directory on the wall clock, which has no epoch at which the coordinator could.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_channel::Client;
use slotsim_types::{Bitmap, Nanos, NodeId};

use super::bundle::ClusterSettings;
use super::flush_history::StorePositions;
use super::messages::Request;
use crate::consistency::MAX_UNSTORED_DURATION;
use crate::plan::{HostPhase, HostState};
use crate::stored_data::{HostData, NodeData};

/// A report is discarded once the host has neither reported nor refused a connection for this long, because its nodes may run on.
const MAX_UNOBSERVED_DURATION: Duration = Duration::from_secs(2);

/// What one report of a host shows of its stores. The default confirms no store.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ObservedStores {
    process_id: u64,
    time: Nanos,
    /// The flush positions of the stores that lacked no data.
    positions: StorePositions,
}

impl ObservedStores {
    pub fn new(state: &HostState, mut positions: StorePositions) -> ObservedStores {
        // A starting host may not have listed its copies as unrepaired yet.
        let is_complete = |node| {
            state.intact_nodes.contains(&node)
                || (state.phase != HostPhase::Starting && !state.unrepaired_nodes.contains(&node))
        };
        positions.retain(|&node, _| is_complete(NodeId(node)));
        ObservedStores { process_id: state.process_id, time: state.time, positions }
    }

    /// Returns the nodes in `data` whose stores have all that was reported. `process_ids` have run in the directory of `data`.
    pub fn list_current_nodes(&self, data: &HostData, process_ids: &[u64]) -> Bitmap {
        // The positions in another directory, or in an earlier store of the node, cannot be compared.
        let is_recent = process_ids.contains(&self.process_id) && self.time <= data.end_time + MAX_UNSTORED_DURATION;
        let is_current = |data: &&NodeData| {
            is_recent && self.positions.get(&data.node.0).is_some_and(|&flush| data.store_log_end >= Some(flush))
        };
        data.nodes.iter().filter(is_current).map(|data| data.node).collect()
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
    pub fn get_current_stores(&self, now: Instant) -> Option<&ObservedStores> {
        (now <= self.confirmed_at + MAX_UNOBSERVED_DURATION).then_some(&self.stores)
    }

    /// A host that refuses a connection runs no nodes.
    pub fn record_failure(&mut self, error: &anyhow::Error, requested_at: Instant) {
        let is_refused = error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::ConnectionRefused);
        if is_refused && self.get_current_stores(requested_at).is_some() {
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
    use slotsim_types::SECOND;

    use super::*;

    #[test]
    fn copy_is_current_only_if_it_has_all_that_a_complete_store_has_reported() {
        let node = NodeId(0);
        let running = HostState { phase: HostPhase::Running, process_id: 7, time: 10 * SECOND, ..HostState::default() };
        let starting = HostState { phase: HostPhase::Starting, ..running.clone() };
        let unrepaired = HostState { unrepaired_nodes: [node].into(), ..running.clone() };
        let intact = HostState { intact_nodes: [node].into(), ..unrepaired.clone() };
        for (description, state, process_id, end_second, log_offset, expected) in [
            ("current copy", &running, 7, 10, 100, true),
            ("missing flush", &running, 7, 10, 99, false),
            ("another directory", &running, 6, 10, 100, false),
            ("earlier store with a longer log", &running, 7, 7, 500, false),
            ("second start of an old copy", &unrepaired, 7, 10, 100, false),
            ("old copy that was killed while it started", &starting, 7, 10, 100, false),
            ("second start of a current copy", &intact, 7, 10, 100, true),
        ] {
            let nodes = vec![NodeData { node, store_log_end: Some((1, log_offset)), ..NodeData::default() }];
            let data = HostData { nodes, end_time: end_second * SECOND, ..HostData::default() };
            let stores = ObservedStores::new(state, [(0, (1, 100))].into());
            assert_eq!(stores.list_current_nodes(&data, &[process_id]).contains(node), expected, "{description}");
            assert!(ObservedStores::default().list_current_nodes(&data, &[0, process_id]).is_empty());
        }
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
            let mut observation = StoreObservation { stores: ObservedStores::default(), confirmed_at: started_at };
            for seconds in request_seconds {
                observation.record_failure(&io::Error::from(kind).into(), get_instant(seconds));
            }
            let is_current = observation.get_current_stores(get_instant(6)).is_some();
            assert_eq!(is_current, expected, "{kind:?} at {request_seconds:?}");
        }
    }
}
