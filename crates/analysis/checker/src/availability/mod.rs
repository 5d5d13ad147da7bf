//! Promise 3: every proven payload stays retrievable while up to a third of the validators are down.

mod failed_retrieval;
mod late_audits;
mod outages;
pub(crate) mod retrievals;

use crate::{occasion::Occasion, run_history::RunHistory, verdict::PromiseResult, violation::ViolationKind};
use late_audits::LateAudits;
use outages::count_shards_after_outage;
use retrievals::Retrievals;
use slotsim_recording::{
    CustodyAudit, DownlinkExcess, EngineReport, PayloadAudit, RetrievalAudit, ShardWrites, SlotBatch,
};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, PayloadId, Slot, Stake};
use std::collections::{BTreeMap, BTreeSet};

const FINAL_HOLDINGS: &str = "final_holdings";

/// What a count of holders shows besides availability.
#[derive(Saveable)]
pub(crate) enum AvailabilityOutput {
    /// It violates validity too.
    UnavailableAtSave { slot: Slot, holder_count: usize },
    /// These validators lacked their shard of one payload after disk losses, so they were faulty at the same time.
    DisksWithoutShard(Bitmap),
    /// The validators that lacked their shard of a lost payload, and whose fault had begun or lasted after its slot.
    FaultyWithoutShard { lost_disks: Bitmap, former_byzantine: Bitmap },
}

#[derive(Default, Saveable)]
pub struct AvailabilityChecker {
    pub result: PromiseResult,
    /// The proven payloads that had fewer than W shards at any time before their expiry.
    pub lost_slots: BTreeSet<Slot>,
    /// The highest slot whose payload has an audit in the recording.
    pub audited_slot: Slot,
    /// The retained payloads for which only the first audit stands.
    pub unread_holdings_count: u64,
    /// The preceding entry, if it is an `Entry::UnreadDisks`.
    pub(crate) unread_disks: BTreeMap<Slot, Bitmap>,
    /// The caller takes them after each call.
    pub(crate) outputs: Vec<AvailabilityOutput>,
    /// Of the slots that are not final.
    audits: BTreeMap<Slot, PayloadAudit>,
    late_audits: LateAudits,
    retrievals: Retrievals,
}

impl AvailabilityChecker {
    pub(crate) fn new() -> AvailabilityChecker {
        AvailabilityChecker { result: PromiseResult::new("rebuilt_payloads"), ..AvailabilityChecker::default() }
    }

    pub(crate) fn add_shard_writes(&mut self, run: &RunHistory, writes: &ShardWrites) {
        self.late_audits.apply_shard_writes(writes, self.audited_slot);
        self.retrievals.update_client_presence(run, writes);
        self.retrievals.apply_shard_writes(run, writes);
    }

    pub(crate) fn add_payload_audit(&mut self, run: &RunHistory, audit: &PayloadAudit) {
        self.audited_slot = self.audited_slot.max(audit.slot);
        self.late_audits.postpone_late_audit(run, audit);
        self.retrievals.count_saved_payload(run, audit.slot);
        if audit.slot > run.chain.final_slot {
            self.audits.insert(audit.slot, audit.clone());
        }
    }

    pub(crate) fn list_unconfirmed_writers(&self, run: &RunHistory, payload: PayloadId, holders: &Bitmap) -> Bitmap {
        self.late_audits.list_unconfirmed_writers(run, payload, holders)
    }

    pub(crate) fn check_retrievals(&mut self, run: &RunHistory, batch: &SlotBatch) {
        self.retrievals.check_retrievals(run, &mut self.result, batch);
    }

    pub(crate) fn check_failed_retrieval(&mut self, run: &RunHistory, audit: &RetrievalAudit) {
        self.retrievals.check_failed_retrieval(run, &mut self.result, audit);
    }

    pub(crate) fn set_downlink_capacity(&mut self, byte_count: u64) {
        self.retrievals.downlink_capacity = Some(byte_count);
    }

    pub(crate) fn set_downlink_excess(&mut self, excess: DownlinkExcess) {
        self.retrievals.downlink_excess = Some(excess);
    }

    pub(crate) fn check_unaudited_retrievals(&mut self, run: &RunHistory) {
        self.retrievals.check_unaudited_retrievals(run, &mut self.result);
    }

    pub(crate) fn check_custody_audit(&mut self, run: &RunHistory, audit: &CustodyAudit) {
        let occasion = Occasion::DiskLosses(run.timeline.current_slot);
        for (slot, holders) in &audit.lost_payloads {
            if !run.config.can_rebuild(holders) {
                self.add_lost_payload(run, *slot, holders, occasion);
            } else {
                let message = format!("the payload expired before the audit could count its shards {occasion}");
                self.result.add_missing_data(*slot, message);
            }
        }
    }

