//! Adds faults to a running cluster, and ends them.

use super::{FaultKind, FaultSchedule, FaultSettings};
use crate::ScenarioError;
use crate::error::LocateError;
use crate::toml_tree::{apply_assignment, deserialize_value};
use arc_swap::ArcSwap;
use serde::{Deserialize, Serialize};
use slotsim_types::Nanos;
use std::{ops::Deref, sync::Arc};

/// A change to a schedule. Processes that apply the same commands in the same order have the same schedule.
/// It serializes to a self-describing format such as JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultCommand {
    /// The true time at which the change takes effect. Choose one by which every process has the command. Builder and
    /// validator faults change with the first slot that starts at or after it, and a builder reads the faults of a slot
    /// as early as `bid_cutoff` before that start.
    pub time: Nanos,
    pub change: FaultChange,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultChange {
    /// Without `slots`, the fault lasts from the command's time until it is ended, or until the last slot.
    Add(Box<FaultSettings>),
    /// Ends every fault of this kind that is in progress, whether scheduled or added, with its later repetitions.
    End(FaultKind),
}

impl FaultChange {
    /// Parses a fault from its kind and options such as `validators=0-332` or `groups.0.validators=50%`.
    /// [`FaultSchedule::apply_command`] checks it against the scenario.
    pub fn parse_add(kind: &str, options: &[String]) -> Result<FaultChange, ScenarioError> {
        let mut tree = toml::Value::Table(toml::Table::from_iter([("kind".to_owned(), kind.into())]));
        for option in options {
            apply_assignment(&mut tree, option).map_err(|error| error.locate_at(option, None))?;
        }
        deserialize_value(tree).map(FaultChange::Add).map_err(|error| error.locate_at("fault", None))
    }

    /// Parses the kind of fault to end.
    pub fn parse_end(kind: &str) -> Result<FaultChange, ScenarioError> {
        deserialize_value(kind.into()).map(FaultChange::End).map_err(|error| error.locate_at("fault", None))
    }
}

/// A command does not wait for a clock that is further ahead than this.
const MAX_CLOCK_LEAD_SLOTS: Nanos = 4;

impl FaultSchedule {
    /// Returns how long `change` must follow `time`, so that no node has read the faults that it changes by then.
    pub fn get_command_delay(&self, change: &FaultChange, time: Nanos) -> Nanos {
        let (config, timing) = (&self.context.config, &self.context.config.timing);
        let kind = match change {
            FaultChange::Add(settings) => settings.kind,
            FaultChange::End(kind) => *kind,
        };
        // A builder reads the faults of a slot when it bids, and a proposer that equivocates throughout the slot before.
        let lookahead = if kind == FaultKind::Equivocate { timing.slot_duration } else { timing.bid_cutoff };
        let nodes = config.iter_validators().chain(config.iter_builders());
        let max_offset = nodes.map(|node| self.get_local_faults(node, time).clock_offset).fold(0, Nanos::max);
        lookahead + self.context.max_clock_skew + max_offset.min(MAX_CLOCK_LEAD_SLOTS * timing.slot_duration)
    }
}

/// A cloneable handle to the current schedule. Reading takes no lock.
#[derive(Clone, Debug)]
pub struct SharedFaultSchedule(Arc<ArcSwap<FaultSchedule>>);

impl SharedFaultSchedule {
    pub fn new(schedule: Arc<FaultSchedule>) -> SharedFaultSchedule {
        SharedFaultSchedule(Arc::new(ArcSwap::new(schedule)))
    }

    /// Returns the current schedule. Hold the result briefly: it does not see later commands.
    #[inline]
    pub fn load(&self) -> impl Deref<Target = Arc<FaultSchedule>> + use<> {
        self.0.load()
    }

    /// Changes the schedule of every clone of this handle. A rejected command changes nothing.
    pub fn apply_command(&self, command: &FaultCommand) -> Result<(), ScenarioError> {
        let mut result = Ok(());
        self.0.rcu(|schedule| match schedule.apply_command(command) {
            Ok(changed_schedule) => {
                result = Ok(());
                Arc::new(changed_schedule)
            }
            Err(error) => {
                result = Err(error);
                schedule.clone()
            }
        });
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Overrides, Scenario};
    use slotsim_types::{MILLISECOND, SECOND};

    #[test]
    fn command_waits_for_the_fastest_clock_and_for_the_lookahead_of_its_kind() {
        let text = "slots = 10\nfaults = [{ kind = 'clock-offset', builders = '0', slots = '2', amount = '300ms' }]";
        let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
        let get_delay = |(kind, seconds): (_, Nanos)| {
            scenario.get_fault_schedule().get_command_delay(&FaultChange::End(kind), seconds * SECOND) / MILLISECOND
        };
        let commands = [(FaultKind::OmitProof, 1), (FaultKind::OmitProof, 3), (FaultKind::Equivocate, 1)];
        // The default skew adds 2 ms.
        assert_eq!(commands.map(get_delay), [122, 422, 1202]);
    }
}
