//! The state that two processes keep across their connections.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Bounds the time for which the writer holds the send queue's lock.
const MAX_BATCH_FRAME_COUNT: usize = 1024;

/// A process of another host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Peer {
    /// The host's service port.
    pub address: SocketAddr,
    pub process_id: u64,
}

/// The parts of a frame.
pub(super) type MeshFrame = Arc<[Bytes]>;

#[derive(Clone, Copy, Default)]
pub(super) struct SequenceNumbers {
    next_outgoing: u64,
    next_incoming: u64,
}

/// The unacknowledged frames.
struct SendQueue {
    first_sequence_number: u64,
    frames: VecDeque<MeshFrame>,
}

struct ReceiveState {
    next_sequence_number: u64,
    is_closed: bool,
}

pub(super) struct Session {
    pub peer_index: usize,
    pub peer: Peer,
    pub frame_queued: Notify,
    pub acknowledgement_due: Notify,
    pub last_arrival_tick: AtomicU64,
    /// Like `last_arrival_tick`, without the bytes that each new connection delivers although it loses large packets.
    pub last_progress_tick: AtomicU64,
    send_queue: Mutex<SendQueue>,
    /// Locked during a delivery, so that `close` waits for it.
    receive_state: Mutex<ReceiveState>,
}

impl Session {
    pub fn new(peer_index: usize, peer: Peer, numbers: SequenceNumbers) -> Session {
        Session {
            peer_index,
            peer,
            frame_queued: Notify::new(),
            acknowledgement_due: Notify::new(),
            last_arrival_tick: AtomicU64::new(0),
            last_progress_tick: AtomicU64::new(0),
            send_queue: Mutex::new(SendQueue { first_sequence_number: numbers.next_outgoing, frames: VecDeque::new() }),
            receive_state: Mutex::new(ReceiveState { next_sequence_number: numbers.next_incoming, is_closed: false }),
        }
    }

    pub fn queue_frame(&self, frame: MeshFrame) {
        self.send_queue.lock().frames.push_back(frame);
        self.frame_queued.notify_one();
    }

    pub fn has_queued_any_frame(&self) -> bool {
        let queue = self.send_queue.lock();
        queue.first_sequence_number > 0 || !queue.frames.is_empty()
    }

    /// Returns the oldest unacknowledged frames from `min_sequence_number` on, with their sequence numbers.
    pub fn get_batch(&self, min_sequence_number: u64) -> Vec<(u64, MeshFrame)> {
        let queue = self.send_queue.lock();
        let start = min_sequence_number.max(queue.first_sequence_number);
        let frames = queue.frames.range((start - queue.first_sequence_number) as usize..);
        (start..).zip(frames.take(MAX_BATCH_FRAME_COUNT).cloned()).collect()
    }

    /// Frees the frames whose sequence numbers are below `acknowledgement`.
    pub fn handle_acknowledgement(&self, acknowledgement: u64) {
        let mut queue = self.send_queue.lock();
        while queue.first_sequence_number < acknowledgement && queue.frames.pop_front().is_some() {
            queue.first_sequence_number += 1;
        }
    }

    pub fn get_acknowledgement(&self) -> u64 {
        self.receive_state.lock().next_sequence_number
    }

    /// Calls `deliver_frame` unless the frame is a duplicate or the session is closed. A gap in the sequence numbers
    /// means that the peer dropped its queue while it did not list this process.
    pub fn deliver_once(&self, sequence_number: u64, deliver_frame: impl FnOnce()) {
        let mut state = self.receive_state.lock();
        if !state.is_closed && sequence_number >= state.next_sequence_number {
            state.next_sequence_number = sequence_number + 1;
            deliver_frame();
        }
    }

    /// Ends all deliveries, and returns the numbers at which a later session with the same process starts.
    pub fn close(&self) -> SequenceNumbers {
        let mut state = self.receive_state.lock();
        state.is_closed = true;
        let queue = self.send_queue.lock();
        SequenceNumbers {
            next_outgoing: queue.first_sequence_number + queue.frames.len() as u64,
            next_incoming: state.next_sequence_number,
        }
    }
}
