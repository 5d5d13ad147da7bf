//! Bounds the time for which the nodes of a host report the clock and the generations after the run has gone on without them.

use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::Duration;

use parking_lot::Mutex;
use slotsim_channel::Mesh;
use slotsim_clock::{ClockTable, get_boot_time};
use slotsim_control::plan::Plan;
use slotsim_types::{BootTime, Config, Nanos, SECOND};

/// Below the 3 s after which the mesh reports a silent peer. It is independent of `failover_timeout`, because a `resume`
/// can change that while a host is cut off.
const LEASE_DURATION: Duration = Duration::from_millis(2500);
/// The lease of a lost host ends within this time after the members of a generation have fenced it.
pub const LEASE_EXPIRY_DELAY: Duration = LEASE_DURATION.saturating_add(Duration::from_millis(500));
const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
/// A longer gap between two renewals means that this process was stopped, or its machine suspended.
const MAX_RENEWAL_GAP: Nanos = SECOND;
/// For this long after a stop, a received message may have waited in a socket's buffer since the start of the stop.
const BUFFER_DRAIN_TIME: Nanos = SECOND;
/// On the wall clock, an expired lease is renewed only after this, in which the coordinator fences a host that it has left out.
const REJOIN_DELAY: Nanos = 3 * SECOND;

/// Returns for how much longer the run cannot have gone on without a host, whose peers would then stop answering it.
/// `peer_silence` is the longest of any peer.
fn compute_lease(coordinator_silence: Duration, peer_silence: Duration) -> Duration {
    LEASE_DURATION.saturating_sub(coordinator_silence.min(peer_silence))
}

/// Like [`compute_lease`] for the wall clock, on which the peers also answer a host that a generation has left out.
fn compute_wall_lease(now: BootTime, coordinator_silence: Duration, renewable_at: &mut BootTime) -> Duration {
    let lease = LEASE_DURATION.saturating_sub(coordinator_silence);
    if lease.is_zero() {
        *renewable_at = now + REJOIN_DELAY;
    }
    if now < *renewable_at { Duration::ZERO } else { lease }
}

/// Returns the silences of the coordinator and of the peers for [`compute_lease`]. `peer_silences` has each peer's index.
///
/// A request can be old, or from a coordinator that another has replaced. It therefore counts only while the host also
/// hears so many peers that they have W validators together with its own. No failover excludes that many.
fn combine_silences(
    config: &Config,
    node_hosts: &[usize],
    host_index: usize,
    request_silence: Duration,
    mut peer_silences: Vec<(usize, Duration)>,
) -> [Duration; 2] {
    peer_silences.sort_unstable_by_key(|&(_, silence)| silence);
    let max_silence = peer_silences.last().map_or(Duration::ZERO, |&(_, silence)| silence);
    let mut stake = 0;
    let witness_silence =
        [(host_index, Duration::ZERO)].into_iter().chain(peer_silences).find_map(|(index, silence)| {
            stake += config
                .sum_stake(&config.iter_validators().filter(|node| node_hosts[node.as_usize()] == index).collect());
            (stake >= config.get_witness_threshold()).then_some(silence)
        });
    [request_silence.max(witness_silence.unwrap_or(max_silence)), max_silence]
}

/// Adds the stops of this process to the silences of the coordinator and the peers, because a failover does not wait for them.
struct SilenceTracker {
    polled_at: BootTime,
    /// A message that was received before this `CLOCK_BOOTTIME` may have any age.
    drained_at: BootTime,
    last_received_at: [BootTime; 2],
}

impl SilenceTracker {
    fn new(now: BootTime) -> SilenceTracker {
        SilenceTracker { polled_at: now, drained_at: BootTime::MIN, last_received_at: [now; 2] }
    }

    fn correct_silences(&mut self, now: BootTime, silences: [Duration; 2]) -> [Duration; 2] {
        if now - std::mem::replace(&mut self.polled_at, now) > MAX_RENEWAL_GAP {
            self.drained_at = now + BUFFER_DRAIN_TIME;
        }
        for (last_received_at, silence) in self.last_received_at.iter_mut().zip(silences) {
            let received_at = now - silence.as_nanos() as Nanos;
            if received_at >= self.drained_at {
                *last_received_at = received_at;
            }
        }
        self.last_received_at.map(|last_received_at| Duration::from_nanos((now - last_received_at) as u64))
    }
}

/// Starts a thread that renews the lease of the protocol clock, without which the host's nodes do not report its reading.
pub fn start_lease_renewal(
    get_request_silence: impl Fn() -> Duration + Send + 'static,
    mesh: Arc<Mesh>,
    config: Arc<Config>,
    host_index: usize,
    plan: Arc<Mutex<Plan>>,
) {
    spawn_renewal_thread(get_request_silence, mesh, config, host_index, plan, None);
}

