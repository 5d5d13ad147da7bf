//! Reads the disks without a checker: it follows the nodes' own reports of what they have saved and written.

use crate::{
    audits::{
        payloads::{RebuildResult, list_snapshots, read_certified_blocks, rebuild_from_holders},
        reads::{ChainRead, DiskReads, PayloadRead, ShardRead, SnapshotRead},
    },
    checker::Checker,
    disks::{Audit, DiskTime, get_batch_length, map_payloads},
};
use slotsim_recording::{Action, PayloadAudit, SlotBatch};
use slotsim_scenario::{FaultSchedule, SharedFaultSchedule};
use slotsim_state::Saveable;
use slotsim_types::{Backend, Bitmap, Block, Config, Digest, ExecutionState, NodeId, PayloadId, Slot};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

/// The disks that are tried in one batch when the first cannot supply the committed blocks.
const MAX_CHAIN_SOURCE_COUNT: usize = 8;

/// The highest certified block, and its pre-state.
pub type AuditStart = (Arc<Block>, Arc<dyn ExecutionState>);

#[derive(Clone, Saveable)]
pub struct DiskObserver {
    #[saveable(environment)]
    config: Arc<Config>,
    #[saveable(environment)]
    backend: Arc<dyn Backend>,
    #[saveable(environment)]
    faults: SharedFaultSchedule,
    /// A schedule, and the validators that have a Byzantine fault in any of its slots.
    #[saveable(cache)]
    scheduled_byzantine: Option<(Arc<FaultSchedule>, Bitmap)>,
    tip: Arc<Block>,
    /// The pre-state of `tip`; `None` once a payload could not be rebuilt.
    state: Option<Arc<dyn ExecutionState>>,
    next_slot: Slot,
    /// The highest slot that an honest node has reported as saved.
    saved_slot: Slot,
    /// The nodes by their latest saved slot, unless `tip` decides that slot.
    savers: BTreeMap<Slot, Bitmap>,
    /// The honest `savers` at the end of each batch since the latest reads.
    chain_sources: Vec<(Slot, BTreeMap<Slot, Bitmap>)>,
    /// The nodes that have stopped in those batches.
    stopped_nodes: Bitmap,
    /// The validators that have written a shard which no read has covered.
    writers: BTreeMap<PayloadId, Bitmap>,
    /// `writers` may lack the writes that preceded the first batch, which concern payloads below this slot.
    first_logged_slot: Slot,
    /// Under a retention limit: the proven payloads from the oldest certified snapshot on.
    recent_payloads: Vec<PayloadId>,
    snapshot_roots: BTreeMap<PayloadId, Digest>,
}

impl DiskObserver {
    /// `start` is a guess, which [`crate::DiskLedger`] compares with the checker's chain. `None` stands for genesis.
    pub fn new(
        config: Arc<Config>,
        backend: Arc<dyn Backend>,
        faults: SharedFaultSchedule,
        first_slot: Slot,
        start: Option<AuditStart>,
    ) -> DiskObserver {
        let (tip, state) = start.unwrap_or_else(|| {
            (Block::new_genesis(&config, backend.get_genesis_root()).into(), backend.create_genesis_state())
        });
        DiskObserver {
            config,
            backend,
            faults,
            scheduled_byzantine: None,
            saved_slot: tip.slot - 1,
            tip,
            state: Some(state),
            next_slot: first_slot,
            savers: BTreeMap::new(),
            chain_sources: Vec::new(),
            stopped_nodes: Bitmap::default(),
            writers: BTreeMap::new(),
            first_logged_slot: first_slot + 1,
            recent_payloads: Vec::new(),
            snapshot_roots: BTreeMap::new(),
        }
    }

    /// Continues from `tip`, whose pre-state is `state`, with the nodes' reports that `checker` has had.
    pub fn restart_from(&mut self, checker: &Checker, tip: Arc<Block>, state: Option<Arc<dyn ExecutionState>>) {
        let (chain, timeline) = (&checker.run.chain, &checker.run.timeline);
        (self.next_slot, self.first_logged_slot) = (timeline.next_batch_slot, timeline.next_batch_slot + 1);
        (self.saved_slot, self.tip, self.state) = (chain.saved_slot, tip, state);
        (self.savers, self.writers) = Default::default();
        for (node, state) in timeline.iter_honest_nodes().filter(|(_, state)| state.saved_slot >= self.tip.slot) {
            self.savers.entry(state.saved_slot).or_default().insert(node);
        }
        self.chain_sources = vec![(timeline.current_slot, self.savers.clone())];
        let slots = (self.tip.slot - self.count_recent_slots()).0..self.tip.slot.0;
        self.recent_payloads = slots.filter_map(|slot| chain.get_proven_payload(Slot(slot))).collect();
    }

