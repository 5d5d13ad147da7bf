//! Finds the cuts between hosts on the wall clock, where no clock waits for them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use slotsim_channel::{Mesh, Peer};
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::failover::select_cut_hosts_with_tie_break;
use slotsim_control::layout::{Durability, Layout, read_json, write_json};
use slotsim_control::plan::Plan;
use slotsim_control::time_bound::read_time_bound;
use slotsim_results::FailureKind;
use slotsim_types::{MILLISECOND, Nanos, SECOND};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const STORE_INTERVAL: Duration = Duration::from_millis(250);
/// A link is cut if it has carried no heartbeat for longer than this.
const MAX_SILENCE: Nanos = 200 * MILLISECOND;
/// A cut of up to this length only loses messages. It cannot make a retrieval fail, so it must excuse none.
const MAX_SHORT_CUT: Nanos = SECOND;
/// The links of one failure break and recover within this time of each other.
const FAILURE_SPREAD: Nanos = 4 * SECOND;

/// When links between hosts were cut.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LinkCuts {
    /// The end of each cut so far, by the observing and the silent host, and the start.
    ends: BTreeMap<([usize; 2], Nanos), Nanos>,
}

/// What one host has observed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct LinkReport {
    pub cuts: LinkCuts,
    /// `cuts` is complete before this time.
    pub end_time: Nanos,
}

impl LinkCuts {
    /// Returns the cuts that earlier processes of the host in `layout` have stored. Those outlast their nodes, and a resumed
    /// clock passes that time again, so the cuts end with the time bound.
    fn read_file(layout: &Layout) -> Result<LinkCuts> {
        let cuts: Vec<(([usize; 2], Nanos), Nanos)> = read_json(&layout.get_link_cuts_path())?.unwrap_or_default();
        let bound = read_time_bound(layout)?;
        let cuts = cuts.into_iter().filter(|&((_, start), end)| start + MAX_SHORT_CUT < bound || end < bound);
        Ok(LinkCuts { ends: cuts.map(|(key, end)| (key, end.min(bound))).collect() })
    }

    fn write_file(&self, layout: &Layout) -> Result<()> {
        write_json(&layout.get_link_cuts_path(), &Vec::from_iter(&self.ends), Durability::Synced)
    }

    pub fn add_cuts(&mut self, other: LinkCuts) {
        for (key, end) in other.ends {
            self.ends.entry(key).and_modify(|known_end| *known_end = end.max(*known_end)).or_insert(end);
        }
    }

    /// Removes the cuts that do not matter from `time` on.
    pub fn remove_before(&mut self, time: Nanos) {
        self.ends.retain(|_, end| *end >= time.saturating_sub(FAILURE_SPREAD));
    }

    fn list_links(&self, times: Range<Nanos>) -> Vec<[usize; 2]> {
        let cuts = self.ends.iter().filter(|&(&(_, start), &end)| start < times.end && end >= times.start);
        cuts.map(|(&(link, _), _)| link).collect()
    }

    /// Returns the hosts whose failures explain the cuts during `times`.
    fn list_cut_hosts(&self, times: Range<Nanos>) -> Vec<usize> {
        self.list_cut_hosts_with_tie_break(times, &LinkCuts::default())
    }

    /// `short_cuts` decide between hosts that explain equally many cuts.
    fn list_cut_hosts_with_tie_break(&self, times: Range<Nanos>, short_cuts: &LinkCuts) -> Vec<usize> {
        let window = times.start - FAILURE_SPREAD..times.end + FAILURE_SPREAD;
        let mut hosts =
            select_cut_hosts_with_tie_break(self.list_links(window.clone()), &short_cuts.list_links(window));
        let links = self.list_links(times);
        hosts.retain(|host| links.as_flattened().contains(host));
        hosts
    }

    /// Returns the failures that explain the cuts during `times`. Short cuts, which scheduling delays also cause, only
    /// break ties in the selection of unreachable hosts.
    pub fn list_failures(&self, times: Range<Nanos>) -> Vec<(usize, FailureKind)> {
        let (long_ends, short_ends) =
            self.ends.clone().into_iter().partition(|&((_, start), end)| end - start > MAX_SHORT_CUT);
        let unreachable =
            LinkCuts { ends: long_ends }.list_cut_hosts_with_tie_break(times.clone(), &LinkCuts { ends: short_ends });
        let mut other_cuts = self.clone();
        other_cuts.ends.retain(|(link, _), _| !link.iter().any(|host| unreachable.contains(host)));
        let losses = other_cuts.list_cut_hosts(times).into_iter().map(|host| (host, FailureKind::MessageLoss));
        unreachable.into_iter().map(|host| (host, FailureKind::HostUnreachable)).chain(losses).collect()
    }
}

