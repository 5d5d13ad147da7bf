//! The files and types that the coordinator and the host agents of a live run share.

pub mod bundle;
pub mod held_bound;
pub mod host_state;
pub mod input_copies;
pub mod job_control;
pub mod layout;
pub mod log_follower;
pub mod machines;
pub mod membership;
pub mod plan;
pub mod process;
pub mod resources;
pub mod setup;

pub mod stopwatch;
