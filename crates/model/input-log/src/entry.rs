//! The entries of the log.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_scenario::{FaultChange, FaultCommand};
use slotsim_types::{Bitmap, Nanos, NodeId, ProtocolTime, Transfer};
use std::{io, sync::Arc};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct InputEntry {
    /// The true time from which the nodes have the input. It never decreases from one entry to the next, except at
    /// a failure, which can precede inputs that were committed before it.
    pub time: ProtocolTime,
    pub input: LoggedInput,
}

/// The order of the variants is part of the file format.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum LoggedInput {
    /// A `slotsim fault` command. It takes effect `delay` after the entry's time, because nodes read the schedule ahead.
    Fault {
        #[borsh(serialize_with = "serialize_change", deserialize_with = "deserialize_change")]
        change: FaultChange,
        delay: Nanos,
    },
    /// Transfers that builders have admitted. Every builder gets them.
    Transfers(Arc<[Transfer]>),
    /// A failure that could not be replayed. The nodes of a host or more restart from their disks, and `lost_nodes` from empty ones.
    Failure { lost_nodes: Bitmap },
    /// The process of `node` has ended without a fault, or was killed because it did not answer.
    NodeExit { node: NodeId, exit_time: ProtocolTime },
    /// It has no effect, and only the replicated log keeps it. A process that has applied it has every earlier input.
    ReadBarrier { sequence_number: u64 },
}

/// A [`FaultChange`] needs a self-describing format.
fn serialize_change(change: &FaultChange, writer: &mut impl io::Write) -> io::Result<()> {
    serde_json::to_vec(change)?.serialize(writer)
}

fn deserialize_change(reader: &mut impl io::Read) -> io::Result<FaultChange> {
    Ok(serde_json::from_slice(&Vec::<u8>::deserialize_reader(reader)?)?)
}

impl LoggedInput {
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("an input is serializable")
    }

    pub fn decode(bytes: &[u8]) -> io::Result<LoggedInput> {
        borsh::from_slice(bytes)
    }
}

impl InputEntry {
    pub fn is_failure(&self) -> bool {
        matches!(self.input, LoggedInput::Failure { .. } | LoggedInput::NodeExit { .. })
    }

    pub fn to_fault_command(&self) -> Option<FaultCommand> {
        let LoggedInput::Fault { change, delay } = &self.input else { return None };
        Some(FaultCommand { time: self.time + *delay, change: change.clone() })
    }
}
