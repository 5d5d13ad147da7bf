//! The files and types that the coordinator and the host agents of a live run share.

pub mod bundle;
pub mod clock_history;
pub mod consistency;
pub mod failover;
pub mod foreign_stores;
pub mod job_control;
pub mod layout;
pub mod membership;
pub mod plan;
pub mod process;
pub mod resources;
pub mod setup;

pub mod stopwatch;
pub mod stored_data;
pub mod time_bound;
pub mod volatile_views;
