//! Estimates what a run needs from a host, and refuses one that cannot fit.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use nix::sched::{CpuSet, sched_getaffinity};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::statvfs::statvfs;
use nix::unistd::Pid;
use procfs::sys::{fs as kernel_files, kernel};
use procfs::{Current, LoadAverage};
use serde::Serialize;
use slotsim_clock::ClockMode;
use slotsim_node::BUFFERED_PAYLOAD_COUNT;
use slotsim_scenario::{Scenario, remove_workload_tables};
use slotsim_types::{Availability, Config, GossipMode, NodeId, SECOND, Slot, Workload};
use sysinfo::System;

use crate::cgroup::{Allowance, CgroupAllowances};
use crate::setup::create_unkeyed_config;

pub const FILE_NAME: &str = "preflight.json";

// Unit costs, measured as described in journal/supervisor.md.
const NODE_CPU_SECONDS_PER_SLOT: f64 = 0.006;
const GOSSIP_CPU_SECONDS_PER_BYTE: f64 = 1.7e-9;
const BUILDER_CPU_SECONDS_PER_BYTE: f64 = 10e-9;
/// `whole` gossip delivers about this many copies of a payload to each node.
const WHOLE_GOSSIP_COPY_COUNT: f64 = 4.0;
const VALIDATOR_MEMORY_BYTES: f64 = 6e6;
/// What a validator adds for verifying and coding a snapshot (journal/retention.md).
const SNAPSHOT_MEMORY_BYTES: f64 = 8e6;
const BUILDER_MEMORY_BYTES: f64 = 60e6;
/// What a node process holds for each byte of the scenario that it parses (journal/fault-schedule.md).
const MEMORY_BYTES_PER_SCENARIO_BYTE: f64 = 16.0;
const SUPERVISOR_MEMORY_BYTES: f64 = 200e6;
const EVENT_LOG_BYTES_PER_SLOT: f64 = 350.0;
/// On the protocol clock a node has three threads, and a few have more for a proof or for clients' reads.
const THREADS_PER_NODE: f64 = 3.05;
const WALL_CLOCK_THREADS_PER_NODE: f64 = 7.0;
/// The threads of the coordinator and the host agent, besides a pool of one thread a core in each.
const SUPERVISOR_THREAD_COUNT: f64 = 24.0;
const DESCRIPTORS_PER_NODE: f64 = 100.0;
/// Descriptors that a process needs besides one for each node, which the host agent and a builder may hold.
const SPARE_DESCRIPTOR_COUNT: f64 = 256.0;
/// The share of the cores that nodes keep busy while the protocol clock waits for them (journal/protocol-clock.md).
const PROTOCOL_CLOCK_UTILIZATION: f64 = 0.6;
const SAMPLED_SLOT_COUNT: u64 = 2000;
/// A message shows up to this many decimals to distinguish what is needed from what is available.
const MAX_DECIMAL_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    Cores,
    MemoryBytes,
    DiskBytes,
    DescriptorsPerProcess,
    Descriptors,
    Threads,
}

#[derive(Clone, Debug, Serialize)]
pub struct Requirement {
    pub limit: Limit,
    pub needed: f64,
    pub available: f64,
    /// The file of the cgroup limit that determines `available`, if one does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cgroup_path: Option<PathBuf>,
}

impl fmt::Display for Requirement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_value = |value: f64, precision: usize| match self.limit {
            Limit::Cores => format!("{value:.precision$}"),
            Limit::MemoryBytes | Limit::DiskBytes => format!("{:.precision$}", ByteSize(value as u64).display().si()),
            _ => format!("{value:.0}"),
        };
        let (name, remedy) = match self.limit {
            Limit::Cores => {
                ("cores", "use --clock paced, lengthen timing.slot, lower validators.count or pass --allow-overload")
            }
            Limit::MemoryBytes => ("memory", "lower validators.count or payload.max_size"),
            Limit::DiskBytes => ("disk", "lower --slots, set protocol.custody_retention_slots or change --output"),
            Limit::DescriptorsPerProcess => ("open files per process", "raise the hard limit, `ulimit -Hn`"),
            Limit::Descriptors => ("open files", "raise the sysctl fs.file-max"),
            Limit::Threads => ("threads", "raise `ulimit -Hu`, kernel.pid_max or kernel.threads-max"),
        };
        let format_values = |precision| [self.needed, self.available].map(|value| format_value(value, precision));
        let precision = (1..=MAX_DECIMAL_COUNT).find(|&precision| {
            let [needed, available] = format_values(precision);
            needed != available
        });
        let [needed, available] = format_values(precision.unwrap_or(1));
        write!(formatter, "{name}: needs {needed}, has {available}")?;
        match (&self.cgroup_path, self.limit) {
            (None, _) => write!(formatter, "; {remedy}"),
            (Some(path), Limit::Threads) => write!(formatter, " under the cgroup limit {}; raise it", path.display()),
            (Some(path), _) => write!(formatter, " under the cgroup limit {}; raise it, or {remedy}", path.display()),
        }
    }
}

