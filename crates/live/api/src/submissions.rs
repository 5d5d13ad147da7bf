//! Commits the admitted transfers to the input log, in batches, and keeps the view of that log current.

use crate::handle::{Shared, Submission};
use slotsim_types::Transfer;
use std::{collections::HashSet, sync::Arc, time::Instant};
use tokio::sync::mpsc;

/// The most transfers in one call of [`crate::ApiOptions::commit_transfers`], and the most that wait for the next call.
pub const MAX_BATCH_SIZE: usize = 2048;

/// Commits one batch at a time, so a slow commit makes the next batch larger.
///
/// A batch whose commit has failed may be in the log without its acknowledgement, where no pending limit counts it. So no
/// further batch follows until a read barrier has brought it into the pool.
pub(crate) async fn commit_submissions(shared: Arc<Shared>, mut submissions: mpsc::Receiver<Submission>) {
    let (mut batch, mut is_pool_current) = (Vec::new(), true);
    while submissions.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        if is_pool_current || wait_for_read_barrier(shared.clone()).await {
            let (transfers, shared) = (list_new_transfers(&shared, &batch), shared.clone());
            let commit = move || transfers.is_empty() || (shared.options.commit_transfers)(&transfers);
            is_pool_current = tokio::task::spawn_blocking(commit).await.expect("a commit does not panic");
        }
        for submission in batch.drain(..) {
            // It fails only if the client has left.
            let _ = submission.is_committed.send(is_pool_current);
        }
    }
}

/// Returns each transfer of `batch` once, unless it is pending already or its client has left. No limit counts a queued
/// transfer, so clients that give up could otherwise fill the queue of every builder beyond the limits.
fn list_new_transfers(shared: &Shared, batch: &[Submission]) -> Vec<Transfer> {
    let pool = shared.get_published_state().map(|saved| shared.lock_transfer_pool(&saved));
    let mut ids = HashSet::new();
    let is_new = |transfer: &Transfer| {
        let id = transfer.get_id();
        ids.insert(id) && !pool.as_ref().is_some_and(|pool| pool.is_pending(&id))
    };
    batch.iter().filter(|it| !it.is_committed.is_closed()).map(|it| it.transfer).filter(is_new).collect()
}

/// Returns true once this host has every transfer that was committed before the call. Concurrent calls share a barrier.
pub(crate) async fn wait_for_read_barrier(shared: Arc<Shared>) -> bool {
    let called_at = Instant::now();
    let mut last_barrier = shared.last_barrier.clone().lock_owned().await;
    if let Some((_, is_current)) = last_barrier.filter(|&(started_at, _)| started_at > called_at) {
        return is_current;
    }
    // The task owns the lock, so a client that disconnects causes no second barrier beside this one.
    let run_barrier = move || last_barrier.insert((Instant::now(), (shared.options.synchronize_log)())).1;
    tokio::task::spawn_blocking(run_barrier).await.expect("a barrier does not panic")
}

/// Keeps a builder's pending transfers current also while no client asks for them, because receipts expire.
pub(crate) async fn follow_saved_slots(shared: Arc<Shared>) {
    let mut progress = shared.progress.subscribe();
    while progress.changed().await.is_ok() {
        shared.get_published_state().iter().for_each(|saved| drop(shared.lock_transfer_pool(saved)));
    }
}
