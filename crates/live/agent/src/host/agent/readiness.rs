//! Finds the nodes that have become ready on the wall clock, which has no switch to report that.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use slotsim_types::NodeId;

use super::{Agent, AgentEvent};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

fn fetch_status(address: SocketAddr) -> anyhow::Result<serde_json::Value> {
    let request =
        ureq::get(format!("http://{address}/v1/status")).config().proxy(None).timeout_global(Some(STATUS_TIMEOUT));
    Ok(serde_json::from_slice(&request.build().call()?.body_mut().read_to_vec()?)?)
}

fn is_node_ready(address: SocketAddr) -> bool {
    fetch_status(address).is_ok_and(|status| status["ready"] == true)
}

impl Agent {
    pub(super) fn poll_readiness(&mut self) {
        if self.context.clock.is_some() || self.is_polling_readiness {
            return;
        }
        let get_start = |id: &NodeId| {
            let node = self.nodes.get(id).filter(|node| node.is_listening() && !node.faults.is_paused)?;
            Some((*self.api_addresses.get(id.as_usize())?, (*id, node.start_count)))
        };
        let starts = Vec::from_iter(self.state.unrepaired_nodes.union(&self.unready_nodes).filter_map(get_start));
        if !starts.is_empty() {
            self.is_polling_readiness = true;
            let events = self.event_sender.clone();
            // A node that does not answer must not delay the jobs of the pool.
            thread::spawn(move || {
                let ready_starts =
                    starts.into_iter().filter(|&(address, _)| is_node_ready(address)).map(|(_, start)| start);
                _ = events.send(AgentEvent::ReadinessPolled(ready_starts.collect()));
            });
        }
    }

    pub(super) fn record_ready_nodes(&mut self, starts: &[(NodeId, u64)]) {
        self.is_polling_readiness = false;
        for (id, start_count) in starts {
            if self.nodes.get(id).is_some_and(|node| node.start_count == *start_count && node.is_listening()) {
                self.unready_nodes.remove(id);
                self.record_repairs([*id].into_iter());
            }
        }
    }
}
