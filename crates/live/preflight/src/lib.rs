//! Estimates what a run needs from a host, and refuses one that cannot fit.

mod advice;
mod cgroup;
mod checkpoints;
mod disk_faults;
pub mod duration;
mod hard_links;
mod memory;
mod shared_disk;
mod threads;
mod usage;

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use nix::sched::{CpuSet, sched_getaffinity};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::statfs::{FsType, TMPFS_MAGIC, statfs};
use nix::sys::statvfs::statvfs;
use nix::unistd::{Pid, Uid};
use procfs::sys::{fs as kernel_files, kernel};
use procfs::{Current, LoadAverage};
use serde::{Deserialize, Serialize};
use slotsim_clock::ClockMode;
use slotsim_control::layout::Layout;
use slotsim_control::resources::measure_disk_bytes;
use slotsim_results::estimate_remaining_bytes;
use slotsim_scenario::Scenario;
use slotsim_types::{NodeId, Slot};
use sysinfo::System;

use self::advice::list_fitting_options;
use self::hard_links::has_hard_links;
use self::memory::get_address_space_limit;
pub use self::memory::{limit_allocator_arenas, limit_retained_memory};
pub use self::shared_disk::{DiskRequirement, HostDisk, check_shared_disks};
use self::usage::HostWorkload;
use crate::cgroup::{CgroupQuotas, RemainingQuota};
use crate::duration::SlotWork;

pub const FILE_NAME: &str = "preflight.json";

const RAMFS_MAGIC: FsType = FsType(0x8584_58f6);

/// A message shows up to this many decimals to distinguish what is needed from what is available.
const MAX_DECIMAL_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    Cores,
    MemoryBytes,
    DiskBytes,
    DescriptorsPerProcess,
    Descriptors,
    Threads,
    /// Of the largest process.
    AddressSpaceBytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Requirement {
    pub limit: Limit,
    pub needed: f64,
    pub available: f64,
    /// The file of the cgroup limit that determines `available`, if one does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cgroup_path: Option<PathBuf>,
    /// Command-line options, each of which alone would meet this requirement.
    #[serde(skip)]
    pub fitting_options: Vec<String>,
}

impl Requirement {
    fn is_met(&self) -> bool {
        self.needed <= self.available
    }
}

impl fmt::Display for Requirement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_value = |value: f64, precision: usize| match self.limit {
            Limit::Cores => format!("{value:.precision$}"),
            Limit::MemoryBytes | Limit::DiskBytes | Limit::AddressSpaceBytes => {
                format!("{:.precision$}", ByteSize(value as u64).display().si())
            }
            _ => format!("{value:.0}"),
        };
        let (name, remedy) = match self.limit {
            Limit::Cores => {
                ("cores", "use --clock paced, lengthen timing.slot, lower validators.count or pass --allow-overload")
            }
            Limit::MemoryBytes => ("memory", "spread the nodes over more machines with --hosts"),
            Limit::AddressSpaceBytes => ("address space per process", "raise `ulimit -v`"),
            Limit::DiskBytes => ("disk", "use a directory with more free space"),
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
        let options: String = self.fitting_options.iter().map(|option| format!("pass `{option}`, or ")).collect();
        match (&self.cgroup_path, self.limit) {
            (None, _) => write!(formatter, "; {options}{remedy}"),
            (Some(path), Limit::Threads) => write!(formatter, " under the cgroup limit {}; raise it", path.display()),
            (Some(path), _) => {
                write!(formatter, " under the cgroup limit {}; raise it, or {options}{remedy}", path.display())
            }
        }
    }
}

/// The contents of `preflight.json`.
#[derive(Clone, Debug, Serialize)]
pub struct Preflight {
    pub requirements: Vec<Requirement>,
    /// The mean proving time divided by the slot length. More cores do not shorten it.
    #[serde(skip)]
    pub slot_work: SlotWork,
    #[serde(skip)]
    are_files_in_memory: bool,
}

