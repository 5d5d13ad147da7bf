//! `invalid-proof`: the builder publishes a proof that does not verify.

use super::prelude::*;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[]);

#[derive(Debug)]
pub struct InvalidProof;

impl Fault for InvalidProof {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(InvalidProof)
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        faults.invalid_proof = true;
    }
}
