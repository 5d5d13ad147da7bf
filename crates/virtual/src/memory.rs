//! Refuses a run that cannot fit in the host's memory.

use crate::error::{Error, Result};
use slotsim_scenario::Scenario;
use sysinfo::System;

/// A node with its disk, its events and the checker's state about it.
pub const NODE_BYTES: u64 = 30_000;

/// The shards of a payload together are this many times as long as it.
const CODING_FACTOR: u64 = 3;

/// Returns the memory of the host, or the limit of this process's cgroup.
pub fn get_total_memory_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory)
}

/// Fails if a virtual run of `scenario` needs more memory than the host has.
pub fn check_memory(scenario: &Scenario) -> Result<()> {
    check_memory_limit(scenario, get_total_memory_bytes())
}

fn check_memory_limit(scenario: &Scenario, total_bytes: u64) -> Result<()> {
    let settings = scenario.get_settings();
    let node_bytes = NODE_BYTES * u64::from(settings.validators.count + settings.builders.count);
    let shard_bytes = match settings.virtual_engine.real_backend {
        true => {
            let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
            let slots = (1..=settings.slots).map(slotsim_types::Slot);
            CODING_FACTOR * slots.map(|slot| u64::from(workload.get_payload_bytes(slot))).sum::<u64>()
        }
        false => 0,
    };
    let remedy = match shard_bytes > node_bytes {
        true => "`virtual.real_backend` keeps every shard in memory, so lower `slots` or `payload.size`",
        false => "lower `validators.count`",
    };
    match node_bytes + shard_bytes {
        needed_bytes if needed_bytes > total_bytes => Err(Error::Memory { needed_bytes, total_bytes, remedy }),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_too_many_nodes_or_real_shards() {
        let check = |text| {
            let scenario = Scenario::parse("test", text, &Default::default(), &["view-merge"]).unwrap();
            check_memory_limit(&scenario, 2_000_000_000).map_err(|error| error.to_string())
        };
        assert_eq!(check("slots = 50000\nvalidators.count = 30000"), Ok(()));
        assert_eq!(check("slots = 500\nvirtual.real_backend = true"), Ok(()));
        assert!(check("slots = 1\nvalidators.count = 100000").unwrap_err().ends_with("lower `validators.count`"));
        assert!(check("slots = 1000\nvirtual.real_backend = true").unwrap_err().contains("every shard"));
    }
}
