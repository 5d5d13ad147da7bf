//! The coordinator's service, through which a host that cannot start reports its cause. It also tells a joining host the
//! addresses of the others.

use std::sync::Arc;

use anyhow::{Result, bail};
use slotsim_agent::data_service::bind_listener;
use slotsim_agent::messages::{JoinResponse, Json, Request};
use slotsim_channel::serve_requests;

use super::cluster_client::ClusterClient;

/// Accepts the hosts' failures until the process ends.
pub fn serve_failures(cluster_client: Arc<ClusterClient>) -> Result<()> {
    let listener = bind_listener(cluster_client.cluster.coordinator_address)?;
    serve_requests(listener, cluster_client.cluster.key, None, move |request| match request {
        Request::Failure { host_index, cause } if host_index < cluster_client.get_host_count() => {
            cluster_client.get_contact(host_index).exit_cause = Some(cause);
            Ok(Vec::new())
        }
        Request::Join(_) => {
            let lost_hosts = cluster_client.get_plan().membership.lost_hosts.keys().copied().collect();
            let response = JoinResponse::Ok((cluster_client.cluster.list_joined_hosts(), lost_hosts, Vec::new()));
            Ok(borsh::to_vec(&Json(response))?)
        }
        _ => bail!("the coordinator accepts only the failure of a host"),
    });
    Ok(())
}
