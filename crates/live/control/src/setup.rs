//! Writes what the nodes start from: their keys, their addresses and the genesis file.

use std::fs;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use slotsim_backend::KeySet;
use slotsim_node::{Genesis, NodeAddress, PortReservation, Secrets, TransportKey};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Config, Digest, NodeId};

use crate::layout::{Layout, create_directory, sync_path};

/// Parses the resolved scenario of a run.
pub fn parse_scenario(text: &str) -> Result<Scenario> {
    Ok(Scenario::parse("scenario.toml", text, &Overrides::default(), &slotsim_core::voting::list_rule_names())?)
}

/// Returns the protocol parameters of `scenario` for uses that involve no signature.
pub fn create_unkeyed_config(scenario: &Scenario) -> Config {
    scenario.create_config(Digest::default())
}

pub fn reserve_loopback_ports(config: &Config) -> Result<PortReservation> {
    PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), config.get_node_count())
}

/// Generates the keys of a run. The secrets are indexed by node id.
pub fn create_genesis(scenario: &Scenario, addresses: Vec<NodeAddress>) -> Result<(Genesis, Vec<Secrets>)> {
    let KeySet { public_keys, secret_keys } = KeySet::generate(&create_unkeyed_config(scenario))?;
    let scenario_text = scenario.to_toml();
    let chain_id = Digest::compute("slotsim/genesis", &(&scenario_text, public_keys.compute_digest()));
    let config = Arc::new(scenario.create_config(chain_id));
    let transport_key = TransportKey::generate()?;
    let secrets = secret_keys.into_iter().map(|signing_keys| Secrets { signing_keys, transport_key }).collect();
    Ok((Genesis { config, scenario: scenario_text, calibrated_scenario: None, public_keys, addresses }, secrets))
}

/// Writes the secret file of each of `nodes`, and then the genesis file.
pub fn write_node_files<'a>(
    layout: &Layout,
    genesis: &Genesis,
    nodes: impl IntoIterator<Item = (NodeId, &'a Secrets)>,
) -> Result<()> {
    let nodes: Vec<_> = nodes.into_iter().collect();
    if !nodes.is_empty() {
        create_directory(&layout.get_nodes_directory())?;
        slotsim_files::spread_subdirectories(&layout.get_nodes_directory());
    }
    // Keys cannot be replaced, so they must survive a power loss. Parallel syncs share journal commits.
    nodes.par_iter().try_for_each(|&(node, secrets)| {
        let directory = layout.get_node_directory(&genesis.config, node);
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        secrets.write_file(&layout.get_node_arguments(&genesis.config, node).secrets)
    })?;
    if !nodes.is_empty() {
        sync_path(&layout.get_nodes_directory())?;
    }
    genesis.write_file(&layout.get_genesis_path())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_that_recorded_no_economics_keeps_naive_builders() {
        let old_text = "format_version = 2\n[validators]\ncount = 4\n[builders]\ncount = 2\n[timing]\nslot = \"1s\"\n";
        let genesis = create_genesis(&parse_scenario(old_text).unwrap(), Vec::new()).unwrap().0;
        assert_eq!(genesis.get_effective_scenario(), genesis.scenario);
        let old_genesis = Genesis { scenario: old_text.into(), ..genesis };
        let text = parse_scenario(&old_genesis.get_effective_scenario()).unwrap().to_toml();
        assert!(text.contains("strategy = \"naive\"") && text.contains("value_volatility = \"0%\""), "{text}");
    }
}
