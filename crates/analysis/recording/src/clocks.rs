//! Follows the injected clock offsets, and converts arrival times to true time.

use crate::{
    arrivals::{Arrival, ArrivalKey, ExtremeArrivals, RawArrivals, TrueTimes},
    batch::{FastClocks, MilestoneKind, SampleKind, SlotBatch},
};
use slotsim_scenario::Scenario;
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{Availability, Bitmap, BlockRef, Config, FrozenView, Nanos, NodeId, NodeTime, ProtocolTime, Slot};
use std::collections::{BTreeMap, VecDeque};

/// The arrivals of a view lie within this many latest steps of its clock, and concern one of this many latest releases.
const HISTORY_LENGTH: usize = 32;

/// From `start` on, a clock was ahead of true time by `error`.
#[derive(Clone, Copy, Saveable)]
struct ClockStep {
    start: ProtocolTime,
    error: Nanos,
}

#[derive(Saveable)]
pub struct ClockHistory {
    #[saveable(environment)]
    scenario: Scenario,
    /// Indexed by validator.
    #[saveable(cache)]
    skews: std::sync::OnceLock<Vec<Nanos>>,
    /// Only of the validators that have had an injected offset.
    steps: BTreeMap<NodeId, VecDeque<ClockStep>>,
    /// When payloads and proofs were first sent, in true time.
    releases: VecDeque<(BlockRef, MilestoneKind, ProtocolTime)>,
}

/// Pairs each validator of `groups` with the offset of its group.
pub fn flatten_offsets(groups: &BTreeMap<Nanos, Bitmap>) -> Vec<(NodeId, Nanos)> {
    groups.iter().flat_map(|(&offset, validators)| validators.iter().map(move |node| (node, offset))).collect()
}

impl ClockHistory {
    pub fn new(scenario: Scenario) -> ClockHistory {
        ClockHistory { scenario, skews: Default::default(), steps: BTreeMap::new(), releases: VecDeque::new() }
    }

    pub fn set_offset(&mut self, validator: NodeId, time: ProtocolTime, offset: Nanos) {
        let skew = self.scenario.get_clock_skew(validator);
        let steps =
            self.steps.entry(validator).or_insert_with(|| [ClockStep { start: ProtocolTime::MIN, error: skew }].into());
        steps.push_back(ClockStep { start: time, error: skew + offset });
        steps.drain(..steps.len().saturating_sub(HISTORY_LENGTH));
    }

    pub fn add_releases(&mut self, batch: &SlotBatch) {
        let releases = batch.milestones.iter().filter(|milestone| {
            matches!(milestone.kind, MilestoneKind::PayloadPublished | MilestoneKind::ProofPublished)
        });
        self.releases.extend(releases.map(|milestone| (milestone.block, milestone.kind, milestone.time)));
        self.releases.drain(..self.releases.len().saturating_sub(HISTORY_LENGTH));
    }

    /// Returns the validators whose clock was behind by more than `clock_skew` at `time` or later.
    pub fn list_slow_clocks(&self, time: ProtocolTime) -> Bitmap {
        self.steps.keys().copied().filter(|&validator| self.was_slow_since(validator, time)).collect()
    }

    /// Yields `slot`, and the slots that an injected offset made the clock of `validator` show during it.
    pub fn iter_shown_slots(&self, config: &Config, validator: NodeId, slot: Slot) -> impl Iterator<Item = Slot> {
        let intervals = self.iter_intervals(validator).filter_map(move |(step, end)| {
            let times = step.start.max(config.get_slot_start(slot))..end.min(config.get_slot_start(slot + 1));
            (!times.is_empty() && step.error != self.scenario.get_clock_skew(validator))
                .then(|| [times.start, times.end - 1].map(|time| config.get_slot_at(time + step.error)))
        });
        std::iter::once(slot).chain(intervals.flatten())
    }

