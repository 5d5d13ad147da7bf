//! The protocol clock of the live engine: it waits for the slowest node, so that a run has the model's timings on any host.
//!
//! The processes of a host share one [`ClockTable`], which holds only timestamps and counts. Each node publishes, as a
//! [`Participant`], the earliest timestamp that it has not finished. The [`Keeper`] takes their minimum, the
//! *watermark*, and lets nodes handle inputs up to the *horizon*, which is at most one window later. A deadline waits
//! for the *gate*: the time up to which no node can still send it a message. On several hosts an [`Exchange`] wraps
//! each keeper. `docs/clock.md` is the manual.

mod exchange;
mod keeper;
mod participant;
mod remote_messages;
mod table;

pub use exchange::{ClockReport, Exchange};
pub use keeper::{HOLD_TIMEOUT, Keeper, KeeperSettings};
pub use participant::{Participant, Wait};
pub use table::ClockTable;

use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use slotsim_types::{Nanos, SECOND};

/// How protocol time relates to the wall clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum ClockMode {
    /// Waits for a slow host, and makes up the time later; never ahead of the wall clock
    #[default]
    Paced,
    /// Waits for a slow host, and skips idle time
    Fast,
    /// The system clock: a slow host delays the nodes
    Wall,
}

impl std::fmt::Display for ClockMode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Returns `CLOCK_MONOTONIC`, which the processes of a host have in common and which no step of the system clock affects.
pub fn get_monotonic_time() -> Nanos {
    let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has a monotonic clock");
    time.tv_sec() * SECOND + time.tv_nsec()
}
