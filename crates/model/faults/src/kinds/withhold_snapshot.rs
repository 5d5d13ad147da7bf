//! `withhold-snapshot`: the builder sends its state only to some nodes.

use super::prelude::*;

const RECIPIENTS: Key<Recipients> = Key::new("recipients", "the validators that still get snapshots. Default: none.");

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&RECIPIENTS]);

#[derive(Debug)]
pub struct WithholdSnapshot {
    recipients: NodeSet,
}

impl Fault for WithholdSnapshot {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Ok(WithholdSnapshot { recipients: resolver.select_recipients(&RECIPIENTS, Share::ZERO)? })
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        merge_fault(&mut faults.snapshot_recipients, &self.recipients, NodeSet::intersect_with);
    }
}
