//! Reads blocks and shards from the nodes' disks, and turns what it finds into entries of the recording.

use crate::{
    checker::Checker,
    disks::{Audit, CHAIN_READ_LIMIT, get_batch_length, map_payloads},
};
use slotsim_recording::{PayloadAudit, StateAudit};
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, Backend, Bitmap, Blob, Block, Config, EncodedPayload, ExecutionState, NodeId, PayloadId, Slot,
};
use std::sync::Arc;

/// Re-executes the proven payloads in slot order.
#[derive(Saveable)]
pub struct Auditor {
    #[saveable(environment)]
    backend: Arc<dyn Backend>,
    /// Every proven payload up to this slot has been audited.
    pub audited_slot: Slot,
    /// The state after `audited_slot`; `None` once a payload could not be rebuilt.
    pub state: Option<Arc<dyn ExecutionState>>,
}

/// What an auditor needs to continue after a restart.
pub type AuditCheckpoint = (Slot, Option<Blob>);

/// The holders of valid shards of a payload, and the payload if their shards rebuild it.
pub(super) type RebuildResult = (Bitmap, Option<Arc<dyn EncodedPayload>>);

impl Auditor {
    pub fn new(backend: Arc<dyn Backend>) -> Auditor {
        Auditor { state: Some(backend.create_genesis_state()), backend, audited_slot: Slot::GENESIS }
    }

    pub fn create_checkpoint(&self) -> AuditCheckpoint {
        (self.audited_slot, self.state.as_ref().map(|state| state.encode_snapshot()))
    }

    /// Ignores a checkpoint whose state is not the chain's. The payloads are then executed again, which tells a damaged
    /// checkpoint from a wrong post-state.
    pub fn restore_checkpoint(&mut self, checker: &Checker, (audited_slot, snapshot): AuditCheckpoint) {
        let state = snapshot.and_then(|snapshot| self.backend.decode_snapshot(&snapshot));
        if let Some((state, saved)) = state.zip(checker.run.chain.get_slot(audited_slot))
            && saved.record.post_state == state.get_root()
        {
            (self.audited_slot, self.state) = (audited_slot, Some(state));
        }
    }

    /// Continues after `slot`, without a state.
    pub fn skip_payloads(&mut self, slot: Slot) {
        (self.audited_slot, self.state) = (slot, None);
    }

    /// Audits the next proven payload that is both reported and verified, if there is one.
    pub fn audit_next_payload(&mut self, checker: &Checker, audit: &mut dyn Audit) -> Option<PayloadAudit> {
        while self.audited_slot < checker.run.chain.saved_slot.min(checker.run.chain.get_last_slot()) {
            self.audited_slot = self.audited_slot + 1;
            if let Some(payload) = checker.run.chain.get_proven_payload(self.audited_slot) {
                let rebuilt = self.rebuild_payload(checker, audit, payload);
                return Some(self.execute_payload(payload, rebuilt));
            }
        }
        None
    }

    /// Executes the audited payloads up to `last_slot` again.
    pub fn repeat_execution(&mut self, checker: &Checker, audit: &mut dyn Audit, last_slot: Slot) {
        while self.audited_slot < last_slot {
            self.audited_slot = self.audited_slot + 1;
            if let Some(payload) = checker.run.chain.get_proven_payload(self.audited_slot) {
                let rebuilt = self.rebuild_payload(checker, audit, payload);
                self.execute_payload(payload, rebuilt);
                self.restore_state(checker, audit);
            }
        }
    }

