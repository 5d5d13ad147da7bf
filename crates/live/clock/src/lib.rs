//! The protocol clock of the live engine: it waits for the slowest node, so that a run has the model's timings on any host.
//!
//! A host's [`Scheduler`] knows the earliest unfinished input of each of its nodes, and the messages that wait for them.
//! The [`Minima`] of all hosts, which [`Rounds`] combines, give the clock's next position. A node whose input is due then
//! gets a [`Grant`] to run. Other processes read the clock, and limit it, through the [`ClockTable`]. Only the tables
//! involve I/O. On the guided [`Schedule`] a node also runs ahead of the clock, as far as it has every message that a
//! virtual run has predicted. `docs/concepts/clock.md` is the manual.

mod entry;
mod flush_records;
mod guide;
mod inbox;
mod minimum_tree;
mod rounds;
mod scheduler;
mod table;
mod window;

pub use flush_records::FlushRecordTable;
pub use guide::Mismatch;
pub use rounds::{RoundMessage, RoundResult, Rounds};
pub use scheduler::{Grant, Scheduler};
pub use table::ClockTable;
pub use window::{Minima, Window};

use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use slotsim_types::{BootTime, MonotonicTime, SECOND};

/// How protocol time relates to the wall clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum ClockMode {
    /// Waits for a slow host, and makes up the time later; never ahead of the wall clock
    #[default]
    Paced,
    /// Waits for a slow host, and skips idle time
    Fast,
    /// Real time from a monotonic clock, which never waits: a slow host delays the nodes
    Wall,
}

impl std::fmt::Display for ClockMode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// How the protocol clock finds the nodes that may run. It changes no result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Schedule {
    /// A virtual run goes ahead, and says which messages each node must wait for
    #[default]
    Guided,
    /// Nodes advance together, by the least latency of a message
    Conservative,
}

/// Returns `CLOCK_MONOTONIC`, which the processes of a host have in common and which no step of the system clock affects.
pub fn get_monotonic_time() -> MonotonicTime {
    let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has a monotonic clock");
    MonotonicTime::from_nanos(time.tv_sec() * SECOND + time.tv_nsec())
}

/// Returns `CLOCK_BOOTTIME`, which is like [`get_monotonic_time`] but also counts a suspension of the machine.
pub fn get_boot_time() -> BootTime {
    let time = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has CLOCK_BOOTTIME");
    BootTime::from_nanos(time.tv_sec() * SECOND + time.tv_nsec())
}
