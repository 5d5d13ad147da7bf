//! The contract between a node and the engine that drives it.

use crate::{
    BackgroundResult, BlockRef, Context, Message, Nanos, NodeId, NodeTime, Payload, PayloadId, PrefetchStage,
    ReadPurpose, ReadResult, Slot, Snapshot, StoredState, Timer, Transfer,
};
use slotsim_state::{LoadResult, Loader, Saveable, Saver, Section};

/// A paused node keeps this many inputs and drops later messages, as full socket buffers would.
pub const MAX_HELD_INPUT_COUNT: usize = 4096;

/// A validator or builder: a state machine that reads no clock, socket, disk or global random source.
///
/// An engine creates a new node for every start, delivers [`Input::Start`] first, and carries out the outputs of each
/// call in order. It delivers messages and timers in the order of their timestamps, so that a message which arrived
/// by a deadline is handled before the timer of that deadline (O1). After a failed write or flush it delivers
/// nothing more (R4).
pub trait Node: Send {
    fn handle_input(&mut self, context: &mut Context, input: Input);

    fn get_status(&self) -> Status;

    /// Saves the node's whole state. Only the nodes of tests may keep the default, which panics.
    fn save_node(&self, _saver: &mut Saver) -> SavedNode {
        panic!("{} does not implement `save_node`", std::any::type_name::<Self>())
    }

    /// Gives a new node, which has had no input, the state in `saved`. The saved node may have had other wrappers.
    fn restore_node(&mut self, _loader: &mut Loader, _saved: &SavedNode) -> LoadResult<()> {
        panic!("{} does not implement `restore_node`", std::any::type_name::<Self>())
    }

    /// Returns whether the node would not need `timer` if it were due now. Such a timer is not delivered. A later input may
    /// change the result.
    fn is_timer_obsolete(&self, _timer: Timer) -> bool {
        false
    }

    /// Returns a payload that the node has in memory, with which it would answer [`Input::PayloadRequested`] at once.
    fn find_payload(&self, _id: &PayloadId) -> Option<Payload> {
        None
    }

    /// Returns a builder's state after its latest executed saved slot.
    fn get_saved_state(&self) -> Option<Snapshot> {
        None
    }

    /// Tells the wrappers how far the node's clock is ahead of true time. An engine calls it before the first input and
    /// after each step. The protocol must not use it.
    fn set_trace_offset(&mut self, _clock_offset: Nanos) {}

    /// Starts loading into the cache what handling `input` is likely to touch. Calling it is optional.
    fn prefetch_state(&self, _input: &Input, _stage: PrefetchStage) {}
}

#[derive(Saveable)]
pub struct SavedNode {
    pub id: NodeId,
    pub honest_state: Section,
    /// `None` if the node has no wrapper that injects faults.
    pub fault_state: Option<Section>,
}

/// Creates a node with the engine's wrappers. Loading a node takes it from the environment.
pub type NodeConstructor = std::sync::Arc<dyn Fn(NodeId) -> Box<dyn Node> + Send + Sync>;

impl Saveable for Box<dyn Node> {
    fn save_state(&self, saver: &mut Saver) {
        self.save_node(saver).save_state(saver);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        let saved: SavedNode = loader.load_value()?;
        let mut node = loader.get_environment_value::<NodeConstructor>()?(saved.id);
        node.restore_node(loader, &saved).map(|()| node)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// False from a restart until the node has a vote certificate above its restart slot and at its peers' heads (R3).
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

#[derive(Clone, Debug, Saveable)]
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
    /// stand for a reading of its clock. It holds the step, which is positive if it is forward. An engine with clients must deliver
    /// it before any other input on the stepped clock.
    ClockStepped(Nanos),
    /// The oldest outstanding [`crate::Output::Flush`] has completed. There is one for each, even if they shared an fsync.
    Flushed,
    ReadCompleted {
        purpose: ReadPurpose,
        result: ReadResult,
    },
    /// The prover finished an [`crate::Output::Prove`] that was not cancelled.
    ProofComputed(BlockRef),
    /// One of the run's seeded retrievals asks for the payload of a proven record. The answer is one
    /// [`crate::Output::PayloadRetrieved`], which may serve several requests.
    PayloadRequested(PayloadId),
    /// Transfers from the input log, for a builder. It causes no output, and may repeat earlier transfers.
    TransfersLogged(std::sync::Arc<[Transfer]>),
    /// The disk found that its shard of a proven block fails its checksum.
    ShardLost(PayloadId),
    /// The disk has its shard of a block that the latest commit proved. It kept the shard when its chain was damaged.
    ShardFound(PayloadId),
    BackgroundCompleted(BackgroundResult),
}
