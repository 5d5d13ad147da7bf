//! `withhold-payload`: only some validators get the payload on schedule.

use super::prelude::*;
use crate::Withholding;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, Withholding::KEYS);

#[derive(Debug)]
pub struct WithholdPayload(Withholding);

impl Fault for WithholdPayload {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Withholding::resolve_keys(resolver).map(WithholdPayload)
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        merge_fault(&mut faults.withhold_payload, &self.0, Withholding::merge_with);
    }
}