    /// The certified snapshot is never this far behind the tip, unless its successors are lost too.
    fn count_recent_slots(&self) -> u64 {
        self.config.custody_retention_slots.map_or(0, |count| 2 * (count + self.config.get_snapshot_interval()))
    }

    /// Declares that a validator may have written a shard of any payload below `slot` before the first batch.
    pub fn set_first_logged_slot(&mut self, slot: Slot) {
        self.first_logged_slot = slot;
    }

    pub fn get_saved_slot(&self) -> Slot {
        self.saved_slot
    }

    /// Returns the highest block that it has read, and the pre-state of that unless a payload could not be rebuilt.
    pub fn get_tip(&self) -> (Arc<Block>, Option<Arc<dyn ExecutionState>>) {
        (self.tip.clone(), self.state.clone())
    }

    /// Takes the saves of the next slot.
    pub fn add_batch(&mut self, batch: &SlotBatch) {
        let previous_saved_slot = self.saved_slot;
        for history in &batch.histories {
            let mut actions = history.action_indices.iter().map(|&index| &batch.actions[index as usize]);
            if let Some(action) = actions.rfind(|action| matches!(action, Action::Saved(_) | Action::Started { .. })) {
                self.savers.values_mut().for_each(|nodes| *nodes = nodes.subtract(&history.nodes));
                self.savers.entry(action.get_slot()).or_default().union_with(&history.nodes);
            }
        }
        self.savers.retain(|&slot, nodes| slot >= self.tip.slot && !nodes.is_empty());
        let mut sources = self.savers.clone();
        sources.retain(|_, nodes| {
            *nodes = nodes.subtract(&self.filter_byzantine(nodes, previous_saved_slot, batch.slot));
            !nodes.is_empty()
        });
        self.saved_slot = sources.keys().copied().fold(self.saved_slot, Slot::max);
        self.stopped_nodes.union_with(&batch.list_reporters(|action| *action == Action::Down));
        self.chain_sources.push((batch.slot, sources));
        self.next_slot = batch.slot + 1;
    }

    /// Makes the next reads cover the shards that `writers` have written.
    pub fn add_writers(&mut self, writers: &BTreeMap<PayloadId, Bitmap>) {
        writers.iter().for_each(|(&payload, nodes)| self.writers.entry(payload).or_default().union_with(nodes));
    }

    /// Returns those of `nodes` that have had a Byzantine fault since `saved_slot`, or in one of the two slots up to `slot`.
    fn filter_byzantine(&mut self, nodes: &Bitmap, saved_slot: Slot, slot: Slot) -> Bitmap {
        let schedule = self.faults.load();
        self.scheduled_byzantine.take_if(|(known, _)| !Arc::ptr_eq(known, &schedule));
        let (_, scheduled) = self.scheduled_byzantine.get_or_insert_with(|| {
            let validators = self.config.iter_validators().filter(|&node| schedule.is_byzantine_validator(node));
            (Arc::clone(&schedule), validators.collect())
        });
        let slots = (saved_slot.min(slot - 2).0 + 1..=slot.0).rev().map(Slot);
        let is_byzantine = |&node: &NodeId| slots.clone().any(|slot| schedule.has_byzantine_fault(slot, node));
        scheduled.intersect(nodes).iter().filter(is_byzantine).collect()
    }

