//! Finds the hosts for which the others wait, and estimates their speeds.

use std::collections::{BTreeMap, BTreeSet};

use crate::generation::GenerationId;
use crate::settings::HostIndex;

/// The load of each host is averaged over this many ticks.
const WINDOW_TICKS: u32 = 100;
/// A speed changes after this many windows in a row have shown the need.
const MIN_WINDOW_COUNT: u32 = 3;
/// A host that is busy for less of the time does not limit the run.
const MIN_BUSY_SHARE: f64 = 0.5;
/// A slow host is busy for at least this many times as long as the median of the others.
const MIN_BUSY_RATIO: f64 = 2.0;
/// The ratio for a host that has been slow. The first estimate is too high, because part of the work does not depend on the nodes.
const MIN_REPEATED_BUSY_RATIO: f64 = 1.25;
/// A host that was slow and no longer limits the run gets a higher speed on trial after `MIN_WINDOW_COUNT` windows. Each
/// reduction of its speed doubles that number, up to this many times, because a trial that fails costs two replays.
const MAX_REDUCTION_COUNT: u32 = 7;
/// Smaller shares are below the resolution of the measurement.
const BUSY_SHARE_RESOLUTION: f64 = 0.01;

/// What one tick shows of a member.
pub(crate) struct LoadSample {
    pub busy_share: f64,
    /// Its number of nodes, divided by its weight at full speed.
    pub relative_node_count: f64,
}

/// The wait of a host for a higher speed that no measurement has shown.
#[derive(Default)]
struct TrialTimer {
    window_count: u32,
    /// The reductions of the speed since the host last kept up with the nodes of a trial.
    reduction_count: u32,
    is_on_trial: bool,
}

impl TrialTimer {
    /// Counts a window in which the host has not limited the run. Returns whether a trial begins.
    fn count_window(&mut self, has_nodes: bool) -> bool {
        self.window_count += 1;
        if self.is_on_trial && has_nodes && self.window_count >= MIN_WINDOW_COUNT << 1 {
            self.reduction_count = 0;
        }
        let is_due = self.window_count >= MIN_WINDOW_COUNT << self.reduction_count.max(1);
        if is_due {
            (self.window_count, self.is_on_trial) = (0, true);
        }
        is_due
    }

    fn record_reduction(&mut self) {
        let reduction_count = MAX_REDUCTION_COUNT.min(self.reduction_count + 1);
        *self = TrialTimer { reduction_count, ..TrialTimer::default() };
    }
}

#[derive(Default)]
pub(crate) struct SpeedMonitor {
    /// As a fraction of the full speed, for each host that has been slow.
    pub speeds: BTreeMap<HostIndex, f64>,
    /// Those of the last window.
    pub slow_hosts: BTreeSet<HostIndex>,
    generation: GenerationId,
    tick_count: u32,
    busy_sums: BTreeMap<HostIndex, f64>,
    /// The number of windows in a row in which each host was slow, or else faster than its speed.
    streaks: BTreeMap<(HostIndex, bool), u32>,
    trial_timers: BTreeMap<HostIndex, TrialTimer>,
}

/// Takes the greater of two middle values, so that one idle host of three does not make the others slow.
fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

impl SpeedMonitor {
    /// `samples` has every member of `generation`.
    pub fn record_samples(&mut self, generation: GenerationId, samples: &BTreeMap<HostIndex, LoadSample>) {
        if std::mem::replace(&mut self.generation, generation) != generation {
            (self.tick_count, self.busy_sums, self.streaks) = Default::default();
        }
        samples.iter().for_each(|(&host, sample)| *self.busy_sums.entry(host).or_default() += sample.busy_share);
        self.tick_count += 1;
        if self.tick_count == WINDOW_TICKS {
            self.end_window(samples);
            (self.tick_count, self.busy_sums) = Default::default();
        }
    }

