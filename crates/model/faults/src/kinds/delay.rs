//! `delay`: messages take longer.

use super::prelude::*;
use slotsim_link::{NetworkEffect, NetworkRule};

const AMOUNT: Key<Amount> = Key::new("amount", "the added one-way latency.");

pub const DEFINITION: Definition = Definition::new(Scope::Network, &[&AMOUNT]);

#[derive(Debug)]
pub struct Delay(NetworkRule);

impl Fault for Delay {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        resolver.create_network_rule(NetworkEffect::Delay(resolver.resolve_delay_amount(&AMOUNT)?)).map(Delay)
    }

    fn get_network_rule(&self) -> Option<&NetworkRule> {
        Some(&self.0)
    }
}
