//! `replay-proof`: the builder publishes an earlier block's proof.

use super::prelude::*;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[]);

#[derive(Debug)]
pub struct ReplayProof;

impl Fault for ReplayProof {
    fn resolve_keys(_: &Resolver) -> SettingResult<Self> {
        Ok(ReplayProof)
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        faults.replay_proof = true;
    }
}
