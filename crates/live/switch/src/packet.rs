//! What a node and its switch tell each other.

use crate::memory_file::MemoryFile;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use slotsim_clock::{Grant, Scheduler};
use slotsim_types::{Digest, Nanos, NodeId};
use std::sync::{Arc, OnceLock};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route {
    pub from: NodeId,
    pub to: NodeId,
    /// The modelled arrival at the recipient's downlink.
    pub arrival: Nanos,
    /// Orders the simultaneous inputs of the recipient.
    pub order: u64,
}

/// How the data of a message reaches other hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sharing {
    /// With each message.
    None,
    /// Many nodes send the same data, so it enters a host once, when one of its nodes needs it.
    OnDemand,
    /// Nearly every node will get the same data, so it goes to every host at once.
    Broadcast,
}

/// An encoded message, which its copies to several recipients share.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Body {
    pub encoding: Vec<u8>,
    /// The bulk of the message, which is never copied in user space.
    #[borsh(skip)]
    pub data: Bytes,
    pub(crate) sharing: Sharing,
    /// Between hosts: the hash of shared data, which is left out if the recipient is likely to have it.
    pub(crate) reference: Option<Digest>,
    /// From a node: the index among its [`crate::DeliveredBodies`] of the body for which this empty one stands.
    pub(crate) delivered_index: Option<u32>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
    /// In the switch: a copy of the data, once a node has forwarded it.
    #[borsh(skip)]
    pub(crate) file: OnceLock<Option<Arc<MemoryFile>>>,
}

impl Body {
    pub fn new(encoding: Vec<u8>, data: Bytes, sharing: Sharing) -> Body {
        Body {
            sharing: if data.is_empty() { Sharing::None } else { sharing },
            encoding,
            data,
            reference: None,
            delivered_index: None,
            digest: OnceLock::new(),
            file: OnceLock::new(),
        }
    }

    /// Returns the hash of the data, if that is shared.
    pub(crate) fn get_digest(&self) -> Option<Digest> {
        (self.sharing != Sharing::None).then(|| *self.digest.get_or_init(|| Digest(blake3::hash(&self.data).into())))
    }
}

/// One message to one node.
#[derive(Clone, Debug)]
pub struct Packet {
    pub route: Route,
    pub body: Arc<Body>,
}

impl Packet {
    pub(crate) fn queue_in(self, scheduler: &mut Scheduler<Packet>) {
        scheduler.queue_message(self.route.to, self.route.arrival, self);
    }
}

/// The header of a frame to a node.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ToNode {
    /// A command of the host agent.
    Command(Vec<u8>),
    /// The frame holds the messages that arrive up to the grant's horizon.
    Grant(Grant),
}

/// The header of a frame from a node.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum FromNode {
    /// Ends a grant. The frame holds the messages that the node sent.
    Report(NodeReport),
    /// The node is alive, and waits for its disk or its prover.
    Blocked,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    /// The earliest input that the node has not handled.
    pub next_time: Nanos,
    /// A `disk-full` fault has stopped the node, which has logged that and exits.
    pub has_failed_write: bool,
    /// These two are those of [`slotsim_types::Status`].
    pub is_caught_up: bool,
    pub is_ready: bool,
}