    fn end_window(&mut self, samples: &BTreeMap<HostIndex, LoadSample>) {
        let get_share = |host| (self.busy_sums[&host] / f64::from(WINDOW_TICKS)).max(BUSY_SHARE_RESOLUTION);
        let get_node_cost = |host| get_share(host) / samples[&host].relative_node_count;
        let previous_streaks = std::mem::take(&mut self.streaks);
        for &host in samples.keys() {
            let others = || samples.iter().filter(|it| *it.0 != host && it.1.relative_node_count > 0.0).map(|it| *it.0);
            let (Some(median_share), Some(median_cost)) =
                (find_median(others().map(get_share)), find_median(others().map(get_node_cost)))
            else {
                continue;
            };
            let (share, speed) = (get_share(host), self.speeds.get(&host).copied().unwrap_or(1.0));
            let min_ratio = if speed < 1.0 { MIN_REPEATED_BUSY_RATIO } else { MIN_BUSY_RATIO };
            let is_slow = share >= MIN_BUSY_SHARE.max(min_ratio * median_share);
            let (has_nodes, timer) =
                (samples[&host].relative_node_count > 0.0, self.trial_timers.entry(host).or_default());
            // The load shows no recovery of a host without nodes, or of one with nearly its share.
            if speed < 1.0 && share < MIN_BUSY_SHARE.max(median_share) && timer.count_window(has_nodes) {
                self.speeds.insert(host, (2.0 * speed).min(1.0));
                continue;
            }
            if !is_slow && (speed == 1.0 || MIN_BUSY_RATIO * share > median_share) {
                continue;
            }
            let count = previous_streaks.get(&(host, is_slow)).map_or(1, |count| count + 1);
            self.streaks.insert((host, is_slow), count);
            // A host without nodes shows no speed, and one that was slow gets its nodes back gradually.
            if count >= MIN_WINDOW_COUNT && has_nodes {
                if is_slow && count == MIN_WINDOW_COUNT {
                    timer.record_reduction();
                }
                self.speeds.insert(host, (median_cost / get_node_cost(host)).min(4.0 * speed).min(1.0));
            }
        }
        self.slow_hosts = self.streaks.keys().filter(|(_, is_slow)| *is_slow).map(|(host, _)| *host).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each host has a busy share and a relative number of nodes.
    fn record_window(monitor: &mut SpeedMonitor, hosts: [(f64, f64); 3]) {
        let samples = hosts.map(|(busy_share, relative_node_count)| LoadSample { busy_share, relative_node_count });
        let samples = samples.into_iter().enumerate().collect();
        (0..WINDOW_TICKS).for_each(|_| monitor.record_samples(GenerationId::default(), &samples));
    }

    #[test]
    fn slow_host_is_named_after_one_window_and_its_speed_follows_after_three() {
        let mut monitor = SpeedMonitor::default();
        for expected in [None, None, Some(0.25)] {
            record_window(&mut monitor, [(0.125, 1.0), (1.0, 1.0), (0.25, 1.0)]);
            assert_eq!(monitor.slow_hosts, [1].into());
            assert_eq!(monitor.speeds.get(&1).copied(), expected);
        }
        (0..3).for_each(|_| record_window(&mut monitor, [(1.0, 1.0), (0.25, 0.25), (1.0, 1.0)]));
        assert_eq!((monitor.slow_hosts, monitor.speeds), ([].into(), [(1, 1.0)].into()));
    }

    #[test]
    fn speed_stays_after_an_interrupted_streak_or_while_the_run_waits_for_its_pace() {
        let mut monitor = SpeedMonitor::default();
        for busy_share in [1.0, 1.0, 0.1, 1.0, 1.0, 0.4, 0.4, 0.4] {
            record_window(&mut monitor, [(0.1, 1.0), (busy_share, 1.0), (0.1, 1.0)]);
        }
        assert!(monitor.speeds.is_empty() && monitor.slow_hosts.is_empty());
    }

    /// Returns the speed of host 1 after each of `window_count` windows. It has no node below a speed of 1/8.
    fn list_speeds(monitor: &mut SpeedMonitor, true_speed: f64, window_count: usize) -> Vec<f64> {
        let record_speed = |_| {
            let speed = monitor.speeds.get(&1).copied().unwrap_or(1.0);
            let node_count = if speed < 0.125 { 0.0 } else { speed };
            let max_load = (node_count / true_speed).max(1.0);
            let other_host = (1.0 / max_load, 1.0);
            record_window(monitor, [other_host, (node_count / true_speed / max_load, node_count), other_host]);
            monitor.speeds.get(&1).copied().unwrap_or(1.0)
        };
        (0..window_count).map(record_speed).collect()
    }

    #[test]
    fn host_without_nodes_returns_to_its_full_speed() {
        let mut monitor = SpeedMonitor::default();
        assert_eq!(list_speeds(&mut monitor, 0.0625, 3).last(), Some(&0.0625));
        assert_eq!(list_speeds(&mut monitor, 1.0, 20).last(), Some(&1.0));
    }

    #[test]
    fn host_that_stays_slow_gets_further_nodes_ever_more_seldom() {
        // A host with nodes is as busy as the others, which shows that it is still slow.
        for (true_speed, expected) in [(0.0625, 1..=8), (0.25, 0..=0), (0.5, 0..=0)] {
            let speeds = list_speeds(&mut SpeedMonitor::default(), true_speed, 1000);
            let raise_count = speeds.windows(2).filter(|pair| pair[1] > pair[0]).count();
            assert!(expected.contains(&raise_count), "the speed {true_speed} was raised {raise_count} times");
        }
    }

    #[test]
    fn host_that_was_slow_returns_to_its_full_speed() {
        let mut monitor = SpeedMonitor::default();
        (0..MIN_WINDOW_COUNT).for_each(|_| record_window(&mut monitor, [(0.1875, 1.0), (1.0, 1.0), (0.1875, 1.0)]));
        assert_eq!(monitor.speeds[&1], 0.1875);
        for _ in 0..100 {
            // Its number of nodes follows its speed, and a node costs the same on every host.
            let speed = monitor.speeds[&1];
            record_window(&mut monitor, [(1.0, 1.0), (speed, speed), (1.0, 1.0)]);
        }
        assert_eq!(monitor.speeds[&1], 1.0, "the speed of the recovered host stays at {}", monitor.speeds[&1]);
    }
}
