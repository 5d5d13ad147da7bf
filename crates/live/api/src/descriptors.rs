//! The file descriptors of which clients may use a share.

use rustix::process::{Resource, getrlimit};
use slotsim_types::Config;

/// The preflight requires this many besides those of the transport.
const MIN_SPARE_DESCRIPTORS: u64 = 256;

/// Returns the descriptor limit less one for each node, which the transport needs on the wall clock.
pub(crate) fn count_spare_descriptors(config: &Config) -> u64 {
    subtract_transport_descriptors(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX), config)
}

fn subtract_transport_descriptors(limit: u64, config: &Config) -> u64 {
    limit.saturating_sub(config.get_node_count() as u64).max(MIN_SPARE_DESCRIPTORS.min(limit))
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
}
