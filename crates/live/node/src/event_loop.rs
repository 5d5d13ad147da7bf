//! What differs between the wall clock and the protocol clock: how a node waits, and how its messages travel.

use crate::process::Process;
use crate::{Command, NodeError};
use slotsim_store::Store;
use slotsim_types::{MILLISECOND, Nanos, StoredState};

/// A loop sends what the node has output after handling inputs for this long, even if more are due.
pub const MAX_BATCH_DURATION: Nanos = MILLISECOND;

pub trait EventLoop {
    /// Blocks until the next command, and returns `None` at the end of standard input.
    fn read_command(&mut self) -> anyhow::Result<Option<Command>>;

    /// Starts the node from `stored_state`, and gives it its inputs in timestamp order until standard input ends.
    fn run_node(
        &mut self,
        process: &mut Process,
        store: Store,
        stored_state: Option<Box<StoredState>>,
    ) -> Result<(), NodeError>;
}
