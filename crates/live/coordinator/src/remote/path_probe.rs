//! Finds out whether requests to a host fail because only the coordinator's large packets are lost.
//!
//! A slow link and a busy host delay small requests too. A loss therefore counts only if a large request times out while each
//! small one beside it is answered quickly. A path is probed only after a failure, because the padding can saturate a slow link.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use slotsim_agent::messages::Request;
use slotsim_channel::Client;

use super::cluster_client::ClusterClient;

/// It exceeds a jumbo frame.
const PADDING_BYTES: usize = 9216;
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A small request must be answered within the timeout of the large one divided by this.
const SMALL_TIMEOUT_DIVISOR: u32 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// One timeout may be a burst of losses.
const MIN_LOSS_COUNT: u32 = 2;
/// So many other hosts are tried, of which one must receive a large request.
const CONTROL_HOST_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum ProbeResult {
    Delivered,
    Lost,
    Inconclusive,
}

fn send_probe(client: &mut Client, padding_bytes: usize) -> bool {
    client.send_request::<()>(&Request::Probe(vec![0; padding_bytes])).is_ok()
}

fn probe_host(create_client: impl Fn() -> Client, timeout: Duration) -> ProbeResult {
    let mut clients = [(); 2].map(|()| create_client().with_response_timeout(timeout));
    let is_responsive = |client: &mut Client| {
        let sent_at = Instant::now();
        send_probe(client, 0) && sent_at.elapsed() < timeout / SMALL_TIMEOUT_DIVISOR
    };
    // The first request opens the connection.
    if !clients.iter_mut().all(|client| send_probe(client, 0) && is_responsive(client)) {
        return ProbeResult::Inconclusive;
    }
    let ([mut small_client, mut large_client], sent_at) = (clients, Instant::now());
    thread::scope(|scope| {
        let (large_probe, mut has_stayed_responsive) =
            (scope.spawn(|| send_probe(&mut large_client, PADDING_BYTES)), true);
        let mut answer_count = 0;
        while has_stayed_responsive && !large_probe.is_finished() {
            sleep(timeout / SMALL_TIMEOUT_DIVISOR / 2);
            (has_stayed_responsive, answer_count) = (is_responsive(&mut small_client), answer_count + 1);
        }
        // A host that closes the connection has received the request.
        let has_timed_out = sent_at.elapsed() >= timeout && answer_count >= SMALL_TIMEOUT_DIVISOR / 2;
        match large_probe.join().expect("a request does not panic") {
            true => ProbeResult::Delivered,
            false if has_stayed_responsive && has_timed_out => ProbeResult::Lost,
            false => ProbeResult::Inconclusive,
        }
    })
}

/// A failover does not help if the coordinator's large packets reach no host.
fn probe_path(cluster_client: &ClusterClient, host_index: usize) -> ProbeResult {
    let (cluster, plan) = (&cluster_client.cluster, cluster_client.get_plan());
    let mut control_hosts = plan.iter_members().filter(|&index| index != host_index).take(CONTROL_HOST_COUNT);
    match probe_host(|| cluster.create_client(host_index), PROBE_TIMEOUT) {
        ProbeResult::Lost if !control_hosts.any(|it| send_probe(&mut cluster.create_client(it), PADDING_BYTES)) => {
            ProbeResult::Inconclusive
        }
        result => result,
    }
}

/// The probes of one host that were lost in a row.
#[derive(Default)]
struct LossRecord {
    count: u32,
    duration: Duration,
    is_reported: bool,
}

impl LossRecord {
    /// Returns whether the loss is present, if that has changed.
    fn record_probe(&mut self, result: ProbeResult, duration: Duration, failover_timeout: Duration) -> Option<bool> {
        let was_reported = self.is_reported;
        (self.count, self.duration) =
            if result == ProbeResult::Lost { (self.count + 1, self.duration + duration) } else { Default::default() };
        self.is_reported = (was_reported && result != ProbeResult::Delivered)
            || (self.count >= MIN_LOSS_COUNT && self.duration >= failover_timeout);
        (self.is_reported != was_reported).then_some(self.is_reported)
    }
}

