//! Decides whether the data of a stopped run is of one moment, so that its nodes can continue the chain from it.

use slotsim_types::{Config, Nanos, SECOND, Slot};

use crate::stored_data::HostData;

/// A host publishes its time before it has stored it, so without a clock limit its data may end this long before that.
const MAX_UNSTORED_DURATION: Nanos = 2 * SECOND;
/// A clock that waits at its limit reads a little more. The tolerance is the slot length divided by this.
const LIMIT_TOLERANCE_DIVISOR: Nanos = 10;

/// How far the checker's synced evidence reaches.
#[derive(Clone, Copy, Default)]
pub struct EvidenceEnd {
    pub watermark: Nanos,
    pub saved_slot: Slot,
    pub has_violation: bool,
}

pub struct StoppedHost<'a> {
    pub index: usize,
    pub data: &'a HostData,
    /// The time in the host's last report in the run directory.
    pub reported_time: Nanos,
    /// Whether the user has declared its data lost.
    pub is_lost: bool,
}

/// A host whose data is older than the rest of the run.
#[derive(Debug)]
pub struct OldCopy {
    pub host_index: usize,
    pub cause: String,
}

pub fn find_old_copy(config: &Config, evidence: EvidenceEnd, hosts: &[StoppedHost]) -> Option<OldCopy> {
    let nodes = hosts.iter().flat_map(|host| &host.data.nodes);
    let saved_slot = nodes.map(|node| node.saved_slot).fold(evidence.saved_slot, Slot::max);
    compare_times(config, evidence.watermark, hosts)
        .or_else(|| compare_locks(config, saved_slot, hosts))
        .or_else(|| find_missing_voter(config, saved_slot, hosts))
        .or_else(|| compare_certificates(config, hosts))
        .or_else(|| compare_store_files(config, hosts))
        .or_else(|| find_file_above_locks(config, hosts))
}

/// No protocol clock passes the limit of any host, so every later time proves that the limit is from an old copy.
fn compare_times(config: &Config, watermark: Nanos, hosts: &[StoppedHost]) -> Option<OldCopy> {
    let nodes = hosts.iter().flat_map(|host| &host.data.nodes);
    let run_time = nodes.map(|node| node.signed_at).fold(watermark, Nanos::max);
    hosts.iter().filter(|host| !host.is_lost).find_map(|host| {
        let (end_time, tolerance, reached_time) = match host.data.clock_limit {
            Some(limit) => {
                (limit, config.timing.slot_duration / LIMIT_TOLERANCE_DIVISOR, run_time.max(host.reported_time))
            }
            None => (host.data.end_time, MAX_UNSTORED_DURATION, host.reported_time),
        };
        let [end_slot, reached_slot] = [end_time, reached_time].map(|time| config.get_slot_at(time));
        (reached_time > end_time + tolerance).then(|| OldCopy {
            host_index: host.index,
            cause: format!("its clock ends in slot {end_slot}, and the run had reached slot {reached_slot}"),
        })
    })
}

/// A quorum of validators has flushed a lock above each saved slot. If a third of all validators no longer have that lock,
/// the others can save another chain. Only a disk loss that the run has recorded or the user has declared is exempt.
fn compare_locks(config: &Config, saved_slot: Slot, hosts: &[StoppedHost]) -> Option<OldCopy> {
    let nodes = hosts.iter().flat_map(|host| host.data.nodes.iter().map(move |node| (host, node)));
    let validators = nodes.filter(|(_, data)| config.is_validator(data.node));
    let (holders, mut stale_validators): (Vec<_>, Vec<_>) =
        validators.partition(|(_, node)| node.lock_slot > saved_slot);
    let lost_store_count = (stale_validators.iter())
        .filter(|(host, node)| {
            host.is_lost || ((!node.is_store_intact || node.is_store_outdated()) && node.disk_loss_slot.is_none())
        })
        .count();
    stale_validators.retain(|(host, node)| !host.is_lost && node.disk_loss_slot < Some(saved_slot));
    let is_tolerated = holders.len() + config.get_witness_threshold() > config.get_quorum();
    // That many need not have voted. Declared, erased and old stores together may not be a quorum, just as no kind alone may.
    let is_explained = stale_validators.len() <= config.validator_count as usize - config.get_quorum()
        && lost_store_count < config.get_quorum();
    let (host, oldest) = stale_validators.iter().min_by_key(|(_, node)| node.lock_slot)?;
    let store_state = match oldest.is_store_intact {
        true => format!("ends in slot {}", oldest.lock_slot),
        false => "is absent or corrupt".into(),
    };
    (saved_slot > Slot::GENESIS && !is_tolerated && !is_explained).then(|| OldCopy {
        host_index: host.index,
        cause: format!(
            "the run had saved slot {saved_slot}, but the stores of only {} of {} validators show that, and the store of \
             validator {} {store_state}",
            holders.len(),
            config.validator_count,
            oldest.node
        ),
    })
}

