//! Commits the admitted transfers to the input log, in batches, and keeps the view of that log current.

use crate::{
    error::{ApiError, ErrorCode},
    handle::{BarrierKind, Shared, Submission},
    transfer_pool::{AssumedCounts, MAX_PENDING_TRANSFERS, MAX_UNSEEN_TRANSFERS},
};
use slotsim_types::{Snapshot, Transfer};
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Instant,
};
use tokio::sync::mpsc;

/// The most transfers in one call of [`crate::ApiOptions::commit_transfers`], and the most that wait for the next call.
pub const MAX_BATCH_SIZE: usize = 2048;

pub(crate) fn create_full_pool_error(transfer: &Transfer) -> ApiError {
    let message = format!(
        "the builder has reached its limit of {MAX_PENDING_TRANSFERS} pending transfers; submit any missing lower \
         nonce of account {}, and then this transfer again",
        transfer.from
    );
    ApiError::new(ErrorCode::Overloaded, message)
}

pub(crate) fn create_unconfirmed_error() -> ApiError {
    let message = "the input log has not confirmed the transfer, which may still execute; submit it again";
    ApiError::new(ErrorCode::NotReady, message)
}

/// Commits one batch at a time, so a slow commit makes the next batch larger.
///
/// A batch whose commit has failed may be in the log without its acknowledgement, where no pending limit counts it. So no
/// further batch follows until a read barrier has brought it into the pool. Deferred submissions also wait for a barrier, which
/// brings in the other builders' batches.
///
/// After each barrier a builder commits at most its share of [`MAX_UNSEEN_TRANSFERS`]. Once the log has reached a limit, every
/// later barrier shows that, so all builders together exceed the limit by at most that constant.
pub(crate) async fn commit_submissions(shared: Arc<Shared>, mut submissions: mpsc::Receiver<Submission>) {
    let share_count = (MAX_UNSEEN_TRANSFERS / shared.options.config.builder_count as usize).max(1);
    // The transfers that may be committed before the next barrier. An earlier process may have left an unacknowledged batch.
    let (mut waiting, mut allowed_count) = (Vec::new(), 0);
    let mut barrier_kind = BarrierKind::Immediate;
    while !waiting.is_empty() || submissions.recv_many(&mut waiting, MAX_BATCH_SIZE).await > 0 {
        if allowed_count == 0
            && wait_for_barrier(shared.clone(), std::mem::replace(&mut barrier_kind, BarrierKind::RateLimited)).await
        {
            allowed_count = share_count;
        }
        let Some(saved) = shared.get_published_state().filter(|_| allowed_count > 0) else {
            // A send fails only if the client has left.
            waiting.drain(..).for_each(|submission| _ = submission.result.send(Err(create_unconfirmed_error())));
            continue;
        };
        let (batch, transfers) = take_batch(&shared, &saved, &mut waiting, allowed_count);
        allowed_count -= transfers.len();
        let (committer, has_transfers) = (shared.clone(), !transfers.is_empty());
        let commit = move || !has_transfers || (committer.options.commit_transfers)(&transfers);
        let is_committed = tokio::task::spawn_blocking(commit).await.expect("a commit does not panic");
        if has_transfers && is_committed {
            barrier_kind = BarrierKind::Immediate;
        }
        let saved = shared.get_published_state().filter(|_| is_committed);
        for Submission { transfer, unused_slot, result } in batch {
            // This host's copy of the log may not have the transfer yet.
            let insert_transfer =
                |saved| shared.lock_transfer_pool(saved).insert_transfer(transfer, unused_slot, saved);
            _ = result.send(saved.as_ref().map(insert_transfer).ok_or_else(create_unconfirmed_error));
        }
        if saved.is_none() || !waiting.is_empty() {
            allowed_count = 0;
        }
    }
}

/// Removes the next batch from `waiting`, and returns it with up to `max_count` distinct transfers that are not pending already.
/// It also refuses the submissions for which the pool is full, and drops those whose clients have left.
///
/// No limit has counted a waiting transfer, and after an outage every builder may have many. So a batch takes at most one
/// builder's share of the remaining capacity, but at least one transfer (of each sender, for its reserve), and the others stay in `waiting`.
fn take_batch(
    shared: &Shared,
    saved: &Snapshot,
    waiting: &mut Vec<Submission>,
    max_count: usize,
) -> (Vec<Submission>, Vec<Transfer>) {
    let (pool, builder_count) = (shared.lock_transfer_pool(saved), shared.options.config.builder_count as usize);
    let (mut batch, mut transfers) = (Vec::new(), Vec::new());
    let (mut ids, mut sender_counts) = (HashSet::new(), HashMap::<u32, usize>::new());
    for submission in std::mem::take(waiting).into_iter().filter(|it| !it.result.is_closed()) {
        let (transfer, id) = (submission.transfer, submission.transfer.get_id());
        let sender_count = sender_counts.entry(transfer.from).or_default();
        // Each builder may be committing as many transfers, including this one.
        let assume_count = |count: usize| if count == 0 { 0 } else { (count + 1) * builder_count - 1 };
        let assumed =
            AssumedCounts { total_count: assume_count(transfers.len()), sender_count: assume_count(*sender_count) };
        if ids.contains(&id) || pool.is_pending(&id) {
            batch.push(submission);
        } else if transfers.len() < max_count && pool.has_capacity_after(&transfer, saved, assumed) {
            *sender_count += 1;
            ids.insert(id);
            transfers.push(transfer);
            batch.push(submission);
        } else if transfers.is_empty() {
            _ = submission.result.send(Err(create_full_pool_error(&transfer)));
        } else {
            waiting.push(submission);
        }
    }
    (batch, transfers)
}

/// Like [`wait_for_read_barrier`], but an immediate barrier does not wait for those of clients' reads.
async fn wait_for_barrier(shared: Arc<Shared>, kind: BarrierKind) -> bool {
    if kind == BarrierKind::RateLimited {
        return wait_for_read_barrier(shared).await;
    }
    tokio::task::spawn_blocking(move || (shared.options.synchronize_log)(kind)).await.expect("a barrier does not panic")
}

/// Returns true once this host has every transfer that was committed before the call. Concurrent calls share a barrier.
pub(crate) async fn wait_for_read_barrier(shared: Arc<Shared>) -> bool {
    let called_at = Instant::now();
    let mut last_barrier = shared.last_barrier.clone().lock_owned().await;
    if let Some((_, is_current)) = last_barrier.filter(|&(started_at, _)| started_at > called_at) {
        return is_current;
    }
    // The task owns the lock, so a client that disconnects causes no second barrier beside this one.
    let run_barrier =
        move || last_barrier.insert((Instant::now(), (shared.options.synchronize_log)(BarrierKind::RateLimited))).1;
    tokio::task::spawn_blocking(run_barrier).await.expect("a barrier does not panic")
}

/// Keeps a builder's pending transfers current also while no client asks for them, because receipts expire.
pub(crate) async fn follow_saved_slots(shared: Arc<Shared>) {
    let mut progress = shared.progress.subscribe();
    while progress.changed().await.is_ok() {
        shared.get_published_state().iter().for_each(|saved| drop(shared.lock_transfer_pool(saved)));
    }
}
