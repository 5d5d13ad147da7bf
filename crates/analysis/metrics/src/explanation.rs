//! Says why a slot has its outcome, and names the cause of each lost slot.

use crate::{
    activities::Activities,
    activity::{BlockActivity, SlotActivity},
    delays::PAYLOAD_FAULTS,
    reason::{LossCause, Reason, RowOutcome},
    slot_data::SlotData,
};
use slotsim_checker::OutcomeVerdict;
use slotsim_recording::{BinScale, MilestoneKind, SampleKind};
use slotsim_types::{Availability, Config, PrevoteRefusal, ProtocolTime, Slot, Stake, View};

pub(crate) struct Explanation {
    pub reason: Reason,
    pub loss_cause: Option<LossCause>,
    pub timely_count: usize,
    pub timely_stake: Stake,
}

/// `later_activities` are those of the following slots.
pub(crate) fn explain_outcome(data: &SlotData, verdict: OutcomeVerdict, later_activities: &Activities) -> Explanation {
    let SlotData { run, slot, activity, block, .. } = *data;
    // If a quorum reported `late` views, only the views that a crash left unreported can explain a proven block.
    let are_all_views_late = block.timely.is_empty() && run.is_quorum(&block.receivers);
    let timely_count = if are_all_views_late { verdict.restored_view_count } else { block.timely.len() };
    let timely_stake = match are_all_views_late {
        true => bound_unknown_stake(&run.config, timely_count),
        false => run.config.sum_stake(&block.timely),
    };
    let reason = match data.get_outcome() {
        RowOutcome::Proven if verdict.is_late_proof_accepted => Reason::LateProofAccepted,
        RowOutcome::Proven if timely_stake >= run.quorum => Reason::Timely,
        // A crash preceded the report of every `timely` view.
        RowOutcome::Proven if timely_count == 0 => Reason::ViewsMissing,
        RowOutcome::Proven => explain_split(&run.config, block),
        RowOutcome::Noop if verdict.is_timely_proof_dropped => Reason::TimelyProofDropped,
        RowOutcome::Noop => explain_noop(data, later_activities),
        RowOutcome::Empty => explain_empty_slot(data),
        RowOutcome::Unsaved => Reason::Unsaved,
    };
    let is_unsynchronized = || {
        let (proposer, absent) = (activity.get_proposer(run, slot), &activity.absent_validators);
        later_activities.clock_steps.is_slot_unsynchronized(&run.config, slot, proposer, absent)
    };
    let loss_cause = (data.get_outcome() == RowOutcome::Empty).then(|| match find_loss_cause(data) {
        LossCause::NoBid | LossCause::BidsRefused | LossCause::BlockLate if is_unsynchronized() => {
            LossCause::ClocksDiffer
        }
        cause => cause,
    });
    Explanation { reason, loss_cause, timely_count, timely_stake }
}

/// Returns a lower bound of the stake of `count` validators that are not known.
fn bound_unknown_stake(config: &Config, count: usize) -> Stake {
    config.iter_validators().map(|validator| config.get_stake(validator)).min().unwrap_or(0) * count as Stake
}

/// Returns whether the views that were not frozen, or do not count, matter more than the `late` ones.
fn are_views_missing(config: &Config, block: &BlockActivity) -> bool {
    let view_stake = config.sum_stake(&block.receivers);
    let late_stake = sum_late_stake(config, block);
    late_stake == 0
        || (view_stake < config.get_quorum() && config.get_total_stake().saturating_sub(view_stake) > late_stake)
}

/// A view is then `late` only because the voting rule has another condition, the view preceded the payload, or its
/// validator could no longer derive its shard.
fn was_data_on_time(config: &Config, block: &BlockActivity) -> bool {
    let (payload_stake, proof_stake) = block.sum_accepted_stakes();
    payload_stake.min(proof_stake) >= config.sum_stake(&block.viewers)
}

fn sum_late_stake(config: &Config, block: &BlockActivity) -> Stake {
    config.sum_stake(&block.receivers.subtract(&block.timely))
}

fn is_mainly_refused_by_rule(config: &Config, block: &BlockActivity) -> bool {
    block.other_objection_stake > sum_late_stake(config, block) / 2
}

/// Names what most of the stake that was not timely lacked, given that some was.
fn explain_split(config: &Config, block: &BlockActivity) -> Reason {
    let (payload_stake, proof_stake) = block.sum_accepted_stakes();
    if are_views_missing(config, block) {
        Reason::ViewsMissing
    } else if is_mainly_refused_by_rule(config, block) {
        Reason::RuleRefused
    } else if was_data_on_time(config, block) {
        if block.early_view_stake > sum_late_stake(config, block) / 2 {
            Reason::ViewsEarly
        } else {
            Reason::PayloadEvicted
        }
    } else if payload_stake < proof_stake {
        Reason::PayloadLate
    } else {
        Reason::SplitView
    }
}

