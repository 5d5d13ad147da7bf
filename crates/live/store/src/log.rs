//! The format of the write-ahead log.
//!
//! The log alternates between two files. Each use of a file is a *rotation*: a checkpoint followed by writes, which
//! overwrite the frames of an older rotation.

use crate::{
    bad_sector::read_file,
    error::Result,
    layout::{CHECKSUM_BYTES, Layout, decode_checked, encode, encode_checked},
    staged_logs::apply_staged_writes,
    state::State,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{NodeId, Write, derive_random};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Starts every frame, so that the decoder finds the next one after corrupt bytes.
const FRAME_MAGIC: [u8; 4] = *b"\xf5Log";
const HEADER_BYTES: usize = 24 + CHECKSUM_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
struct FrameHeader {
    rotation: u64,
    /// The bytes of this rotation that were durable when the frame was appended.
    synced_length: u64,
    body_length: u64,
}

/// A position in the log. Later positions are greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogPosition {
    pub rotation: u64,
    pub offset: u64,
}

/// The rotation and the offset of a position in the log. Later positions are greater.
pub type StorePosition = (u64, u64);

impl LogPosition {
    /// Returns `None` for the position of an absent log.
    pub fn to_store_position(self) -> Option<StorePosition> {
        (self.rotation > 0).then_some((self.rotation, self.offset))
    }
}

/// Starts the body of a [`FlushTag`], and that of no [`Write`].
const TAG_DISCRIMINANT: u8 = u8::MAX;

/// The frame before the first write of each flush of a store that has a host journal.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FlushTag {
    pub journal_id: u64,
    pub journal_boundary: u64,
    /// Empty if the flush has synced the log instead.
    pub journal_offsets: Range<u64>,
    /// The end of the flush in the log file.
    pub end_offset: u64,
}

impl FlushTag {
    pub fn encode_body(&self) -> Vec<u8> {
        encode(&(TAG_DISCRIMINANT, self))
    }
}

/// A flush in the host journal.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FlushRecord {
    pub node: NodeId,
    /// That of the previous rotation if `offset` is 0, because the flush then starts its own.
    pub rotation_id: u64,
    pub offset: u64,
    pub frames: Vec<u8>,
}

impl FlushRecord {
    /// Returns the position that follows the flush; `None` if its first frame is not of the store with `seed`.
    pub fn decode_end(&self, seed: u64) -> Option<LogPosition> {
        let header = self.frames.strip_prefix(&FRAME_MAGIC)?.get(..HEADER_BYTES)?;
        let FrameHeader { rotation, .. } = decode_checked(get_frame_seed(seed, self.offset), header)?;
        Some(LogPosition { rotation, offset: self.offset + self.frames.len() as u64 })
    }
}

/// Tells apart the rotations with one `number` in different timelines.
pub(crate) fn compute_rotation_id(number: u64, checkpoint: &[u8]) -> u64 {
    xxh3_64_with_seed(checkpoint, number)
}

fn get_frame_seed(seed: u64, offset: u64) -> u64 {
    derive_random(seed, "log", &[offset])
}

/// Appends to `output` the frame at `position`. `body` is a [`State`] at offset 0 and a [`Write`] or a [`FlushTag`]
/// elsewhere.
pub(crate) fn encode_frame(seed: u64, position: LogPosition, synced_length: u64, body: &[u8], output: &mut Vec<u8>) {
    let header = FrameHeader { rotation: position.rotation, synced_length, body_length: body.len() as u64 };
    let seed = get_frame_seed(seed, position.offset);
    output.extend(FRAME_MAGIC);
    output.extend(encode_checked(seed, &header));
    output.extend(body);
    output.extend(xxh3_64_with_seed(body, seed ^ position.rotation).to_le_bytes());
}

/// A frame whose checksums are valid.
pub(crate) struct LogFrame<'a> {
    pub start: usize,
    pub end: usize,
    pub rotation: u64,
    synced_length: u64,
    body: &'a [u8],
}

