//! What a kind of fault implements.

use crate::coalition::Coalition;
use crate::{builder_faults::BuilderFaults, node_condition::NodeCondition, resolver::Resolver};
use slotsim_link::{NetworkRule, RateLimit};
use slotsim_types::Slot;
use slotsim_values::error::SettingResult;
use std::{any::Any, fmt::Debug, sync::Arc};

/// A fault with its resolved keys.
pub trait Fault: Any + Debug + Send + Sync {
    /// Validates the keys of an entry, and applies their defaults.
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self>
    where
        Self: Sized;

    /// Adds a builder fault to the `faults` of a block in `slot`.
    fn change_block(&self, _faults: &mut BuilderFaults, _slot: Slot) {}

    /// Applies a node fault. `sign` is 1 when the fault starts, and -1 when it ends.
    fn change_node_condition(&self, _condition: &mut NodeCondition, _sign: i64) {}

    /// Returns the limit of a node fault on the nodes' links.
    fn get_rate_limit(&self) -> Option<RateLimit> {
        None
    }

    fn get_coalition(&self) -> Option<&Coalition> {
        None
    }

    /// Returns whether a builder of the coalition outbids every other builder in each slot that the coalition attacks.
    fn outbids_others(&self) -> bool {
        false
    }

    /// Returns the rule of a network fault.
    fn get_network_rule(&self) -> Option<&NetworkRule> {
        None
    }
}

/// The faults of one node's wrapper in one slot, in the order of the schedule. An honest node has none.
#[derive(Clone, Debug, Default)]
pub struct ActiveFaults(pub(crate) Vec<Arc<dyn Fault>>);

impl ActiveFaults {
    /// Returns the fault of type `F`. Of several, the last one applies.
    pub fn find_fault<F: Fault>(&self) -> Option<&F> {
        self.0.iter().rev().find_map(|fault| (&**fault as &dyn Any).downcast_ref())
    }

    pub fn contains<F: Fault>(&self) -> bool {
        self.find_fault::<F>().is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
