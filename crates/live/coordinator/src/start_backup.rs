//! The file that shows a `resume` between its first change of a start file and its admission or restore.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use slotsim_control::layout::Layout;

pub const BACKUP_FILE: &str = "start-files.json";

pub fn has_backup(layout: &Layout) -> bool {
    layout.get_root().join(BACKUP_FILE).exists()
}

pub fn remove_file(path: &Path) -> Result<()> {
    if path.exists() {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
