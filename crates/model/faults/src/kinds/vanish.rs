//! `vanish`: the builder never starts its prover, and may not send the payload either.

use super::prelude::*;
use crate::VanishPoint;

const AFTER: Key<VanishPoint> = Key::new("after", "default `bid`.");

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&AFTER]);

#[derive(Debug)]
pub struct Vanish(VanishPoint);

impl Fault for Vanish {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Ok(Vanish(resolver.get_value(&AFTER)?.unwrap_or(VanishPoint::Bid)))
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        merge_fault(&mut faults.vanish, &self.0, |merged, new| *merged = *new.min(merged));
    }
}
