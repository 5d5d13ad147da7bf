//! The node's socket to the switch of its host, which is its standard input.

use crate::Command;
use crate::encoding::{ProofPadding, get_bulk_data};
use crate::recovery::requests::{Replay, Request, Response, decode_values, encode_values};
use crate::sys::Notifier;
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use slotsim_clock::Grant;
use slotsim_mapping::MappingReader;
use slotsim_state::Saveable;
use slotsim_switch::{
    Body, FrameReader, FrameWriter, FromNode, NodeLocator, NodeReport, Packet, Route, Sharing, ToNode,
};
use slotsim_types::{Availability, Config, GossipMessage, Message};
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::{iter, mem, sync::Arc, time::Duration};

pub enum SwitchMessage {
    Command(Command),
    Grant(Grant, Vec<Packet>),
    Request(Request),
}

pub struct SwitchConnection {
    socket: OwnedFd,
    reader: FrameReader<ToNode>,
    writer: FrameWriter,
    mapping: NodeLocator,
    proof_padding: ProofPadding,
    availability: Availability,
    /// What has cancelled the current grant: a replay, or with `Some(None)` the end of the input.
    pub cancellation: Option<Option<Box<Replay>>>,
}

impl SwitchConnection {
    pub fn new(socket: OwnedFd, config: &Config) -> SwitchConnection {
        let ((reader, writer, mapping), proof_padding) = (Default::default(), ProofPadding::new(config));
        SwitchConnection {
            socket,
            reader,
            writer,
            mapping,
            proof_padding,
            availability: config.availability,
            cancellation: None,
        }
    }

    /// Blocks until the next frame, and returns `None` at the end of the input.
    pub fn read_frame(&mut self) -> Result<Option<SwitchMessage>> {
        let (header, packets) = match self.reader.read_mapped_frame(&self.socket, &mut self.mapping) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            frame => frame.context("cannot read from the switch")?,
        };
        Ok(Some(match header {
            ToNode::Mapping(path) => {
                self.mapping = Some(MappingReader::open(path.as_ref()).with_context(|| format!("cannot map {path}"))?);
                return self.read_frame();
            }
            ToNode::Command(json) => {
                SwitchMessage::Command(serde_json::from_slice(&json).context("cannot parse a command of the agent")?)
            }
            ToNode::Grant(grant) => SwitchMessage::Grant(grant, packets),
            ToNode::Request => SwitchMessage::Request(
                decode_values(Packet::unwrap_values(packets)).context("cannot decode a request of the agent")?,
            ),
        }))
    }

    /// During a grant: returns the next command, if one arrives within `timeout`. It fails after setting `cancellation`.
    pub fn poll_command(&mut self, timeout: Duration) -> Result<Option<Command>> {
        let timeout = Timespec::try_from(timeout)?;
        while self.reader.has_buffered_bytes()
            || retry_on_intr(|| poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&timeout)))? > 0
        {
            self.cancellation = Some(match self.read_frame()? {
                Some(SwitchMessage::Command(command)) => return Ok(Some(command)),
                Some(SwitchMessage::Grant(..)) => bail!("received a grant during another one"),
                Some(SwitchMessage::Request(Request::StartReplay(replay))) => {
                    // The switch pairs each grant with one report, and drops this one, because the clock was rewound.
                    self.send_report(NodeReport::default(), iter::empty())?;
                    Some(replay)
                }
                Some(SwitchMessage::Request(request)) => {
                    self.refuse_request(&request, "it has a grant")?;
                    continue;
                }
                None => None,
            });
            bail!("the grant was cancelled");
        }
        Ok(None)
    }

    /// Answers the oldest open request.
    pub fn send_response(&mut self, response: Response<impl Saveable>) -> Result<()> {
        self.send_values(encode_values(&response))
    }

    /// Answers a [`Request::TakeValues`].
    pub fn send_values(&mut self, values: Vec<Bytes>) -> Result<()> {
        self.send_frame(FromNode::Response, &Packet::wrap_values(values))
    }

    pub fn refuse_request(&mut self, request: &Request, cause: &str) -> Result<()> {
        match request {
            Request::TakeValues { .. } => self.send_values(Vec::new()),
            _ => self.send_response(Response::<()>::Err(cause.into())),
        }
    }

    /// Blocks until a frame starts to arrive, and calls `on_notification` whenever `notifier` is set meanwhile.
    pub fn wait_for_frame(&self, notifier: &Notifier, on_notification: impl Fn()) -> Result<()> {
        while !self.reader.has_buffered_bytes() {
            let mut descriptors = [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(notifier, PollFlags::IN)];
            retry_on_intr(|| poll(&mut descriptors, None)).context("cannot poll the socket")?;
            let [has_frame, is_notified] = descriptors.map(|descriptor| !descriptor.revents().is_empty());
            if is_notified {
                notifier.clear_readable();
                on_notification();
            }
            if has_frame {
                break;
            }
        }
        Ok(())
    }

    /// Tells the switch that the node waits for its disk or its prover.
    pub fn report_wait(&mut self) -> Result<()> {
        self.send_frame(FromNode::Blocked, &[])
    }

    /// Ends a grant.
    pub fn send_report(&mut self, report: NodeReport, messages: impl Iterator<Item = (Route, Message)>) -> Result<()> {
        let packets = self.encode_packets(messages);
        self.send_frame(FromNode::Report(report), &packets)
    }

    /// Equal messages share a body, so the socket takes each once.
    pub fn encode_packets(&mut self, messages: impl Iterator<Item = (Route, Message)>) -> Vec<Packet> {
        let mut bodies = FxHashMap::default();
        let encode_packet = |(route, mut message): (Route, Message)| {
            let padding = self.proof_padding.find_padding(&message);
            let sharing = match message {
                Message::Gossip(GossipMessage::Chunk(_)) if self.availability == Availability::Full => {
                    Sharing::Broadcast
                }
                Message::Gossip(_) | Message::ProofGossip(_) | Message::PayloadChunk(_) | Message::Snapshot(_) => {
                    Sharing::OnDemand
                }
                _ => padding.as_ref().map_or(Sharing::None, |_| Sharing::OnDemand),
            };
            let data = get_bulk_data(&mut message).map(|data| mem::take(data).0).or(padding).unwrap_or_default();
            let key = (borsh::to_vec(&message).expect("writing to a Vec cannot fail"), data.as_ptr_range());
            let body = bodies.entry(key).or_insert_with_key(|key| Arc::new(Body::new(key.0.clone(), data, sharing)));
            Packet { route, body: body.clone() }
        };
        messages.map(encode_packet).collect()
    }

    fn send_frame(&mut self, header: FromNode, packets: &[Packet]) -> Result<()> {
        self.writer.queue_mapped_frame(&header, packets, &mut self.mapping);
        let offsets = self.mapping.as_ref().map(|mapping| mapping.take_released_offsets()).unwrap_or_default();
        if !offsets.is_empty() {
            self.writer.queue_frame(&FromNode::Release(offsets), &[]);
        }
        self.writer.write_frames(&self.socket).context("cannot write to the switch")
    }
}
