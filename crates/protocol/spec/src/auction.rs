//! A2 to A4: whether a proposer proposes, which bid it takes, and how long it waits for a better one.

use crate::voting::VotingRule;
use slotsim_types::{Config, Header, Nanos, Slot, View};

/// After this many slots without a certified block, a proposer waits until a quorum of validators is reachable.
/// Otherwise every slot of a partition would add a block, a view and a shard that no node may drop (P3).
const MAX_SLOTS_WITHOUT_QUORUM: u64 = 16;

/// How sure a proposer is that a quorum will prevote an outcome, in increasing order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Support {
    /// No evidence, and the proposer's own view differs.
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
}

/// A2: the proposer takes the bid with the highest rank.
pub fn get_rank(header: &Header, support: Support) -> impl Ord + Copy + use<> {
    (header.get_parent().slot, support, header.bid_value, header.parent_proof.is_some(), header.builder)
}

/// A2. `has_data` estimates whether a quorum can have the shards and the proof by the prevote deadline.
pub fn get_support(
    config: &Config,
    rule: &'static dyn VotingRule,
    status: OutcomeStatus,
    has_data: impl FnOnce() -> bool,
) -> Support {
    match status.claimed_view {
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
        && (slot <= head_slot + MAX_SLOTS_WITHOUT_QUORUM || has_quorum())
}

/// A4: returns how long a proposer waits for evidence, and for a bid that agrees with its evidence. After the first, a
/// block still has three quarters of the prevote round for its two hops. Builders stop bidding at the second.
pub fn list_timeouts(config: &Config) -> [Nanos; 2] {
    [config.timing.prevote_deadline / 4, config.timing.prevote_deadline / 2]
}
