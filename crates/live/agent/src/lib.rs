//! The host agent of a live run, with its service and the messages that the service accepts.

#[macro_use]
extern crate slotsim_console;

pub mod audit;
pub mod data_service;
pub mod exclusion;
pub mod flush_history;
pub mod host;

pub mod messages;
pub mod observed_stores;
pub mod plan_client;
pub mod requests;
pub mod tail;
