//! `partition`: messages between groups are dropped.

use super::prelude::*;
use slotsim_link::{NetworkEffect, NetworkRule};

pub const DEFINITION: Definition = Definition::new(Scope::Network, &[]);

#[derive(Debug)]
pub struct Partition(NetworkRule);

impl Fault for Partition {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let rule = resolver.create_network_rule(NetworkEffect::Partition)?;
        resolver.require_key("groups", rule.node_groups.as_ref())?;
        Ok(Partition(rule))
    }

    fn get_network_rule(&self) -> Option<&NetworkRule> {
        Some(&self.0)
    }
}
