//! What the supervisor tells a driver to do.

use std::collections::{BTreeMap, BTreeSet};

use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::cause::Cause;
use crate::checkpoint::{Checkpoint, CheckpointPlan};
use crate::entry::InputEntry;
use crate::generation::{Address, GenerationId};
use crate::lineage::Lineage;
use crate::log::LogWrite;
use crate::message::{Message, SnapshotMessage};
use crate::settings::{HostIndex, JoinedHost, ProcessId};

#[derive(Clone, Debug)]
pub enum Output {
    /// Append this to the log's file, or replace that, atomically.
    /// If [`LogWrite::needs_sync`], it must be durable before any later output.
    WriteLog(LogWrite),
    /// The message may be lost, delayed, reordered or duplicated.
    Send { to: Address, message: Message },
    /// Read a batch of the archived inputs from [`SnapshotMessage::get_input_range`], and send the message with it.
    SendSnapshot { to: Address, message: SnapshotMessage },
    /// The hosts that have joined, in the order of their indices. It precedes every output that names one of them.
    LearnHosts(Vec<JoinedHost>),
    /// A committed input. A process gets all of them, from the run's first on, each before any bound that reaches its time.
    /// Their times never decrease. It may miss the transient inputs of other processes.
    ApplyInput(InputEntry),
    /// The run's first inputs, up to this count, may be reported as durable. Transient inputs do not count, and each of the
    /// others has been in an `ApplyInput`.
    AcknowledgeInputs(usize),
    /// The nodes may run up to and including this time.
    RaiseBound(ProtocolTime),
    /// The nodes may show clients the records up to and including this slot.
    RaisePublishedSlot(Slot),
    /// A generation with this process has started. A host empties the stores in `losses`, and starts each of its nodes that
    /// does not run. The parts of earlier generations may be deleted, except those of a replay's checkpoint.
    Start(Lineage),
    /// Save this process's part at the plan's time, which no earlier `RaiseBound` has reached, and copy it to its holders.
    /// Each holder answers with [`Input::PartStored`](crate::Input::PartStored). An incomplete checkpoint is abandoned.
    TakeCheckpoint(CheckpointPlan),
    /// No replay begins before this checkpoint any more, so the parts with smaller ids may be deleted.
    CheckpointComplete(Checkpoint),
    /// Answer with [`Input::CheckpointVerified`](crate::Input::CheckpointVerified) for the stores of `nodes`. Change no file.
    VerifyCheckpoint { generation: GenerationId, checkpoint: Checkpoint, nodes: BTreeSet<NodeId> },

    /// Host: leave the current generation, exchange nothing more with processes outside `members`, and answer with
    /// [`Input::Fenced`](crate::Input::Fenced). Change no file. The protocol clock stands until the next `Start`. If
    /// `must_stop_nodes`, first end every node.
    Fence { generation: GenerationId, members: BTreeMap<HostIndex, ProcessId>, must_stop_nodes: bool },
    /// Host: the nodes may run past the end of the replay of this generation.
    EndReplay(GenerationId),
    /// Host: rebuild the archives of `nodes`, which are about to restart from their disks, and answer with
    /// [`Input::RebuildFinished`](crate::Input::RebuildFinished). No timeout runs meanwhile, so the rebuild needs its own.
    FinishRebuild { generation: GenerationId, nodes: BTreeSet<NodeId> },
    /// Host: the run continues without this process. End the nodes and exit.
    Exit,
    /// Host: no other host or no coordinator remains to answer [`Input::Leave`](crate::Input::Leave).
    RefuseHandover,

    /// Coordinator: answer with the validators that are Byzantine, or whose disks a fault damages at `time` or later. The
    /// answer must include the effect of `pending_inputs`, which have not been in an `ApplyInput` yet.
    ListFaultyValidators { generation: GenerationId, time: ProtocolTime, pending_inputs: Vec<InputEntry> },
    /// Coordinator: answer whether `holders` have enough shards of every unexpired payload. No timeout runs meanwhile, so
    /// the check needs its own.
    CheckShards { generation: GenerationId, holders: BTreeSet<NodeId>, node_hosts: Vec<HostIndex> },
    /// Coordinator: the hosts for which the others wait most of the time have changed.
    SlowHosts(BTreeSet<HostIndex>),
    /// Standby: it has sealed the hosts, and is the coordinator from now on.
    TakeOver,
    /// Coordinator: the recovery has come further than before, so a timeout for lack of progress starts again.
    RecoveryAdvanced,
    /// Coordinator: the cause for which the recovery waits has changed. `Start` ends the wait.
    Wait(Cause),
    /// Coordinator: stop the run. No output follows. After [`Cause::Replaced`], leave the hosts alone.
    Stop(Cause),
}
