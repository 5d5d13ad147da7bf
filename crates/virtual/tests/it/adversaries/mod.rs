//! Withheld shards, coalitions, and the faults that only impair delivery.

mod availability;
mod coalitions;
mod impairments;
