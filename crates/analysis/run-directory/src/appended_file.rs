//! An append-only file with a running hash of the bytes that the run wrote to it.

use crate::{
    directory_identity::{DirectoryIdentity, get_file_id, read_file_id},
    error::{Result, WithPath},
};
use slotsim_checkpoint::FilePrefix;
use slotsim_files::{RetryingWriter, retry_while_full};
use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
};

/// [`AppendedFile::is_verification_due`] is always true below this length.
const MAX_SHORT_FILE_BYTES: u64 = 16 << 20;

pub(crate) struct AppendedFile {
    path: PathBuf,
    file: RetryingWriter<File>,
    hasher: blake3::Hasher,
    /// The file was already changed when `hasher` read its prefix.
    has_changed_prefix: bool,
    verified_length: u64,
    /// The hash of the bytes that precede the provisional ones, until those are removed.
    final_hasher: Option<blake3::Hasher>,
}

impl AppendedFile {
    /// Creates `path` if it is absent, and takes its contents for intact.
    pub fn open(path: &Path) -> Result<AppendedFile> {
        let file = retry_while_full(|| File::options().create(true).read(true).append(true).open(path));
        let file = file.with_path(path)?;
        let hasher = hash_prefix(&file, u64::MAX).with_path(path)?;
        let (path, verified_length) = (path.to_owned(), hasher.count());
        Ok(AppendedFile {
            path,
            file: RetryingWriter(file),
            hasher,
            has_changed_prefix: false,
            verified_length,
            final_hasher: None,
        })
    }

    /// Like [`AppendedFile::open`] for a `path` in `directory`. `should_truncate` empties the file first.
    pub fn open_pinned(directory: &DirectoryIdentity, path: &Path, should_truncate: bool) -> Result<AppendedFile> {
        directory.write_pinned(|root| {
            let pinned_path = root.join(path.file_name().unwrap_or_default());
            if should_truncate {
                retry_while_full(|| File::create(&pinned_path)).with_path(path)?;
            }
            Ok(AppendedFile { path: path.to_owned(), ..AppendedFile::open(&pinned_path)? })
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_length(&self) -> u64 {
        self.hasher.count()
    }

    /// Returns the written bytes without the provisional ones, which a later write removes.
    pub fn get_prefix(&self) -> FilePrefix {
        let name = self.path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let hasher = self.final_hasher.as_ref().unwrap_or(&self.hasher);
        FilePrefix { name, length: hasher.count(), hash: hasher.finalize().into() }
    }

    /// Leaves the bytes after the first `length` out of the prefix. [`AppendedFile::truncate_to`] must precede the next write.
    pub fn mark_provisional_from(&mut self, length: u64) -> Result<()> {
        self.final_hasher = Some(hash_prefix(&self.file.0, length).with_path(&self.path)?);
        Ok(())
    }

    /// Makes every later verification fail unless the file starts with `length` bytes that have `hash`.
    pub fn require_prefix(&mut self, length: u64, hash: [u8; 32]) -> Result<()> {
        self.has_changed_prefix |= hash_prefix(&self.file.0, length).with_path(&self.path)?.finalize() != hash;
        Ok(())
    }

    /// Removes the bytes after the first `length`.
    pub fn truncate_to(&mut self, length: u64) -> Result<()> {
        self.final_hasher = None;
        if length < self.get_length() {
            self.require_prefix(self.get_length(), self.hasher.finalize().into())?;
            self.file.0.set_len(length).with_path(&self.path)?;
            self.hasher = hash_prefix(&self.file.0, length).with_path(&self.path)?;
        }
        Ok(())
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.file.0.sync_data()
    }

    pub fn sync_or_rewrite(&self) -> Result<()> {
        slotsim_files::sync_or_rewrite(&self.file.0, &self.path).with_path(&self.path)
    }

    /// A long file is due once it has grown by an eighth, so that all verifications together take linear time.
    pub fn is_verification_due(&self) -> bool {
        self.get_length() < MAX_SHORT_FILE_BYTES
            || self.get_length() >= self.verified_length + self.verified_length / 8
            || self.has_changed_prefix
            || !self.is_linked().unwrap_or(false)
            || !self.file.0.metadata().is_ok_and(|metadata| metadata.len() == self.get_length())
    }

    /// Returns whether the path has the written bytes. A file that was replaced or deleted is first restored from the open one.
    /// Fails if that happened to `directory`, which holds the file.
    pub fn verify_or_restore(&mut self, directory: &DirectoryIdentity) -> Result<bool> {
        self.verified_length = self.get_length();
        let has_written_bytes =
            |file: &File| Ok::<_, io::Error>(hash_prefix(file, u64::MAX)?.finalize() == self.hasher.finalize());
        let is_intact = !self.has_changed_prefix && has_written_bytes(&self.file.0).with_path(&self.path)?;
        directory.verify_path()?;
        if !is_intact {
            return Ok(false);
        }
        if !self.is_linked().with_path(&self.path)? {
            directory.write_pinned(|root| self.restore_file(&root.join(self.path.file_name().unwrap_or_default())))?;
        }
        Ok(true)
    }

    /// Replaces the file at `path` with a copy of the open one.
    fn restore_file(&mut self, path: &Path) -> Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        let mut copy = AppendedFile::open(&temporary_path)?;
        copy.truncate_to(0)?;
        self.file.0.rewind().and_then(|()| io::copy(&mut self.file.0, &mut copy)).with_path(&temporary_path)?;
        copy.sync_or_rewrite()?;
        fs::rename(&temporary_path, path).with_path(path)?;
        slotsim_files::sync_parent_directory(path).with_path(path)?;
        self.file = copy.file;
        Ok(())
    }

    /// Returns whether the path names the open file.
    fn is_linked(&self) -> io::Result<bool> {
        Ok(read_file_id(&self.path)? == Some(get_file_id(self.file.0.metadata()?)))
    }
}

impl Write for AppendedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&length| _ = self.hasher.update(&bytes[..length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

fn hash_prefix(mut file: &File, length: u64) -> io::Result<blake3::Hasher> {
    let mut hasher = blake3::Hasher::new();
    file.rewind()?;
    hasher.update_reader(file.take(length))?;
    Ok(hasher)
}
