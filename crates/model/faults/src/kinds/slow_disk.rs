//! `slow-disk`: the nodes' flushes take longer.

use super::prelude::*;

const AMOUNT: Key<Amount> = Key::new("amount", "the time added to each fsync.");

pub const DEFINITION: Definition =
    Definition { impairs_communication: true, ..Definition::new(Scope::Node, &[&AMOUNT]) };

#[derive(Debug)]
pub struct SlowDisk(Nanos);

impl Fault for SlowDisk {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        resolver.resolve_delay_amount(&AMOUNT).map(SlowDisk)
    }

    fn change_node_condition(&self, condition: &mut NodeCondition, sign: i64) {
        condition.disk_delay += sign * self.0;
    }
}
