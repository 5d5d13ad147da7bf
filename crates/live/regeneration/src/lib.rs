//! Computes old blocks and shards again for the stores whose files lack them, outside the model, so that no node sees the loss.
//!
//! Each host keeps a *catalog*: every distinct chain entry of its nodes, and which entries and shards each node holds in the
//! model. A checkpoint includes it. A payload follows from that chain and the input log, so no other store is read.
//! `docs/concepts/repair.md` has the rules.
//!
//! - [`Regenerator`] runs in a host's agent. It keeps the catalog, answers reads, and restores the files in the background.
//! - [`RegenerationClient`] connects a node's store, or the checker's audit, to it.
//! - [`Holdings`] are a catalog as plain data, from which the stores of a segment start.

#![forbid(unsafe_code)]

mod catalog;
mod client;
mod damage_flags;
mod demand;
mod entry_file;
mod generator;
mod holdings;
mod host_stores;
mod logged_transfers;
mod marker;
mod messages;
mod regenerator;
mod saved_states;
mod service;
mod shared;
mod state_cache;
mod writer;

pub use catalog::SavedCatalog;
pub use client::RegenerationClient;
pub use generator::UnknownRecipe;
pub use holdings::{Holdings, NodeHoldings};
pub use host_stores::HostStores;
pub use marker::{is_unrebuilt, mark_unrebuilt};
pub use messages::LackingShards;
pub use regenerator::{CatalogPart, Regenerator};
pub use saved_states::SAVED_STATE_INTERVAL_SLOTS;
pub use slotsim_recording::RegenerationCounts;
pub use state_cache::{STATE_INTERVAL_SLOTS, StateSource};
