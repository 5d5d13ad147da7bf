//! A synced bound on the protocol time that a host has reached, from which it continues after a power loss.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use anyhow::Result;
use slotsim_clock::{HOLD_TIMEOUT, get_monotonic_time};
use slotsim_types::Nanos;

use crate::layout::{Durability, Layout, read_json, sync_path, write_json};

/// The clock may run to the end of the next slot while the following bound is written.
const BOUND_LEAD_SLOTS: Nanos = 2;

/// Returns a time that the clock of the host in `layout` has not passed; 0 if it has never run.
pub fn read_time_bound(layout: &Layout) -> Result<Nanos> {
    Ok(read_json(&layout.get_time_bound_path())?.unwrap_or(0))
}

pub struct TimeBound {
    slot_duration: Nanos,
    synced_bound: Arc<AtomicI64>,
    requests: SyncSender<Nanos>,
    /// The monotonic time at which the latest write was requested, while a later bound is needed.
    requested_at: Option<Nanos>,
}

impl TimeBound {
    /// Starts the thread that writes the bound, which calls `on_failure` and ends if it cannot.
    pub fn start(
        layout: Layout,
        slot_duration: Nanos,
        on_failure: impl FnOnce(anyhow::Error) + Send + 'static,
    ) -> Result<TimeBound> {
        let synced_bound = Arc::new(AtomicI64::new(read_time_bound(&layout)?));
        let ((requests, receiver), shared_bound) = (mpsc::sync_channel(0), synced_bound.clone());
        let write_bound = move |bound: Nanos| {
            write_json(&layout.get_time_bound_path(), &bound, Durability::Synced)?;
            sync_path(layout.get_root()).map(|()| shared_bound.store(bound, Ordering::SeqCst))
        };
        thread::spawn(move || receiver.iter().try_for_each(write_bound).map_err(on_failure));
        Ok(TimeBound { slot_duration, synced_bound, requests, requested_at: None })
    }

    /// Returns the time that the clock must not pass, and has a later one written if `time` is close to it.
    pub fn renew_bound(&mut self, time: Nanos) -> Nanos {
        let synced_bound = self.synced_bound.load(Ordering::SeqCst);
        let bound = (time / self.slot_duration + BOUND_LEAD_SLOTS) * self.slot_duration - 1;
        // Sending fails while a write is in progress, and the next call repeats it.
        if bound <= synced_bound {
            self.requested_at = None;
        } else if self.requests.try_send(bound).is_ok() {
            self.requested_at = Some(get_monotonic_time());
        }
        synced_bound
    }

    /// Returns whether a write has been in progress for [`HOLD_TIMEOUT`].
    pub fn is_stalled(&self) -> bool {
        self.requested_at.is_some_and(|time| get_monotonic_time() - time >= HOLD_TIMEOUT)
    }
}
