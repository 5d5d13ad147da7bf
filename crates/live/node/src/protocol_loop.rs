//! The event loop on the protocol clock. The node runs only when the switch of its host sends a grant.
//!
//! The clock waits for a disk job and charges it as modelled, so the loop does those itself and needs no threads for them.

use crate::driver::Driver;
use crate::encoding::{create_proof_padding, get_fragment_data};
use crate::event_loop::{EventLoop, MAX_BATCH_DURATION};
use crate::network::{Envelope, Outgoing, Stamp};
use crate::urgency::Urgency;
use crate::{Command, NodeError, sys};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use slotsim_clock::{Grant, NodeTimes, get_monotonic_time};
use slotsim_switch::{
    Body, DeliveredBodies, FrameReader, FrameWriter, FromNode, NodeReport, Packet, Route, Sharing, ToNode,
};
use slotsim_types::{Availability, Config, GossipMessage, Message, Nanos, NodeId, StoredState};
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::{mem, sync::Arc};

/// A node that waits for its prover shows the switch this often that it is not stuck.
const HEARTBEAT_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

pub struct ProtocolLoop {
    /// Standard input is the socket to the switch.
    socket: io::Stdin,
    reader: FrameReader<ToNode>,
    writer: FrameWriter,
    delivered_bodies: DeliveredBodies,
    proof_padding: Bytes,
}

impl EventLoop for ProtocolLoop {
    fn read_command(&mut self) -> Result<Option<Command>> {
        match self.read_frame()? {
            Some((ToNode::Command(json), _)) => Ok(serde_json::from_slice(&json)?),
            Some((ToNode::Grant(_), _)) => bail!("received a grant before the Start command"),
            None => Ok(None),
        }
    }

    fn run_node(&mut self, driver: &mut Driver, stored_state: Option<Box<StoredState>>) -> Result<(), NodeError> {
        let mut pending_start = Some(stored_state);
        while let Some((grant, packets)) = self.wait_for_grant(driver)? {
            driver.resume_time = grant.resume_time;
            if let Some(stored_state) = pending_start.take() {
                driver.start_node(stored_state, grant.resume_time)?;
            }
            self.delivered_bodies.record_packets(&packets);
            for packet in packets {
                driver.queue_arrival(decode_packet(&packet)?, packet.route.arrival, 0);
            }
            let result = self.handle_due_items(driver, grant).and_then(|()| driver.run_maintenance());
            // The messages that precede a failed write still leave, and that failure matters more than a later one.
            result.and(self.send_report(driver, grant.tolerance))?;
        }
        Ok(())
    }
}

impl ProtocolLoop {
    pub fn new(config: &Config) -> ProtocolLoop {
        sys::use_batch_scheduling();
        let ((reader, writer, delivered_bodies), proof_padding) = (Default::default(), create_proof_padding(config));
        ProtocolLoop { socket: io::stdin(), reader, writer, delivered_bodies, proof_padding }
    }

