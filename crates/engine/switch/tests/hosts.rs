//! Several switches in one process, whose nodes are threads that forward data.

use bytes::Bytes;
use slotsim_clock::{ClockTable, Impact, NodeTimes, Window};
use slotsim_switch::*;
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::{thread, time::Duration};

const NODE_COUNT: u32 = 12;
const DATA_BYTES: usize = 3 << 20;
const LATENCY: Nanos = 100;
const END_TIME: ProtocolTime = ProtocolTime::from_nanos(1000);
const ALTERING_NODE: NodeId = NodeId(7);

struct Network {
    switches: OnceLock<Vec<Arc<Switch>>>,
    received_bytes: Vec<AtomicUsize>,
    /// This host loses the first frame with data that it sends to the second one, and all of its later frames.
    failing_route: Option<(usize, usize)>,
    failure: OnceLock<()>,
}

struct Link(usize, Arc<Network>);

impl RemoteHosts for Link {
    fn send_frame(&self, host_index: usize, parts: Vec<Bytes>) {
        let (Link(sender, network), frame) = (self, parts.concat());
        if network.failing_route == Some((*sender, host_index)) && frame.len() >= DATA_BYTES {
            network.failure.get_or_init(|| ());
        }
        if network.failure.get().and(network.failing_route).is_none_or(|(failed_host, _)| failed_host != *sender) {
            network.received_bytes[host_index].fetch_add(frame.len(), Ordering::SeqCst);
            network.switches.wait()[host_index].handle_frame(*sender, frame.into());
        }
    }
}

/// Node 0 sends its data to all, and each node forwards its first copy to all. Returns each sender with the byte that
/// its data repeats, and the arrival.
fn run_node(id: NodeId, socket: UnixStream, sharing: Sharing) -> Vec<(u32, u8, ProtocolTime)> {
    let (mut reader, mut writer, mut received) = (FrameReader::default(), FrameWriter::default(), Vec::new());
    let mut has_sent = false;
    while let Ok((ToNode::Grant(grant), packets)) = reader.read_frame(&socket) {
        for Packet { route, body } in packets {
            assert!(route.to == id && route.arrival <= grant.horizon && body.data == vec![body.data[0]; DATA_BYTES]);
            received.push((route.from.0, body.data[0], route.arrival));
        }
        let mut packets = Vec::new();
        if (id.0 == 0 || !received.is_empty()) && !std::mem::replace(&mut has_sent, true) {
            let body = Arc::new(Body::new(vec![0], vec![u8::from(id == ALTERING_NODE); DATA_BYTES].into(), sharing));
            let arrival = received.first().map_or(ProtocolTime::ZERO, |&(.., time)| time) + LATENCY;
            let create_packet = |to| Packet {
                route: Route { from: id, to, arrival, host_delay: 0, impact: Impact::High, class: Default::default() },
                body: body.clone(),
            };
            packets.extend((0..NODE_COUNT).map(NodeId).filter(|&to| to != id).map(create_packet));
        }
        let times = NodeTimes::NONE;
        writer.queue_frame(&FromNode::Report(NodeReport { times, is_caught_up: true, is_ready: true }), &packets);
        writer.write_frames(&socket).unwrap();
    }
    received.sort();
    received
}

#[test]
fn every_copy_arrives_as_it_was_sent_and_equal_data_enters_a_host_once() {
    for sharing in [Sharing::OnDemand, Sharing::Broadcast] {
        // Host 0 has the original, and host 1 the altered data.
        assert_eq!(assert_copies_arrive(sharing, 0..3, None), [1, 1, 2]);
    }
}

#[test]
fn every_copy_arrives_once_although_a_router_fails() {
    // Host 1 has no node. It routes for host 5, which has node 0, and reaches the group of host 0 before it fails.
    assert_copies_arrive(Sharing::OnDemand, 5..17, Some((1, 2)));
}

/// Runs the nodes on `node_host_range`, and also the hosts below that. Returns the copies of the data that entered each host.
fn assert_copies_arrive(
    sharing: Sharing,
    node_host_range: Range<usize>,
    failing_route: Option<(usize, usize)>,
) -> Vec<usize> {
    let (host_count, (barrier_sender, barriers)) = (node_host_range.end, mpsc::channel());
    let ((switches, failure), received_bytes) = (Default::default(), (0..host_count).map(|_| 0.into()).collect());
    let network = Arc::new(Network { switches, received_bytes, failing_route, failure });
    let start_switch = |host_index| {
        let (table, sender) = (Arc::new(ClockTable::create().unwrap()), barrier_sender.clone());
        table.set_checker_limit(END_TIME);
        table.set_durable_bound(END_TIME);
        table.set_barrier(END_TIME);
        let window = Arc::new(Window::new(10, vec![LATENCY / 2; NODE_COUNT as usize]));
        let on_barrier = Box::new(move || sender.send(()).unwrap());
        let settings = SwitchSettings {
            window,
            slot_duration: END_TIME.as_nanos(),
            is_paced: false,
            core_count: 1,
            host_index,
            table,
            on_barrier,
        };
        Switch::start(settings, Some(Box::new(Link(host_index, network.clone())))).unwrap()
    };
    let switches = network.switches.get_or_init(|| (0..host_count).map(start_switch).collect());
    let node_hosts: Arc<[usize]> = node_host_range.cycle().take(NODE_COUNT as usize).collect();
    let start_node = |id: NodeId| {
        let switch = &switches[node_hosts[id.as_usize()]];
        let socket = switch.connect_node(id).unwrap();
        switch.update_scheduler(|scheduler| (scheduler.hold_node(id), scheduler.attach_node(id)));
        (id, switch, thread::spawn(move || run_node(id, socket, sharing)))
    };
    let nodes: Vec<_> = (0..NODE_COUNT).map(NodeId).map(start_node).collect();
    let mut members: BTreeMap<_, _> = (0..host_count).map(|index| (index, 1)).collect();
    let begin_epoch = |number, members: &BTreeMap<usize, u64>| {
        members.keys().for_each(|&index| _ = switches[index].end_epoch());
        for &index in members.keys() {
            switches[index].begin_epoch(Epoch { number, members: members.clone(), node_hosts: node_hosts.clone() });
        }
    };
    begin_epoch(1, &members);
    if let Some((failed_host, _)) = failing_route {
        network.failure.wait();
        members.remove(&failed_host);
        begin_epoch(2, &members);
    }
    members.keys().for_each(|_| barriers.recv_timeout(Duration::from_secs(120)).unwrap());

    for (id, switch, thread) in nodes {
        switch.request_exit(id);
        let describe_copy = |from| {
            (
                from,
                u8::from(from == ALTERING_NODE.0),
                ProtocolTime::ZERO + if from == 0 { LATENCY } else { 2 * LATENCY },
            )
        };
        let expected: Vec<_> = (0..NODE_COUNT).filter(|&from| from != id.0).map(describe_copy).collect();
        assert_eq!(thread.join().unwrap(), expected);
    }
    network.received_bytes.iter().map(|bytes| bytes.load(Ordering::SeqCst) / DATA_BYTES).collect()
}
