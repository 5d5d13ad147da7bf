//! Searches the input log for the replaced transfers that the pool has forgotten.
//!
//! Any number of transfers can share a nonce, so only the log can hold all those whose replacement still has a receipt.

use crate::handle::Shared;
use slotsim_types::{Digest, Snapshot, Transfer};
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};
use tokio::sync::oneshot;

/// Returns whether a transfer that has a receipt has used the nonce of the logged transfer `id`; `None` if the builder has
/// lost its state meanwhile.
pub(crate) async fn is_replaced_in_log(shared: Arc<Shared>, id: Digest) -> Option<bool> {
    let (sender, receiver) = oneshot::channel();
    {
        let mut queries = shared.log_queries.lock();
        queries.retain(|(_, sender)| !sender.is_closed());
        queries.push((id, sender));
    }
    let guard = shared.log_search_lock.clone().lock_owned().await;
    let queries = std::mem::take(&mut *shared.log_queries.lock());
    if let Some(saved) = shared.get_published_state().filter(|_| !queries.is_empty()) {
        // The task owns the lock, so a client that disconnects causes no second search beside this one.
        tokio::task::spawn_blocking(move || {
            let replaced_ids = find_replaced_ids(&shared, &queries.iter().map(|&(id, _)| id).collect(), &saved);
            for (id, sender) in queries {
                // It fails only if the client has left.
                let _ = sender.send(replaced_ids.contains(&id));
            }
            drop(guard);
        });
    } else {
        drop((queries, guard));
    }
    receiver.await.ok()
}

/// Every client transfer that executes comes from the log, and so does the replacement of each of `ids`.
fn find_replaced_ids(shared: &Shared, ids: &HashSet<Digest>, saved: &Snapshot) -> HashSet<Digest> {
    let has_receipt = |transfer: &Transfer| saved.state.get_execution_slot(&transfer.get_id()).is_some();
    let mut ids_by_nonce: HashMap<(u32, u64), HashSet<Digest>> = HashMap::new();
    for transfer in (shared.options.iter_logged_transfers)().filter(|it| ids.contains(&it.get_id()) && !has_receipt(it))
    {
        ids_by_nonce.entry((transfer.from, transfer.nonce)).or_default().insert(transfer.get_id());
    }
    let mut replaced_ids = HashSet::new();
    for transfer in (shared.options.iter_logged_transfers)() {
        let key = (transfer.from, transfer.nonce);
        if ids_by_nonce.is_empty() {
            break;
        } else if ids_by_nonce.contains_key(&key) && has_receipt(&transfer) {
            replaced_ids.extend(ids_by_nonce.remove(&key).into_iter().flatten());
        }
    }
    replaced_ids
}
