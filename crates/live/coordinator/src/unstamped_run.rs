//! Validates a run that predates the replicated log, before its first generation. Nobody has recorded the versions of its
//! stores, so they are compared with the recording and with each other.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use slotsim_agent::host::UnstampedData;
use slotsim_clock::ClockMode;
use slotsim_control::plan::Plan;
use slotsim_results::{Progress, RowOutcome, RunDirectory};
use slotsim_supervisor::HostIndex;
use slotsim_types::{Config, Digest, Nanos, ProtocolTime, SECOND, Slot, Stake};

/// On the wall clock, a host reports its time up to this long before it has stored it.
const MAX_UNSTORED_DURATION: Nanos = 2 * SECOND;

/// What the run directory shows.
#[derive(Default)]
pub struct RecordedRun {
    saved_slot: Slot,
    /// The block of each saved row, from slot 1 on. Empty after a violation, because the run itself may have forked.
    block_ids: Vec<Option<Digest>>,
    /// The time in the last report of each host.
    pub host_times: Vec<ProtocolTime>,
}

impl RecordedRun {
    pub fn read(directory: &RunDirectory, progress: &Progress) -> RecordedRun {
        // `resume` writes the rows again from the recording, so it does not need them.
        let rows = directory.read_rows().unwrap_or_default().into_iter().take(progress.saved_slot.0 as usize);
        let rows = rows.take_while(|row| row.outcome != RowOutcome::Unsaved && !progress.has_violation);
        RecordedRun {
            saved_slot: progress.saved_slot,
            block_ids: rows.map(|row| row.block_id).collect(),
            host_times: Vec::new(),
        }
    }

    pub fn get_last_row_slot(&self) -> Slot {
        Slot(self.block_ids.len() as u64)
    }

    /// Fails if the data of `hosts` is older than the rest of the run, or of another timeline.
    pub fn check_hosts(
        &self,
        (config, plan): (&Config, &Plan),
        hosts: &BTreeMap<HostIndex, UnstampedData>,
        lost_hosts: &BTreeSet<HostIndex>,
    ) -> Result<()> {
        let iter_stores = || hosts.values().flat_map(|host| &host.stores);
        let (run_time, tolerance) = match plan.clock {
            ClockMode::Wall => (ProtocolTime::ZERO, MAX_UNSTORED_DURATION),
            _ => (
                iter_stores().map(|store| store.voted_at).fold(ProtocolTime::ZERO, Ord::max),
                config.timing.slot_duration / 10,
            ),
        };
        for (index, host) in hosts.iter().filter(|(index, host)| !host.stores.is_empty() && !lost_hosts.contains(index))
        {
            let reached_time = run_time.max(self.host_times[*index]);
            ensure!(
                host.end_time + tolerance >= reached_time,
                "the data of {} is an old copy: its clock ends in slot {}, and the run had reached slot {}; restore the latest data",
                plan.get_host_name(*index),
                config.get_slot_at(host.end_time),
                config.get_slot_at(reached_time)
            );
        }
        // A quorum has flushed a lock above each saved slot, and the other validators need not have voted.
        let saved_slot = iter_stores().map(|store| store.saved_slot).fold(self.saved_slot, Slot::max);
        let validators = Vec::from_iter(iter_stores().filter(|store| config.is_validator(store.node)));
        let lock_count = validators.iter().filter(|store| store.lock_slot > saved_slot).count();
        let wiped_count =
            validators.iter().filter(|store| store.lock_slot <= saved_slot && store.has_recorded_loss).count();
        ensure!(
            saved_slot == Slot::GENESIS
                || lock_count as Stake + (wiped_count as Stake).max(config.get_witness_threshold() - 1)
                    >= config.get_quorum(),
            "the run had saved slot {saved_slot}, but the stores of only {lock_count} of {} validators show that, so the \
             others are absent or old copies; restore the latest data",
            config.validator_count
        );
        for (node, block) in iter_stores().filter_map(|store| Some((store.node, store.block?))) {
            let row_id = (block.0.0 as usize).checked_sub(1).and_then(|index| self.block_ids.get(index));
            ensure!(
                row_id.is_none_or(|id| *id == Some(block.1)),
                "the store of node {node} is from another timeline of the run: its block of slot {} is not that in \
                 slots.csv; restore this run's store, or delete it",
                block.0
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use slotsim_agent::host::UnstampedStore;
    use slotsim_types::NodeId;

    use super::*;

    /// Returns the refusal of seven hosts with one validator each that have saved slot 20, after `change` of the first
    /// `changed_count`.
    fn find_refusal(clock: ClockMode, changed_count: usize, change: fn(&mut UnstampedData)) -> String {
        let (time, id) = (25 * SECOND, Digest::default());
        let create_host = |index| {
            let (node, block) = (NodeId(index as u32), Some((Slot(20), id)));
            let store = UnstampedStore {
                node,
                lock_slot: Slot(21),
                saved_slot: Slot(20),
                voted_at: ProtocolTime::from_nanos(time),
                has_recorded_loss: false,
                block,
            };
            (index, UnstampedData { stores: vec![store], end_time: ProtocolTime::from_nanos(time) })
        };
        let mut hosts = BTreeMap::from_iter((0..7).map(create_host));
        hosts.values_mut().take(changed_count).for_each(change);
        let host_times = vec![ProtocolTime::from_nanos(if clock == ClockMode::Wall { time } else { 0 }); 7];
        let run = RecordedRun { saved_slot: Slot(20), block_ids: vec![Some(id); 20], host_times };
        let result =
            run.check_hosts((&Config::new_uniform(7, 1), &Plan { clock, ..Plan::default() }), &hosts, &[].into());
        result.err().map(|error| error.to_string()).unwrap_or_default()
    }

    #[test]
    fn host_that_ends_before_its_report_or_the_votes_of_others_is_refused() {
        for clock in [ClockMode::Paced, ClockMode::Wall] {
            assert_eq!(find_refusal(clock, 0, |_| ()), "");
            assert!(
                find_refusal(clock, 1, |host| host.end_time = ProtocolTime::from_nanos(22 * SECOND))
                    .contains("is an old copy")
            );
        }
    }

    #[test]
    fn old_stores_are_refused_once_a_third_of_the_voters_lack_their_lock_without_a_recorded_loss() {
        let remove_lock: fn(&mut UnstampedData) = |host| host.stores[0].lock_slot = Slot(5);
        assert_eq!(find_refusal(ClockMode::Paced, 4, remove_lock), "");
        assert!(find_refusal(ClockMode::Paced, 5, remove_lock).contains("only 2 of 7 validators"));
        let wipe_store =
            |host: &mut UnstampedData| (host.stores[0].lock_slot, host.stores[0].has_recorded_loss) = (Slot(0), true);
        assert_eq!(find_refusal(ClockMode::Paced, 7, wipe_store), "");
    }

    #[test]
    fn store_with_another_block_than_its_row_is_refused() {
        let replace_block =
            |host: &mut UnstampedData| host.stores[0].block = Some((Slot(9), Digest::compute("test", &1u8)));
        assert!(find_refusal(ClockMode::Paced, 1, replace_block).contains("node 0 is from another timeline"));
    }
}
