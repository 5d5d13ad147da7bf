//! The link model between the nodes of a cluster.

use slotsim_link::{Downlink, FairQueue, NetworkConditions, Topology, Uplink};
use slotsim_types::{Config, Message, NodeId, ProtocolTime};

pub(crate) struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

pub(crate) enum LinkEvent {
    /// The message reaches its recipient's downlink.
    Arrival(Envelope),
    /// The message has passed that downlink.
    Delivery(Envelope),
    /// The fair downlink of this node is free for its next message.
    DownlinkFree(NodeId),
}

type LinkEvents = Vec<(ProtocolTime, LinkEvent)>;

pub struct Links {
    pub topology: Topology,
    pub conditions: NetworkConditions,
    uplinks: Vec<Uplink>,
    downlinks: Vec<Downlink>,
    fair_queues: Vec<FairQueue<Envelope>>,
}

impl Links {
    pub fn new(topology: Topology) -> Links {
        let nodes = (0..topology.get_placements().len() as u32).map(NodeId);
        Links {
            topology,
            conditions: NetworkConditions::default(),
            uplinks: nodes.clone().map(Uplink::new).collect(),
            downlinks: nodes.clone().map(Downlink::new).collect(),
            fair_queues: nodes.map(|_| FairQueue::default()).collect(),
        }
    }

    pub(crate) fn pass_uplink(&mut self, config: &Config, now: ProtocolTime, envelope: Envelope) -> LinkEvents {
        let (wire_size, priority) = (envelope.message.get_wire_size(config), envelope.message.get_priority(config));
        let uplink = &mut self.uplinks[envelope.from.as_usize()];
        let arrival = uplink.send_message(&self.topology, &self.conditions, now, envelope.to, wire_size, priority);
        Vec::from_iter(arrival.map(|time| (time, LinkEvent::Arrival(envelope))))
    }

    pub(crate) fn pass_downlink(&mut self, config: &Config, now: ProtocolTime, envelope: Envelope) -> LinkEvents {
        let Envelope { from, to, ref message } = envelope;
        let (wire_size, priority) = (message.get_wire_size(config), message.get_priority(config));
        if self.topology.has_fair_downlinks() {
            let result = self.fair_queues[to.as_usize()].push_message(&self.topology, (from, to), wire_size, envelope);
            if result.is_ok() { self.pop_fair_queue(now, to) } else { Vec::new() }
        } else {
            let delivery = self.downlinks[to.as_usize()].receive_message(&self.topology, now, wire_size, priority);
            Vec::from_iter(delivery.map(|time| (time, LinkEvent::Delivery(envelope))))
        }
    }

    pub(crate) fn pop_fair_queue(&mut self, now: ProtocolTime, node: NodeId) -> LinkEvents {
        let Some((time, envelope)) = self.fair_queues[node.as_usize()].pop_message(now) else { return Vec::new() };
        vec![(time, LinkEvent::Delivery(envelope)), (time, LinkEvent::DownlinkFree(node))]
    }
}
