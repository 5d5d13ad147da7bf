//! The state that a switch's threads share, and the host agent's interface to it.

use crate::connection::Connection;
use crate::pace::Pace;
use crate::packet::{NodeReport, Packet, ToNode};
use bytes::Bytes;
use parking_lot::Mutex;
use slotsim_clock::{ClockTable, Minima, Scheduler, Window, get_monotonic_time};
use slotsim_mapping::SharedMapping;
use slotsim_types::{Nanos, NodeId, ProtocolTime, Slot};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{collections::BTreeMap, io};

const INCOMPLETE_PACKET_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A set of host processes, and the nodes that each runs.
#[derive(Debug)]
pub struct Generation {
    pub number: u64,
    /// The id of each host's process, by the host's index.
    pub members: BTreeMap<usize, u64>,
    /// Indexed by node.
    pub node_hosts: Arc<[usize]>,
}

pub(crate) enum BridgeEvent {
    Frame(usize, Bytes),
    Changed,
}

pub struct SwitchSettings {
    pub window: Arc<Window>,
    pub slot_duration: Nanos,
    /// Whether the clock stays behind the wall clock.
    pub is_paced: bool,
    pub core_count: usize,
    /// The size of the shared mapping. With 0, all data passes the sockets.
    pub mapping_capacity: usize,
    pub host_index: usize,
    pub table: Arc<ClockTable>,
    /// Called when the watermark has reached the table's barrier. It must not call the switch.
    pub on_barrier: Box<dyn Fn() + Send + Sync>,
}

/// Totals since the switch started.
#[derive(Clone, Copy, Debug, Default)]
pub struct SwitchFigures {
    pub grant_count: u64,
    /// Those of the conservative schedule, or while the guiding run was behind.
    pub unguided_grant_count: u64,
    pub round_count: u64,
}

pub(crate) struct State {
    pub scheduler: Scheduler<Packet>,
    /// `None` while the hosts agree on the next one. The clock then stands still.
    pub generation: Option<Arc<Generation>>,
    /// The host of each node in the latest generation.
    pub node_hosts: Arc<[usize]>,
    /// The packets to other hosts that the bridge has not taken.
    pub outbox: Vec<Packet>,
    /// The latest report of each node's current process.
    pub reports: Vec<Option<NodeReport>>,
    /// The slots that nodes have saved, each with a time by which one had. Clients see none before the watermark passes that.
    pub unverified_saves: BTreeMap<Slot, ProtocolTime>,
    pub pace: Option<Pace>,
    pub figures: SwitchFigures,
    pub rewind_count: u64,
    /// Whether the bridge holds packets for this host's nodes whose data has not arrived.
    pub has_incomplete_packets: bool,
}

impl State {
    pub fn get_pace_limit(&self) -> ProtocolTime {
        self.pace.map_or(ProtocolTime::MAX, |pace| pace.get_limit(self.scheduler.is_guided()))
    }

    /// Queues a packet from a node of this host, whose index is `host_index`.
    pub fn route_packet(&mut self, packet: Packet, host_index: usize) {
        match self.node_hosts[packet.route.to.as_usize()] == host_index {
            true => packet.queue_in(&mut self.scheduler),
            false => self.outbox.push(packet),
        }
    }
}

#[derive(Default)]
pub(crate) struct Port {
    pub connection: Mutex<Option<Connection>>,
    /// Increases with each connection and each rewind. A grant or a report of an earlier epoch is dropped.
    pub epoch: AtomicU64,
}

/// Its threads run until the process ends.
pub struct Switch {
    pub(crate) settings: SwitchSettings,
    /// A thread that needs both locks takes that of a port first.
    pub(crate) state: Mutex<State>,
    pub(crate) ports: Vec<Port>,
    pub(crate) mapping: Option<Arc<SharedMapping>>,
    pub(crate) poller: OwnedFd,
    pub(crate) waker: OwnedFd,
    /// `None` in a run on one machine.
    pub(crate) bridge: Option<Sender<BridgeEvent>>,
}

impl Switch {
    /// Returns the socket for the next process of `node`. The previous one must have ended.
    pub fn connect_node(&self, node: NodeId) -> io::Result<UnixStream> {
        let port = &self.ports[node.as_usize()];
        let mut current = port.connection.lock();
        let (connection, node_socket) = Connection::open(node, &self.poller, self.mapping.clone())?;
        port.epoch.fetch_add(1, Ordering::SeqCst);
        *current = Some(connection);
        Ok(node_socket)
    }

