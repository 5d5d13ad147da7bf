//! `loss`: a share of the messages is dropped.

use super::prelude::*;
use slotsim_link::{NetworkEffect, NetworkRule};

const AMOUNT: Key<Amount> = Key::new("amount", "the share of messages lost.");

pub const DEFINITION: Definition = Definition::new(Scope::Network, &[&AMOUNT]);

#[derive(Debug)]
pub struct Loss(NetworkRule);

impl Fault for Loss {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let amount = resolver.require_value(&AMOUNT)?;
        let (Amount::Number(share) | Amount::Time(SlotTime::Share(share))) = amount else {
            return Err(SettingError::new(
                AMOUNT.name,
                format!("`{amount}` is not a share of messages such as \"10%\""),
            ));
        };
        let parts_per_billion = check_range(AMOUNT.name, share, Share::ZERO..=Share::ONE)?.0 as u32;
        resolver.create_network_rule(NetworkEffect::Loss { parts_per_billion }).map(Loss)
    }

    fn get_network_rule(&self) -> Option<&NetworkRule> {
        Some(&self.0)
    }
}