/// Follows the links of one host.
pub struct LinkMonitor {
    host_index: usize,
    report: LinkReport,
    /// The start of each cut that is in progress, by peer.
    cut_starts: BTreeMap<usize, Nanos>,
}

impl LinkMonitor {
    fn new(host_index: usize) -> LinkMonitor {
        let report = LinkReport { cuts: LinkCuts::default(), end_time: Nanos::MIN };
        LinkMonitor { host_index, report, cut_starts: BTreeMap::new() }
    }

    /// Exchanges heartbeats with every other host until the process ends. The host's service must serve the mesh.
    pub fn start(
        cluster: &ClusterSettings,
        layout: &Layout,
        host_index: usize,
        plan: Arc<Mutex<Plan>>,
    ) -> Result<(Arc<Mutex<LinkMonitor>>, Arc<Mesh>)> {
        // This mesh carries no frame, so any process of a host can continue its session.
        let mesh = Mesh::start_with_heartbeats(cluster.key, host_index, 0, HEARTBEAT_INTERVAL, |_, _| {})?;
        let create_peer = |(index, &address)| (index != host_index).then_some(Peer { address, process_id: 0 });
        mesh.set_peers(&cluster.host_addresses.iter().enumerate().map(create_peer).collect::<Vec<_>>());
        let monitor = Arc::new(Mutex::new(LinkMonitor::new(host_index)));
        let result = (monitor.clone(), mesh.clone());
        start_cut_writer(layout.clone(), monitor.clone())?;
        thread::spawn(move || {
            loop {
                let time = plan.lock().get_time();
                time.into_iter().for_each(|time| monitor.lock().record_silences(time, &mesh.list_max_silences()));
                sleep(POLL_INTERVAL);
            }
        });
        Ok(result)
    }

    fn record_silences(&mut self, time: Nanos, silences: &[(usize, Duration)]) {
        self.report.end_time = time;
        for &(peer, silence) in silences {
            let last_received_at = time - silence.as_nanos() as Nanos;
            if time - last_received_at > MAX_SILENCE {
                let start = *self.cut_starts.entry(peer).or_insert(last_received_at);
                self.report.cuts.ends.insert(([self.host_index, peer], start), time);
            } else {
                self.cut_starts.remove(&peer);
            }
            if time - last_received_at <= MAX_SHORT_CUT {
                let start = self.cut_starts.get(&peer).copied().unwrap_or(last_received_at);
                self.report.end_time = self.report.end_time.min(start);
            }
        }
    }

    /// Returns what a reader needs that has the events before `time`.
    pub fn create_report(&self, time: Nanos) -> LinkReport {
        let mut report = self.report.clone();
        report.cuts.remove_before(time);
        report
    }
}

/// Ends the stored cuts with the time bound. It must precede the next increase of that bound.
pub fn truncate_stored_cuts(layout: &Layout) -> Result<()> {
    LinkCuts::read_file(layout)?.write_file(layout)
}

