//! The checkpoints of a run directory.
//!
//! ```text
//! checkpoints/slot-N.bin      the state at the start of slot N, and the length and hash of each output file at that time
//! checkpoints/G-T-OWNER.part  the header of one part of a live run's checkpoint, which names its objects
//! checkpoints/objects/HASH    a large shared value, such as a chunk of the chain, stored once for all checkpoints
//! ```
//!
//! Checkpoints are derived data. One that is damaged, or has another [`Identity`], is never returned.

#![forbid(unsafe_code)]

mod format;
mod part;
mod reader;
mod scrub;
mod writer;

pub use format::{CHECKPOINT_DIRECTORY, FilePrefix, Hash, Identity, discard_damage};
pub use part::{EncodedPart, Owner, PartEncoder, PartId, PartSource, PartStore, PartTarget, StoredPart, copy_part};
pub use reader::{Checkpoint, CheckpointReader};
pub use scrub::ScrubSchedule;
pub use writer::CheckpointWriter;