/// Starts a thread that renews the lease in `table` on the wall clock, without which the host's nodes list no generations.
pub fn start_wall_lease_renewal(
    get_request_silence: impl Fn() -> Duration + Send + 'static,
    mesh: Arc<Mesh>,
    config: Arc<Config>,
    host_index: usize,
    plan: Arc<Mutex<Plan>>,
    table: Arc<ClockTable>,
) {
    spawn_renewal_thread(get_request_silence, mesh, config, host_index, plan, Some(table));
}

fn spawn_renewal_thread(
    get_request_silence: impl Fn() -> Duration + Send + 'static,
    mesh: Arc<Mesh>,
    config: Arc<Config>,
    host_index: usize,
    plan: Arc<Mutex<Plan>>,
    wall_table: Option<Arc<ClockTable>>,
) {
    thread::spawn(move || {
        let (mut tracker, mut renewable_at) = (SilenceTracker::new(get_boot_time()), BootTime::MIN);
        loop {
            let node_hosts = plan.lock().list_node_hosts(&config);
            let (now, request_silence) = (get_boot_time(), get_request_silence());
            let silences =
                combine_silences(&config, &node_hosts, host_index, request_silence, mesh.list_max_silences());
            let [coordinator_silence, peer_silence] = tracker.correct_silences(now, silences);
            let plan = plan.lock();
            let lease = match wall_table {
                Some(_) => compute_wall_lease(now, coordinator_silence, &mut renewable_at),
                None => compute_lease(coordinator_silence, peer_silence),
            };
            let lease_end = now.saturating_add(lease.as_nanos().try_into().unwrap_or(Nanos::MAX));
            plan.clock_table.iter().chain(&wall_table).for_each(|table| table.set_lease_end(lease_end));
            drop(plan);
            sleep(LEASE_RENEWAL_INTERVAL);
        }
    });
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn lease_ends_before_a_failover_unless_the_coordinator_or_every_peer_is_heard() {
        for milliseconds in
            [[0, 99_000, 2500], [99_000, 0, 2500], [2000, 2000, 500], [30_000, 2500, 0], [2500, 30_000, 0]]
        {
            let [coordinator_silence, peer_silence, expected] = milliseconds.map(Duration::from_millis);
            assert_eq!(compute_lease(coordinator_silence, peer_silence), expected, "{milliseconds:?}");
        }
    }

    #[test]
    fn expired_wall_lease_is_renewed_only_after_the_rejoin_delay() {
        let mut renewable_at = BootTime::MIN;
        for (second, silent_seconds, expected) in [(1, 0, 2500), (3, 2, 500), (4, 3, 0), (6, 0, 0), (7, 0, 2500)] {
            let (now, silence) = (BootTime::from_nanos(second * SECOND), Duration::from_secs(silent_seconds));
            assert_eq!(compute_wall_lease(now, silence, &mut renewable_at).as_millis(), expected, "{second} s");
        }
    }

    #[test]
    fn continued_host_renews_its_lease_only_with_messages_that_follow_the_stop() {
        for (stop_seconds, expected) in [(60, [0, 0, 2500]), (2, [500, 0, 2500])] {
            let mut tracker = SilenceTracker::new(BootTime::ZERO);
            // Buffered messages arrive when the process continues, and new ones 2 s later.
            let lease_milliseconds = [(0, 0), (1, 1), (2, 0)].map(|(second, silent_seconds)| {
                let [coordinator_silence, peer_silence] = tracker.correct_silences(
                    BootTime::from_nanos((stop_seconds + second) * SECOND),
                    [Duration::from_secs(silent_seconds); 2],
                );
                compute_lease(coordinator_silence, peer_silence).as_millis()
            });
            assert_eq!(lease_milliseconds, expected);
        }
    }

    #[test]
    fn request_renews_the_lease_only_while_a_third_of_the_validators_are_heard() {
        // W is 3. The last two nodes are builders.
        let (config, node_hosts) = (Config::new_uniform(7, 2), [0, 1, 2, 3, 3, 3, 4, 0, 0]);
        for (host_index, milliseconds, expected) in [
            (0, [0, 9000, 9000, 9000, 9000], 0),
            (0, [0, 0, 9000, 9000, 9000], 0),
            (0, [0, 500, 9000, 9000, 100], 2000),
            (0, [0, 9000, 9000, 0, 9000], 2500),
            (3, [9000, 9000, 9000, 0, 9000], 2500),
        ] {
            let peers = milliseconds.map(Duration::from_millis).into_iter().enumerate();
            let peers = peers.filter(|&(index, _)| index != host_index).collect();
            let [coordinator_silence, peer_silence] =
                combine_silences(&config, &node_hosts, host_index, Duration::ZERO, peers);
            let lease = compute_lease(coordinator_silence, peer_silence);
            assert_eq!(lease.as_millis(), expected, "{milliseconds:?}");
        }
    }
}