    /// Takes the last messages of a process that has exited, and returns its last report.
    pub fn disconnect_node(&self, node: NodeId) -> Option<NodeReport> {
        self.serve_connection(node);
        *self.ports[node.as_usize()].connection.lock() = None;
        let mut state = self.state.lock();
        state.scheduler.set_request_count(node, 0);
        state.reports[node.as_usize()].take()
    }

    /// The node gets `command` before any later grant, and the clock waits until it has answered one.
    pub fn send_command(&self, node: NodeId, command: Vec<u8>) {
        if let Some(connection) = &mut *self.ports[node.as_usize()].connection.lock() {
            connection.send_frame(&ToNode::Command(command), &[], &self.poller);
        }
        self.update_scheduler(|scheduler| scheduler.request_report(node));
    }

    /// Sends `values` to the process of `node`. The returned channel gets its response, or closes if the process ends first.
    pub fn send_request(&self, node: NodeId, values: Vec<Bytes>) -> Receiver<Vec<Bytes>> {
        let (sender, receiver) = mpsc::channel();
        if let Some(connection) = &mut *self.ports[node.as_usize()].connection.lock() {
            connection.response_senders.push_back(sender);
            self.state.lock().scheduler.set_request_count(node, connection.response_senders.len());
            connection.send_frame(&ToNode::Request, &Packet::wrap_values(values), &self.poller);
        }
        receiver
    }

    /// Returns every message to `node` that was sent before `time` and arrives from then on. It waits for their data from
    /// other hosts. Returns `None` unless the clock of a running generation is at a barrier at `time`.
    pub fn list_packets_in_flight(&self, node: NodeId, time: ProtocolTime) -> Option<Vec<Packet>> {
        loop {
            let state = self.state.lock();
            let scheduler = &state.scheduler;
            if state.generation.is_none() || (scheduler.get_time(), scheduler.get_watermark()) != (time - 1, time) {
                return None;
            }
            if !state.has_incomplete_packets {
                return Some(scheduler.iter_messages(node).filter(|it| it.route.arrival >= time).cloned().collect());
            }
            drop(state);
            std::thread::sleep(INCOMPLETE_PACKET_POLL_INTERVAL);
        }
    }

    /// Queues a result of [`Switch::list_packets_in_flight`] again, after [`Switch::rewind_clock`].
    pub fn restore_packets(&self, packets: Vec<Packet>) {
        self.update_scheduler(|scheduler| packets.into_iter().for_each(|packet| packet.queue_in(scheduler)));
    }

    pub fn request_exit(&self, node: NodeId) {
        self.ports[node.as_usize()].connection.lock().iter().for_each(Connection::close_output);
    }

    pub fn read_scheduler<T>(&self, read: impl FnOnce(&Scheduler<Packet>) -> T) -> T {
        read(&self.state.lock().scheduler)
    }

    /// Changes the scheduler, and then runs the nodes that have become due.
    pub fn update_scheduler<T>(&self, change: impl FnOnce(&mut Scheduler<Packet>) -> T) -> T {
        let result = change(&mut self.state.lock().scheduler);
        self.notify_change();
        result
    }

    /// Makes the switch read the limits in the table now, instead of within a millisecond.
    pub fn notify_change(&self) {
        self.wake_worker();
        self.send_event(BridgeEvent::Changed);
    }

    /// Returns the latest report of each node's current process, indexed by node.
    pub fn list_reports(&self) -> Vec<Option<NodeReport>> {
        self.state.lock().reports.clone()
    }

    pub fn get_table(&self) -> &ClockTable {
        &self.settings.table
    }

    pub fn get_figures(&self) -> SwitchFigures {
        self.state.lock().figures
    }

    /// Returns whether the clock may run.
    pub fn has_generation(&self) -> bool {
        self.state.lock().generation.is_some()
    }

    /// Stops the clock, and returns a time that no node of any host has reached or can reach in the current generation.
    pub fn end_generation(&self) -> ProtocolTime {
        let mut state = self.state.lock();
        state.generation = None;
        self.get_unreached_time(&state)
    }

    /// During a replay the table is ahead of the scheduler.
    fn get_unreached_time(&self, state: &State) -> ProtocolTime {
        state.scheduler.get_input_time().max(self.settings.table.get_time())
    }

