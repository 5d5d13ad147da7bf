//! Three hosts with one validator each in one thread, on a scripted wall clock and network.

use slotsim_clock::{ClockTable, Exchange, HOLD_TIMEOUT, KeeperSettings, Participant, Wait};
use slotsim_types::{MILLISECOND, Nanos, NodeId, SECOND};
use std::sync::Arc;

const WINDOW: Nanos = 4 * MILLISECOND;
const HOUR: Nanos = 3600 * SECOND;

struct Host {
    table: Arc<ClockTable>,
    exchange: Exchange,
    node: Participant,
    /// The messages that the node's sockets deliver when it next runs.
    socket: Vec<(NodeId, u64)>,
    /// The node has an input at this time, which it never finishes.
    input_time: Nanos,
}

impl Host {
    /// A host with a `restart_time` joins a running clock.
    fn new(index: usize, is_paced: bool, restart_time: Option<Nanos>, now: Nanos) -> Host {
        let time = restart_time.unwrap_or(0);
        let table = Arc::new(ClockTable::create_for_host(3, (index, 3), time).unwrap());
        let settings =
            KeeperSettings { slot_duration: SECOND, window: WINDOW, step: MILLISECOND, lookahead: 100, is_paced };
        let exchange = Exchange::new(table.clone(), settings, 3, restart_time.is_some(), now);
        if restart_time.is_none() {
            table.attach_node(NodeId(index as u32), time);
            table.set_barrier(HOUR);
        }
        let node = Participant::new(table.clone(), NodeId(index as u32));
        Host { table, exchange, node, socket: Vec::new(), input_time: HOUR }
    }

    fn run_node(&mut self) {
        self.node.poll_attachment();
        self.node.take_announcements();
        self.socket.drain(..).for_each(|(sender, sequence)| assert!(self.node.record_receipt(sender, sequence)));
        self.node.finish_receipts();
        self.node.publish_times(self.input_time, self.input_time);
        self.node.begin_wait(Wait::Horizon(self.input_time));
    }
}

struct Cluster {
    hosts: [Host; 3],
    /// Reports pass only between hosts with the same value.
    sides: [u8; 3],
    wall_time: Nanos,
    report_count: usize,
}

impl Cluster {
    fn new(is_paced: bool) -> Cluster {
        let hosts = [0, 1, 2].map(|index| Host::new(index, is_paced, None, 0));
        Cluster { hosts, sides: [0; 3], wall_time: 0, report_count: 0 }
    }

    /// A report takes a millisecond. Panics if a clock decreases.
    fn run_for(&mut self, duration: Nanos) -> [Nanos; 3] {
        for _ in 0..duration / MILLISECOND {
            self.wall_time += MILLISECOND;
            let (previous_times, mut reports) = (self.get_times(), Vec::new());
            for (sender, host) in self.hosts.iter_mut().enumerate() {
                host.run_node();
                let send_report = |recipient, report| reports.push((sender, recipient, report));
                host.exchange.advance_clock(self.wall_time, Nanos::MAX, drop, send_report);
            }
            self.report_count += reports.len();
            for (sender, recipient, report) in reports {
                if self.sides[sender] == self.sides[recipient] {
                    self.hosts[recipient].exchange.handle_report(report, self.wall_time);
                }
            }
            assert!(self.get_times().iter().zip(previous_times).all(|(&time, previous)| time >= previous));
        }
        self.get_times()
    }

    fn get_times(&self) -> [Nanos; 3] {
        self.hosts.each_ref().map(|host| host.table.get_time())
    }

    fn get_release_counts(&self) -> [u64; 3] {
        self.hosts.each_ref().map(|host| host.table.get_forced_release_count())
    }
}

#[test]
fn every_host_waits_for_the_earliest_input_and_the_least_barrier() {
    let mut cluster = Cluster::new(false);
    cluster.hosts[1].input_time = 2 * SECOND;
    cluster.hosts[2].table.set_barrier(3 * SECOND);
    assert_eq!(cluster.run_for(SECOND), [2 * SECOND + WINDOW; 3]);
    cluster.hosts[1].input_time = HOUR;
    assert_eq!(cluster.run_for(SECOND), [3 * SECOND - 1; 3]);
    assert_eq!(cluster.hosts[2].table.find_reached_barrier(), Some(3 * SECOND));
    assert_eq!(cluster.get_release_counts(), [0; 3]);
}

#[test]
fn paced_hosts_follow_the_wall_clock_with_few_reports() {
    let mut cluster = Cluster::new(true);
    assert_eq!(cluster.run_for(10 * SECOND), [10 * SECOND; 3]);
    assert!(cluster.report_count < 6 * 10 * 60, "{}", cluster.report_count);
}

#[test]
fn message_that_overtakes_its_announcement_does_not_hide_an_earlier_one() {
    let mut cluster = Cluster::new(false);
    cluster.hosts[0].input_time = SECOND;
    cluster.run_for(SECOND);
    let first = cluster.hosts[0].node.announce_message(NodeId(1), 2 * SECOND);
    cluster.run_for(SECOND);
    let second = cluster.hosts[0].node.announce_message(NodeId(1), 3 * SECOND);
    cluster.hosts[1].socket.push((NodeId(0), second));
    (cluster.hosts[0].input_time, cluster.hosts[2].input_time) = (HOUR, 4 * SECOND);
    assert_eq!(cluster.run_for(SECOND), [2 * SECOND + WINDOW; 3]);
    cluster.hosts[1].socket.push((NodeId(0), first));
    assert_eq!(cluster.run_for(SECOND), [4 * SECOND + WINDOW; 3]);
    assert_eq!(cluster.get_release_counts(), [0; 3]);
}

