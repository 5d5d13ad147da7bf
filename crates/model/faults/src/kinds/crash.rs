//! `crash`: the nodes are killed, and restart at the end.

use super::prelude::*;
use crate::DiskMode;

const DISK: Key<DiskMode> = Key::new("disk", "default `keep`.");

pub const DEFINITION: Definition =
    Definition { hinders_retrievals: true, causes_outage: true, ..Definition::new(Scope::Node, &[&DISK]) };

#[derive(Debug)]
pub struct Crash(DiskMode);

impl Fault for Crash {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Ok(Crash(resolver.get_value(&DISK)?.unwrap_or(DiskMode::Keep)))
    }

    fn change_node_condition(&self, condition: &mut NodeCondition, sign: i64) {
        condition.crash_count += sign;
        condition.disk_mode = condition.disk_mode.max(Some(self.0));
    }
}