/// Names what most of the stake lacked at the deadline. A missing payload outranks a missing proof.
fn explain_missing_data(
    config: &Config,
    slot: Slot,
    activity: &SlotActivity,
    block: &BlockActivity,
    is_proof_overdue: bool,
) -> Reason {
    let has_arrived = |kind: SampleKind| activity.samples[kind as usize].get_count() > 0;
    let (payload_stake, proof_stake) = block.sum_accepted_stakes();
    if !block.timely.is_empty()
        || are_views_missing(config, block)
        || is_mainly_refused_by_rule(config, block)
        || was_data_on_time(config, block)
    {
        explain_split(config, block)
    } else if payload_stake <= proof_stake {
        // Validators that sample do not report a payload that is complete only after the deadline. A withheld one
        // is ignored once gossip has pruned its slot, as under `full`.
        let is_delivered =
            |time| time < config.get_observation_deadline(slot + 2) || !activity.has_fault(&PAYLOAD_FAULTS);
        let is_released = config.availability != Availability::Full
            && block.get_milestone_time(MilestoneKind::PayloadPublished).is_some_and(is_delivered);
        if is_released || has_arrived(SampleKind::PayloadArrival) {
            Reason::PayloadLate
        } else {
            Reason::PayloadMissing
        }
    } else if has_arrived(SampleKind::ProofArrival) {
        Reason::ProofLate
    } else if block.invalid_proof_count > 0 {
        Reason::ProofInvalid
    } else if is_proof_overdue || block.get_milestone_time(MilestoneKind::ProofPublished).is_some() {
        // Nodes ignore the proof of a block that they have saved as a no-op.
        Reason::ProofLate
    } else {
        Reason::ProofMissing
    }
}

fn explain_noop(data: &SlotData, later_activities: &Activities) -> Reason {
    let SlotData { run, slot, activity, block, .. } = *data;
    if activity.has_fault(&["withhold-shards"]) && data.count_false_acceptances().is_some() {
        return Reason::ShardsWithheld;
    }
    let reason = explain_missing_data(&run.config, slot, activity, block, data.is_proof_overdue());
    // A payload that too few validators had is the more specific cause.
    let is_open = reason == Reason::SplitView || run.is_quorum(&block.timely);
    if is_open && had_successor_both_kinds_of_evidence(later_activities, slot) { Reason::DataUncertain } else { reason }
}

/// Returns whether the first certified block after `slot` was proposed with `timely` and `late` evidence at hand.
fn had_successor_both_kinds_of_evidence(activities: &Activities, slot: Slot) -> bool {
    let successor = activities.slots.range(slot + 1..).find_map(|(_, activity)| {
        Some((activity, activity.blocks.iter().find(|block| block.is_certified())?.proposal?))
    });
    successor.is_some_and(|(activity, (_, proposed_at))| {
        [View::Timely, View::Late].into_iter().all(|view| has_view_by(&activity.evidence_times, view, proposed_at))
    })
}

fn explain_empty_slot(data: &SlotData) -> Reason {
    let SlotData { run, slot, activity, block, .. } = *data;
    let prevote_stake = block.prevote_stake;
    if activity.iter_signed_blocks().next().is_none() {
        if activity.is_proposer_down(run, slot) { Reason::ProposerDown } else { Reason::NoBlock }
    } else if block.is_certified() {
        Reason::Orphaned
    } else if prevote_stake >= run.quorum {
        Reason::PrevotesLate
    } else if prevote_stake + run.config.sum_stake(&block.list_refusers(|_| true)) >= run.quorum {
        explain_missing_prevotes(data)
    } else {
        Reason::NoQuorum
    }
}

/// Returns the first step of the empty `slot` that failed, in the order proposal, prevotes, certificate.
fn find_loss_cause(data: &SlotData) -> LossCause {
    let SlotData { run, slot, activity, block, .. } = *data;
    let proposer_absence = activity.find_proposer_absence(run, slot);
    let block_count = activity.iter_signed_blocks().count();
    if block_count == 0 {
        let prevote_deadline = run.config.get_slot_start(slot) + run.config.timing.prevote_deadline;
        let has_bid = activity.bid_times.iter().any(|&(_, time)| time < prevote_deadline);
        // In a long stall, a proposer takes no bid without the observations of a quorum in the previous slot.
        let lacks_quorum =
            run.config.blocks_quorum(&activity.absent_validators) || (has_bid && activity.follows_absent_quorum);
        return proposer_absence.unwrap_or(match (lacks_quorum, has_bid) {
            (true, _) => LossCause::ValidatorsDown,
            (false, true) => LossCause::BidsRefused,
            (false, false) => LossCause::NoBid,
        });
    }
    if block.is_certified() {
        return proposer_absence.unwrap_or(LossCause::CertificateLate);
    }
    if run.is_quorum(&block.prevoters) {
        return proposer_absence.unwrap_or(LossCause::PrevotesLate);
    }
    if block_count > 1 {
        return LossCause::CompetingBlocks;
    }
    if run.config.blocks_quorum(&activity.absent_validators.subtract(&block.list_deciders())) {
        return LossCause::ValidatorsDown;
    }
    match explain_missing_prevotes(data) {
        Reason::OutcomeRejected => explain_rejected_outcome(activity, block),
        Reason::ShardMissing => LossCause::ParentShardLate,
        Reason::ParentProofMissing => LossCause::ParentProofLate,
        Reason::BelowLock => LossCause::BelowLock,
        Reason::ValidatorsRecovering => LossCause::ValidatorsDown,
        Reason::ValidatorsBehind => LossCause::ValidatorsBehind,
        _ => proposer_absence.unwrap_or(LossCause::BlockLate),
    }
}