/// Calls `report_loss` when a loss has lasted for the failover timeout, and when it has ended. Runs until the connections of
/// `cluster_client` are closed, or the host is excluded.
pub fn watch_path(cluster_client: &ClusterClient, host_index: usize, report_loss: impl Fn(bool)) {
    let mut record = LossRecord::default();
    while !cluster_client.is_closed() && !cluster_client.is_excluded(host_index) {
        let is_due = std::mem::take(&mut cluster_client.get_contact(host_index).is_probe_due);
        if !(is_due || record.count > 0 || record.is_reported) {
            sleep(POLL_INTERVAL);
            continue;
        }
        let started_at = cluster_client.stopwatch.read_time();
        let result = probe_path(cluster_client, host_index);
        let duration = cluster_client.stopwatch.read_time() - started_at;
        record
            .record_probe(result, duration, cluster_client.get_plan().failover_timeout)
            .into_iter()
            .for_each(&report_loss);
        sleep(PROBE_TIMEOUT.saturating_sub(duration));
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use slotsim_channel::{ServiceKey, serve_requests};

    use super::ProbeResult::{Delivered, Inconclusive, Lost};
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(500);

    /// Returns the first conclusive result of up to `max_count` probes of a service that calls `handle_probe` with each size.
    fn probe_service(max_count: usize, handle_probe: fn(usize) -> anyhow::Result<()>) -> Option<ProbeResult> {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        serve_requests(listener, key, None, move |request| {
            let Request::Probe(padding) = request else { unreachable!("the test sends only probes") };
            handle_probe(padding.len()).map(|()| Vec::new())
        });
        (0..max_count).map(|_| probe_host(|| Client::new(address, key), TIMEOUT)).find(|it| *it != Inconclusive)
    }

    fn drop_large_probe(size: usize) -> anyhow::Result<()> {
        sleep(if size > 1500 { 60 * TIMEOUT } else { Duration::ZERO });
        Ok(())
    }

    #[test]
    fn large_request_counts_as_lost_only_beside_quick_small_ones() {
        assert_eq!(probe_service(200, drop_large_probe), Some(Lost));
        let answer_slowly = |size| {
            sleep(TIMEOUT / SMALL_TIMEOUT_DIVISOR);
            drop_large_probe(size)
        };
        assert_eq!(probe_service(2, answer_slowly), None);
    }

    #[test]
    fn host_that_stalls_during_the_large_request_shows_no_loss() {
        static STALL_LOCK: parking_lot::RwLock<()> = parking_lot::RwLock::new(());
        let stall_host = |size| {
            let _guard = (size > 0).then(|| STALL_LOCK.write()).ok_or_else(|| STALL_LOCK.read());
            drop_large_probe(size)
        };
        assert_eq!(probe_service(1, stall_host), None);
    }

    #[test]
    fn loss_is_reported_once_after_the_failover_timeout_and_ends_with_a_delivery() {
        let list_reports = |timeout_seconds, results: &[ProbeResult]| {
            let (mut record, timeout) = (LossRecord::default(), Duration::from_secs(timeout_seconds));
            let reports = results.iter().map(|&result| record.record_probe(result, PROBE_TIMEOUT, timeout));
            Vec::from_iter(reports.enumerate().filter_map(|(index, report)| Some((index, report?))))
        };
        assert_eq!(list_reports(1, &[Lost, Inconclusive, Lost, Delivered, Lost]), []);
        assert_eq!(list_reports(1, &[Lost, Lost, Inconclusive, Lost, Lost, Delivered]), [(1, true), (5, false)]);
        assert_eq!(list_reports(20, &[Lost; 5]), [(3, true)]);
    }
}
