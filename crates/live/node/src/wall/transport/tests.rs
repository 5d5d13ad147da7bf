//! The wire format against corrupt input, and transports on loopback against slow, dead and foreign peers.

use super::frame::{PREFIX_BYTES, WireFrame};
use super::stream::{MAX_CONNECTION_COUNT, MAX_UNAUTHENTICATED_COUNT, STALL_TIMEOUT};
use super::*;
use crate::wall::network::Stamp;
use crate::{PortReservation, sys};
use slotsim_types::*;
use std::io::Write;
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

const KEY: TransportKey = TransportKey([1; 32]);
const FOREIGN_KEY: TransportKey = TransportKey([2; 32]);
const STAMP: Stamp = Stamp { arrival: ProtocolTime::from_nanos(5), host_delay: 7 };
const SENDER: NodeId = NodeId(0);
const RECIPIENT: NodeId = NodeId(1);

fn get_time() -> ProtocolTime {
    slotsim_clock::get_monotonic_time().to_protocol_time(MonotonicTime::ZERO)
}

fn create_config() -> Config {
    Config { proof_wire_bytes: 300_000, ..Config::new_uniform(2, 1) }
}

fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    (0..length as u64).map(|index| derive_random(seed, "bytes", &[index]) as u8).collect()
}

fn create_fragment(index: u32, length: usize) -> Fragment {
    let payload = PayloadId { slot: Slot(3), commitment: Digest([4; 32]), length: 2_000_000 };
    Fragment { payload, index, data: Blob(generate_bytes(index.into(), length).into()) }
}

fn create_chunk(index: u32) -> Message {
    Message::Gossip(GossipMessage::Chunk(create_fragment(index, 65_536 + 192)))
}

fn create_proof() -> Message {
    let (block, digest) = (BlockRef::default(), Digest::default());
    let claim = ProofClaim {
        chain_id: digest,
        block,
        pre_state: digest,
        commitment: digest,
        proving_cost: 1,
        post_state: digest,
    };
    Message::Announcement(Announcement::Proof(Arc::new(Proof {
        systems: Default::default(),
        claim: Hashed::new(claim),
        signature: Signature([0; 64]),
    })))
}

fn create_block() -> Message {
    Message::Announcement(Announcement::Block(Arc::new(Block::new_genesis(&create_config(), Digest([9; 32])))))
}

fn join_parts(frame: WireFrame) -> Vec<u8> {
    frame.0.concat()
}

struct Pair {
    ports: PortReservation,
    sender: Transport,
    recipient: Transport,
    received: Vec<Received>,
}

