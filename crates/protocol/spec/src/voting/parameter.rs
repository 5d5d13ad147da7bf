//! The settings that a voting rule declares for itself.

use slotsim_types::Config;

/// A key of a scenario's table `protocol.rule_parameters`.
///
/// This rule gives the payload an earlier deadline than the proof:
///
/// ```
/// use slotsim_spec::views::Arrivals;
/// use slotsim_spec::voting::{Ballot, Parameter, Unit, VotingRule};
/// use slotsim_types::{Config, MILLISECOND, NodeTime};
///
/// const PAYLOAD_DEADLINE: Parameter = Parameter { name: "payload_deadline", unit: Unit::Time, default_percent: 50 };
///
/// struct TwoDeadlines;
///
/// impl VotingRule for TwoDeadlines {
///     fn list_parameters(&self) -> &[Parameter] {
///         &[PAYLOAD_DEADLINE]
///     }
///
///     fn is_timely(&self, config: &Config, arrivals: Arrivals) -> bool {
///         let payload_deadline = config.get_slot_start(arrivals.slot) + PAYLOAD_DEADLINE.get_value(config);
///         arrivals.is_complete_at(config.get_observation_deadline(arrivals.slot))
///             && arrivals.payload.is_some_and(|time| time <= payload_deadline)
///     }
///
///     fn accepts_outcome(&self, ballot: Ballot) -> bool {
///         !ballot.is_next_slot || ballot.claimed_view == ballot.own_view
///     }
/// }
///
/// let mut config = Config::new_uniform(4, 1);
/// let [payload, proof] = [700, 800].map(|ms| Some(NodeTime::from_nanos(ms * MILLISECOND)));
/// let arrivals = Arrivals { payload, proof, ..Arrivals::default() };
/// assert!(!TwoDeadlines.is_timely(&config, arrivals));
/// config.voting_rule.parameters.insert("payload_deadline".into(), 700 * MILLISECOND);
/// assert!(TwoDeadlines.is_timely(&config, arrivals));
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Parameter {
    pub name: &'static str,
    pub unit: Unit,
    /// The default, in percent of [`Unit::get_maximum`].
    pub default_percent: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    /// Nanoseconds, up to the slot length.
    Time,
    /// A number of validators, up to all. With unequal stakes, it is an amount of stake, whose total must fit an `i64`.
    Validators,
}

impl Unit {
    pub fn get_maximum(self, config: &Config) -> i64 {
        match self {
            Unit::Time => config.timing.slot_duration,
            Unit::Validators => config.get_total_stake().try_into().unwrap_or(i64::MAX),
        }
    }
}

impl Parameter {
    /// Returns the scenario's value or the default, in `unit`. A share is rounded down.
    pub fn get_value(&self, config: &Config) -> i64 {
        let default = (i128::from(self.unit.get_maximum(config)) * i128::from(self.default_percent) / 100) as i64;
        config.voting_rule.parameters.get(self.name).copied().unwrap_or(default)
    }
}