    /// Reads the blocks that the nodes have reported, the payloads that these prove, and the new shards of older payloads.
    ///
    /// If `is_last`, another observer continues from the highest certified block of any disk, so the reads reach that block.
    pub fn read_disks(&mut self, audit: &mut dyn Audit, is_last: bool, needs_snapshots: bool) -> DiskReads {
        let (first_tip, mut chains, mut payloads) = (self.tip.get_ref(), Vec::new(), Vec::new());
        let is_at_watermark = audit.get_disk_time() == DiskTime::Watermark && self.chain_sources.len() == 1;
        let writes =
            self.writers.extract_if(.., |payload, _| payload.slot < first_tip.slot).map(|(payload, writers)| {
                ShardRead { payload, holders: audit.filter_working_set_holders(&writers, payload), writers }
            });
        let writes = Vec::from_iter(writes);
        let stopped_nodes = std::mem::take(&mut self.stopped_nodes);
        for (batch_slot, sources) in std::mem::take(&mut self.chain_sources) {
            let sources = self.select_chain_sources(batch_slot, &sources);
            // A busy node reports a commit over several slots, so a read may have to pass its report to reach a certificate. One
            // that has lost the commit in a crash has such a certificate only from a later slot.
            let running_sources = sources.iter().filter(|(node, _)| !stopped_nodes.contains(*node));
            let attempts = sources.iter().map(|it| (*it, false)).chain(running_sources.map(|it| (*it, true)));
            for ((node, saved_slot), may_pass) in attempts {
                let has_passed = |read: &ChainRead| read.blocks.last().is_some_and(|block| block.slot > saved_slot + 1);
                while self.tip.slot <= saved_slot
                    && let Some(read) = self.read_chain(audit, batch_slot, node, saved_slot)
                    && has_passed(&read) == may_pass
                {
                    // The checker reports blocks that do not extend the chain as a fork.
                    let is_linked = self.append_blocks(&read, &mut payloads);
                    chains.push(read);
                    if !is_linked {
                        break;
                    }
                }
            }
        }
        for node in (0..self.config.get_node_count() as u32).map(NodeId).filter(|_| is_last) {
            while let Some(read) = self.read_chain(audit, self.next_slot, node, self.tip.slot)
                && self.append_blocks(&read, &mut payloads)
            {
                chains.push(read);
            }
        }
        let payloads = self.audit_payloads(audit, &payloads);
        self.writers.retain(|payload, _| payload.slot >= self.tip.slot);
        let is_complete = writes.iter().all(|read| read.holders == read.writers)
            && payloads.iter().all(|read| read.audit.holders.len() == self.config.validator_count as usize);
        let released_slot = match (audit.get_disk_time(), self.config.custody_retention_slots.filter(|_| !is_complete))
        {
            (_, None) => Slot::GENESIS,
            // A Byzantine validator can be a slot ahead.
            (DiskTime::Watermark, Some(slot_count)) => self.tip.slot + 1 - slot_count,
            (DiskTime::Ahead(_), Some(_)) => audit.get_released_slot(),
        };
        let has_snapshots = needs_snapshots && self.config.custody_retention_slots.is_some();
        let snapshots = has_snapshots.then(|| self.read_snapshots(audit));
        let (last_tip, unread) = (self.tip.get_ref(), Bitmap::default());
        DiskReads { first_tip, last_tip, chains, payloads, writes, snapshots, released_slot, is_at_watermark, unread }
    }

    fn select_chain_sources(&self, batch_slot: Slot, sources: &BTreeMap<Slot, Bitmap>) -> Vec<(NodeId, Slot)> {
        let groups = sources.range(self.tip.slot.max(Slot(1))..);
        let mut sources = Vec::from_iter(groups.flat_map(|(&slot, nodes)| nodes.iter().map(move |node| (node, slot))));
        sources.sort();
        order_chain_sources(batch_slot + 1, sources)
    }

    /// Returns the blocks of `node` after the tip, up to the first one after `saved_slot` that has a vote certificate.
    fn read_chain(&self, audit: &mut dyn Audit, batch_slot: Slot, node: NodeId, saved_slot: Slot) -> Option<ChainRead> {
        let (blocks, certificate) = read_certified_blocks(audit, node, self.tip.slot, saved_slot + 1)?;
        Some(ChainRead { batch_slot, node, blocks, certificate })
    }

    /// Returns false unless `read` extends the tip. Adds the payloads that it proves to `payloads`, each with its pre-state.
    fn append_blocks(&mut self, read: &ChainRead, payloads: &mut Vec<(PayloadId, Digest)>) -> bool {
        let is_linked = read.find_new_tip(self.tip.get_ref()).is_some();
        for child in read.blocks.iter().filter(|_| is_linked) {
            let parent = std::mem::replace(&mut self.tip, child.clone());
            payloads.extend(child.parent_proof.as_ref().map(|_| (parent.get_payload_id(), parent.pre_state)));
        }
        is_linked
    }

