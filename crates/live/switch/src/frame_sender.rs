//! The thread that sends frames to the other hosts once the flushes that they depend on are durable.

use bytes::Bytes;
use std::sync::mpsc::{self, Sender};
use std::{io, thread};

/// Reliable, ordered connections to the other hosts.
pub trait RemoteHosts: Send {
    /// Sends the concatenation of `parts`, without blocking.
    fn send_frame(&self, host_index: usize, parts: Vec<Bytes>);

    /// Blocks until the flushes of this host's nodes are durable. It precedes each frame with packets.
    fn sync_flushes(&self) {}
}

pub(crate) struct OutgoingFrame {
    pub host_index: usize,
    pub parts: Vec<Bytes>,
    pub has_packets: bool,
}

/// Returns the thread's queue, which keeps the order. The bridge thus goes on receiving during a sync.
pub(crate) fn start_frame_sender(remote_hosts: Box<dyn RemoteHosts>) -> io::Result<Sender<Vec<OutgoingFrame>>> {
    let (sender, queue) = mpsc::channel::<Vec<OutgoingFrame>>();
    thread::Builder::new().name("frame-sender".into()).spawn(move || {
        while let Ok(mut frames) = queue.recv() {
            frames.extend(queue.try_iter().flatten());
            if frames.iter().any(|frame| frame.has_packets) {
                remote_hosts.sync_flushes();
            }
            frames.into_iter().for_each(|frame| remote_hosts.send_frame(frame.host_index, frame.parts));
        }
    })?;
    Ok(sender)
}
