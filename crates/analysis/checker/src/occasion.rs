//! When an audit read the disks.

use slotsim_types::Slot;
use std::fmt;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Save,
    DiskLosses(Slot),
    End,
    Recheck,
}

impl fmt::Display for Occasion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Occasion::Save => write!(formatter, "when it was saved"),
            Occasion::DiskLosses(slot) => write!(formatter, "after the disk losses of slot {slot}"),
            Occasion::End => write!(formatter, "at the end of the run"),
            Occasion::Recheck => write!(formatter, "after the run"),
        }
    }
}
