//! The two implementations of [`slotsim_types::Backend`], the mock prover, and the unit costs of CPU work.
//!
//! [`RealBackend`] has real signatures, bytes and accounts. [`ModelledBackend`] accepts and rejects the same messages
//! without them, and the virtual engine charges [`get_work_duration`] for what it omits.

mod cost;
mod modelled;
mod prover;
mod real;

pub use cost::{FSYNC_DURATION, FlushTimer, READ_DURATION, get_background_duration, get_work_duration, scale_duration};
pub use modelled::{ModelledBackend, symbolic};
pub use prover::{burn_cpu_time, get_thread_cpu_time};
pub use real::{
    ACCOUNT_COUNT, BackendError, CLIENT_ACCOUNT_COUNT, GENESIS_BALANCE, KeySet, KeyTable, MAX_RECEIPT_COUNT,
    PayloadRecipe, PublicKeys, RealBackend, SecretKey, TRANSFER_BYTES, decode_transfers,
};
