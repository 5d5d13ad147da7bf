//! Takes the reports and answers the queries of a host's nodes and of the audit.

use crate::messages::{LackingShards, Query, SHARD_TIMEOUT};
use crate::shared::{Shared, State};
use crate::writer::restore_slot;
use anyhow::{Result, ensure};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use slotsim_store::{ArchiveExtent, ArchiveReport, ChainBounds};
use slotsim_types::{Bitmap, Fragment, NodeId, PayloadId, Slot};
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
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

pub fn receive_reports(shared: &Shared) {
    loop {
        // It fails only if a signal interrupts it.
        _ = poll(&mut [PollFd::new(shared.reports.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE);
        drop(shared.lock_state());
    }
}

/// Each connection carries one query. Only some of them may wait for a payload, because clients' downloads cause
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
        Query::Bounds(node) => {
            let catalog = &mut shared.lock_state().catalog;
            borsh::to_vec(&ChainBounds { base_slot: catalog.index.get_base_slot(node), tip: catalog.read_tip(node)? })
        }
        Query::Blocks(node, first_slot) => {
            borsh::to_vec(&shared.lock_state().catalog.read_encoded_blocks(node, first_slot, MAX_BLOCK_COUNT)?)
        }
        Query::Shard(..) => unreachable!("`serve_connection` answers it"),
        Query::LackingShards { validators, payload, audited_slot } => {
            borsh::to_vec(&classify_lacking_shards(shared, &validators, payload, audited_slot)?)
        }
        Query::RestoreShards(validators, payload) => {
            let holders = list_holders(shared, &mut shared.lock_state(), &validators, payload)?;
            restore_slot(shared, &holders.iter().collect(), payload.slot).map(|()| Ok(Vec::new()))?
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
    let (is_unrebuilt, mut state) = (shared.stores.is_unrebuilt(node), shared.lock_state());
    state.detached_nodes.remove(&node);
    if is_unrebuilt && state.is_replaying {
        state.backlog.incomplete_nodes.insert(node);
        state.lost_nodes.insert(node);
    }
    if tip_slot >= extent.tip_slot {
        state.catalog.index.nodes.entry(node).or_default().set_extent(extent);
    } else {
        // The chain had a hole before the catalog got it. The node's scrub finds that, and no checkpoint can restore it.
        state.catalog.index.nodes.remove(&node);
    }
    Ok(())
}

/// See [`Query::LackingShards`].
fn classify_lacking_shards(
    shared: &Shared,
    validators: &Bitmap,
    payload: PayloadId,
    audited_slot: Slot,
) -> Result<LackingShards> {
    let mut state = shared.lock_state();
    state.raise_audited_slot(audited_slot);
    let holders = list_holders(shared, &mut state, validators, payload)?;
    let is_audited = payload.slot <= state.audited_slot;
    if is_audited {
        holders.iter().for_each(|node| state.apply_report(node, ArchiveReport::Suspect(payload.slot)));
    }
    shared.backlog_condition.notify_one();
    drop(state);
    if is_audited {
        return Ok(LackingShards { regenerable: holders, ..LackingShards::default() });
    }
    let mut shards = LackingShards::default();
    for node in holders.iter() {
        // A node that has committed the payload since the audit read its files has written its shard before its report.
        if shared.stores.open_archive(node).read_shard(payload).is_ok_and(|shard| shard.is_none()) {
            shards.unaudited.insert(node);
            shared.lock_state().damaged_nodes.push(node);
        }
    }
    Ok(shards)
}

/// Returns those of `validators` that hold their shard of `payload` in the model.
fn list_holders(shared: &Shared, state: &mut State, validators: &Bitmap, payload: PayloadId) -> Result<Bitmap> {
    let mut holders = Bitmap::default();
    for node in validators.iter() {
        if let Some(entry) = state.catalog.index.find_held_entry(&shared.stores.config, node, payload.slot)
            && !state.detached_nodes.contains(&node)
            && state.catalog.read_block(entry)?.block.get_payload_id() == payload
        {
            holders.insert(node);
        }
    }
    Ok(holders)
}

/// Returns the present epoch if `node` holds its shard of `payload`, and has its files verified.
fn report_absent_shard(shared: &Shared, node: NodeId, payload: PayloadId) -> Result<Option<u64>> {
    let mut state = shared.lock_state();
    if list_holders(shared, &mut state, &Bitmap::from_iter([node]), payload)?.is_empty() {
        return Ok(None);
    }
    // Elsewhere the agent restarts the nodes from their disks, which a failed read would delay.
    if let Some(failure) = state.failure.filter(|_| payload.slot < state.catalog.index.get_base_slot(node)) {
        return Err(failure.into());
    }
    state.apply_report(node, ArchiveReport::Suspect(payload.slot));
    if !state.backlog.suspects.is_empty() {
        shared.backlog_condition.notify_one();
    }
    Ok(Some(state.epoch))
}

/// See [`Query::Shard`].
async fn fetch_shard(shared: Arc<Shared>, node: NodeId, payload: PayloadId) -> Result<Option<Option<Fragment>>> {
    let [reporter, reader, generator] = [(); 3].map(|()| shared.clone());
    let Some(epoch) = spawn_blocking(move || report_absent_shard(&reporter, node, payload)).await?? else {
        return Ok(Some(None));
    };
    let wait_for_payload = async {
        if let Some(encoded) = shared.payloads.find_payload(payload) {
            return Some(encoded);
        }
        let guard = shared.payloads.lock_payload(payload).await?;
        // The generation continues after the timeout, and a later query finds its result.
        let find_or_generate = move || {
            let (_guard, Shared { stores, payloads, .. }) = (guard, &*generator);
            payloads.find_payload(payload).or_else(|| {
                let encoded = generator.generate_payload(epoch, node, payload).ok();
                encoded.inspect(|encoded| payloads.insert_payload(&stores.config, encoded.clone()))
            })
        };
        spawn_blocking(find_or_generate).await.ok()?
    };
    let Ok(Some(encoded)) = timeout(SHARD_TIMEOUT, wait_for_payload).await else { return Ok(None) };
    spawn_blocking(move || reader.lock_state().count_shard(node, payload.slot)).await?;
    Ok(Some(Some(encoded.get_shard(node))))
}
