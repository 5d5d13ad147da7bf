//! The coordinator's reaction to unplanned failures. `docs/concepts/clock.md` has the table.

mod failover;
mod health;
mod protocol_clock;
mod wall_clock;

use anyhow::Result;
use slotsim_results::Measurement;
use slotsim_types::Nanos;

pub use self::protocol_clock::ProtocolSupervisor;
pub use self::wall_clock::WallSupervisor;
use crate::Notification;
use crate::hosts::Hosts;
use crate::injection::SharedPlan;
use crate::plan::HostState;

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
