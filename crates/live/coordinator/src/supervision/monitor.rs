//! What the monitors of the two kinds of clock have in common.

use slotsim_control::host_state::HostState;
use slotsim_control::plan::Plan;
use slotsim_results::Measurement;
use slotsim_types::ProtocolTime;

use crate::hosts::Hosts;
use crate::options::Notification;

pub enum Reaction {
    Notify(Notification),
    Record(ProtocolTime, Measurement),
    /// The run must stop for this cause.
    Stop(String),
}

pub trait Monitor {
    /// Is called several times a second with the hosts' latest `states`.
    fn watch_hosts(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &Plan) -> Vec<Reaction>;
}
