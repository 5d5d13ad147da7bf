//! The coordinator's decisions to begin and to complete a checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::checkpoint::{Party, select_holders};
use crate::entry::Entry;
use crate::message::HostStatus;
use crate::replica::Replica;
use crate::settings::{HostIndex, ReplaySettings, convert_to_ticks};
use slotsim_types::ProtocolTime;

/// A checkpoint that is still incomplete after this many ticks is replaced. Each such timeout doubles the next,
/// because a large run on few cores may need longer for every checkpoint.
const COMPLETION_TIMEOUT_TICKS: u64 = 600;

#[derive(Default)]
pub(crate) struct Checkpointer {
    /// Whether the next checkpoint does not wait for its interval.
    pub is_urgent: bool,
    begun_at: u64,
    timeout_count: u32,
}

impl Checkpointer {
    /// Call it only while a generation runs.
    pub fn handle_tick(
        &mut self,
        replica: &mut Replica,
        settings: &ReplaySettings,
        statuses: &BTreeMap<HostIndex, HostStatus>,
    ) {
        if !replica.iter_proposals().any(Entry::is_of_one_generation)
            && let Some(entry) = self.create_entry(replica, settings, statuses)
        {
            replica.add_proposal(entry);
        }
    }

    fn create_entry(
        &mut self,
        replica: &Replica,
        settings: &ReplaySettings,
        statuses: &BTreeMap<HostIndex, HostStatus>,
    ) -> Option<Entry> {
        let (state, elapsed_ticks) = (&replica.state, replica.tick - self.begun_at);
        let (generation, start) = state.lineage.generations.last()?;
        let mut has_timed_out = false;
        if let Some(plan) = &state.pending_checkpoint {
            let reports = statuses.iter().map(|(&host, status)| (Party::Host(host), &status.stored_parts));
            let reports = BTreeMap::from_iter(reports.chain([(Party::Coordinator, &replica.stored_parts)]));
            if let Some(checkpoint) = plan.try_complete(&reports) {
                return Some(Entry::CompleteCheckpoint(Arc::new(checkpoint)));
            }
            let is_abandoned = reports.values().any(|report| report.id == plan.id && report.is_abandoned);
            if !is_abandoned && elapsed_ticks < COMPLETION_TIMEOUT_TICKS << self.timeout_count {
                return None;
            }
            has_timed_out = !is_abandoned;
        }
        let previous = state.last_begun_checkpoint;
        // After a recovery there is no checkpoint, or the next failure would repeat the same replay.
        let has_recovered = previous.generation != generation.id && start.time > ProtocolTime::ZERO;
        let has_interval_passed = elapsed_ticks >= convert_to_ticks(settings.checkpoint_interval);
        let is_due = (has_interval_passed || self.is_urgent) && state.bound >= previous.time;
        let is_far = settings.checkpoint_spacing.is_some_and(|it| state.bound >= previous.time + it.due_duration);
        if !(has_recovered || is_due || is_far) {
            return None;
        }
        self.begun_at = replica.tick;
        self.timeout_count += u32::from(has_timed_out);
        let members = generation.members.keys().copied().collect();
        let owners = generation.members.keys().copied().map(Party::Host).chain([Party::Coordinator]);
        let holders = owners.map(|owner| (owner, select_holders(owner, &members, settings.is_directory_shared)));
        Some(Entry::BeginCheckpoint { previous, holders: Arc::new(holders.collect()) })
    }
}
