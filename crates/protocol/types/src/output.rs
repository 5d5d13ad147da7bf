//! The actions that a node requests from its engine.

use crate::{
    BackgroundJob, BlockRef, Event, Message, Nanos, NodeId, NodeTime, Payload, PayloadId, Read, Slot, Snapshot, Timer,
    Work, Write,
};
use slotsim_state::Saveable;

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
        at: NodeTime,
        timer: Timer,
    },
    Write(Write),
    /// Makes every earlier write durable, then delivers [`crate::Input::Flushed`].
    Flush,
    /// Replaces the builder's stored snapshot in the background. Losing it costs only time.
    WriteSnapshot(Snapshot),
    /// Reads data whose flush has completed, and perhaps later data, then delivers [`crate::Input::ReadCompleted`].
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
    /// Runs a job after the earlier ones, then delivers [`crate::Input::BackgroundCompleted`].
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
    /// To send this peer a part of a payload's shard.
    ServeRetrievalPart { peer: NodeId, part_index: u32 },
}
