//! Identifies the running program by its content, since a version number does not change with an edited rule.

use crate::error::{Result, WithPath};
use slotsim_types::Digest;
use std::{fs::File, path::Path, sync::OnceLock};

/// Opens the executable of this process; on Linux, even after a rebuild has replaced the file at its path.
fn open_executable() -> std::io::Result<File> {
    File::open(if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? })
}

/// Returns the BLAKE3 hash of the executable.
pub fn get_build_id() -> Result<Digest> {
    static BUILD_ID: OnceLock<Digest> = OnceLock::new();
    if let Some(&build_id) = BUILD_ID.get() {
        return Ok(build_id);
    }
    let hash = open_executable().and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
    let build_id = Digest(hash.with_path(Path::new("the slotsim executable"))?.into());
    Ok(*BUILD_ID.get_or_init(|| build_id))
}
