//! The decoded form of the genesis file, which a host computes once for all of its nodes.
//!
//! Decoding the keys of 10,000 validators is most of a node's start. Nodes map this file instead, and so also share
//! the keys' memory (`journal/decisions/multi-host.md`). Only the build that wrote the file may read it.

use crate::{Genesis, NodeAddress};
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use slotsim_backend::KeyTable;
use slotsim_files::{Durability, replace_file};
use slotsim_scenario::remove_workload_tables;
use slotsim_types::{Config, NodeId, Placement};
use std::{fs::File, path::Path, sync::Arc};

/// The key table follows the header at the next multiple of this offset.
const KEY_TABLE_ALIGNMENT: usize = 64;

/// The contents of a [`Genesis`], with its keys decoded.
pub struct DecodedGenesis {
    pub config: Arc<Config>,
    /// The scenario without its workload tables.
    validator_scenario: String,
    /// UTF-8. It is the end of the cache file, whose pages a validator never touches.
    builder_scenario: Bytes,
    pub keys: KeyTable,
    pub addresses: Vec<NodeAddress>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    /// JSON, without the placements.
    config: String,
    /// The fields of each node's [`Placement`].
    placements: Vec<(u16, u64, Option<u64>)>,
    validator_scenario: String,
    builder_scenario_length: usize,
    addresses: Vec<NodeAddress>,
}

impl DecodedGenesis {
    pub fn decode(genesis: Genesis) -> Result<DecodedGenesis> {
        let (scenario, Genesis { config, public_keys, addresses, .. }) = (genesis.get_effective_scenario(), genesis);
        Ok(DecodedGenesis {
            keys: KeyTable::compute(&config, &public_keys)?,
            config,
            validator_scenario: remove_workload_tables(&scenario),
            builder_scenario: scenario.into(),
            addresses,
        })
    }

    /// Returns the part of the scenario that `node` needs.
    pub fn get_scenario_text(&self, node: NodeId) -> Result<&str> {
        Ok(if self.config.is_validator(node) {
            &self.validator_scenario
        } else {
            str::from_utf8(&self.builder_scenario)?
        })
    }

    /// Creates or replaces the cache file at `path`.
    pub fn write_cache(&self, path: &Path) -> Result<()> {
        let mut config = Config::clone(&self.config);
        let placements = config
            .placements
            .drain(..)
            .map(|node| (node.region, node.uplink_bits_per_second, node.downlink_bits_per_second))
            .collect();
        let mut bytes = borsh::to_vec(&Header {
            config: serde_json::to_string(&config)?,
            placements,
            validator_scenario: self.validator_scenario.clone(),
            builder_scenario_length: self.builder_scenario.len(),
            addresses: self.addresses.clone(),
        })?;
        bytes.resize(bytes.len().next_multiple_of(KEY_TABLE_ALIGNMENT), 0);
        bytes.extend(self.keys.to_bytes());
        bytes.extend_from_slice(&self.builder_scenario);
        replace_file(path, &bytes, Durability::Unsynced).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn map_cache(path: &Path) -> Result<DecodedGenesis> {
        let map_file = || {
            // SAFETY: the file is only ever replaced by a rename, so the mapped bytes do not change.
            let bytes = Bytes::from_owner(unsafe { memmap2::Mmap::map(&File::open(path)?) }?);
            DecodedGenesis::parse_cache(bytes)
        };
        map_file().with_context(|| format!("cannot read the genesis cache {}", path.display()))
    }

    fn parse_cache(mut bytes: Bytes) -> Result<DecodedGenesis> {
        let mut remainder = &bytes[..];
        let Header { config, placements, validator_scenario, builder_scenario_length, addresses } =
            Header::deserialize(&mut remainder)?;
        let offset = (bytes.len() - remainder.len()).next_multiple_of(KEY_TABLE_ALIGNMENT).min(bytes.len());
        let builder_scenario = bytes.split_off(bytes.len().saturating_sub(builder_scenario_length).max(offset));
        let create_placement = |(region, uplink_bits_per_second, downlink_bits_per_second)| Placement {
            region,
            uplink_bits_per_second,
            downlink_bits_per_second,
        };
        let placements = placements.into_iter().map(create_placement).collect();
        let config = Arc::new(Config { placements, ..serde_json::from_str(&config)? });
        Ok(DecodedGenesis {
            keys: KeyTable::from_bytes(&config, bytes.slice(offset..))?,
            config,
            validator_scenario,
            builder_scenario,
            addresses,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_backend::{KeySet, RealBackend};
    use slotsim_types::NodeId;

    #[test]
    fn cache_holds_the_genesis_and_a_truncated_one_is_refused() {
        let mut config = Config::new_uniform(10, 2);
        config.placements[3] = Placement { region: 2, uplink_bits_per_second: 7, downlink_bits_per_second: Some(5) };
        let KeySet { public_keys, secret_keys } = KeySet::derive(&config, 1);
        let get_address = |port| ([127, 0, 0, 1], port).into();
        let addresses = (0..12).map(|port| NodeAddress { peer: get_address(port), api: get_address(100 + port) });
        let genesis = Genesis {
            calibrated_scenario: None,
            config: config.into(),
            scenario: "slots = 3\n[economics]\n[workload.table]\n".into(),
            public_keys,
            addresses: addresses.collect(),
        };
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cache");
        let decoded = DecodedGenesis::decode(genesis.clone()).unwrap();
        decoded.write_cache(&path).unwrap();

        let cached = DecodedGenesis::map_cache(&path).unwrap();
        assert_eq!(cached.keys.to_bytes(), decoded.keys.to_bytes());
        assert_eq!(cached.keys.to_public_keys(), genesis.public_keys);
        assert_eq!(cached.config, genesis.config);
        assert_eq!(
            [0, 11].map(|node| cached.get_scenario_text(NodeId(node)).unwrap()),
            ["slots = 3\n[economics]\n", &genesis.scenario]
        );
        assert_eq!(cached.addresses, genesis.addresses);
        RealBackend::from_key_table(cached.config, cached.keys, [(NodeId(11), secret_keys[11].clone())]).unwrap();

        let bytes = std::fs::read(&path).unwrap();
        for length in [0, 100, bytes.len() - 1] {
            replace_file(&path, &bytes[..length], Durability::Unsynced).unwrap();
            assert!(DecodedGenesis::map_cache(&path).is_err(), "{length}");
        }
    }
}
