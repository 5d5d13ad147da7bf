//! What the model needs from an engine.

use crate::calendar::FaultCalendar;
use crate::damage::DiskDamage;
use crate::event::{EventKind, PendingEvent};
use slotsim_recording::Measurement;
use slotsim_types::{
    BlockRef, Event, Fragment, Input, Nanos, Node, NodeId, Output, ProtocolTime, Read, ReadResult, Snapshot,
    StoredState, Write,
};

/// The durable data of the machines' disks. A write reaches it when the model completes its flush.
pub trait Storage {
    /// The part of one disk's data that is kept in its [`crate::Machine`].
    type Contents;
    /// A failure of the host. The machine must get no further event.
    type Error;

    /// Sees a write that is not durable yet. It must not change the result of any other method.
    fn observe_write(&mut self, _write: &Write) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Forgets the observed writes that have not become durable, because the node has stopped.
    fn discard_unsynced_writes(&mut self) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Makes `writes` durable.
    fn sync_writes(
        &mut self,
        contents: &mut Self::Contents,
        writes: impl Iterator<Item = Write>,
    ) -> Result<(), Self::Error>;

    /// Makes repaired shards of proven blocks durable (P4).
    fn sync_shards(&mut self, contents: &mut Self::Contents, shards: &[Fragment]) -> Result<(), Self::Error>;

    /// Replaces a builder's snapshot, so that a restart finds it.
    fn write_snapshot(&mut self, contents: &mut Self::Contents, snapshot: Snapshot);

    fn read(&mut self, contents: &Self::Contents, read: Read) -> Result<ReadResult, Self::Error>;

    /// Returns what a restarted node finds.
    fn load_state(&mut self, contents: &Self::Contents) -> StoredState;

    /// Damages the disk of a node that is down.
    fn apply_damage(
        &mut self,
        contents: &mut Self::Contents,
        node: NodeId,
        damage: DiskDamage,
    ) -> Result<(), Self::Error>;
}

/// The surroundings of a machine while it handles one event, the *current* one.
pub trait Engine: Storage {
    fn get_event(&mut self) -> &mut PendingEvent;

    /// Removes the current event, and returns its input. The model calls
    /// either this or [`Engine::postpone_event`] once for each event.
    fn take_input(&mut self) -> Input;

    /// Queues the current event again at `time`, with the same order.
    fn postpone_event(&mut self, time: ProtocolTime);

    /// Queues an event of the current machine, and returns its input, which is [`crate::NO_INPUT`], for the caller to fill.
    fn schedule_event(&mut self, time: ProtocolTime, order: u64, kind: EventKind) -> &mut Input;

    /// Like [`Engine::schedule_event`], for a message to the other node `to`.
    fn schedule_message(&mut self, to: NodeId, time: ProtocolTime, order: u64, kind: EventKind) -> &mut Input;

    /// Starts loading into the cache what [`Engine::schedule_message`] reads. `to` need not be a node of the run.
    fn prefetch_route(&self, _to: NodeId) {}

    /// Returns a buffer for the outputs of handlers, which is empty between them.
    fn get_outputs(&mut self) -> &mut Vec<Output>;

    fn get_calendar(&mut self) -> &mut FaultCalendar;

    /// Calls [`FaultCalendar::load_actions`] for at least `time`, and queues the resulting events.
    fn load_fault_actions(&mut self, time: ProtocolTime);

    /// Waits until no further fault command can take effect by `time`, which a busy core reaches ahead of the clock. Returns
    /// whether the calendar has changed.
    #[inline(always)]
    fn wait_for_fault_commands(&mut self, _time: ProtocolTime) -> Result<bool, Self::Error> {
        Ok(false)
    }

    /// Returns the node for a start of the machine `id`.
    fn create_node(&mut self, id: NodeId) -> Box<dyn Node>;

    /// Starts the work of a proof.
    fn start_proof(&mut self, _block: BlockRef, _cpu_time: Nanos) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Ends the work of every proof early. [`Engine::finish_proof`] then follows for each of them.
    fn cancel_proofs(&mut self) {}

    /// Waits for the work of a proof, and returns the CPU time that it took.
    fn finish_proof(&mut self, _block: BlockRef, modelled_cpu_time: Nanos) -> Result<Nanos, Self::Error> {
        Ok(modelled_cpu_time)
    }

    /// The times that one process of a node passes to the `record` methods never decrease.
    fn record_event(&mut self, node: NodeId, time: ProtocolTime, event: &Event);

    fn record_measurement(&mut self, time: ProtocolTime, measurement: Measurement);

    /// Counts a message toward the slot of `time`.
    fn record_sent_message(&mut self, node: NodeId, time: ProtocolTime, wire_size: usize);

    /// Counts a message that a fault or a full queue has dropped.
    fn record_dropped_message(&mut self) {}

    /// Counts a message that the downlink has accepted.
    fn record_received_message(&mut self, _wire_size: u32) {}
}
