//! The two files that a node starts from: the run's genesis file and its own secret file. Both are versioned JSON with
//! a checksum.

use crate::NodeAddress;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use slotsim_backend::{PublicKeys, SecretKey};
use slotsim_files::{Durability, add_checksum, has_wrong_checksum, replace_file_with_mode};
use slotsim_types::Config;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::{path::Path, sync::Arc};

const FORMAT_VERSION: u32 = 5;

/// The economics of a resolved scenario without that table.
const UNRECORDED_ECONOMICS: &str = r#"
[economics]
value_volatility = "0%"
size_weight = "0%"
cost_weight = "0%"

[[builders.strategies]]
builders = "all"
strategy = "naive"
"#;

/// Everything that the nodes of a run share. The start time is not part of it, because it is chosen once they all
/// listen: see [`crate::Command::Start`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Genesis {
    pub config: Arc<Config>,
    /// The resolved scenario, from which a node derives the topology, the workload and the fault schedule.
    pub scenario: String,
    /// `scenario` with its measured proving budget, if it needed one.
    pub calibrated_scenario: Option<String>,
    pub public_keys: PublicKeys,
    /// Indexed by node id.
    pub addresses: Vec<NodeAddress>,
}

/// The key with which the nodes of a run authenticate their frames.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransportKey(#[serde(with = "hex")] pub(crate) [u8; 32]);

/// The contents of one node's secret file.
#[derive(Serialize, Deserialize)]
pub struct Secrets {
    pub signing_keys: SecretKey,
    pub transport_key: TransportKey,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    contents: T,
}

impl Genesis {
    /// Returns the scenario that the nodes run. A run from before version 0.4.0 keeps the bids and values that it began with.
    pub fn get_effective_scenario(&self) -> String {
        let has_economics = self.scenario.lines().any(|line| line == "[economics]");
        [
            self.calibrated_scenario.as_deref().unwrap_or(&self.scenario),
            if has_economics { "" } else { UNRECORDED_ECONOMICS },
        ]
        .concat()
    }

    /// Creates or replaces the file at `path`.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_versioned(path, self, 0o644)
    }

    pub fn read_file(path: &Path) -> Result<Genesis> {
        let genesis: Genesis = read_versioned(path)?;
        let (address_count, node_count) = (genesis.addresses.len(), genesis.config.get_node_count());
        ensure!(address_count == node_count, "{} has {address_count} addresses for {node_count} nodes", path.display());
        Ok(genesis)
    }
}

impl TransportKey {
    pub fn generate() -> Result<TransportKey> {
        let mut key = [0; 32];
        File::open("/dev/urandom")
            .and_then(|mut file| file.read_exact(&mut key))
            .context("cannot read /dev/urandom")?;
        Ok(TransportKey(key))
    }
}

impl Secrets {
    /// Creates or replaces the file at `path`, readable only by its owner.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_secret_file(path, self)
    }

    /// Reads the file at `path`, and refuses one that other users can access.
    pub fn read_file(path: &Path) -> Result<Secrets> {
        read_secret_file(path)
    }
}

/// Creates or replaces a versioned JSON file that only its owner can read.
pub fn write_secret_file(path: &Path, contents: &impl Serialize) -> Result<()> {
    write_versioned(path, contents, 0o600)
}

/// Reads a versioned JSON file, and refuses one that other users can access.
pub fn read_secret_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let contents = read_versioned(path)?;
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "secret file {} has mode {mode:o}; expected 600", path.display());
    Ok(contents)
}

pub fn serialize_versioned(contents: &impl Serialize) -> Result<Vec<u8>> {
    Ok(add_checksum(&serde_json::to_string(&Versioned { format_version: FORMAT_VERSION, contents })?).into_bytes())
}

fn write_versioned(path: &Path, contents: &impl Serialize, mode: u32) -> Result<()> {
    replace_file_with_mode(path, &serialize_versioned(contents)?, Durability::Synced, mode)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn read_versioned<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_versioned(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?, path)
}

/// Parses the contents of a versioned JSON file. Errors name `path`.
pub fn parse_versioned<T: DeserializeOwned>(bytes: &[u8], path: &Path) -> Result<T> {
    // A tool that copies the text may add a line break.
    ensure!(
        !has_wrong_checksum(bytes.trim_ascii_end()),
        "{} is corrupt or was edited; restore it from another copy",
        path.display()
    );
    let describe_failure = || format!("cannot parse {}", path.display());
    let Versioned::<serde::de::IgnoredAny> { format_version, .. } =
        serde_json::from_slice(bytes).with_context(describe_failure)?;
    ensure!(
        (1..=FORMAT_VERSION).contains(&format_version),
        "{} has format version {format_version}; expected 1 to {FORMAT_VERSION}",
        path.display()
    );
    Ok(serde_json::from_slice::<Versioned<T>>(bytes).with_context(describe_failure)?.contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flipped_bit_never_changes_the_contents() {
        let (expected, path) = (String::from("seed = 1"), Path::new("bundle.json"));
        let bytes = serialize_versioned(&expected).unwrap();
        assert_eq!(parse_versioned::<String>(&[&bytes[..], b"\r\n"].concat(), path).unwrap(), expected);
        for bit_index in 0..8 * bytes.len() {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(
                parse_versioned::<String>(&damaged_bytes, path).ok().is_none_or(|it| it == expected),
                "bit {bit_index}"
            );
        }
    }
}
