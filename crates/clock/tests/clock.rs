//! The keeper and three participants in one thread, on a scripted wall clock.

use slotsim_clock::{ClockTable, HOLD_TIMEOUT, Keeper, KeeperSettings, Participant, Wait};
use slotsim_types::{MILLISECOND, Nanos, NodeId, SECOND, Slot};
use std::sync::Arc;

const WINDOW: Nanos = 4 * MILLISECOND;
const LOOKAHEAD: Nanos = MILLISECOND / 10;
const SCAN_INTERVAL: Nanos = 10 * MILLISECOND;

struct Host {
    table: Arc<ClockTable>,
    keeper: Keeper,
    nodes: Vec<Participant>,
    wall_time: Nanos,
}

impl Host {
    /// Node `i` waits for a timer at `times_ms[i]`.
    fn new(is_paced: bool, times_ms: [Nanos; 3]) -> Host {
        let table = Arc::new(ClockTable::create(3, 0).unwrap());
        table.set_barrier(Nanos::MAX);
        let settings =
            KeeperSettings { slot_duration: SECOND, window: WINDOW, step: MILLISECOND, lookahead: LOOKAHEAD, is_paced };
        let create_node = |node| {
            table.attach_node(node, 0);
            let mut participant = Participant::new(Arc::new(ClockTable::open(&table.get_path()).unwrap()), node);
            assert_eq!(participant.poll_attachment(), Some(0));
            participant
        };
        let nodes = (0..3).map(NodeId).map(create_node).collect();
        let host = Host { keeper: Keeper::new(table.clone(), settings, 0), table, nodes, wall_time: 0 };
        (0..3).for_each(|index| host.wait_for_timer(index, times_ms[index]));
        host
    }

    fn wait_for_timer(&self, index: usize, time_ms: Nanos) {
        let time = time_ms * MILLISECOND;
        self.nodes[index].publish_times(time, time);
        self.nodes[index].begin_wait(Wait::Horizon(time));
    }

    /// Scans once after `interval`, and returns the woken nodes.
    fn scan_after(&mut self, interval: Nanos) -> Vec<u32> {
        self.wall_time += interval;
        let mut woken = Vec::new();
        self.keeper.advance_clock(self.wall_time, |node| woken.push(node.0));
        woken
    }

    /// Scans for `duration`, during which only the nodes in `answering` return to their timer at one hour.
    fn run_for(&mut self, duration: Nanos, answering: &[u32]) {
        for _ in 0..duration / SCAN_INTERVAL {
            let woken = self.scan_after(SCAN_INTERVAL).into_iter().filter(|node| answering.contains(node));
            woken.for_each(|node| self.wait_for_timer(node as usize, 3_600_000));
        }
    }

    fn get_time_ms(&self) -> Nanos {
        self.table.get_time() / MILLISECOND
    }
}

#[test]
fn fast_clock_skips_idle_time_and_stays_one_window_ahead_of_the_slowest_node() {
    let mut host = Host::new(false, [2000, 2003, 2005]);
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![0, 1], 2004));
    host.wait_for_timer(1, 9000);
    assert_eq!((host.scan_after(SECOND), host.table.get_watermark()), (vec![], 2 * SECOND));
    host.wait_for_timer(0, 9000);
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![2], 2009));
    assert_eq!([2, 3].map(|slot| host.table.find_slot_start(Slot(slot))), [Some(0), None]);
}

#[test]
fn paced_clock_is_never_ahead_of_the_wall_clock_and_makes_up_a_delay() {
    let mut host = Host::new(true, [100, 5000, 5000]);
    assert_eq!((host.scan_after(99 * MILLISECOND), host.get_time_ms()), (vec![], 99));
    assert_eq!((host.scan_after(601 * MILLISECOND), host.get_time_ms()), (vec![0], 104));
    host.wait_for_timer(0, 5000);
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![], 700));
}

#[test]
fn message_holds_the_clock_from_its_announcement_until_its_receipt() {
    let mut host = Host::new(false, [100, 5000, 5000]);
    host.scan_after(0);
    host.nodes[0].announce_message(NodeId(1), 120 * MILLISECOND);
    host.wait_for_timer(0, 5000);
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![1], 124));
    // The sockets are still empty.
    host.nodes[1].take_announcements();
    host.nodes[1].finish_receipts();
    host.wait_for_timer(1, 5000);
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![], 124));
    host.nodes[1].record_receipt(NodeId(0), 0);
    host.nodes[1].finish_receipts();
    host.wait_for_timer(1, 5000);
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![0, 1, 2], 5004));
}

