//! Turns the activity of a saved slot into its row, after the checks that need all of that activity.

use super::{
    Checker,
    activity::{BlockActivity, SlotActivity},
    failures::iter_histograms,
    reasons::explain_split,
};
use crate::{
    FailureKind, Reason, RowOutcome, SlotRow,
    attacks::AttackOutcome,
    histogram::{BinScale, to_milliseconds},
    recording::{CounterKind, MilestoneKind, SampleKind},
};
use slotsim_spec::ProposerRules;
use slotsim_types::{BlockRef, Nanos, NodeId, Outcome, Slot};

impl Checker {
    /// Makes the rows of the verified slots final that both began and were saved during `saved_in_slot` or before.
    pub(super) fn finalize_rows(&mut self, saved_in_slot: Slot) {
        while let Some(entry) = self.activities.first_entry() {
            let slot = *entry.key();
            if slot > self.chain.get_last_slot() || entry.get().saved_in_slot.is_none_or(|slot| slot > saved_in_slot) {
                return;
            }
            // Clocks that are ahead can save a slot before its frame, which has its fault label and its traffic.
            if slot > saved_in_slot && slot.0 <= self.slot_count {
                return;
            }
            self.revise_frame_cause(slot);
            let activity = self.activities.remove(&slot).unwrap_or_default();
            self.final_slot = slot;
            self.add_row(slot, activity);
        }
    }

    /// Adds rows for the slots of the run that were never saved.
    pub(super) fn add_unsaved_rows(&mut self) {
        for slot in (self.final_slot.0 + 1..=self.slot_count).map(Slot) {
            self.revise_frame_cause(slot);
            let activity = self.activities.remove(&slot).unwrap_or_default();
            self.add_row(slot, activity);
        }
    }

    fn add_row(&mut self, slot: Slot, mut activity: SlotActivity) {
        let saved = self.chain.get_slot(slot).filter(|_| slot <= self.final_slot);
        let (record, terms) = (saved.map(|saved| saved.record.clone()), saved.and_then(|saved| saved.block));
        let block_id = record.as_ref().and_then(|record| record.block_id);
        // `select_arrivals` copies arrivals into the samples, and a mark must subtract each only once.
        let builder = record.as_ref().and_then(|record| record.builder).map(|index| self.config.get_builder_id(index));
        let unobserved_nodes = self.list_nodes_with_missing_events(slot, &activity, builder);
        let markable_histograms = (activity.failure_kinds.is_empty() && !unobserved_nodes.is_empty())
            .then(|| Vec::from_iter(iter_histograms(&activity).map(|(index, histogram)| (index, histogram.clone()))));
        activity.select_arrivals(record.as_ref());
        activity.include_reported_payloads(&self.config, block_id);
        let (activity, inactive_block) = (&activity, BlockActivity::default());
        let block = activity.find_main_block(block_id).unwrap_or(&inactive_block);
        let mut timely_count = block.timely.len();
        let (outcome, reason) = match record.as_ref().map(|record| (record.outcome, record)) {
            Some((Outcome::Proven, record)) => {
                self.check_payload_audit(slot, activity.audit.as_ref());
                // If a quorum reported `late` views, only the views that a crash left unreported can explain the outcome.
                if timely_count == 0 && block.receivers.len() >= self.quorum {
                    timely_count = self.count_restored_views(slot, block);
                }
                let reason = match self.check_proven_slot(record, activity, block) {
                    false => Reason::LateProofAccepted,
                    true if timely_count >= self.quorum => Reason::Timely,
                    // A crash preceded the report of every `timely` view.
                    true if timely_count == 0 => Reason::ViewsMissing,
                    true => explain_split(&self.config, block),
                };
                (RowOutcome::Proven, reason)
            }
            Some((Outcome::Noop, _)) => {
                let is_dropped = self.check_noop_slot(slot, activity, block);
                (
                    RowOutcome::Noop,
                    if is_dropped { Reason::TimelyProofDropped } else { self.explain_noop(slot, activity, block) },
                )
            }
            Some((Outcome::Empty, _)) => (RowOutcome::Empty, self.explain_empty_slot(slot, activity, block)),
            None => (RowOutcome::Unsaved, Reason::Unsaved),
        };
        if slot.0 > self.slot_count {
            return;
        }
        let is_lost = outcome == RowOutcome::Empty;
        let victim = block.proposal.filter(|_| is_lost);
        let mut row = SlotRow {
            block_id,
            builder: record.as_ref().and_then(|record| record.builder),
            outcome,
            reason,
            timely_count: timely_count as u32,
            pre_state: record.as_ref().map(|record| record.pre_state),
            post_state: record.as_ref().map(|record| record.post_state),
            payload_bytes: terms.map(|terms| terms.payload_length),
            proving_cost_ms: terms.map(|terms| to_milliseconds(terms.proving_cost)),
            bid_value: terms.map(|terms| terms.bid_value),
            block_value: terms.map(|_| slotsim_scenario::draw_base_value(self.config.seed, slot)),
            saved_in_slot: record.and(activity.saved_in_slot).map(|slot| slot.0),
            loss_cause: is_lost.then(|| self.find_loss_cause(slot, activity, block)),
            victim_block_id: victim.map(|_| block.id),
            victim_builder: victim.map(|(builder, _)| builder.0.saturating_sub(self.config.validator_count)),
            ..self.measure_slot(slot, activity, block)
        };
        // Further events cannot refute a quorum of timely views or an unsaved slot. They can change any other reason, and
        // the result of any attack.
        let depends_on_all_events =
            !matches!(reason, Reason::Timely | Reason::Unsaved) || self.attacks.has_target(slot);
        if depends_on_all_events && let Some(histograms) = &markable_histograms {
            self.add_missing_events_mark(slot, &unobserved_nodes);
            if !self.is_wall_clock() {
                row.unplanned_failure = FailureKind::Resume.to_string();
                self.statistics.mark_slot(slot.0, histograms.iter().map(|(index, histogram)| (*index, histogram)));
            }
        }
        activity.economics.iter().for_each(|economics| economics.complete_row(&mut row));
        let missing_arrivals = self.measure_delays(&mut row, activity, block);
        let attack_outcome = AttackOutcome {
            timely_count,
            proof_on_time_count: block.proof_on_time_count,
            payload_on_time_count: block.payload_on_time_count,
            proposer: NodeId(row.proposer),
            proposed_block_count: activity.blocks.iter().filter(|block| block.proposal.is_some()).count(),
        };
        if row.is_marked() {
            self.attacks.discard_targets(slot);
        } else {
            self.attacks.add_outcome(BlockRef { slot, id: block.id }, &attack_outcome);
            self.statistics.add_missing_arrivals(missing_arrivals);
        }
        self.statistics.add_row(&row);
        self.add_pending_row(row, activity);
    }

