//! `withhold-payload`: only some validators get the payload on schedule.

use super::Vanish;
use super::prelude::*;
use crate::builder::Withholding;

pub const DEFINITION: Definition = Definition::new(Scope::Builder, Withholding::KEYS);

#[derive(Debug)]
pub struct WithholdPayload(pub Withholding);

impl Fault for WithholdPayload {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        Withholding::resolve_keys(resolver).map(WithholdPayload)
    }

    fn find_attack_target(&self, block: &AttackedBlock) -> Option<AttackTarget> {
        let is_sent = block.builder_faults.find::<Vanish>().is_none_or(|vanish| vanish.sends_payload);
        let WithholdPayload(withholding) = block.builder_faults.find().filter(|_| is_sent)?;
        withholding.count_timely_recipients(block.config).map(AttackTarget::MaxPayloadCount)
    }
}
