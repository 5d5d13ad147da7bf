//! `clock-offset`: the nodes' clocks step, and step back at the end.

use super::prelude::*;

const AMOUNT: Key<Amount> = Key::new("amount", "the signed offset.");

pub const DEFINITION: Definition =
    Definition { changes_clock: true, impairs_communication: true, ..Definition::new(Scope::Node, &[&AMOUNT]) };

#[derive(Debug)]
pub struct ClockOffset(Nanos);

impl Fault for ClockOffset {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        resolver.resolve_time_amount(&AMOUNT).map(ClockOffset)
    }

    fn change_node_condition(&self, condition: &mut NodeCondition, sign: i64) {
        condition.clock_offset += sign * self.0;
    }
}