    pub fn list_fast_clocks(&self, config: &Config, slot: Slot) -> FastClocks {
        let mut clocks = FastClocks::new();
        for &validator in self.steps.keys() {
            for shown_slot in self.iter_shown_slots(config, validator, slot).filter(|&shown_slot| shown_slot > slot) {
                clocks.entry(shown_slot).or_default().insert(validator);
            }
        }
        clocks
    }

    /// Returns whether a fault has ever offset the clock of `validator`.
    pub fn has_offsets(&self, validator: NodeId) -> bool {
        self.steps.contains_key(&validator)
    }

    fn was_slow_since(&self, validator: NodeId, time: ProtocolTime) -> bool {
        self.iter_intervals(validator).any(|(step, end)| end > time && step.error < -self.scenario.get_max_clock_skew())
    }

    /// Returns whether an arrival of `view` was later than the deadline in true time, by more than `clock_skew` explains.
    pub fn is_late(&self, config: &Config, validator: NodeId, view: &FrozenView) -> bool {
        let slot = view.block.slot;
        let arrivals = [
            (Some(view.block_received_at), None, config.get_observation_deadline(slot)),
            (view.payload_received_at, Some(MilestoneKind::PayloadPublished), config.get_payload_deadline(slot)),
            (view.proof_received_at, Some(MilestoneKind::ProofPublished), config.get_observation_deadline(slot)),
        ];
        arrivals.into_iter().any(|(reading, kind, deadline)| {
            let limit = deadline + self.scenario.get_max_clock_skew();
            self.was_slow_since(validator, limit)
                && reading.is_some_and(|reading| {
                    let release =
                        self.releases.iter().find(|release| (release.0, Some(release.1)) == (view.block, kind));
                    self.find_true_time(validator, reading, release.map_or(ProtocolTime::MIN, |release| release.2))
                        > limit
                })
        })
    }

    /// Adds the extremes of the `samples` of the latest batch to `times`.
    pub fn add_true_times(&self, config: &Config, samples: &RawArrivals, times: &mut TrueTimes) {
        for (key, samples) in samples {
            times.arrivals.extend(self.find_extreme_arrivals(config, key, samples).map(|extremes| (*key, extremes)));
        }
    }

    /// Converts the `samples` of one payload or proof to true time. Returns `None` for a block, and if there are none.
    fn find_extreme_arrivals(&self, config: &Config, key: &ArrivalKey, samples: &[Arrival]) -> Option<ExtremeArrivals> {
        let kind = match key.kind {
            SampleKind::PayloadArrival => MilestoneKind::PayloadPublished,
            SampleKind::ProofArrival => MilestoneKind::ProofPublished,
            _ => return None,
        };
        let release = self.releases.iter().find(|release| (release.0.slot, release.1) == (key.slot, kind));
        let (released_at, slot_start) = (release.map(|release| release.2), config.get_slot_start(key.slot));
        let is_sampled = key.kind == SampleKind::PayloadArrival && config.availability != Availability::Full;
        let skews = self
            .skews
            .get_or_init(|| config.iter_validators().map(|node| self.scenario.get_clock_skew(node)).collect());
        let times = samples.iter().map(|&Arrival { validator, received_at, reported_at, .. }| {
            let skew = skews[validator.as_usize()];
            let find_offset_time = || {
                let time = reported_at.or_else(|| Some(self.find_true_time(validator, received_at, released_at?)))?;
                Some((time, self.find_offset(validator, time)?))
            };
            let offset_time = self.steps.get(&validator).and_then(|_| find_offset_time());
            let (time, offset) = offset_time.unwrap_or((received_at.to_protocol_time(skew), 0));
            // A validator requests its samples only when the slot has begun on its own clock.
            let first_time = self.find_first_time(validator, slot_start).unwrap_or(ProtocolTime::MIN);
            let request_time = (slot_start - offset - skew).max(first_time.min(time));
            let wait_time =
                released_at.filter(|_| is_sampled).map_or(0, |released_at| (request_time - released_at).max(0));
            time.saturating_sub(wait_time).signed_duration_since(slot_start)
        });
        ExtremeArrivals::new(times.collect(), config.validator_count)
    }