impl Pair {
    fn new() -> Pair {
        let ports = PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), 3).unwrap();
        let [sender, recipient] = [SENDER, RECIPIENT].map(|node| bind_transport(&ports, node, KEY));
        Pair { ports, sender, recipient, received: Vec::new() }
    }

    fn get_recipient_address(&self) -> SocketAddr {
        self.ports.get_addresses()[RECIPIENT.as_usize()].peer
    }

    fn send_message(&mut self, message: Message) -> bool {
        let is_queued = self.sender.queue_message(Outgoing { to: RECIPIENT, stamp: STAMP, message }, get_time());
        self.sender.send_queued_messages(get_time());
        is_queued
    }

    fn poll_until(&mut self, mut condition: impl FnMut(&mut Pair) -> bool) {
        let start = Instant::now();
        while !condition(self) {
            assert!(start.elapsed() < Duration::from_secs(60), "timeout after {} messages", self.received.len());
            poll_transport(&mut self.sender, &mut Vec::new());
            poll_transport(&mut self.recipient, &mut self.received);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Asserts that exactly `expected` arrives, in any order.
    fn expect_messages(&mut self, expected: &[Message]) {
        self.poll_until(|pair| pair.received.len() >= expected.len());
        assert_eq!(self.received.len(), expected.len());
        for message in expected {
            let envelope = Envelope { from: SENDER, stamp: STAMP, message: message.clone() };
            assert!(self.received.iter().any(|received| received.envelope == envelope), "missing {message:?}");
        }
        self.received.clear();
    }

    /// Asserts that a datagram and a stream frame get through, and nothing else.
    fn expect_only_valid_traffic(&mut self) {
        let messages = [create_block(), create_chunk(1)];
        assert!(messages.iter().all(|message| self.send_message(message.clone())));
        self.expect_messages(&messages);
    }
}

fn bind_transport(ports: &PortReservation, node: NodeId, key: TransportKey) -> Transport {
    let addresses = ports.get_addresses().iter().map(|address| address.peer).collect();
    Transport::bind(&create_config(), node, addresses, key).unwrap()
}

fn poll_transport(transport: &mut Transport, received: &mut Vec<Received>) {
    let mut descriptors = Vec::new();
    transport.append_descriptors(&mut descriptors, true);
    let readiness = sys::poll_descriptors(&mut descriptors, false).unwrap();
    transport.receive_messages(&readiness, true, get_time(), received).unwrap();
}

#[test]
fn pads_proofs_to_their_wire_size() {
    let frame = Codec::new(&create_config(), SENDER, KEY).encode_frame(RECIPIENT, STAMP, create_proof());
    assert!((300_000..300_064).contains(&frame.get_length()), "{} bytes", frame.get_length());
}

#[test]
fn rejects_every_truncation_and_bit_flip_of_a_frame() {
    let [sender, recipient, other] = [SENDER, RECIPIENT, NodeId(2)].map(|node| Codec::new(&create_config(), node, KEY));
    let frame = join_parts(sender.encode_frame(RECIPIENT, STAMP, create_block()));
    assert_eq!(recipient.decode_datagram(&frame).unwrap().message, create_block());
    assert_eq!(other.decode_datagram(&frame), None);
    for length in 0..frame.len() {
        assert_eq!(recipient.decode_datagram(&frame[..length]), None, "length {length}");
    }
    for bit in 0..8 * frame.len() {
        let mut corrupt = frame.clone();
        corrupt[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(recipient.decode_datagram(&corrupt), None, "bit {bit}");
    }
}

#[test]
fn oversized_fragment_is_held_at_the_length_of_its_frame() {
    let (mut pair, message) = (Pair::new(), Message::Gossip(GossipMessage::Chunk(create_fragment(0, 500_000))));
    assert!(message.get_wire_size(&create_config()) < 70_000);
    assert!(pair.send_message(message));
    pair.poll_until(|pair| !pair.received.is_empty());
    assert!(pair.received[0].get_held_size(&create_config()) > 500_000);
}

#[test]
fn rejects_a_fragment_with_data_in_its_encoding() {
    let [sender, recipient] = [SENDER, RECIPIENT].map(|node| Codec::new(&create_config(), node, KEY));
    for (length, is_accepted) in [(0, true), (1, false)] {
        let encoding = borsh::to_vec(&Message::Shard(create_fragment(0, length))).unwrap();
        assert_eq!(recipient.decode_datagram(&sender.encode_raw_frame(RECIPIENT, &encoding)).is_some(), is_accepted);
    }
}

/// A faulty peer has the key, so its malformed encodings pass the MAC and reach the message decoder.
#[test]
fn decodes_authenticated_mutations_canonically_or_not_at_all() {
    let config = create_config();
    let [sender, recipient] = [SENDER, RECIPIENT].map(|node| Codec::new(&config, node, KEY));
    let samples = [create_block(), create_proof(), Message::SnapshotRequest { root: Digest([1; 32]), page_index: 1 }];
    let mut decoded_count = 0;
    for seed in 0..50_000 {
        let draw = |counter, bound| derive_index(seed, "mutation", &[counter], bound);
        let mut encoding = borsh::to_vec(&samples[draw(0, samples.len())]).unwrap();
        encoding[0] = [encoding[0], draw(1, 24) as u8][draw(2, 2)];
        for counter in 0..draw(3, 4) as u64 {
            let index = draw(10 + counter, encoding.len());
            encoding[index] = [0, 1, 255, draw(20 + counter, 256) as u8][draw(30 + counter, 4)];
        }
        encoding.resize([encoding.len(), draw(4, 600)][draw(5, 2)], 0);
        if let Some(envelope) = recipient.decode_datagram(&sender.encode_raw_frame(RECIPIENT, &encoding)) {
            assert!(envelope.message.get_wire_size(&config) > 0);
            // The frame's own data, which is empty, replaces that of a fragment.
            assert!(borsh::to_vec(&envelope.message).unwrap().len() <= encoding.len(), "seed {seed}");
            decoded_count += 1;
        }
    }
    assert!((1000..49_000).contains(&decoded_count), "{decoded_count} mutations decoded");
}

#[test]
fn delivers_datagrams_and_streams() {
    let mut pair = Pair::new();
    let shards = (0..125).map(|index| Message::Shard(create_fragment(index, 6400)));
    let others = [create_block(), create_proof(), Message::Shard(create_fragment(0, 2_000_000))];
    let messages: Vec<_> = shards.chain((0..31).map(create_chunk)).chain(others).collect();
    // The recipient reads nothing until the whole burst has been sent.
    assert!(messages.iter().all(|message| pair.send_message(message.clone())));
    pair.expect_messages(&messages);
}

#[test]
fn receipt_time_is_that_of_the_kernel_not_of_the_read() {
    let mut pair = Pair::new();
    // The kernel enables timestamps asynchronously after the first socket asks for them.
    pair.poll_until(|pair| {
        pair.expect_only_valid_traffic();
        assert!(pair.send_message(create_block()) && pair.send_message(create_chunk(0)));
        std::thread::sleep(Duration::from_millis(20));
        let read_time = slotsim_clock::get_monotonic_time();
        pair.poll_until(|pair| pair.received.len() == 2);
        pair.received.drain(..).all(|received| received.monotonic_time < read_time)
    });
}

#[test]
fn refuses_peer_without_the_key() {
    let mut pair = Pair::new();
    let mut foreign = bind_transport(&pair.ports, NodeId(2), FOREIGN_KEY);
    for message in [create_block(), create_chunk(7)] {
        assert!(foreign.queue_message(Outgoing { to: RECIPIENT, stamp: STAMP, message }, get_time()));
    }
    foreign.send_queued_messages(get_time());
    pair.expect_only_valid_traffic();
    pair.poll_until(|pair| pair.recipient.streams.get_inbound_count() == 1);
    assert!(pair.received.is_empty());
}

#[test]
fn cut_of_100_ms_is_a_loss_in_its_slot() {
    let (config, ports) = (create_config(), PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), 3).unwrap());
    let mut addresses = Vec::from_iter(ports.get_addresses().iter().map(|address| address.peer));
    addresses[1].set_ip([127, 0, 0, 2].into());
    let [sender, recipient] =
        [SENDER, RECIPIENT].map(|node| Transport::bind(&config, node, addresses.clone(), KEY).unwrap());
    let mut pair = Pair { ports, sender, recipient, received: Vec::new() };
    let cut = config.get_slot_start(Slot(10))..config.get_slot_start(Slot(10)) + 100 * MILLISECOND;
    for time in [cut.start - 1, cut.start, cut.end] {
        // Nothing listens on the address of node 2.
        pair.sender.addresses[1] = addresses[if cut.contains(&time) { 2 } else { 1 }];
        let stamp = Stamp { arrival: time, host_delay: 0 };
        assert!(pair.sender.queue_message(Outgoing { to: RECIPIENT, stamp, message: create_block() }, time));
    }
    pair.sender.queue_datagram_counts(config.get_observation_deadline(Slot(11)));
    // This datagram follows the counts.
    assert!(pair.send_message(create_block()));
    pair.poll_until(|pair| pair.received.len() == 3);
    assert_eq!(pair.recipient.loss_detector.take_loss_time(ProtocolTime::ZERO), Some(cut.start));
}

