//! Lets a process whose files are all derived data skip their syncs.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

static ARE_SYNCS_ENABLED: AtomicBool = AtomicBool::new(true);

/// Makes every sync of this crate return at once in this process. Nothing may read its files after a power loss.
pub fn disable_syncs() {
    ARE_SYNCS_ENABLED.store(false, Ordering::Relaxed);
}

pub fn are_syncs_enabled() -> bool {
    ARE_SYNCS_ENABLED.load(Ordering::Relaxed)
}

/// Calls `fdatasync`, unless [`disable_syncs`] was called.
pub fn sync_data(file: &File) -> io::Result<()> {
    if are_syncs_enabled() { file.sync_data() } else { Ok(()) }
}
