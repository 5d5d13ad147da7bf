#[path = "../tests/harness/mod.rs"]
mod harness;
use harness::*;
use slotsim_link::*;
use slotsim_types::*;
fn ev(n: &str, d: u32) -> u32 {
    std::env::var(n).ok().map_or(d, |s| s.parse().unwrap())
}
fn net(kind: u32, t: TransportModel, seed: u64) -> Simulation {
    let mut c = Config { seed, transport: t, ..Config::new_uniform(999, 1) };
    c.timing.slot_duration *= 50;
    c.timing.observation_deadline *= 50;
    c.timing.relay_timeout *= 10;
    c.max_payload_bytes = 16_000_000;
    c.gossip.mode = GossipMode::Whole;
    c.gossip.heartbeat = 700 * MILLISECOND;
    c.gossip.forward_timeout = SECOND;
    let class = |w, u: u64, d: u64| LinkClass {
        name: "".into(),
        weight: w,
        uplink_bits_per_second: u * 1_000_000,
        downlink_bits_per_second: d * 1_000_000,
        access_latency: 0,
    };
    let reg = |w| Region { name: "".into(), weight: w };
    let p = match kind {
        0 => {
            c.gossip.stripe_count = 100;
            Profile {
                regions: vec![reg(1)],
                round_trip_times: vec![vec![100 * MILLISECOND]],
                classes: vec![class(1, 50, 100), class(0, 1000, 1000)],
            }
        }
        1 => {
            c.gossip.stripe_count = 200;
            c.gossip.mesh_degree = 6;
            c.gossip.mesh_degree_low = ev("WLOW", 4);
            c.gossip.peer_count = ev("WPEERS", 50);
            c.gossip.heartbeat = SECOND;
            Profile {
                regions: vec![reg(1)],
                round_trip_times: vec![vec![200 * MILLISECOND]],
                classes: vec![class(1, 38, 83)],
            }
        }
        _ => {
            c.gossip.stripe_count = 130;
            c.gossip.peer_count = ev("PPEERS", 35);
            let m: [[i64; 8]; 8] = [
                [2, 110, 165, 110, 150, 190, 220, 180],
                [110, 4, 125, 100, 140, 175, 175, 110],
                [165, 125, 2, 110, 70, 140, 95, 60],
                [110, 100, 110, 2, 60, 100, 160, 150],
                [150, 140, 70, 60, 2, 100, 130, 110],
                [190, 175, 140, 100, 100, 7, 195, 145],
                [220, 175, 95, 160, 130, 190, 7, 110],
                [180, 110, 60, 150, 110, 145, 110, 5],
            ];
            Profile {
                regions: [290, 1059, 5599, 1240, 2894, 36, 47, 161].map(reg).into(),
                round_trip_times: m.map(|r| r.map(|x| 2 * x * MILLISECOND).into()).into(),
                classes: vec![class(80, 50, 50), class(20, 1024, 1024)],
            }
        }
    };
    let o = TopologyOptions {
        seed,
        time_scale: 1.0,
        pair_spread: 0.0,
        jitter: 0.0,
        max_queue_delay: 60 * SECOND,
        has_priority_queues: ev("PRIO", 0) == 1,
        transport: t,
        packet_loss: ev("PPM", 0) as f64 / 1e6,
    };
    let topo = Topology::new(&p, &p.assign_nodes(seed, 999, 1), o);
    let mut s = Simulation::new(c, topo);
    s.has_block_delay = false;
    s
}
fn m(kind: u32, t: TransportModel, size: u32) -> [f64; 6] {
    let mut p = SlotReport { payload_bytes: size, ..Default::default() };
    for seed in 1..=if size > 200_000 { if kind == 0 { 4 } else { 2 } } else { 6 } {
        let mut s = net(kind, t, seed);
        let w = t == TransportModel::TcpWarm;
        for i in 0..if w { 5 } else { 1 } {
            let r = s.run_slot(size);
            if !w || i >= 3 {
                p.completion_times.extend(r.completion_times);
                p.sent_chunk_bytes += r.sent_chunk_bytes;
            }
        }
    }
    p.completion_times.sort();
    [
        p.get_percentile_ms(10),
        p.get_percentile_ms(50),
        p.get_percentile_ms(90),
        p.get_copies_per_node(),
        p.completion_times.iter().sum::<i64>() as f64 / 1e6 / p.completion_times.len() as f64,
        p.get_percentile_ms(95),
    ]
}
fn main() {
    use TransportModel::*;
    if ev("DBG", 0) == 1 {
        for t in [Tcp, TcpWarm] {
            for seed in 1..3 {
                let mut s = net(0, t, seed);
                let mut r = s.run_slot(2_000_000);
                if t == TcpWarm {
                    s.run_slot(2_000_000);
                    r = s.run_slot(2_000_000);
                }
                println!(
                    "{:?}",
                    r.completion_times.iter().take(200).step_by(4).map(|t| t / 1_000_000).collect::<Vec<_>>()
                );
                let r = s.run_slot(1000);
                let mut h = [0; 14];
                for n in 0..999 {
                    h[(r.bulk_pairs.iter().filter(|p| p.0.0 == n).count() + 1).min(13)] += 1;
                }
                println!("{h:?}");
            }
        }
        return;
    }
    let d = |a: f64, b: f64| format!("{:+3.0}", (a / b - 1.0) * 100.0);
    let mut o = String::new();
    if ev("PP", 0) == 0 {
        for (n, t, s, r) in [
            ("2Mw", TcpWarm, 2_000_000, [3188., 4885., 5861., 4.6]),
            ("128w", TcpWarm, 131072, [251., 376., 455., 6.1]),
            ("2Mc", Tcp, 2_000_000, [3668., 5762., 6883., 4.66]),
            ("128c", Tcp, 131072, [905., 1120., 1369., 4.71]),
        ] {
            let f = m(0, t, s);
            o += &format!("{n} {} | ", (0..4).map(|i| d(f[i], r[i])).collect::<Vec<_>>().join(" "));
        }
        let f = m(1, TcpWarm, 10_000);
        o += &format!("W10 {} {} ", d(f[4], 320.), d(f[5], 429.));
        let f = m(1, TcpWarm, 500_000);
        o += &format!("W500 {} |", d(f[4], 1590.));
    }
    for t in [TcpWarm, Tcp] {
        for (k, r) in [(128, 4.515), (512, 5.122), (1024, 5.832), (2048, 8.909), (4096, 11.022)] {
            let f = m(2, t, k * 1024);
            o += &format!(" {}", d(f[3] - 1.0, r));
            if k == 2048 {
                o += &format!(" ({:.0} {:.0} {:.0})", f[0], f[1], f[2]);
            }
        }
        o += " |";
    }
    println!("{o}");
}
