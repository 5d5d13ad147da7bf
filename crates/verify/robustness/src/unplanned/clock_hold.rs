//! Keeps the protocol clock of a live run from passing a slot.

use std::path::PathBuf;
use std::process::Command;
use std::{fs, io};

/// A slot is saved before the clock reaches the start of the slot that is this many later, unless a fault delays it.
pub const CLOCK_LEAD_SLOTS: u64 = 5;

/// The file from which a coordinator reads the slot at whose start its clock stops. It does not affect the wall clock.
pub struct ClockHold(PathBuf);

impl ClockHold {
    /// `path` must be absolute. The clock is not held yet.
    pub fn new(path: PathBuf) -> ClockHold {
        ClockHold(path)
    }

    pub fn apply_to_command(&self, command: &mut Command) {
        command.env("SLOTSIM_CLOCK_HOLD", &self.0);
    }

    pub fn hold_at_slot(&self, slot: u64) -> io::Result<()> {
        self.replace_file(&slot.to_string())
    }

    pub fn hold_at_last_slot(&self) -> io::Result<()> {
        self.replace_file("")
    }

    pub fn release_clock(&self) -> io::Result<()> {
        fs::remove_file(&self.0)
    }

    fn replace_file(&self, text: &str) -> io::Result<()> {
        let temporary_path = self.0.with_extension("tmp");
        fs::write(&temporary_path, text).and_then(|()| fs::rename(temporary_path, &self.0))
    }
}
