//! `bandwidth`: the nodes' links are slower. No node is told, so they remain relays if their usual links are fast.

use super::prelude::*;
use slotsim_link::RateLimit;
use slotsim_values::units::{self, BANDWIDTH_RANGE};

const UPLINK: Key<units::Bandwidth> = Key::new("uplink", "the highest real-world rate at which each node sends.");
const DOWNLINK: Key<units::Bandwidth> =
    Key::new("downlink", "the highest real-world rate at which each node receives.");

pub const DEFINITION: Definition = Definition {
    impairs_communication: true,
    hinders_retrievals: true,
    causes_outage: true,
    ..Definition::new(Scope::Node, &[&UPLINK, &DOWNLINK])
};

#[derive(Debug)]
pub struct Bandwidth(RateLimit);

impl Fault for Bandwidth {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        if resolver.context.topology.is_host_network() {
            return Err(SettingError::new(
                "kind",
                "`bandwidth` limits modelled links, and the transport `host` has none",
            ));
        }
        let resolve_rate = |key: &Key<units::Bandwidth>| {
            resolver.get_value(key)?.map(|rate| Ok(check_range(key.name, rate, BANDWIDTH_RANGE)?.0)).transpose()
        };
        match (resolve_rate(&UPLINK)?, resolve_rate(&DOWNLINK)?) {
            (None, None) => Err(SettingError::new("", "`bandwidth` needs `uplink`, `downlink` or both")),
            (uplink, downlink) => Ok(Bandwidth(RateLimit { uplink, downlink })),
        }
    }

    fn get_rate_limit(&self) -> Option<RateLimit> {
        Some(self.0)
    }
}
