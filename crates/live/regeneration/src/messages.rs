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
    /// Returns an `Option<BlockRef>`.
    Tip(NodeId),
    /// Returns a `Vec<Vec<u8>>` of encoded `CommittedBlock`s from this slot on.
    Blocks(NodeId, Slot),
    /// Returns an `Option<Option<Fragment>>`, which is `None` if the shard cannot be decoded yet.
    Shard(NodeId, PayloadId),
    /// Returns a `Bitmap` of those validators that hold their shard although their files seem to lack it.
    Holders(Bitmap, PayloadId),
    /// Like `Holders`, after it has rebuilt their shards. It returns none if too few shards remain for that.
    RestoreShards(Bitmap, PayloadId),
    /// Returns a `bool`.
    IsReplaying,
    /// Returns a `Bitmap`.
    DamagedNodes,
    /// Returns the host's `CustodyWindows`.
    CustodyWindows,
    /// Returns a `bool` for the slots from the first to the second.
    AreShardsRetained(Slot, Slot),
    /// Returns a `Vec<usize>` with the stake of the host's validators that hold a shard of each slot up to `last_slot`.
    HeldStake { last_slot: Slot, skips_unrebuilt: bool },
    /// Returns a `Vec<Fragment>`. It fails unless these are the host's nodes.
    SpareShards(Bitmap, PayloadId),
}