    fn read_frame(&mut self) -> Result<Option<(ToNode, Vec<Packet>)>> {
        match self.reader.read_frame(&self.socket) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            frame => frame.map(Some).context("cannot read from the switch"),
        }
    }

    fn send_frame(&mut self, header: FromNode, packets: &[Packet]) -> Result<()> {
        self.writer.queue_frame(&header, packets);
        self.writer.write_frames(&self.socket).context("cannot write to the switch")
    }

    fn wait_for_grant(&mut self, driver: &mut Driver) -> Result<Option<(Grant, Vec<Packet>)>> {
        loop {
            if !self.reader.has_buffered_bytes() {
                let notifier = &*driver.process.notifier;
                let mut descriptors = [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(notifier, PollFlags::IN)];
                retry_on_intr(|| poll(&mut descriptors, None)).context("cannot poll the socket")?;
                let [has_frame, is_notified] = descriptors.map(|descriptor| !descriptor.revents().is_empty());
                if is_notified {
                    notifier.clear_readable();
                    self.send_frame(FromNode::GrantRequest, &[])?;
                }
                if !has_frame {
                    continue;
                }
            }
            match self.read_frame()? {
                Some((ToNode::Command(json), _)) => driver.process.apply_command(serde_json::from_slice(&json)?)?,
                Some((ToNode::Grant(grant), packets)) => return Ok(Some((grant, packets))),
                None => return Ok(None),
            }
        }
    }

    /// Handles items in order, and finishes each job before the items that the model puts after it. It returns early
    /// rather than keep other nodes waiting for messages that are ready.
    fn handle_due_items(&mut self, driver: &mut Driver, Grant { horizon, gate, .. }: Grant) -> Result<(), NodeError> {
        let start = get_monotonic_time();
        loop {
            let jobs = &mut driver.jobs;
            for task in [&mut jobs.unstarted_reads, &mut jobs.unstarted_background].map(mem::take).into_iter().flatten()
            {
                driver.queue_completion(task(), driver.now)?;
            }
            driver.queue_finished_proofs();
            let (job_time, has_messages) = (driver.jobs.get_next_time(), !driver.process.network.outbox.is_empty());
            if has_messages && get_monotonic_time() - start > MAX_BATCH_DURATION {
                return Ok(());
            }
            if let Some((due, item)) = driver.pop_due_item(horizon.min(job_time - 1), gate) {
                driver.handle_item(due, item)?;
            } else if has_messages || job_time > horizon.min(driver.queue.get_next_time()) {
                return Ok(());
            } else if job_time == driver.jobs.get_flush_time() {
                self.send_frame(FromNode::Blocked, &[])?;
                let task = driver.take_flush_task().expect("a flush is pending");
                driver.queue_completion(task(), driver.now)?;
            } else {
                // Messages that precede the proof can reach the switch meanwhile, and the next grant brings them.
                return Ok(wait_for_proof(driver, || self.send_frame(FromNode::Blocked, &[]))?);
            }
        }
    }

    /// Ends the grant.
    fn send_report(&mut self, driver: &mut Driver, tolerance: Nanos) -> Result<(), NodeError> {
        let messages = driver.release_effects()?;
        let (queue, jobs, status) = (&driver.queue, &driver.jobs, driver.published_status);
        let job_time = jobs.get_next_time();
        let times = NodeTimes {
            next_time: queue.get_next_time().min(job_time),
            hold_time: queue.get_hold_time(tolerance).min(job_time),
            active_time: driver.get_active_time(),
            is_gated: queue.peek().is_some_and(|(due, item)| due < job_time && item.is_gated()),
        };
        let report = NodeReport { times, is_caught_up: status.is_caught_up, is_ready: status.is_ready };
        Ok(self.send_frame(
            FromNode::Report(report),
            &self.encode_packets(&driver.process.config, driver.process.id, messages),
        )?)
    }

    /// Equal messages share a body, so the socket takes each once.
    fn encode_packets(&self, config: &Config, from: NodeId, messages: Vec<Outgoing>) -> Vec<Packet> {
        let mut bodies = HashMap::new();
        let encode_packet = |Outgoing { to, stamp: Stamp { arrival, host_delay }, mut message }| {
            let padding = message.get_proof().map(|_| self.proof_padding.clone());
            let impact = Urgency::classify_message(&message, config).get_impact();
            let sharing = match message {
                Message::Gossip(GossipMessage::Chunk(_)) if config.availability == Availability::Full => {
                    Sharing::Broadcast
                }
                Message::Gossip(_) | Message::ProofGossip(_) | Message::PayloadChunk(_) => Sharing::OnDemand,
                _ => padding.as_ref().map_or(Sharing::None, |_| Sharing::OnDemand),
            };
            let data = get_fragment_data(&mut message).map(|data| mem::take(data).0).or(padding).unwrap_or_default();
            let key = (borsh::to_vec(&message).expect("writing to a Vec cannot fail"), data.as_ptr_range());
            let body = bodies.entry(key).or_insert_with_key(|key| {
                Arc::new(self.delivered_bodies.replace_with_reference(Body::new(key.0.clone(), data, sharing)))
            });
            Packet { route: Route { from, to, arrival, host_delay, impact }, body: body.clone() }
        };
        messages.into_iter().map(encode_packet).collect()
    }
}

/// Blocks until a proof has finished, and calls `report_wait` at least once each [`HEARTBEAT_INTERVAL`].
fn wait_for_proof(driver: &mut Driver, mut report_wait: impl FnMut() -> Result<()>) -> Result<()> {
    let (notifier, proof_count) = (driver.process.notifier.clone(), driver.jobs.proofs.len());
    while driver.jobs.proofs.len() == proof_count {
        report_wait()?;
        retry_on_intr(|| poll(&mut [PollFd::new(&*notifier, PollFlags::IN)], Some(&HEARTBEAT_INTERVAL)))?;
        notifier.clear_readable();
        driver.queue_finished_proofs();
    }
    // The API shares the notifier, and only a notification makes this loop ask for a grant for a client's input.
    notifier.set_readable();
    Ok(())
}

fn decode_packet(Packet { route, body }: &Packet) -> Result<Envelope> {
    let mut message: Message =
        borsh::from_slice(&body.encoding).with_context(|| format!("cannot decode a message of node {}", route.from))?;
    if let Some(data) = get_fragment_data(&mut message) {
        data.0 = body.data.clone();
    }
    Ok(Envelope { from: route.from, stamp: Stamp { arrival: route.arrival, host_delay: route.host_delay }, message })
}

#[cfg(test)]
mod tests;
