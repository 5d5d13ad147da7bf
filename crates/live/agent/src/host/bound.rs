//! Keeps the replicated log ahead of a host's clock and stores.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use slotsim_clock::ClockTable;
use slotsim_control::held_bound::{BoundRequest, create_bound_request, select_bound};
use slotsim_supervisor::Input;
use slotsim_types::{ProtocolTime, Slot};

use super::jobs::JobContext;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The versions of the stores are recorded with each bound, and within these limits.
const MIN_RECORD_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RECORD_INTERVAL: Duration = Duration::from_millis(250);

/// A new generation forgets the report of a saved slot, so it is repeated at this interval until the slot is published.
const SLOT_REPORT_INTERVAL: Duration = Duration::from_millis(50);

/// Starts the threads that request a bound at least half a slot ahead of the nodes, and that record the stores' versions.
/// From `final_time` on the run can end at the checker's limit, which a replay to the bound must not pass. On the wall clock,
/// which has no journal to sync first, they also report the saved slots.
pub fn start_bound_requests(context: Arc<JobContext>, table: Arc<ClockTable>, final_time: ProtocolTime) -> Result<()> {
    let (supervisor, slot_duration) = (context.supervisor.clone(), context.config.timing.slot_duration);
    let (clock, config) = (context.clock.clone(), context.config.clone());
    let (request_sender, requests) = mpsc::sync_channel(1);
    thread::Builder::new().name("bound".into()).spawn(move || {
        let (mut last_request, mut reported_slot, mut reported_at) = (None, Slot::GENESIS, Instant::now());
        loop {
            let saved_slot = table.get_saved_slot();
            let is_report_due = saved_slot > reported_slot || reported_at.elapsed() >= SLOT_REPORT_INTERVAL;
            if clock.is_none() && saved_slot > table.get_published_slot() && is_report_due {
                supervisor.send_input(Input::ReportSavedSlot(saved_slot));
                (reported_slot, reported_at) = (saved_slot, Instant::now());
            }
            let get_slot_end = |time: ProtocolTime| {
                ProtocolTime::from_nanos((time.as_nanos() / slot_duration + 1) * slot_duration - 1)
            };
            let compute_bound = |time: ProtocolTime| get_slot_end(time + slot_duration / 2);
            let request = match &clock {
                // During a replay the table already reads its end, and a failed replay must not have raised the bound.
                // A host without nodes also promises that end at once, so only the time that all hosts have reached counts.
                Some(clock) => {
                    let bound =
                        compute_bound(clock.switch.read_scheduler(|scheduler| scheduler.get_permitted_time() + 1));
                    let bound = bound.min(final_time.max(table.get_checker_limit()).max(table.get_time()));
                    let bound = select_bound(&config, bound, table.get_awaited_bound(), table.get_checker_limit());
                    create_bound_request(&config, bound, table.get_durable_bound())
                }
                None => BoundRequest { time: compute_bound(table.get_time()), max_previous: None },
            };
            if last_request.replace(request) != Some(request) {
                supervisor.send_input(match request {
                    BoundRequest { time, max_previous: None } => Input::RequestBound(time),
                    BoundRequest { time, max_previous: Some(max_previous) } => {
                        Input::RequestConditionalBound { max_previous, time }
                    }
                });
                _ = request_sender.try_send(());
            }
            thread::sleep(POLL_INTERVAL);
        }
    })?;
    thread::Builder::new().name("store-versions".into()).spawn(move || {
        loop {
            _ = requests.recv_timeout(MAX_RECORD_INTERVAL - MIN_RECORD_INTERVAL);
            context.supervisor.send_input(Input::StoreVersions(context.stores.read_versions()));
            thread::sleep(MIN_RECORD_INTERVAL);
        }
    })?;
    Ok(())
}