/// A host on the wall clock can end before the others, but a quorum of validators has voted after `saved_slot`.
fn find_missing_voter(config: &Config, saved_slot: Slot, hosts: &[StoppedHost]) -> Option<OldCopy> {
    let get_end_slot = |host: &StoppedHost| config.get_slot_at(host.data.end_time + host.data.max_clock_offset);
    let early_hosts = hosts.iter().filter(|host| !host.is_lost && get_end_slot(host) < saved_slot);
    let nodes = early_hosts.flat_map(|host| host.data.nodes.iter().map(move |data| (host, data.node)));
    let validators = nodes.filter(|&(_, node)| config.is_validator(node));
    let active_count = config.validator_count as usize - validators.clone().count();
    let (host, _) = validators.min_by_key(|(host, _)| host.data.end_time)?;
    (active_count < config.get_quorum()).then(|| OldCopy {
        host_index: host.index,
        cause: format!(
            "its clock ends in slot {}, and the run had saved slot {saved_slot}, which takes {} validators, but the clocks \
             of only {active_count} reach that slot",
            get_end_slot(host),
            config.get_quorum()
        ),
    })
}

/// A host was active in each slot for which the chain of any host has a certificate that one of its validators has signed.
fn compare_certificates(config: &Config, hosts: &[StoppedHost]) -> Option<OldCopy> {
    let find_certified_slot =
        |index| hosts.iter().filter_map(|host| host.data.certified_slots.get(&index).copied()).max();
    hosts.iter().filter(|host| !host.is_lost).find_map(|host| {
        let slot = host.data.nodes.iter().filter_map(|data| find_certified_slot(data.node.0)).max()?;
        let end_slot = config.get_slot_at(host.data.end_time);
        (config.get_slot_start(slot) > host.data.end_time + host.data.max_clock_offset + MAX_UNSTORED_DURATION).then(
            || OldCopy {
                host_index: host.index,
                cause: format!(
                    "its clock ends in slot {end_slot}, and one of its validators has signed in slot {slot}"
                ),
            },
        )
    })
}

/// A restore over a host's directory keeps the store files that were created after the copy. A node would take them for its own.
fn compare_store_files(config: &Config, hosts: &[StoppedHost]) -> Option<OldCopy> {
    hosts.iter().filter(|host| !host.is_lost).find_map(|StoppedHost { index, data, .. }| {
        let tolerance = if data.clock_limit.is_some() { config.timing.slot_duration } else { MAX_UNSTORED_DURATION };
        let max_slot = config.get_slot_at(data.end_time + data.max_clock_offset + tolerance);
        let node = data.nodes.iter().find(|node| node.is_store_intact && node.file_slot > max_slot.max(node.lock_slot))?;
        Some(OldCopy {
            host_index: *index,
            cause: format!(
                "its clock ends in slot {}, and the store of node {} has a file of slot {}, as after a restore over the run",
                config.get_slot_at(data.end_time),
                node.node,
                node.file_slot
            ),
        })
    })
}

/// A store has files only of committed slots, so a quorum has flushed a lock in the slot of each file or later, even if a power
/// loss has erased the commit from every log.
fn find_file_above_locks(config: &Config, hosts: &[StoppedHost]) -> Option<OldCopy> {
    let nodes = hosts.iter().flat_map(|host| host.data.nodes.iter().map(move |node| (host.index, node)));
    let (host_index, node) = nodes.max_by_key(|(_, node)| node.file_slot)?;
    compare_locks(config, node.file_slot - 1, hosts).map(|_| OldCopy {
        host_index,
        cause: format!(
            "the store of node {} has a file of slot {}, which the locks of too few validators reach, as after a restore over \
             the run",
            node.node, node.file_slot
        ),
    })
}

#[cfg(test)]
mod tests {
    use slotsim_types::NodeId;

    use super::*;
    use crate::stored_data::NodeData;

    /// Returns a host whose one validator voted in `slot` and was killed late in that slot.
    fn create_host(config: &Config, index: usize, slot: u64) -> HostData {
        let (signed_at, limit) = (config.get_slot_start(Slot(slot)), config.get_slot_start(Slot(slot + 2)) - 1);
        let node = NodeData {
            node: NodeId(index as u32),
            signed_at,
            saved_slot: Slot(slot - 1),
            lock_slot: Slot(slot),
            is_store_intact: true,
            ..NodeData::default()
        };
        HostData { nodes: vec![node], clock_limit: Some(limit), end_time: limit, ..HostData::default() }
    }

