use std::net::TcpListener;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use slotsim_channel::{Client, Mesh, Peer, ServiceKey, serve_requests};

use crate::proxy::Proxy;

const TIMEOUT: Duration = Duration::from_secs(20);

struct Host {
    mesh: Arc<Mesh>,
    /// Addresses the host through `proxy`.
    peer: Option<Peer>,
    proxy: Proxy,
    frames: mpsc::Receiver<(usize, Bytes)>,
}

impl Host {
    fn start(key: ServiceKey, index: usize, process_id: u64) -> Host {
        let (sender, frames) = mpsc::channel();
        let mesh = Mesh::start(key, index, process_id, move |index, frame| drop(sender.send((index, frame)))).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Proxy::start(listener.local_addr().unwrap());
        serve_requests(listener, key, Some(mesh.clone()), |value: u8| Ok(vec![value]));
        Host { mesh, peer: Some(Peer { address: proxy.address, process_id }), proxy, frames }
    }

    fn send_frames(&self, peer_index: usize, frame_numbers: Range<usize>) {
        frame_numbers.for_each(|number| self.mesh.send_frame(peer_index, build_parts(number)));
    }

    fn expect_frames(&self, peer_index: usize, frame_numbers: Range<usize>) {
        for number in frame_numbers {
            let expected = (peer_index, build_parts(number).concat().into());
            assert!(self.frames.recv_timeout(TIMEOUT).unwrap() == expected, "expected frame {number}");
        }
    }

    fn expect_refused_connections(&self) {
        let initial_count = self.proxy.state.lock().connection_count;
        wait_until(|| self.proxy.state.lock().connection_count >= initial_count + 3);
        assert!(self.frames.try_recv().is_err());
    }
}

fn build_parts(frame_number: usize) -> Vec<Bytes> {
    vec![frame_number.to_string().into(), vec![frame_number as u8; frame_number * 7919 % 3000].into()]
}

fn wait_until(is_satisfied: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "the condition is still false after {TIMEOUT:?}");
        sleep(Duration::from_millis(10));
    }
}

/// A host dials the higher indexes and refuses unlisted dialers, so the highest index lists its peers first.
fn connect_hosts(hosts: &[&Host]) {
    for (index, host) in hosts.iter().enumerate().rev() {
        let mut peers: Vec<_> = hosts.iter().map(|host| host.peer).collect();
        peers[index] = None;
        host.mesh.set_peers(&peers);
    }
}

fn exchange_frames(dialer: &Host, acceptor: &Host, frame_numbers: Range<usize>) {
    dialer.send_frames(1, frame_numbers.clone());
    acceptor.send_frames(0, frame_numbers.clone());
    dialer.expect_frames(1, frame_numbers.clone());
    acceptor.expect_frames(0, frame_numbers);
}

fn start_pair() -> (ServiceKey, Host, Host) {
    let key = ServiceKey::generate().unwrap();
    (key, Host::start(key, 0, 10), Host::start(key, 1, 11))
}

/// Returns two hosts that have exchanged frames 0 to 9.
fn start_connected_pair() -> (ServiceKey, Host, Host) {
    let (key, dialer, acceptor) = start_pair();
    connect_hosts(&[&dialer, &acceptor]);
    exchange_frames(&dialer, &acceptor, 0..10);
    (key, dialer, acceptor)
}

#[test]
fn connects_every_pair_once_on_the_request_port() {
    let key = ServiceKey::generate().unwrap();
    let hosts: Vec<_> = (0..6).map(|index| Host::start(key, index, 7)).collect();
    for (index, host) in hosts.iter().enumerate() {
        connect_hosts(&hosts.iter().collect::<Vec<_>>());
        for peer_index in (0..hosts.len()).filter(|peer_index| *peer_index != index) {
            host.send_frames(peer_index, 0..50);
            hosts[peer_index].expect_frames(index, 0..50);
        }
        assert_eq!(host.proxy.state.lock().connection_count, index);
        assert_eq!(Client::new(host.proxy.address, key).send_request::<u8>(&5u8).unwrap(), 5);
    }
}

#[test]
fn delivers_empty_and_large_frames_and_frees_them() {
    let (_, dialer, acceptor) = start_connected_pair();
    let frame: Bytes = (0..20_000_000u32).map(|index| (index % 251) as u8).collect();
    dialer.mesh.send_frame(1, Vec::new());
    dialer.mesh.send_frame(1, vec![frame.slice(..5), Bytes::new(), frame.slice(5..)]);
    assert!(acceptor.frames.recv_timeout(TIMEOUT).unwrap().1.is_empty());
    assert!(acceptor.frames.recv_timeout(TIMEOUT).unwrap().1 == frame);
    wait_until(|| frame.is_unique());
    for byte_count in [dialer.mesh.get_traffic().sent_byte_count, acceptor.mesh.get_traffic().received_byte_count] {
        assert!((20_000_000..20_100_000).contains(&byte_count), "{byte_count}");
    }
}

#[test]
fn delivers_exactly_once_across_closed_connections() {
    let (_, dialer, acceptor) = start_pair();
    acceptor.proxy.state.lock().max_connection_bytes = Some(300_007);
    connect_hosts(&[&dialer, &acceptor]);
    exchange_frames(&dialer, &acceptor, 0..3000);
    exchange_frames(&dialer, &acceptor, 3000..3001);
    assert!(acceptor.proxy.state.lock().connection_count >= 15);
}

