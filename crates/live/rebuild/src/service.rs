//! Takes the reports and answers the queries of a host's nodes, and polls the other hosts for what those need.

use crate::host_files::HostRequest;
use crate::hosts::{ShardShortage, query_all_hosts};
use crate::messages::{Query, SHARD_TIMEOUT};
use crate::retention::CustodyWindows;
use crate::shared::{Shared, State};
use anyhow::{Result, ensure};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use slotsim_store::{ArchiveExtent, ArchiveReport};
use slotsim_types::{Bitmap, Fragment, NodeId, PayloadId};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

/// One response serves the longest read of a node.
const MAX_BLOCK_COUNT: usize = 129;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Times the number of hosts, so that a host's rate of requests is constant.
const WINDOW_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Follows which shards the validators of every host hold.
pub fn poll_custody_windows(shared: &Shared) {
    loop {
        let hosts = shared.lock_state().decoder.as_ref().map(|decoder| decoder.hosts.clone());
        if let Some(hosts) = &hosts
            && let Ok(lists) = query_all_hosts::<CustodyWindows>(&**hosts, &HostRequest::ListCustodyWindows)
        {
            shared.lock_state().retention.set_run_windows(lists.into_iter().flatten().collect());
        }
        thread::sleep(WINDOW_POLL_INTERVAL * hosts.map_or(1, |hosts| hosts.list_hosts().len() as u32));
    }
}

pub fn receive_reports(shared: &Shared) {
    loop {
        // It fails only if a signal interrupts it.
        _ = poll(&mut [PollFd::new(shared.reports.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE);
        drop(shared.lock_state());
    }
}

pub fn serve_queries(shared: &Arc<Shared>, listener: &UnixListener) {
    for stream in listener.incoming() {
        let shared = shared.clone();
        if stream.and_then(|stream| thread::Builder::new().spawn(move || serve_connection(&shared, stream))).is_err() {
            thread::sleep(ACCEPT_RETRY_INTERVAL);
        }
    }
}

fn serve_connection(shared: &Shared, mut stream: UnixStream) -> io::Result<()> {
    let mut request = Vec::new();
    stream.read_to_end(&mut request)?;
    let response = answer_query(shared, borsh::from_slice(&request)?).map_err(|error| format!("{error:#}"));
    stream.write_all(&borsh::to_vec(&response)?)
}

fn answer_query(shared: &Shared, query: Query) -> Result<Vec<u8>> {
    Ok(match query {
        Query::SetExtent(node, extent) => set_extent(shared, node, extent).map(|()| Ok(Vec::new()))?,
        Query::Tip(node) => borsh::to_vec(&shared.lock_state().catalog.read_tip(node)?),
        Query::Blocks(node, first_slot) => {
            borsh::to_vec(&shared.lock_state().catalog.read_encoded_blocks(node, first_slot, MAX_BLOCK_COUNT)?)
        }
        Query::Shard(node, payload) => borsh::to_vec(&fetch_shard(shared, node, payload)?),
        Query::Holders(validators, payload) => {
            borsh::to_vec(&filter_holders(shared, &mut shared.lock_state(), &validators, payload)?)
        }
        Query::CustodyWindows => {
            let state = shared.lock_state();
            ensure!(state.decoder.is_some() && !state.is_replaying, "the host is recovering");
            borsh::to_vec(&state.retention.list_host_windows(&shared.files.config, &state.catalog.index))
        }
        Query::AreShardsRetained(first_slot, last_slot) => {
            borsh::to_vec(&shared.lock_state().retention.is_in_custody(first_slot, last_slot))
        }
        Query::IsReplaying => borsh::to_vec(&shared.lock_state().is_replaying),
    }?)
}

fn set_extent(shared: &Shared, node: NodeId, extent: ArchiveExtent) -> Result<()> {
    let tip_slot = shared.import_chain(node, extent.tip_slot)?;
    let (is_unrebuilt, mut state) = (shared.files.is_unrebuilt(node), shared.lock_state());
    state.detached_nodes.remove(&node);
    if is_unrebuilt && state.is_replaying {
        state.backlog.incomplete_nodes.insert(node);
    }
    if tip_slot >= extent.tip_slot {
        state.catalog.index.nodes.entry(node).or_default().set_extent(extent);
    } else {
        // The chain had a hole before the catalog got it. The node's scrub finds that, and no checkpoint can restore it.
        state.catalog.index.nodes.remove(&node);
    }
    Ok(())
}

/// Returns those of `validators` that hold their shard of `payload`, and has their files verified.
fn filter_holders(shared: &Shared, state: &mut State, validators: &Bitmap, payload: PayloadId) -> Result<Bitmap> {
    let mut holders = Bitmap::default();
    for node in validators.iter() {
        if let Some(entry) = state.catalog.index.find_held_entry(&shared.files.config, node, payload.slot)
            && !state.detached_nodes.contains(&node)
            && state.catalog.read_block(entry)?.block.get_payload_id() == payload
        {
            holders.insert(node);
            state.apply_report(node, ArchiveReport::Suspect(payload.slot));
            shared.backlog_condition.notify_one();
        }
    }
    Ok(holders)
}

/// See [`Query::Shard`].
fn fetch_shard(shared: &Shared, node: NodeId, payload: PayloadId) -> Result<Option<Option<Fragment>>> {
    let mut state = shared.lock_state();
    if filter_holders(shared, &mut state, &Bitmap::from_iter([node]), payload)?.is_empty() {
        return Ok(Some(None));
    }
    let (epoch, decoder, unrebuilt_nodes) = (state.epoch, state.get_decoder(), state.backlog.incomplete_nodes.clone());
    // Only a client asks for such a shard, and the files get it at the end of the replay.
    let is_replayed = state.is_replaying && state.checkpoint_tips.get(&node).is_some_and(|&tip| payload.slot >= tip);
    drop(state);
    let error = match shared.demand.fetch_shard(&decoder, (payload, node), &unrebuilt_nodes) {
        Ok(shard) => return Ok(Some(Some(shard))),
        Err(error) => error,
    };
    if let Some(&shortage) = error.downcast_ref::<ShardShortage>().filter(|_| !is_replayed)
        && let mut state = shared.lock_state()
        && state.epoch == epoch
    {
        state.shortage = Some(shortage);
    }
    // The node asks again at once.
    thread::sleep(SHARD_TIMEOUT / 2);
    Ok(None)
}
