//! Withheld shards, coalitions, and the faults that only impair delivery.

mod availability;
mod coalitions;
#[path = "../common/mod.rs"]
mod common;
mod impairments;
