//! Releases the hosts that the launcher of a killed `resume` starts late, because they can hold the ports of nodes.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use slotsim_agent::messages::{HostStatus, Request};
use slotsim_agent::requests::request_status;
use slotsim_channel::{Client, ServiceKey};
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::{Durability, Layout, read_json, write_json};

use crate::options::StartError;
use crate::remote::release_hosts;
use crate::start_backup::{has_backup, remove_file};

/// The host addresses of every killed `resume` with a launcher since the nodes last started.
const ADDRESS_FILE: &str = "stale-hosts.json";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

fn get_path(layout: &Layout) -> PathBuf {
    layout.get_root().join(ADDRESS_FILE)
}

fn read_addresses(layout: &Layout) -> Result<BTreeSet<SocketAddr>> {
    let addresses = read_json(&get_path(layout)).with_context(|| format!("delete {ADDRESS_FILE} to continue"))?;
    Ok(addresses.unwrap_or_default())
}

pub fn record_stale_hosts(layout: &Layout, cluster: &ClusterSettings) -> Result<()> {
    let mut addresses = read_addresses(layout)?;
    addresses.extend(cluster.list_host_addresses());
    write_json(&get_path(layout), &addresses, Durability::Synced)
}

pub fn remove_stale_host_record(layout: &Layout) -> Result<()> {
    remove_file(&get_path(layout))
}

/// Like [`release_hosts`], and meanwhile runs a [`StaleHostReleaser`] that spares no address. The process of a host exits
/// only after the hosts that it has started. Those can have the addresses of any killed `resume`, also one that has just become free.
pub fn release_hosts_with_children(
    layout: &Layout,
    cluster: &ClusterSettings,
    has_launcher: bool,
    is_selected: impl Fn(&HostStatus) -> bool + Sync,
) -> Result<()> {
    let _releaser =
        StaleHostReleaser::start_except(layout, cluster.key, |_| false, has_launcher).map_err(StartError::from)?;
    release_hosts(cluster, is_selected)
}

/// Releases the hosts at the recorded addresses until it is dropped, or the admission removes the backup of the start files.
/// After the admission, a node or a joining host may listen at such an address.
pub struct StaleHostReleaser {
    _owner: Arc<()>,
}

impl StaleHostReleaser {
    /// It spares the addresses of `cluster` and every admitted host, and unless `has_launcher`, those that the user has started.
    /// A host of another run does not accept the key.
    pub fn start(layout: &Layout, cluster: &ClusterSettings, has_launcher: bool) -> Result<StaleHostReleaser> {
        let (key, cluster) = (cluster.key, cluster.clone());
        // `cluster` learns of the hosts that have joined.
        let is_used = move |address| cluster.list_host_addresses().contains(&address);
        StaleHostReleaser::start_except(layout, key, is_used, has_launcher)
    }

    fn start_except(
        layout: &Layout,
        key: ServiceKey,
        is_used: impl Fn(SocketAddr) -> bool + Clone + Send + 'static,
        has_launcher: bool,
    ) -> Result<StaleHostReleaser> {
        let owner = Arc::new(());
        // An unreachable machine must not delay the others.
        for address in read_addresses(layout)? {
            let (owner, layout, is_used) = (Arc::downgrade(&owner), layout.clone(), is_used.clone());
            let mut client = Client::new(address, key);
            let is_stale = move || owner.strong_count() > 0 && has_backup(&layout) && !is_used(address);
            let is_selected = move |host: HostStatus| !host.is_admitted && (host.is_launched || has_launcher);
            thread::spawn(move || {
                while is_stale() {
                    // The release uses the connection of the status, so it cannot reach a later process.
                    if request_status(&mut client).is_ok_and(is_selected) && is_stale() {
                        _ = client.send_request::<()>(&Request::Release);
                    }
                    sleep(POLL_INTERVAL);
                }
            });
        }
        Ok(StaleHostReleaser { _owner: owner })
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
    use std::sync::mpsc::{self, Receiver};

    use slotsim_agent::messages::Json;
    use slotsim_channel::serve_requests;
    use slotsim_control::plan::Plan;
    use slotsim_types::MonotonicTime;

    use super::*;
    use crate::start_files::StartFiles;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Returns the address of a host's service, and for each request whether it is a release.
    fn start_service(key: ServiceKey, is_admitted: bool, is_launched: bool) -> (SocketAddr, Receiver<bool>) {
        let (sender, requests) = mpsc::channel();
        let record_request = move |is_release| {
            _ = sender.send(is_release);
            true
        };
        (serve_status(key, is_admitted, is_launched, record_request), requests)
    }

    /// A request fails unless `accept_request`, which gets whether it is a release, returns true.
    fn serve_status(
        key: ServiceKey,
        is_admitted: bool,
        is_launched: bool,
        accept_request: impl Fn(bool) -> bool + Send + Sync + 'static,
    ) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let status = HostStatus {
            process_id: 1,
            build_id: None,
            plan_version: Default::default(),
            is_admitted,
            is_launched,
            generation: None,
            is_stop_requested: false,
            is_exiting: false,
            was_run_complete: false,
            host_addresses: Vec::new(),
            genesis_monotonic_time: None,
            monotonic_time: MonotonicTime::ZERO,
        };
        serve_requests(listener, key, None, move |request| {
            anyhow::ensure!(accept_request(matches!(request, Request::Release)), "no host has this address");
            Ok(borsh::to_vec(&Json(status.clone()))?)
        });
        address
    }

