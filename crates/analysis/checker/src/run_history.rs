//! The facts that all checkers and the metrics read.

use crate::{
    chain::{Chain, RecordConflict},
    timeline::Timeline,
};
use slotsim_recording::{Action, SampleKind, SlotBatch, SlotConditions};
use slotsim_state::Saveable;
use slotsim_types::{Backend, Bitmap, BlockRef, Config, NodeId, PayloadId, Slot, Stake};
use std::sync::Arc;

#[derive(Saveable)]
pub struct RunHistory {
    #[saveable(environment)]
    pub config: Arc<Config>,
    #[saveable(environment)]
    pub(crate) backend: Arc<dyn Backend>,
    /// The scenario's `slots`. The checks also cover the slots that follow.
    #[saveable(environment)]
    pub slot_count: u64,
    /// Q = ceil(2N/3). Like N and the next two thresholds, it is an amount of stake.
    pub quorum: Stake,
    /// W = ceil(N/3).
    pub witness_threshold: Stake,
    /// H = K - C + 1: any H validators hold enough shards for a rebuild. It is W under the default code.
    pub holder_threshold: Stake,
    pub timeline: Timeline,
    pub chain: Chain,
}

/// Derives H from the shards that each validator holds, so that too few shards for its stake are a violation. Validators with
/// fewer than K shards have at most K - 1 times the highest stake for one shard.
fn compute_holder_threshold(config: &Config) -> Stake {
    let (data_shard_count, threshold) = (config.get_data_shard_count(), config.get_holder_threshold());
    let bound_stake = |validator| {
        let shard_count = config.get_custody_span(validator).len();
        (shard_count < data_shard_count)
            .then(|| (data_shard_count as Stake - 1) * config.get_stake(validator) / shard_count.max(1) as Stake + 1)
    };
    config.iter_validators().filter(|_| config.stakes.is_some()).filter_map(bound_stake).fold(threshold, Stake::max)
}

impl RunHistory {
    pub(crate) fn new(config: Arc<Config>, backend: Arc<dyn Backend>, slot_count: u64) -> RunHistory {
        let total_stake = config.get_total_stake();
        RunHistory {
            slot_count,
            quorum: total_stake - total_stake / 3,
            witness_threshold: total_stake.div_ceil(3),
            holder_threshold: compute_holder_threshold(&config),
            timeline: Timeline::new(config.clone()),
            chain: Chain::new(&config, backend.get_genesis_root()),
            config,
            backend,
        }
    }

    /// Returns whether [`Self::have_nodes_caught_up`] holds, and no honest node that is up has a pending retrieval.
    pub fn is_settled(&self) -> bool {
        self.have_nodes_caught_up() && self.find_retrieving_node().is_none()
    }

    /// Returns whether every honest node that is up has saved the run's last slot, and has finished recovering.
    pub fn have_nodes_caught_up(&self) -> bool {
        let last_slot = Slot(self.slot_count);
        let mut nodes = self.timeline.iter_honest_nodes().filter(|(_, state)| !state.is_down);
        self.chain.saved_slot >= last_slot
            && nodes.all(|(_, state)| {
                state.saved_slot >= last_slot && !state.is_recovering && !(state.is_catching_up && state.is_lagging)
            })
    }

    /// Returns an honest node that is up and has a retrieval without an answer or a timeout.
    pub fn find_retrieving_node(&self) -> Option<NodeId> {
        let mut nodes = self.timeline.iter_honest_nodes();
        nodes.find(|(_, state)| state.has_pending_retrieval && !state.is_down).map(|(node, _)| node)
    }

    /// Returns whether validators must still hold their shards of `slot`. Disks may be a slot ahead of the reports.
    pub fn is_retained(&self, slot: Slot) -> bool {
        self.config.custody_retention_slots.is_none_or(|slot_count| slot + slot_count > self.chain.saved_slot + 1)
    }

