//! The API of the coordinator of a run in segments. It has the chain, and neither payloads nor a state.

use crate::{
    handle::{ApiHandle, ApiOptions},
    server::start_server,
};
use slotsim_backend::PublicKeys;
use slotsim_store::Reader;
use slotsim_types::{AtomicProtocolTime, Backend, Config, NodeId, Slot};
use std::{
    io,
    net::TcpListener,
    sync::{Arc, atomic::Ordering},
};

pub struct RecordServerOptions {
    pub config: Arc<Config>,
    pub backend: Arc<dyn Backend>,
    pub public_keys: PublicKeys,
    pub reader: Reader,
    /// What clients get as the run's clock.
    pub time: Arc<AtomicProtocolTime>,
}

/// Like [`start_server`], but serves only records, certificates and proofs.
pub fn start_record_server(listener: TcpListener, options: RecordServerOptions) -> io::Result<ApiHandle> {
    let RecordServerOptions { config, backend, public_keys, reader, time } = options;
    let options = ApiOptions {
        config,
        // A validator has no tasks for transfers.
        node: NodeId(0),
        backend,
        shard_reader: reader.clone(),
        reader,
        journal: None,
        on_read_failure: |_| {},
        spill_directory: Default::default(),
        get_public_keys: Box::new(move || public_keys.clone()),
        get_time: Box::new(move || time.load(Ordering::Relaxed)),
        get_clock_offset: Box::new(|_| 0),
        is_time_current: Box::new(|| true),
        has_pending_damage: Box::new(|| false),
        list_shard_sources: Box::new(|_| Default::default()),
        list_api_addresses: Box::new(Arc::default),
        commit_transfers: Box::new(|_| false),
        read_logged_transfers: Box::new(|| None),
        iter_logged_transfers: Box::new(|| Box::new(std::iter::empty())),
        synchronize_log: Box::new(|_| true),
        get_published_slot: Box::new(|| Slot(u64::MAX)),
        get_latest_generation: Box::new(|| 0),
        is_generation_current: Box::new(|| true),
        wake_node: Box::new(|| {}),
        has_only_records: true,
    };
    start_server(listener, options)
}
