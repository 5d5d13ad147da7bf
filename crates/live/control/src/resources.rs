//! Measures what a host's processes consume, and appends the samples to `resources.csv`.

use std::fs::OpenOptions;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use slotsim_files::{RetryingWriter, retry_while_full};

pub const FILE_NAME: &str = "resources.csv";

/// Cumulative user and kernel CPU time, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CpuTime {
    /// All node processes, terminated ones included.
    pub node_seconds: f64,
    /// The host agent, and the coordinator if it runs on this host.
    pub supervisor_seconds: f64,
    /// Every core's non-idle time. It includes interrupts, kernel threads and unrelated processes.
    pub host_busy_seconds: f64,
}

impl CpuTime {
    /// Reads the counters. `node_pids` are the children of this process that it has not reaped.
    pub fn measure(node_pids: impl Iterator<Item = Pid>, coordinator_pid: Option<Pid>) -> Result<CpuTime> {
        let reaped = getrusage(UsageWho::RUSAGE_CHILDREN)?;
        let reaped_seconds = (reaped.user_time() + reaped.system_time()).num_microseconds() as f64 / 1e6;
        let host = KernelStats::current()?.total;
        let busy_ticks = host.user + host.nice + host.system + host.irq.unwrap_or(0) + host.softirq.unwrap_or(0);
        Ok(CpuTime {
            node_seconds: reaped_seconds + node_pids.map(get_cpu_seconds).sum::<f64>(),
            supervisor_seconds: coordinator_pid.into_iter().chain([Pid::this()]).map(get_cpu_seconds).sum(),
            host_busy_seconds: busy_ticks as f64 / procfs::ticks_per_second() as f64,
        })
    }

    /// Returns `self + factor * other`.
    pub fn add_scaled(self, other: CpuTime, factor: f64) -> CpuTime {
        CpuTime {
            node_seconds: self.node_seconds + factor * other.node_seconds,
            supervisor_seconds: self.supervisor_seconds + factor * other.supervisor_seconds,
            host_busy_seconds: self.host_busy_seconds + factor * other.host_busy_seconds,
        }
    }
}

/// Returns the CPU time of all threads of `pid`; 0 if the process no longer exists.
fn get_cpu_seconds(pid: Pid) -> f64 {
    clock_getcpuclockid(pid).and_then(|clock| clock.now()).map_or(0.0, |time| time.num_nanoseconds() as f64 / 1e9)
}

/// What the main thread of a process does. A node's API runs on other threads.
#[derive(Clone, Copy)]
pub struct ThreadActivity {
    pub cpu_time: Duration,
    /// Whether it is in an uninterruptible sleep, which no signal ends.
    pub is_waiting_for_disk: bool,
}

/// Returns `None` if the process no longer exists.
pub fn read_thread_activity(pid: Pid) -> Option<ThreadActivity> {
    let stat = Process::new(pid.as_raw()).ok()?.task_main_thread().ok()?.stat().ok()?;
    let cpu_time = Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32;
    Some(ThreadActivity { cpu_time, is_waiting_for_disk: stat.state == 'D' })
}

/// One of this many validators gets its exact private memory measured.
const PAGE_WALK_INTERVAL: usize = 32;

/// Returns the anonymous memory of `process`. Each page that nodes have inherited from their template is divided among them.
fn read_private_bytes(process: &Process) -> Option<u64> {
    process.smaps_rollup().ok()?.memory_map_rollup.0.first()?.extension.map.get("Pss_Anon").copied()
}

/// One row of `resources.csv`. CPU times are cumulative.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResourceSample {
    pub slot: u64,
    pub process_count: usize,
    pub node_cpu_seconds: f64,
    pub supervisor_cpu_seconds: f64,
    pub host_busy_seconds: f64,
    pub private_memory_bytes: u64,
    pub mean_validator_memory_bytes: u64,
    pub max_validator_memory_bytes: u64,
    pub max_builder_memory_bytes: u64,
    pub descriptor_count: usize,
    pub max_descriptor_count: usize,
    pub thread_count: u64,
    pub disk_bytes: u64,
}

/// A node process to sample.
#[derive(Clone, Copy)]
pub struct SampledProcess {
    pub pid: Pid,
    pub is_validator: bool,
}

impl ResourceSample {
    /// Samples `processes`, skipping those that exit meanwhile, and the files below `directories`.
    pub fn measure(
        slot: u64,
        cpu_time: CpuTime,
        processes: &[SampledProcess],
        directories: impl Iterator<Item = PathBuf>,
    ) -> ResourceSample {
        let mut sample = ResourceSample {
            slot,
            node_cpu_seconds: (cpu_time.node_seconds * 1e3).round() / 1e3,
            supervisor_cpu_seconds: (cpu_time.supervisor_seconds * 1e3).round() / 1e3,
            host_busy_seconds: (cpu_time.host_busy_seconds * 1e3).round() / 1e3,
            disk_bytes: directories.map(measure_disk_bytes).sum(),
            ..ResourceSample::default()
        };
        let (mut validator_count, mut validator_memory_bytes) = (0, 0);
        let mut inherited_bytes = 0;
        for (index, &SampledProcess { pid, is_validator }) in processes.iter().enumerate() {
            let Ok(process) = Process::new(pid.as_raw()) else { continue };
            let (Ok(status), Ok(descriptor_count)) = (process.status(), process.fd_count()) else { continue };
            let resident_bytes = status.rssanon.unwrap_or(0) * 1024;
            // The walk of the page tables takes 0.5 ms, and the validators of a host have inherited nearly the same pages.
            if index.is_multiple_of(PAGE_WALK_INTERVAL) || !is_validator {
                inherited_bytes =
                    read_private_bytes(&process).map_or(inherited_bytes, |it| resident_bytes.saturating_sub(it));
            }
            let memory_bytes = resident_bytes.saturating_sub(inherited_bytes);
            sample.process_count += 1;
            sample.private_memory_bytes += memory_bytes;
            sample.thread_count += status.threads;
            sample.descriptor_count += descriptor_count;
            sample.max_descriptor_count = sample.max_descriptor_count.max(descriptor_count);
            if is_validator {
                validator_count += 1;
                validator_memory_bytes += memory_bytes;
                sample.max_validator_memory_bytes = sample.max_validator_memory_bytes.max(memory_bytes);
            } else {
                sample.max_builder_memory_bytes = sample.max_builder_memory_bytes.max(memory_bytes);
            }
        }
        sample.mean_validator_memory_bytes = validator_memory_bytes / u64::max(validator_count, 1);
        sample
    }

    pub fn append_to(&self, path: &Path) -> Result<()> {
        let file = retry_while_full(|| OpenOptions::new().create(true).append(true).open(path))?;
        let mut writer =
            csv::WriterBuilder::new().has_headers(file.metadata()?.len() == 0).from_writer(RetryingWriter(file));
        writer.serialize(self)?;
        Ok(writer.flush()?)
    }
}

/// Returns the allocated size of the files below `directory`.
pub fn measure_disk_bytes(directory: PathBuf) -> u64 {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum()
}
