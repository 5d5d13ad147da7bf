//! Records what the audits find on the nodes' disks, after each batch and at the end of the run.

use super::{
    Recorder,
    downlink_excess::{PayloadRequest, find_downlink_excess},
};
use crate::{
    directory::RECORDING_FILE,
    error::{Result, WithPath},
};
use slotsim_checker::{
    Audit, Auditor, DiskLedger, DiskTime, list_decidable_losses, map_payloads, order_chain_sources,
    read_certified_blocks,
};
use slotsim_recording::{DownlinkExcess, Entry, FailedRetrieval, FailureKind, ReplayedFailure, RetrievalAudit};
use slotsim_types::{Bitmap, NodeId, PayloadId, ProtocolTime, Slot};
use std::{collections::BTreeMap, ops::Range};

/// A node has at least this long to return a payload.
const RETRIEVAL_TIMEOUT_SLOTS: i64 = 8;
const SLOW_RETRIEVAL_RETENTION_SLOTS: u64 = 64;
const HOLDINGS_PER_ENTRY: usize = 1024;

/// The source of the answers to the auditors' questions.
pub(super) enum Disks<'a> {
    Ledger(&'a mut DiskLedger),
    /// The disks themselves, which are ahead of the checker by any time.
    Direct(&'a mut dyn Audit),
}

impl Disks<'_> {
    pub fn get_audit(&mut self) -> &mut dyn Audit {
        match self {
            Disks::Ledger(ledger) => *ledger,
            Disks::Direct(audit) => *audit,
        }
    }
}

impl Recorder {
    /// Audits what the batches so far have saved and lost.
    pub(super) fn audit_disks(&mut self, disks: &mut Disks) -> Result<()> {
        self.may_lack_audits = false;
        match disks {
            Disks::Ledger(ledger) => self.audit_ledger(ledger),
            Disks::Direct(audit) => self.audit_directly(*audit),
        }
    }

    fn audit_ledger(&mut self, ledger: &mut DiskLedger) -> Result<()> {
        while let Some(entry) = ledger.take_chain_entry(&self.analysis.checker) {
            self.add_entry(entry)?;
        }
        while let Some(payload) = ledger.take_payload_audit(&self.analysis.checker) {
            self.add_entry(Entry::Payload(payload))?;
        }
        self.audit_custody(ledger)?;
        self.record_questions(ledger)
    }

    fn audit_directly(&mut self, audit: &mut dyn Audit) -> Result<()> {
        // A coordinator that continues from the hosts' checkpoint finds the disks after later faults.
        let next_slot = self.analysis.checker.run.timeline.next_batch_slot;
        audit.set_audited_time(Some(self.options.config.get_slot_start(next_slot)));
        let result =
            self.audit_chain(audit).and_then(|()| self.audit_payloads(audit)).and_then(|()| self.audit_custody(audit));
        audit.set_audited_time(None);
        result
    }

    fn audit_payloads(&mut self, audit: &mut dyn Audit) -> Result<()> {
        while let Some(payload) = self.auditor.audit_next_payload(&self.analysis.checker, audit) {
            // After a `resume`, the payloads since the checkpoint are only executed again: their recorded audits stand.
            // An old copy of the run directory lacks audits of shards that have since been deleted, which stay missing.
            let is_released = |audit: &mut dyn Audit| {
                !(payload.is_rebuilt && self.analysis.checker.run.tolerates_any_third(&payload.holders))
                    && payload.slot <= audit.get_released_slot()
            };
            if payload.slot > self.analysis.checker.availability.audited_slot && !is_released(audit) {
                self.add_audit_entry(Entry::Payload(payload), audit)?;
            }
            self.auditor.restore_state(&self.analysis.checker, audit);
        }
        Ok(())
    }

    fn audit_custody(&mut self, audit: &mut dyn Audit) -> Result<()> {
        audit.check_access().with_path(RECORDING_FILE.as_ref())?;
        audit.take_unread_nodes();
        if let Some(custody) = self.custody_auditor.audit_batch(&self.analysis.checker, audit) {
            self.add_unread_disks(list_decidable_losses(&self.analysis.checker, &custody, audit), audit)?;
            self.add_audit_entry(Entry::Custody(custody), audit)?;
        }
        Ok(())
    }