/// Names what kept the most running stake from prevoting. A block that reached a quorum in time is not late.
fn explain_missing_prevotes(data: &SlotData) -> Reason {
    let SlotData { run, activity, block, .. } = *data;
    let (config, timing) = (&run.config, &run.config.timing);
    let deadline_bin = BinScale::new(timing.slot_duration).get_bin(timing.prevote_deadline);
    let deciders = block.list_deciders();
    let arrival_stake = match config.stakes {
        Some(_) => config.sum_stake(&block.receivers.subtract(&block.late_receivers)),
        None => activity.samples[SampleKind::BlockArrival as usize].count_up_to(deadline_bin).into(),
    };
    // A validator that stops before the observation deadline reports no arrival time.
    let on_time_stake = arrival_stake + config.sum_stake(&deciders.subtract(&block.receivers));
    let absent_stake = config.sum_stake(&activity.absent_validators.subtract(&deciders).subtract(&block.receivers));
    let unreached_stake = config.get_total_stake().saturating_sub(on_time_stake + absent_stake);
    let refusers = block.list_refusers(|refusal| refusal != PrevoteRefusal::DeadlinePassed);
    let stakes = [
        (Reason::BlockLate, if on_time_stake < run.quorum { unreached_stake } else { 0 }),
        (Reason::ValidatorsBehind, on_time_stake.saturating_sub(block.prevote_stake + config.sum_stake(&refusers))),
    ];
    let refusal_stakes = block.refusals.iter().filter_map(|(refusal, validators)| {
        let reason = match refusal {
            PrevoteRefusal::OutcomeRejected => Reason::OutcomeRejected,
            PrevoteRefusal::ShardMissing => Reason::ShardMissing,
            PrevoteRefusal::ProofMissing => Reason::ParentProofMissing,
            PrevoteRefusal::BelowLock | PrevoteRefusal::AlreadyPrevoted => Reason::BelowLock,
            PrevoteRefusal::Recovering => Reason::ValidatorsRecovering,
            PrevoteRefusal::DeadlinePassed => return None,
        };
        Some((reason, config.sum_stake(validators)))
    });
    let stakes = stakes.into_iter().chain(refusal_stakes).filter(|&(_, stake)| stake > 0);
    stakes.max_by_key(|&(_, stake)| stake).map_or(Reason::BlockLate, |(reason, _)| reason)
}

/// Says why the proposer chose an outcome that too many validators refused.
fn explain_rejected_outcome(activity: &SlotActivity, block: &BlockActivity) -> LossCause {
    let proposed_at = block.proposal.map_or(ProtocolTime::MAX, |(_, time)| time);
    let is_in_time = |times, view| has_view_by(times, view, proposed_at);
    let views = [View::Timely, View::Late].into_iter();
    let mut supported_views = views.filter(|&view| is_in_time(&activity.evidence_times, view)).peekable();
    if activity.evidence_times.is_empty() {
        LossCause::NoEvidence
    } else if supported_views.peek().is_none() {
        LossCause::EvidenceLate
    } else if supported_views.any(|view| is_in_time(&activity.bid_times, view)) {
        LossCause::BidsRefused
    } else {
        LossCause::BidLate
    }
}

fn has_view_by(times: &[(View, ProtocolTime)], view: View, deadline: ProtocolTime) -> bool {
    times.iter().any(|&(known, time)| known == view && time <= deadline)
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_recording::Histogram;

    #[test]
    fn objections_of_the_voting_rule_name_the_reason() {
        let (config, mut activity) = (Config::new_uniform(10, 1), SlotActivity::default());
        activity.samples.fill(Histogram::from_samples(&[1; 10]));
        for (counts, expected) in [
            ([10, 0, 0], Reason::PayloadLate),
            ([0, 10, 0], Reason::ProofLate),
            ([0, 0, 10], Reason::RuleRefused),
            ([1, 0, 9], Reason::RuleRefused),
            ([0, 0, 0], Reason::PayloadEvicted),
        ] {
            let mut block = BlockActivity::default();
            [block.viewers, block.receivers] = [(); 2].map(|()| config.iter_validators().collect());
            [block.payload_on_time_stake, block.proof_on_time_stake] = [10; 2];
            [block.payload_objection_stake, block.proof_objection_stake, block.other_objection_stake] = counts;
            assert_eq!(explain_missing_data(&config, Slot(1), &activity, &block, false), expected, "{counts:?}");
        }
    }
}
