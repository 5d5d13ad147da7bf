//! `pause`: the nodes are suspended.

use super::prelude::*;

pub const DEFINITION: Definition = Definition {
    impairs_communication: true,
    hinders_retrievals: true,
    causes_outage: true,
    ..Definition::new(Scope::Node, &[])
};

#[derive(Debug)]
pub struct Pause;

impl Fault for Pause {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(Pause)
    }

    fn change_node_condition(&self, condition: &mut NodeCondition, sign: i64) {
        condition.pause_count += sign;
    }
}
