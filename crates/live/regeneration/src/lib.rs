//! Rebuilds the archives of lost or damaged stores outside the model, so that no node sees the loss.
//!
//! Nodes hold the same blocks with different certificates, so no peer can supply a node's chain. Each host therefore keeps a
//! *catalog*: every distinct chain entry of its nodes, and which entries and shards each node holds. A checkpoint includes it.
//! Shards are decoded from the files of the other validators, whether those are up or down. If the other hosts have too
//! few shards of a payload, a host adds *spare shards* from its own stores to its checkpoint.
//!
//! - [`Regenerator`] runs in a host's agent. It keeps the catalog, answers reads, and writes the files in the background.
//! - [`RegenerationClient`] connects a node's store, or the checker's audit, to it.
//! - [`HostStores`] answers the [`HostRequest`]s of other hosts and of [`check_shard_counts`].

#![forbid(unsafe_code)]

mod catalog;
mod client;
mod count;
mod damage_flags;
mod decoder;
mod demand;
mod entry_file;
mod host_files;
mod hosts;
mod marker;
mod messages;
mod regenerator;
mod retention;
mod service;
mod shared;
mod spare_files;
mod spare_selection;
mod writer;

pub use catalog::SavedCatalog;
pub use client::RegenerationClient;
pub use count::{check_rebuild_counts, check_shard_counts, list_unexpired_slots};
pub use host_files::{HostRequest, HostStores, ShardSources};
pub use hosts::{Hosts, ShardShortage};
pub use marker::{is_unrebuilt, mark_unrebuilt};
pub use regenerator::{CatalogPart, Regenerator};
pub use spare_files::SlotShards;