impl Preflight {
    /// Estimates the needs of `nodes` from `first_slot` on. `directory`, which need not exist, will hold their data.
    pub fn estimate(
        scenario: &Scenario,
        nodes: &[NodeId],
        clock: ClockMode,
        checkpoint_interval: Option<Duration>,
        first_slot: Slot,
        directory: &Path,
    ) -> Result<Preflight> {
        Preflight::estimate_in_cluster(scenario, nodes, 0, clock, checkpoint_interval, first_slot, directory)
    }

    /// Like [`Self::estimate`], for one of several hosts.
    pub fn estimate_in_cluster(
        scenario: &Scenario,
        nodes: &[NodeId],
        other_host_count: usize,
        clock: ClockMode,
        checkpoint_interval: Option<Duration>,
        first_slot: Slot,
        directory: &Path,
    ) -> Result<Preflight> {
        check_path_encoding(directory)?;
        raise_soft_limits()?;
        let mut workload = HostWorkload::new(scenario, nodes, clock, first_slot)?;
        workload.other_host_count = other_host_count;
        if let Ok(layout) = Layout::new(directory) {
            workload.stored_bytes = measure_disk_bytes(layout.get_nodes_directory()) as f64;
            workload.recovery_bytes = measure_disk_bytes(layout.get_hosts_directory()) as f64;
        }
        (workload.directory, workload.checkpoint_interval) = (directory.into(), checkpoint_interval);
        // The probe creates a file, so it runs only if its result matters.
        workload.has_hard_links =
            !workload.is_link_dependent(scenario) || read_file_system(directory, |path| Ok(has_hard_links(path)))?;
        workload.are_files_in_memory =
            [TMPFS_MAGIC, RAMFS_MAGIC].contains(&read_file_system(directory, statfs)?.filesystem_type());
        let limits = [
            (Limit::Cores, get_allowed_core_count()?),
            (Limit::MemoryBytes, get_available_memory_bytes()),
            (Limit::DiskBytes, get_available_disk_bytes(directory)?),
            (Limit::DescriptorsPerProcess, getrlimit(Resource::RLIMIT_NOFILE)?.0),
            (Limit::Descriptors, kernel_files::file_max()? as u64),
            (Limit::Threads, get_available_thread_count()?),
        ];
        let address_space_limit = get_address_space_limit().map(|bytes| (Limit::AddressSpaceBytes, bytes));
        let estimate = workload.estimate_usage(scenario);
        let cgroups = CgroupQuotas::read_own();
        let create_requirement = |(limit, available): (Limit, u64)| {
            let quota = match limit {
                Limit::Cores => cgroups.cores.clone(),
                Limit::MemoryBytes => cgroups.memory_bytes.clone(),
                Limit::Threads => cgroups.threads.clone(),
                _ => None,
            };
            let (available, cgroup_path) = match quota.filter(|quota| quota.available < available as f64) {
                Some(RemainingQuota { available, path }) => (available, Some(path)),
                None => (available as f64, None),
            };
            Requirement {
                limit,
                needed: estimate.get_amount(limit),
                available,
                cgroup_path,
                fitting_options: Vec::new(),
            }
        };
        let mut requirements: Vec<_> = limits.into_iter().chain(address_space_limit).map(create_requirement).collect();
        // The scenario of a run that has started cannot change.
        if first_slot == Slot::GENESIS {
            for index in 0..requirements.len() {
                requirements[index].fitting_options = list_fitting_options(scenario, &workload, &requirements, index);
            }
        }
        Ok(Preflight { requirements, slot_work: estimate.slot_work, are_files_in_memory: workload.are_files_in_memory })
    }

    pub fn get_disk_bytes(&self) -> u64 {
        let requirements = self.requirements.iter().filter(|requirement| requirement.limit == Limit::DiskBytes);
        requirements.map(|requirement| requirement.needed as u64).sum()
    }

