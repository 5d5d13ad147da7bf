//! The wire format, which datagrams and streams share.
//!
//! A frame is a MAC, a [`Header`], the Borsh encoding of the message without its fragment's data, that data, and the
//! padding of a proof. The MAC is keyed BLAKE3 of the recipient, the header and the encoding. It omits the fragment's
//! data, which the recipient verifies against the commitment (P1), so that those bytes are hashed once.

use crate::TransportKey;
use crate::encoding::{ProofPadding, get_fragment_data};
use crate::wall::network::{Envelope, Stamp};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use slotsim_types::{Config, Message, Nanos, NodeId, ProtocolTime, SECOND};
use std::{mem, ops::Range};

const MAC_BYTES: usize = 16;

/// The bytes of the MAC and the header.
pub const PREFIX_BYTES: usize = MAC_BYTES + 32;

/// The largest frame, besides the padding of a proof. It holds a snapshot or a sync response.
const MIN_FRAME_LIMIT: usize = 8 << 20;

/// A handshake whose time differs by more than this from the recipient's is refused, which limits replays.
const MAX_HANDSHAKE_AGE: Nanos = 60 * SECOND;

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Header {
    from: NodeId,
    message_length: u32,
    data_length: u32,
    padding_length: u32,
    stamp: Stamp,
}

/// An encoded frame. The fragment's data and the padding are shared, not copied.
pub struct WireFrame(pub [Bytes; 3]);

impl WireFrame {
    pub fn get_length(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

/// Encodes the frames that one node sends and decodes those that it receives.
pub struct Codec {
    node: NodeId,
    node_count: usize,
    key: [u8; 32],
    proof_padding: ProofPadding,
    max_frame_bytes: usize,
}

impl Codec {
    pub fn new(config: &Config, node: NodeId, key: TransportKey) -> Codec {
        let proof_padding = ProofPadding::new(config);
        Codec {
            node,
            node_count: config.get_node_count(),
            key: blake3::derive_key("slotsim frame format 1", &[key.0, config.chain_id.0].concat()),
            max_frame_bytes: MIN_FRAME_LIMIT.max(2 * config.max_payload_bytes as usize)
                + proof_padding.get_max_length(),
            proof_padding,
        }
    }

    pub fn get_max_frame_bytes(&self) -> usize {
        self.max_frame_bytes
    }

    pub fn encode_frame(&self, to: NodeId, stamp: Stamp, mut message: Message) -> WireFrame {
        let data = get_fragment_data(&mut message).map(mem::take).unwrap_or_default().0;
        let padding = self.proof_padding.find_padding(&message).unwrap_or_default();
        let mut bytes = Vec::with_capacity(256);
        bytes.resize(PREFIX_BYTES, 0);
        message.serialize(&mut bytes).expect("writing to a Vec cannot fail");
        let header = Header {
            from: self.node,
            message_length: (bytes.len() - PREFIX_BYTES) as u32,
            data_length: data.len() as u32,
            padding_length: padding.len() as u32,
            stamp,
        };
        WireFrame([self.seal_prefix(to, header, bytes), data, padding])
    }

    /// Returns the frame that opens a stream: it has no body, and the true time `now` in place of the arrival.
    pub fn encode_handshake(&self, to: NodeId, now: ProtocolTime) -> WireFrame {
        let header = Header { from: self.node, stamp: Stamp { arrival: now, ..Stamp::default() }, ..Header::default() };
        WireFrame([self.seal_prefix(to, header, vec![0; PREFIX_BYTES]), Bytes::new(), Bytes::new()])
    }

    pub fn verify_handshake(&self, prefix: &[u8; PREFIX_BYTES], now: ProtocolTime) -> bool {
        let header = decode_header(prefix);
        self.get_body_length(prefix) == Some(0)
            && header.stamp.arrival.abs_diff(now) <= MAX_HANDSHAKE_AGE as u64
            && self.verify_mac(prefix, &[])
    }

    /// Returns the number of bytes that follow `prefix`, unless the frame is too long.
    pub fn get_body_length(&self, prefix: &[u8; PREFIX_BYTES]) -> Option<usize> {
        let header = decode_header(prefix);
        let length = header.message_length as usize + header.data_length as usize + header.padding_length as usize;
        (PREFIX_BYTES + length <= self.max_frame_bytes).then_some(length)
    }

    /// Decodes a frame, or returns `None` if it is malformed, unauthenticated or for another node. `extract_data`
    /// returns the given range of `body`.
    pub fn decode_frame(
        &self,
        prefix: &[u8; PREFIX_BYTES],
        body: &[u8],
        extract_data: impl FnOnce(Range<usize>) -> Bytes,
    ) -> Option<Envelope> {
        let header = decode_header(prefix);
        if self.get_body_length(prefix)? != body.len() || header.from.as_usize() >= self.node_count {
            return None;
        }
        let encoding = &body[..header.message_length as usize];
        if !self.verify_mac(prefix, encoding) {
            return None;
        }
        let mut message = Message::try_from_slice(encoding).ok()?;
        if let Some(data) = get_fragment_data(&mut message) {
            // The data shares the buffer of the frame, so a fragment that the node keeps would keep any excess too.
            if !data.0.is_empty() || header.padding_length > 0 {
                return None;
            }
            data.0 = extract_data(encoding.len()..encoding.len() + header.data_length as usize);
        }
        Some(Envelope { from: header.from, stamp: header.stamp, message })
    }

    pub fn decode_datagram(&self, datagram: &[u8]) -> Option<Envelope> {
        let (prefix, body) = datagram.split_first_chunk()?;
        self.decode_frame(prefix, body, |range| Bytes::copy_from_slice(&body[range]))
    }

    /// Returns an authenticated frame whose message has any `encoding`, valid or not.
    #[cfg(test)]
    pub fn encode_raw_frame(&self, to: NodeId, encoding: &[u8]) -> Bytes {
        let header = Header { from: self.node, message_length: encoding.len() as u32, ..Header::default() };
        self.seal_prefix(to, header, [&[0; PREFIX_BYTES], encoding].concat())
    }

    /// Fills in the first [`PREFIX_BYTES`] of `bytes`, which the encoding of the message follows.
    fn seal_prefix(&self, to: NodeId, header: Header, mut bytes: Vec<u8>) -> Bytes {
        header.serialize(&mut &mut bytes[MAC_BYTES..PREFIX_BYTES]).expect("the prefix has space for a header");
        let mac = self.compute_mac(to, &bytes[MAC_BYTES..PREFIX_BYTES], &bytes[PREFIX_BYTES..]);
        bytes[..MAC_BYTES].copy_from_slice(&mac.to_le_bytes());
        bytes.into()
    }

    fn verify_mac(&self, prefix: &[u8; PREFIX_BYTES], encoding: &[u8]) -> bool {
        let (mac, header) = prefix.split_first_chunk().expect("the prefix starts with a MAC");
        // Comparing integers takes constant time.
        u128::from_le_bytes(*mac) == self.compute_mac(self.node, header, encoding)
    }

    fn compute_mac(&self, to: NodeId, header: &[u8], encoding: &[u8]) -> u128 {
        let hash =
            blake3::Hasher::new_keyed(&self.key).update(&to.0.to_le_bytes()).update(header).update(encoding).finalize();
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer than a MAC"))
    }
}

fn decode_header(prefix: &[u8; PREFIX_BYTES]) -> Header {
    Header::try_from_slice(&prefix[MAC_BYTES..]).expect("a header consists of integers and fills the prefix")
}
