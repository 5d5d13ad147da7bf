//! The Unix sockets of a host's regenerator, and their messages.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_store::ArchiveExtent;
use slotsim_types::{Bitmap, NodeId, PayloadId, Slot};
use std::time::Duration;

/// In the host's run directory.
pub const DIRECTORY_NAME: &str = "rebuild";
/// Takes datagrams, each a `(NodeId, ArchiveReport)`.
pub const REPORT_SOCKET_NAME: &str = "report-socket-path";
/// A connection carries one [`Query`], and one `Result<Vec<u8>, String>` back. It sees every earlier report.
pub const QUERY_SOCKET_NAME: &str = "query-socket-path";
/// Holds a little-endian `u64` for each slot.
pub const FINGERPRINT_FILE_NAME: &str = "fingerprints";
/// See [`crate::damage_flags`].
pub const DAMAGE_FILE_NAME: &str = "damage-flags";
/// After this time a query stops waiting for a shard, so that its node shows that it is not stuck, and asks again.
pub const SHARD_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// Returns `()`.
    SetExtent(NodeId, ArchiveExtent),
    /// Returns the `ChainBounds`.
    Bounds(NodeId),
    /// Returns a `Vec<Vec<u8>>` of encoded `CommittedBlock`s from this slot on.
    Blocks(NodeId, Slot),
    /// Returns an `Option<Option<Fragment>>`, which is `None` if the shard is not generated yet.
    Shard(NodeId, PayloadId),
    /// Returns the [`LackingShards`] of the validators whose files seem to lack their shard of `payload`. The payloads up to
    /// `audited_slot` have had their first audit.
    LackingShards { validators: Bitmap, payload: PayloadId, audited_slot: Slot },
    /// Returns `()` once the files of the validators have the audited shards of the payload that they hold.
    RestoreShards(Bitmap, PayloadId),
    /// Returns a `bool`.
    IsReplaying,
    /// Returns a `Bitmap`.
    DamagedNodes,
}

/// The validators that hold their shard of a payload in the model, although their files lack it.
#[derive(Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LackingShards {
    /// The first audit of the payload stands, and the host restores their files.
    pub regenerable: Bitmap,
    /// The payload has had no audit, so only a replay may write their shards again.
    pub unaudited: Bitmap,
}
