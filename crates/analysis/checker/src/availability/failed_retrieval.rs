//! The holders that a node could reach when it failed to retrieve a payload.
//!
//! Live disks are ahead of the checker, so an audit also finds the shards that were written after the failure. The batches up to
//! the time of its reads show those.

use crate::run_history::RunHistory;
use slotsim_recording::{DownlinkExcess, RetrievalAudit, ShardWrites};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, NodeId, Slot, Stake};

/// Under message loss, the answers to one round of requests must reach W at this many standard deviations below their mean.
const ANSWER_DEVIATION_COUNT: f64 = 3.0;

/// A failed retrieval, with the states of the nodes in its batch.
#[derive(Saveable)]
pub(super) struct AuditedFailure {
    /// The slot of the payload.
    pub slot: Slot,
    failure_slot: Slot,
    /// The disks were read in this slot or before; `None` until a later batch has a reading of the clock.
    read_slot: Option<Slot>,
    /// Each reachable holder, with the probability that it answers one request.
    holders: Vec<(NodeId, f64)>,
    /// The reachable validators that had lost no data since `slot`.
    intact_validators: Bitmap,
    description: String,
    overload_description: String,
}

impl AuditedFailure {
    /// `audit` is that of a failure in the current batch of `run`.
    pub fn new(
        run: &RunHistory,
        audit: &RetrievalAudit,
        downlink_capacity: Option<u64>,
        downlink_excess: Option<DownlinkExcess>,
    ) -> AuditedFailure {
        let is_cut_off = |node: NodeId| run.timeline.nodes[node.as_usize()].was_cut_off_since(audit.first_slot);
        let is_reachable = |holder: NodeId| {
            holder == audit.node
                || !(run.timeline.nodes[holder.as_usize()].was_byzantine_since(audit.first_slot)
                    || run.timeline.nodes[holder.as_usize()].was_down_since(audit.first_slot)
                    || is_cut_off(holder)
                    || is_cut_off(audit.node))
        };
        AuditedFailure {
            slot: audit.slot,
            failure_slot: run.timeline.current_slot,
            read_slot: None,
            holders: audit.holders.iter().copied().filter(|&(holder, _)| is_reachable(holder)).collect(),
            intact_validators: run
                .timeline
                .list_validators(|node, state| is_reachable(node) && !state.has_lost_disk_since(audit.slot)),
            description: describe_failure(run, audit.node),
            overload_description: describe_insufficient_downlink(run, audit, downlink_capacity)
                .or_else(|| downlink_excess.map(describe_downlink_excess))
                .unwrap_or_else(|| run.timeline.describe_overload(audit.first_slot)),
        }
    }

    /// Removes the holders that write their shard in the next batch, unless they may have lost it since the failure.
    pub fn apply_later_writes(&mut self, run: &RunHistory, writes: &ShardWrites) {
        self.read_slot = self.read_slot.or(writes.clock_slot);
        let Some(writers) = run.chain.get_proven_payload(self.slot).and_then(|it| writes.writers.get(&it)) else {
            return;
        };
        self.holders.retain(|&(holder, _)| {
            !writers.contains(holder)
                || run.timeline.nodes[holder.as_usize()].has_lost_disk_since(self.failure_slot + 1)
        });
    }

    /// Returns whether the batches have passed the slot in which the disks were read.
    pub fn is_decided(&self, run: &RunHistory) -> bool {
        self.read_slot.is_some_and(|slot| slot < run.timeline.current_slot)
    }

    /// Returns `None` if the node could not reach enough holders.
    pub fn describe_violation(&self, run: &RunHistory) -> Option<String> {
        let count_shards = |holder| run.config.count_owned_shards(holder);
        let answers = self.holders.iter().map(|&(holder, probability)| (count_shards(holder) as f64, probability));
        let mean: f64 = answers.clone().map(|(count, probability)| count * probability).sum();
        let variance: f64 = answers.map(|(count, probability)| count * count * probability * (1.0 - probability)).sum();
        let reachable_count = (mean - ANSWER_DEVIATION_COUNT * variance.sqrt()) as usize;
        let lossless_holders = self.holders.iter().filter(|(_, chance)| *chance == 1.0);
        let holders: Bitmap = self.holders.iter().map(|&(holder, _)| holder).collect();
        let intact_non_holder_count = run.config.sum_owned_shards(&self.intact_validators.subtract(&holders));
        let absent_count = run.config.get_shard_count() - reachable_count - intact_non_holder_count;
        let threshold = run.config.get_owned_shard_threshold();
        let third = run.config.get_total_stake() / 3;
        let unit = if run.config.stakes.is_some() { "shards" } else { "holders" };
        let circumstance = if reachable_count >= threshold {
            format!("although it could reach {reachable_count} {unit} and needed {threshold}")
        } else if run.config.can_rebuild(&lossless_holders.map(|&(holder, _)| holder).collect()) {
            format!("although it could reach {} distinct shards", run.config.get_data_shard_count())
        } else if run.holder_threshold + third > run.quorum && absent_count as Stake <= third {
            // The promise covers a third, also if the settings do not.
            format!("with {absent_count} validators down or faulty, which this coding_rate does not tolerate")
        } else {
            return None;
        };
        Some(format!("{}, {circumstance}{}", self.description, self.overload_description))
    }
}

/// Returns the clause that a failure gains if no protocol could have prevented it. `capacity` is in bytes. It excuses nothing.
fn describe_insufficient_downlink(run: &RunHistory, audit: &RetrievalAudit, capacity: Option<u64>) -> Option<String> {
    let (capacity, length) = (capacity?, run.chain.get_proven_payload(audit.slot)?.length);
    let is_holder = audit.holders.iter().any(|&(holder, _)| holder == audit.node);
    let held_bytes = if is_holder { run.config.get_validator_shard_length(length, audit.node) } else { 0 };
    let missing_bytes = u64::from(length.saturating_sub(held_bytes));
    (capacity < missing_bytes).then(|| {
        format!(
            "; it lacked {missing_bytes} bytes, and its downlink could carry only {capacity} in that time, even if it carried nothing else"
        )
    })
}

/// Returns the clause that a failure gains if only another failure could have prevented it. It excuses nothing.
fn describe_downlink_excess(
    DownlinkExcess { returned_count, missing_bytes, capacity_bytes }: DownlinkExcess,
) -> String {
    format!(
        "; it lacked {missing_bytes} bytes of this payload and of {returned_count} more that it returned, and its downlink could \
         carry only {capacity_bytes} from the first request to the last timeout, even if it carried nothing else"
    )
}

/// Describes a failure of `node` in the current batch.
pub(super) fn describe_failure(run: &RunHistory, node: NodeId) -> String {
    format!("{} failed to return the payload in slot {}", run.describe_node(node), run.timeline.current_slot)
}