#[test]
fn lost_datagram_is_requested_again_before_a_release_and_copies_are_recognized() {
    let mut cluster = Cluster::new(false);
    cluster.hosts[2].input_time = 2 * SECOND;
    let sequences = [(); 3].map(|()| cluster.hosts[0].node.announce_message(NodeId(1), SECOND));
    cluster.hosts[1].socket.extend([(NodeId(0), sequences[0]), (NodeId(0), sequences[2])]);
    cluster.run_for(SECOND);
    assert!(!cluster.hosts[0].node.take_resend_request());
    assert_eq!(cluster.run_for(HOLD_TIMEOUT / 2), [SECOND + WINDOW; 3]);
    assert!(cluster.hosts[0].node.take_resend_request());
    assert_eq!(
        sequences.map(|sequence| cluster.hosts[1].node.record_receipt(NodeId(0), sequence)),
        [false, true, false]
    );
    assert_eq!((cluster.run_for(SECOND), cluster.get_release_counts()), ([2 * SECOND + WINDOW; 3], [0; 3]));
}

#[test]
fn partition_holds_the_majority_once_and_the_minority_jumps_when_it_ends() {
    let mut cluster = Cluster::new(false);
    cluster.run_for(10 * MILLISECOND);
    cluster.sides = [0, 0, 1];
    let held_times = cluster.run_for(HOLD_TIMEOUT - SECOND);
    assert!(held_times.iter().all(|&time| time < SECOND) && cluster.get_release_counts() == [0; 3]);

    let times = cluster.run_for(3 * SECOND);
    assert!(times[0] > 10 * SECOND && times[0] == times[1], "{times:?}");
    assert!((held_times[2] + 1..held_times[2] + SECOND).contains(&times[2]), "{times:?}");
    assert!(cluster.get_release_counts()[0] > 10);

    cluster.sides = [0; 3];
    cluster.run_for(SECOND);
    assert_eq!(cluster.hosts[0].node.take_reconnected_hosts(), [2]);
    let (release_counts, input_time) = (cluster.get_release_counts(), cluster.get_times()[2] + 2 * SECOND);
    cluster.hosts[2].input_time = input_time;
    assert_eq!(cluster.run_for(SECOND), [input_time + WINDOW; 3]);
    assert_eq!(cluster.get_release_counts(), release_counts);
}

#[test]
fn restarted_hosts_wait_for_a_majority_and_continue_from_its_latest_time() {
    let mut cluster = Cluster::new(false);
    cluster.hosts = [(0, 7), (1, 8), (2, 0)].map(|(index, time)| Host::new(index, false, Some(time * SECOND), 0));
    cluster.sides = [0, 1, 2];
    assert_eq!(cluster.run_for(2 * HOLD_TIMEOUT), [7 * SECOND, 8 * SECOND, 0]);
    assert!(cluster.hosts.iter().all(|host| !host.exchange.is_synchronized()));

    cluster.sides = [0, 0, 2];
    assert_eq!(cluster.run_for(SECOND), [8 * SECOND, 8 * SECOND, 0]);
    assert_eq!(cluster.hosts.each_ref().map(|host| host.exchange.is_synchronized()), [true, true, false]);
    cluster.sides = [0; 3];
    assert_eq!(cluster.run_for(SECOND), [8 * SECOND; 3]);
    cluster.hosts.iter().for_each(|host| host.table.set_barrier(9 * SECOND));
    assert_eq!(cluster.run_for(SECOND), [9 * SECOND - 1; 3]);
}

#[test]
fn messages_that_a_host_lost_in_its_restart_hold_nothing() {
    let mut cluster = Cluster::new(false);
    cluster.hosts[0].node.announce_message(NodeId(1), SECOND);
    assert_eq!(cluster.run_for(SECOND), [SECOND + WINDOW; 3]);
    cluster.hosts[0] = Host::new(0, false, Some(0), cluster.wall_time);
    cluster.run_for(SECOND);
    assert!(cluster.hosts[0].exchange.is_synchronized());
    cluster.hosts[0].table.set_barrier(5 * SECOND);
    let sequence = cluster.hosts[0].node.announce_message(NodeId(1), 3 * SECOND);
    assert_eq!(cluster.run_for(SECOND), [3 * SECOND + WINDOW; 3]);
    cluster.hosts[1].socket.push((NodeId(0), sequence));
    assert_eq!(cluster.run_for(SECOND), [5 * SECOND - 1; 3]);
}

#[test]
fn nodes_of_a_host_send_in_turn_beyond_the_burst() {
    let table = ClockTable::create(2, 0).unwrap();
    assert_eq!([100, 100, 100, 105, 1000].map(|now| table.reserve_send_time(now, 10, 15)), [0, 0, 5, 10, 0]);
}
