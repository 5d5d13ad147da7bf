//! A process that maps the memory read-only.

use crate::Extent;
use bytes::Bytes;
use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

/// It holds no descriptor, and stays valid after the writer has ended.
pub struct MappingReader {
    memory: MmapRaw,
    released_offsets: Mutex<Vec<u32>>,
}

/// The reader's end of one lease.
struct LeasedExtent {
    reader: Arc<MappingReader>,
    extent: Extent,
}

impl AsRef<[u8]> for LeasedExtent {
    fn as_ref(&self) -> &[u8] {
        let LeasedExtent { reader, extent } = self;
        // SAFETY: `map_extent` checked the bounds, and the writer leaves the extent unchanged until this lease is released.
        unsafe {
            std::slice::from_raw_parts(reader.memory.as_ptr().add(extent.offset as usize), extent.length as usize)
        }
    }
}

impl Drop for LeasedExtent {
    fn drop(&mut self) {
        self.reader.released_offsets.lock().push(self.extent.offset);
    }
}

impl MappingReader {
    /// `path` is a result of [`crate::SharedMapping::get_path`].
    pub fn open(path: &Path) -> io::Result<Arc<MappingReader>> {
        let memory = MmapOptions::new().map_raw_read_only(&File::open(path)?)?;
        Ok(Arc::new(MappingReader { memory, released_offsets: Mutex::default() }))
    }

    /// Takes over the lease that [`crate::Leases::add_lease`] has added. Returns `None` if `extent` exceeds the mapping.
    pub fn map_extent(self: &Arc<Self>, extent: Extent) -> Option<Bytes> {
        (extent.offset as usize + extent.length as usize <= self.memory.len())
            .then(|| Bytes::from_owner(LeasedExtent { reader: self.clone(), extent }))
    }

    /// Returns the position of `bytes` if they are a non-empty part of a result of [`MappingReader::map_extent`].
    pub fn find_extent(&self, bytes: &[u8]) -> Option<Extent> {
        let offset = bytes.as_ptr().addr().wrapping_sub(self.memory.as_ptr().addr());
        (offset < self.memory.len() && !bytes.is_empty())
            .then_some(Extent { offset: offset as u32, length: bytes.len() as u32 })
    }

    /// Returns an offset for each lease that has ended since the previous call. The writer must get them after every
    /// earlier result of [`MappingReader::find_extent`].
    pub fn take_released_offsets(&self) -> Vec<u32> {
        std::mem::take(&mut self.released_offsets.lock())
    }
}
