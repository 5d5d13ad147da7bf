//! The coordinator's service, from which the hosts get the plan and the time.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use slotsim_agent::data_service::{bind_listener, encode_plan};
use slotsim_agent::messages::Request;
use slotsim_channel::serve_requests;

use super::cluster_client::ClusterClient;
use crate::injection::SharedPlan;

/// Serves the coordinator's plan, time and observed stores, and accepts the hosts' failures, until the process ends.
pub fn serve_plan(cluster_client: Arc<ClusterClient>, plan: Arc<SharedPlan>) -> Result<()> {
    serve_requests(
        bind_listener(cluster_client.cluster.coordinator_address)?,
        cluster_client.cluster.key,
        None,
        move |request| match request {
            Request::Plan => encode_plan(plan.get_copy()),
            Request::Failure { host_index, cause } if host_index < cluster_client.get_host_count() => {
                cluster_client.get_contact(host_index).exit_cause = Some(cause);
                Ok(Vec::new())
            }
            Request::ObservedStores { host_index } if host_index < cluster_client.get_host_count() => {
                let mut contact = cluster_client.get_contact(host_index);
                let stores = contact.store_observation.as_mut().map(|it| it.record_host_start(Instant::now()));
                Ok(borsh::to_vec(&stores.unwrap_or_default())?)
            }
            _ => bail!("the coordinator serves only the plan"),
        },
    );
    Ok(())
}