    /// Returns a row with the columns that do not depend on the record.
    fn measure_slot(&self, slot: Slot, activity: &SlotActivity, block: &BlockActivity) -> SlotRow {
        use {MilestoneKind::*, SampleKind::*};
        let scale = BinScale::new(self.config.timing.slot_duration);
        let get_samples = |kind: SampleKind| &activity.samples[kind as usize];
        let get_time = |kind, percent| get_samples(kind).get_percentile(percent).map(|bin| scale.get_time(bin));
        let get_milliseconds = |kind, percent| get_time(kind, percent).map(to_milliseconds);
        let get_offset = |kind| block.get_milestone_time(kind).map(|time| time - self.config.get_slot_start(slot));
        let get_count = |kind: CounterKind| activity.counters[kind as usize];
        let prover_cpu_time = get_count(CounterKind::ProverCpu) as Nanos;
        SlotRow {
            slot: slot.0,
            proposer: self.get_proposer(slot, activity).0,
            prevote_count: block.prevoters.len() as u32,
            vote_count: block.voters.len() as u32,
            fault: block.fault_label.as_ref().unwrap_or(&activity.fault_label).clone(),
            unplanned_failure: Vec::from_iter(activity.failure_kinds.iter().map(ToString::to_string)).join("+"),
            proposer_down: self.is_proposer_down(slot, activity),
            down_validator_count: activity.down_validator_count,
            prover_cpu_ms: (prover_cpu_time > 0).then(|| to_milliseconds(prover_cpu_time)),
            payload_release_ms: get_offset(PayloadPublished).map(to_milliseconds),
            proof_release_ms: get_offset(ProofPublished).map(to_milliseconds),
            block_received_count: get_samples(BlockArrival).get_count(),
            payload_received_count: get_samples(PayloadArrival).get_count(),
            proof_received_count: get_samples(ProofArrival).get_count(),
            prevote_certificate_ms: get_offset(PrevoteCertificate).map(to_milliseconds),
            vote_certificate_ms: get_offset(VoteCertificate).map(to_milliseconds),
            bytes: get_count(CounterKind::Bytes),
            messages: get_count(CounterKind::Messages),
            duplicate_bytes: get_count(CounterKind::DuplicateBytes),
            repaired_shard_count: get_count(CounterKind::RepairedShards),
            host_lateness_p99_ms: activity.host_delay.map(|delay| to_milliseconds(delay.p99)),
            host_lateness_max_ms: activity.host_delay.map(|delay| to_milliseconds(delay.max)),
            proof_host_lateness_p99_ms: activity.host_delay.and_then(|delay| delay.proof_p99).map(to_milliseconds),
            payload_host_lateness_p99_ms: get_milliseconds(PayloadHostDelay, 99),
            vote_host_lateness_p99_ms: get_milliseconds(VoteHostDelay, 99),
            ..SlotRow::default()
        }
    }

    /// Returns the builder of a block that was proposed for `slot` in the frames so far.
    pub fn find_proposed_builder(&self, slot: Slot) -> Option<NodeId> {
        self.iter_proposals(slot).next().map(|(_, builder)| builder)
    }

    pub fn iter_proposals(&self, slot: Slot) -> impl Iterator<Item = (BlockRef, NodeId)> {
        let blocks = self.activities.get(&slot).into_iter().flat_map(|activity| &activity.blocks);
        blocks.filter_map(move |block| Some((BlockRef { slot, id: block.id }, block.proposal?.0)))
    }

    pub(super) fn get_proposer(&self, slot: Slot, activity: &SlotActivity) -> NodeId {
        let mut candidates = self.config.iter_proposer_candidates(slot);
        (self.chain.find_proposer(&self.config, slot))
            .or_else(|| candidates.find(|candidate| !activity.silent_candidates.contains(candidate)))
            .unwrap_or_else(|| self.config.get_scheduled_proposer(slot))
    }

    pub(super) fn is_proposer_down(&self, slot: Slot, activity: &SlotActivity) -> bool {
        activity.absent_candidates.contains(&self.get_proposer(slot, activity))
    }
}
