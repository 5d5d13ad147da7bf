//! Transfers the frames of a session on one connection.
//!
//! Each frame follows a header that holds its length, its sequence number and a cumulative acknowledgement. A heartbeat
//! is a header without a frame. Some have padding, which reveals a path that loses only large packets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

use super::session::Session;

pub const MAX_FRAME_BYTES: usize = 1 << 30;
/// The size of a connection's buffers, and the amount that it transfers before it yields to other connections.
pub(super) const BUFFER_BYTES: usize = 128 << 10;
/// A connection that is silent for this long is replaced, because TCP's retransmission backoff outlasts a partition.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const SILENCE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A receiver acknowledges this amount without waiting for a frame or a heartbeat to carry the acknowledgement.
const ACKNOWLEDGEMENT_INTERVAL_BYTES: usize = 1 << 20;
const HEADER_BYTES: usize = 20;
const HEARTBEAT_SEQUENCE_NUMBER: u64 = u64::MAX;
/// This many bytes fill a packet of the maximum size, also on a network with jumbo frames.
const LARGE_PACKET_BYTES: usize = 9216;
/// One of this many consecutive heartbeats has padding.
const PADDING_INTERVAL: u32 = 8;

pub(super) type Stream = TlsStream<BufReader<TcpStream>>;
type FrameHandler = Box<dyn Fn(usize, Bytes) + Send + Sync>;

/// The totals over all peers, with headers, heartbeats and repeated frames, and without the overhead of TLS and TCP.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Traffic {
    pub sent_byte_count: u64,
    pub received_byte_count: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    length: u32,
    sequence_number: u64,
    acknowledgement: u64,
}

/// The state that all connections of a mesh share.
pub(super) struct Transport {
    on_frame: FrameHandler,
    heartbeat_interval: Duration,
    /// Measures silence. Unlike a clock, it does not advance while this process is stopped.
    tick_count: AtomicU64,
    sent_byte_count: AtomicU64,
    received_byte_count: AtomicU64,
}

impl Transport {
    pub fn new(on_frame: FrameHandler, heartbeat_interval: Duration) -> Transport {
        Transport {
            on_frame,
            heartbeat_interval,
            tick_count: 0.into(),
            sent_byte_count: 0.into(),
            received_byte_count: 0.into(),
        }
    }

    pub fn get_tick_interval(&self) -> Duration {
        self.heartbeat_interval * 2 / 5
    }

    pub async fn count_ticks(self: Arc<Self>) {
        loop {
            sleep(self.get_tick_interval()).await;
            self.tick_count.fetch_add(1, Relaxed);
        }
    }

    pub fn get_traffic(&self) -> Traffic {
        Traffic {
            sent_byte_count: self.sent_byte_count.load(Relaxed),
            received_byte_count: self.received_byte_count.load(Relaxed),
        }
    }

    pub fn record_arrival(&self, session: &Session, byte_count: usize) {
        self.received_byte_count.fetch_add(byte_count as u64, Relaxed);
        session.last_arrival_tick.store(self.tick_count.load(Relaxed), Relaxed);
    }

    pub fn record_progress(&self, session: &Session) {
        session.last_progress_tick.store(self.tick_count.load(Relaxed), Relaxed);
    }

    fn measure_age(&self, tick: &AtomicU64) -> Duration {
        self.get_tick_interval() * self.tick_count.load(Relaxed).saturating_sub(tick.load(Relaxed)) as u32
    }

    pub fn measure_silence(&self, session: &Session) -> Duration {
        self.measure_age(&session.last_arrival_tick)
    }

    fn is_silent(&self, session: &Session) -> bool {
        self.measure_silence(session) >= SILENCE_TIMEOUT
    }

    pub fn is_stalled(&self, session: &Session) -> bool {
        self.measure_age(&session.last_progress_tick) >= SILENCE_TIMEOUT
    }

    /// Runs until `stream` fails or is silent.
    pub async fn transfer_frames(&self, session: &Session, stream: Stream) -> Result<()> {
        let (read_half, write_half) = tokio::io::split(stream);
        let write_half = BufWriter::with_capacity(BUFFER_BYTES, write_half);
        let mut reader = Direction::new(self, session, read_half);
        let mut writer = Direction::new(self, session, write_half);

        // The first heartbeats tell each end which frames the previous connection delivered.
        writer.write_heartbeat(0).await?;
        writer.stream.flush().await?;
        timeout(SILENCE_TIMEOUT, reader.read_header()).await??;

        tokio::select! {
            // In this order, a frame that `on_frame` queues in reply is written in the same poll.
            biased;
            result = reader.read_frames() => result,
            result = writer.write_frames() => result,
            () = self.wait_for_silence(session) => bail!("host {} is silent", session.peer_index),
        }
    }

    async fn wait_for_silence(&self, session: &Session) {
        while !self.is_silent(session) {
            sleep(SILENCE_POLL_INTERVAL).await;
        }
    }
}

