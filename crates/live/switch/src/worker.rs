//! The threads that read the nodes' reports and write their grants.

use crate::packet::{FromNode, NodeReport, Packet, ToNode};
use crate::switch::{BridgeEvent, Switch};
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::io::retry_on_intr;
use slotsim_types::{MILLISECOND, NodeId};
use std::sync::atomic::Ordering;

/// The tokens of the nodes' sockets are their ids.
pub const WAKE_TOKEN: u64 = u64::MAX;

/// Further events are left to the other workers.
const MAX_EVENT_COUNT: usize = 8;

/// A worker that has written this many grants in a row wakes another one.
const GRANTS_PER_WAKE: usize = 4;

/// How often one worker reads the limits that other processes and the wall clock move.
const LIMIT_POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: MILLISECOND };

pub fn run_worker(switch: &Switch, should_poll_limits: bool) {
    let (mut events, timeout) =
        (Vec::with_capacity(MAX_EVENT_COUNT), should_poll_limits.then_some(&LIMIT_POLL_INTERVAL));
    loop {
        retry_on_intr(|| epoll::wait(&switch.poller, spare_capacity(&mut events), timeout))
            .expect("the poller is valid");
        for token in events.drain(..).map(|event| event.data.u64()).filter(|&token| token != WAKE_TOKEN) {
            switch.serve_connection(NodeId(token as u32));
        }
        switch.send_grants();
    }
}

impl Switch {
    pub(crate) fn serve_connection(&self, node: NodeId) {
        if let Some(connection) = &mut *self.ports[node.as_usize()].connection.lock() {
            connection.write_frames(&self.poller);
            while let Some((header, packets)) = connection.read_frame() {
                match header {
                    FromNode::Report(report) => {
                        self.handle_report(node, connection.grant_epochs.pop_front(), report, packets)
                    }
                    FromNode::Release(offsets) => connection.release_leases(&offsets),
                    FromNode::Blocked => self.state.lock().scheduler.block_node(node),
                    FromNode::Response => {
                        let sender = connection.response_senders.pop_front();
                        self.state.lock().scheduler.set_request_count(node, connection.response_senders.len());
                        // It fails only if the caller has stopped waiting.
                        _ = sender.map(|sender| sender.send(Packet::unwrap_values(packets)));
                    }
                }
            }
        }
    }

    fn handle_report(&self, node: NodeId, grant_epoch: Option<u64>, report: NodeReport, packets: Vec<Packet>) {
        if self.bridge.is_some() {
            // The workers hash in parallel, and the bridge has one thread.
            packets.iter().for_each(|packet| _ = packet.body.get_digest());
        }
        let state = &mut *self.state.lock();
        if grant_epoch != Some(self.ports[node.as_usize()].epoch.load(Ordering::SeqCst)) {
            return;
        }
        let was_outbox_empty = state.outbox.is_empty();
        for mut packet in packets {
            packet.route.from = node;
            state.route_packet(packet, self.settings.host_index);
        }
        state.scheduler.finish_grant(node, report.next_time);
        state.reports[node.as_usize()] = Some(report);
        self.record_save(state, report);
        let has_batch = !state.outbox.is_empty() && (was_outbox_empty || state.scheduler.has_spare_core());
        if self.bridge.is_some() && (has_batch || state.scheduler.is_idle()) {
            self.send_event(BridgeEvent::Changed);
        }
    }

    fn send_grants(&self) {
        for grant_count in 1.. {
            let mut state = self.state.lock();
            self.advance_local_clock(&mut state);
            let Some((node, grant, packets)) = state.scheduler.take_grant() else { return };
            state.figures.grant_count += 1;
            state.figures.unguided_grant_count += u64::from(!state.scheduler.is_guided());
            self.record_slot_start(&state);
            let port = &self.ports[node.as_usize()];
            let epoch = port.epoch.load(Ordering::SeqCst);
            let needs_help = grant_count % GRANTS_PER_WAKE == 0 && state.scheduler.has_grant();
            drop(state);
            if needs_help {
                self.wake_worker();
            }
            if let Some(connection) = &mut *port.connection.lock()
                && port.epoch.load(Ordering::SeqCst) == epoch
            {
                connection.grant_epochs.push_back(epoch);
                connection.send_frame(&ToNode::Grant(grant), &packets, &self.poller);
            }
        }
    }
}
