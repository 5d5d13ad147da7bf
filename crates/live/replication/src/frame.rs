//! A frame is a 32-bit length, a CRC-32 of the length and the body, and a postcard body.

use serde::Serialize;
use serde::de::DeserializeOwned;

const FRAME_HEADER_BYTES: usize = 8;

pub(crate) fn encode_frame(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("the value has a known length");
    let length = u32::try_from(body.len()).expect("a frame is below 4 GiB");
    [&length.to_le_bytes(), &compute_checksum(length, &body).to_le_bytes(), &body[..]].concat()
}

/// Returns the value at the start of `bytes`, and the length of its frame.
pub(crate) fn decode_frame<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, usize)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let length = u32::from_le_bytes(*length);
    let body = rest.get(..length as usize).filter(|body| compute_checksum(length, body).to_le_bytes() == *checksum)?;
    Some((postcard::from_bytes(body).ok()?, FRAME_HEADER_BYTES + body.len()))
}

fn compute_checksum(length: u32, body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&length.to_le_bytes());
    hasher.update(body);
    hasher.finalize()
}
