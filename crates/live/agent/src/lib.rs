//! The host agent of a live run, with its service and the messages that the service accepts.

#[macro_use]
extern crate slotsim_console;

pub mod audit;
pub mod checkpoint_failures;
pub mod data_service;
pub mod event_sink;
pub mod host;
pub mod host_part;
pub mod lease;

mod log_entries;
pub mod messages;
pub mod part_transfer;
pub mod probe;
pub mod requests;
mod standbys;
pub mod store_survey;
pub mod tail;