/// The contents of `preflight.json`.
#[derive(Clone, Debug, Serialize)]
pub struct Preflight {
    pub requirements: Vec<Requirement>,
    /// The mean proving time divided by the slot length. More cores do not shorten it.
    #[serde(skip)]
    pub proving_ratio: f64,
}

impl Preflight {
    /// Estimates the needs of `nodes` from `first_slot` on. `directory`, which need not exist, will hold their data.
    pub fn estimate(
        scenario: &Scenario,
        nodes: &[NodeId],
        clock: ClockMode,
        first_slot: Slot,
        directory: &Path,
    ) -> Result<Preflight> {
        raise_soft_limits()?;
        let config = create_unkeyed_config(scenario);
        let slot_count = (scenario.get_final_slot() - first_slot.0).0;
        let (payload_bytes, proving_seconds) = sample_workload(scenario, &config);
        let node_count = nodes.len() as f64;
        let builder_count = nodes.iter().filter(|&&node| config.is_builder(node)).count() as f64;
        let validator_count = node_count - builder_count;

        let copy_count = if config.gossip.mode == GossipMode::Whole { WHOLE_GOSSIP_COPY_COUNT } else { 1.0 };
        let receiver_count = if config.availability == Availability::Full { node_count } else { builder_count };
        let cpu_seconds_per_slot = node_count * NODE_CPU_SECONDS_PER_SLOT
            + receiver_count * payload_bytes * copy_count * GOSSIP_CPU_SECONDS_PER_BYTE
            + builder_count * payload_bytes * BUILDER_CPU_SECONDS_PER_BYTE
            + builder_count.min(1.0) * proving_seconds;
        let cores = cpu_seconds_per_slot * SECOND as f64 / config.timing.slot_duration as f64;
        let scenario_text = scenario.to_toml();
        let parsed_bytes = validator_count * remove_workload_tables(&scenario_text).len() as f64
            + builder_count * scenario_text.len() as f64;
        let memory_bytes = SUPERVISOR_MEMORY_BYTES
            + validator_count * VALIDATOR_MEMORY_BYTES
            + validator_count * if slot_count < config.get_snapshot_interval() { 0.0 } else { SNAPSHOT_MEMORY_BYTES }
            + builder_count * BUILDER_MEMORY_BYTES
            + parsed_bytes * MEMORY_BYTES_PER_SCENARIO_BYTE
            + receiver_count * BUFFERED_PAYLOAD_COUNT as f64 * f64::from(config.max_payload_bytes);
        let estimate_store =
            |&node| slotsim_store::estimate_disk_bytes(&config, node, slot_count, payload_bytes as u32);
        let disk_bytes = nodes.iter().map(estimate_store).sum::<u64>() as f64
            + node_count * slot_count as f64 * EVENT_LOG_BYTES_PER_SLOT;

        let pool_thread_count = std::thread::available_parallelism()?.get() as f64;
        let threads_per_node = if clock == ClockMode::Wall { WALL_CLOCK_THREADS_PER_NODE } else { THREADS_PER_NODE };
        let thread_count = node_count * threads_per_node + SUPERVISOR_THREAD_COUNT + 2.0 * pool_thread_count;

        let requirements = [
            (Limit::Cores, cores, get_allowed_core_count()?),
            (Limit::MemoryBytes, memory_bytes, get_available_memory_bytes()),
            (Limit::DiskBytes, disk_bytes, get_available_disk_bytes(directory)?),
            (
                Limit::DescriptorsPerProcess,
                config.get_node_count() as f64 + SPARE_DESCRIPTOR_COUNT,
                getrlimit(Resource::RLIMIT_NOFILE)?.0,
            ),
            (Limit::Descriptors, node_count * DESCRIPTORS_PER_NODE, kernel_files::file_max()? as u64),
            (Limit::Threads, thread_count, get_available_thread_count()?),
        ];
        let cgroups = CgroupAllowances::read_own();
        let create_requirement = |(limit, needed, available)| {
            let allowance = match limit {
                Limit::Cores => cgroups.cores.clone(),
                Limit::MemoryBytes => cgroups.memory_bytes.clone(),
                Limit::Threads => cgroups.threads.clone(),
                _ => None,
            };
            match allowance.filter(|allowance| allowance.available < available as f64) {
                Some(Allowance { available, path }) => {
                    Requirement { limit, needed, available, cgroup_path: Some(path) }
                }
                None => Requirement { limit, needed, available: available as f64, cgroup_path: None },
            }
        };
        let proving_ratio = proving_seconds * SECOND as f64 / config.timing.slot_duration as f64;
        Ok(Preflight { requirements: requirements.map(create_requirement).into(), proving_ratio })
    }

