//! Lets a node forward broadcast data without writing it back to the switch.
//!
//! Both ends of a node's socket record the packets of each grant. Grants and reports alternate, so the two lists are equal
//! whenever a report refers to one. Each recipient still reads the data from its own socket.

use crate::memory_file::MemoryFile;
use crate::packet::{Body, Packet, Sharing};
use bytes::Bytes;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;

/// A node writes the data of an older body again.
const MAX_BODY_COUNT: usize = 48;
const MAX_DATA_BYTES: usize = 3 << 20;

/// The latest broadcast bodies that a node has received, oldest first.
#[derive(Default)]
pub struct DeliveredBodies {
    bodies: VecDeque<Arc<Body>>,
    data_bytes: usize,
}

impl DeliveredBodies {
    pub fn record_packets(&mut self, packets: &[Packet]) {
        for Packet { body, .. } in packets.iter().filter(|packet| packet.body.sharing == Sharing::Broadcast) {
            self.data_bytes += body.data.len();
            self.bodies.push_back(body.clone());
            while self.bodies.len() > MAX_BODY_COUNT || self.data_bytes > MAX_DATA_BYTES {
                self.data_bytes -= self.bodies.pop_front().map_or(0, |body| body.data.len());
            }
        }
    }

    /// Returns a reference instead of `body` if that has the encoding and the very buffer of a delivered body.
    pub fn replace_with_reference(&self, body: Body) -> Body {
        let is_same = |other: &Arc<Body>| {
            other.data.as_ptr_range() == body.data.as_ptr_range() && other.encoding == body.encoding
        };
        let Some(index) = (body.sharing == Sharing::Broadcast).then(|| self.bodies.iter().rposition(is_same)).flatten()
        else {
            return body;
        };
        let mut reference = Body::new(Vec::new(), Bytes::new(), Sharing::None);
        reference.delivered_index = Some(index as u32);
        reference
    }

    /// Undoes [`DeliveredBodies::replace_with_reference`].
    pub(crate) fn resolve_references(&self, packets: &mut [Packet]) -> io::Result<()> {
        for Packet { body, .. } in packets {
            if let Some(index) = body.delivered_index {
                *body = self.bodies.get(index as usize).ok_or(ErrorKind::InvalidData)?.clone();
                body.file.get_or_init(|| MemoryFile::create(&body.data).map(Arc::new));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::Route;
    use slotsim_types::NodeId;

    fn create_packet(body: Body) -> Packet {
        Packet { route: Route { from: NodeId(0), to: NodeId(1), arrival: 0, order: 0 }, body: Arc::new(body) }
    }

    #[test]
    fn only_an_unchanged_recent_body_becomes_a_reference_and_every_body_arrives_as_sent() {
        let create_body = |value| Body::new(vec![value], vec![value; MAX_DATA_BYTES / 2].into(), Sharing::Broadcast);
        let ([mut node, mut switch], received) = (<[DeliveredBodies; 2]>::default(), [0, 1, 2].map(create_body));
        node.record_packets(&received.clone().map(create_packet));
        switch.record_packets(&[0, 1, 2].map(create_body).map(create_packet));
        let other_encoding = Body::new(vec![9], received[2].data.clone(), Sharing::Broadcast);
        let other_data = Body::new(vec![2], create_body(9).data, Sharing::Broadcast);
        let bodies = received.into_iter().chain([other_encoding, other_data]);
        for (body, is_reference_expected) in bodies.zip([false, true, true, false, false]) {
            let mut packets = [create_packet(node.replace_with_reference(body.clone()))];
            assert_eq!(packets[0].body.data.is_empty(), is_reference_expected);
            switch.resolve_references(&mut packets).unwrap();
            assert!(packets[0].body.encoding == body.encoding && packets[0].body.data == body.data);
        }
    }
}
