//! The standbys that poll a host. The host outlasts its complete run until each of them has seen that.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotsim_supervisor::ProcessId;

/// A standby polls once a second, and later while another host is silent. After this time it counts as ended.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The time of the last request of each standby that does not know that the run is complete.
#[derive(Default)]
pub struct Standbys(Mutex<BTreeMap<ProcessId, Instant>>);

impl Standbys {
    pub fn record_request(&self, standby_id: ProcessId, has_seen_completion: bool) {
        match has_seen_completion {
            true => self.0.lock().remove(&standby_id),
            false => self.0.lock().insert(standby_id, Instant::now()),
        };
    }

    /// Returns once each standby has confirmed the completion or has timed out.
    pub fn wait_for_confirmations(&self) {
        while self.0.lock().values().any(|requested_at| requested_at.elapsed() < STANDBY_TIMEOUT) {
            sleep(POLL_INTERVAL);
        }
    }
}
