//! A host's view of its links to the other hosts.
//!
//! A sealed host exchanges nothing with the processes outside its seal. To those it stays silent after the network has
//! healed, so they probe it with messages of the supervisor, which no seal stops.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::detector::SILENCE_TICKS;
use crate::generation::Address;
use crate::message::Body;
use crate::replica::Replica;
use crate::settings::{HostIndex, ProcessId};

#[derive(Default)]
pub(crate) struct Links {
    /// Those of the latest seal.
    members: Arc<BTreeMap<HostIndex, ProcessId>>,
    pub silent_peers: BTreeSet<HostIndex>,
    /// The tick of each peer's latest [`Body::RefuseLink`].
    refusal_ticks: BTreeMap<HostIndex, u64>,
}

impl Links {
    pub fn set_members(&mut self, members: Arc<BTreeMap<HostIndex, ProcessId>>) {
        self.members = members;
        self.refusal_ticks.clear();
    }

    pub fn send_probes(&self, replica: &mut Replica) {
        for (&host, &recipient) in self.members.iter().filter(|(host, _)| self.silent_peers.contains(host)) {
            replica.send_message(Address::Host(host), Body::ProbeLink { sender: replica.process, recipient });
        }
    }

    pub fn answer_probe(&self, replica: &mut Replica, from: Address, sender: ProcessId, recipient: ProcessId) {
        if recipient != replica.process || !self.members.values().any(|&process| process == sender) {
            replica.send_message(from, Body::RefuseLink);
        }
    }

    pub fn record_refusal(&mut self, from: Address, tick: u64) {
        self.refusal_ticks.extend(from.get_host().map(|host| (host, tick)));
    }

    pub fn list_refusing_peers(&self, tick: u64) -> BTreeSet<HostIndex> {
        self.refusal_ticks
            .iter()
            .filter(|&(_, refused_at)| tick - refused_at < SILENCE_TICKS)
            .map(|(&host, _)| host)
            .collect()
    }
}
