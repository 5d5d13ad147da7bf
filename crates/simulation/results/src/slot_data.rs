//! What the checker knows about one slot, from which `columns` computes its row.

mod delays;

use crate::{
    activity::{BlockActivity, SlotActivity},
    economics::SlotEconomics,
    histogram::{BinScale, Histogram, get_percentile_rank, to_milliseconds},
    reason::{LossCause, Reason, RowOutcome},
    recording::{CounterKind, MilestoneKind, SampleKind},
};
pub(crate) use delays::PAYLOAD_FAULTS;
use slotsim_scenario::{draw_base_value, units::Share};
use slotsim_types::{Config, Nanos, NodeId, Record, Slot};

#[derive(Clone, Copy)]
pub(crate) struct BlockTerms {
    pub payload_length: u32,
    pub proving_cost: Nanos,
    pub bid_value: u64,
}

pub(crate) struct SlotData<'a> {
    pub config: &'a Config,
    pub quorum: usize,
    pub number: Slot,
    pub proposer: NodeId,
    /// `None` if the slot was never saved.
    pub record: Option<&'a Record>,
    /// Of the saved block.
    pub terms: Option<BlockTerms>,
    pub outcome: RowOutcome,
    pub reason: Reason,
    pub loss_cause: Option<LossCause>,
    pub activity: &'a SlotActivity,
    /// The saved block, or else the one with the most prevotes. It has no activity if the slot had no block.
    pub block: &'a BlockActivity,
}

impl SlotData<'_> {
    pub fn get_count(&self, kind: CounterKind) -> u64 {
        self.activity.counters[kind as usize]
    }

    pub fn get_samples(&self, kind: SampleKind) -> &Histogram {
        &self.activity.samples[kind as usize]
    }

    pub fn get_percentile_ms(&self, kind: SampleKind, percent: u64) -> Option<f64> {
        self.get_percentile(kind, percent).map(to_milliseconds)
    }

    pub fn get_milestone_ms(&self, kind: MilestoneKind) -> Option<f64> {
        self.get_milestone_offset(kind).map(to_milliseconds)
    }

    /// Returns the index of the builder whose block was proposed for this slot, if the slot is empty.
    pub fn get_victim_builder(&self) -> Option<u32> {
        let (builder, _) = self.block.proposal.filter(|_| self.outcome == RowOutcome::Empty)?;
        Some(builder.0.saturating_sub(self.config.validator_count))
    }

    /// Returns `None` if the slot has no saved block.
    pub fn get_economics(&self) -> Option<&SlotEconomics> {
        self.record?.builder.and(self.terms).and(self.activity.economics.as_ref())
    }

    pub fn get_block_value(&self) -> Option<u64> {
        let recorded_value = self.get_economics().map(|economics| economics.block_value);
        recorded_value.or_else(|| self.terms.map(|_| draw_base_value(self.config.seed, self.number)))
    }

    pub fn get_noop_penalty(&self) -> Option<u64> {
        let economics = self.get_economics().filter(|_| self.outcome == RowOutcome::Noop)?;
        Some(Share(economics.noop_penalty).multiply(self.terms?.bid_value as i64) as u64)
    }

    pub fn is_option_exercised(&self) -> Option<bool> {
        let is_withheld =
            self.outcome == RowOutcome::Noop && self.block.get_milestone_time(MilestoneKind::ProofPublished).is_none();
        Some(*self.get_economics()?.options.get(&(self.record?.builder? as u16))? && is_withheld)
    }

    fn get_percentile(&self, kind: SampleKind, percent: u64) -> Option<Nanos> {
        self.get_time_at_rank(kind, get_percentile_rank(self.get_samples(kind).get_count(), percent))
    }

    fn get_time_at_rank(&self, kind: SampleKind, rank: u64) -> Option<Nanos> {
        Some(BinScale::new(self.config.timing.slot_duration).get_time(self.get_samples(kind).get_bin_at_rank(rank)?))
    }

    fn get_milestone_offset(&self, kind: MilestoneKind) -> Option<Nanos> {
        Some(self.block.get_milestone_time(kind)? - self.config.get_slot_start(self.number))
    }
}

/// The times to save of the nodes that have saved a slot so far.
pub(crate) struct SlotSaves<'a> {
    pub scale: BinScale,
    pub times: &'a Histogram,
    pub wall_times: &'a Histogram,
    /// The running nodes that have yet to save it.
    pub missing_count: u64,
}

impl SlotSaves<'_> {
    /// The missing saves rank last, so a percentile that falls among them is unknown.
    pub fn get_percentile_ms(&self, times: &Histogram, percent: u64) -> Option<f64> {
        let bin = times.get_bin_at_rank(get_percentile_rank(times.get_count() + self.missing_count, percent))?;
        Some(to_milliseconds(self.scale.get_time(bin)))
    }
}
