//! The coordinator's reaction to unplanned failures. `docs/concepts/clock.md` has the table.

mod disk_probe;
mod exit_timer;
mod failover_check;

mod health;
mod protocol_clock;
mod rejoin_check;
mod shard_audit;
mod wall_clock;

use anyhow::Result;
use slotsim_control::plan::HostState;
use slotsim_results::Measurement;
use slotsim_types::Nanos;

pub use self::disk_probe::DiskProbe;
pub use self::exit_timer::{ExitTimer, run_with_timeout};
pub use self::protocol_clock::ProtocolSupervisor;
pub use self::rejoin_check::RejoinCheck;
pub use self::shard_audit::AuditedStores;
pub use self::wall_clock::WallMonitor;
use crate::Notification;
use crate::hosts::Hosts;
use crate::injection::SharedPlan;

pub enum Reaction {
    Notify(Notification),
    Record(Nanos, Measurement),
    /// The run must stop for this cause.
    Stop(String),
}

pub trait Supervisor {
    /// Is called several times a second with the hosts' latest `states`.
    fn supervise_hosts(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &SharedPlan) -> Result<Vec<Reaction>>;
}
