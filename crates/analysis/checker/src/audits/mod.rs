//! Reads the nodes' disks, during the run and in `check`.

pub(crate) mod custody;
pub(crate) mod payloads;
pub(crate) mod stores;