#[test]
fn refuses_old_handshake() {
    let [sender, recipient] = [SENDER, RECIPIENT].map(|node| Codec::new(&create_config(), node, KEY));
    let handshake = join_parts(sender.encode_handshake(RECIPIENT, ProtocolTime::ZERO)).try_into().unwrap();
    assert_eq!(
        [SECOND, 61 * SECOND].map(|time| recipient.verify_handshake(&handshake, ProtocolTime::from_nanos(time))),
        [true, false]
    );
}

#[test]
fn ignores_garbage_truncated_and_oversized_frames() {
    let mut pair = Pair::new();
    let codec = Codec::new(&create_config(), SENDER, KEY);
    let handshake = join_parts(codec.encode_handshake(RECIPIENT, get_time()));
    let chunk = join_parts(codec.encode_frame(RECIPIENT, STAMP, create_chunk(5)));
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    for body in
        [generate_bytes(1, 5000), chunk[..10].to_vec(), chunk[..40_000].to_vec(), vec![255; PREFIX_BYTES], vec![]]
    {
        socket.send_to(&body, pair.get_recipient_address()).unwrap();
        for preamble in [&[][..], &handshake] {
            let mut stream = TcpStream::connect(pair.get_recipient_address()).unwrap();
            stream.write_all(&[preamble, &body].concat()).unwrap();
        }
    }
    pair.expect_only_valid_traffic();
    pair.poll_until(|pair| pair.recipient.streams.get_inbound_count() == 1);
    assert!(pair.received.is_empty());
}

