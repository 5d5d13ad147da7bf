//! The contract between a node and the engine that drives it.

use crate::{
    BackgroundJob, BackgroundResult, BlockRef, BroadcastId, Context, Event, GossipTimer, Message, Nanos, NodeId,
    Payload, PayloadId, PrefetchStage, Read, ReadResult, Slot, Snapshot, StoredState, Transfer, Write,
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
        received_at: Nanos,
        message: Message,
    },
    Timer(Timer),
    /// The node's clock has stepped, in either direction. Timers count elapsed time, so the node sets those again that
    /// stand for a reading of its clock. It holds the step, which is positive if it is forward. An engine with clients must deliver
    /// it before any other input on the stepped clock.
    ClockStepped(Nanos),
    /// The oldest outstanding [`Output::Flush`] has completed. There is one for each, even if they shared an fsync.
    Flushed,
    ReadCompleted {
        purpose: ReadPurpose,
        result: ReadResult,
    },
    /// The prover finished an [`Output::Prove`] that was not cancelled.
    ProofComputed(BlockRef),
    /// One of the run's seeded retrievals asks for the payload of a proven record. The answer is one
    /// [`Output::PayloadRetrieved`], which may serve several requests.
    PayloadRequested(PayloadId),
    /// Transfers from the input log, for a builder. It causes no output, and may repeat earlier transfers.
    TransfersLogged(std::sync::Arc<[Transfer]>),
    /// The disk found that its shard of a proven block fails its checksum.
    ShardLost(PayloadId),
    /// The disk has its shard of a block that the latest commit proved. It kept the shard when its chain was damaged.
    ShardFound(PayloadId),
    BackgroundCompleted(BackgroundResult),
}

#[derive(Clone, Debug, Saveable)]
pub enum Output {
    /// The recipient may be the node itself, in which case no link is involved.
    Send {
        to: NodeId,
        message: Message,
    },
    /// Delivers `timer` when as much time has elapsed as `at` is ahead of the node's clock now, and never before the
    /// clock reads `at` unless the clock steps meanwhile. Timers cannot be cancelled.
    SetTimer {
        at: Nanos,
        timer: Timer,
    },
    Write(Write),
    /// Makes every earlier write durable, then delivers [`Input::Flushed`].
    Flush,
    /// Replaces the builder's stored snapshot in the background. Losing it costs only time.
    WriteSnapshot(Snapshot),
    /// Reads data whose flush has completed, and perhaps later data, then delivers [`Input::ReadCompleted`].
    Read {
        purpose: ReadPurpose,
        read: Read,
    },
    /// Burns `cpu_time` on a core of its own, and cancels the unfinished jobs of other slots. Jobs of one slot run in
    /// parallel, because an equivocating proposer decides only later which of a builder's blocks is certified.
    Prove {
        block: BlockRef,
        cpu_time: Nanos,
    },
    /// Runs a job after the earlier ones, then delivers [`Input::BackgroundCompleted`].
    Background(BackgroundJob),
    PayloadRetrieved {
        id: PayloadId,
        result: Result<Payload, RetrievalError>,
    },
    /// The handler did this work before its following outputs. The virtual engine charges it as time.
    Work(Work),
    Report(Event),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum RetrievalError {
    /// More than N - W validators have denied their shards, or the shards do not encode the payload.
    Unavailable,
    /// Too few shards have arrived in the 8 slots after the latest request.
    Timeout,
    /// The node is at its limit of retrievals.
    Overloaded,
}

/// Why a node reads from its disk. The engine returns it unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum ReadPurpose {
    /// To answer this peer.
    Serve(NodeId),
    /// To send this peer a shard, or a denial.
    ServeShard { peer: NodeId, slot: Slot },
    /// To send this peer a part of a snapshot's shard.
    ServePart { peer: NodeId, part_index: u32 },
    /// To execute saved blocks again.
    Replay,
    /// To reopen the snapshot of the restored tip's interval (C5).
    SnapshotBlock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum Timer {
    /// The observation deadline of this slot.
    Deadline(Slot),
    /// The start of a slot that the validator proposes, or for which it holds an early block.
    SlotStart(Slot),
    /// The time to bid for this slot.
    Bid(Slot),
    /// A builder sends the shards of its block, after the prover and the gossip have started.
    Shards,
    Broadcast(BroadcastId),
    /// A relay's batch of attestations is due.
    Batch(u64),
    /// A proposer checks whether it has enough observations of this slot.
    ObservationCollection(Slot),
    Sampling(Slot),
    Sync(u64),
    Retrieval(u64),
    /// A round of repair may start, or its requests may have timed out.
    Repair,
    /// A rebuilder checks the progress of the collection with this id.
    RepairCollection(u64),
    Gossip(GossipTimer),
    /// Reserved for the wrappers that inject faults.
    Fault(u64),
    /// A step in spreading the proofs of this slot's blocks.
    Proof(ProofTimer, Slot),
    /// A builder asks validators for what it lacks of this slot's blocks (A6).
    EarlyRequests(Slot),
    /// A validator's uplink is free for further answers to builders (A6).
    Uploads,
    /// A node for which this slot is not complete demands its observations (O5).
    ObservationDemand(Slot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum ProofTimer {
    Forward,
    Query,
    Request,
    /// The oldest pending verification has ended. This timer and the next have no slot.
    Verification,
    GossipHeartbeat,
    GossipRepair,
}

/// CPU work whose duration the virtual engine models.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum Work {
    Ed25519Signing,
    Ed25519Verification,
    BlsSigning,
    BlsVerification,
    BlsHintComputation,
    BlsHintedVerification,
    BlsAggregation {
        signature_count: u32,
    },
    Hashing {
        byte_count: u32,
    },
    /// Erasure coding of a payload, and both Merkle trees.
    Encoding {
        byte_count: u32,
    },
    Decoding {
        byte_count: u32,
    },
    /// Generating or executing the transfers of a payload.
    Execution {
        byte_count: u32,
    },
}