#[test]
fn deadline_waits_for_earlier_active_inputs_and_not_for_other_deadlines() {
    let mut host = Host::new(false, [899, 0, 0]);
    for (index, deadline) in [(1, 900 * MILLISECOND), (2, 902 * MILLISECOND)] {
        host.nodes[index].publish_times(deadline, Nanos::MAX);
        host.nodes[index].begin_wait(Wait::Gate(deadline));
    }
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![0], 903));
    host.wait_for_timer(0, 5000);
    assert_eq!(host.scan_after(0), [1, 2]);
}

#[test]
fn barrier_stops_the_clock_without_a_timeout_and_a_detached_node_holds_nothing() {
    let mut host = Host::new(false, [100, 300, 300]);
    host.table.set_barrier(100 * MILLISECOND);
    host.run_for(2 * HOLD_TIMEOUT, &[]);
    assert_eq!([host.table.get_time(), host.table.get_watermark()], [100 * MILLISECOND - 1, 100 * MILLISECOND]);
    host.table.detach_node(NodeId(0));
    host.table.set_barrier(Nanos::MAX);
    assert_eq!((host.scan_after(0), host.table.get_forced_release_count()), (vec![1, 2], 0));
}

#[test]
fn clock_stands_still_until_the_agent_has_passed_on_a_fault_command() {
    let mut host = Host::new(false, [100; 3]);
    host.table.set_added_command_count(1);
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![], 0));
    host.table.set_applied_command_count(1);
    assert_eq!((host.scan_after(0), host.get_time_ms()), (vec![0, 1, 2], 104));
}

#[test]
fn stopped_nodes_hold_the_clock_once_and_rejoin_at_its_time() {
    let mut host = Host::new(true, [100, 200, 3_600_000]);
    host.run_for(HOLD_TIMEOUT, &[2]);
    assert_eq!((host.get_time_ms(), host.table.get_forced_release_count()), (104, 0));
    host.run_for(SECOND, &[2]);
    // The release counts, and so does each of the two scans that begin slots without the nodes.
    assert_eq!((host.table.get_time(), host.table.get_forced_release_count()), (host.wall_time, 3));
    assert_eq!(
        [0, 1, 2].map(|index| host.nodes[index].poll_attachment()),
        [Some(6 * SECOND + 1), Some(6 * SECOND + 1), None]
    );
    assert_eq!((host.scan_after(SECOND), host.get_time_ms()), (vec![], 6004));
}

#[test]
fn lost_message_holds_the_clock_until_the_timeout() {
    let mut host = Host::new(true, [3_600_000; 3]);
    host.nodes[0].announce_message(NodeId(1), 20 * MILLISECOND);
    host.nodes[1].take_announcements();
    host.wait_for_timer(1, 3_600_000);
    host.run_for(HOLD_TIMEOUT + SECOND, &[0, 1, 2]);
    // The clock skips none of the node's inputs.
    assert_eq!((host.get_time_ms(), host.table.get_forced_release_count()), (24, 1));
    assert_eq!(host.nodes[1].poll_attachment(), Some(20 * MILLISECOND));
    host.wait_for_timer(1, 3_600_000);
    host.run_for(SECOND, &[0, 1, 2]);
    assert_eq!((host.table.get_time(), host.table.get_forced_release_count()), (host.wall_time, 1));
}

#[test]
fn time_in_which_the_keeper_was_stopped_releases_nothing() {
    let mut host = Host::new(true, [100, 200, 300]);
    host.scan_after(SECOND);
    (0..3).for_each(|_| drop(host.scan_after(60 * SECOND)));
    assert_eq!((host.get_time_ms(), host.table.get_forced_release_count()), (104, 0));
}

#[test]
fn prover_that_makes_progress_holds_the_clock_beyond_the_timeout() {
    let mut host = Host::new(false, [100, 3_600_000, 3_600_000]);
    for _ in 0..3 * HOLD_TIMEOUT / SECOND {
        host.table.record_heartbeat(NodeId(0));
        host.run_for(SECOND, &[1, 2]);
    }
    assert_eq!((host.get_time_ms(), host.table.get_forced_release_count()), (104, 0));
}

#[test]
fn checker_holds_the_clock_until_the_timeout() {
    let mut host = Host::new(false, [3000; 3]);
    host.table.set_checker_limit(2 * SECOND);
    host.run_for(HOLD_TIMEOUT - SECOND, &[]);
    assert_eq!(host.get_time_ms(), 2000);
    host.run_for(2 * SECOND, &[]);
    assert_eq!((host.get_time_ms(), host.table.get_forced_release_count()), (3004, 0));
}