    /// Records the failed retrievals of the next batch. The first two arguments are the fields of its `BatchDetails`.
    pub(super) fn record_failed_retrievals(
        &mut self,
        failed_retrievals: Vec<(NodeId, Slot, ProtocolTime, ProtocolTime)>,
        holders_at_failure: &BTreeMap<(Slot, ProtocolTime), Bitmap>,
        audit: &mut dyn Audit,
    ) -> Result<()> {
        // An earlier process may have recorded failures without their batch.
        if failed_retrievals.is_empty() && self.next_failures.is_empty() {
            return Ok(());
        }
        let describe_failure = |(node, slot, requested_at, failed_at)| {
            let holders = holders_at_failure.get(&(slot, failed_at)).cloned();
            let payload = self.analysis.checker.run.chain.get_proven_payload(slot);
            let holders = holders.or_else(|| Some(audit.get_shard_holders(payload?)));
            FailedRetrieval { node, slot, requested_at, failed_at, holders }
        };
        let failures = failed_retrievals.into_iter().map(describe_failure).collect();
        self.add_audit_entry(Entry::FailedRetrievals(failures), audit)
    }

    pub(super) fn apply_retrieval_entry(&mut self, entry: &Entry) {
        match entry {
            Entry::FailedRetrievals(failures) => self.next_failures.clone_from(failures),
            Entry::SlowRetrievals(retrievals) => self.slow_retrievals.extend(retrievals),
            Entry::Batch(batch) => {
                self.unaudited_failures = std::mem::take(&mut self.next_failures);
                let min_time = self.options.config.get_slot_start(batch.slot - SLOW_RETRIEVAL_RETENTION_SLOTS);
                self.slow_retrievals.retain(|retrieval| retrieval.returned_at >= min_time);
            }
            Entry::Retrieval(audit) => {
                let failures = &mut self.unaudited_failures;
                if let Some(index) = failures.iter().position(|it| (it.node, it.slot) == (audit.node, audit.slot)) {
                    failures.remove(index);
                }
            }
            _ => {}
        }
    }

    /// Audits the failed retrievals of the latest batch that have no audit yet.
    pub(super) fn audit_retrievals(&mut self, audit: &mut dyn Audit) -> Result<()> {
        for failure in std::mem::take(&mut self.unaudited_failures) {
            let FailedRetrieval { node, slot, requested_at, failed_at, holders } = failure;
            let Some(payload) = self.analysis.checker.run.chain.get_proven_payload(slot) else { continue };
            let holders = holders.unwrap_or_else(|| audit.get_shard_holders(payload));
            let retrieval = self.audit_retrieval(node, slot, requested_at..failed_at + 1, holders);
            let request = self.create_request(node, payload, requested_at..failed_at);
            let capacity = self.schedule.compute_downlink_capacity(node, request.times.clone());
            if let Some(byte_count) = capacity.filter(|&byte_count| byte_count < payload.length.into()) {
                self.add_audit_entry(Entry::DownlinkCapacity(byte_count), audit)?;
            }
            if let Some(excess) = self.audit_downlink(node, &request) {
                self.add_audit_entry(Entry::DownlinkExcess(excess), audit)?;
            }
            self.add_audit_entry(Entry::Retrieval(retrieval), audit)?;
        }
        Ok(())
    }

    /// `times` is from the request to the answer of `node`.
    fn create_request(&self, node: NodeId, payload: PayloadId, times: Range<ProtocolTime>) -> PayloadRequest {
        let config = &self.options.config;
        let held_bytes =
            if config.is_validator(node) { config.get_validator_shard_length(payload.length, node) } else { 0 };
        // A node that answers early had the whole timeout.
        let end = times.end.max(times.start + RETRIEVAL_TIMEOUT_SLOTS * config.timing.slot_duration);
        let missing_bytes = payload.length.saturating_sub(held_bytes).into();
        PayloadRequest { slot: payload.slot, times: times.start..end, missing_bytes }
    }

