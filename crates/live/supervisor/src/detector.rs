//! The coordinator's failure detector: for how long each host, and each link between two hosts, has not worked.

use std::collections::{BTreeMap, BTreeSet};

use crate::settings::HostIndex;

/// A host that has not answered for this long is named as the cause of a wait, and is not asked to join a generation.
pub(crate) const SILENCE_TICKS: u64 = 10;

/// A host, and the peer from which it hears nothing.
type Link = [HostIndex; 2];

#[derive(Default)]
pub(crate) struct FailureDetector {
    answer_ticks: BTreeMap<HostIndex, u64>,
    /// When the coordinator learned of each host that has joined. It has polled the others from tick 0 on.
    first_ticks: BTreeMap<HostIndex, u64>,
    /// The tick at which each was first reported.
    broken_links: BTreeMap<Link, u64>,
    /// The hosts that have timed out and have not returned, also while another broken link defers their failover.
    absent_hosts: BTreeSet<HostIndex>,
    /// When a host that had timed out last returned.
    returned_at: Option<u64>,
}

impl FailureDetector {
    pub fn add_host(&mut self, host: HostIndex, tick: u64) {
        self.first_ticks.entry(host).or_insert(tick);
    }

    /// Returns whether a host that has joined may not have had the time for its first answer.
    pub fn has_unheard_host(&self, tick: u64) -> bool {
        self.first_ticks
            .iter()
            .any(|(host, first)| !self.answer_ticks.contains_key(host) && tick - first < SILENCE_TICKS)
    }

    pub fn record_answer(&mut self, host: HostIndex, silent_peers: &BTreeSet<HostIndex>, tick: u64) {
        self.answer_ticks.insert(host, tick);
        self.broken_links.retain(|[reporter, peer], _| *reporter != host || silent_peers.contains(peer));
        silent_peers.iter().for_each(|&peer| _ = self.broken_links.entry([host, peer]).or_insert(tick));
    }

    /// Restarts the timers of the links of `host`, whose failure has another cause.
    pub fn reset_links(&mut self, host: HostIndex) {
        self.broken_links.retain(|link, _| !link.contains(&host));
    }

    pub fn is_answering(&self, host: HostIndex, tick: u64) -> bool {
        self.answer_ticks.get(&host).is_some_and(|answer_tick| tick - answer_tick < SILENCE_TICKS)
    }

    /// Returns those of `hosts` that have not answered the coordinator, or another host, for `timeout_ticks`.
    ///
    /// Hosts that fail together return one by one, so each return gives the others that timeout again.
    pub fn list_lost_hosts(
        &mut self,
        hosts: &BTreeSet<HostIndex>,
        timeout_ticks: u64,
        tick: u64,
    ) -> BTreeSet<HostIndex> {
        let timeout_ticks = timeout_ticks.max(SILENCE_TICKS);
        let mut links = std::mem::take(&mut self.broken_links);
        links.retain(|link, _| link.iter().all(|host| hosts.contains(host) && self.is_answering(*host, tick)));
        self.broken_links = links;
        let list_links = |min_ticks| {
            let links = self.broken_links.iter().filter(|&(_, since)| tick - since >= min_ticks);
            Vec::from_iter(links.map(|(&link, _)| link))
        };
        // The reports of one cut arrive one by one, so the links that have not timed out yet count too.
        let (mut cut_hosts, timed_out_links) = (select_cut_hosts(list_links(0)), list_links(timeout_ticks));
        // Each host needs a timed-out link that no earlier one explains, because every host has one to a cut-off host.
        let mut unexplained_links = timed_out_links.clone();
        if !cut_hosts.iter().all(|host| unexplained_links.extract_if(.., |link| link.contains(host)).count() > 0) {
            cut_hosts.clear();
        }
        let get_last_tick = |host| self.answer_ticks.get(&host).or(self.first_ticks.get(&host)).unwrap_or(&0);
        let has_timed_out = |host: &HostIndex| tick - get_last_tick(*host) >= timeout_ticks;
        let silent_hosts = hosts.iter().copied().filter(has_timed_out);
        let failed_hosts = BTreeSet::from_iter(silent_hosts.clone().chain(select_cut_hosts(timed_out_links)));
        let lost_hosts = BTreeSet::from_iter(silent_hosts.chain(cut_hosts));
        if self.absent_hosts.difference(&failed_hosts).any(|host| hosts.contains(host)) {
            self.returned_at = Some(tick);
        }
        self.absent_hosts = &(&self.absent_hosts | &lost_hosts) & &failed_hosts;
        if self.returned_at.is_some_and(|it| tick - it < timeout_ticks) { BTreeSet::new() } else { lost_hosts }
    }
}

