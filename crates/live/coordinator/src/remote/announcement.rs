//! Tells an excluded host that its nodes have moved.

use std::thread::sleep;

use slotsim_agent::exclusion::EXCLUSION_POLL_INTERVAL;
use slotsim_agent::messages::{Json, Request};
use slotsim_channel::Client;
use slotsim_control::plan::Plan;

use super::cluster_client::ClusterClient;

/// Sends the plan to an excluded host until it answers. A coordinator on another machine has no plan service.
pub fn announce_exclusion(cluster_client: &ClusterClient, client: &mut Client) {
    let create_request = || Request::AdoptPlan(Box::new(Json(Plan::clone(&cluster_client.get_plan()))));
    while !cluster_client.is_closed() && client.send_request::<()>(&create_request()).is_err() {
        sleep(EXCLUSION_POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::{Arc, mpsc};
    use std::time::Duration;

    use slotsim_channel::{ServiceKey, serve_requests};
    use slotsim_control::bundle::ClusterSettings;
    use slotsim_control::membership::Membership;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    use super::*;
    use crate::remote::RemoteEvents;

    #[test]
    fn coordinator_sends_the_plan_to_an_excluded_host() {
        let (sender, plans) = mpsc::channel();
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        serve_requests(listener, key, None, move |request| {
            if let Request::AdoptPlan(plan) = request {
                let _ = sender.send(plan.0);
            }
            Ok(Vec::new())
        });
        let cluster = ClusterSettings { key, coordinator_address: address, host_addresses: vec![address; 2] };
        let membership = Membership { epoch: 2, lost_hosts: [(0, Some(5))].into(), ..Membership::default() };
        let plan = Plan { hosts: vec![String::new(); 2], membership, ..Plan::default() };
        let config = Arc::new(create_unkeyed_config(&parse_scenario("slots = 1").unwrap()));
        let cluster_client = ClusterClient::new(cluster, &plan, &config, Arc::default()).unwrap();
        let _events = RemoteEvents::start(cluster_client.clone(), &Default::default(), &config, 0).unwrap();
        assert_eq!(plans.recv_timeout(Duration::from_secs(120)).unwrap(), plan);
        cluster_client.close_connections();
    }
}
