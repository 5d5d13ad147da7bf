//! Everything from which the row of one slot is derived.

use crate::{
    activity::{BlockActivity, SlotActivity},
    clock_steps::ClockSteps,
    reason::RowOutcome,
};
use slotsim_checker::{BlockTerms, RunHistory};
use slotsim_recording::{BinScale, CounterKind, MilestoneKind, SampleKind, SlotEconomics};
use slotsim_types::{Nanos, Outcome, ProtocolTime, Record, Slot};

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

    /// Returns whether the builder reported that its proof missed the deadline, unless that report was for the previous
    /// slot's deadline and the provers finished in time.
    pub fn is_proof_overdue(&self) -> bool {
        self.block.get_milestone_time(MilestoneKind::ProofOverdue).is_some_and(|time| {
            !(self.is_before_deadline_timer(time) && self.meets_proof_threshold(self.count_timely_provers()))
        })
    }

    /// Returns whether the builder had a complete proof by the observation deadline, in true time or on its own clock.
    fn was_proof_computed(&self) -> bool {
        let overdue_time = self.block.get_milestone_time(MilestoneKind::ProofOverdue);
        // A recording of version 0.6.0 or earlier has only the CPU time of the provers, and not when they ended.
        if self.activity.has_prover_cpu_time && self.get_count(CounterKind::EndedProvers) == 0 {
            return overdue_time
                .is_none_or(|time| self.get_builder_offset(time) > 0 || self.is_before_deadline_timer(time));
        }
        let finished_count =
            if overdue_time.is_some() { self.count_timely_provers() } else { self.count_finished_provers() };
        self.meets_proof_threshold(finished_count)
    }

    fn meets_proof_threshold(&self, prover_count: u64) -> bool {
        prover_count >= self.run.config.get_proof_threshold() as u64
    }

    fn count_finished_provers(&self) -> u64 {
        self.get_count(CounterKind::EndedProvers).saturating_sub(self.get_count(CounterKind::KilledProvers))
    }

    /// Counts the provers that finished by the observation deadline in true time.
    fn count_timely_provers(&self) -> u64 {
        let late_count = self
            .get_count(CounterKind::LateEndedProvers)
            .saturating_sub(self.get_count(CounterKind::LateKilledProvers));
        self.count_finished_provers().saturating_sub(late_count)
    }

    /// Returns whether the builder's clock was nearer to an earlier slot's observation deadline at the true time `time`.
    /// A builder reports every block without a proof at its next deadline timer, which can be that of the previous slot.
    fn is_before_deadline_timer(&self, time: ProtocolTime) -> bool {
        let config = &self.run.config;
        let reading = time + self.get_builder_offset(time) - config.get_slot_start(self.slot);
        reading < config.timing.observation_deadline - config.timing.slot_duration / 2
    }

    fn get_builder_offset(&self, time: ProtocolTime) -> Nanos {
        self.block.proposal.map_or(0, |(builder, _)| self.clock_steps.get_offset(builder, time))
    }
}