    pub fn iter_retained_payloads(&self) -> impl Iterator<Item = PayloadId> {
        let slots = (1..=self.chain.saved_slot.0).map(Slot).filter(|&slot| self.is_retained(slot));
        slots.filter_map(|slot| self.chain.get_proven_payload(slot))
    }

    /// Returns whether H honest `holders` remain with any third of the validators down.
    pub fn tolerates_any_third(&self, holders: &Bitmap) -> bool {
        self.sum_honest_stake(holders) >= self.holder_threshold + self.config.get_total_stake() / 3
    }

    pub fn is_quorum(&self, validators: &Bitmap) -> bool {
        self.config.sum_stake(validators) >= self.quorum
    }

    pub(crate) fn sum_honest_stake(&self, validators: &Bitmap) -> Stake {
        match self.config.stakes {
            None => self.timeline.count_honest(validators) as Stake,
            Some(_) => self.config.sum_stake(&validators.subtract(&self.timeline.byzantine.validators)),
        }
    }

    /// Returns the honest nodes that have reported a record which the verified chain does not reach yet, each with
    /// its latest reported slot.
    pub fn iter_chain_sources(&self) -> impl Iterator<Item = (NodeId, Slot)> {
        let verified_slot = self.chain.get_last_slot();
        self.timeline
            .iter_honest_nodes()
            .filter(move |(_, state)| state.saved_slot > verified_slot)
            .map(|(node, state)| (node, state.saved_slot))
    }

    /// Removes from the next `batch` the times to save of the slots that no honest node has saved by its end, because
    /// they would precede `saved_in_slot`.
    pub fn remove_early_byzantine_saves(&self, batch: &mut SlotBatch, conditions: &SlotConditions) {
        let byzantine = self.timeline.byzantine.list_for_next_batch(batch, conditions);
        let saved_slot = (batch.histories.iter())
            .filter(|history| history.nodes.count_common(&byzantine) < history.nodes.len())
            .flat_map(|history| history.action_indices.iter().map(|&index| &batch.actions[index as usize]))
            .filter(|action| matches!(action, Action::Saved(_)))
            .fold(self.chain.saved_slot, |slot, action| slot.max(action.get_slot()));
        batch.samples.retain(|&(slot, kind), _| kind != SampleKind::Saved || slot <= saved_slot);
    }

    /// Names a node as scenarios do.
    pub(crate) fn describe_node(&self, node: NodeId) -> String {
        match node.0.checked_sub(self.config.validator_count) {
            Some(builder) => format!("builder {builder}"),
            None => format!("validator {node}"),
        }
    }

    /// Returns `None` if `node` has reported every saved slot of the run.
    pub(crate) fn describe_missing_records(&self, node: NodeId) -> Option<String> {
        let last_slot = self.chain.saved_slot.min(Slot(self.slot_count));
        let saved_slot = self.timeline.nodes[node.as_usize()].saved_slot;
        (saved_slot < last_slot)
            .then(|| format!("{} reported records up to slot {saved_slot}, of {last_slot}", self.describe_node(node)))
    }

    pub(crate) fn describe_foreign_tip(&self, node: NodeId, tip: BlockRef) -> String {
        format!(
            "the store of {} ends with block {:?} of slot {}, which is not in the committed chain",
            self.describe_node(node),
            tip.id,
            tip.slot
        )
    }

    /// Names both sides of `conflict`, and the fields in which they differ.
    pub(crate) fn describe_conflict(&self, conflict: &RecordConflict) -> String {
        let [found, expected] = [&conflict.found, &conflict.expected].map(|record| serde_json::json!(record));
        let fields = found.as_object().into_iter().flatten().filter(|&(name, value)| *value != expected[name]);
        let fields = Vec::from_iter(fields.map(|(name, value)| format!("{name} is {value}, not {}", expected[name])));
        let source = conflict.source_node.map_or("the committed chain".to_owned(), |node| self.describe_node(node));
        format!("{} differs from {source}: {}", self.describe_node(conflict.node), fields.join("; "))
    }
}
