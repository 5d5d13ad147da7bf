//! `omit-proof`: the block drops its parent's proof and declares the parent a no-op.

use super::prelude::*;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[]);

#[derive(Debug)]
pub struct OmitProof;

impl Fault for OmitProof {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(OmitProof)
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        faults.omit_proof = true;
    }
}