#[test]
fn reassembles_frames_that_arrive_in_pieces() {
    let mut pair = Pair::new();
    let codec = Codec::new(&create_config(), SENDER, KEY);
    let messages = [create_block(), Message::Shard(create_fragment(1, 700)), create_block()];
    let mut bytes = join_parts(codec.encode_handshake(RECIPIENT, get_time()));
    bytes.extend(messages.iter().flat_map(|message| join_parts(codec.encode_frame(RECIPIENT, STAMP, message.clone()))));
    for piece_length in [1, 47, 48, 49, 1000] {
        let mut stream = TcpStream::connect(pair.get_recipient_address()).unwrap();
        stream.set_nodelay(true).unwrap();
        for piece in bytes.chunks(piece_length) {
            stream.write_all(piece).unwrap();
            poll_transport(&mut pair.recipient, &mut pair.received);
        }
        pair.expect_messages(&messages);
    }
}

#[test]
fn bounds_and_expires_silent_connections() {
    let mut pair = Pair::new();
    let connect = |_| TcpStream::connect(pair.get_recipient_address()).unwrap();
    let _silent: Vec<_> = (0..MAX_UNAUTHENTICATED_COUNT + 40).map(connect).collect();
    pair.expect_only_valid_traffic();
    assert!((2..=MAX_UNAUTHENTICATED_COUNT + 1).contains(&pair.recipient.streams.get_inbound_count()));
    pair.recipient.expire_connections(get_time() + STALL_TIMEOUT, &mut pair.received);
    assert_eq!(pair.recipient.streams.get_inbound_count(), 1);
    pair.expect_only_valid_traffic();
}

#[test]
fn reads_a_frame_that_is_written_to_an_evicted_connection() {
    let mut pair = Pair::new();
    let codec = Codec::new(&create_config(), SENDER, KEY);
    let handshake = join_parts(codec.encode_handshake(RECIPIENT, get_time()));
    let mut streams = Vec::new();
    for count in 1..=MAX_CONNECTION_COUNT + 1 {
        streams.push(TcpStream::connect(pair.get_recipient_address()).unwrap());
        streams[count - 1].write_all(&handshake).unwrap();
        pair.poll_until(|pair| pair.recipient.streams.get_inbound_count() == count);
    }
    assert_eq!(std::io::Read::read(&mut streams[0], &mut [0]).unwrap(), 0);
    streams[0].write_all(&join_parts(codec.encode_frame(RECIPIENT, STAMP, create_block()))).unwrap();
    pair.expect_messages(&[create_block()]);
    drop(streams.remove(0));
    pair.poll_until(|pair| pair.recipient.streams.get_inbound_count() == MAX_CONNECTION_COUNT);
}

