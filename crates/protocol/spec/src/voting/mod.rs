//! Rule V2, the replaceable part of the protocol: which parent outcome a validator may prevote for.
//!
//! A rule is one file that implements [`VotingRule`], and one line in `RULES`.

mod committee;
mod frozen_only;
mod parameter;
mod view_merge;
mod view_merge_unsigned;

pub use parameter::{Parameter, Unit};

use crate::{arrivals::Arrivals, require, signing::PrevoteRejection};
use slotsim_types::{Aggregate, BlockRef, Config, NodeId, ObservationMode, Slot, Stake, View};
use std::sync::Arc;

const RULES: &[(&str, &dyn VotingRule)] = &[
    ("view-merge", &view_merge::ViewMerge),
    ("view-merge-unsigned", &view_merge_unsigned::ViewMergeUnsigned),
    ("frozen-only", &frozen_only::FrozenOnly),
    ("committee", &committee::Committee),
];

/// A1: in a slot with the fallback to `noop`, builders read the published observations by this rule's thresholds,
/// which faulty validators alone cannot reach. Validators still accept only the evidence of the configured rule.
pub const FALLBACK_EVIDENCE_RULE: &dyn VotingRule = &view_merge::ViewMerge;

/// What a validator knows when it judges the outcome that a block gives its parent.
#[derive(Clone, Copy, Debug)]
pub struct Ballot<'a> {
    pub config: &'a Config,
    /// When the parts of the parent reached the validator.
    pub arrivals: Arrivals,
    /// The view that the outcome stands for: `Timely` for `proven` and `Late` for `noop`.
    pub claimed_view: View,
    /// The validator's frozen view of the parent.
    pub own_view: View,
    /// Whether the block is in the slot right after its parent's.
    pub is_next_slot: bool,
}

/// V2: `rule` accepts the outcome, or the block has valid evidence for it.
pub fn check_outcome(
    rule: &dyn VotingRule,
    ballot: Ballot,
    has_valid_evidence: impl FnOnce() -> bool,
) -> Result<(), PrevoteRejection> {
    require!(
        rule.accepts_outcome(ballot) || has_valid_evidence(),
        PrevoteRejection::OutcomeRejected { claimed_view: ballot.claimed_view, own_view: ballot.own_view }
    );
    Ok(())
}

pub trait VotingRule: Send + Sync {
    /// Returns whether a validator accepts the outcome without evidence. It always accepts it with valid evidence.
    fn accepts_outcome(&self, ballot: Ballot) -> bool;

    /// Returns the keys that a scenario may set in `protocol.rule_parameters`.
    fn list_parameters(&self) -> &[Parameter] {
        &[]
    }

    /// O1: returns whether `arrivals` give a `timely` view at the observation deadline. A validator that lacks the proof
    /// or its shard at that time is `late` under every rule.
    fn is_timely(&self, config: &Config, arrivals: Arrivals) -> bool {
        arrivals.is_complete_at(config.get_observation_deadline(arrivals.slot))
            && !arrivals.misses_payload_deadline(config)
    }

    /// Returns the stake, or the seats, whose observations of `view` are evidence; `None` if the rule has no evidence.
    fn get_evidence_threshold(&self, _config: &Config, _view: View) -> Option<Stake> {
        None
    }

    /// Returns the stake, or the seats, whose `timely` observations leave too few for `late` evidence.
    fn get_conclusive_threshold(&self, config: &Config) -> Option<Stake> {
        self.get_evidence_threshold(config, View::Timely)
    }

    /// Returns whether observers that are `timely` sign only on demand (O5).
    fn observes_on_demand(&self, config: &Config) -> bool {
        config.observation_mode != ObservationMode::Always
    }

    /// Returns whether the observation that `validator` makes of the block of `block_slot` counts toward evidence.
    fn is_observer(&self, _config: &Config, _block_slot: Slot, _validator: NodeId) -> bool {
        true
    }

    /// Returns the stake, or the committee seats, of the signers of `observations` for which [`Self::is_observer`] holds.
    fn count_observers(&self, config: &Config, observations: &Aggregate) -> Stake {
        config.sum_stake(&observations.signers)
    }
}

impl dyn VotingRule {
    pub fn has_evidence(&self, config: &Config) -> bool {
        self.get_evidence_threshold(config, View::Late).is_some()
    }

    /// O5: returns whether nodes demand the observations from which they may need evidence.
    pub fn has_demands(&self, config: &Config) -> bool {
        self.observes_on_demand(config) && self.has_evidence(config)
    }