/// Gives `monitor` the stored cuts, and starts a thread that stores its new ones, which no coordinator may have checked when
/// this process ends.
fn start_cut_writer(layout: Layout, monitor: Arc<Mutex<LinkMonitor>>) -> Result<()> {
    let mut stored_cuts = LinkCuts::read_file(&layout)?;
    monitor.lock().report.cuts.add_cuts(stored_cuts.clone());
    thread::spawn(move || {
        loop {
            sleep(STORE_INTERVAL);
            let cuts = monitor.lock().report.cuts.clone();
            // A failed write is repeated. If the disk has failed, the writer of the time bound ends the host.
            if cuts != stored_cuts && cuts.write_file(&layout).is_ok() {
                stored_cuts = cuts;
            }
        }
    });
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cut_counts_from_the_last_heartbeat_and_the_report_waits_until_it_is_certain() {
        let mut monitor = LinkMonitor::new(1);
        for (silence_ms, expected) in [(200, vec![]), (1000, vec![0])] {
            let silences = [(0, Duration::from_millis(silence_ms)), (2, Duration::ZERO)];
            monitor.record_silences(10 * SECOND + silence_ms as Nanos * MILLISECOND, &silences);
            let report = monitor.create_report(0);
            assert_eq!((report.end_time, report.cuts.list_cut_hosts(0..20 * SECOND)), (10 * SECOND, expected));
        }

        monitor.record_silences(13 * SECOND, &[(0, Duration::from_secs(3)), (2, Duration::ZERO)]);
        monitor.record_silences(15 * SECOND, &[(0, Duration::ZERO), (2, Duration::ZERO)]);
        let report = monitor.create_report(12 * SECOND);
        assert_eq!(report.end_time, 15 * SECOND);
        for (second, expected) in [(9, vec![]), (10, vec![0]), (13, vec![0]), (14, vec![])] {
            assert_eq!(report.cuts.list_cut_hosts(second * SECOND..(second + 1) * SECOND), expected, "second {second}");
        }
    }

    #[test]
    fn last_link_of_a_cut_off_host_to_recover_is_not_attributed_to_its_peer() {
        let ends = [(([0, 1], 0), 5 * SECOND), (([0, 2], 0), 5 * SECOND), (([0, 3], 0), 7 * SECOND)].into();
        assert_eq!(LinkCuts { ends }.list_cut_hosts(6 * SECOND..7 * SECOND), [0]);
    }

    #[test]
    fn cut_that_is_shorter_than_a_second_marks_its_slot() {
        let mut monitor = LinkMonitor::new(1);
        monitor.record_silences(11 * SECOND, &[(0, Duration::from_millis(900))]);
        monitor.record_silences(11 * SECOND + 1, &[(0, Duration::ZERO)]);
        assert_eq!(
            monitor.create_report(0).cuts.list_cut_hosts(10 * SECOND..11 * SECOND),
            [0],
            "the cut marks no slot"
        );
    }

    /// Returns the failures in second 10 after a link was silent for `silence_ms` until second 11.
    fn list_failure_kinds(silence_ms: u64) -> Vec<FailureKind> {
        let mut monitor = LinkMonitor::new(1);
        monitor.record_silences(11 * SECOND, &[(0, Duration::from_millis(silence_ms))]);
        let (cuts, times) = (monitor.create_report(0).cuts, 10 * SECOND..11 * SECOND);
        cuts.list_failures(times).into_iter().map(|(_, kind)| kind).collect()
    }

    #[test]
    fn only_a_cut_of_over_a_second_makes_a_host_unreachable() {
        assert_eq!(list_failure_kinds(70), []);
        assert_eq!(list_failure_kinds(220), [FailureKind::MessageLoss]);
        assert_eq!(list_failure_kinds(1000), [FailureKind::MessageLoss]);
        assert_eq!(list_failure_kinds(1020), [FailureKind::HostUnreachable]);
    }

    #[test]
    fn short_cuts_among_healthy_hosts_do_not_make_them_unreachable_in_place_of_a_killed_one() {
        let long_cuts = (0..4).map(|host| (([host, 4], 5 * SECOND), 20 * SECOND));
        let links = (0..4).flat_map(|host| (0..4).filter(move |&peer| peer != host).map(move |peer| [host, peer]));
        let short_cuts = links.map(|link| ((link, 6 * SECOND), 6 * SECOND + 300 * MILLISECOND));
        let cuts = LinkCuts { ends: long_cuts.chain(short_cuts).collect() };
        assert_eq!(cuts.list_failures(5 * SECOND..6 * SECOND), [(4, FailureKind::HostUnreachable)]);
        let failures = cuts.list_failures(6 * SECOND..7 * SECOND);
        assert_eq!(failures[0], (4, FailureKind::HostUnreachable));
        assert_eq!(failures[1..], [3, 2, 1].map(|host| (host, FailureKind::MessageLoss)));
    }

    #[test]
    fn single_long_cut_of_a_cut_off_host_is_not_attributed_to_its_peer() {
        let links = Vec::from_iter((1..5).flat_map(|peer| [[0, peer], [peer, 0]]));
        for &long_link in &links {
            let get_end = |link| if link == long_link { 1010 * MILLISECOND } else { 990 * MILLISECOND };
            let cuts = LinkCuts { ends: links.iter().map(|&link| ((link, 0), get_end(link))).collect() };
            assert_eq!(cuts.list_failures(0..SECOND), [(0, FailureKind::HostUnreachable)], "link {long_link:?}");
        }
    }

    #[test]
    fn restarted_host_reports_the_stored_cuts_up_to_its_time_bound() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        let ends = [(([1, 0], 5 * SECOND), 30 * SECOND), (([1, 2], 20 * SECOND), 30 * SECOND)].into();
        LinkCuts { ends }.write_file(&layout).unwrap();
        write_json(&layout.get_time_bound_path(), &(10 * SECOND - 1), Durability::Unsynced).unwrap();
        let monitor = Arc::new(Mutex::new(LinkMonitor::new(1)));
        start_cut_writer(layout, monitor.clone()).unwrap();
        assert_eq!(monitor.lock().create_report(0).cuts.ends, [(([1, 0], 5 * SECOND), 10 * SECOND - 1)].into());
    }
}
