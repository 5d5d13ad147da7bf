//! Estimates the resources that a host's nodes use.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use slotsim_clock::ClockMode;
use slotsim_control::setup::create_unkeyed_config;
use slotsim_results::{MAX_TRACE_BYTES, estimate_remaining_bytes, estimate_trace_bytes};
use slotsim_scenario::Scenario;
use slotsim_types::{Availability, Config, GossipMode, NodeId, SECOND, Slot, Workload};

use super::Limit;
use super::memory::{MemoryEstimate, estimate_transfer_bytes};
use crate::checkpoints::{CheckpointEstimate, count_undo_slots};
use crate::disk_faults::DiskFaults;
use crate::duration::SlotWork;
use crate::threads::ThreadEstimate;

// Unit costs, measured as described in journal/decisions/supervisor.md.
const NODE_CPU_SECONDS_PER_SLOT: f64 = 0.006;
const GOSSIP_CPU_SECONDS_PER_BYTE: f64 = 1.7e-9;
const BUILDER_CPU_SECONDS_PER_BYTE: f64 = 10e-9;
/// `whole` gossip delivers about this many copies of a payload to each node.
const WHOLE_GOSSIP_COPY_COUNT: f64 = 4.0;
const EVENT_LOG_BYTES_PER_SLOT: f64 = 270.0;
/// The bytes of traced entries in the event logs divided by the estimate of their trace. A run measured 1/15.
const TRACED_ENTRY_SHARE: f64 = 0.1;
/// On the protocol clock a node has up to 18 descriptors besides those for clients, and one in the switch.
const DESCRIPTORS_PER_NODE: f64 = 24.0;
const WALL_CLOCK_DESCRIPTORS_PER_NODE: f64 = 100.0;
/// Descriptors that a process needs besides those that carry messages.
const SPARE_DESCRIPTOR_COUNT: f64 = 256.0;
const SAMPLED_SLOT_COUNT: u64 = 2000;

/// The part of a run that one host executes. It applies to variants of the scenario too.
pub struct HostWorkload {
    /// The host's validators divided by all validators.
    validator_share: f64,
    builder_count: f64,
    clock: ClockMode,
    /// `None` for the default.
    pub checkpoint_interval: Option<Duration>,
    first_slot: Slot,
    /// The disk space that the host's nodes already use.
    pub stored_bytes: f64,
    /// That of its journal and its checkpoints.
    pub recovery_bytes: f64,
    pub directory: PathBuf,
    /// Whether `directory` is on a file system whose pages the kernel cannot reclaim.
    pub are_files_in_memory: bool,
    pool_thread_count: f64,
    pub other_host_count: usize,
    pub has_hard_links: bool,
    disk_faults: DiskFaults,
}

pub struct UsageEstimate {
    cores: f64,
    memory_bytes: f64,
    address_space_bytes: f64,
    disk_bytes: f64,
    descriptors_per_process: f64,
    descriptor_count: f64,
    thread_count: f64,
    pub slot_work: SlotWork,
}

impl UsageEstimate {
    pub fn get_amount(&self, limit: Limit) -> f64 {
        match limit {
            Limit::Cores => self.cores,
            Limit::MemoryBytes => self.memory_bytes,
            Limit::AddressSpaceBytes => self.address_space_bytes,
            Limit::DiskBytes => self.disk_bytes,
            Limit::DescriptorsPerProcess => self.descriptors_per_process,
            Limit::Descriptors => self.descriptor_count,
            Limit::Threads => self.thread_count,
        }
    }
}

impl HostWorkload {
    pub fn new(scenario: &Scenario, nodes: &[NodeId], clock: ClockMode, first_slot: Slot) -> io::Result<HostWorkload> {
        let config = create_unkeyed_config(scenario);
        let builder_count = nodes.iter().filter(|&&node| config.is_builder(node)).count() as f64;
        let validator_share = (nodes.len() as f64 - builder_count) / f64::from(config.validator_count);
        let pool_thread_count = std::thread::available_parallelism()?.get() as f64;
        Ok(HostWorkload {
            validator_share,
            builder_count,
            clock,
            first_slot,
            checkpoint_interval: None,
            stored_bytes: 0.0,
            recovery_bytes: 0.0,
            directory: PathBuf::new(),
            are_files_in_memory: false,
            pool_thread_count,
            other_host_count: 0,
            has_hard_links: true,
            disk_faults: DiskFaults::new(scenario, &config, nodes, first_slot),
        })
    }

