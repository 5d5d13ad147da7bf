//! Atomic replacement and syncing of files. The caller adds the path to an error.

#![forbid(unsafe_code)]

mod checksum;
mod full_disk;
mod pinned_directory;
#[cfg(target_os = "linux")]
mod socket_directory;
mod syncs;

pub use checksum::{
    add_checksum, append_checksum, format_number, has_wrong_checksum, parse_number, read_checksummed_file,
};
pub use full_disk::{FULL_DISK_TIMEOUT, RetryingWriter, enable_full_disk_wait, is_disk_full, retry_while_full};
pub use pinned_directory::{LOCK_FILE, PROBE_DIRECTORY_NAME, PinnedDirectory, WORKING_DIRECTORY_NAME};
use rustix::io::Errno;
#[cfg(target_os = "linux")]
pub use socket_directory::SocketDirectory;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
pub use syncs::{are_syncs_enabled, disable_syncs, sync_data};

/// The permissions of a file that holds no secret, before the umask.
pub const PUBLIC_MODE: u32 = 0o666;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// A power loss or a failed write leaves the old or the new contents, and the new ones once the call has succeeded.
    Synced,
    /// A power loss or a failed writeback can destroy the file, also if the caller syncs it afterwards.
    Unsynced,
}

/// Replaces the file at `path`, so that a reader sees the old or the new contents. Each path must have one writer at a time.
pub fn replace_file(path: &Path, bytes: &[u8], durability: Durability) -> io::Result<()> {
    replace_file_with_mode(path, bytes, durability, PUBLIC_MODE)
}

pub fn replace_file_with_mode(path: &Path, bytes: &[u8], durability: Durability, mode: u32) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    retry_while_full(|| {
        let mut file = File::options().write(true).create(true).truncate(true).mode(mode).open(&temporary_path)?;
        file.write_all(bytes)?;
        match durability {
            Durability::Synced => {
                sync_data(&file)?;
                fs::rename(&temporary_path, path)?;
                sync_parent_directory(path)
            }
            Durability::Unsynced => fs::rename(&temporary_path, path),
        }
    })
}

/// Like [`File::set_len`], but leaves an empty file untouched. After a truncation to 0, ext4 writes the file out when it is closed.
pub fn truncate_file(file: &File, length: u64) -> io::Result<()> {
    if length == 0 && file.metadata()?.len() == 0 { Ok(()) } else { file.set_len(length) }
}

/// Makes a file or a directory durable.
pub fn sync_path(path: &Path) -> io::Result<()> {
    if are_syncs_enabled() { File::open(path)?.sync_all() } else { Ok(()) }
}

/// Makes the creation, replacement or removal of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    sync_path(&path.with_file_name("."))
}

/// Makes `file`, which is open at `path`, durable. The first sync also reports a failed writeback of the past, after which
/// the disk may work again.
pub fn sync_or_rewrite(file: &File, path: &Path) -> io::Result<()> {
    retry_failed_sync(path, || sync_data(file))
}

fn retry_failed_sync(path: &Path, mut sync_file: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    sync_file().or_else(|_| rewrite_pages(path, 0..u64::MAX).and_then(|()| sync_file()))
}

/// Makes `directory` and the files in it durable. Another thread may delete or replace files meanwhile.
pub fn sync_directory_files(directory: &Path) -> io::Result<()> {
    sync_listed_files(directory, &list_regular_files(directory)?)
}

fn list_regular_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.is_file()).collect())
}

fn sync_listed_files(directory: &Path, paths: &[PathBuf]) -> io::Result<()> {
    paths.iter().try_for_each(|path| sync_listed_file(path))?;
    sync_path(directory)
}

/// Like [`sync_or_rewrite`], for a `path` from a directory listing. A file that has been deleted since needs no sync.
pub fn sync_listed_file(path: &Path) -> io::Result<()> {
    match File::open(path).and_then(|file| sync_or_rewrite(&file, path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Writes the pages of a file that overlap `offsets` again, so that a sync makes whatever they return durable. It skips
/// those that fail with `EIO`.
///
/// After a failed writeback Linux keeps the unwritten pages readable, marks them clean, and lets later syncs succeed.
pub fn rewrite_pages(path: &Path, offsets: Range<u64>) -> io::Result<()> {
    const PAGE_BYTES: usize = 4096;
    let (file, mut buffer) = (File::options().read(true).write(true).open(path)?, [0; PAGE_BYTES]);
    let (start, length) = (offsets.start - offsets.start % PAGE_BYTES as u64, file.metadata()?.len());
    for offset in (start..offsets.end.min(length)).step_by(PAGE_BYTES) {
        let page = &mut buffer[..(length - offset).min(PAGE_BYTES as u64) as usize];
        match file.read_exact_at(page, offset) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {}
            result => result.and_then(|()| retry_while_full(|| file.write_all_at(page, offset)))?,
        }
    }
    Ok(())
}

/// Evicts the clean pages of `length` bytes at `offset` from the page cache. `None` means up to the end of the file.
#[cfg(target_os = "linux")]
pub fn evict_pages(file: &File, offset: u64, length: Option<std::num::NonZeroU64>) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, offset, length, rustix::fs::Advice::DontNeed)?)
}

/// Tells the file system that the future subdirectories of `directory` are unrelated, if it takes that hint. ext4 then spreads
/// them over its block groups. Within one group, each new inode costs a scan of all that were deleted in the last seconds.
#[cfg(target_os = "linux")]
pub fn spread_subdirectories(directory: &Path) {
    use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
    if let Ok(file) = File::open(directory) {
        _ = ioctl_getflags(&file).and_then(|flags| ioctl_setflags(&file, flags | IFlags::TOPDIR));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::UNIX_EPOCH;

    #[test]
    fn sync_skips_a_file_that_is_deleted_after_the_listing() {
        let directory = tempfile::tempdir().unwrap();
        ["a", "b"].iter().for_each(|name| fs::write(directory.path().join(name), "").unwrap());
        let paths = list_regular_files(directory.path()).unwrap();
        fs::remove_file(&paths[0]).unwrap();
        sync_listed_files(directory.path(), &paths).unwrap();

        // Every access to a link to itself fails with `ELOOP`.
        std::os::unix::fs::symlink(&paths[0], &paths[0]).unwrap();
        sync_listed_files(directory.path(), &paths).unwrap_err();
        fs::remove_dir_all(&directory).unwrap();
        sync_listed_files(directory.path(), &paths).unwrap_err();
    }

    #[test]
    fn failed_sync_is_repeated_once_after_a_rewrite() {
        for (failure_count, expected_rewrites) in [(0, &[false][..]), (1, &[false, true]), (2, &[false, true])] {
            let (file, bytes) = (tempfile::NamedTempFile::new().unwrap(), b"abc".repeat(3000));
            fs::write(&file, &bytes).unwrap();
            file.as_file().set_modified(UNIX_EPOCH).unwrap();
            let mut rewrites = Vec::new();
            let result = retry_failed_sync(file.path(), || {
                rewrites.push(fs::metadata(&file)?.modified()? != UNIX_EPOCH);
                if rewrites.len() <= failure_count { Err(Errno::IO.into()) } else { Ok(()) }
            });
            assert_eq!((result.is_ok(), &rewrites[..]), (failure_count < 2, expected_rewrites));
            assert_eq!(fs::read(&file).unwrap(), bytes);
        }
    }
}