    /// Returns the injected offset of each candidate for proposer whose slot got evidence during `batch`. A positive one
    /// counts only as far as Q clocks share it, because the others have sent no observation yet.
    pub fn list_candidate_offsets(&self, config: &Config, batch: &SlotBatch) -> Vec<(Slot, NodeId, Nanos)> {
        let mut offsets = Vec::new();
        for milestone in &batch.milestones {
            if let MilestoneKind::EvidenceFormed { slot, .. } = milestone.kind {
                let find_offset = |node| {
                    let offset = self.find_offset(node, milestone.time)?;
                    Some((slot, node, offset.min(self.find_quorum_lead(config, milestone.time))))
                };
                offsets.extend(config.iter_proposer_candidates(slot).filter_map(find_offset));
            }
        }
        offsets
    }

    /// Returns by how much injected offsets have put at least Q clocks ahead at `time`.
    fn find_quorum_lead(&self, config: &Config, time: ProtocolTime) -> Nanos {
        let mut offsets = Vec::from_iter(
            self.steps.keys().filter_map(|&validator| Some((self.find_offset(validator, time)?, validator))),
        );
        offsets.sort_unstable();
        config.find_quorum_value(offsets.into_iter().rev()).unwrap_or(0).max(0)
    }

    /// Groups the validators by the highest injected offset of their clocks during `slot`, if that is positive.
    pub fn list_max_offsets(&self, config: &Config, slot: Slot) -> BTreeMap<Nanos, Bitmap> {
        let (slot_start, slot_end) = (config.get_slot_start(slot), config.get_slot_start(slot + 1));
        let offsets = self.steps.keys().filter_map(|&validator| {
            let steps = self.iter_intervals(validator).filter(|&(step, end)| step.start < slot_end && end > slot_start);
            let offset = steps.map(|(step, _)| step.error - self.scenario.get_clock_skew(validator)).max()?;
            (offset > 0).then_some((validator, offset))
        });
        let mut groups: BTreeMap<Nanos, Bitmap> = BTreeMap::new();
        offsets.for_each(|(validator, offset)| _ = groups.entry(offset).or_default().insert(validator));
        groups
    }

    /// Returns the injected offset of a clock at `time`, unless it is 0.
    fn find_offset(&self, validator: NodeId, time: ProtocolTime) -> Option<Nanos> {
        let (step, _) = self.iter_intervals(validator).find(|(step, end)| (step.start..*end).contains(&time))?;
        Some(step.error - self.scenario.get_clock_skew(validator)).filter(|&offset| offset != 0)
    }

    /// Returns the first true time from `min_time` on at which the clock showed `reading`, or else `min_time`. A clock
    /// that steps back shows a reading twice.
    fn find_true_time(&self, validator: NodeId, reading: NodeTime, min_time: ProtocolTime) -> ProtocolTime {
        let mut times = self.iter_intervals(validator).filter_map(|(step, end)| {
            Some(reading.to_protocol_time(step.error)).filter(|time| (step.start.max(min_time)..end).contains(time))
        });
        times.next().unwrap_or(min_time)
    }

    /// Returns the first true time at which a clock with an injected offset showed `reading`, or had stepped over it.
    fn find_first_time(&self, validator: NodeId, reading: ProtocolTime) -> Option<ProtocolTime> {
        self.iter_intervals(validator)
            .find_map(|(step, end)| Some(step.start.max(reading - step.error)).filter(|&time| time < end))
    }

    /// Yields each step of a clock with the time of the next one.
    fn iter_intervals(&self, validator: NodeId) -> impl Iterator<Item = (ClockStep, ProtocolTime)> {
        let steps = self.steps.get(&validator).into_iter().flatten().copied();
        steps.clone().zip(steps.skip(1).map(|step| step.start).chain([ProtocolTime::MAX]))
    }
}
