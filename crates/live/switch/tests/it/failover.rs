//! A switch whose node sends a message between two generations.

use bytes::Bytes;
use slotsim_clock::{ClockTable, Window};
use slotsim_switch::*;
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::{thread, time::Duration};

const ARRIVAL: Nanos = 100;
const END_TIME: Nanos = 1000;
const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];

struct LostHost;

impl RemoteHosts for LostHost {
    fn send_frame(&self, _host_index: usize, _parts: Vec<Bytes>) {}
}

fn send_report(socket: &UnixStream, packets: &[Packet]) {
    let mut writer = FrameWriter::default();
    writer.queue_frame(&FromNode::Report(NodeReport { next_time: ProtocolTime::MAX, ..Default::default() }), packets);
    writer.write_frames(socket).unwrap();
}

#[test]
fn message_that_is_sent_between_two_generations_reaches_a_node_that_moves_to_the_same_host() {
    let (table, (barrier_sender, barriers)) = (Arc::new(ClockTable::create().unwrap()), mpsc::channel());
    table.set_checker_limit(ProtocolTime::from_nanos(END_TIME));
    table.set_durable_bound(ProtocolTime::from_nanos(END_TIME));
    table.set_barrier(ProtocolTime::from_nanos(END_TIME));
    let settings = SwitchSettings {
        window: Arc::new(Window::new(vec![ARRIVAL / 2; 2])),
        slot_duration: END_TIME,
        is_paced: false,
        core_count: 1,
        mapping_capacity: 0,
        host_index: 0,
        table,
        on_barrier: Box::new(move || _ = barrier_sender.send(())),
    };
    let switch = Switch::start(settings, Some(Box::new(LostHost))).unwrap();
    let [sender_socket, recipient_socket] = NODES.map(|node| switch.connect_node(node).unwrap());
    let attach_node = |node| switch.update_scheduler(|it| (it.hold_node(node), it.attach_node(node)));
    attach_node(NODES[0]);
    switch.begin_generation(Generation { number: 1, members: [(0, 1), (1, 1)].into(), node_hosts: [0, 1].into() });
    switch.update_scheduler(|scheduler| scheduler.wake_node(NODES[0]));
    assert!(matches!(FrameReader::default().read_frame(&sender_socket), Ok((ToNode::Grant(_), _))));

    switch.end_generation();
    let route = Route { from: NODES[0], to: NODES[1], arrival: ProtocolTime::from_nanos(ARRIVAL), order: 0 };
    send_report(&sender_socket, &[Packet { route, body: Arc::new(Body::new(vec![0], Bytes::new(), Sharing::None)) }]);
    while switch.list_reports()[0].is_none() {
        thread::sleep(Duration::from_millis(1));
    }
    attach_node(NODES[1]);
    let recipient = thread::spawn(move || {
        let (mut reader, mut routes) = (FrameReader::default(), Vec::new());
        while let Ok((ToNode::Grant(_), packets)) = reader.read_frame(&recipient_socket) {
            routes.extend(packets.iter().map(|packet| packet.route));
            send_report(&recipient_socket, &[]);
        }
        routes
    });
    switch.begin_generation(Generation { number: 2, members: [(0, 1)].into(), node_hosts: [0, 0].into() });
    barriers.recv_timeout(Duration::from_secs(120)).unwrap();
    switch.request_exit(NODES[1]);
    assert_eq!(recipient.join().unwrap(), [route]);
}