    #[test]
    fn child_host_is_released_at_a_stale_address_and_at_one_that_it_binds_late() {
        for is_address_used in [false, true] {
            let (directory, key) = (tempfile::tempdir().unwrap(), ServiceKey::generate().unwrap());
            let layout = Layout::new(directory.path()).unwrap();
            let (has_exited, request_count) = (Arc::new(AtomicBool::new(false)), AtomicUsize::new(0));
            let has_child_exited = has_exited.clone();
            let parent = serve_status(key, false, true, move |_| !has_child_exited.load(Ordering::SeqCst));
            let child = serve_status(key, false, true, move |is_release| {
                let is_listening = request_count.fetch_add(1, Ordering::SeqCst) >= 4;
                is_listening && !has_exited.fetch_or(is_release, Ordering::SeqCst)
            });
            let create_cluster = |addresses: &[SocketAddr]| ClusterSettings::new(key, parent, addresses.to_vec());
            record_stale_hosts(&layout, &create_cluster(&[parent, child])).unwrap();
            StartFiles::read_files(&layout, &Plan::default()).unwrap().write_backup(&layout).unwrap();
            let cluster = create_cluster(&[parent, child][..1 + usize::from(is_address_used)]);
            release_hosts_with_children(&layout, &cluster, false, |_| true).unwrap();
        }
    }

    #[test]
    fn only_waiting_hosts_of_this_run_at_unused_addresses_are_released() {
        for has_launcher in [false, true] {
            let (directory, [key, other_key]) =
                (tempfile::tempdir().unwrap(), [(); 2].map(|()| ServiceKey::generate().unwrap()));
            let layout = Layout::new(directory.path()).unwrap();
            let [launched, manual, admitted, used, foreign] = [
                (key, false, true),
                (key, false, false),
                (key, true, true),
                (key, false, true),
                (other_key, false, true),
            ]
            .map(|(key, is_admitted, is_launched)| start_service(key, is_admitted, is_launched));
            let create_cluster = |addresses: &[SocketAddr]| ClusterSettings::new(key, used.0, addresses.to_vec());
            record_stale_hosts(&layout, &create_cluster(&[launched.0, manual.0])).unwrap();
            record_stale_hosts(&layout, &create_cluster(&[admitted.0, used.0, foreign.0])).unwrap();
            StartFiles::read_files(&layout, &Plan::default()).unwrap().write_backup(&layout).unwrap();
            let _releaser = StaleHostReleaser::start(&layout, &create_cluster(&[used.0]), has_launcher).unwrap();
            for ((_, requests), expected) in [(launched, true), (manual, has_launcher), (admitted, false)] {
                assert_eq!([(); 3].map(|()| requests.recv_timeout(TIMEOUT).unwrap()), [false, expected, false]);
            }
            assert!(used.1.try_recv().is_err() && foreign.1.try_recv().is_err());
        }
    }
}
