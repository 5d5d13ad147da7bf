//! The empty file that marks a store whose archive is not regenerated yet.

use slotsim_files::{Durability, replace_file};
use std::path::{Path, PathBuf};
use std::{fs, io};

fn get_marker_path(data_directory: &Path) -> PathBuf {
    data_directory.join("unrebuilt")
}

/// Durably marks the store in `data_directory`, which need not exist yet.
pub fn mark_unrebuilt(data_directory: &Path) -> io::Result<()> {
    fs::create_dir_all(data_directory)?;
    replace_file(&get_marker_path(data_directory), &[], Durability::Synced)
}

pub fn is_unrebuilt(data_directory: &Path) -> bool {
    get_marker_path(data_directory).exists()
}

/// It needs no sync, because a marker that returns only repeats the verification.
pub(crate) fn remove_marker(data_directory: &Path) -> io::Result<()> {
    if is_unrebuilt(data_directory) { fs::remove_file(get_marker_path(data_directory)) } else { Ok(()) }
}