    /// Returns whether the stores take more space without hard links.
    pub fn is_link_dependent(&self, scenario: &Scenario) -> bool {
        self.estimate_copied_bytes(scenario) > 0.0 || !self.disk_faults.is_empty()
    }

    /// Returns what the stores' own chains take in addition without hard links.
    fn estimate_copied_bytes(&self, scenario: &Scenario) -> f64 {
        let (config, Slot(slot_count)) = (create_unkeyed_config(scenario), scenario.get_final_slot());
        let node_count = (self.validator_share * f64::from(config.validator_count) + self.builder_count).round();
        let [chain_bytes, shared_bytes] =
            [1, node_count as u64].map(|count| slotsim_store::estimate_shared_bytes(&config, count, slot_count) as f64);
        node_count * chain_bytes - shared_bytes
    }

    pub fn estimate_usage(&self, scenario: &Scenario) -> UsageEstimate {
        let &HostWorkload {
            validator_share, builder_count, clock, first_slot, stored_bytes, pool_thread_count, ..
        } = self;
        let config = create_unkeyed_config(scenario);
        let (payload_bytes, proving_seconds) = sample_workload(scenario, &config);
        let validator_count = (validator_share * f64::from(config.validator_count)).round();
        let node_count = validator_count + builder_count;

        let copy_count = if config.gossip.mode == GossipMode::Whole { WHOLE_GOSSIP_COPY_COUNT } else { 1.0 };
        let receiver_count = if config.availability == Availability::Full { node_count } else { builder_count };
        let cpu_seconds_per_slot = node_count * NODE_CPU_SECONDS_PER_SLOT
            + receiver_count * payload_bytes * copy_count * GOSSIP_CPU_SECONDS_PER_BYTE
            + builder_count * payload_bytes * BUILDER_CPU_SECONDS_PER_BYTE
            + builder_count.min(1.0) * proving_seconds;
        let cores = cpu_seconds_per_slot * SECOND as f64 / config.timing.slot_duration as f64;

        let estimate_disk_bytes = |Slot(slot_count)| {
            let estimate_store = |node| {
                slotsim_store::estimate_disk_bytes(&config, node, slot_count, payload_bytes as u32) as f64
                    + slotsim_store::estimate_reserve_bytes(&config, node, slot_count, payload_bytes as u32) as f64
            };
            validator_count * estimate_store(NodeId(0))
                + builder_count * estimate_store(config.get_builder_id(0))
                + slotsim_store::estimate_shared_bytes(&config, node_count as u64, slot_count) as f64
                + node_count * slot_count as f64 * EVENT_LOG_BYTES_PER_SLOT
        };
        // Nodes fetch what they lack of the earlier slots, and what they store beyond its estimate frees nothing later.
        let existing_bytes = estimate_disk_bytes(first_slot.min(scenario.get_final_slot())).min(stored_bytes);
        // A host with every node writes into the run directory.
        let has_results = node_count == config.get_node_count() as f64;
        let result_bytes =
            if has_results { estimate_remaining_bytes(scenario, first_slot, &self.directory) as f64 } else { 0.0 };
        // Nodes log these entries also once the trace has reached its limit, and all traced nodes may be on this host.
        let traced_entry_bytes = scenario.get_trace_filter().map_or(0.0, |filter| {
            let host_share = (node_count / filter.nodes.len() as f64).min(1.0);
            // The margin of the trace file's estimate covers its own entries.
            let covered_bytes = if has_results { MAX_TRACE_BYTES } else { 0 };
            host_share
                * TRACED_ENTRY_SHARE
                * estimate_trace_bytes(scenario, first_slot).saturating_sub(covered_bytes) as f64
        });
        // Without a switch, a builder connects to the nodes of every host.
        let (descriptors_per_node, transport_descriptor_count) = match clock {
            ClockMode::Wall => (WALL_CLOCK_DESCRIPTORS_PER_NODE, config.get_node_count() as f64),
            _ => (DESCRIPTORS_PER_NODE, node_count),
        };
        let (counts, system_count) = ([validator_count, builder_count], config.get_proof_system_count());
        let threads = ThreadEstimate::new(clock, counts, self.other_host_count, pool_thread_count, system_count);
        let memory = MemoryEstimate::new(scenario, &config, clock);
        let host_count = (config.get_node_count() as f64 / node_count).round() as usize;
        let journal_bytes = match clock {
            ClockMode::Wall => 0.0,
            _ => slotsim_store::select_journal_capacity(&config, host_count) as f64,
        };
        let checkpoints = match clock {
            ClockMode::Wall => CheckpointEstimate::default(),
            _ => CheckpointEstimate::new(scenario, (&config, clock, self.checkpoint_interval), counts, payload_bytes),
        };
        // What the stores have beyond their estimate may be undo data.
        let existing_recovery_bytes = self.recovery_bytes + (stored_bytes - existing_bytes).min(checkpoints.undo_bytes);
        let slot_work = SlotWork::new(&config, cpu_seconds_per_slot, proving_seconds);
        let fault_bytes = self.disk_faults.estimate_peak_bytes(
            &config,
            scenario.get_final_slot(),
            payload_bytes,
            count_undo_slots(
                &config,
                clock,
                self.checkpoint_interval,
                slot_work.estimate_time_ratio(pool_thread_count),
            ),
            self.has_hard_links,
        );
        let disk_bytes = estimate_disk_bytes(scenario.get_final_slot()) - existing_bytes
            + fault_bytes
            + (journal_bytes + checkpoints.disk_bytes - existing_recovery_bytes).max(0.0)
            + if self.has_hard_links { 0.0 } else { self.estimate_copied_bytes(scenario) }
            + result_bytes
            + traced_entry_bytes;
        let file_memory_bytes = if self.are_files_in_memory { disk_bytes } else { 0.0 };
        UsageEstimate {
            cores,
            memory_bytes: memory.get_total_bytes(validator_count, builder_count)
                + memory.get_client_bytes(node_count)
                + estimate_transfer_bytes(builder_count)
                + checkpoints.memory_bytes
                + file_memory_bytes,
            address_space_bytes: memory.get_address_space_bytes(node_count, threads.agent_count),
            disk_bytes,
            descriptors_per_process: transport_descriptor_count + SPARE_DESCRIPTOR_COUNT,
            descriptor_count: node_count * descriptors_per_node + SPARE_DESCRIPTOR_COUNT,
            thread_count: threads.total_count,
            slot_work,
        }
    }
}

