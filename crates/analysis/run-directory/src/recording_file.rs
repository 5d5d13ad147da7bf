//! `evidence.bin`: a magic number and version, then a header and entries, each compressed and checksummed.

use crate::{
    appended_file::AppendedFile,
    error::{Error, Result, WithPath},
};
use serde::{Deserialize, Serialize};
use slotsim_recording::{Entry, Seal};
use slotsim_types::Config;
use std::{
    fs::File,
    io::{BufReader, BufWriter, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
};

const MAGIC: [u8; 8] = *b"slotsimE";

/// Every entry of an earlier version is valid in this one. `CHANGELOG.md` lists what each version adds.
pub(crate) const RECORDING_VERSION: u32 = 8;
const PREFIX_BYTES: u64 = (MAGIC.len() + size_of::<u32>()) as u64;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub config: Config,
    pub slot_count: u64,
}

pub(crate) struct RecordingWriter {
    path: PathBuf,
    file: BufWriter<AppendedFile>,
    encoder: snap::raw::Encoder,
}

impl RecordingWriter {
    pub fn create(path: &Path, header: &Header) -> Result<Self> {
        let mut writer = Self::open_at(path, PREFIX_BYTES)?;
        writer.write_item(&serde_json::to_vec(header).with_path(path)?)?;
        writer.flush()?;
        Ok(writer)
    }

    /// Truncates the file to `length` bytes, marks it with the current version and appends from there.
    pub fn open_at(path: &Path, length: u64) -> Result<Self> {
        let mut file = File::options().write(true).create(true).truncate(false).open(path).with_path(path)?;
        file.write_all(&[&MAGIC[..], &RECORDING_VERSION.to_le_bytes()].concat()).with_path(path)?;
        file.set_len(length).with_path(path)?;
        Ok(Self {
            path: path.to_owned(),
            file: BufWriter::new(AppendedFile::open(path)?),
            encoder: snap::raw::Encoder::new(),
        })
    }

    pub fn append(&mut self, entry: &Entry) -> Result<()> {
        self.write_item(&borsh::to_vec(entry).with_path(&self.path)?)
    }

    pub fn flush(&mut self) -> Result<()> {
        self.file.flush().with_path(&self.path)
    }

    pub fn sync(&mut self) -> Result<()> {
        self.flush()?;
        self.file.get_ref().sync_data().with_path(&self.path)
    }

    /// Returns the file, which then has every entry.
    pub fn flush_to_file(&mut self) -> Result<&mut AppendedFile> {
        self.flush()?;
        Ok(self.file.get_mut())
    }

    fn write_item(&mut self, bytes: &[u8]) -> Result<()> {
        let body = self.encoder.compress_vec(bytes).with_path(&self.path)?;
        let prefix = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
        self.file.write_all(prefix.as_flattened()).and_then(|()| self.file.write_all(&body)).with_path(&self.path)
    }
}

fn is_intact(body: &[u8], checksum: u32) -> bool {
    !body.is_empty() && crc32fast::hash(body) == checksum
}

/// Returns the intact entry at the start of `bytes`, and the bytes after it.
fn split_entry(mut bytes: &[u8]) -> Option<(Entry, &[u8])> {
    let (length, checksum): (u32, u32) = borsh::BorshDeserialize::deserialize(&mut bytes).ok()?;
    let (body, rest) = bytes.split_at_checked(length as usize).filter(|(body, _)| is_intact(body, checksum))?;
    Some((borsh::from_slice(&snap::raw::Decoder::new().decompress_vec(body).ok()?).ok()?, rest))
}

pub(crate) struct RecordingReader {
    path: PathBuf,
    file: BufReader<File>,
    pub version: u32,
    /// The header as it was written, without the defaults of later fields.
    pub header_document: serde_json::Value,
    /// The offset that follows the last intact item.
    pub offset: u64,
}

