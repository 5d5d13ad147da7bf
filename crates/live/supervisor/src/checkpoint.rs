//! What the supervisor knows about checkpoints: their times, and who holds each part.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use slotsim_types::ProtocolTime;

use crate::generation::GenerationId;
use crate::settings::HostIndex;

/// Each part is on this many hosts, so that it survives the loss of two machines. The coordinator's own copy does not count,
/// because it may share a machine with a host.
const HOLDER_COUNT: usize = 3;

/// Names the state after every event before `time`. Later checkpoints have greater ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CheckpointId {
    pub generation: GenerationId,
    pub time: ProtocolTime,
}

impl CheckpointId {
    /// The start of the run, which has no parts.
    pub const GENESIS: CheckpointId =
        CheckpointId { generation: GenerationId { number: 0, id: 0 }, time: ProtocolTime::ZERO };
}

/// The owner of a part, or the holder of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Party {
    Host(HostIndex),
    Coordinator,
}

impl Party {
    pub fn get_host(self) -> Option<HostIndex> {
        if let Party::Host(host) = self { Some(host) } else { None }
    }
}

pub type PartDigest = [u8; 32];
/// The holders of each owner's part.
pub type PartHolders = BTreeMap<Party, BTreeSet<Party>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointPlan {
    pub id: CheckpointId,
    /// An owner is among the holders of its part.
    pub holders: PartHolders,
}

/// A complete checkpoint. The default is genesis.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub id: CheckpointId,
    /// By owner.
    pub digests: BTreeMap<Party, PartDigest>,
}

/// The durable parts that one process has of the latest checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredParts {
    pub id: CheckpointId,
    pub digests: BTreeMap<Party, PartDigest>,
    pub is_abandoned: bool,
}

/// One process's answer to [`Output::VerifyCheckpoint`](crate::Output::VerifyCheckpoint).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Verification {
    pub intact_parts: BTreeSet<Party>,
    pub mismatched_nodes: BTreeSet<slotsim_types::NodeId>,
}

impl CheckpointPlan {
    /// Returns the checkpoint once every holder has the same bytes of each part as its owner.
    pub(crate) fn try_complete(&self, reports: &BTreeMap<Party, &StoredParts>) -> Option<Checkpoint> {
        let get_digest = |holder, owner| reports.get(holder).filter(|it| it.id == self.id)?.digests.get(owner);
        let digests = self.holders.iter().map(|(owner, holders)| {
            let digest = get_digest(owner, owner)?;
            holders.iter().all(|holder| get_digest(holder, owner) == Some(digest)).then_some((*owner, *digest))
        });
        Some(Checkpoint { id: self.id, digests: digests.collect::<Option<_>>()? })
    }
}

/// Returns the `members` that hold the part of `owner`, which are the first ones from its index on, or the coordinator too.
pub(crate) fn select_holders(
    owner: Party,
    members: &BTreeSet<HostIndex>,
    is_directory_shared: bool,
) -> BTreeSet<Party> {
    let first_host = owner.get_host().unwrap_or(0);
    let hosts = members.range(first_host..).chain(members.range(..first_host));
    let hosts = hosts.take(HOLDER_COUNT).copied().map(Party::Host);
    match owner {
        Party::Host(_) => hosts.collect(),
        Party::Coordinator => hosts.filter(|_| !is_directory_shared).chain([owner]).collect(),
    }
}