    /// Returns `None` unless `failed` and the payloads that `node` has returned exceed its downlink.
    fn audit_downlink(&self, node: NodeId, failed: &PayloadRequest) -> Option<DownlinkExcess> {
        let returned = self.slow_retrievals.iter().filter(|it| it.node == node).filter_map(|it| {
            let payload = self.analysis.checker.run.chain.get_proven_payload(it.slot)?;
            Some(self.create_request(node, payload, it.requested_at..it.returned_at))
        });
        find_downlink_excess(failed, returned.collect(), |times| self.schedule.compute_downlink_capacity(node, times))
    }

    /// The final audit of a run whose stores the coordinator cannot read.
    pub(super) fn audit_final_ledger(&mut self, ledger: &mut DiskLedger) -> Result<()> {
        self.audit_holdings(ledger)?;
        let payload_count = self.analysis.checker.run.iter_retained_payloads().count();
        self.add_entry(Entry::UnreadHoldings(payload_count as u64))?;
        self.audit_ledger_state(ledger)
    }

    fn audit_ledger_state(&mut self, ledger: &mut DiskLedger) -> Result<()> {
        let state =
            self.options.config.custody_retention_slots.and_then(|_| ledger.audit_state(&self.analysis.checker));
        state.map_or(Ok(()), |state| self.add_entry(Entry::State(state)))
    }

    /// Records the holders of each retained payload.
    fn audit_holdings(&mut self, audit: &mut dyn Audit) -> Result<()> {
        let mut unread_count = 0;
        let payloads: Vec<_> = self.analysis.checker.run.iter_retained_payloads().collect();
        for chunk in payloads.chunks(HOLDINGS_PER_ENTRY) {
            audit.take_unread_nodes();
            let holdings =
                map_payloads(audit, chunk, |audit, payload| (payload.slot, audit.get_shard_holders(payload)));
            let losses = holdings.iter().filter(|(_, holders)| !self.analysis.checker.run.config.can_rebuild(holders));
            self.add_unread_disks(losses.map(|&(slot, _)| slot).collect(), audit)?;
            let fileless_holders = audit.take_fileless_holders();
            let is_unread = |(slot, holders): &&(Slot, Bitmap)| {
                fileless_holders.get(slot).is_some_and(|it| !self.options.config.can_rebuild(&holders.subtract(it)))
            };
            unread_count += holdings.iter().filter(is_unread).count() as u64;
            self.add_audit_entry(Entry::Holdings(holdings), audit)?;
        }
        if unread_count > 0 {
            self.add_entry(Entry::UnreadHoldings(unread_count))?;
        }
        Ok(())
    }

    pub(super) fn audit_final_disks(&mut self, audit: &mut dyn Audit) -> Result<()> {
        self.audit_holdings(audit)?;
        let has_retention = self.options.config.custody_retention_slots.is_some();
        if has_retention && self.uses_ledger() && audit.get_disk_time() != DiskTime::Watermark {
            self.audit_live_state(audit)?;
        } else if has_retention {
            // The validators of a host that has returned stay unobserved while the chain is halted, so only the
            // reads of this audit tell which disks it lacks.
            audit.take_unread_nodes();
            let state = self.auditor.audit_state(&self.analysis.checker, audit);
            let mut unread = self.analysis.checker.run.timeline.list_unobserved_validators();
            if let Some(unread_nodes) = audit.take_unread_nodes() {
                unread = unread.iter().filter(|&validator| unread_nodes.contains(validator)).collect();
            }
            let is_undecided = state.base_slot.is_none()
                && !unread.is_empty()
                && Auditor::may_unread_disks_recover_state(&self.analysis.checker, audit, &unread);
            let entry = if is_undecided { Entry::UnreadState(unread) } else { Entry::State(state) };
            self.add_audit_entry(entry, audit)?;
        }
        self.record_final_damage(audit)
    }