    /// Returns the estimated wall time of a slot on a clock that skips idle time, divided by the slot length.
    pub fn estimate_time_ratio(&self) -> f64 {
        let cores = self.requirements.iter().filter(|requirement| requirement.limit == Limit::Cores);
        cores.map(|cores| self.slot_work.estimate_time_ratio(cores.available)).sum()
    }

    /// Fails with every requirement that the host does not meet.
    pub fn check_requirements(&self, is_overload_allowed: bool) -> Result<()> {
        let unmet: String = (self.requirements.iter())
            .filter(|requirement| !requirement.is_met())
            .filter(|requirement| !(is_overload_allowed && requirement.limit == Limit::Cores))
            .map(|requirement| format!("\n  {requirement}"))
            .collect();
        let note = if self.are_files_in_memory {
            "\n  the directory is on tmpfs or ramfs, so its files count as memory"
        } else {
            ""
        };
        ensure!(unmet.is_empty(), "the run does not fit on this host (--engine virtual needs far less):{unmet}{note}");
        Ok(())
    }
}

/// Fails unless `directory`, which need not exist, has space for the results of several hosts from `first_slot` on.
pub fn check_coordinator_disk(scenario: &Scenario, first_slot: Slot, directory: &Path) -> Result<()> {
    let requirement = estimate_coordinator_disk(scenario, first_slot, directory)?;
    ensure!(requirement.is_met(), "the results do not fit in {}:\n  {requirement}", directory.display());
    Ok(())
}

pub fn estimate_coordinator_disk(scenario: &Scenario, first_slot: Slot, directory: &Path) -> Result<Requirement> {
    Ok(Requirement {
        limit: Limit::DiskBytes,
        needed: estimate_remaining_bytes(scenario, first_slot, directory) as f64,
        available: get_available_disk_bytes(directory)? as f64,
        cgroup_path: None,
        fitting_options: Vec::new(),
    })
}

/// Gives the disk of the process `name`, which returns to a run, as much time as any write gets. The caller then checks it.
pub fn wait_for_disk_space<I: IntoIterator<Item = Requirement>>(name: &str, list_requirements: impl Fn() -> Result<I>) {
    let mut has_printed_notice = false;
    _ = slotsim_files::retry_while_full(|| {
        let mut requirements = list_requirements().into_iter().flatten();
        let Some(disk) = requirements.find(|it| it.limit == Limit::DiskBytes && !it.is_met()) else { return Ok(()) };
        if !std::mem::replace(&mut has_printed_notice, true) {
            slotsim_console::eprintln!("{name}: waiting for free space ({disk})");
        }
        Err(std::io::ErrorKind::StorageFull.into())
    });
}

