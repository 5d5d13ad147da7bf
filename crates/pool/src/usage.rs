//! Measures how a machine and a process tree spend their time.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use nix::sched::sched_getaffinity;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;
use procfs::{CurrentSI, KernelStats};

/// The time of the cores that a worker may use, whichever program had them.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct MachineTimes {
    pub user_ms: u64,
    pub kernel_ms: u64,
    pub idle_ms: u64,
    /// Idle while a process waited for a disk.
    pub io_wait_ms: u64,
    /// Taken by the hypervisor.
    pub steal_ms: u64,
}

impl MachineTimes {
    /// Returns the totals since the machine's start.
    pub(crate) fn read_totals() -> Result<MachineTimes> {
        let (cores, mut times) = (sched_getaffinity(Pid::from_raw(0))?, MachineTimes::default());
        for (_, core) in (0..).zip(KernelStats::current()?.cpu_time).filter(|(it, _)| cores.is_set(*it) == Ok(true)) {
            times.user_ms += core.user_ms() + core.nice_ms();
            times.kernel_ms += core.system_ms() + core.irq_ms().unwrap_or(0) + core.softirq_ms().unwrap_or(0);
            times.idle_ms += core.idle_ms();
            times.io_wait_ms += core.iowait_ms().unwrap_or(0);
            times.steal_ms += core.steal_ms().unwrap_or(0);
        }
        Ok(times)
    }

    pub(crate) fn subtract(self, earlier: MachineTimes) -> MachineTimes {
        MachineTimes {
            user_ms: self.user_ms.saturating_sub(earlier.user_ms),
            kernel_ms: self.kernel_ms.saturating_sub(earlier.kernel_ms),
            idle_ms: self.idle_ms.saturating_sub(earlier.idle_ms),
            io_wait_ms: self.io_wait_ms.saturating_sub(earlier.io_wait_ms),
            steal_ms: self.steal_ms.saturating_sub(earlier.steal_ms),
        }
    }

    pub fn get_total_ms(&self) -> u64 {
        self.user_ms + self.kernel_ms + self.idle_ms + self.io_wait_ms + self.steal_ms
    }
}

/// The CPU time of a process and of the descendants that it has reaped.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ProcessTimes {
    pub user_ms: u64,
    pub kernel_ms: u64,
}

impl ProcessTimes {
    pub fn read_own() -> Result<ProcessTimes> {
        let (own, children) = (getrusage(UsageWho::RUSAGE_SELF)?, getrusage(UsageWho::RUSAGE_CHILDREN)?);
        Ok(ProcessTimes {
            user_ms: (own.user_time() + children.user_time()).num_milliseconds() as u64,
            kernel_ms: (own.system_time() + children.system_time()).num_milliseconds() as u64,
        })
    }
}