    /// Audits the final state without the bytes of a payload, whose files a live store may have lost since their first audit.
    fn audit_live_state(&mut self, audit: &mut dyn Audit) -> Result<()> {
        let run = &self.analysis.checker.run;
        let first_slot = audit.list_snapshots().iter().map(|snapshot| snapshot.slot).min().unwrap_or_default();
        let slots = (first_slot.0..=run.chain.saved_slot.0).map(Slot);
        let payloads = Vec::from_iter(slots.filter_map(|slot| run.chain.get_proven_payload(slot)));
        let holdings =
            map_payloads(audit, &payloads, |audit, payload| (payload.slot, audit.get_shard_holders(payload)));
        self.observe_window(run.timeline.current_slot, true, audit, |recorder, ledger| {
            holdings.iter().for_each(|(slot, holders)| ledger.restrict_holders(*slot, holders));
            recorder.audit_ledger_state(ledger)
        })
    }

    /// Lists the damaged stores that no batch has listed, because they were found after the last one or by the final audit.
    fn record_final_damage(&mut self, audit: &mut dyn Audit) -> Result<()> {
        let (kind, listed_failures) = (FailureKind::StoreDamage, self.get_findings().unplanned_failures);
        let listed_nodes = listed_failures.iter().filter(|it| it.kind == kind).flat_map(|it| &it.nodes);
        let listed_nodes = Bitmap::from_iter(listed_nodes.copied().map(NodeId));
        let time = self.options.config.get_slot_start(self.analysis.checker.run.timeline.current_slot);
        let describe_damage = |(host, nodes): (u32, Bitmap)| {
            let nodes = Some(nodes.subtract(&listed_nodes)).filter(|nodes| !nodes.is_empty())?;
            Some(ReplayedFailure { time, kind, host: Some(host), nodes, wall_time_lost: 0 })
        };
        let failures = Vec::from_iter(audit.list_damaged_nodes().into_iter().filter_map(describe_damage));
        if failures.is_empty() {
            return Ok(());
        }
        self.add_audit_entry(Entry::Replays { generation_number: self.generation_number, failures }, audit)
    }

    /// Finds the `holders` that `node` could reach during the `times` in which it failed to retrieve the payload of
    /// `slot`. A request can join a retrieval that is under way, so the faults of one slot before it count too.
    fn audit_retrieval(&self, node: NodeId, slot: Slot, times: Range<ProtocolTime>, holders: Bitmap) -> RetrievalAudit {
        let start = (times.start - self.options.config.timing.slot_duration).max(ProtocolTime::ZERO);
        let probabilities = self.schedule.list_answer_probabilities(node, start..times.end);
        let first_slot = self.options.config.get_slot_at(start);
        let holders = self.custody_auditor.filter_holders_since(holders, slot, first_slot);
        let holders = holders.iter().map(|holder| (holder, probabilities[holder.as_usize()])).collect();
        RetrievalAudit { node, slot, first_slot, holders }
    }

    /// Extends the verified chain to the reported slots, from the disks of nodes that reported them.
    fn audit_chain(&mut self, audit: &mut dyn Audit) -> Result<()> {
        let run = &self.analysis.checker.run;
        for (node, _) in order_chain_sources(run.timeline.next_batch_slot, run.iter_chain_sources().collect()) {
            while self.analysis.checker.run.chain.get_last_slot() < self.analysis.checker.run.chain.saved_slot {
                let tip_slot = self.analysis.checker.run.chain.tip.slot;
                if let Some((blocks, certificate)) = read_certified_blocks(audit, node, tip_slot, Slot(u64::MAX)) {
                    self.add_entry(Entry::Chain { node, blocks, certificate })?;
                }
                if self.analysis.checker.run.chain.tip.slot == tip_slot {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Records for the payloads of `slots` which disks `audit` has missed since [`Audit::take_unread_nodes`].
    fn add_unread_disks(&mut self, slots: Vec<Slot>, audit: &mut dyn Audit) -> Result<()> {
        let Some(nodes) = audit.take_unread_nodes().filter(|_| !slots.is_empty()) else { return Ok(()) };
        self.add_audit_entry(Entry::UnreadDisks(slots.into_iter().map(|slot| (slot, nodes.clone())).collect()), audit)
    }
}
