//! Three switches in one process, whose nodes are threads that forward data.

use bytes::Bytes;
use slotsim_clock::{ClockTable, Window};
use slotsim_switch::*;
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::{thread, time::Duration};

const HOST_COUNT: usize = 3;
const NODE_COUNT: u32 = 12;
const DATA_BYTES: usize = 3 << 20;
const LATENCY: Nanos = 100;
const END_TIME: Nanos = 1000;
const ALTERING_NODE: NodeId = NodeId(7);

#[derive(Default)]
struct Network {
    switches: OnceLock<Vec<Arc<Switch>>>,
    received_bytes: [AtomicUsize; HOST_COUNT],
    sync_counts: [AtomicUsize; HOST_COUNT],
    /// Set once the first frame with data is queued at the host.
    first_deliveries: [OnceLock<()>; HOST_COUNT],
}

struct Link(usize, Arc<Network>);

impl RemoteHosts for Link {
    fn sync_flushes(&self) {
        self.1.sync_counts[self.0].fetch_add(1, Ordering::SeqCst);
    }

    fn send_frame(&self, host_index: usize, parts: Vec<Bytes>) {
        let frame = parts.concat();
        self.1.received_bytes[host_index].fetch_add(frame.len(), Ordering::SeqCst);
        let has_data = frame.len() >= DATA_BYTES;
        // The other hosts also relay data of host 0, which is durable there.
        assert!(!has_data || self.1.sync_counts[0].load(Ordering::SeqCst) > 0, "data left before a sync");
        self.1.switches.wait()[host_index].handle_frame(self.0, frame.into());
        if has_data {
            self.1.first_deliveries[host_index].get_or_init(|| ());
        }
    }
}

/// Node 0 sends its data to all, and each node forwards its first copy to all. Returns each sender with the byte that
/// its data repeats, and the arrival.
fn run_node(id: NodeId, socket: UnixStream, sharing: Sharing, network: &Network) -> Vec<(u32, u8, Nanos)> {
    let (mut reader, mut writer, mut received) = (FrameReader::default(), FrameWriter::default(), Vec::new());
    let mut has_sent = false;
    while let Ok((ToNode::Grant(grant), packets)) = reader.read_frame(&socket) {
        for Packet { route, body } in packets {
            assert!(route.to == id && route.arrival <= grant.horizon && body.data == vec![body.data[0]; DATA_BYTES]);
            received.push((route.from.0, body.data[0], route.arrival.as_nanos()));
        }
        let mut packets = Vec::new();
        if (id.0 == 0 || !received.is_empty()) && !std::mem::replace(&mut has_sent, true) {
            // A forward that overtakes the original makes its recipient's host request a second copy.
            if !id.as_usize().is_multiple_of(HOST_COUNT) {
                network.first_deliveries[1..].iter().for_each(|delivery| *delivery.wait());
            }
            let body = Arc::new(Body::new(vec![0], vec![u8::from(id == ALTERING_NODE); DATA_BYTES].into(), sharing));
            let arrival = received.first().map_or(0, |&(.., time)| time) + LATENCY;
            let create_packet = |to| Packet {
                route: Route { from: id, to, arrival: ProtocolTime::from_nanos(arrival), order: 0 },
                body: body.clone(),
            };
            packets.extend((0..NODE_COUNT).map(NodeId).filter(|&to| to != id).map(create_packet));
        }
        writer.queue_frame(
            &FromNode::Report(NodeReport { next_time: ProtocolTime::MAX, ..Default::default() }),
            &packets,
        );
        writer.write_frames(&socket).unwrap();
    }
    received.sort();
    received
}

#[test]
fn every_copy_arrives_as_it_was_sent_and_equal_data_enters_a_host_once() {
    [Sharing::OnDemand, Sharing::Broadcast].into_iter().for_each(assert_copies_arrive);
}

fn assert_copies_arrive(sharing: Sharing) {
    let (network, (barrier_sender, barriers)) = (Arc::<Network>::default(), mpsc::channel());
    let start_switch = |host_index| {
        let (table, sender) = (Arc::new(ClockTable::create().unwrap()), barrier_sender.clone());
        table.set_checker_limit(ProtocolTime::from_nanos(END_TIME));
        table.set_durable_bound(ProtocolTime::from_nanos(END_TIME));
        table.set_barrier(ProtocolTime::from_nanos(END_TIME));
        let window = Arc::new(Window::new(vec![LATENCY / 2; NODE_COUNT as usize]));
        let on_barrier = Box::new(move || sender.send(()).unwrap());
        let settings = SwitchSettings {
            window,
            slot_duration: END_TIME,
            is_paced: false,
            core_count: 1,
            mapping_capacity: 0,
            host_index,
            table,
            on_barrier,
        };
        Switch::start(settings, Some(Box::new(Link(host_index, network.clone())))).unwrap()
    };
    let switches = network.switches.get_or_init(|| (0..HOST_COUNT).map(start_switch).collect());
    let node_hosts: Arc<[usize]> = (0..HOST_COUNT).cycle().take(NODE_COUNT as usize).collect();
    let start_node = |id: NodeId| {
        let switch = &switches[node_hosts[id.as_usize()]];
        let socket = switch.connect_node(id).unwrap();
        switch.update_scheduler(|scheduler| (scheduler.hold_node(id), scheduler.attach_node(id)));
        let network = network.clone();
        (id, switch, thread::spawn(move || run_node(id, socket, sharing, &network)))
    };
    let nodes: Vec<_> = (0..NODE_COUNT).map(NodeId).map(start_node).collect();
    for switch in switches {
        let members = (0..HOST_COUNT).map(|index| (index, 1)).collect();
        switch.begin_generation(Generation { number: 1, members, node_hosts: node_hosts.clone() });
    }
    (0..HOST_COUNT).for_each(|_| barriers.recv_timeout(Duration::from_secs(120)).unwrap());

    for (id, switch, thread) in nodes {
        switch.request_exit(id);
        let describe_copy =
            |from| (from, u8::from(from == ALTERING_NODE.0), if from == 0 { LATENCY } else { 2 * LATENCY });
        let expected: Vec<_> = (0..NODE_COUNT).filter(|&from| from != id.0).map(describe_copy).collect();
        assert_eq!(thread.join().unwrap(), expected);
    }
    // Host 0 has the original, and host 1 the altered data.
    assert_eq!(network.received_bytes.each_ref().map(|bytes| bytes.load(Ordering::SeqCst) / DATA_BYTES), [1, 1, 2]);
}