fn decode_frame(seed: u64, bytes: &[u8], start: usize) -> Option<LogFrame<'_>> {
    let (header, rest) = bytes[start..].strip_prefix(&FRAME_MAGIC)?.split_at_checked(HEADER_BYTES)?;
    let seed = get_frame_seed(seed, start as u64);
    let FrameHeader { rotation, synced_length, body_length } = decode_checked(seed, header)?;
    let (body, rest) = rest.split_at_checked(usize::try_from(body_length).ok()?)?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let is_valid = xxh3_64_with_seed(body, seed ^ rotation) == u64::from_le_bytes(*checksum);
    is_valid.then_some(LogFrame { start, end: bytes.len() - rest.len(), rotation, synced_length, body })
}

/// Returns the valid frames of every rotation in `bytes`, in increasing offsets.
pub(crate) fn scan_frames(seed: u64, bytes: &[u8]) -> Vec<LogFrame<'_>> {
    let (mut frames, mut offset) = (Vec::new(), 0);
    while let Some(distance) = bytes[offset..].iter().position(|&byte| byte == FRAME_MAGIC[0]) {
        let frame = decode_frame(seed, bytes, offset + distance);
        offset = frame.as_ref().map_or(offset + distance + 1, |frame| frame.end);
        frames.extend(frame);
    }
    frames
}

/// What a log file holds of its latest rotation.
#[derive(Default)]
pub(crate) struct Rotation {
    /// 0 if the file has no valid frame.
    pub number: u64,
    /// The offset that follows the last frame that was kept.
    end_offset: u64,
    pub checkpoint: Option<State>,
    /// `None` without a checkpoint.
    pub id: Option<u64>,
    pub writes: Vec<Write>,
    /// With the offsets of their frames.
    pub tags: Vec<(u64, FlushTag)>,
    /// Whether durable frames were lost before later ones that were kept.
    pub has_gap: bool,
}

impl Rotation {
    pub fn get_end(&self) -> LogPosition {
        LogPosition { rotation: self.number, offset: self.end_offset }
    }

    /// Decodes a log file (R4). Invalid bytes that a later frame shows to have been durable are corruption, and are
    /// skipped. Other invalid bytes are a torn tail, which ends the rotation.
    pub fn decode(seed: u64, bytes: &[u8]) -> Rotation {
        let mut frames = scan_frames(seed, bytes);
        let number = frames.iter().map(|frame| frame.rotation).max().unwrap_or(0);
        frames.retain(|frame| frame.rotation == number);
        let synced_length = frames.iter().map(|frame| frame.synced_length).max().unwrap_or(0);
        let (mut rotation, mut expected_start) = (Rotation { number, ..Rotation::default() }, 0);
        for frame in frames {
            if frame.start != expected_start {
                if expected_start as u64 >= synced_length {
                    break;
                }
                rotation.has_gap = true;
            }
            expected_start = frame.end;
            match (frame.start as u64, frame.body) {
                (0, body) => {
                    (rotation.checkpoint, rotation.id) =
                        (borsh::from_slice(body).ok(), Some(compute_rotation_id(number, body)))
                }
                (start, [TAG_DISCRIMINANT, body @ ..]) => {
                    rotation.tags.extend(borsh::from_slice(body).map(|tag| (start, tag)))
                }
                _ => rotation.writes.extend(borsh::from_slice::<Write>(frame.body).ok()),
            }
        }
        Rotation { end_offset: expected_start as u64, ..rotation }
    }
}

/// Returns the contents of log file `file_index`; none if it is absent.
pub(crate) fn read_log_file(layout: &Layout, file_index: usize) -> Result<Vec<u8>> {
    let path = layout.get_log_path(file_index);
    let mut contents = read_file(&path)?.unwrap_or_default();
    apply_staged_writes(&path, &mut contents);
    Ok(contents)
}

