//! Reads the log, also while another process appends to it.

use crate::entry::InputEntry;
use crate::error::InputLogError;
use crate::frame::{
    FILE_HEADER_BYTES, FILE_NAME, FORMAT_VERSION, FRAME_HEADER_BYTES, MAGIC_NUMBER, MARKER_BYTES, compute_checksum,
    encode_marker,
};
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

pub struct InputLogReader {
    path: PathBuf,
    /// `None` until the file exists.
    file: Option<File>,
    /// The start of the next frame.
    pub(crate) offset: u64,
    /// Whether a frame counts only once the writer has marked it as durable.
    requires_marker: bool,
}

impl InputLogReader {
    /// Returns a reader of the log in `directory`, which has no writer. A missing file is an empty log.
    pub fn open(directory: &Path) -> InputLogReader {
        InputLogReader {
            path: directory.join(FILE_NAME),
            file: None,
            offset: FILE_HEADER_BYTES,
            requires_marker: false,
        }
    }

    /// Returns a reader of the entries that a running writer has committed to the file at `path`.
    pub fn follow(path: &Path) -> InputLogReader {
        InputLogReader { path: path.into(), file: None, offset: FILE_HEADER_BYTES, requires_marker: true }
    }

    /// Returns the entries of the next append; `None` at the current end of the log.
    pub fn read_entries(&mut self) -> Result<Option<Vec<InputEntry>>, InputLogError> {
        self.read_frame().map_err(|cause| InputLogError::new(&self.path, cause))
    }

    fn read_frame(&mut self) -> io::Result<Option<Vec<InputEntry>>> {
        if self.file.is_none() {
            self.file = open_file(&self.path)?;
        }
        let Some(file) = &self.file else { return Ok(None) };
        let file_length = file.metadata()?.len();
        let Some(body) = read_body(file, self.offset, file_length)? else {
            return check_interrupted_append(file, self.offset, file_length).map(|()| None);
        };
        let end_offset = self.offset + FRAME_HEADER_BYTES + body.len() as u64 + MARKER_BYTES;
        if self.requires_marker && file_length < end_offset {
            return Ok(None);
        }
        let entries = borsh::from_slice(&body)?;
        self.offset = end_offset;
        Ok(Some(entries))
    }
}

fn read_bytes(file: &File, offset: u64, byte_count: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; byte_count as usize];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

fn open_file(path: &Path) -> io::Result<Option<File>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    match borsh::from_slice::<([u8; 8], u32)>(&read_bytes(&file, 0, FILE_HEADER_BYTES)?)? {
        (MAGIC_NUMBER, FORMAT_VERSION) => Ok(Some(file)),
        (MAGIC_NUMBER, version) => {
            Err(io::Error::other(format!("it has format version {version}; expected {FORMAT_VERSION}")))
        }
        _ => Err(io::Error::other("its magic number is wrong")),
    }
}

/// Returns the body of the frame at `offset`; `None` if it is incomplete or fails its checksum.
fn read_body(file: &File, offset: u64, file_length: u64) -> io::Result<Option<Vec<u8>>> {
    let Some(remaining_bytes) = file_length.checked_sub(offset + FRAME_HEADER_BYTES) else { return Ok(None) };
    let (length, checksum): (u32, u32) = borsh::from_slice(&read_bytes(file, offset, FRAME_HEADER_BYTES)?)?;
    if u64::from(length) > remaining_bytes {
        return Ok(None);
    }
    let body = read_bytes(file, offset + FRAME_HEADER_BYTES, length.into())?;
    Ok((compute_checksum(&body) == checksum).then_some(body))
}

/// Fails if a marker follows the invalid frame at `offset`.
fn check_interrupted_append(file: &File, offset: u64, file_length: u64) -> io::Result<()> {
    let bytes = read_bytes(file, offset, file_length.saturating_sub(offset))?;
    let mut windows = bytes.windows(MARKER_BYTES as usize).zip(offset..);
    if windows.any(|(window, window_offset)| window == encode_marker(window_offset)) {
        return Err(io::Error::other(format!("the committed frame at byte {offset} is damaged")));
    }
    Ok(())
}
