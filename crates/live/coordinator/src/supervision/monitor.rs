//! What the monitors of the two kinds of clock have in common.

use std::time::Instant;

use slotsim_control::host_state::HostState;
use slotsim_control::plan::Plan;
use slotsim_results::Measurement;
use slotsim_types::ProtocolTime;

use crate::hosts::Hosts;
use crate::options::Notification;

pub enum Reaction {
    /// The clock has stood since then, and no restart has happened meanwhile.
    Stall(Instant),
    Notify(Notification),
    Record(ProtocolTime, Measurement),
    /// The run must stop for this cause.
    Stop(String),
}

pub trait Monitor {
    /// Is called several times a second with the hosts' latest `states`.
    fn watch_hosts(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &Plan) -> Vec<Reaction>;
}
