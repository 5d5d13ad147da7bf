//! Everything from which the row of one slot is derived.

use crate::{
    activity::{BlockActivity, SlotActivity},
    clock_steps::ClockSteps,
    reason::RowOutcome,
};
use slotsim_checker::{BlockTerms, RunHistory};
use slotsim_recording::{BinScale, CounterKind, MilestoneKind, SampleKind, SlotEconomics};
use slotsim_types::{Nanos, Outcome, Record, Slot};

#[derive(Clone, Copy)]
pub(crate) struct SlotData<'a> {
    pub run: &'a RunHistory,
    pub slot: Slot,
    /// `None` if the slot is unsaved.
    pub record: Option<&'a Record>,
    /// `None` unless the slot was saved with a block.
    pub terms: Option<BlockTerms>,
    pub activity: &'a SlotActivity,
    /// [`SlotActivity::find_main_block`], or a block without activity.
    pub block: &'a BlockActivity,
    /// `None` without arriving transactions.
    pub backlog_bytes: Option<u64>,
    pub clock_steps: &'a ClockSteps,
}

impl SlotData<'_> {
    pub fn get_outcome(&self) -> RowOutcome {
        match self.record.map(|record| record.outcome) {
            Some(Outcome::Proven) => RowOutcome::Proven,
            Some(Outcome::Noop) => RowOutcome::Noop,
            Some(Outcome::Empty) => RowOutcome::Empty,
            None => RowOutcome::Unsaved,
        }
    }

    pub fn get_count(&self, kind: CounterKind) -> u64 {
        self.activity.counters[kind as usize]
    }

    /// Returns the CPU time of all provers; `None` if one is still running, or has ended without a report.
    pub fn get_prover_cpu_time(&self) -> Option<Nanos> {
        let is_complete = self.get_count(CounterKind::EndedProvers) >= self.get_count(CounterKind::StartedProvers);
        Some(self.get_count(CounterKind::ProverCpu) as Nanos).filter(|&time| time > 0 && is_complete)
    }

    /// Returns a percentile of the samples of `kind`, after which `missing_count` rank last; `None` if it falls among those.
    pub fn get_percentile(&self, kind: SampleKind, missing_count: u64, percent: u64) -> Option<Nanos> {
        let bin = self.activity.get_samples(kind).get_censored_percentile(missing_count, percent)?;
        Some(BinScale::new(self.run.config.timing.slot_duration).get_time(bin))
    }

    /// Returns the time from the start of the slot until a milestone of the block.
    pub fn get_milestone_offset(&self, kind: MilestoneKind) -> Option<Nanos> {
        self.block.get_milestone_time(kind).map(|time| time - self.run.config.get_slot_start(self.slot))
    }

    /// Counts the validators that regarded the payload as available at the deadline; `None` unless its builder released a part
    /// of it, from which it cannot be rebuilt, and no other builder supplies it. Two builders have one payload if it is empty.
    pub fn count_false_acceptances(&self) -> Option<u32> {
        let block = self.block;
        block.get_milestone_time(MilestoneKind::PayloadPartlyReleased)?;
        let get_builder = |block: &BlockActivity| block.proposal.map(|(builder, _)| builder);
        let has_other_builder = self.activity.blocks.iter().any(|other| {
            other.commitment.is_some()
                && other.commitment == block.commitment
                && get_builder(other) != get_builder(block)
        });
        let is_rebuildable = has_other_builder || block.get_milestone_time(MilestoneKind::PayloadRebuildable).is_some();
        (!is_rebuildable).then(|| block.viewers.subtract(&block.viewers_without_payload).len() as u32)
    }

    /// Returns the index of the builder whose block was proposed for an empty slot.
    pub fn find_victim_builder(&self) -> Option<u32> {
        let (builder, _) = self.block.proposal.filter(|_| self.get_outcome() == RowOutcome::Empty)?;
        Some(builder.0.saturating_sub(self.run.config.validator_count))
    }

    /// Returns `None` unless the slot was saved with a builder's block.
    pub fn get_economics(&self) -> Option<&SlotEconomics> {
        self.record?.builder.and(self.block.economics.as_ref().or(self.activity.economics.as_ref()))
    }

    pub fn get_block_value(&self) -> Option<u64> {
        let draw_base_value = || slotsim_scenario::draw_base_value(self.run.config.seed, self.slot);
        self.terms.map(|_| self.get_economics().map_or_else(draw_base_value, |economics| economics.block_value))
    }

    pub fn get_final_value(&self) -> Option<i64> {
        Some(self.get_economics()?.final_value)
    }

    pub fn get_noop_penalty(&self) -> Option<u64> {
        let economics = self.get_economics().filter(|_| self.get_outcome() == RowOutcome::Noop)?;
        Some(economics.get_noop_penalty(self.terms?.bid_value))
    }

    pub fn is_option_exercised(&self) -> Option<bool> {
        let is_withheld = self.get_outcome() == RowOutcome::Noop
            && self.block.get_milestone_time(MilestoneKind::ProofPublished).is_none()
            && self.was_proof_computed();
        Some(self.get_economics()?.is_option_exercised(self.record?.builder?)? && is_withheld)
    }

    /// Returns whether the builder had a complete proof by the observation deadline, which it could release or withhold.
    fn was_proof_computed(&self) -> bool {
        let finished_count =
            self.get_count(CounterKind::EndedProvers).saturating_sub(self.get_count(CounterKind::KilledProvers));
        // A node of version 0.6.0 or earlier reported only the CPU time of its provers.
        let is_uncounted =
            self.get_count(CounterKind::StartedProvers) == 0 && self.get_count(CounterKind::ProverCpu) > 0;
        // A builder whose clock is ahead reports an overdue proof before the deadline.
        let is_overdue = self.block.get_milestone_time(MilestoneKind::ProofOverdue).is_some_and(|time| {
            !self.block.proposal.is_some_and(|(builder, _)| self.clock_steps.is_ahead(builder, time))
        });
        !is_overdue && (is_uncounted || finished_count >= self.run.config.get_proof_threshold() as u64)
    }
}