/// Returns the mean payload size in bytes and the mean proving time in seconds, over slots spread across the run.
fn sample_workload(scenario: &Scenario, config: &Config) -> (f64, f64) {
    let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
    let (builder, slot_count) = (config.get_builder_id(0), scenario.get_slot_count());
    let slots = (1..=slot_count).step_by(slot_count.div_ceil(SAMPLED_SLOT_COUNT) as usize);
    let plans: Vec<_> = slots.map(|slot| workload.get_bid_plan(Slot(slot), builder, Default::default())).collect();
    let payload_bytes: f64 = plans.iter().map(|plan| f64::from(plan.payload_bytes)).sum();
    // The next block cancels an unfinished proof.
    let get_proving_time = |cost| {
        // The slots from the final one on have no fault, but their rows of a workload file can have a failed proof.
        let list_times = |slot| workload.list_proving_times(Slot(slot), builder, cost);
        let times =
            (scenario.get_final_slot().0..).map(list_times).find(|times| !times.is_empty()).into_iter().flatten();
        times.map(|(time, _)| time.min(config.timing.slot_duration) as f64).sum::<f64>()
    };
    let proving_time: f64 = plans.iter().map(|plan| get_proving_time(plan.proving_cost)).sum();
    (payload_bytes / plans.len() as f64, proving_time / SECOND as f64 / plans.len() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_estimate_without_hard_links_includes_each_chain_and_the_archives_before_a_disk_fault() {
        let estimate_added_bytes = |text: &str| {
            let scenario = slotsim_control::setup::parse_scenario(&format!("builders.count = 1\n{text}")).unwrap();
            let nodes = Vec::from_iter(slotsim_control::layout::iter_nodes(&create_unkeyed_config(&scenario)));
            let mut workload = HostWorkload::new(&scenario, &nodes, ClockMode::Fast, Slot::GENESIS).unwrap();
            let linked_bytes = workload.estimate_usage(&scenario).disk_bytes;
            workload.has_hard_links = false;
            workload.estimate_usage(&scenario).disk_bytes - linked_bytes
        };
        assert_eq!(estimate_added_bytes("slots = 50000\nvalidators.count = 12"), 0.0);
        // A chain entry has about 530 bytes.
        let bytes = estimate_added_bytes("slots = 50000\nvalidators.count = 999");
        assert!((20e9..30e9).contains(&bytes), "{bytes}");
        // Three shards of 0.25 MB in each of 500 slots.
        let fault = "{ kind = 'crash', validators = '0-2', slots = 499, disk = 'stale' }";
        let bytes = estimate_added_bytes(&format!(
            "slots = 1000\nvalidators.count = 12\npayload.size = '1MB'\nfaults = [{fault}]"
        ));
        assert!((375e6..450e6).contains(&bytes), "{bytes}");
    }

    #[test]
    fn disk_estimate_without_hard_links_includes_the_emptied_archives() {
        let [emptied_bytes, intact_bytes] = ["empty", "keep"].map(|disk| {
            let scenario = slotsim_control::setup::parse_scenario(&format!(
                "slots = 1000\nvalidators.count = 12\nbuilders.count = 1\npayload.size = '1MB'
                faults = [{{ kind = 'crash', validators = '0-2', slots = 499, disk = '{disk}' }}]"
            ))
            .unwrap();
            let nodes = Vec::from_iter(slotsim_control::layout::iter_nodes(&create_unkeyed_config(&scenario)));
            let workload = HostWorkload::new(&scenario, &nodes, ClockMode::Fast, Slot::GENESIS).unwrap();
            HostWorkload { has_hard_links: false, ..workload }.estimate_usage(&scenario).disk_bytes
        });
        // Three shards of 0.25 MB in each of 500 slots.
        let bytes = emptied_bytes - intact_bytes;
        assert!((375e6..450e6).contains(&bytes), "{bytes}");
    }

    /// Returns the part of a host's memory estimate that is for downloads, with two builders and payloads of `size`.
    fn estimate_download_bytes(validator_count: u32, size: &str) -> f64 {
        let text = format!(
            "validators.count = {validator_count}\nbuilders.count = 2\npayload = {{ size = '{size}', max_size = '{size}' }}"
        );
        let scenario = slotsim_control::setup::parse_scenario(&text).unwrap();
        let config = create_unkeyed_config(&scenario);
        let nodes = Vec::from_iter(slotsim_control::layout::iter_nodes(&config));
        let workload = HostWorkload::new(&scenario, &nodes, ClockMode::Wall, Slot::GENESIS).unwrap();
        let memory = MemoryEstimate::new(&scenario, &config, ClockMode::Wall);
        workload.estimate_usage(&scenario).memory_bytes
            - memory.get_total_bytes(validator_count.into(), 2.0)
            - estimate_transfer_bytes(2.0)
    }

    #[test]
    fn memory_estimate_covers_the_measured_downloads_of_clients() {
        for (size, measured_bytes) in [("20kB", 1.3e6), ("2MB", 10.5e6)] {
            let client_bytes = estimate_download_bytes(24, size) / 26.0;
            assert!((measured_bytes..1.5 * measured_bytes).contains(&client_bytes), "{size}: {client_bytes}");
        }
    }

    #[test]
    #[should_panic(expected = "the estimate omits downloads")]
    fn memory_estimate_covers_a_download_from_each_of_many_nodes() {
        assert!(estimate_download_bytes(98, "2MB") >= 100.0 * 10.5e6, "the estimate omits downloads");
    }

    #[test]
    #[should_panic(expected = "the estimate omits concurrent downloads")]
    fn memory_estimate_covers_concurrent_downloads_from_each_node() {
        // The measured growth under eight clients on each of 16 nodes.
        assert!(estimate_download_bytes(14, "2MB") >= 761e6, "the estimate omits concurrent downloads");
    }

    #[test]
    fn disk_estimate_of_one_of_several_hosts_covers_its_measured_traced_entries() {
        let [untraced_bytes, traced_bytes] = ["", "[trace]"].map(|trace| {
            let text = format!("slots = 60\nvalidators.count = 16\nbuilders.count = 3\n{trace}");
            let (scenario, nodes) =
                (slotsim_control::setup::parse_scenario(&text).unwrap(), Vec::from_iter((1..19).map(NodeId)));
            let workload = HostWorkload::new(&scenario, &nodes, ClockMode::Fast, Slot::GENESIS).unwrap();
            // The host also has a copy of the results, which include the trace.
            workload.estimate_usage(&scenario).disk_bytes - slotsim_results::estimate_result_bytes(&scenario) as f64
        });
        assert!((1.15e6..2.3e6).contains(&(traced_bytes - untraced_bytes)), "{traced_bytes} - {untraced_bytes}");
    }
}