impl RecordingReader {
    pub fn open(path: &Path) -> Result<(Self, Header)> {
        let mut file = BufReader::new(File::open(path).with_path(path)?);
        let (magic, found): ([u8; 8], u32) = borsh::BorshDeserialize::deserialize_reader(&mut file).with_path(path)?;
        if magic != MAGIC {
            return Err("not a recording").with_path(path);
        }
        if !(1..=RECORDING_VERSION).contains(&found) {
            return Err(Error::UnsupportedVersion { path: path.to_owned(), found, expected: RECORDING_VERSION });
        }
        let mut reader = Self {
            path: path.to_owned(),
            file,
            version: found,
            header_document: Default::default(),
            offset: PREFIX_BYTES,
        };
        let bytes = reader.read_item()?.ok_or("the header is truncated or fails its checksum").with_path(path)?;
        reader.header_document = serde_json::from_slice(&bytes).with_path(path)?;
        let header = Header::deserialize(&reader.header_document).with_path(path)?;
        Ok((reader, header))
    }

    /// Continues at `offset`, which is an earlier value of [`RecordingReader::offset`].
    pub fn seek(&mut self, offset: u64) -> Result<()> {
        self.offset = self.file.seek(SeekFrom::Start(offset)).with_path(&self.path)?;
        Ok(())
    }

    /// Returns `None` at the end of the file, and at an entry that is truncated or fails its checksum.
    pub fn read_entry(&mut self) -> Result<Option<Entry>> {
        self.read_item()?.map(|bytes| borsh::from_slice(&bytes).with_path(&self.path)).transpose()
    }

    /// Returns the next seal, without decoding the entries before it.
    pub fn read_seal(&mut self) -> Result<Option<Seal>> {
        let tag = borsh::to_vec(&Entry::Seal(Seal::new())).with_path(&self.path)?[0];
        while let Some(bytes) = self.read_item()? {
            if let Some(seal) = bytes.strip_prefix(&[tag]) {
                return borsh::from_slice(seal).map(Some).with_path(&self.path);
            }
        }
        Ok(None)
    }

    /// Fails if the item at which reading has ended was durable, which a seal or two batches after it show. A power loss can
    /// tear only what follows the last sync.
    pub fn check_torn_tail(&mut self) -> Result<()> {
        self.seek(self.offset)?;
        let bytes = self.read_at_most(u64::MAX)?;
        let (mut remainder, mut batch_count) = (&bytes[..], 0);
        // A running process may have completed the item since.
        while !remainder.is_empty() && (remainder.len() < bytes.len() || split_entry(remainder).is_none()) {
            let Some((entry, rest)) = split_entry(remainder) else {
                remainder = &remainder[1..];
                continue;
            };
            (remainder, batch_count) = (rest, batch_count + usize::from(matches!(entry, Entry::Batch(_))));
            if batch_count == 2 || matches!(entry, Entry::Seal(_)) {
                let offset = self.offset;
                let message = format!(
                    "the entry at byte {offset} is corrupt, and intact ones follow; restore the file, or truncate it to \
                     {offset} bytes to continue without the marks and findings after that point"
                );
                return Err(message).with_path(&self.path);
            }
        }
        Ok(())
    }

    fn read_item(&mut self) -> Result<Option<Vec<u8>>> {
        let prefix = self.read_at_most(8)?;
        let Ok((length, checksum)) = borsh::from_slice::<(u32, u32)>(&prefix) else { return Ok(None) };
        let body = self.read_at_most(length.into())?;
        if body.len() != length as usize || !is_intact(&body, checksum) {
            return Ok(None);
        }
        self.offset += (prefix.len() + body.len()) as u64;
        snap::raw::Decoder::new().decompress_vec(&body).map(Some).with_path(&self.path)
    }

    fn read_at_most(&mut self, length: u64) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file.by_ref().take(length).read_to_end(&mut bytes).with_path(&self.path)?;
        Ok(bytes)
    }
}
