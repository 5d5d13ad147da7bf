//! A2 to A4: whether a proposer proposes, which bid it takes, and how long it waits for a better one.

use crate::{stalls, voting::VotingRule};
use slotsim_types::{Config, Header, Nanos, Slot, View};

/// How sure a proposer is that a quorum will prevote an outcome, in increasing order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Support {
    /// `proven`, but nobody is known to supply the data, and the voting rule may accept `noop` without evidence.
    NoDataSource,
    /// No evidence, and the proposer's own view differs. Or a fallback to `noop` that would drop a timely proof.
    None,
    /// No evidence, but the proposer's own view agrees, or the voting rule has no evidence.
    OwnView,
    /// `timely` evidence, but the quorum needs `late` validators that may lack their shard or a large proof (A5).
    EvidenceWithoutData,
    LateEvidence,
    /// `timely` evidence, and a quorum can have the data by the prevote deadline. Or no validator needs either (O6).
    EvidenceWithData,
}

/// The outcome that a bid gives its parent, with what the proposer knows about that parent.
#[derive(Clone, Copy)]
pub struct OutcomeStatus {
    pub parent_slot: Slot,
    pub claimed_view: View,
    pub own_view: View,
    /// Whether the bid has valid evidence for its outcome.
    pub has_bid_evidence: bool,
    pub has_timely_evidence: bool,
    pub has_late_evidence: bool,
    /// Whether no validator has demanded evidence (O6).
    pub is_presumed_timely: bool,
    /// Whether the proposer has received the payload or, under `sampling`, its shard and samples.
    pub has_payload: bool,
    /// The result of `has_noop_fallback` of the voting rule.
    pub has_noop_fallback: bool,
    /// Whether Q observers are `timely`.
    pub has_timely_quorum: bool,
}

/// A2: the proposer takes the bid with the highest rank.
pub fn get_rank(header: &Header, support: Support) -> impl Ord + Copy + use<> {
    (header.get_parent().slot, support, header.bid_value, header.parent_proof.is_some(), header.builder)
}

/// A2. `has_data` estimates whether a quorum can have the shards and the proof by the prevote deadline.
/// `has_data_source` returns whether honest nodes are known to hold both.
pub fn get_support(
    config: &Config,
    rule: &'static dyn VotingRule,
    status: OutcomeStatus,
    has_data: impl FnOnce() -> bool,
    has_data_source: impl Fn() -> bool,
) -> Support {
    // No `late` evidence needs to form in these cases, so a withholder's bid could otherwise win in every slot.
    let needs_data_source = status.has_noop_fallback || !(status.has_payload || rule.has_evidence(config));
    let is_known_timely = status.parent_slot != Slot::GENESIS
        && (status.has_timely_quorum || (status.own_view == View::Timely && !rule.has_evidence(config)));
    match status.claimed_view {
        View::Late if status.has_noop_fallback && is_known_timely && has_data_source() => Support::None,
        View::Timely if needs_data_source && !has_data_source() => Support::NoDataSource,
        _ if !rule.has_evidence(config) => Support::OwnView,
        View::Timely if status.is_presumed_timely => Support::EvidenceWithData,
        View::Timely if status.has_bid_evidence || status.has_timely_evidence => {
            if has_data() {
                Support::EvidenceWithData
            } else {
                Support::EvidenceWithoutData
            }
        }
        // B3: genesis has one outcome.
        View::Late if status.parent_slot == Slot::GENESIS => Support::LateEvidence,
        View::Late if status.has_bid_evidence || status.has_late_evidence => Support::LateEvidence,
        view if view == status.own_view => Support::OwnView,
        _ => Support::None,
    }
}

/// A3: returns whether the proposer of `slot` may sign a block at `now`. `has_quorum` returns whether it has Q
/// observations of the previous slot.
pub fn may_propose(
    config: &Config,
    now: Nanos,
    slot: Slot,
    head_slot: Slot,
    has_quorum: impl FnOnce() -> bool,
) -> bool {
    (config.get_slot_start(slot)..config.get_prevote_deadline(slot)).contains(&now)
        && (!stalls::is_long_stall(head_slot, slot) || has_quorum())
}

/// A4: returns how long a proposer waits for evidence, and for a bid that agrees with its evidence. After the first, a
/// block still has three quarters of the prevote round for its two hops. Builders stop bidding at the second.
pub fn list_timeouts(config: &Config) -> [Nanos; 2] {
    [config.timing.prevote_deadline / 4, config.timing.prevote_deadline / 2]
}

/// A4: returns how long after its arrival a `noop` bid waits in a slot with the fallback or against evidence, because
/// it may have overtaken its builder's `proven` bid.
pub fn get_reordering_timeout(config: &Config) -> Nanos {
    config.timing.prevote_deadline / 16
}