    /// Checks what the audit found when the proven `slot` was saved.
    pub(crate) fn finalize_proven_slot(&mut self, run: &RunHistory, slot: Slot) {
        let Some(audit) = self.audits.remove(&slot) else {
            return self.result.add_missing_data(slot, "the payload was not audited".into());
        };
        self.result.add_examined("rebuilt_payloads", u64::from(audit.is_rebuilt));
        if !self.late_audits.is_pending(slot) {
            if run.is_retained(slot) {
                self.check_rebuild(run, &audit, &run.timeline.list_faulty_validators(slot), Occasion::Save);
            }
            self.report_unavailable_payload(&audit);
        }
    }

    /// Judges the postponed audits that no later batch can change.
    pub(crate) fn check_late_audits(&mut self, run: &RunHistory) {
        self.retrievals.check_postponed_failures(run, &mut self.result);
        while self.late_audits.is_first_audit_decided(run) {
            self.check_first_late_audit(run, true);
        }
    }

    pub(crate) fn finish(&mut self, run: &RunHistory, report: &EngineReport) {
        self.retrievals.finish_postponed_failures(run, &mut self.result, report.is_complete);
        while self.late_audits.has_pending_audit() {
            self.check_first_late_audit(run, report.is_complete);
        }
        if report.is_complete {
            self.check_final_holdings_count(run);
            if let Some(node) = run.find_retrieving_node() {
                let message = format!("the run ended before {} had answered a retrieval", run.describe_node(node));
                self.result.add_missing_data(Slot(run.slot_count), message);
            }
            if report.clock.is_some() {
                self.retrievals.check_client_answers(&mut self.result);
            }
            if report.clock.as_deref() == Some("wall") {
                self.retrievals.check_unsampled_payloads(&mut self.result);
            }
        }
    }

    fn check_first_late_audit(&mut self, run: &RunHistory, has_all_batches: bool) {
        if let Some((audit, faulty)) = self.late_audits.take_first_audit(run, has_all_batches, &mut self.result) {
            self.check_rebuild(run, &audit, &faulty, Occasion::Save);
            self.report_unavailable_payload(&audit);
        }
    }

    fn report_unavailable_payload(&mut self, audit: &PayloadAudit) {
        if !audit.is_rebuilt && self.lost_slots.contains(&audit.slot) {
            let (slot, holder_count) = (audit.slot, audit.holders.len());
            self.outputs.push(AvailabilityOutput::UnavailableAtSave { slot, holder_count });
        }
    }

    /// Checks an audit that was made after the run, which ended with the shards of `final_holders`.
    pub(crate) fn check_repeated_audit(
        &mut self,
        run: &RunHistory,
        audit: &PayloadAudit,
        final_holders: Option<&Bitmap>,
    ) {
        self.result.add_examined("payloads_read_again", 1);
        self.check_rebuild(run, audit, &run.timeline.list_faulty_validators(audit.slot), Occasion::Recheck);
        if let Some(node) = final_holders.into_iter().flat_map(Bitmap::iter).find(|&node| !audit.holders.contains(node))
        {
            let message = format!("the store of validator {node} lacks a shard that it had at the end of the run");
            self.result.add_missing_data(audit.slot, message);
        }
    }

    fn check_rebuild(&mut self, run: &RunHistory, audit: &PayloadAudit, faulty: &Bitmap, occasion: Occasion) {
        self.check_holders(run, audit.slot, &audit.holders, faulty, occasion);
        let holder_count = audit.holders.len();
        if !audit.is_rebuilt && run.config.can_rebuild(&audit.holders) && self.lost_slots.insert(audit.slot) {
            let message = format!("payload lost: the shards of {holder_count} holders did not rebuild it {occasion}");
            self.result.add_violation(ViolationKind::PayloadLost, audit.slot, message);
        }
    }

    pub(crate) fn check_final_holders(&mut self, run: &RunHistory, slot: Slot, holders: &Bitmap) {
        self.result.add_examined(FINAL_HOLDINGS, 1);
        self.check_holders(run, slot, holders, &run.timeline.list_faulty_validators(slot), Occasion::End);
    }

    fn check_final_holdings_count(&mut self, run: &RunHistory) {
        let expected = run.iter_retained_payloads().count() as u64;
        let found = self.result.examined.get(FINAL_HOLDINGS).copied().unwrap_or(0);
        if found < expected {
            let message = format!("final holders were recorded for {found} of {expected} payloads");
            self.result.add_missing_data(run.chain.saved_slot, message);
        }
    }

