//! A4: how long into its slot a proposer waits for a better bid or for evidence.

use super::data::{
    can_quorum_have_proof, can_quorum_have_shards, has_every_bidder_payload, has_half_timely_observers,
    is_conclusive_with_own_view, is_half_timely,
};
use super::{fallback::can_fall_back, ranking::Support};
use crate::proposer::ParentStatus;
use slotsim_spec::auction::list_timeouts;
use slotsim_types::{Bitmap, Nanos, View};

pub fn get_waiting_time(parent: &ParentStatus, support: Support) -> Nanos {
    let [evidence_timeout, bid_timeout] = list_timeouts(parent.config);
    match support {
        _ if parent.may_be_below_lock => bid_timeout,
        Support::NoDataSource if can_fall_back(parent) => bid_timeout,
        Support::None if can_fall_back(parent) => evidence_timeout,
        _ if !parent.rule.has_evidence(parent.config) => 0,
        Support::LateEvidence if lacks_only_shard_source(parent) => evidence_timeout,
        Support::LateEvidence if expects_timely_observations(parent) => evidence_timeout,
        Support::LateEvidence | Support::EvidenceWithData => 0,
        Support::EvidenceWithoutData if !parent.has_late_evidence => {
            // Without a source of shards, liars may have completed this evidence, and `late` evidence may follow.
            let has_source = can_quorum_have_shards(parent) || !parent.proven_bidders.is_empty();
            if has_source || parent.config.builder_count == 1 { 0 } else { evidence_timeout }
        }
        // Validators accept `proven` without evidence here. A committee with absent members may never form any.
        Support::OwnView
            if can_fall_back(parent) && parent.own_view == View::Timely && has_half_timely_observers(parent) =>
        {
            0
        }
        // No bid that the evidence favours may come, and a block after `bid_timeout` can miss the prevote deadline.
        _ if can_fall_back(parent) => evidence_timeout,
        _ if parent.has_evidence() || parent.is_presumed_timely => bid_timeout,
        _ => evidence_timeout,
    }
}

/// Returns whether `proven` lacks only a bid, or the proposer's rebuild, to outrank `late` evidence.
fn lacks_only_shard_source(parent: &ParentStatus) -> bool {
    // A slow hop can keep the proposer's own arrival from being early, and a `noop` bid can overtake its `proven` one.
    let is_timely = parent.own_view == View::Timely;
    // Any arrival suffices once every bidder has bid `proven`. No bid of the parent's builder counts towards that.
    let can_arrival_suffice =
        parent.arrivals.payload.is_some() && (is_half_timely(parent) || !has_every_bidder_payload(parent));
    parent.has_timely_evidence
        && (is_timely || can_arrival_suffice || parent.is_payload_early() || is_conclusive_with_own_view(parent))
        && can_quorum_have_proof(parent)
}

/// Returns whether the proposer had the data early, and outstanding observations can still let `proven` outrank `late`
/// evidence. False `late` observations can arrive before the `timely` ones.
pub fn expects_timely_observations(parent: &ParentStatus) -> bool {
    let config = parent.config;
    let possibly_timely = config.iter_validators().collect::<Bitmap>().subtract(&parent.late_observers);
    // An honest block is early if it is complete one prevote round before the deadline.
    let lead_time = config.get_delay_bound().min(config.timing.prevote_deadline);
    parent.arrivals.is_complete_at(config.get_observation_deadline(parent.block.slot) - lead_time)
        && !possibly_timely.subtract(&parent.timely_observers).is_empty()
        && parent.rule.meets_threshold(config, &parent.create_timely_claim(possibly_timely), View::Timely)
}
