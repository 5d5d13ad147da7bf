//! Finds the nodes that hold the protocol clock, and tells a node that hangs alone from a stall of its host or disk.

use std::collections::BTreeMap;
use std::time::Duration;

use slotsim_control::layout::get_role_and_index;
use slotsim_control::stopwatch::ChangeTimer;
use slotsim_types::{Config, NodeId};

/// A node or a disk that has not answered for this long is stalled.
const MAX_STALL_THRESHOLD: Duration = Duration::from_millis(1500);
const MIN_DISK_STALL_THRESHOLD: Duration = Duration::from_millis(750);

/// This many stalled nodes, or a hundredth of the host's if that is more, still count as hanging alone.
const MAX_ISOLATED_COUNT: usize = 2;

#[derive(Debug, Default, PartialEq)]
pub struct Diagnosis {
    /// What the clock waits for.
    pub wait_cause: Option<String>,
    /// Every node must be woken, which shows those that are stopped but have no input that is due.
    pub should_probe_nodes: bool,
    pub timed_out_nodes: Vec<NodeId>,
}

#[derive(Default)]
pub struct Watchdog {
    node_timers: BTreeMap<NodeId, ChangeTimer<u64>>,
    disk_timer: ChangeTimer<u64>,
    /// When the stall of the host or its disk was last seen.
    host_stalled_at: Duration,
    probed_at: Duration,
}

impl Watchdog {
    /// `awaited_nodes` holds those of the host's `node_count` that must answer, each with a count of its answers.
    pub fn diagnose_host(
        &mut self,
        config: &Config,
        (awaited_nodes, node_count): (&BTreeMap<NodeId, u64>, usize),
        disk_write_count: u64,
        failover_timeout: Duration,
        now: Duration,
    ) -> Diagnosis {
        let threshold = MAX_STALL_THRESHOLD.min(failover_timeout / 4);
        self.node_timers.retain(|node, _| awaited_nodes.contains_key(node));
        let mut measure_silence =
            |(&node, &count)| (node, self.node_timers.entry(node).or_default().measure_age(count, now));
        let stalled: Vec<_> =
            awaited_nodes.iter().map(&mut measure_silence).filter(|&(_, age)| age >= threshold).collect();
        let is_disk_stalled =
            self.disk_timer.measure_age(disk_write_count, now) >= threshold.max(MIN_DISK_STALL_THRESHOLD);
        if is_disk_stalled || stalled.len() > MAX_ISOLATED_COUNT.max(node_count / 100) {
            self.host_stalled_at = now;
        }
        let should_probe_nodes = !stalled.is_empty() && now - self.probed_at >= threshold;
        if should_probe_nodes {
            self.probed_at = now;
        }
        let wait_cause = match stalled.first().map(|&(node, _)| get_role_and_index(config, node)) {
            _ if is_disk_stalled => Some("the disk".into()),
            Some((role, index)) if stalled.len() == 1 => Some(format!("{role} {index}")),
            Some((role, index)) => Some(format!("{role} {index} and {} more nodes", stalled.len() - 1)),
            None => None,
        };
        let timed_out = stalled.into_iter().filter(|&(_, age)| age.min(now - self.host_stalled_at) >= failover_timeout);
        Diagnosis { wait_cause, should_probe_nodes, timed_out_nodes: timed_out.map(|(node, _)| node).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    /// Returns the first second at which a node times out, if `get_state` gives each second's number of silent nodes
    /// and count of disk writes.
    fn find_timeout(get_state: impl Fn(u64) -> (u32, u64)) -> Option<u64> {
        let (config, mut watchdog) =
            (create_unkeyed_config(&parse_scenario("slots = 1").unwrap()), Watchdog::default());
        (0..200).find(|&second| {
            let ((silent_count, write_count), timeout) = (get_state(second), Duration::from_secs(30));
            let awaited = (0..silent_count).map(|index| (NodeId(index), 0)).collect();
            let diagnosis =
                watchdog.diagnose_host(&config, (&awaited, 20), write_count, timeout, Duration::from_secs(second));
            !diagnosis.timed_out_nodes.is_empty()
        })
    }

    #[test]
    fn node_times_out_only_after_it_has_hung_alone_for_the_whole_timeout() {
        assert_eq!(find_timeout(|second| (2, second)), Some(30));
        assert_eq!(find_timeout(|second| (3, second)), None);
        assert_eq!(find_timeout(|_| (1, 0)), None);
        assert_eq!(find_timeout(|second| (if second <= 100 { 20 } else { 1 }, second)), Some(130));
    }
}
