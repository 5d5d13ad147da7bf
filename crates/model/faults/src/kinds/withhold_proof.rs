//! `withhold-proof`: only some validators get the proof on schedule.

use super::prelude::*;
use crate::Withholding;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, Withholding::KEYS);

#[derive(Debug)]
pub struct WithholdProof(Withholding);

impl Fault for WithholdProof {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Withholding::resolve_keys(resolver).map(WithholdProof)
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        merge_fault(&mut faults.withhold_proof, &self.0, Withholding::merge_with);
    }
}
