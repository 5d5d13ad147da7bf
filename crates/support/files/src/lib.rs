//! Atomic replacement and syncing of files. The caller adds the path to an error.

#![forbid(unsafe_code)]

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// The permissions of a file that holds no secret, before the umask.
pub const PUBLIC_MODE: u32 = 0o666;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// A power loss leaves the old or the new contents. Only a [`sync_path`] of the directory rules out the old ones.
    Synced,
    /// A power loss can leave the file empty.
    Unsynced,
}

/// Replaces the file at `path`, so that a reader sees the old or the new contents. Each path must have one writer at a time.
pub fn replace_file(path: &Path, bytes: &[u8], durability: Durability) -> io::Result<()> {
    replace_file_with_mode(path, bytes, durability, PUBLIC_MODE)
}

pub fn replace_file_with_mode(path: &Path, bytes: &[u8], durability: Durability, mode: u32) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::options().write(true).create(true).truncate(true).mode(mode).open(&temporary_path)?;
    file.write_all(bytes)?;
    if durability == Durability::Synced {
        file.sync_data()?;
    }
    fs::rename(&temporary_path, path)
}

/// Makes a file or a directory durable.
pub fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