    /// Returns the index of the refused host, if the evidence ends with `checked_slot` and the hosts in `slots`.
    fn find_refused_host(checked_slot: u64, slots: [u64; 7], change: impl Fn(&mut HostData)) -> Option<usize> {
        let config = Config::new_uniform(7, 2);
        let mut data: Vec<_> = (0..7).map(|index| create_host(&config, index, slots[index])).collect();
        data.iter_mut().for_each(change);
        let create_stopped_host = |(index, data)| StoppedHost { index, data, reported_time: 0, is_lost: false };
        let hosts: Vec<_> = data.iter().enumerate().map(create_stopped_host).collect();
        let watermark = config.get_slot_start(Slot(checked_slot + 1));
        let evidence = EvidenceEnd { watermark, saved_slot: Slot(checked_slot - 1), has_violation: false };
        find_old_copy(&config, evidence, &hosts).map(|copy| copy.host_index)
    }

    #[test]
    fn current_data_is_accepted_with_evidence_of_any_age() {
        assert_eq!([1, 20].map(|checked_slot| find_refused_host(checked_slot, [20; 7], |_| {})), [None; 2]);
    }

    #[test]
    fn data_that_lacks_one_checked_slot_is_refused() {
        assert_eq!(find_refused_host(21, [20; 7], |_| {}), Some(0));
    }

    #[test]
    fn host_that_is_older_than_the_others_is_refused_without_current_evidence() {
        assert_eq!(find_refused_host(1, [20, 20, 20, 17, 20, 20, 20], |_| {}), Some(3));
    }

    #[test]
    fn old_stores_are_refused_once_they_prove_that_a_third_has_lost_its_votes() {
        let remove_limit = |data: &mut HostData| (data.clock_limit, data.end_time) = (None, 1000 * SECOND);
        assert_eq!(find_refused_host(1, [17, 16, 18, 19, 20, 20, 20], remove_limit), None);
        assert_eq!(find_refused_host(1, [17, 16, 18, 19, 19, 20, 20], remove_limit), Some(1));
    }

    #[test]
    fn hosts_without_a_clock_limit_may_end_early_only_if_the_others_have_a_quorum() {
        let remove_limit = |data: &mut HostData| data.clock_limit = None;
        assert_eq!(find_refused_host(1, [6, 5, 30, 30, 30, 30, 30], remove_limit), None);
        assert_eq!(find_refused_host(1, [6, 5, 6, 30, 30, 30, 30], remove_limit), Some(1));
        let extend_later_hosts = |data: &mut HostData| {
            remove_limit(data);
            data.end_time += Nanos::from(data.nodes[0].node.0) * 100 * SECOND;
        };
        assert_eq!(find_refused_host(1, [5; 7], extend_later_hosts), None, "the others have saved no later slot");
    }

    #[test]
    fn one_early_host_is_refused_if_a_later_certificate_has_its_signature() {
        for (certified_slot, expected) in [(5, None), (20, Some(2))] {
            let add_certificate = |data: &mut HostData| {
                (data.clock_limit, data.certified_slots) = (None, [(2, Slot(certified_slot))].into())
            };
            assert_eq!(find_refused_host(1, [30, 30, 5, 30, 30, 30, 30], add_certificate), expected);
        }
    }

    #[test]
    fn slots_after_the_end_time_are_accepted_only_as_far_as_clocks_were_ahead() {
        for (offset_slot_count, expected) in [(8, None), (3, Some(0))] {
            let end_eight_slots_earlier = |data: &mut HostData| {
                let slot_duration = Config::new_uniform(7, 2).timing.slot_duration;
                data.nodes[0].signed_at -= 8 * slot_duration;
                data.end_time -= 8 * slot_duration;
                (data.clock_limit, data.max_clock_offset) = (Some(data.end_time), offset_slot_count * slot_duration);
                data.certified_slots = [(0, Slot(20))].into();
            };
            assert_eq!(find_refused_host(1, [20; 7], end_eight_slots_earlier), expected);
        }
    }

    #[test]
    fn store_file_of_a_slot_that_no_clock_had_reached_is_refused() {
        for (file_slot, max_clock_offset, expected) in [(21, 0, None), (24, 0, Some(0)), (24, 100 * SECOND, None)] {
            let add_file = |data: &mut HostData| {
                (data.nodes[0].file_slot, data.max_clock_offset) = (Slot(file_slot), max_clock_offset);
                // The other validators have voted in that slot, so only the clock decides.
                if data.nodes[0].node != NodeId(0) {
                    data.nodes[0].lock_slot = Slot(file_slot);
                }
            };
            assert_eq!(find_refused_host(20, [20; 7], add_file), expected);
        }
    }