/// The reading or the writing half of a connection.
struct Direction<'a, Half> {
    transport: &'a Transport,
    session: &'a Session,
    stream: Half,
    bytes_since_yield: usize,
}

impl<'a, Half> Direction<'a, Half> {
    fn new(transport: &'a Transport, session: &'a Session, stream: Half) -> Self {
        Direction { transport, session, stream, bytes_since_yield: 0 }
    }

    /// Keeps a bulk transfer from delaying the opposite direction and the other connections of its thread.
    async fn yield_periodically(&mut self, byte_count: usize) {
        self.bytes_since_yield += byte_count;
        if self.bytes_since_yield >= BUFFER_BYTES {
            self.bytes_since_yield = 0;
            yield_now().await;
        }
    }
}

impl Direction<'_, ReadHalf<Stream>> {
    async fn read_frames(&mut self) -> Result<()> {
        let mut unacknowledged_bytes = 0;
        loop {
            let header = self.read_header().await?;
            let frame = self.read_body(header.length as usize).await?;
            self.transport.record_progress(self.session);
            if header.sequence_number == HEARTBEAT_SEQUENCE_NUMBER {
                continue;
            }
            unacknowledged_bytes += HEADER_BYTES + frame.len();
            let deliver_frame = || (self.transport.on_frame)(self.session.peer_index, frame);
            self.session.deliver_once(header.sequence_number, deliver_frame);
            if unacknowledged_bytes >= ACKNOWLEDGEMENT_INTERVAL_BYTES {
                unacknowledged_bytes = 0;
                self.session.acknowledgement_due.notify_one();
            }
        }
    }

    async fn read_header(&mut self) -> Result<Header> {
        let mut bytes = [0; HEADER_BYTES];
        self.stream.read_exact(&mut bytes).await?;
        self.record_read(HEADER_BYTES).await;
        let header: Header = borsh::from_slice(&bytes)?;
        self.session.handle_acknowledgement(header.acknowledgement);
        Ok(header)
    }

    async fn read_body(&mut self, length: usize) -> Result<Bytes> {
        ensure!(length <= MAX_FRAME_BYTES, "the peer announced a frame of {length} bytes");
        let mut body = Vec::with_capacity(length).limit(length);
        while body.has_remaining_mut() {
            let byte_count = self.stream.read_buf(&mut body).await?;
            ensure!(byte_count > 0, "the connection closed inside a frame");
            if body.get_ref().len() >= LARGE_PACKET_BYTES {
                self.transport.record_progress(self.session);
            }
            self.record_read(byte_count).await;
        }
        Ok(body.into_inner().into())
    }

    async fn record_read(&mut self, byte_count: usize) {
        self.transport.record_arrival(self.session, byte_count);
        self.yield_periodically(byte_count).await;
    }
}

impl Direction<'_, BufWriter<WriteHalf<Stream>>> {
    async fn write_frames(&mut self) -> Result<()> {
        // The first of these heartbeats has padding, so that a new connection shows no progress without a large packet.
        let (mut next_sequence_number, mut heartbeat_index) = (0, 0);
        loop {
            let batch = self.session.get_batch(next_sequence_number);
            if batch.is_empty() {
                self.stream.flush().await?;
                tokio::select! {
                    () = self.session.frame_queued.notified() => {}
                    _ = timeout(self.transport.heartbeat_interval, self.session.acknowledgement_due.notified()) => {
                        let has_padding = heartbeat_index == 0 && self.session.has_queued_any_frame();
                        self.write_heartbeat(if has_padding { LARGE_PACKET_BYTES } else { 0 }).await?;
                        heartbeat_index = (heartbeat_index + 1) % PADDING_INTERVAL;
                    }
                }
            } else {
                heartbeat_index = heartbeat_index.min(1);
            }
            for (sequence_number, parts) in batch {
                self.write_header(parts.iter().map(Bytes::len).sum(), sequence_number).await?;
                for chunk in parts.iter().flat_map(|part| part.chunks(BUFFER_BYTES)) {
                    self.write_bytes(chunk).await?;
                }
                next_sequence_number = sequence_number + 1;
            }
        }
    }

    async fn write_heartbeat(&mut self, padding_bytes: usize) -> Result<()> {
        self.write_header(padding_bytes, HEARTBEAT_SEQUENCE_NUMBER).await?;
        self.write_bytes(&[0; LARGE_PACKET_BYTES][..padding_bytes]).await
    }

    async fn write_header(&mut self, length: usize, sequence_number: u64) -> Result<()> {
        let acknowledgement = self.session.get_acknowledgement();
        let mut bytes = [0; HEADER_BYTES];
        Header { length: length as u32, sequence_number, acknowledgement }.serialize(&mut bytes.as_mut_slice())?;
        self.write_bytes(&bytes).await
    }

    async fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.write_all(bytes).await?;
        self.transport.sent_byte_count.fetch_add(bytes.len() as u64, Relaxed);
        self.yield_periodically(bytes.len()).await;
        Ok(())
    }
}
