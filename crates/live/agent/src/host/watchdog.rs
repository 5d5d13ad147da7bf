//! Finds the nodes that hold the protocol clock, and tells hung nodes from an overloaded host or a stalled disk.

use std::collections::BTreeMap;
use std::time::Duration;

use slotsim_control::layout::get_role_and_index;
use slotsim_control::resources::ThreadActivity;
use slotsim_control::stopwatch::ChangeTimer;
use slotsim_types::{Config, NodeId};

/// A node or a disk that has not answered for this long is stalled.
const MAX_STALL_THRESHOLD: Duration = Duration::from_millis(1500);
const MIN_DISK_STALL_THRESHOLD: Duration = Duration::from_millis(750);

/// This many stalled nodes, or a hundredth of the host's if that is more, still count as hanging alone.
const MAX_ISOLATED_COUNT: usize = 2;

/// If no node of the host answers, they probably share a cause that a new process would meet too, so they get this many timeouts.
const SILENT_HOST_TIMEOUT_COUNT: u32 = 3;

#[derive(Debug, Default, PartialEq)]
pub struct Diagnosis {
    /// What the clock waits for.
    pub wait_cause: Option<String>,
    /// Every node must be woken, which shows those that are stopped but have no input that is due.
    pub should_probe_nodes: bool,
    pub timed_out_nodes: Vec<NodeId>,
}

/// The first and the latest reading of a stalled node's CPU time.
#[derive(Clone, Copy)]
struct CpuUsage {
    first_time: Duration,
    latest_time: Duration,
}

#[derive(Default)]
pub struct Watchdog {
    node_timers: BTreeMap<NodeId, ChangeTimer<u64>>,
    disk_timer: ChangeTimer<u64>,
    /// The nodes that were stalled at the previous call, each with its CPU time if that was read.
    stalled_nodes: BTreeMap<NodeId, Option<CpuUsage>>,
    /// When the stall of the host or its disk was last seen.
    host_stalled_at: Duration,
    probed_at: Duration,
}

impl Watchdog {
    /// `awaited_nodes` holds those of the host's `node_count` that must answer, each with a count of its answers.
    /// `read_activity` returns `None` for a node without a process.
    pub fn diagnose_host(
        &mut self,
        config: &Config,
        (awaited_nodes, node_count): (&BTreeMap<NodeId, u64>, usize),
        read_activity: impl Fn(NodeId) -> Option<ThreadActivity>,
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
        let should_probe_nodes = !stalled.is_empty() && now - self.probed_at >= threshold;
        if should_probe_nodes {
            self.probed_at = now;
        }
        // A group times out together, so that one replay replaces it, and only once none of it makes progress.
        let is_group = stalled.len().max(self.stalled_nodes.len()) > MAX_ISOLATED_COUNT.max(node_count / 100);
        let has_changed = self.update_stalled_nodes(stalled.iter().map(|&(node, _)| node));
        let is_working = is_group && should_probe_nodes && self.sample_activities(read_activity, failover_timeout);
        if is_disk_stalled || (is_group && has_changed) || is_working {
            self.host_stalled_at = now;
        }
        let wait_cause = match stalled.first().map(|&(node, _)| get_role_and_index(config, node)) {
            _ if is_disk_stalled => Some("the disk".into()),
            Some((role, index)) if stalled.len() == 1 => Some(format!("{role} {index}")),
            Some((role, index)) => Some(format!("{role} {index} and {} more nodes", stalled.len() - 1)),
            None => None,
        };
        let is_host_silent = is_group && stalled.len() == node_count;
        let timeout = failover_timeout.saturating_mul(if is_host_silent { SILENT_HOST_TIMEOUT_COUNT } else { 1 });
        let timed_out = stalled.into_iter().filter(|&(_, age)| age.min(now - self.host_stalled_at) >= timeout);
        Diagnosis { wait_cause, should_probe_nodes, timed_out_nodes: timed_out.map(|(node, _)| node).collect() }
    }