fn check_recovery_from_partition(is_partitioned: [bool; 2]) {
    let (_, dialer, acceptor) = start_connected_pair();
    acceptor.proxy.state.lock().is_partitioned = is_partitioned;
    dialer.send_frames(1, 10..100);
    acceptor.send_frames(0, 10..100);
    wait_until(|| dialer.mesh.list_silent_peers() == [1] && acceptor.mesh.list_silent_peers() == [0]);
    acceptor.proxy.state.lock().is_partitioned = [false; 2];
    dialer.expect_frames(1, 10..100);
    acceptor.expect_frames(0, 10..100);
    exchange_frames(&dialer, &acceptor, 100..110);
    assert!(dialer.mesh.list_silent_peers().is_empty() && acceptor.mesh.list_silent_peers().is_empty());
}

#[test]
fn recovers_from_partition() {
    check_recovery_from_partition([true, true]);
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn recovers_from_partition_towards_acceptor() {
    check_recovery_from_partition([true, false]);
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn recovers_from_partition_towards_dialer() {
    check_recovery_from_partition([false, true]);
}

#[test]
fn keeps_listing_peer_whose_large_packets_are_lost() {
    check_loss_of_large_packets(Some(vec![vec![0; 2000].into()]));
}

/// The header and the first part fill a packet of their own.
#[test]
#[ignore = "waits for timeouts in real time"]
fn keeps_listing_peer_of_whose_frame_only_the_start_arrives() {
    check_loss_of_large_packets(Some(vec![vec![0; 10].into(), vec![0; 1 << 20].into()]));
}

/// The host that receives no large packet is the one with a broken link to every peer, also to those that send no frame.
#[test]
#[ignore = "waits for timeouts in real time"]
fn keeps_listing_idle_peer_whose_large_packets_would_be_lost() {
    check_loss_of_large_packets(None);
}

/// A failover needs a peer to be listed for the whole timeout.
fn check_loss_of_large_packets(frame: Option<Vec<Bytes>>) {
    let (_, dialer, acceptor) = start_connected_pair();
    let get_connection_count = || acceptor.proxy.state.lock().connection_count;
    let initial_count = get_connection_count();
    acceptor.proxy.state.lock().max_packet_bytes = Some(1000);
    frame.into_iter().for_each(|parts| dialer.mesh.send_frame(1, parts));
    wait_until(|| get_connection_count() > initial_count);
    // Each new connection delivers its first heartbeat, and loses the frame.
    for _ in 0..3 {
        let byte_count = acceptor.mesh.get_traffic().received_byte_count;
        wait_until(|| acceptor.mesh.get_traffic().received_byte_count > byte_count);
        assert!(acceptor.frames.try_recv().is_err(), "the proxy has forwarded the frame");
        let is_listed = acceptor.mesh.list_silent_peers() == [0] || dialer.mesh.list_silent_peers() == [1];
        assert!(is_listed, "a peer whose frames never arrive is not listed");
    }
    acceptor.proxy.state.lock().max_packet_bytes = None;
    wait_until(|| acceptor.mesh.list_silent_peers().is_empty() && dialer.mesh.list_silent_peers().is_empty());
}

#[test]
fn keeps_idle_connection_open() {
    let (_, dialer, acceptor) = start_connected_pair();
    sleep(Duration::from_secs(4));
    assert!(dialer.mesh.list_silent_peers().is_empty() && acceptor.mesh.list_silent_peers().is_empty());
    assert_eq!(acceptor.proxy.state.lock().connection_count, 1);
}

#[test]
fn refuses_wrong_key() {
    let [dialer, acceptor] = [0, 1].map(|index| Host::start(ServiceKey::generate().unwrap(), index, 7));
    connect_hosts(&[&dialer, &acceptor]);
    dialer.send_frames(1, 0..1);
    acceptor.send_frames(0, 0..1);
    acceptor.expect_refused_connections();
    assert!(dialer.frames.try_recv().is_err());
}

#[test]
fn refuses_new_dialer_until_it_is_listed() {
    let (key, old_dialer, acceptor) = start_connected_pair();
    let dialer = Host::start(key, 0, 20);
    dialer.mesh.set_peers(&[None, acceptor.peer]);
    dialer.send_frames(1, 20..30);
    acceptor.expect_refused_connections();

    connect_hosts(&[&dialer, &acceptor]);
    old_dialer.send_frames(1, 10..20);
    acceptor.expect_frames(0, 20..30);
    acceptor.expect_refused_connections();
    exchange_frames(&dialer, &acceptor, 30..40);
}

#[test]
fn drops_frames_for_replaced_acceptor() {
    let (_, dialer, acceptor) = start_pair();
    acceptor.mesh.set_peers(&[dialer.peer, None]);
    dialer.mesh.set_peers(&[None, Some(Peer { address: acceptor.proxy.address, process_id: 1 })]);
    dialer.send_frames(1, 0..10);
    acceptor.expect_refused_connections();
    connect_hosts(&[&dialer, &acceptor]);
    exchange_frames(&dialer, &acceptor, 10..20);
}

#[test]
fn continues_session_of_process_that_is_listed_again() {
    let (_, dialer, acceptor) = start_connected_pair();
    acceptor.mesh.set_peers(&[None, None]);
    dialer.send_frames(1, 10..20);
    acceptor.send_frames(0, 10..20);
    acceptor.expect_refused_connections();
    connect_hosts(&[&dialer, &acceptor]);
    acceptor.expect_frames(0, 10..20);
    exchange_frames(&dialer, &acceptor, 20..30);
}
