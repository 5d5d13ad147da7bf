//! `clock-drift`: the nodes' clocks gain or lose the same time in every slot, and are corrected at the end.

use super::prelude::*;

const AMOUNT: Key<Amount> = Key::new("amount", "the signed time that the clock gains in each slot.");

pub const DEFINITION: Definition = Definition {
    changes_clock: true,
    impairs_communication: true,
    varies_by_slot: true,
    ..Definition::new(Scope::Node, &[&AMOUNT])
};

#[derive(Debug)]
pub struct ClockDrift {
    /// The error that has accumulated by the current slot.
    offset: Nanos,
}

impl Fault for ClockDrift {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let (amount, limit) = (resolver.resolve_time_amount(&AMOUNT)?, resolver.config.timing.slot_duration / 2);
        check_range(AMOUNT.name, Duration(amount), Duration(-limit)..=Duration(limit))?;
        Ok(ClockDrift { offset: resolver.inherited_clock_offset + amount * resolver.consecutive_slot_count as Nanos })
    }

    fn change_node_condition(&self, condition: &mut NodeCondition, sign: i64) {
        condition.clock_offset += sign * self.offset;
    }
}
