//! `disk-full`: the nodes' writes fail.

use super::prelude::*;

pub const DEFINITION: Definition = Definition { hinders_retrievals: true, ..Definition::new(Scope::Node, &[]) };

#[derive(Debug)]
pub struct DiskFull;

impl Fault for DiskFull {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(DiskFull)
    }

    fn change_node_condition(&self, condition: &mut NodeCondition, sign: i64) {
        condition.disk_full_count += sign;
    }
}
