//! `false-snapshot`: the builder sends pages of another state. They are well-formed, and only their hash is wrong.

use super::prelude::*;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[]);

#[derive(Debug)]
pub struct FalseSnapshot;

impl Fault for FalseSnapshot {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(FalseSnapshot)
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        faults.false_snapshot = true;
    }
}
