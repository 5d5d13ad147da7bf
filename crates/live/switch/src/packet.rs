//! What a node and its switch tell each other.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use slotsim_clock::{Grant, Scheduler};
use slotsim_mapping::MappedData;
use slotsim_state::Saveable;
use slotsim_types::{Digest, NodeId, ProtocolTime, Slot};
use std::sync::{Arc, OnceLock};

const MIN_SHARED_VALUE_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Route {
    pub from: NodeId,
    pub to: NodeId,
    /// The modelled arrival at the recipient's downlink.
    pub arrival: ProtocolTime,
    /// Orders the simultaneous inputs of the recipient.
    pub order: u64,
}

/// How the data of a message reaches other hosts. Within a host, shared data is stored once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum Sharing {
    /// With each message.
    None,
    /// Many nodes send the same data, so it enters a host once, when one of its nodes needs it.
    OnDemand,
    /// Nearly every node will get the same data, so it goes to every host at once.
    Broadcast,
}

/// An encoded message, which its copies to several recipients share.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Body {
    pub encoding: Vec<u8>,
    /// The bulk of the message, which is never copied in user space.
    #[borsh(skip)]
    pub data: Bytes,
    pub(crate) sharing: Sharing,
    /// Between hosts: the hash of shared data, which is left out if the recipient is likely to have it.
    pub(crate) reference: Option<Digest>,
    #[borsh(skip)]
    #[saveable(cache)]
    pub(crate) digest: OnceLock<Digest>,
    /// In the switch: the data in the host's mapping, once it has been delivered.
    #[borsh(skip)]
    #[saveable(cache)]
    pub(crate) mapped_data: OnceLock<Option<Arc<MappedData>>>,
}

impl Body {
    pub fn new(encoding: Vec<u8>, data: Bytes, sharing: Sharing) -> Body {
        Body {
            sharing: if data.is_empty() { Sharing::None } else { sharing },
            encoding,
            data,
            reference: None,
            digest: OnceLock::new(),
            mapped_data: OnceLock::new(),
        }
    }

    /// Returns the hash of the data, if that is shared.
    pub(crate) fn get_digest(&self) -> Option<Digest> {
        let compute_digest = || self.reference.unwrap_or_else(|| Digest(blake3::hash(&self.data).into()));
        (self.sharing != Sharing::None).then(|| *self.digest.get_or_init(compute_digest))
    }
}

/// One message to one node.
#[derive(Clone, Debug, Saveable)]
pub struct Packet {
    pub route: Route,
    pub body: Arc<Body>,
}

impl Packet {
    /// Returns packets whose only purpose is to carry `values` in the frame of a request or a response.
    pub fn wrap_values(values: Vec<Bytes>) -> Vec<Packet> {
        let route = Route { from: NodeId(0), to: NodeId(0), arrival: ProtocolTime::ZERO, order: 0 };
        let wrap_value = |value: Bytes| {
            // The parts of a checkpoint hold the same chunks and states.
            let sharing = if value.len() >= MIN_SHARED_VALUE_BYTES { Sharing::OnDemand } else { Sharing::None };
            Packet { route, body: Arc::new(Body::new(Vec::new(), value, sharing)) }
        };
        values.into_iter().map(wrap_value).collect()
    }

    /// Reverses [`Packet::wrap_values`].
    pub fn unwrap_values(packets: Vec<Packet>) -> Vec<Bytes> {
        packets.iter().map(|packet| packet.body.data.clone()).collect()
    }

    pub(crate) fn queue_in(self, scheduler: &mut Scheduler<Packet>) {
        scheduler.queue_message(self.route.to, self.route.arrival, self);
    }
}

/// The header of a frame to a node.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ToNode {
    /// The path of the host's shared mapping. It precedes every other frame.
    Mapping(String),
    /// A command of the host agent.
    Command(Vec<u8>),
    /// The frame holds the messages that arrive up to the grant's horizon.
    Grant(Grant),
    /// The frame holds the values of a request of the host agent.
    Request,
}

/// The header of a frame from a node.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum FromNode {
    /// Ends a grant. The frame holds the messages that the node sent.
    Report(NodeReport),
    /// The node is alive, and waits for its disk or its prover.
    Blocked,
    /// The frame holds the values that answer the oldest open request.
    Response,
    /// The offsets in the mapping of the deliveries whose data the node has dropped.
    Release(Vec<u32>),
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    /// The earliest input that the node has not handled.
    pub next_time: ProtocolTime,
    /// The latest input that it has handled.
    pub last_time: ProtocolTime,
    /// That of the state which it has given its API.
    pub saved_slot: Slot,
    /// A `disk-full` fault has stopped the node, which has logged that and exits.
    pub has_failed_write: bool,
    /// That of [`slotsim_types::Status`].
    pub is_caught_up: bool,
    /// The node is ready, or waits only for the rebuild of its store, which has a marker of its own.
    pub is_repaired: bool,
}
