//! The constants of a kind of fault.

use crate::{key::AnyKey, layer::Layer};
use slotsim_state::{LoadResult, Loader, Saveable};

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
    /// The wrappers of `validators` and `builders`, for whole slots.
    Coalition,
}

impl Scope {
    /// Returns whether a fault with this scope applies to what `other` names.
    pub(crate) fn includes(self, other: Scope) -> bool {
        self == other || (self == Scope::Coalition && matches!(other, Scope::Builder | Scope::Validator))
    }
}

/// Creates and loads the part of a node's wrapper that carries out a fault.
#[derive(Clone, Copy)]
pub(crate) struct LayerType {
    pub create_layer: fn() -> Box<dyn Layer>,
    pub load_layer: fn(&mut Loader) -> LoadResult<Box<dyn Layer>>,
}

pub struct Definition {
    pub(crate) scope: Scope,
    /// The keys besides those of the scope.
    pub(crate) keys: &'static [&'static dyn AnyKey],
    pub(crate) layer: Option<LayerType>,
    /// The layer also gets the inputs of the slots before and after those of the fault.
    pub(crate) reads_adjacent_slots: bool,
    /// Its keys are resolved again for each slot.
    pub(crate) varies_by_slot: bool,
    /// A validator with this fault counts toward the third that the promises tolerate.
    pub(crate) is_byzantine: bool,
    pub changes_clock: bool,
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
            layer: None,
            reads_adjacent_slots: matches!(scope, Scope::Coalition),
            varies_by_slot: false,
            is_byzantine: matches!(scope, Scope::Validator | Scope::Coalition),
            changes_clock: false,
            impairs_communication: is_network,
            hinders_retrievals: is_network,
            causes_outage: is_network,
        }
    }

    pub(crate) const fn with_layer<L: Layer + Default + Saveable + 'static>(self) -> Definition {
        let layer = LayerType {
            create_layer: || Box::new(L::default()),
            load_layer: |loader| Ok(Box::new(loader.load_value::<L>()?)),
        };
        Definition { layer: Some(layer), ..self }
    }

    /// Returns whether the fault acts only on the block of each of its slots.
    pub fn is_builder_fault(&self) -> bool {
        self.scope == Scope::Builder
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