    /// Between two generations: sets the clock to just before `start_time`, for a replay up to `end_time`. It detaches every
    /// node, and drops every grant, report and message of the earlier generations, also those that arrive later.
    ///
    /// The table never goes back. It reads `end_time - 1` during the replay, which is therefore not paced.
    pub fn rewind_clock(&self, start_time: ProtocolTime, end_time: ProtocolTime) {
        let mut state = self.state.lock();
        assert!(state.generation.is_none(), "`end_generation` must precede `rewind_clock`");
        self.ports.iter().for_each(|port| _ = port.epoch.fetch_add(1, Ordering::SeqCst));
        state.scheduler.rewind_clock(start_time);
        state.outbox.clear();
        state.reports.fill(None);
        state.unverified_saves.clear();
        (state.rewind_count, state.has_incomplete_packets) = (state.rewind_count + 1, false);
        self.settings.table.raise_time(end_time - 1);
    }

    /// Starts the clock. The scheduler must already hold the nodes that start with `generation`.
    pub fn begin_generation(&self, generation: Generation) {
        let (mut state, SwitchSettings { is_paced, slot_duration, .. }) = (self.state.lock(), &self.settings);
        let start_time = self.get_unreached_time(&state);
        state.pace = state.pace.or(is_paced.then(|| Pace::start(start_time, *slot_duration)));
        (state.node_hosts, state.generation) = (generation.node_hosts.clone(), Some(Arc::new(generation)));
        // A recipient may have moved here, and a host has no connection to itself.
        for packet in std::mem::take(&mut state.outbox) {
            state.route_packet(packet, self.settings.host_index);
        }
        drop(state);
        self.notify_change();
    }

    /// Takes what [`RemoteHosts::send_frame`] was given on the host `host_index`.
    pub fn handle_frame(&self, host_index: usize, frame: Bytes) {
        self.send_event(BridgeEvent::Frame(host_index, frame));
    }

    pub(crate) fn send_event(&self, event: BridgeEvent) {
        if let Some(bridge) = &self.bridge {
            bridge.send(event).expect("the bridge runs until the process ends");
        }
    }

    pub(crate) fn wake_worker(&self) {
        rustix::io::write(&self.waker, &1u64.to_ne_bytes()).expect("an eventfd counts to 2^64");
    }

    /// Moves the clock of a host that has every node.
    pub(crate) fn advance_local_clock(&self, state: &mut State) {
        if state.generation.as_ref().is_some_and(|generation| generation.members.len() == 1) {
            let limit = state.get_pace_limit().min(self.settings.table.get_limit());
            let minima = state.scheduler.get_minima();
            self.advance_clock(state, minima, limit);
        }
    }

    /// Records when the first node or the clock reaches a slot.
    pub(crate) fn record_slot_start(&self, state: &State) {
        let SwitchSettings { table, slot_duration, .. } = &self.settings;
        let [first, last] = [Scheduler::get_time, Scheduler::get_front_time]
            .map(|get| get(&state.scheduler).as_nanos() / slot_duration);
        let slots = (first as u64..=last as u64).map(Slot).filter(|&slot| table.find_slot_start(slot).is_none());
        slots.for_each(|slot| table.record_slot_start(slot, get_monotonic_time()));
    }

    pub(crate) fn record_save(&self, state: &mut State, NodeReport { saved_slot, last_time, .. }: NodeReport) {
        if saved_slot > self.settings.table.get_saved_slot() && state.generation.is_some() {
            let time = state.unverified_saves.entry(saved_slot).or_insert(last_time);
            *time = last_time.min(*time);
            self.publish_saves(state);
        }
    }

    fn publish_saves(&self, state: &mut State) {
        let watermark = state.scheduler.get_watermark();
        let saves = state.unverified_saves.extract_if(.., |_, time| *time < watermark);
        saves.for_each(|(slot, _)| self.settings.table.raise_saved_slot(slot));
    }

    /// Moves the clock, and publishes it in the table.
    pub(crate) fn advance_clock(&self, state: &mut State, minima: Minima, limit: ProtocolTime) {
        let (scheduler, SwitchSettings { table, on_barrier, .. }) = (&mut state.scheduler, &self.settings);
        let (previous_time, previous_watermark) = (scheduler.get_time(), scheduler.get_watermark());
        scheduler.advance_clock(minima, limit.max(previous_time));
        let (time, watermark) = (scheduler.get_time(), scheduler.get_watermark());
        if time > previous_time {
            self.record_slot_start(state);
            table.raise_reached_time(time);
        }
        if watermark > previous_watermark {
            table.raise_watermark(watermark);
            self.publish_saves(state);
            if watermark >= table.get_barrier() {
                on_barrier();
            }
        }
    }
}
