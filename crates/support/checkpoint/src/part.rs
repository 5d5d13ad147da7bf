//! The parts of a live run's checkpoints. Each host and the coordinator has one, and other hosts keep copies of it.
//!
//! A part is a header and the objects that it names, so a copy takes only the objects that its target lacks.

mod copy;
mod encoder;
mod header;
mod store;

pub use copy::{PartSource, PartTarget, copy_part};
pub use encoder::{EncodedPart, PartEncoder};
pub use header::{Owner, PartId};
pub use store::{PartStore, StoredPart};
