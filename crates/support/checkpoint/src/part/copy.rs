//! Copies a part. The source and the target may each be on another host.

use super::header::PartId;
use crate::format::Hash;
use std::io;

/// An object has at most [`MAX_OBJECT_BYTES`], so a batch has at most 16 MiB.
const BATCH_OBJECT_COUNT: usize = 16;
pub(super) const MAX_OBJECT_BYTES: usize = 1 << 20;

/// Returns headers and objects as their files hold them.
pub trait PartSource {
    fn read_header(&self) -> io::Result<Vec<u8>>;

    fn read_objects(&self, hashes: &[Hash]) -> io::Result<Vec<Vec<u8>>>;
}

pub trait PartTarget {
    /// Returns the objects of `header` that the target lacks, and keeps the others from being deleted.
    fn begin_part(&self, header: &[u8]) -> io::Result<Vec<Hash>>;

    fn write_objects(&self, objects: Vec<Vec<u8>>) -> io::Result<()>;

    /// Makes the part durable and visible. Fails if an object is absent.
    fn commit_part(&self, header: &[u8]) -> io::Result<PartId>;
}

/// Returns once the part is durable in `target`.
pub fn copy_part(source: &impl PartSource, target: &impl PartTarget) -> io::Result<()> {
    let header = source.read_header()?;
    for hashes in target.begin_part(&header)?.chunks(BATCH_OBJECT_COUNT) {
        target.write_objects(source.read_objects(hashes)?)?;
    }
    target.commit_part(&header).map(drop)
}
