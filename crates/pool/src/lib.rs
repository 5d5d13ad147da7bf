//! A queue of idempotent tasks, and the worker processes that execute them.
//!
//! ```text
//! owner -> Pool (Queue) <-- TLS: polls, results -- run_worker (AttemptTable)
//!            ^                                        | one process for each attempt
//!            +---------- TLS: inputs ------------- execute_attempt
//! ```
//!
//! An *attempt* is one execution of a task. A worker has no identity beyond its process, and stores nothing that another
//! worker lacks. [`Queue`] and [`AttemptTable`] make every decision and have no I/O, so `tests/it/simulation.rs` runs them
//! together under seeded failures.

#![forbid(unsafe_code)]

mod attempt_process;
mod attempt_table;
mod connection;
mod messages;
mod queue;
mod server;
mod usage;
mod worker;

pub use attempt_process::{AttemptContext, execute_attempt, remove_directory};
pub use attempt_table::{AttemptTable, Changes};
pub use connection::{Connection, Credentials};
pub use messages::{Assignment, AttemptId, AttemptStatus, Closure, Phase, Poll, WorkerId};
pub use queue::{Attempt, Event, Outcome, Queue, QueueOptions, TaskId, TaskOptions};
pub use server::{Job, Pool, PoolEvent};
pub use usage::{MachineTimes, ProcessTimes};
pub use worker::{WorkerOptions, run_worker};
