//! The process that owns a mapping.

use crate::Extent;
use bytes::Bytes;
use memmap2::MmapRaw;
use nix::sys::memfd::{MFdFlags, memfd_create};
use parking_lot::Mutex;
use range_alloc::RangeAllocator;
use slotsim_types::Digest;
use std::collections::HashMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::{fmt, io};

/// Data starts at a cache line.
const ALIGNMENT: u32 = 64;

/// It lives in memory only, and takes only the pages that have held data.
pub struct SharedMapping {
    file: File,
    memory: MmapRaw,
    contents: Mutex<Contents>,
}

struct Contents {
    /// It prefers freed ranges to the unused end, so readers soon have every page in their page tables.
    allocator: RangeAllocator<u32>,
    data: HashMap<Digest, Weak<MappedData>>,
}

impl SharedMapping {
    /// `capacity` must be positive and below 4 GiB.
    pub fn create(capacity: usize) -> io::Result<Arc<SharedMapping>> {
        let allocator = RangeAllocator::new(0..u32::try_from(capacity).map_err(io::Error::other)?);
        let file = File::from(memfd_create("slotsim-data", MFdFlags::MFD_CLOEXEC)?);
        file.set_len(capacity as u64)?;
        let contents = Mutex::new(Contents { allocator, data: HashMap::new() });
        Ok(Arc::new(SharedMapping { memory: MmapRaw::map_raw(&file)?, file, contents }))
    }

    /// Returns the argument of [`crate::MappingReader::open`]. It is valid while this value exists.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    /// Returns the data with `digest`, after copying `bytes` unless the mapping has it. Returns `None` if `bytes` is empty
    /// or does not fit.
    pub fn insert_data(self: &Arc<Self>, digest: Digest, bytes: &[u8]) -> Option<Arc<MappedData>> {
        let length = u32::try_from(bytes.len()).ok().filter(|&length| length > 0)?;
        let mut contents = self.contents.lock();
        if let Some(data) = contents.data.get(&digest).and_then(Weak::upgrade) {
            return Some(data);
        }
        let offset = contents.allocator.allocate_range(length.checked_next_multiple_of(ALIGNMENT)?).ok()?.start;
        // SAFETY: the allocator's ranges are within the mapping, and no `MappedData` or lease covers a free one.
        unsafe { self.memory.as_mut_ptr().add(offset as usize).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        let data = Arc::new(MappedData { mapping: self.clone(), extent: Extent { offset, length }, digest });
        contents.data.insert(digest, Arc::downgrade(&data));
        Some(data)
    }
}

/// Bytes of a mapping that do not change until it is dropped.
pub struct MappedData {
    mapping: Arc<SharedMapping>,
    extent: Extent,
    digest: Digest,
}

struct DataOwner(Arc<MappedData>);

impl AsRef<[u8]> for DataOwner {
    fn as_ref(&self) -> &[u8] {
        let MappedData { mapping, extent, .. } = &*self.0;
        // SAFETY: the extent is within the mapping, and is not written again while its `MappedData` exists.
        unsafe {
            std::slice::from_raw_parts(mapping.memory.as_ptr().add(extent.offset as usize), extent.length as usize)
        }
    }
}

impl MappedData {
    pub fn get_extent(&self) -> Extent {
        self.extent
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns the bytes of `extent`, which must be within this data.
    pub fn slice_bytes(self: &Arc<Self>, extent: Extent) -> Bytes {
        let start = (extent.offset - self.extent.offset) as usize;
        Bytes::from_owner(DataOwner(self.clone())).slice(start..start + extent.length as usize)
    }
}

impl fmt::Debug for MappedData {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.extent.fmt(formatter)
    }
}

impl Drop for MappedData {
    fn drop(&mut self) {
        let (mut contents, Extent { offset, length }) = (self.mapping.contents.lock(), self.extent);
        contents.allocator.free_range(offset..offset + length.next_multiple_of(ALIGNMENT));
        // Another thread may have inserted the same bytes again since the last reference ended.
        if contents.data.get(&self.digest).is_some_and(|data| data.strong_count() == 0) {
            contents.data.remove(&self.digest);
        }
    }
}
