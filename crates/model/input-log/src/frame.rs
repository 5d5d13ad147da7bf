//! The file format: a magic number, the format version, and one frame for each append. Integers are little-endian.
//!
//! | Part of a frame | Contents |
//! |---|---|
//! | Header | The length of the body (`u32`), and the CRC-32 of that length and the body (`u32`) |
//! | Body | A `Vec<InputEntry>` in Borsh |
//! | Marker | 8 bytes that are written once the header and the body are durable |
//!
//! An invalid frame is damaged if any marker follows it. Otherwise it is an interrupted append, which nobody was told of.

use crate::entry::InputEntry;
use std::io;

/// The name of the log in a run directory.
pub const FILE_NAME: &str = "inputs.bin";
pub const FORMAT_VERSION: u32 = 1;

pub(crate) const MAGIC_NUMBER: [u8; 8] = *b"slotinpt";
pub(crate) const FILE_HEADER_BYTES: u64 = 12;
pub(crate) const FRAME_HEADER_BYTES: u64 = 8;
pub(crate) const MARKER_BYTES: u64 = 8;

pub(crate) fn encode_file_header() -> Vec<u8> {
    [&MAGIC_NUMBER[..], &FORMAT_VERSION.to_le_bytes()].concat()
}

pub(crate) fn compute_checksum(body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(body.len() as u32).to_le_bytes());
    hasher.update(body);
    hasher.finalize()
}

/// Returns a frame without its marker.
pub(crate) fn encode_frame(entries: &[InputEntry]) -> io::Result<Vec<u8>> {
    let body = borsh::to_vec(entries)?;
    let length = u32::try_from(body.len()).map_err(io::Error::other)?;
    Ok([&length.to_le_bytes()[..], &compute_checksum(&body).to_le_bytes(), &body].concat())
}

/// Returns the marker at `offset` in the file.
pub(crate) fn encode_marker(offset: u64) -> [u8; MARKER_BYTES as usize] {
    (u64::from_le_bytes(MAGIC_NUMBER) ^ offset).to_le_bytes()
}