    /// Returns whether `parts` are evidence (O3, O4) of `view` for `block`, provided that their signatures verify.
    pub fn is_evidence(&self, config: &Config, parts: &[Arc<Aggregate>], block: BlockRef, view: View) -> bool {
        let is_relevant = |part: &Arc<Aggregate>| {
            part.statement.kind.get_view() == Some(view)
                && part.statement.block == block
                && part.signers.is_within(config.validator_count)
        };
        match parts {
            [only] => is_relevant(only) && self.meets_threshold(config, only, view),
            [first, second] if is_relevant(first) && is_relevant(second) => {
                let mut union = Aggregate::clone(first);
                union.signers.union_with(&second.signers);
                self.meets_threshold(config, &union, view)
            }
            _ => false,
        }
    }

    /// Returns whether the signers of `observations` are enough for evidence of `view`.
    pub fn meets_threshold(&self, config: &Config, observations: &Aggregate, view: View) -> bool {
        self.get_evidence_threshold(config, view)
            .is_some_and(|threshold| self.count_observers(config, observations) >= threshold)
    }

    /// Returns whether the signers of `timely_observations` rule out `late` evidence.
    pub fn is_conclusive(&self, config: &Config, timely_observations: &Aggregate) -> bool {
        self.get_conclusive_threshold(config)
            .is_some_and(|threshold| self.count_observers(config, timely_observations) >= threshold)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("unknown voting rule {0:?}; expected one of {names}", names = list_rule_names().join(", "))]
pub struct UnknownVotingRule(String);

pub fn list_rule_names() -> Vec<&'static str> {
    RULES.iter().map(|&(name, _)| name).collect()
}

pub fn find_rule(name: &str) -> Result<&'static dyn VotingRule, UnknownVotingRule> {
    let rule = RULES.iter().find(|(rule_name, _)| *rule_name == name);
    rule.map(|&(_, rule)| rule).ok_or_else(|| UnknownVotingRule(name.into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use View::{Late, Timely};

    #[test]
    fn rules_differ_only_when_the_outcome_contradicts_the_view() {
        let (config, arrivals) = (&Config::new_uniform(4, 1), Arrivals::default());
        // Columns: (claimed view, own view, is_next_slot).
        let conflicts = [(Timely, Late, true), (Late, Timely, true), (Timely, Late, false), (Late, Timely, false)];
        for (name, expected) in [
            ("view-merge", [false, false, false, false]),
            ("view-merge-unsigned", [true, false, true, true]),
            ("frozen-only", [false, false, true, true]),
            ("committee", [true, false, true, true]),
        ] {
            let rule = find_rule(name).unwrap();
            let accepts = |(claimed_view, own_view, is_next_slot)| {
                rule.accepts_outcome(Ballot { config, arrivals, claimed_view, own_view, is_next_slot })
            };
            assert_eq!(conflicts.map(accepts), expected, "{name}");
            assert!(accepts((Timely, Timely, true)) && accepts((Late, Late, true)), "{name}");
        }
    }

    #[test]
    fn any_quorum_of_observations_contains_evidence() {
        let rule = find_rule("view-merge").unwrap();
        for validator_count in 1..200 {
            let config = Config::new_uniform(validator_count, 1);
            let [timely, late] = [Timely, Late].map(|view| rule.get_evidence_threshold(&config, view).unwrap());
            assert!(timely + late - 1 <= config.get_quorum(), "validator_count = {validator_count}");
        }
    }

    #[test]
    fn committee_has_the_configured_seats_and_changes_by_slot() {
        let (rule, config) = (find_rule("committee").unwrap(), Config::new_uniform(1000, 1));
        let count_seats = |slot| {
            let claim = Aggregate::new_genesis_certificate(BlockRef { slot, ..BlockRef::default() });
            rule.count_observers(&config, &Aggregate { signers: config.iter_validators().collect(), ..claim })
        };
        let list_members =
            |slot| config.iter_validators().filter(|&node| rule.is_observer(&config, slot, node)).collect::<Vec<_>>();
        // 512 draws with replacement hit 401 of 1,000 validators, with a standard deviation of 7.5.
        assert!(
            (1..50).map(Slot).all(|slot| count_seats(slot) == 512 && (371..=431).contains(&list_members(slot).len()))
        );
        assert_ne!(list_members(Slot(1)), list_members(Slot(2)));
    }

    #[test]
    fn tie_of_the_committee_is_no_verdict() {
        let (rule, mut config) = (find_rule("committee").unwrap(), Config::new_uniform(1000, 1));
        for (size, threshold, expected) in [(512, 257, [257, 257]), (9, 5, [5, 5]), (512, 342, [342, 171])] {
            (config.voting_rule.committee_size, config.voting_rule.committee_threshold) = (size, threshold);
            assert_eq!([Timely, Late].map(|view| rule.get_evidence_threshold(&config, view).unwrap()), expected);
        }
    }
}
