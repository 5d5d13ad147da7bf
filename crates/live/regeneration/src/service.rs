//! Takes the reports and answers the queries of a host's nodes, and polls the other hosts for what those need.

use crate::decoder::Decoder;
use crate::host_files::HostRequest;
use crate::hosts::{ShardShortage, query_all_hosts};
use crate::messages::{Query, SHARD_TIMEOUT};
use crate::retention::CustodyWindows;
use crate::shared::{Shared, State};
use crate::writer::rebuild_slot;
use anyhow::{Context, Result, ensure};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use slotsim_store::{ArchiveExtent, ArchiveReport};
use slotsim_types::{Bitmap, Fragment, NodeId, PayloadId};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// One response serves the longest read of a node.
const MAX_BLOCK_COUNT: usize = 129;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Further connections wait in the listener's backlog, where they take no descriptor of the agent.
const MAX_CONNECTION_COUNT: usize = 96;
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

/// Each connection carries one query. Only some of them may wait for a decoding, because clients' downloads cause
/// thousands of those, and the queries of a replay must not wait behind them.
pub async fn serve_queries(shared: Arc<Shared>, listener: UnixListener) {
    let connections = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    loop {
        let permit = connections.clone().acquire_owned().await.expect("the semaphore stays open");
        match listener.accept().await {
            Ok((stream, _)) => _ = tokio::spawn(serve_connection(shared.clone(), stream, permit)),
            Err(_) => sleep(ACCEPT_RETRY_INTERVAL).await,
        }
    }
}

async fn serve_connection(
    shared: Arc<Shared>,
    mut stream: UnixStream,
    _permit: OwnedSemaphorePermit,
) -> io::Result<()> {
    let mut request = Vec::new();
    stream.read_to_end(&mut request).await?;
    let response = match borsh::from_slice(&request)? {
        Query::Shard(node, payload) => {
            fetch_shard(shared, node, payload).await.and_then(|shard| Ok(borsh::to_vec(&shard)?))
        }
        query => spawn_blocking(move || answer_query(&shared, query)).await?,
    };
    stream.write_all(&borsh::to_vec(&response.map_err(|error| format!("{error:#}")))?).await
}

