//! One live node process: a sans-IO node driven by real sockets, timers, a disk and a prover thread.
//!
//! [`launch`] describes how a supervisor starts and controls it, and `docs/internals/live-node.md` how it works.

mod api_addresses;
mod clock;
mod common_tables;
mod deferral;
mod encoding;
mod environment;
mod event_log;
mod genesis;
mod genesis_cache;
pub mod launch;
mod logged_inputs;
mod maintenance;
mod modelled;
mod ports;
mod process;
mod prover;
mod recovery;
mod replayed_log;
mod reporting;
mod slot_reporter;
mod startup;
mod store_loss;
mod sys;
mod template;
#[cfg(test)]
mod test_support;
mod transfer_socket;
mod wall;

pub use api_addresses::write_api_addresses;
pub use common_tables::CommonTables;
pub use event_log::{EventLogError, EventLogReader, EventLogWriter, LogEntry, LogItem, remove_uncommitted_events};
pub use genesis::{
    Genesis, Secrets, TransportKey, parse_versioned, read_secret_file, serialize_versioned, write_secret_file,
};
pub use genesis_cache::DecodedGenesis;
pub use launch::{
    CORRUPT_CHAIN_EXIT_STATUS, Command, DEFERRED_SIGNATURE_EXIT_STATUS, DISK_FAILURE_EXIT_STATUS,
    INVALID_CHECKPOINT_EXIT_STATUS, NodeArguments, NodeError, READY_PREFIX, REPLAY_MISMATCH_EXIT_STATUS, report_exit,
};
pub use ports::{NodeAddress, PortReservation, wait_for_ports};
pub use recovery::{
    LoadedNode, NodePart, Replay, ReplayOutcome, export_running_nodes, export_stopped_node, finish_replay,
    hash_running_nodes, load_states, read_replayed_histories, save_running_nodes, save_stopped_node, start_replay,
};
pub use slotsim_api::{GenerationStart, MAX_POOLED_TRANSFERS};
pub use startup::{BUFFERED_PAYLOAD_COUNT, run_forked_node, run_node};
pub use sys::release_freed_memory;
pub use template::{NodeTemplate, serve_forks};
pub use transfer_socket::serve_transfers;
