//! On the wall clock, has another host record the version of a store before the node signs what that flush made durable.
//! A copy of the store from before a signature then fails the validation.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use slotsim_clock::FlushRecordTable;
use slotsim_control::bundle::ClusterSettings;
use slotsim_replication::create_record_request;
use slotsim_supervisor::StoreVersions;

use super::stores::HostedStores;
use crate::messages::Request;

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the hosts that record the flushes of `host_index`. Those on its machine count only if there is no other, because
/// a restore of the machine includes them.
fn list_recording_hosts(addresses: &[SocketAddr], host_index: usize) -> Vec<usize> {
    let (local_hosts, remote_hosts): (Vec<_>, Vec<_>) = (0..addresses.len())
        .filter(|&index| index != host_index)
        .partition(|&index| addresses[index].ip() == addresses[host_index].ip());
    if remote_hosts.is_empty() { local_hosts } else { remote_hosts }
}

/// Returns the table through which the nodes request records; `None` if the run has no other host.
pub fn start_flush_records(
    stores: Arc<HostedStores>,
    cluster: &ClusterSettings,
    host_index: usize,
) -> Result<Option<Arc<FlushRecordTable>>> {
    let create_sender = |index| {
        let mut client = cluster.create_client(index);
        move |versions: StoreVersions| {
            client.send_request::<Vec<u8>>(&Request::Supervisor(create_record_request(versions)?)).map(drop)
        }
    };
    let hosts = list_recording_hosts(&cluster.host_addresses, host_index);
    (!hosts.is_empty()).then(|| start_record_threads(stores, hosts.into_iter().map(create_sender))).transpose()
}

/// Each of the `senders` returns once its host has recorded the versions. The first to do so confirms a request.
pub fn start_record_threads(
    stores: Arc<HostedStores>,
    senders: impl IntoIterator<Item = impl FnMut(StoreVersions) -> Result<()> + Send + 'static>,
) -> Result<Arc<FlushRecordTable>> {
    let (table, latest_reading) =
        (Arc::new(FlushRecordTable::create()?), Arc::new(Mutex::new((0, StoreVersions::new()))));
    for mut send_versions in senders {
        let (table, stores, latest_reading) = (table.clone(), stores.clone(), latest_reading.clone());
        thread::Builder::new().name("flush-records".into()).spawn(move || {
            let mut recorded_request = 0;
            loop {
                let (request, mut reading) = (table.wait_for_request(recorded_request), latest_reading.lock());
                if reading.0 < request {
                    *reading = (request, stores.read_versions());
                }
                let (request, versions) = reading.clone();
                drop(reading);
                match send_versions(versions) {
                    Ok(()) => {
                        table.confirm_record(request);
                        recorded_request = request;
                    }
                    Err(_) => thread::sleep(RETRY_INTERVAL),
                }
            }
        })?;
    }
    Ok(table)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_of_the_same_machine_record_flushes_only_if_there_is_no_other() {
        for (machines, expected) in [(&[1, 1, 2, 3][..], &[2, 3][..]), (&[1, 1, 1], &[1, 2]), (&[1], &[])] {
            let addresses = Vec::from_iter(machines.iter().map(|&machine| SocketAddr::from(([10, 0, 0, machine], 1))));
            assert_eq!(list_recording_hosts(&addresses, 0), expected);
        }
    }
}
