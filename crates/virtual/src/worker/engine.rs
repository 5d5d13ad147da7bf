//! What the machines of one worker have in common: their event queue, their chain and their collector.

use crate::{
    archive::SharedChain,
    disk::DiskContents,
    placement::{Location, Placement},
    queue::{EventKey, EventQueue},
    schedule::{Outbox, Schedule},
    setup::Setup,
};
use parking_lot::Mutex;
use slotsim_machine::{DiskDamage, Engine, EventKind, FaultCalendar, PendingEvent, ScheduledEvent, Storage};
use slotsim_results::{EventCollector, Measurement};
use slotsim_types::{
    BlockRef, Event, Fragment, Input, Nanos, Node, NodeId, Output, ProtocolTime, Read, ReadResult, Slot, Snapshot,
    StoredState, Write,
};
use std::{convert::Infallible, sync::Arc};

/// Receives the node, the true time and the event of every report.
pub type Observer<'a> = &'a mut (dyn FnMut(NodeId, ProtocolTime, &Event) + Send);

pub struct WorkerEngine<'a> {
    pub(super) setup: &'a Setup,
    pub(super) locations: &'a [Location],
    pub(super) index: u32,
    pub(super) schedule: Schedule,
    /// The key of the event being handled.
    pub(super) current_key: EventKey,
    pub(super) outputs: Vec<Output>,
    /// Messages for other workers, indexed by worker.
    pub outboxes: Vec<Outbox>,
    pub(super) calendar: FaultCalendar,
    pub chain: Arc<Mutex<SharedChain>>,
    pub collector: EventCollector,
    pub observer: Option<Observer<'a>>,
    /// The bytes and the messages that each machine has sent during the slot.
    pub(super) sent_counts: Vec<(u64, u64)>,
    /// Increases with each message to another node, and with each proof.
    pub(super) send_count: u64,
}

impl<'a> WorkerEngine<'a> {
    pub fn new(
        setup: &'a Setup,
        placement: &'a Placement,
        index: usize,
        first_slot: Slot,
        collector: EventCollector,
        observer: Option<Observer<'a>>,
    ) -> WorkerEngine<'a> {
        let first_interval =
            setup.model.config.get_slot_start(first_slot)..setup.model.config.get_slot_start(first_slot + 1);
        WorkerEngine {
            setup,
            locations: &placement.locations,
            index: index as u32,
            schedule: Schedule::new(EventQueue::new(placement.window_lengths[index].clone(), first_interval)),
            current_key: EventKey { time: ProtocolTime::ZERO, order: 0, node_index: 0, event_index: 0 },
            outputs: Vec::new(),
            outboxes: placement.workers.iter().map(|_| Outbox::default()).collect(),
            calendar: FaultCalendar::new(setup.faults.clone(), ProtocolTime::ZERO),
            chain: Arc::default(),
            collector,
            observer,
            sent_counts: vec![(0, 0); placement.workers[index].len()],
            send_count: 0,
        }
    }

    /// Queues `event` if its node belongs to this worker.
    pub fn queue_local_event(&mut self, event: ScheduledEvent) {
        let location = self.locations[event.node.as_usize()];
        if location.get_worker() == self.index {
            self.schedule.push(event.time, event.order, location.get_node_index(), event.kind);
        }
    }
}

