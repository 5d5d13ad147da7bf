//! Serves the blocks of the accepted segments through the nodes' HTTP API.

use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use slotsim_agent::host::Endpoint;
use slotsim_api::{ApiHandle, RecordServerOptions, start_record_server};
use slotsim_files::{Durability, replace_file};
use slotsim_node::Genesis;
use slotsim_store::{CommittedBlock, Store};
use slotsim_types::{AtomicProtocolTime, Backend, ChainSegment, Config, ProtocolTime, Slot, Status, Write};

use crate::files::SegmentFiles;

/// The subdirectory of the store. It is derived from the results, so each process creates it again.
pub const STORE_DIRECTORY: &str = "records";
/// The last segment's records appear just before the run ends, so connected clients get this time to read them.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const DRAIN_INTERVAL: Duration = Duration::from_millis(20);

pub struct RecordApi {
    config: Arc<Config>,
    store: Store,
    handle: ApiHandle,
    time: Arc<AtomicProtocolTime>,
    /// The blocks that wait for the last one of their commit.
    uncommitted_blocks: Vec<Arc<slotsim_types::Block>>,
    tip_slot: Slot,
    pub saved_slot: Slot,
    /// The end of the segments that have been added.
    pub end_slot: Slot,
}

impl RecordApi {
    /// Writes `endpoints.json`. Until the first [`RecordApi::publish_records`], clients learn that the server is not caught up.
    pub fn start(files: &SegmentFiles, genesis: &Genesis, backend: Arc<dyn Backend>) -> Result<RecordApi> {
        let (config, data_directory) = (genesis.config.clone(), std::path::absolute(files.get_path(STORE_DIRECTORY))?);
        files.remove_directory(STORE_DIRECTORY)?;
        // A builder's store expects no shards.
        let (store, _) = Store::open(&data_directory, config.clone(), config.get_builder_id(0))?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot open a port for the API")?;
        let (url, chain_id) = (format!("http://{}", listener.local_addr()?), Some(config.chain_id.to_string()));
        let pid = Some(std::process::id() as i32);
        let endpoints = [Endpoint { role: "coordinator".into(), index: 0, url, pid, data_directory, chain_id }];
        let (time, public_keys) = (Arc::new(AtomicProtocolTime::new(ProtocolTime::ZERO)), genesis.public_keys.clone());
        let options = RecordServerOptions {
            config: config.clone(),
            backend,
            public_keys,
            reader: store.get_reader(),
            time: time.clone(),
        };
        let handle = start_record_server(listener, options)?;
        let text = serde_json::to_vec_pretty(&endpoints)?;
        files.change_run_file("endpoints.json".as_ref(), |path| replace_file(path, &text, Durability::Unsynced))?;
        let (uncommitted_blocks, tip_slot, saved_slot, end_slot) = Default::default();
        Ok(RecordApi { config, store, handle, time, uncommitted_blocks, tip_slot, saved_slot, end_slot })
    }

    /// Adds the blocks of a segment that ends at `end_slot`. It may overlap the earlier ones, after a dropped boundary.
    pub fn add_segment(&mut self, blocks: Vec<CommittedBlock>, end_slot: Slot) -> Result<()> {
        let previous_tip_slot = self.tip_slot;
        for CommittedBlock { block, prevote_certificate, vote_certificate } in
            blocks.into_iter().filter(|it| it.block.slot > previous_tip_slot)
        {
            self.tip_slot = block.slot;
            self.uncommitted_blocks.push(block);
            let Some(prevote_certificate) = prevote_certificate else { continue };
            // The vote certificate of a block saves the slots below it.
            self.saved_slot = if vote_certificate.is_some() { self.tip_slot - 1 } else { self.saved_slot };
            let blocks = std::mem::take(&mut self.uncommitted_blocks);
            self.store.append(Write::Commit(ChainSegment { blocks, prevote_certificate, vote_certificate }))?;
        }
        self.end_slot = end_slot;
        Ok(self.store.get_flusher().flush()?)
    }

    pub fn publish_records(&self) {
        self.time.store(self.config.get_slot_start(self.end_slot), Ordering::Relaxed);
        self.handle.publish_status(Status {
            is_caught_up: true,
            is_ready: true,
            saved_slot: self.saved_slot,
            ..Status::default()
        });
    }

    pub fn wait_for_clients(&self, interrupt: &AtomicBool) {
        let started_at = Instant::now();
        while self.handle.count_connections() > 0
            && started_at.elapsed() < DRAIN_TIMEOUT
            && !interrupt.load(Ordering::Relaxed)
        {
            thread::sleep(DRAIN_INTERVAL);
        }
    }
}
