//! Reads the nodes' disks, during the run and in `check`.

pub(crate) mod custody;
pub(crate) mod ledger;
pub(crate) mod observer;
pub(crate) mod payloads;
pub(crate) mod question;
pub(crate) mod reads;
pub(crate) mod stores;
