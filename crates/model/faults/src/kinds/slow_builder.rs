//! `slow-builder`: the proof takes more CPU time than the block declares.

use super::prelude::*;

const FACTOR: Key<f64> = Key::new("factor", "multiplies the proving time. Default: 6.");
const DEFAULT_FACTOR: f64 = 6.0;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&FACTOR]);

#[derive(Debug)]
pub struct SlowBuilder {
    factor: f64,
}

impl Fault for SlowBuilder {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Ok(SlowBuilder { factor: resolver.resolve_factor(&FACTOR, DEFAULT_FACTOR)? })
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        merge_fault(&mut faults.proving_time_factor, &self.factor, |merged, new| *merged = merged.max(*new));
    }
}
