//! `withhold-proof`: only some validators get the proof on schedule.

use super::prelude::*;
use crate::builder::{Withholding, find_decisive_proof_fault};

pub const DEFINITION: Definition = Definition::new(Scope::Builder, Withholding::KEYS);

#[derive(Debug)]
pub struct WithholdProof(pub Withholding);

impl Fault for WithholdProof {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Withholding::resolve_keys(resolver).map(WithholdProof)
    }

    fn find_attack_target(&self, block: &AttackedBlock) -> Option<AttackTarget> {
        let WithholdProof(withholding) = find_decisive_proof_fault(block.builder_faults)?;
        withholding.count_timely_recipients(block.config).map(AttackTarget::MaxProofCount)
    }
}