    /// Like [`Auditor::audit_next_payload`] for a batch of payloads, which it rebuilds together. Returns none at the end.
    pub fn audit_next_payloads(&mut self, checker: &Checker, audit: &mut dyn Audit) -> Vec<PayloadAudit> {
        let slots = self.audited_slot.0 + 1..=checker.run.chain.saved_slot.min(checker.run.chain.get_last_slot()).0;
        let payloads = slots.filter_map(|slot| checker.run.chain.get_proven_payload(Slot(slot)));
        let payloads = Vec::from_iter(payloads.clone().take(get_batch_length(payloads)));
        let results = map_payloads(audit, &payloads, |audit, payload| self.rebuild_payload(checker, audit, payload));
        self.audited_slot = payloads.last().map_or(self.audited_slot, |payload| payload.slot);
        payloads.into_iter().zip(results).map(|(payload, rebuilt)| self.execute_payload(payload, rebuilt)).collect()
    }

    /// Under a retention limit, replaces a state that the expiry of a payload has interrupted, as after a `resume`.
    pub fn restore_state(&mut self, checker: &Checker, audit: &mut dyn Audit) {
        if self.state.is_none() && checker.run.config.custody_retention_slots.is_some() {
            let snapshots = list_snapshots(audit, self.audited_slot + 1);
            let recover_state = |snapshot| self.recover_state(checker, audit, Some(snapshot), self.audited_slot);
            self.state = snapshots.into_iter().find_map(recover_state);
        }
    }

    /// Recovers the state after the last verified slot as a builder with an empty disk would have to.
    pub fn audit_state(&self, checker: &Checker, audit: &mut dyn Audit) -> StateAudit {
        let last_slot = checker.run.chain.saved_slot.min(checker.run.chain.get_last_slot());
        let snapshots = list_snapshots(audit, last_slot);
        let mut bases = snapshots.iter().copied().map(Some).chain([None]);
        let base = bases.find(|&snapshot| self.recover_state(checker, audit, snapshot, last_slot).is_some());
        let base_slot = base.map(|snapshot| snapshot.map_or(Slot::GENESIS, |snapshot| snapshot.slot));
        StateAudit { has_snapshot: !snapshots.is_empty(), base_slot }
    }

    /// Returns whether a shortage of shards explains a failed [`Auditor::audit_state`], and the `unread` disks could end it.
    pub fn may_unread_disks_recover_state(checker: &Checker, audit: &mut dyn Audit, unread: &Bitmap) -> bool {
        let last_slot = checker.run.chain.saved_slot.min(checker.run.chain.get_last_slot());
        list_snapshots(audit, last_slot).into_iter().map(Some).chain([None]).any(|snapshot| {
            let slots = snapshot.map_or(1, |snapshot| snapshot.slot.0)..=last_slot.0;
            let payloads = slots.filter_map(|slot| checker.run.chain.get_proven_payload(Slot(slot)));
            let mut has_shortage = false;
            snapshot.into_iter().chain(payloads).all(|payload| {
                let mut holders = audit.get_shard_holders(payload);
                has_shortage |= !checker.run.config.can_rebuild(&holders);
                holders.union_with(unread);
                checker.run.config.can_rebuild(&holders)
            }) && has_shortage
        })
    }

    /// Executes the proven payloads from `snapshot`, or else from genesis, up to `last_slot`. Returns `None` if one
    /// cannot be rebuilt, or if a state differs from the chain's.
    fn recover_state(
        &self,
        checker: &Checker,
        audit: &mut dyn Audit,
        snapshot: Option<PayloadId>,
        last_slot: Slot,
    ) -> Option<Arc<dyn ExecutionState>> {
        let mut rebuild_payload = |id| Some(self.rebuild_payload(checker, audit, id).1?.get_payload());
        let mut state = match snapshot {
            Some(snapshot) => self.backend.decode_coded_snapshot(&rebuild_payload(snapshot)?)?,
            None => self.backend.create_genesis_state(),
        };
        for slot in (snapshot.map_or(1, |snapshot| snapshot.slot.0)..=last_slot.0).map(Slot) {
            if let Some(payload) = checker.run.chain.get_proven_payload(slot) {
                state = state.execute(&rebuild_payload(payload)?);
            }
            checker.run.chain.get_slot(slot).filter(|saved| saved.record.post_state == state.get_root())?;
        }
        Some(state)
    }

