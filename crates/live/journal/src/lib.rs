//! A ring file to which all node processes of a host append, so that one sync makes all of their flushes durable.
//!
//! No process ever waits for another, because any may be stopped or killed at any time. A writer reserves a range of
//! *offsets*, which grow without limit, and then writes its record there. Any process may sync.
//!
//! A record can depend on every record that was complete when it was reserved, so recovery must not keep it without them.
//! The *boundary* is the end of the reserved offsets at the start of a completed sync. Every record before it has durable
//! dependencies. A later one counts only if no gap separates it from the boundary.

mod format;
mod journal;
mod table;

pub use format::{JournalContents, Record};
pub use journal::{HostJournal, Reservation, Ticket};
