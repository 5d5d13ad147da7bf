//! `supervisor.inputs`: one frame for each input that a snapshot has removed from the log.
//!
//! A process reads the file only at its start. Peers get the inputs from memory, so later damage to the file stops no fetch.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use slotsim_files::sync_parent_directory;
use slotsim_supervisor::InputEntry;

use crate::frame::{decode_frame, encode_frame};

pub const ARCHIVE_FILE_NAME: &str = "supervisor.inputs";
/// The distance between two indexed positions, and thus the size of a batch.
const BATCH_BYTES: u64 = 1 << 20;

/// The end of a prefix of the archive.
#[derive(Clone, Copy, Default)]
struct Position {
    input_count: usize,
    offset: u64,
    /// The CRC-32 of the prefix.
    checksum: u32,
}

/// The last position is the end of the archive.
#[derive(Clone)]
struct Index(Vec<Position>);

impl Default for Index {
    fn default() -> Index {
        Index(vec![Position::default()])
    }
}

impl Index {
    fn get_end(&self) -> Position {
        self.0[self.0.len() - 1]
    }

    fn add_frame(&mut self, frame: &[u8]) {
        let Position { input_count, offset, checksum } = self.get_end();
        if matches!(self.0[..], [.., previous, _] if offset - previous.offset < BATCH_BYTES) {
            self.0.pop();
        }
        let checksum = extend_checksum(checksum, frame);
        self.0.push(Position { input_count: input_count + 1, offset: offset + frame.len() as u64, checksum });
    }
}

pub(crate) struct Archive {
    pub path: PathBuf,
    /// The frames of all inputs.
    bytes: Vec<u8>,
    index: Index,
}

impl Archive {
    pub fn create_empty(directory: &Path) -> Archive {
        Archive { path: directory.join(ARCHIVE_FILE_NAME), bytes: Vec::new(), index: Index::default() }
    }

    /// Returns `None` unless the file begins with `input_count` inputs that have `checksum`.
    pub fn read_file(
        directory: &Path,
        input_count: usize,
        checksum: u32,
    ) -> Result<Option<(Archive, Vec<InputEntry>)>> {
        let (mut archive, mut inputs) = (Archive::create_empty(directory), Vec::new());
        let mut bytes = match fs::read(&archive.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", archive.path.display()))?,
        };
        for (input, frame) in iter_frames(&bytes).take(input_count) {
            archive.index.add_frame(frame);
            inputs.push(input);
        }
        bytes.truncate(archive.index.get_end().offset as usize);
        archive.bytes = bytes;
        Ok((inputs.len() == input_count && archive.get_checksum() == checksum).then_some((archive, inputs)))
    }

    pub fn get_checksum(&self) -> u32 {
        self.index.get_end().checksum
    }

    /// Makes `new_inputs` the last of `input_count` durable ones. They follow the archive's inputs, or replace all of them.
    pub fn write_inputs(&mut self, input_count: usize, new_inputs: &[InputEntry]) -> io::Result<()> {
        let mut index = if new_inputs.len() == input_count { Index::default() } else { self.index.clone() };
        let (end, mut bytes) = (index.get_end(), Vec::new());
        if end.input_count < input_count {
            bytes =
                Vec::from_iter(new_inputs.iter().map(encode_frame).inspect(|frame| index.add_frame(frame))).concat();
            let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
            // The file may have been deleted or truncated.
            if file.metadata()?.len() < end.offset {
                file.write_all_at(&self.bytes, 0)?;
            }
            file.write_all_at(&bytes, end.offset)?;
            file.set_len(index.get_end().offset)?;
            file.sync_data()?;
            sync_parent_directory(&self.path)?;
        }
        self.bytes.splice(end.offset as usize.., bytes);
        self.index = index;
        Ok(())
    }

    /// Returns the first inputs of `range`.
    pub fn read_batch(&self, range: Range<usize>) -> Vec<InputEntry> {
        if range.is_empty() {
            return Vec::new();
        }
        let next = self.index.0.partition_point(|position| position.input_count <= range.start);
        let Some(&[start, end]) = self.index.0.get(next - 1..=next) else { return Vec::new() };
        let inputs = iter_frames(&self.bytes[start.offset as usize..end.offset as usize]).map(|(input, _)| input);
        inputs.skip(range.start - start.input_count).take(range.len()).collect()
    }
}

fn extend_checksum(checksum: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(bytes);
    hasher.finalize()
}

/// Iterates over the inputs and their frames, up to the first invalid one.
fn iter_frames(mut bytes: &[u8]) -> impl Iterator<Item = (InputEntry, &[u8])> {
    std::iter::from_fn(move || {
        let (input, length) = decode_frame(bytes)?;
        Some((input, bytes.split_off(..length)?))
    })
}
