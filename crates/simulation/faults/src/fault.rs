//! What a kind of fault implements.

use crate::attack_target::{AttackTarget, AttackedBlock};
use crate::coalition::Coalition;
use crate::key::AnyKey;
use crate::layer::Layer;
use crate::schedule::{NodeCondition, Resolver};
use slotsim_link::{NetworkRule, RateLimit};
use slotsim_types::{Config, NodeId, Slot};
use slotsim_values::error::SettingResult;
use std::{any::Any, fmt::Debug, sync::Arc};

/// A fault with its resolved keys. The schedule, the wrappers and the results all use this one value.
pub trait Fault: Any + Debug + Send + Sync {
    /// Validates the keys of an entry, and applies their defaults.
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self>
    where
        Self: Sized;

    /// Returns what the fault is meant to achieve for `block`, if it can miss that.
    fn find_attack_target(&self, _block: &AttackedBlock) -> Option<AttackTarget> {
        None
    }

    /// Returns whether a validator with this fault counts toward the third that the promises tolerate.
    fn is_byzantine(&self) -> bool {
        true
    }

    /// For [`Scope::Coalition`].
    fn get_coalition(&self) -> Option<&Coalition> {
        None
    }

    /// For [`Scope::Coalition`]: returns a member that bids the whole value of the block if `slot` is attacked.
    fn choose_winner(&self, _config: &Config, _slot: Slot) -> Option<NodeId> {
        None
    }

    /// Returns whether the fault does anything in `slot`, which is one of its slots.
    fn acts_in(&self, config: &Config, slot: Slot) -> bool {
        self.get_coalition().is_none_or(|coalition| coalition.attacks_slot(config, slot))
    }

    /// For [`Scope::Node`]: `sign` is 1 when the fault starts, and -1 when it ends.
    fn change_node_condition(&self, _condition: &mut NodeCondition, _sign: i64) {}

    /// For [`Scope::Node`].
    fn get_rate_limit(&self) -> Option<RateLimit> {
        None
    }

    /// For [`Scope::Network`].
    fn get_network_rule(&self) -> Option<&NetworkRule> {
        None
    }
}

/// What a fault applies to. This decides its common keys, and who carries it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The wrappers of `builders`, or of all builders, for whole slots.
    Builder,
    /// The wrappers of `validators`, for whole slots.
    Validator,
    /// The engine applies it to `validators` and `builders`, from `offset` for `duration`.
    Node,
    /// The link model applies it between `groups`, from `offset` for `duration`.
    Network,
    /// The wrappers of `validators` and `builders`, for whole slots. No partition separates them from any node.
    Coalition,
}

impl Scope {
    /// Returns whether a fault with this scope applies to what `other` names.
    pub(crate) fn includes(self, other: Scope) -> bool {
        self == other || (self == Scope::Coalition && matches!(other, Scope::Builder | Scope::Validator))
    }
}

/// The constants of a kind of fault.
pub struct Definition {
    pub scope: Scope,
    /// The keys besides those of the scope.
    pub keys: &'static [&'static dyn AnyKey],
    /// Creates the part of a node's wrapper that carries out the fault.
    pub create_layer: Option<fn() -> Box<dyn Layer>>,
    /// Its keys are resolved again for each slot.
    pub varies_by_slot: bool,
    /// Messages between honest nodes may miss the delay bound.
    pub impairs_communication: bool,
    /// Retrievals may fail, so the engines request more of them.
    pub hinders_retrievals: bool,
    /// Nodes may have to catch up afterwards, which takes memory.
    pub causes_outage: bool,
}

impl Definition {
    pub(crate) const fn new(scope: Scope, keys: &'static [&'static dyn AnyKey]) -> Definition {
        let is_network = matches!(scope, Scope::Network);
        Definition {
            scope,
            keys,
            create_layer: None,
            varies_by_slot: false,
            impairs_communication: is_network,
            hinders_retrievals: is_network,
            causes_outage: is_network,
        }
    }

    pub(crate) const fn with_layer<L: Layer + Default + 'static>(self) -> Definition {
        Definition { create_layer: Some(|| Box::new(L::default())), ..self }
    }

    /// Returns the accepted keys besides `kind`, `slots`, `every`, `until` and `probability`.
    pub fn list_key_names(&self) -> Vec<&'static str> {
        let scope_keys: &[&str] = match self.scope {
            Scope::Builder => &["builders"],
            Scope::Validator => &["validators"],
            Scope::Coalition => &["validators", "builders"],
            Scope::Node => &["validators", "builders", "offset", "duration"],
            Scope::Network => &["groups", "one_way", "offset", "duration"],
        };
        scope_keys.iter().copied().chain(self.keys.iter().map(|key| key.get_name())).collect()
    }
}

/// The faults of one node in one slot, in the order of the schedule. An honest node has none.
#[derive(Clone, Debug, Default)]
pub struct ActiveFaults(pub(crate) Vec<Arc<dyn Fault>>);

impl ActiveFaults {
    /// Returns the fault of type `F`. Of several, the last one applies.
    pub fn find<F: Fault>(&self) -> Option<&F> {
        self.0.iter().rev().find_map(|fault| (&**fault as &dyn Any).downcast_ref())
    }

    pub fn contains<F: Fault>(&self) -> bool {
        self.find::<F>().is_some()
    }

    pub fn is_byzantine(&self) -> bool {
        self.0.iter().any(|fault| fault.is_byzantine())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
