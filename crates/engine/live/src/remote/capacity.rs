//! Measures how fast each host is, so that it gets a share of the nodes in proportion.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use slotsim_backend::{KeySet, RealBackend};
use slotsim_types::{Aggregate, Backend, BlockRef, NodeId, Statement};

use crate::setup::{create_unkeyed_config, parse_scenario};

const MEASUREMENT_DURATION: Duration = Duration::from_millis(300);

/// The weight of the fastest host.
const MAX_WEIGHT: f64 = 32.0;

/// Returns the number of attestations that all of this process's cores sign and verify in [`MEASUREMENT_DURATION`].
pub fn measure_capacity() -> Result<u64> {
    let config = create_unkeyed_config(&parse_scenario("slots = 1\nvalidators.count = 4")?);
    let (KeySet { public_keys, secret_keys }, signer) = (KeySet::generate(&config)?, NodeId(0));
    let backend = RealBackend::new(config.into(), &public_keys, [signer].into_iter().zip(secret_keys))?;
    let (statement, count, started_at) = (Statement::new_vote(BlockRef::default()), AtomicU64::new(0), Instant::now());
    let count_attestations = || {
        while started_at.elapsed() < MEASUREMENT_DURATION {
            let signature = backend.sign_statement(signer, &statement);
            let aggregate = Aggregate { statement, signers: [signer].into_iter().collect(), signature };
            count.fetch_add(backend.verify_aggregate(&aggregate).into(), Ordering::Relaxed);
        }
    };
    let thread_count = thread::available_parallelism()?.get();
    thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(count_attestations)));
    Ok(count.into_inner())
}

/// Returns the weight of each host. The hosts of one machine divide its highest measurement equally, because they may or
/// may not have measured at the same time.
pub fn compute_host_weights(addresses: &[SocketAddr], capacities: &[u64]) -> Vec<u8> {
    let get_machine = |address: &SocketAddr| Some(address.ip()).filter(|ip| !IpAddr::is_loopback(ip));
    let compute_share = |address| {
        let hosts = addresses.iter().zip(capacities).filter(|(other, _)| get_machine(other) == get_machine(address));
        hosts.clone().map(|(_, &capacity)| capacity).fold(1, u64::max) as f64 / hosts.count() as f64
    };
    let shares: Vec<f64> = addresses.iter().map(compute_share).collect();
    let max_share = shares.iter().copied().fold(0.0, f64::max);
    shares.iter().map(|share| (MAX_WEIGHT * share / max_share).round().max(1.0) as u8).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_follow_the_capacity_of_each_machine() {
        for (ips, capacities, expected) in [
            (["192.0.2.1", "192.0.2.2", "192.0.2.3"], [800, 200, 0], [32, 8, 1]),
            (["192.0.2.1", "192.0.2.2", "192.0.2.1"], [800, 800, 500], [16, 32, 16]),
            (["127.0.0.1", "127.0.0.2", "127.0.0.3"], [800, 200, 0], [32, 32, 32]),
        ] {
            let addresses = ips.map(|ip| SocketAddr::new(ip.parse().unwrap(), 1));
            assert_eq!(compute_host_weights(&addresses, &capacities), expected);
        }
    }
}
