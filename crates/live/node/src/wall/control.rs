//! The node's end of the control pipe.

use crate::Command;
use anyhow::{Context, Result};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::fd::{AsFd, BorrowedFd};

/// Reads commands from standard input.
pub struct ControlPipe(BufReader<File>);

impl ControlPipe {
    pub fn open() -> io::Result<ControlPipe> {
        Ok(ControlPipe(BufReader::new(io::stdin().as_fd().try_clone_to_owned()?.into())))
    }

    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.0.get_ref().as_fd()
    }

    /// Returns whether a command has been read from the pipe already, so that the descriptor does not show it.
    pub fn has_buffered_command(&self) -> bool {
        !self.0.buffer().is_empty()
    }

    /// Blocks until the next command, and returns `None` at the end of the input.
    pub fn read_command(&mut self) -> Result<Option<Command>> {
        let mut line = String::new();
        self.0.read_line(&mut line).context("cannot read the control pipe")?;
        // A line without its end comes from a supervisor that died while writing it.
        let line = line.strip_suffix('\n');
        line.map(|line| serde_json::from_str(line).with_context(|| format!("invalid control command {line:?}")))
            .transpose()
    }
}
