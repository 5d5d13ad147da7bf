//! A joined host that has restarted tells the earlier hosts of its log, because a backup from before its join would never ask it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, sleep};

use parking_lot::Mutex;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::plan::Plan;
use slotsim_supervisor::{HostIndex, TICK_INTERVAL, WITNESS_TIMEOUT};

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
    for index in 0..host_index {
        let (cluster, plan) = (cluster.clone(), plan.clone());
        let (request, has_admitted_host) = (request.clone(), has_admitted_host.clone());
        thread::spawn(move || {
            let mut idle_client = None;
            while plan.lock().coordinator_id == 0 && !has_admitted_host.load(Ordering::Relaxed) {
                let mut client = idle_client.unwrap_or_else(|| cluster.create_client(index));
                let (request, has_admitted_host) = (request.clone(), has_admitted_host.clone());
                let (sender, receiver) = mpsc::channel();
                thread::spawn(move || {
                    match request_status(&mut client) {
                        Ok(status) if status.is_admitted => has_admitted_host.store(true, Ordering::Relaxed),
                        // The request fails until that host has started its supervisor.
                        Ok(_) => _ = client.send_request::<Vec<u8>>(&*request),
                        Err(_) => {}
                    }
                    _ = sender.send(client);
                });
                // A request to a machine that has lost its power times out later than the restored host listens. It stays
                // open beside the next one, because the link may only be slow.
                idle_client = receiver.recv_timeout(WITNESS_TIMEOUT / 4).ok();
                sleep(TICK_INTERVAL);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read};
    use std::net::TcpListener;

    use slotsim_channel::ServiceKey;

    use super::*;

    #[test]
    fn unanswered_request_does_not_delay_the_next_connection() {
        let (listener, plan) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Plan>>::default());
        let address = listener.local_addr().unwrap();
        let cluster = ClusterSettings::new(ServiceKey::generate().unwrap(), address, vec![address]);
        start_position_reports(&cluster, 1, &plan, Vec::new());
        let [mut first_stream, _second_stream] = [(); 2].map(|()| listener.accept().unwrap().0);
        plan.lock().coordinator_id = 1;
        first_stream.set_nonblocking(true).unwrap();
        let result = first_stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert_eq!(result, Err(ErrorKind::WouldBlock), "the first request has timed out before the second began");
    }
}