    #[test]
    fn only_a_disk_loss_after_the_last_save_explains_an_old_store() {
        for (disk_loss_slot, is_store_intact, expected) in [
            (Some(Slot(20)), true, None),
            (Some(Slot(20)), false, None),
            (None, false, Some(0)),
            (Some(Slot(5)), true, Some(0)),
        ] {
            let lose_votes = |data: &mut HostData| {
                data.nodes[0] = NodeData { lock_slot: Slot(10), disk_loss_slot, is_store_intact, ..data.nodes[0] }
            };
            assert_eq!(find_refused_host(20, [20; 7], lose_votes), expected);
        }
    }

    #[test]
    fn stores_that_lack_a_logged_vote_count_toward_a_lost_quorum() {
        let config = Config::new_uniform(7, 2);
        for (old_count, voted_slot, expected) in [(2, 20, Some(3)), (1, 20, None), (2, 5, None)] {
            let mut data: Vec<_> = (0..7).map(|index| create_host(&config, index, 20)).collect();
            for host in &mut data[..3 + old_count] {
                host.nodes[0] = NodeData { lock_slot: Slot(5), voted_slot: Slot(voted_slot), ..host.nodes[0] };
            }
            let create_stopped_host = |(index, data)| StoppedHost { index, data, reported_time: 0, is_lost: index < 3 };
            let hosts: Vec<_> = data.iter().enumerate().map(create_stopped_host).collect();
            assert_eq!(find_old_copy(&config, EvidenceEnd::default(), &hosts).map(|copy| copy.host_index), expected);
        }
    }

    #[test]
    fn stores_that_end_before_their_latest_flush_count_toward_a_lost_quorum() {
        let config = Config::new_uniform(7, 2);
        for (old_count, flush_offset, expected) in [(2, 900, Some(3)), (1, 900, None), (2, 100, None)] {
            let mut data: Vec<_> = (0..7).map(|index| create_host(&config, index, 20)).collect();
            let (store_log_end, flush_position) = (Some((1, 100)), Some((1, flush_offset)));
            for host in &mut data[..3 + old_count] {
                host.nodes[0] = NodeData { lock_slot: Slot(5), store_log_end, flush_position, ..host.nodes[0] };
            }
            let create_stopped_host = |(index, data)| StoppedHost { index, data, reported_time: 0, is_lost: index < 3 };
            let hosts: Vec<_> = data.iter().enumerate().map(create_stopped_host).collect();
            assert_eq!(find_old_copy(&config, EvidenceEnd::default(), &hosts).map(|copy| copy.host_index), expected);
        }
    }

    #[test]
    fn erased_and_declared_stores_are_accepted_only_while_they_are_no_quorum() {
        let config = Config::new_uniform(7, 2);
        for (absent_count, declared_count) in (1..=7).flat_map(|count| (0..count.min(5)).map(move |it| (count, it))) {
            let mut data: Vec<_> = (0..7).map(|index| create_host(&config, index, 20)).collect();
            for host in &mut data[..absent_count] {
                host.nodes[0] = NodeData { lock_slot: Slot::GENESIS, is_store_intact: false, ..host.nodes[0] };
            }
            let create_stopped_host =
                |(index, data)| StoppedHost { index, data, reported_time: 0, is_lost: index < declared_count };
            let hosts: Vec<_> = data.iter().enumerate().map(create_stopped_host).collect();
            let is_refused = find_old_copy(&config, EvidenceEnd::default(), &hosts).is_some();
            assert_eq!(
                is_refused,
                absent_count >= 5,
                "{absent_count} absent stores, of which {declared_count} are declared"
            );
        }
    }

    #[test]
    fn snapshot_of_a_commit_that_no_log_shows_is_accepted_if_its_voters_have_their_locks() {
        for (lock_slots, disk_loss_slot, is_refused) in [
            ([15, 15, 16, 16, 16, 16, 16], None, false),
            ([15, 15, 0, 0, 16, 16, 16], None, false),
            ([15, 15, 0, 0, 0, 0, 0], Some(Slot(16)), false),
            ([15, 15, 15, 15, 15, 16, 16], None, true),
        ] {
            let add_snapshot = |data: &mut HostData| {
                let lock_slot = Slot(lock_slots[data.nodes[0].node.as_usize()]);
                let disk_loss_slot = disk_loss_slot.filter(|_| lock_slot == Slot::GENESIS);
                data.nodes[0] = NodeData { lock_slot, file_slot: Slot(16), disk_loss_slot, ..data.nodes[0] };
            };
            assert_eq!(find_refused_host(15, [15; 7], add_snapshot).is_some(), is_refused, "{lock_slots:?}");
        }
    }
}