/// Raises the soft limits on open files and processes to the hard limits, which needs no privilege.
pub fn raise_soft_limits() -> Result<()> {
    for resource in [Resource::RLIMIT_NOFILE, Resource::RLIMIT_NPROC] {
        let (_, hard_limit) = getrlimit(resource)?;
        setrlimit(resource, hard_limit, hard_limit).with_context(|| format!("cannot raise {resource:?}"))?;
    }
    Ok(())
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

/// `endpoints.json` names the nodes' directories by their canonical paths. `directory` need not exist.
fn check_path_encoding(directory: &Path) -> Result<()> {
    for path in std::path::absolute(directory)?.ancestors() {
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        ensure!(path.to_str().is_some(), "the path {} is not UTF-8; choose another directory", path.display());
    }
    Ok(())
}

/// Calls `read_statistics` for the file system of `directory`, which need not exist.
fn read_file_system<T>(directory: &Path, read_statistics: fn(&Path) -> nix::Result<T>) -> Result<T> {
    let path = std::path::absolute(directory)?;
    let existing_path = path.ancestors().find(|path| path.exists()).unwrap_or(&path);
    read_statistics(existing_path).with_context(|| format!("cannot access {}", existing_path.display()))
}

fn get_available_disk_bytes(directory: &Path) -> Result<u64> {
    let statistics = read_file_system(directory, statvfs)?;
    // A file system without a known size reports a total of 0.
    Ok(if statistics.blocks() == 0 { u64::MAX } else { statistics.blocks_available() * statistics.fragment_size() })
}

fn get_available_thread_count() -> Result<u64> {
    let system_limit = u64::min(kernel::pid_max()? as u64, kernel::threads_max()?.into());
    let unused_count = system_limit.saturating_sub(LoadAverage::current()?.max.into());
    Ok(unused_count.min(subtract_user_threads(getrlimit(Resource::RLIMIT_NPROC)?.0)?))
}

/// Returns what the user's processes, this one included, leave of `limit`.
fn subtract_user_threads(limit: u64) -> Result<u64> {
    let statuses = procfs::process::all_processes()?.filter_map(|process| process.ok()?.status().ok());
    let own_statuses = statuses.filter(|status| status.ruid == Uid::current().as_raw());
    Ok(limit.saturating_sub(own_statuses.map(|status| status.threads).sum()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_control::setup::parse_scenario;

    #[test]
    fn disk_estimate_of_a_later_start_counts_what_the_directory_lacks() {
        let text = "slots = 1000\nvalidators.count = 4\nbuilders.count = 1\npayload.size = \"20kB\"\n\
                    protocol.custody_retention_slots = 100";
        let (scenario, directory) = (parse_scenario(text).unwrap(), tempfile::tempdir().unwrap());
        let estimate_bytes = |first_slot| {
            let preflight =
                Preflight::estimate(&scenario, &[NodeId(0)], ClockMode::Wall, None, Slot(first_slot), directory.path());
            preflight.unwrap().get_disk_bytes()
        };
        let total_bytes = estimate_bytes(0);
        assert_eq!(estimate_bytes(900), total_bytes, "an empty store fetches the earlier slots");

        let path = directory.path().join("nodes/data");
        std::fs::create_dir(path.parent().unwrap()).unwrap();
        let mut random_bytes = std::io::Read::take(std::fs::File::open("/dev/urandom").unwrap(), total_bytes);
        std::io::copy(&mut random_bytes, &mut std::fs::File::create(&path).unwrap()).unwrap();
        slotsim_files::sync_path(&path).unwrap();
        // Only the chain and the event log grow, by under 1 kB a slot.
        assert!((50_000..120_000).contains(&estimate_bytes(900)), "{} bytes", estimate_bytes(900));
    }

    #[test]
    fn disk_estimate_of_a_later_start_leaves_out_the_existing_journal_and_checkpoints() {
        let text = "slots = 1000\nvalidators.count = 4\nbuilders.count = 1\npayload.size = \"20kB\"\n\
                    protocol.custody_retention_slots = 100";
        let (scenario, directory) = (parse_scenario(text).unwrap(), tempfile::tempdir().unwrap());
        let estimate_bytes = || {
            let preflight =
                Preflight::estimate(&scenario, &[NodeId(0)], ClockMode::Fast, None, Slot(1), directory.path());
            preflight.unwrap().get_disk_bytes()
        };
        for (name, file_bytes) in [("hosts/0/journal", 1 << 20), ("hosts/0/checkpoints/part", 1 << 20)] {
            let (path, previous_bytes) = (directory.path().join(name), estimate_bytes());
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            let mut random_bytes = std::io::Read::take(std::fs::File::open("/dev/urandom").unwrap(), file_bytes);
            std::io::copy(&mut random_bytes, &mut std::fs::File::create(&path).unwrap()).unwrap();
            slotsim_files::sync_path(&path).unwrap();
            assert!(estimate_bytes() + file_bytes <= previous_bytes + 1, "{name} counts twice");
        }
    }

    #[test]
    fn disk_estimate_of_a_host_with_most_of_the_stake_does_not_depend_on_the_other_hosts() {
        let text = "slots = 1000\nvalidators.count = 12\nbuilders.count = 1\npayload.size = \"1MB\"";
        let (scenario, directory) = (parse_scenario(text).unwrap(), tempfile::tempdir().unwrap());
        let (nodes, path) = (Vec::from_iter((0..10).map(NodeId)), directory.path());
        let estimate_bytes = |other_host_count| {
            let result = Preflight::estimate_in_cluster(
                &scenario,
                &nodes,
                other_host_count,
                ClockMode::Fast,
                None,
                Slot(0),
                path,
            );
            result.unwrap().get_disk_bytes()
        };
        assert_eq!(estimate_bytes(2), estimate_bytes(0));
    }

    #[test]
    fn thread_estimate_covers_the_measured_peak() {
        let scenario = parse_scenario("slots = 10\nvalidators.count = 7\nbuilders.count = 2").unwrap();
        let nodes = Vec::from_iter((0..9).map(NodeId));
        let workload = HostWorkload::new(&scenario, &nodes, ClockMode::Fast, Slot::GENESIS).unwrap();
        // The peak on three cores was 106, of which 6 were in pools of one thread a core.
        let expected_count = 100 + 2 * std::thread::available_parallelism().unwrap().get();
        assert!(workload.estimate_usage(&scenario).get_amount(Limit::Threads) >= expected_count as f64);
    }

    #[test]
    fn disk_estimate_includes_the_trace() {
        let [untraced_bytes, traced_bytes] =
            ["", "trace = { validators = \"all\", builders = \"all\" }"].map(|trace| {
                let scenario =
                    parse_scenario(&format!("slots = 300\nvalidators.count = 7\nbuilders.count = 3\n{trace}")).unwrap();
                let nodes: Vec<_> = (0..10).map(NodeId).collect();
                let workload = HostWorkload::new(&scenario, &nodes, ClockMode::Fast, Slot::GENESIS).unwrap();
                workload.estimate_usage(&scenario).get_amount(Limit::DiskBytes)
            });
        assert!(traced_bytes - untraced_bytes > 15.7e6, "the measured trace of such a run has 15.7 MB");
    }

    #[test]
    fn disk_estimate_of_a_later_start_counts_only_the_remaining_traced_slots() {
        let estimate_bytes = |trace: &str, first_slot| {
            let scenario =
                parse_scenario(&format!("slots = 300\nvalidators.count = 7\nbuilders.count = 3\n{trace}")).unwrap();
            let nodes: Vec<_> = (0..10).map(NodeId).collect();
            let workload = HostWorkload::new(&scenario, &nodes, ClockMode::Fast, Slot(first_slot)).unwrap();
            workload.estimate_usage(&scenario).get_amount(Limit::DiskBytes)
        };
        for (slots, first_slot, expected_megabytes) in [("1-60", 0, 9.0), ("1-60", 61, 0.0), ("241-300", 241, 9.0)] {
            let trace_bytes =
                estimate_bytes(&format!("trace.slots = \"{slots}\""), first_slot) - estimate_bytes("", first_slot);
            assert_eq!((trace_bytes / 1e6).round(), expected_megabytes, "slots {slots} from slot {first_slot}");
        }
    }

    #[test]
    fn threads_that_the_user_already_has_count_toward_the_limit() {
        assert!(subtract_user_threads(1 << 40).unwrap() < 1 << 40);
    }

    #[test]
    fn message_has_enough_decimals_to_show_the_shortfall() {
        for (limit, needed, available, expected) in [
            (Limit::Cores, 0.124, 0.1, "cores: needs 0.12, has 0.10;"),
            (Limit::Cores, 41.26, 32.0, "cores: needs 41.3, has 32.0;"),
            (Limit::MemoryBytes, 2.003e9, 2e9, "memory: needs 2.003 GB, has 2.000 GB;"),
            (Limit::Threads, 101.0, 100.0, "threads: needs 101, has 100;"),
        ] {
            let message =
                Requirement { limit, needed, available, cgroup_path: None, fitting_options: Vec::new() }.to_string();
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