    pub fn get_disk_bytes(&self) -> u64 {
        let requirements = self.requirements.iter().filter(|requirement| requirement.limit == Limit::DiskBytes);
        requirements.map(|requirement| requirement.needed as u64).sum()
    }

    /// Returns the estimated wall time of a slot on a clock that skips idle time, divided by the slot length.
    pub fn estimate_time_ratio(&self) -> f64 {
        let cores = self.requirements.iter().filter(|requirement| requirement.limit == Limit::Cores);
        cores.map(|cores| cores.needed / cores.available / PROTOCOL_CLOCK_UTILIZATION + self.proving_ratio).sum()
    }

    /// Fails with every requirement that the host does not meet.
    pub fn check_requirements(&self, is_overload_allowed: bool) -> Result<()> {
        let unmet: String = (self.requirements.iter())
            .filter(|requirement| requirement.needed > requirement.available)
            .filter(|requirement| !(is_overload_allowed && requirement.limit == Limit::Cores))
            .map(|requirement| format!("\n  {requirement}"))
            .collect();
        ensure!(unmet.is_empty(), "the run does not fit on this host (--engine virtual needs far less):{unmet}");
        Ok(())
    }
}

/// Raises the soft limits on open files and processes to the hard limits, which needs no privilege.
pub fn raise_soft_limits() -> Result<()> {
    for resource in [Resource::RLIMIT_NOFILE, Resource::RLIMIT_NPROC] {
        let (_, hard_limit) = getrlimit(resource)?;
        setrlimit(resource, hard_limit, hard_limit).with_context(|| format!("cannot raise {resource:?}"))?;
    }
    Ok(())
}

/// Returns the mean payload size in bytes and the mean proving time in seconds, over slots spread across the run.
fn sample_workload(scenario: &Scenario, config: &Config) -> (f64, f64) {
    let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
    let (builder, slot_count) = (config.get_builder_id(0), scenario.get_slot_count());
    let slots = (1..=slot_count).step_by(slot_count.div_ceil(SAMPLED_SLOT_COUNT) as usize);
    let plans: Vec<_> = slots.map(|slot| workload.get_bid_plan(Slot(slot), builder)).collect();
    let payload_bytes: f64 = plans.iter().map(|plan| f64::from(plan.payload_bytes)).sum();
    // The next block cancels an unfinished proof.
    let get_proving_time = |cost| workload.get_proving_time(builder, cost).min(config.timing.slot_duration) as f64;
    let proving_time: f64 = plans.iter().map(|plan| get_proving_time(plan.proving_cost)).sum();
    (payload_bytes / plans.len() as f64, proving_time / SECOND as f64 / plans.len() as f64)
}

fn get_allowed_core_count() -> Result<u64> {
    let cores = sched_getaffinity(Pid::this())?;
    Ok((0..CpuSet::count()).filter(|&core| cores.is_set(core) == Ok(true)).count() as u64)
}

fn get_available_memory_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    system.available_memory()
}

fn get_available_disk_bytes(directory: &Path) -> Result<u64> {
    let path = std::path::absolute(directory)?;
    let existing_path = path.ancestors().find(|path| path.exists()).unwrap_or(&path);
    let statistics = statvfs(existing_path).with_context(|| format!("cannot access {}", existing_path.display()))?;
    Ok(statistics.blocks_available() * statistics.fragment_size())
}

fn get_available_thread_count() -> Result<u64> {
    let system_limit = u64::min(kernel::pid_max()? as u64, kernel::threads_max()?.into());
    let unused_count = system_limit.saturating_sub(LoadAverage::current()?.max.into());
    Ok(unused_count.min(getrlimit(Resource::RLIMIT_NPROC)?.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_has_enough_decimals_to_show_the_shortfall() {
        for (limit, needed, available, expected) in [
            (Limit::Cores, 0.124, 0.1, "cores: needs 0.12, has 0.10;"),
            (Limit::Cores, 41.26, 32.0, "cores: needs 41.3, has 32.0;"),
            (Limit::MemoryBytes, 2.003e9, 2e9, "memory: needs 2.003 GB, has 2.000 GB;"),
            (Limit::Threads, 101.0, 100.0, "threads: needs 101, has 100;"),
        ] {
            let message = Requirement { limit, needed, available, cgroup_path: None }.to_string();
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
