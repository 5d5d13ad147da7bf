//! Measures the mesh on loopback: `cargo run --release -p slotsim-channel --example mesh_speed`.

use std::net::TcpListener;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use slotsim_channel::{Mesh, Peer, ServiceKey, serve_requests};

const HOST_COUNT: usize = 100;

static MESHES: OnceLock<Vec<Arc<Mesh>>> = OnceLock::new();

/// Host 0 is connected to every other host, which answers each empty frame with one.
fn main() -> Result<()> {
    let (key, (reply_sender, replies)) = (ServiceKey::generate()?, mpsc::channel());
    let (mut meshes, mut peers) = (Vec::new(), Vec::new());
    for index in 0..HOST_COUNT {
        let (listener, reply_sender) = (TcpListener::bind("127.0.0.1:0")?, reply_sender.clone());
        let mesh = Mesh::start(key, index, 0, move |_, frame| match index {
            0 => drop(reply_sender.send(frame)),
            _ if frame.is_empty() => MESHES.wait()[index].send_frame(0, Vec::new()),
            _ => {}
        })?;
        mesh.set_peers(&peers[..index.min(1)]);
        peers.push(Some(Peer { address: listener.local_addr()?, process_id: 0 }));
        serve_requests(listener, key, Some(mesh.clone()), |()| Ok(Vec::new()));
        meshes.push(mesh);
    }
    let mesh = &MESHES.get_or_init(|| meshes)[0];
    peers[0] = None;
    mesh.set_peers(&peers);
    let measure_round_trip = |peer_count: usize| {
        let started_at = Instant::now();
        (1..=peer_count).for_each(|index| mesh.send_frame(index, Vec::new()));
        replies.iter().take(peer_count).for_each(drop);
        started_at.elapsed()
    };
    for peer_count in [HOST_COUNT - 1, 1] {
        let mut durations: Vec<_> = (0..1000).map(|_| measure_round_trip(peer_count)).collect();
        durations.sort_unstable();
        println!("round trip to {peer_count} peers: p50 {:.0?}, p99 {:.0?}", durations[499], durations[989]);
    }
    for (frame_bytes, frame_count) in [(100, 1_000_000), (64 << 10, 20_000), (1 << 30, 1)] {
        let (frame, started_at) = (Bytes::from(vec![1; frame_bytes]), Instant::now());
        (0..frame_count).for_each(|_| mesh.send_frame(1, vec![frame.clone()]));
        measure_round_trip(1);
        let frame_rate = f64::from(frame_count) / started_at.elapsed().as_secs_f64();
        println!("frames of {frame_bytes} B: {frame_rate:.0}/s, {:.1} Gbit/s", frame_rate * frame_bytes as f64 * 8e-9);
    }
    Ok(())
}