    /// Returns whether `nodes` differ from those of the previous call.
    fn update_stalled_nodes(&mut self, nodes: impl Iterator<Item = NodeId>) -> bool {
        let previous = std::mem::take(&mut self.stalled_nodes);
        self.stalled_nodes = nodes.map(|node| (node, previous.get(&node).copied().flatten())).collect();
        self.stalled_nodes.keys().ne(previous.keys())
    }

    /// Returns whether a stalled node waits for the disk, or has run since the previous sample. One that has used
    /// `max_cpu_time` without an answer does not count, because it would have timed out on a core of its own.
    fn sample_activities(
        &mut self,
        read_activity: impl Fn(NodeId) -> Option<ThreadActivity>,
        max_cpu_time: Duration,
    ) -> bool {
        let mut is_working = false;
        for (&node, usage) in &mut self.stalled_nodes {
            let Some(ThreadActivity { cpu_time: time, is_waiting_for_disk }) = read_activity(node) else { continue };
            let usage = usage.get_or_insert(CpuUsage { first_time: time, latest_time: time });
            let has_run = time != usage.latest_time && time.saturating_sub(usage.first_time) < max_cpu_time;
            is_working |= has_run || is_waiting_for_disk;
            usage.latest_time = time;
        }
        is_working
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    /// Returns the first second at which nodes time out, and their number. `get_state` gives each second's number of silent
    /// nodes, the CPU time of each in milliseconds or `None` if each waits for the disk, and the count of disk writes.
    fn find_timeout(get_state: impl Fn(u64) -> (u32, Option<u64>, u64)) -> Option<(u64, usize)> {
        let (config, mut watchdog) =
            (create_unkeyed_config(&parse_scenario("slots = 1").unwrap()), Watchdog::default());
        (0..200).find_map(|second| {
            let ((silent_count, cpu_millis, write_count), timeout) = (get_state(second), Duration::from_secs(30));
            let awaited = (0..silent_count).map(|index| (NodeId(index), 0)).collect();
            let cpu_time = Duration::from_millis(cpu_millis.unwrap_or(0));
            let read_activity = |_| Some(ThreadActivity { cpu_time, is_waiting_for_disk: cpu_millis.is_none() });
            let now = Duration::from_secs(second);
            let diagnosis = watchdog.diagnose_host(&config, (&awaited, 20), read_activity, write_count, timeout, now);
            (!diagnosis.timed_out_nodes.is_empty()).then_some((second, diagnosis.timed_out_nodes.len()))
        })
    }

    #[test]
    fn node_times_out_only_after_it_has_hung_alone_for_the_whole_timeout() {
        assert_eq!(find_timeout(|second| (2, Some(second), second)), Some((30, 2)));
        assert_eq!(find_timeout(|_| (1, Some(0), 0)), None);
        assert_eq!(find_timeout(|second| (if second <= 100 { 20 } else { 1 }, Some(second), second)), Some((131, 1)));
    }

    #[test]
    fn hung_nodes_time_out_together_however_many_they_are() {
        assert_eq!(find_timeout(|second| (3, Some(0), second)), Some((32, 3)));
        assert_eq!(find_timeout(|second| (if second < 2 { 3 } else { 19 }, Some(0), second)), Some((34, 19)));
        assert_eq!(find_timeout(|second| (20, Some(0), second)), Some((92, 20)));
        // Each spins on a core of its own.
        assert_eq!(find_timeout(|second| (3, Some(second * 1000), second)), Some((60, 3)));
    }

    #[test]
    fn many_silent_nodes_do_not_time_out_while_they_share_the_cores_or_wait_for_the_disk() {
        assert_eq!(find_timeout(|second| (20, Some(second * 100), second)), None);
        assert_eq!(find_timeout(|second| (20 - second as u32 / 20, Some(0), second)), None);
        assert_eq!(find_timeout(|_| (20, Some(0), 0)), None);
        assert_eq!(find_timeout(|second| (20, None, second)), None);
    }
}