impl Storage for WorkerEngine<'_> {
    type Contents = DiskContents;
    type Error = Infallible;

    #[inline]
    fn sync_writes(&mut self, disk: &mut DiskContents, writes: impl Iterator<Item = Write>) -> Result<(), Infallible> {
        writes.for_each(|write| disk.apply_write(write, &self.chain));
        Ok(())
    }

    fn sync_shards(&mut self, disk: &mut DiskContents, shards: &[Fragment]) -> Result<(), Infallible> {
        disk.restore_shards(&self.chain.lock(), shards);
        Ok(())
    }

    fn write_snapshot(&mut self, disk: &mut DiskContents, snapshot: Snapshot) {
        disk.write_snapshot(snapshot);
    }

    fn read(&mut self, disk: &DiskContents, read: Read) -> Result<ReadResult, Infallible> {
        Ok(disk.read(&self.chain.lock(), read))
    }

    fn load_state(&mut self, disk: &DiskContents) -> StoredState {
        disk.load_state(&self.chain.lock())
    }

    fn apply_damage(&mut self, disk: &mut DiskContents, node: NodeId, damage: DiskDamage) -> Result<(), Infallible> {
        match damage {
            DiskDamage::Empty => *disk = DiskContents::new(&self.setup.model.config, node),
            _ => disk.apply_damage(&self.chain.lock(), damage),
        }
        Ok(())
    }
}

impl Engine for WorkerEngine<'_> {
    #[inline(always)]
    fn get_event(&mut self) -> &mut PendingEvent {
        self.schedule.get_event(&self.current_key)
    }

    #[inline(always)]
    fn take_input(&mut self) -> Input {
        self.schedule.take_input(&self.current_key)
    }

    #[inline(always)]
    fn postpone_event(&mut self, time: ProtocolTime) {
        self.schedule.queue.push(EventKey { time, ..self.current_key });
    }

    #[inline(always)]
    fn schedule_event(&mut self, time: ProtocolTime, order: u64, kind: EventKind) -> &mut Input {
        self.schedule.push(time, order, self.current_key.node_index, kind)
    }

    #[inline(always)]
    fn schedule_message(&mut self, to: NodeId, time: ProtocolTime, order: u64, kind: EventKind) -> &mut Input {
        let location = self.locations[to.as_usize()];
        self.send_count += 1;
        if location.get_worker() == self.index {
            self.schedule.push(time, order, location.get_node_index(), kind)
        } else {
            self.outboxes[location.get_worker() as usize].push(time, order, location.get_node_index(), kind)
        }
    }

    #[inline(always)]
    fn prefetch_route(&self, to: NodeId) {
        slotsim_types::prefetch_line(self.locations.as_ptr().wrapping_add(to.as_usize()));
    }

    #[inline(always)]
    fn get_outputs(&mut self) -> &mut Vec<Output> {
        &mut self.outputs
    }

    #[inline(always)]
    fn get_calendar(&mut self) -> &mut FaultCalendar {
        &mut self.calendar
    }

    /// Loads the actions up to one slot after `time`, so that no window of theirs has started.
    #[cold]
    fn load_fault_actions(&mut self, time: ProtocolTime) {
        let is_local = |node: NodeId| self.locations[node.as_usize()].get_worker() == self.index;
        let events = self.calendar.load_actions(time + self.setup.model.config.timing.slot_duration, is_local);
        events.into_iter().for_each(|event| self.queue_local_event(event));
    }

    fn create_node(&mut self, id: NodeId) -> Box<dyn Node> {
        self.setup.create_node(id)
    }

    fn start_proof(&mut self, _block: BlockRef, _cpu_time: Nanos) -> Result<(), Infallible> {
        self.send_count += 1;
        Ok(())
    }

    #[inline(always)]
    fn record_event(&mut self, node: NodeId, time: ProtocolTime, event: &Event) {
        self.collector.record_event(node, time, event);
        if let Some(observer) = &mut self.observer {
            observer(node, time, event);
        }
    }

    fn record_measurement(&mut self, time: ProtocolTime, measurement: Measurement) {
        self.collector.record_measurement(time, measurement);
    }

    #[inline(always)]
    fn record_sent_message(&mut self, node: NodeId, time: ProtocolTime, wire_size: usize) {
        if time >= self.schedule.queue.get_interval_end() {
            self.collector.record_traffic(node, time, wire_size as u64, 1);
            return;
        }
        let (byte_count, message_count) = &mut self.sent_counts[self.current_key.node_index as usize];
        *byte_count += wire_size as u64;
        *message_count += 1;
    }
}
