//! Responses to the repair of other nodes.

use crate::assembly::Assembly;
use slotsim_state::Saveable;
use slotsim_types::{Context, GossipMessage, Message, Nanos, NodeId, NodeTime, PayloadId, StripeMask};

/// The most peers that a node serves for one payload.
const MAX_CLIENT_COUNT: usize = 128;

/// The most copies of a payload that a node serves to one peer. More than one allows for lost chunks.
const MAX_COPIES_PER_CLIENT: u32 = 2;

/// Chunks that a peer may request beyond `MAX_COPIES_PER_CLIENT`, so that a small payload survives repeated loss.
const EXTRA_CHUNKS_PER_CLIENT: u32 = 4;

/// After its slot a payload gets one part in this many of an uplink, and the next payload the rest.
const LATE_UPLINK_DIVISOR: Nanos = 4;

#[derive(Saveable)]
pub(super) struct Serving {
    payload: PayloadId,
    clients: Vec<Client>,
    /// When the chunks served so far will have used up their share of the uplink.
    busy_until: NodeTime,
}

#[derive(Saveable)]
struct Client {
    node: NodeId,
    /// The stripes that it queried and that have not been offered since.
    awaited_stripes: StripeMask,
    served_chunk_count: u32,
}

impl Serving {
    pub fn new(payload: PayloadId) -> Box<Serving> {
        Box::new(Serving { payload, clients: Vec::new(), busy_until: NodeTime::MIN })
    }

    /// Offers the `queried` stripes that are `complete`, and remembers the others for [`Self::send_offers`].
    pub fn handle_query(&mut self, context: &mut Context, from: NodeId, queried: StripeMask, complete: StripeMask) {
        if let Some(client) = self.get_client(from) {
            client.awaited_stripes = queried;
            self.send_offers(context, complete);
        }
    }

    /// Offers `complete` stripes to the peers that await them.
    pub fn send_offers(&mut self, context: &mut Context, complete: StripeMask) {
        for client in &mut self.clients {
            let stripes = client.awaited_stripes & complete;
            if stripes != 0 {
                client.awaited_stripes &= !stripes;
                context.send(client.node, Message::Gossip(GossipMessage::Offer { payload: self.payload, stripes }));
            }
        }
    }

    /// Ignores a request whose chunks would queue in front of the next slot's. Its sender times out and asks again.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        assembly: &Assembly,
        from: NodeId,
        chunk_indices: impl Iterator<Item = u32>,
    ) {
        let (config, payload) = (context.config, self.payload);
        let slot_end = config.get_slot_start(payload.slot + 1);
        let mut busy_until = self.busy_until.max(context.now);
        if busy_until > slot_end.max(context.now + config.timing.relay_timeout) {
            return;
        }
        let Some(client) = self.get_client(from) else { return };
        let chunk_limit = MAX_COPIES_PER_CLIENT * assembly.chunk_count + EXTRA_CHUNKS_PER_CLIENT;
        let remaining_count = chunk_limit - client.served_chunk_count;
        for index in chunk_indices.filter(|&index| assembly.has_chunk(index)).take(remaining_count as usize) {
            client.served_chunk_count += 1;
            assembly.send_chunk(context, from, index);
            let upload_time =
                config.get_upload_time(context.node, config.get_chunk_length(payload.length, index) as usize);
            busy_until += if busy_until < slot_end { upload_time } else { LATE_UPLINK_DIVISOR * upload_time };
        }
        self.busy_until = busy_until;
    }

    /// Returns the record of `node`, creating it unless there are `MAX_CLIENT_COUNT` already.
    fn get_client(&mut self, node: NodeId) -> Option<&mut Client> {
        let index = self.clients.iter().position(|client| client.node == node).unwrap_or(self.clients.len());
        if index == self.clients.len() && index < MAX_CLIENT_COUNT {
            self.clients.push(Client { node, awaited_stripes: 0, served_chunk_count: 0 });
        }
        self.clients.get_mut(index)
    }
}
