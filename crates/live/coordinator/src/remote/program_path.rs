//! The path by which a launcher's machines start this build, also after its file was replaced.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use slotsim_control::layout::{Durability, Layout};
use slotsim_files::replace_file_with_mode;

/// It names the running program after a rebuild has replaced its file.
const RUNNING_PROGRAM_PATH: &str = "/proc/self/exe";

fn get_copy_path(layout: &Layout) -> PathBuf {
    layout.get_root().join("slotsim-program")
}

/// Returns the path from which this program was started, unless that now holds another build. It then returns a copy in
/// the run directory.
pub fn get_program_path(layout: &Layout) -> Result<PathBuf> {
    let path = std::env::current_exe()?;
    // Linux appends this text once the file is unlinked.
    match path.to_str().and_then(|path| path.strip_suffix(" (deleted)")) {
        Some(path) => select_path(Path::new(RUNNING_PROGRAM_PATH), [path.into(), get_copy_path(layout)]),
        None => Ok(path),
    }
}

/// Returns the first of `paths` that holds `program`. If neither does, it writes the second.
fn select_path(program: &Path, paths: [PathBuf; 2]) -> Result<PathBuf> {
    let bytes = fs::read(program)?;
    if let Some(path) = paths.iter().find(|path| fs::read(path).is_ok_and(|it| it == bytes)) {
        return Ok(path.clone());
    }
    let [_, path] = paths;
    replace_file_with_mode(&path, &bytes, Durability::Synced, 0o755)
        .with_context(|| format!("cannot copy the program to {}", path.display()))?;
    Ok(path)
}

pub fn remove_program_copy(layout: &Layout) -> io::Result<()> {
    let path = get_copy_path(layout);
    if path.exists() { fs::remove_file(path) } else { Ok(()) }
}
