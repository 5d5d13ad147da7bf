//! The contract between a node and the engine that drives it.

use crate::{
    BackgroundResult, BlockRef, Context, Message, MessageClasses, NodeId, NodeTime, Payload, PayloadId, ReadPurpose,
    ReadResult, Slot, Snapshot, StateParts, StoredState, Timer, Transfer,
};

/// A validator or builder: a state machine that reads no clock, socket, disk or global random source.
///
/// An engine creates a new node for every start, delivers [`Input::Start`] first, and carries out the outputs of each
/// call in order. It delivers messages and timers in the order of their timestamps, so that a message which arrived
/// by a deadline is handled before the timer of that deadline (O1). After a failed write or flush it delivers
/// nothing more (R4).
pub trait Node: Send {
    fn handle_input(&mut self, context: &mut Context, input: Input);

    fn get_status(&self) -> Status;

    /// Returns whether `timer` will have no effect, whatever inputs precede it. An engine need not deliver it then.
    fn is_timer_obsolete(&self, _timer: Timer) -> bool {
        false
    }

    /// Returns the classes of messages that lead to no message, timer or job until the node has handled some other input.
    /// An engine may keep such messages until that input, and deliver them just before it with their own timestamps.
    fn get_silent_classes(&self) -> MessageClasses {
        MessageClasses::NONE
    }

    /// Returns a payload that the node has in memory, with which it would answer [`Input::PayloadRequested`] at once.
    fn find_payload(&self, _id: &PayloadId) -> Option<Payload> {
        None
    }

    /// Returns a builder's state after its latest executed saved slot.
    fn get_saved_state(&self) -> Option<Snapshot> {
        None
    }

    /// Starts loading `parts` of the state into the cache. Calling it is optional.
    fn prefetch_state(&self, _parts: StateParts, _stage: PrefetchStage) {}
}

/// The part of a node's state that [`Node::prefetch_state`] loads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchStage {
    /// The node's own fields. This stage reads none of them.
    Fields,
    /// The heap buffers to which those fields point.
    Buffers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// False from a restart until the node has a vote certificate above its restart slot (R3).
    pub is_caught_up: bool,
    /// The node is caught up, and its disk has every unexpired shard of a payload that is not lost (P5). Another
    /// node's disk may then be replaced. Nothing else waits for it.
    pub is_ready: bool,
    /// Every record up to this slot may be shown to clients (V5).
    pub saved_slot: Slot,
    pub missing_shard_count: usize,
    /// Blocks, payloads and requests held in memory.
    pub buffered_item_count: usize,
}

#[derive(Clone, Debug)]
pub enum Input {
    /// `None` only for the first start of a run, which precedes slot 1. Every other start is a restart (R1), whatever
    /// the disk holds.
    Start(Option<Box<StoredState>>),
    /// `from` is authenticated and is a node of the run. `received_at` is on the node's clock.
    Message {
        from: NodeId,
        received_at: NodeTime,
        message: Message,
    },
    Timer(Timer),
    /// The node's clock has stepped, in either direction. Timers count elapsed time, so the node sets those again that
    /// stand for a reading of its clock.
    ClockStepped,
    /// The oldest outstanding [`crate::Output::Flush`] has completed. There is one for each, even if they shared an fsync.
    Flushed,
    ReadCompleted {
        purpose: ReadPurpose,
        result: ReadResult,
    },
    /// The prover finished an [`crate::Output::Prove`] that was not cancelled.
    ProofComputed(BlockRef),
    /// A client asks for the payload of a proven record. The answer is one [`crate::Output::PayloadRetrieved`], which may
    /// serve several requests.
    PayloadRequested(PayloadId),
    /// A client submits a transfer to a builder.
    TransferSubmitted(Transfer),
    /// The disk found that its shard of a proven block fails its checksum.
    ShardLost(PayloadId),
    /// The disk has its shard of a block that the latest commit proved. It kept the shard when its chain was damaged.
    ShardFound(PayloadId),
    BackgroundCompleted(BackgroundResult),
}
