//! Two switches in one process that are rewound with messages in flight. The test plays their nodes.

use bytes::Bytes;
use parking_lot::Mutex;
use slotsim_clock::{ClockTable, Grant, Window};
use slotsim_switch::*;
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};
use std::{thread, time::Duration};

const LOOKAHEAD: Nanos = 50;
const CHECKPOINT_TIME: Nanos = 300;
const ARRIVAL: Nanos = 700;
const END_TIME: Nanos = 1000;
/// The sender and the first recipient are on host 0, and the second recipient is on host 1.
const NODE_HOSTS: [usize; 3] = [0, 0, 1];

#[derive(Default)]
struct Network {
    switches: OnceLock<[Arc<Switch>; 2]>,
    /// Every frame from host 0.
    frames: Mutex<Vec<Bytes>>,
}

struct Link(usize, Arc<Network>);

impl RemoteHosts for Link {
    fn send_frame(&self, host_index: usize, parts: Vec<Bytes>) {
        let frame = Bytes::from(parts.concat());
        self.1.frames.lock().extend((self.0 == 0).then(|| frame.clone()));
        self.1.switches.wait()[host_index].handle_frame(self.0, frame);
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        thread::sleep(Duration::from_millis(1));
    }
}

fn send_frame(socket: &UnixStream, header: FromNode, packets: &[Packet]) {
    let mut writer = FrameWriter::default();
    writer.queue_frame(&header, packets);
    writer.write_frames(socket).unwrap();
}

/// Ends a grant, with a message of each of `values` to each recipient.
fn send_report(socket: &UnixStream, next_time: Nanos, values: &[u8]) {
    let create_packets = |&value| {
        let body = Arc::new(Body::new(Vec::new(), vec![value].into(), Sharing::Broadcast));
        [1, 2].map(|to| Packet {
            route: Route { from: NodeId(0), to: NodeId(to), arrival: ProtocolTime::from_nanos(ARRIVAL), order: 0 },
            body: body.clone(),
        })
    };
    let report = NodeReport { next_time: ProtocolTime::from_nanos(next_time), ..Default::default() };
    send_frame(socket, FromNode::Report(report), &Vec::from_iter(values.iter().flat_map(create_packets)));
}

/// Returns the values that the node has received by the end of its input.
fn run_recipient(socket: UnixStream) -> Vec<u8> {
    let (mut reader, mut values) = (FrameReader::default(), Vec::new());
    while let Ok((ToNode::Grant(_), packets)) = reader.read_frame(&socket) {
        values.extend(packets.iter().map(|packet| packet.body.data[0]));
        send_report(&socket, Nanos::MAX, &[]);
    }
    values
}

#[test]
fn replay_gets_the_messages_of_the_checkpoint_and_none_that_the_old_generation_sent_later() {
    let (network, tables) = (Arc::<Network>::default(), [0, 1].map(|_| Arc::new(ClockTable::create().unwrap())));
    let start_switch = |host_index: usize| {
        let (window, table) = (Arc::new(Window::new(vec![LOOKAHEAD; 3])), tables[host_index].clone());
        table.set_checker_limit(ProtocolTime::from_nanos(END_TIME));
        table.set_durable_bound(ProtocolTime::from_nanos(END_TIME));
        let settings = SwitchSettings {
            window,
            slot_duration: END_TIME,
            is_paced: false,
            core_count: 2,
            mapping_capacity: 0,
            host_index,
            table,
            on_barrier: Box::new(|| {}),
        };
        Switch::start(settings, Some(Box::new(Link(host_index, network.clone())))).unwrap()
    };
    let switches = network.switches.get_or_init(|| [0, 1].map(start_switch));
    let nodes = [0, 1, 2].map(|index| (NodeId(index as u32), &switches[NODE_HOSTS[index]]));
    let begin_generation = |number| {
        nodes.iter().for_each(|&(id, switch)| switch.update_scheduler(|it| (it.hold_node(id), it.attach_node(id)).1));
        for switch in switches {
            switch.begin_generation(Generation {
                number,
                members: [(0, 1), (1, 1)].into(),
                node_hosts: NODE_HOSTS.into(),
            });
        }
    };
    let set_barrier = |time| tables.iter().for_each(|table| table.set_barrier(time));
    let wait_for_barrier = || wait_until(|| tables.iter().all(|table| table.get_watermark() == table.get_barrier()));
    let [sender, recipients @ ..] = nodes.map(|(id, switch)| switch.connect_node(id).unwrap());
    let recipients = recipients.map(|socket| thread::spawn(|| run_recipient(socket)));
    let mut reader = FrameReader::<ToNode>::default();
    let mut read_header = || reader.read_frame(&sender).unwrap().0;

    set_barrier(ProtocolTime::from_nanos(CHECKPOINT_TIME));
    begin_generation(1);
    read_header();
    assert!(switches[0].list_packets_in_flight(NodeId(1), ProtocolTime::from_nanos(CHECKPOINT_TIME)).is_none());
    send_report(&sender, CHECKPOINT_TIME, &[1]);
    wait_for_barrier();
    let saved_packets = nodes.map(|(id, switch)| {
        (switch, switch.list_packets_in_flight(id, ProtocolTime::from_nanos(CHECKPOINT_TIME)).unwrap())
    });

    set_barrier(ProtocolTime::from_nanos(END_TIME));
    read_header();
    send_report(&sender, CHECKPOINT_TIME + 1, &[2]);
    read_header();
    wait_until(|| switches[1].read_scheduler(|scheduler| scheduler.iter_messages(NodeId(2)).count() == 2));
    for switch in switches {
        switch.end_generation();
        switch.rewind_clock(ProtocolTime::from_nanos(CHECKPOINT_TIME), ProtocolTime::from_nanos(END_TIME));
    }
    // Clients would see the time decrease between a host that has begun the replay and one that has not.
    assert!(tables.iter().all(|table| table.get_time() == ProtocolTime::from_nanos(END_TIME - 1)
        && table.get_reached_time() < ProtocolTime::from_nanos(ARRIVAL)));
    let old_frames = network.frames.lock().clone();
    saved_packets.into_iter().for_each(|(switch, packets)| switch.restore_packets(packets));
    let response = switches[0].send_request(NodeId(0), Vec::new());
    begin_generation(2);
    assert!(matches!(read_header(), ToNode::Request));
    assert!(matches!(
        read_header(),
        ToNode::Grant(Grant { start_time, .. }) if start_time.as_nanos() == CHECKPOINT_TIME
    ));
    old_frames.into_iter().for_each(|frame| switches[1].handle_frame(0, frame));
    // This report answers the last grant of generation 1.
    send_report(&sender, Nanos::MAX, &[3]);
    send_frame(&sender, FromNode::Response, &Packet::wrap_values(vec!["loaded".into()]));
    send_report(&sender, Nanos::MAX, &[4]);
    assert_eq!(response.recv().unwrap(), ["loaded"]);
    wait_for_barrier();

    nodes.iter().for_each(|&(id, switch)| switch.request_exit(id));
    assert_eq!(recipients.map(|thread| thread.join().unwrap()), [[1, 4]; 2]);
}