    fn execute_payload(&mut self, payload: PayloadId, (holders, rebuilt): RebuildResult) -> PayloadAudit {
        self.state =
            self.state.take().zip(rebuilt.as_ref()).map(|(state, rebuilt)| state.execute(&rebuilt.get_payload()));
        let post_state = self.state.as_ref().map(|state| state.get_root());
        PayloadAudit { slot: payload.slot, holders, is_rebuilt: rebuilt.is_some(), post_state }
    }

    fn rebuild_payload(&self, checker: &Checker, audit: &mut dyn Audit, payload: PayloadId) -> RebuildResult {
        let mut holders = audit.get_shard_holders(payload);
        holders.union_with(&audit.filter_working_set_holders(
            &checker.availability.list_unconfirmed_writers(&checker.run, payload, &holders),
            payload,
        ));
        rebuild_from_holders(&checker.run.config, &*self.backend, audit, payload, holders)
    }
}

/// Rebuilds `payload` from the shards of `holders`, and removes those whose shard it finds invalid.
pub(super) fn rebuild_from_holders(
    config: &Config,
    backend: &dyn Backend,
    audit: &mut dyn Audit,
    payload: PayloadId,
    mut holders: Bitmap,
) -> RebuildResult {
    let mut candidates: Vec<NodeId> = holders.iter().collect();
    // Each payload is rebuilt from other holders, so that the audit reads every disk and decodes parity shards.
    let first_index = payload.commitment.get_prefix() as usize % candidates.len().max(1);
    candidates.rotate_left(first_index);
    let (mut shards, mut invalid_holders) = (Vec::new(), Bitmap::default());
    for validator in candidates {
        if config.count_missing_holders(&shards) == 0 {
            break;
        }
        match audit.read_shard(validator, payload) {
            Some(shard) if (shard.payload, shard.index) == (payload, validator.0) && backend.verify_shard(&shard) => {
                shards.push(shard)
            }
            _ => drop(invalid_holders.insert(validator)),
        }
    }
    if !invalid_holders.is_empty() {
        holders = holders.iter().filter(|&validator| !invalid_holders.contains(validator)).collect();
    }
    (holders, backend.rebuild_payload(payload, &shards))
}

/// Returns the distinct certified snapshots up to `max_slot`, highest first.
pub(crate) fn list_snapshots(audit: &mut dyn Audit, max_slot: Slot) -> Vec<PayloadId> {
    let snapshots: std::collections::BTreeSet<_> = audit.list_snapshots().into_iter().collect();
    snapshots.into_iter().rev().filter(|snapshot| snapshot.slot <= max_slot).collect()
}

/// Reads the committed blocks above `after_slot` from the disk of `node`. They end with the last vote certificate up to `last_slot`,
/// which it returns too, or else with the first one after that slot.
pub fn read_certified_blocks(
    audit: &mut dyn Audit,
    node: NodeId,
    mut after_slot: Slot,
    last_slot: Slot,
) -> Option<(Vec<Arc<Block>>, Arc<Aggregate>)> {
    let mut blocks = Vec::new();
    loop {
        let limit = (last_slot - after_slot.0).0.clamp(1, CHAIN_READ_LIMIT.into()) as u32;
        let mut segment = audit.read_chain(node, after_slot, limit)?;
        // Empty slots let a read pass `last_slot`.
        let block_count = segment.blocks.partition_point(|block| block.slot <= last_slot).max(1);
        if block_count < segment.blocks.len() {
            segment = audit.read_chain(node, after_slot, block_count as u32)?;
        }
        after_slot = segment.blocks.last().map(|block| block.slot).filter(|&slot| slot > after_slot)?;
        blocks.extend(segment.blocks);
        if let Some(certificate) = segment.vote_certificate {
            if let Some(index) = blocks.iter().rposition(|block| block.slot == certificate.statement.slot) {
                blocks.truncate(index + 1);
            }
            return Some((blocks, certificate));
        }
    }
}
