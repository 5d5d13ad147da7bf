//! A file in memory with the large values of the states that a host's nodes load. Most nodes hold the same chunks, and map
//! them instead of reading a copy from their sockets.

use bytes::Bytes;
use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use rustc_hash::FxHashMap;
use slotsim_state::Saveable;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;

/// A shorter value passes the socket.
const MIN_MAPPED_BYTES: usize = 1024;

#[derive(Saveable)]
pub enum ValueLocation {
    Inline(Vec<u8>),
    Mapped { offset: usize, length: usize },
}

pub struct ValueFile {
    file: File,
    length: usize,
    /// The offset of each value by its address and length, with a clone that prevents the reuse of that address.
    offsets: FxHashMap<(usize, usize), (usize, Bytes)>,
}

impl ValueFile {
    pub fn create() -> io::Result<ValueFile> {
        let file = memfd_create("slotsim-state", MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING)?.into();
        Ok(ValueFile { file, length: 0, offsets: FxHashMap::default() })
    }

    pub fn insert_value(&mut self, value: Bytes) -> io::Result<ValueLocation> {
        let (key, length) = ((value.as_ptr().addr(), value.len()), value.len());
        if length < MIN_MAPPED_BYTES {
            return Ok(ValueLocation::Inline(value.into()));
        }
        if !self.offsets.contains_key(&key) {
            self.file.write_all(&value)?;
            self.offsets.insert(key, (self.length, value));
            self.length += length;
        }
        Ok(ValueLocation::Mapped { offset: self.offsets[&key].0, length })
    }

    /// Makes the file immutable. Returns a path that is valid while this value exists.
    pub fn finish_writes(&mut self) -> io::Result<String> {
        self.offsets = FxHashMap::default();
        fcntl(&self.file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_WRITE | SealFlag::F_SEAL_SHRINK))?;
        Ok(format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()))
    }
}

/// Returns the values at `locations` in the finished [`ValueFile`] at `path`. The mapping ends with the last of them.
pub fn map_values(path: &str, locations: Vec<ValueLocation>) -> io::Result<Vec<Bytes>> {
    // SAFETY: the seals of the file keep the mapped bytes from changing.
    let mapping = Bytes::from_owner(unsafe { memmap2::MmapOptions::new().map_copy_read_only(&File::open(path)?) }?);
    let get_value = |location| match location {
        ValueLocation::Inline(bytes) => Bytes::from(bytes),
        ValueLocation::Mapped { offset, length } => mapping.slice(offset..offset + length),
    };
    Ok(locations.into_iter().map(get_value).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_value_is_stored_once_and_outlives_the_file() {
        let (shared, other) = (Bytes::from(vec![1; 5000]), Bytes::from(vec![2; 5000]));
        let (values, mut file) = ([shared.clone(), "short".into(), other, shared], ValueFile::create().unwrap());
        let locations = values.iter().map(|value| file.insert_value(value.clone()).unwrap()).collect();
        let mapped_values = map_values(&file.finish_writes().unwrap(), locations).unwrap();
        assert_eq!(file.file.metadata().unwrap().len(), 10_000);
        drop(file);
        assert_eq!(mapped_values, values);
    }
}
