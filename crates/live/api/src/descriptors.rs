//! The file descriptors that clients may make a node open.

use rustix::process::{Resource, getrlimit};
use slotsim_types::Config;

/// The preflight requires this many besides those of the transport.
const MIN_SPARE_DESCRIPTORS: u64 = 256;
/// The spare descriptors that the node keeps for its store, its logs and the API's reads.
const RESERVED_DESCRIPTORS: u64 = 64;
/// Connections over the limit that are being answered with an error. Further ones wait in the listen backlog.
pub(crate) const MAX_REJECTED_CONNECTIONS: usize = 32;

/// The most descriptors for each use, so that clients cannot make the node's disk or transport fail.
pub(crate) struct DescriptorShares {
    pub client_connections: u64,
    pub shard_connections: u64,
    pub spill_files: u64,
}

pub(crate) fn get_descriptor_shares(config: &Config) -> DescriptorShares {
    divide_descriptors(subtract_transport_descriptors(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX), config))
}

/// Returns `limit` less one for each node, which the transport needs on the wall clock.
fn subtract_transport_descriptors(limit: u64, config: &Config) -> u64 {
    limit.saturating_sub(config.get_node_count() as u64).max(MIN_SPARE_DESCRIPTORS.min(limit))
}

fn divide_descriptors(spare_count: u64) -> DescriptorShares {
    let unit = spare_count.saturating_sub(RESERVED_DESCRIPTORS + MAX_REJECTED_CONNECTIONS as u64) / 7;
    DescriptorShares { client_connections: 4 * unit, shard_connections: 2 * unit, spill_files: unit }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spare_descriptors_exclude_one_for_each_node() {
        let config = Config::new_uniform(250, 1);
        assert_eq!(
            [100, 300, 512, 4096].map(|limit| subtract_transport_descriptors(limit, &config)),
            [100, 256, 261, 3845]
        );
    }

    #[test]
    fn clients_leave_the_node_twice_the_23_descriptors_that_it_was_measured_with() {
        for spare_count in MIN_SPARE_DESCRIPTORS..5000 {
            let DescriptorShares { client_connections, shard_connections, spill_files } =
                divide_descriptors(spare_count);
            let client_count = client_connections + MAX_REJECTED_CONNECTIONS as u64 + shard_connections + spill_files;
            assert!(client_count + 2 * 23 <= spare_count, "clients get {client_count} of {spare_count}");
        }
    }
}