/// Returns few hosts without which none of the `broken_links` remains. Of two hosts with equally many, it prefers the one
/// that is silent more often, and then the higher index.
pub fn select_cut_hosts(mut broken_links: Vec<Link>) -> Vec<HostIndex> {
    let select_host = || {
        let mut link_counts = BTreeMap::<_, (usize, usize)>::new();
        broken_links.iter().flatten().for_each(|&host| link_counts.entry(host).or_default().0 += 1);
        broken_links.iter().for_each(|&[_, peer]| link_counts.entry(peer).or_default().1 += 1);
        let (host, _) = link_counts.into_iter().max_by_key(|&(_, counts)| counts)?;
        broken_links.retain(|link| !link.contains(&host));
        Some(host)
    };
    std::iter::from_fn(select_host).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the hosts that count as lost at each tick. `get_answer` maps a host and a tick to its silent peers.
    fn list_verdicts(get_answer: impl Fn(HostIndex, u64) -> Option<Vec<HostIndex>>) -> Vec<Vec<HostIndex>> {
        let (mut detector, hosts) = (FailureDetector::default(), BTreeSet::from_iter(0..5));
        Vec::from_iter((0..100).map(|tick| {
            for (host, peers) in hosts.iter().filter_map(|&host| Some((host, get_answer(host, tick)?))) {
                detector.record_answer(host, &peers.into_iter().collect(), tick);
            }
            Vec::from_iter(detector.list_lost_hosts(&hosts, 30, tick))
        }))
    }

    #[test]
    fn flapping_link_defers_the_failover_of_another_host_only_while_it_is_down() {
        let verdicts = list_verdicts(|host, tick| match host {
            4 => Some(vec![0, 1, 2, 3]),
            1 if tick % 10 == 1 => Some(vec![2, 4]),
            _ => Some(vec![4]),
        });
        assert_eq!(verdicts[29..33], [vec![], vec![4], vec![], vec![4]]);
    }

    #[test]
    fn return_of_a_cut_off_host_restarts_the_timeout_of_another() {
        let verdicts = list_verdicts(|host, tick| match (host, tick) {
            (0, ..35) => Some(vec![3]),
            (1, _) => Some(vec![4]),
            _ => Some(Vec::new()),
        });
        assert_eq!([34, 35, 64, 65].map(|tick| verdicts[tick].clone()), [vec![3, 4], vec![], vec![], vec![4]]);
    }

    #[test]
    fn cut_off_host_is_lost_although_a_peer_reports_the_cut_first() {
        let verdicts = list_verdicts(|host, tick| match (host, tick) {
            (0, 1..) => Some(vec![1, 2, 3, 4]),
            (4, _) | (_, 1..) => Some(vec![0]),
            _ => Some(Vec::new()),
        });
        assert_eq!(verdicts.iter().find(|hosts| !hosts.is_empty()), Some(&vec![0]));
    }

    #[test]
    fn stale_report_of_a_broken_link_loses_only_its_reporter() {
        let verdicts = list_verdicts(|host, tick| if host == 0 { (tick == 0).then(|| vec![3]) } else { Some(vec![]) });
        assert_eq!(BTreeSet::from_iter(verdicts.concat()), [0].into());
    }
}
