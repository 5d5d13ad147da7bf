//! `slow-builder`: the proof takes more CPU time than the block declares.

use super::prelude::*;
use crate::builder::find_decisive_proof_fault;

const FACTOR: Key<f64> = Key::new("factor", "multiplies the proving time. Default: 6.");
const DEFAULT_FACTOR: f64 = 6.0;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&FACTOR]);

#[derive(Debug)]
pub struct SlowBuilder {
    pub factor: f64,
}

impl Fault for SlowBuilder {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Ok(SlowBuilder { factor: resolver.resolve_factor(&FACTOR, DEFAULT_FACTOR)? })
    }

    fn find_attack_target(&self, block: &AttackedBlock) -> Option<AttackTarget> {
        find_decisive_proof_fault::<Self>(block.builder_faults).map(|_| AttackTarget::LateProof)
    }
}
