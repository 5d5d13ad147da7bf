//! A joined host that has restarted tells the earlier hosts of its log, because a backup from before its join would never ask it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};

use parking_lot::Mutex;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::plan::Plan;
use slotsim_supervisor::{HostIndex, TICK_INTERVAL};

use crate::messages::Request;
use crate::requests::request_status;

/// Sends `report` to each host before `host_index`, until `plan` is from a coordinator or one of them has been in a generation.
/// The user has then continued the run without this log, whose reports would only block the next recovery.
pub fn start_position_reports(
    cluster: &ClusterSettings,
    host_index: HostIndex,
    plan: &Arc<Mutex<Plan>>,
    report: Vec<u8>,
) {
    let (request, has_admitted_host) = (Arc::new(Request::Supervisor(report)), Arc::new(AtomicBool::new(false)));
    for mut client in (0..host_index).map(|index| cluster.create_client(index)) {
        let (plan, request, has_admitted_host) = (plan.clone(), request.clone(), has_admitted_host.clone());
        thread::spawn(move || {
            while plan.lock().coordinator_id == 0 && !has_admitted_host.load(Ordering::Relaxed) {
                match request_status(&mut client) {
                    Ok(status) if status.is_admitted => has_admitted_host.store(true, Ordering::Relaxed),
                    // The request fails until that host has started its supervisor.
                    Ok(_) => _ = client.send_request::<Vec<u8>>(&*request),
                    Err(_) => {}
                }
                sleep(TICK_INTERVAL);
            }
        });
    }
}