fn answer_query(shared: &Shared, query: Query) -> Result<Vec<u8>> {
    Ok(match query {
        Query::SetExtent(node, extent) => set_extent(shared, node, extent).map(|()| Ok(Vec::new()))?,
        Query::Tip(node) => borsh::to_vec(&shared.lock_state().catalog.read_tip(node)?),
        Query::Blocks(node, first_slot) => {
            borsh::to_vec(&shared.lock_state().catalog.read_encoded_blocks(node, first_slot, MAX_BLOCK_COUNT)?)
        }
        Query::Shard(..) => unreachable!("`serve_connection` answers it"),
        Query::Holders(validators, payload) => {
            borsh::to_vec(&filter_holders(shared, &mut shared.lock_state(), &validators, payload)?)
        }
        Query::RestoreShards(validators, payload) => borsh::to_vec(&restore_shards(shared, &validators, payload)?),
        Query::CustodyWindows => {
            let state = shared.lock_state();
            ensure!(state.decoder.is_some() && !state.is_replaying, "the host is recovering");
            borsh::to_vec(&state.retention.list_host_windows(&shared.files.config, &state.catalog.index))
        }
        Query::AreShardsRetained(first_slot, last_slot) => {
            borsh::to_vec(&shared.lock_state().retention.is_in_custody(first_slot, last_slot))
        }
        Query::HeldStake { last_slot, skips_unrebuilt } => {
            let is_counted = |node| !(skips_unrebuilt && shared.files.is_unrebuilt(node));
            let validators = shared.files.config.iter_validators().filter(|&node| is_counted(node)).collect();
            let index = &shared.lock_state().catalog.index;
            borsh::to_vec(&index.sum_held_stake(&shared.files.config, &validators, last_slot))
        }
        Query::SpareShards(nodes, payload) => {
            // A replay sets the hosts and imports the spare files under one lock.
            let has_nodes = |decoder: &Decoder| decoder.hosts.list_hosts().iter().any(|host| host.1 == nodes);
            let decoder = shared.lock_state().decoder.clone().filter(has_nodes);
            borsh::to_vec(&decoder.context("the host is recovering")?.spare_files.read_shards(payload)?)
        }
        Query::DamagedNodes => {
            let state = shared.lock_state();
            ensure!(state.backlog.suspects.is_empty() || state.wait_cause.is_some(), "the host is verifying a store");
            let nodes = state.damaged_nodes.iter().filter(|node| state.catalog.index.nodes.contains_key(node));
            borsh::to_vec(&Bitmap::from_iter(nodes.copied()))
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
    let holders = list_catalog_holders(shared, state, validators, payload)?;
    for node in holders.iter() {
        state.apply_report(node, ArchiveReport::Suspect(payload.slot));
        shared.backlog_condition.notify_one();
    }
    Ok(holders)
}

/// See [`Query::RestoreShards`].
fn restore_shards(shared: &Shared, validators: &Bitmap, payload: PayloadId) -> Result<Bitmap> {
    let holders = list_catalog_holders(shared, &mut shared.lock_state(), validators, payload)?;
    if holders.is_empty() {
        return Ok(holders);
    }
    match rebuild_slot(shared, &holders.iter().collect(), payload.slot) {
        Err(error) if error.is::<ShardShortage>() => Ok(Bitmap::default()),
        result => result.map(|()| holders),
    }
}

fn list_catalog_holders(shared: &Shared, state: &mut State, validators: &Bitmap, payload: PayloadId) -> Result<Bitmap> {
    let mut holders = Bitmap::default();
    for node in validators.iter() {
        if let Some(entry) = state.catalog.index.find_held_entry(&shared.files.config, node, payload.slot)
            && !state.detached_nodes.contains(&node)
            && state.catalog.read_block(entry)?.block.get_payload_id() == payload
        {
            holders.insert(node);
        }
    }
    Ok(holders)
}

/// See [`Query::Shard`].
async fn fetch_shard(shared: Arc<Shared>, node: NodeId, payload: PayloadId) -> Result<Option<Option<Fragment>>> {
    let reader = shared.clone();
    let list_holders = move || filter_holders(&reader, &mut reader.lock_state(), &Bitmap::from_iter([node]), payload);
    if spawn_blocking(list_holders).await??.is_empty() {
        return Ok(Some(None));
    }
    if let Some(shard) = shared.demand.find_shard(payload, node) {
        return Ok(Some(Some(shard)));
    }
    let wait_for_shard = async {
        let guard = shared.demand.lock_payload(payload).await?;
        // The decoding continues after the timeout, and a later query finds its result.
        let find_or_decode = move || {
            let _guard = guard;
            shared.demand.find_shard(payload, node).or_else(|| decode_shard(&shared, node, payload))
        };
        spawn_blocking(find_or_decode).await.ok()?
    };
    Ok(timeout(SHARD_TIMEOUT, wait_for_shard).await.ok().flatten().map(Some))
}

/// Records a shortage of shards in the state.
fn decode_shard(shared: &Shared, node: NodeId, payload: PayloadId) -> Option<Fragment> {
    let state = shared.lock_state();
    let (epoch, decoder, unrebuilt_nodes) = (state.epoch, state.get_decoder(), state.backlog.incomplete_nodes.clone());
    // Only a client asks for such a shard, and the files get it at the end of the replay.
    let is_replayed = state.is_replaying && state.checkpoint_tips.get(&node).is_some_and(|&tip| payload.slot >= tip);
    drop(state);
    let result = shared.demand.decode_shard(&decoder, (payload, node), &unrebuilt_nodes);
    if let Err(error) = &result
        && let Some(&shortage) = error.downcast_ref::<ShardShortage>().filter(|_| !is_replayed)
        && let mut state = shared.lock_state()
        && state.epoch == epoch
    {
        state.shortage = Some(shortage);
    }
    result.ok()
}
