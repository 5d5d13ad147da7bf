//! What the supervisor tells a driver to do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotsim_types::{Nanos, NodeId};

use crate::cause::Cause;
use crate::entry::{Address, Generation, GenerationId, InputEntry, Restart};
use crate::log::LogWrite;
use crate::message::Message;
use crate::settings::{HostIndex, ProcessId};

#[derive(Clone, Debug)]
pub enum Output {
    /// Append this to the log's file, atomically. If [`LogWrite::needs_sync`], it must be durable before any later output.
    WriteLog(LogWrite),
    /// The message may be lost, delayed, reordered or duplicated.
    Send { to: Address, message: Message },
    /// A committed input. A process gets all of them, from the run's first on, each before any bound that reaches its time.
    /// Their times never decrease.
    ApplyInput(InputEntry),
    /// The nodes may run up to and including this time.
    RaiseBound(Nanos),
    /// A generation with this process has started. A host empties the stores in `losses`, and starts each of its nodes that
    /// does not run.
    Start(Lineage),

    /// Host: leave the current generation, exchange nothing more with processes outside `members`, and answer with
    /// [`Input::Fenced`](crate::Input::Fenced). Change no file. The protocol clock stands until the next `Start`. If
    /// `must_stop_nodes`, which happens only on the wall clock, first end every node.
    Fence { generation: GenerationId, members: BTreeMap<HostIndex, ProcessId>, must_stop_nodes: bool },
    /// Host: the run continues without this process. End the nodes and exit.
    Exit,

    /// Coordinator: answer with the validators that are Byzantine, or whose disks a fault damages at `time` or later. The
    /// answer must include the effect of `pending_inputs`, which have not been in an `ApplyInput` yet.
    ListFaultyValidators { generation: GenerationId, time: Nanos, pending_inputs: Vec<InputEntry> },
    /// Coordinator: answer whether `holders` have enough shards of every unexpired payload. No timeout runs meanwhile, so
    /// the check needs its own.
    CheckShards { generation: GenerationId, holders: BTreeSet<NodeId>, node_hosts: Vec<HostIndex> },
    /// Coordinator: the cause for which the recovery waits has changed. `Start` ends the wait.
    Wait(Cause),
    /// Coordinator: stop the run. No output follows. After [`Cause::Replaced`], leave the hosts alone.
    Stop(Cause),
}

/// The generations of a run that have started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The current one is last.
    pub generations: Vec<(Arc<Generation>, Arc<Restart>)>,
    /// The current host of each node.
    pub node_hosts: Vec<HostIndex>,
}