    fn audit_payloads(&mut self, audit: &mut dyn Audit, mut payloads: &[(PayloadId, Digest)]) -> Vec<PayloadRead> {
        let mut reads = Vec::new();
        while !payloads.is_empty() {
            let batch;
            (batch, payloads) = payloads.split_at(get_batch_length(payloads.iter().map(|&(payload, _)| payload)));
            let ids = Vec::from_iter(batch.iter().map(|&(payload, _)| payload));
            let results = map_payloads(audit, &ids, |audit, payload| self.rebuild_payload(audit, payload));
            for (&(payload, root), (holders, rebuilt)) in batch.iter().zip(results) {
                if self.config.custody_retention_slots.is_some() {
                    self.state = self.state.take().or_else(|| self.recover_state(audit, payload.slot, root));
                    self.recent_payloads.push(payload);
                }
                let pre_state = self.state.as_ref().map(|state| state.get_root());
                self.state =
                    self.state.take().zip(rebuilt.as_ref()).map(|(state, it)| state.execute(&it.get_payload()));
                let post_state = self.state.as_ref().map(|state| state.get_root());
                let audit = PayloadAudit { slot: payload.slot, holders, is_rebuilt: rebuilt.is_some(), post_state };
                reads.push(PayloadRead { payload, pre_state, audit });
            }
        }
        let first_slot = self.tip.slot - self.count_recent_slots();
        self.recent_payloads.drain(..self.recent_payloads.partition_point(|payload| payload.slot < first_slot));
        reads
    }

    /// [`Audit::get_shard_holders`] may leave out the working sets, so those of the other writers are searched too.
    fn rebuild_payload(&self, audit: &mut dyn Audit, payload: PayloadId) -> RebuildResult {
        let mut holders = audit.get_shard_holders(payload);
        let writers = match self.writers.get(&payload) {
            _ if payload.slot < self.first_logged_slot => self.config.iter_validators().collect(),
            writers => writers.cloned().unwrap_or_default(),
        };
        let unconfirmed = writers.subtract(&holders);
        if !unconfirmed.is_empty() {
            holders.union_with(&audit.filter_working_set_holders(&unconfirmed, payload));
        }
        rebuild_from_holders(&self.config, &*self.backend, audit, payload, holders)
    }

    fn rebuild_snapshot(&self, audit: &mut dyn Audit, snapshot: PayloadId) -> Option<Arc<dyn ExecutionState>> {
        self.backend.decode_coded_snapshot(&self.rebuild_payload(audit, snapshot).1?.get_payload())
    }

    /// Returns the pre-state of `slot`, which has `root`, from a snapshot and the payloads since.
    fn recover_state(&self, audit: &mut dyn Audit, slot: Slot, root: Digest) -> Option<Arc<dyn ExecutionState>> {
        list_snapshots(audit, slot).into_iter().find_map(|snapshot| {
            let mut state = self.rebuild_snapshot(audit, snapshot)?;
            for &payload in self.recent_payloads.iter().filter(|payload| payload.slot >= snapshot.slot) {
                state = state.execute(&self.rebuild_payload(audit, payload).1?.get_payload());
            }
            (state.get_root() == root).then_some(state)
        })
    }

    fn read_snapshots(&mut self, audit: &mut dyn Audit) -> Vec<SnapshotRead> {
        let (snapshots, known_roots) =
            (list_snapshots(audit, Slot(u64::MAX)), std::mem::take(&mut self.snapshot_roots));
        let read_snapshot = |snapshot| {
            let holders = audit.get_shard_holders(snapshot);
            let root = self.config.can_rebuild(&holders).then(|| {
                known_roots.get(&snapshot).copied().or_else(|| Some(self.rebuild_snapshot(audit, snapshot)?.get_root()))
            });
            SnapshotRead { snapshot, holders, root: root.flatten() }
        };
        let reads = Vec::from_iter(snapshots.into_iter().map(read_snapshot));
        self.snapshot_roots.extend(reads.iter().filter_map(|read| Some((read.snapshot, read.root?))));
        reads
    }
}

/// Returns the nodes to try, in order, of the `sources` that have reported unverified slots before `next_slot`. Each is paired with
/// its latest saved slot, and they are in the order of their ids.
pub fn order_chain_sources(next_slot: Slot, mut sources: Vec<(NodeId, Slot)>) -> Vec<(NodeId, Slot)> {
    let first_index = next_slot.0 as usize * MAX_CHAIN_SOURCE_COUNT % sources.len().max(1);
    sources.rotate_left(first_index);
    // One node alone may hold the highest vote certificate.
    sources.sort_by_key(|&(_, saved_slot)| Reverse(saved_slot));
    sources.truncate(MAX_CHAIN_SOURCE_COUNT);
    sources
}
