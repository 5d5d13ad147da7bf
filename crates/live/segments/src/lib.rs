//! A live run as segments of slots, which workers execute in parallel.

pub mod task;