/// Returns the rotation of each log file with the index of that file, the earlier rotation first.
pub(crate) fn read_rotations(layout: &Layout) -> Result<[(usize, Rotation); 2]> {
    let decode = |file_index| Ok((file_index, Rotation::decode(layout.seed, &read_log_file(layout, file_index)?)));
    let mut rotations = [decode(0)?, decode(1)?];
    rotations.sort_by_key(|(_, rotation)| rotation.number);
    Ok(rotations)
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{SafetyState, Slot, derive_index};

    fn create_write(index: u64) -> Write {
        Write::Safety(SafetyState { lease_slot: Slot(index), ..SafetyState::default() })
    }

    /// Returns a rotation with `write_count` writes, of which the first `synced_count` were each flushed, and the
    /// start of each write's frame.
    fn encode_rotation(write_count: u64, synced_count: u64) -> (Vec<u8>, Vec<usize>) {
        let (mut bytes, mut starts, mut synced_length) = (Vec::new(), Vec::new(), 0);
        encode_frame(7, LogPosition { rotation: 3, offset: 0 }, 0, &encode(&State::default()), &mut bytes);
        for index in 0..write_count {
            let offset = bytes.len() as u64;
            synced_length = if index <= synced_count { offset } else { synced_length };
            starts.push(bytes.len());
            let position = LogPosition { rotation: 3, offset };
            encode_frame(7, position, synced_length, &encode(&create_write(index)), &mut bytes);
        }
        (bytes, starts)
    }

    #[test]
    fn skips_corrupt_durable_frame_and_truncates_torn_tail() {
        let (bytes, starts) = encode_rotation(6, 3);
        for (damaged_index, expected) in [(1, vec![0, 2, 3, 4, 5]), (3, vec![0, 1, 2]), (4, vec![0, 1, 2, 3])] {
            for offset in starts[damaged_index]..starts[damaged_index + 1] {
                let mut bytes = bytes.clone();
                bytes[offset] ^= 1;
                let rotation = Rotation::decode(7, &bytes);
                assert_eq!(rotation.writes, expected.iter().copied().map(create_write).collect::<Vec<_>>());
                assert_eq!(rotation.has_gap, damaged_index == 1);
            }
        }
        assert_eq!(Rotation::decode(8, &bytes).number, 0, "frames of another node must not verify");
    }

    #[test]
    fn fuzzed_log_decodes_to_subsequence_of_its_writes() {
        let (original, _) = encode_rotation(20, 20);
        for seed in 0..20_000 {
            let mut bytes = original.clone();
            for step in 0..1 + seed % 5 {
                let draw = |stream, bound: usize| derive_index(seed, stream, &[step], bound + 1);
                let start = draw("start", bytes.len());
                let end = start + draw("length", (bytes.len() - start).min(300));
                match draw("kind", 4) {
                    0 => bytes[start..end].fill(draw("byte", 255) as u8),
                    1 => drop(bytes.drain(start..end)),
                    2 => bytes.truncate(end),
                    3 => drop(bytes.splice(start..start, FRAME_MAGIC)),
                    _ => {
                        let target = draw("target", bytes.len() - (end - start));
                        bytes.copy_within(start..end, target);
                    }
                }
            }
            let mut remaining = (0..20).map(create_write);
            for write in Rotation::decode(7, &bytes).writes {
                assert!(remaining.any(|original| original == write), "seed {seed} invented or reordered {write:?}");
            }
        }
    }

    #[test]
    fn ignores_random_bodies_with_valid_checksums() {
        for seed in 0..20_000 {
            let length = derive_index(seed, "length", &[], 40) as u64;
            let body: Vec<u8> = (0..length).map(|index| derive_index(seed, "byte", &[index], 6) as u8).collect();
            let mut bytes = Vec::new();
            for _ in 0..2 {
                encode_frame(7, LogPosition { rotation: 1, offset: bytes.len() as u64 }, 0, &body, &mut bytes);
            }
            let rotation = Rotation::decode(7, &bytes);
            assert!(rotation.checkpoint.is_none() && rotation.writes.is_empty(), "seed {seed}");
        }
    }
}
