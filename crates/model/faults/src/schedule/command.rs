//! Adds faults to a running cluster, and ends them.

use super::{FaultSchedule, FaultSettings};
use crate::{FaultKind, definition::Scope};
use arc_swap::ArcSwap;
use serde::{Deserialize, Serialize};
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use slotsim_values::error::ScenarioError;
use slotsim_values::tree::{apply_assignment, deserialize_value};
use std::{ops::Deref, sync::Arc};

/// A change to a schedule. Processes that apply the same commands in the same order have the same schedule.
/// It serializes to a self-describing format such as JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultCommand {
    /// The true time at which the change takes effect. Choose one by which every process has the command. Builder and
    /// validator faults change with the first slot that starts at or after it, and a builder reads the faults of a slot
    /// as early as `bid_cutoff` before that start.
    pub time: ProtocolTime,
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
    fn get_kind(&self) -> FaultKind {
        match self {
            FaultChange::Add(settings) => settings.kind,
            FaultChange::End(kind) => *kind,
        }
    }

    /// Parses a fault from its kind and options such as `validators=0-332` or `groups.0.validators=50%`.
    /// [`FaultSchedule::apply_command`] checks it against the scenario.
    pub fn parse_add(kind: &str, options: &[String]) -> Result<FaultChange, ScenarioError> {
        let mut tree = toml::Value::Table(toml::Table::from_iter([("kind".to_owned(), kind.into())]));
        for option in options {
            apply_assignment(&mut tree, option).map_err(|error| error.locate_at(option, None))?;
        }
        let parse_settings = || {
            let mut settings: Box<FaultSettings> = deserialize_value(tree, |_| None)?;
            settings.normalize_parameters(|_| None).map(|()| FaultChange::Add(settings))
        };
        parse_settings().map_err(|error| error.locate_at("fault", None))
    }

    /// Parses the kind of fault to end.
    pub fn parse_end(kind: &str) -> Result<FaultChange, ScenarioError> {
        deserialize_value(kind.into(), |_| None).map(FaultChange::End).map_err(|error| error.locate_at("fault", None))
    }
}

impl FaultSchedule {
    /// Returns how far ahead of true time a node without a `clock-offset` reads the faults that `change` changes.
    pub fn get_command_lookahead(&self, change: &FaultChange) -> Nanos {
        let timing = &self.context.config.timing;
        // A builder reads the faults of a slot when it bids, and some layers throughout the slot before.
        let lookahead = if change.get_kind().get_definition().reads_adjacent_slots {
            timing.slot_duration
        } else {
            timing.bid_cutoff
        };
        lookahead + self.context.max_clock_skew
    }

    /// Returns how far beyond `time` a `clock-offset` has taken any node that reads the faults of `change` by its own
    /// clock. A clock that has stepped back by `time` counts with its highest reading.
    ///
    /// Stored commands are replayed with this lead, so its value is part of the format of the replicated log.
    pub fn get_clock_lead(&self, change: &FaultChange, time: ProtocolTime) -> Nanos {
        let config = &self.context.config;
        let nodes = self.list_reading_nodes(change.get_kind());
        let max_offset = self.get_clock_offset_bound(config.get_slot_at(time) + 1);
        let start_times =
            Vec::from_iter(self.iter_change_times(time.saturating_sub(max_offset).max(ProtocolTime::ZERO)..time + 1));
        start_times.into_iter().rev().fold(0, |lead, start_time| {
            let age = (time - self.get_constant_times(start_time).end).max(0);
            if max_offset - age <= lead {
                return lead;
            }
            let get_lead = |&node| self.get_local_faults(node, start_time).clock_offset - age;
            nodes.iter().map(get_lead).fold(lead, Nanos::max)
        })
    }

    /// Returns the nodes that look up faults of `kind` by their own clocks. Node and network faults follow true time, except
    /// that the members of a `fork` read the partitions.
    fn list_reading_nodes(&self, kind: FaultKind) -> Vec<NodeId> {
        let (config, mut scope) = (&self.context.config, kind.get_definition().scope);
        if kind == FaultKind::Partition && self.has_fault(FaultKind::Fork) {
            scope = Scope::Coalition;
        }
        let validators = config.iter_validators().filter(|_| scope.includes(Scope::Validator));
        validators.chain(config.iter_builders().filter(|_| scope.includes(Scope::Builder))).collect()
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