#[test]
fn drops_for_a_stalled_peer_and_reconnects_to_a_restarted_one() {
    let mut pair = Pair::new();
    let chunk = create_chunk(0);
    let accepted_count = (0..1000).filter(|_| pair.send_message(chunk.clone())).count();
    assert!((100..400).contains(&accepted_count), "{accepted_count} chunks were queued");

    let Pair { ports, mut sender, recipient, received } = pair;
    drop(recipient);
    for _ in 0..3 {
        poll_transport(&mut sender, &mut Vec::new());
        sender.queue_message(Outgoing { to: RECIPIENT, stamp: STAMP, message: chunk.clone() }, get_time());
        sender.send_queued_messages(get_time());
    }
    let mut pair = Pair { recipient: bind_transport(&ports, RECIPIENT, KEY), ports, sender, received };
    pair.poll_until(|pair| {
        pair.send_message(create_chunk(9));
        !pair.received.is_empty()
    });
    assert_eq!(pair.received[0].envelope.message, create_chunk(9));
}

#[test]
fn chunk_overtakes_queued_repair_shards() {
    let mut pair = Pair::new();
    let shard = Message::Repair(RepairMessage::Shard(create_fragment(1, 700_000)));
    for message in std::iter::repeat_n(shard, 16).chain([create_chunk(0)]) {
        assert!(pair.sender.queue_message(Outgoing { to: RECIPIENT, stamp: STAMP, message }, get_time()));
    }
    pair.sender.send_queued_messages(get_time());
    pair.poll_until(|pair| pair.received.len() == 17);
    assert_eq!(pair.received[0].envelope.message, create_chunk(0));
}

#[test]
fn frame_is_received_no_earlier_than_the_retransmission_of_its_first_packet() {
    const TAIL_BYTES: usize = 100;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    sys::enable_receive_timestamps(&listener).unwrap();
    let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let stream = listener.accept().unwrap().0;
    sender.set_nodelay(true).and(stream.set_nonblocking(true)).unwrap();
    let socket = socket2::Socket::from(stream.try_clone().unwrap());
    // The filter drops every packet of more than 500 bytes.
    let filter = [
        (libc::BPF_LD | libc::BPF_LEN, 0, 0),
        (libc::BPF_JMP | libc::BPF_JGT, 1, 500),
        (libc::BPF_RET, 0, 0),
        (libc::BPF_RET, 0, u32::MAX),
    ];
    let filter =
        filter.map(|(code, false_jump, operand)| socket2::SockFilter::new(code as u16, 0, false_jump, operand));
    socket.attach_filter(&filter).unwrap();

    let [sender_codec, recipient_codec] = [SENDER, RECIPIENT].map(|node| Codec::new(&create_config(), node, KEY));
    let message = Message::Gossip(GossipMessage::Chunk(create_fragment(1, 1000)));
    let frames = [
        sender_codec.encode_handshake(RECIPIENT, ProtocolTime::ZERO),
        sender_codec.encode_frame(RECIPIENT, STAMP, message),
    ];
    let bytes = frames.map(join_parts).concat();
    let (head, tail) = bytes.split_at(bytes.len() - TAIL_BYTES);
    sender.write_all(head).and_then(|()| sender.write_all(tail)).unwrap();
    std::thread::sleep(Duration::from_millis(50));
    let min_time = slotsim_clock::get_monotonic_time();
    // The receipt time is exact to one kernel tick of at most 10 ms.
    std::thread::sleep(Duration::from_millis(100));
    socket.detach_filter().unwrap();

    let (mut inbound, mut received) =
        (connection::Inbound::new(mio::net::TcpStream::from_std(stream), true, ProtocolTime::ZERO), Vec::new());
    while received.is_empty() {
        sys::poll_descriptors(&mut [rustix::event::PollFd::new(&socket, rustix::event::PollFlags::IN)], true).unwrap();
        inbound.read_frames(&recipient_codec, ProtocolTime::ZERO, &mut received).unwrap();
    }
    assert!(
        received[0].monotonic_time >= min_time,
        "the receipt is {} ns too early",
        min_time - received[0].monotonic_time
    );
}