    /// Requires K distinct shards. While fewer than W validators are faulty, it also requires H honest holders to remain
    /// when the rest of a third is down (P3, P4), at any coding rate. Fewer than H can have K shards if C exceeds 1, so a
    /// quorum of holders (V3) is reported only if some outage leaves fewer than K shards.
    fn check_holders(&mut self, run: &RunHistory, slot: Slot, holders: &Bitmap, faulty: &Bitmap, occasion: Occasion) {
        let (holder_stake, third) = (run.sum_honest_stake(holders), run.config.get_total_stake() / 3);
        if run.tolerates_any_third(holders) || self.lost_slots.contains(&slot) {
            return;
        }
        let lost_disks = run.timeline.list_validators(|node, state| {
            state.has_lost_disk_since(slot) && faulty.contains(node) && !holders.contains(node)
        });
        let faulty = run
            .timeline
            .list_validators(|node, _| faulty.contains(node) || run.timeline.has_unrepaired_shard_loss(node, slot));
        let faulty_stake =
            run.sum_honest_stake(&faulty.subtract(holders)) + run.config.sum_stake(&run.timeline.byzantine.validators);
        let down_count = third.saturating_sub(faulty_stake);
        let (required_count, has_quorum) =
            (run.holder_threshold + down_count, holder_stake + faulty_stake >= run.quorum);
        // The audit of a save can be judged after losses that never coincided, and the batches have counted those that did.
        if occasion != Occasion::Save || !run.config.can_rebuild(holders) {
            self.outputs.push(AvailabilityOutput::DisksWithoutShard(lost_disks));
        }
        if !run.config.can_rebuild(holders) {
            self.add_lost_payload(run, slot, holders, occasion);
        } else if holder_stake < required_count
            && faulty_stake < run.witness_threshold
            && !(has_quorum && can_rebuild_after_outage(run, holders, down_count))
        {
            let unit = if run.config.stakes.is_some() { "units of stake" } else { "validators" };
            let cause = if has_quorum { " at this coding_rate" } else { "" };
            let message = format!(
                "{holder_stake} honest {unit} held a shard {occasion}; with {faulty_stake} faulty, {required_count} are required{cause}"
            );
            self.result.add_violation(ViolationKind::TooFewHolders, slot, message);
        }
    }

    /// Records that the shards of `holders`, which cannot rebuild it, were all that remained of the payload of `slot`.
    fn add_lost_payload(&mut self, run: &RunHistory, slot: Slot, holders: &Bitmap, occasion: Occasion) {
        let holder_count = run.config.sum_owned_shards(holders);
        let required_count = run.config.get_owned_shard_threshold();
        let unread_nodes = self.unread_disks.get(&slot).unwrap_or(&run.timeline.unobserved);
        let is_unread = |node| run.timeline.unobserved.contains(node) && unread_nodes.contains(node);
        let unread_count = run.timeline.count_validators(|node, _| is_unread(node) && !holders.contains(node));
        if run.config.can_rebuild(&run.timeline.list_validators(|node, _| is_unread(node) || holders.contains(node))) {
            let message = format!("the disks of {unread_count} validators could not be read {occasion}");
            self.result.add_missing_data(slot, message);
        } else if self.lost_slots.insert(slot) {
            let message =
                format!("payload lost: {holder_count} shards remained {occasion}, and {required_count} are required");
            self.result.add_violation(ViolationKind::PayloadLost, slot, message);
            let timeline = &run.timeline;
            let lost_disks = timeline.list_validators(|_, state| state.has_lost_disk_since(slot)).subtract(holders);
            let byzantine = timeline.list_validators(|_, state| state.was_byzantine_since(slot)).subtract(holders);
            let former_byzantine = byzantine.subtract(&timeline.byzantine.validators);
            self.outputs.push(AvailabilityOutput::FaultyWithoutShard { lost_disks, former_byzantine });
        }
    }
}

/// Describes an `Entry::MissingShards`.
pub fn describe_missing_shards(validators: &Bitmap) -> String {
    let first = validators.iter().next().unwrap_or_default();
    match validators.len() {
        1 => format!("the store of validator {first} lacks the shard that it wrote"),
        count => format!(
            "the stores of {count} validators lack the shards that they wrote, such as that of validator {first}"
        ),
    }
}

/// Returns whether K shards remain without any `down_count` of the honest `holders`, which are fewer than H + `down_count`.
fn can_rebuild_after_outage(run: &RunHistory, holders: &Bitmap, down_count: Stake) -> bool {
    let honest_holders = holders.subtract(&run.timeline.byzantine.validators);
    run.config.get_custody_count() > 1
        && count_shards_after_outage(&run.config, &honest_holders, down_count as usize)
            >= run.config.get_data_shard_count()
}
