//! Published runs of real gossipsub under Shadow, and their set-ups. `docs/concepts/calibration.md` gives the sources.

use super::{Simulation, SlotReport, networks::get_plain_options};
use rayon::prelude::*;
use slotsim_link::{LinkClass, Profile, Region, Topology};
use slotsim_types::{Config, GossipMode, GossipsubLibrary, MILLISECOND, Nanos, SECOND, TransportModel};

/// The share by which a figure may differ from the published one.
pub const TOLERANCE: f64 = 0.2;

/// Shadow's TCP adds a segment to its initial ten for every acknowledged packet, however small. Before its first message,
/// libp2p has sent at least five: protocol selection, Noise, yamux selection, the gossipsub stream and the subscription.
const SHADOW_WINDOW_SEGMENT_COUNT: u32 = 15;

/// The messages after which connections count as warm.
const WARM_UP_SLOT_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Network {
    RustLibp2p,
    Waku,
    GoLibp2p,
    Eip8411(GossipMode),
}

#[derive(Clone, Copy, Debug)]
pub enum Metric {
    PercentileMs(usize),
    MeanMs,
    Copies,
    Duplicates,
}

#[derive(Clone, Copy)]
pub struct PublishedRun {
    pub network: Network,
    pub payload_bytes: u32,
    /// The run measured the first message on its connections, which is what every slot has under `tcp`.
    pub is_cold: bool,
    pub figures: &'static [(Metric, f64)],
}

use Metric::{Copies, Duplicates, MeanMs, PercentileMs};
use Network::{GoLibp2p, RustLibp2p, Waku};

/// Waku's times are without the publisher's 150 ms of proof generation.
#[rustfmt::skip]
pub const PUBLISHED_RUNS: [PublishedRun; 12] = [
    PublishedRun::new_warm(RustLibp2p, 2_000_000, &[(PercentileMs(10), 3188.0), (PercentileMs(50), 4885.0), (PercentileMs(90), 5861.0), (PercentileMs(99), 6402.0), (Copies, 4.6)]),
    PublishedRun::new_warm(RustLibp2p, 128 << 10, &[(PercentileMs(10), 251.0), (PercentileMs(50), 376.0), (PercentileMs(90), 455.0), (PercentileMs(99), 516.0), (Copies, 6.1)]),
    PublishedRun::new_cold(RustLibp2p, 2_000_000, &[(PercentileMs(10), 3668.0), (PercentileMs(50), 5762.0), (PercentileMs(90), 6883.0)]),
    PublishedRun::new_cold(RustLibp2p, 128 << 10, &[(PercentileMs(10), 905.0), (PercentileMs(50), 1120.0), (PercentileMs(90), 1369.0)]),
    PublishedRun::new_warm(Waku, 10_000, &[(MeanMs, 358.0), (PercentileMs(95), 477.0)]),
    PublishedRun::new_warm(Waku, 500_000, &[(MeanMs, 1634.0)]),
    PublishedRun::new_cold(GoLibp2p, 128 << 10, &[(Duplicates, 4.515)]),
    PublishedRun::new_cold(GoLibp2p, 256 << 10, &[(Duplicates, 4.749)]),
    PublishedRun::new_cold(GoLibp2p, 512 << 10, &[(Duplicates, 5.122)]),
    PublishedRun::new_cold(GoLibp2p, 1 << 20, &[(Duplicates, 5.832)]),
    PublishedRun::new_cold(GoLibp2p, 2 << 20, &[(Duplicates, 8.909)]),
    PublishedRun::new_cold(GoLibp2p, 4 << 20, &[(Duplicates, 11.022)]),
];

impl PublishedRun {
    pub const fn new_warm(network: Network, payload_bytes: u32, figures: &'static [(Metric, f64)]) -> PublishedRun {
        PublishedRun { network, payload_bytes, is_cold: false, figures }
    }

    pub const fn new_cold(network: Network, payload_bytes: u32, figures: &'static [(Metric, f64)]) -> PublishedRun {
        PublishedRun { network, payload_bytes, is_cold: true, figures }
    }

    /// Returns the pooled results of one slot for each seed. `adjust_config` can change the set-up.
    pub fn simulate(&self, seed_count: u64, adjust_config: impl Fn(&mut Config) + Sync) -> SlotReport {
        let simulate_seed = |seed| {
            let mut config = self.network.create_config(seed);
            adjust_config(&mut config);
            self.simulate_slot(config)
        };
        let mut pooled = SlotReport { payload_bytes: self.payload_bytes, ..SlotReport::default() };
        for report in (1..=seed_count).into_par_iter().map(simulate_seed).collect::<Vec<_>>() {
            pooled.completion_times.extend(report.completion_times);
            pooled.sent_chunk_bytes += report.sent_chunk_bytes;
        }
        pooled.completion_times.sort_unstable();
        pooled
    }

    fn simulate_slot(&self, config: Config) -> SlotReport {
        let profile = self.network.create_profile();
        let assignments = profile.assign_nodes(config.seed, config.validator_count, 1);
        let topology = Topology::new(&profile, &assignments, get_plain_options(&config))
            .with_initial_window(SHADOW_WINDOW_SEGMENT_COUNT);
        let mut simulation = Simulation::new(config, topology);
        simulation.has_block_delay = false;
        for _ in 0..if self.is_cold { 0 } else { WARM_UP_SLOT_COUNT } {
            simulation.run_slot(self.payload_bytes);
        }
        let report = simulation.run_slot(self.payload_bytes);
        assert_eq!(report.completion_times.len(), simulation.get_running_count() - 1, "a node did not complete");
        report
    }
}

impl Metric {
    pub fn compute_value(self, report: &SlotReport) -> f64 {
        let times = &report.completion_times;
        match self {
            PercentileMs(percent) => report.get_percentile_ms(percent),
            MeanMs => times.iter().sum::<Nanos>() as f64 / times.len() as f64 / MILLISECOND as f64,
            Copies => report.get_copies_per_node(),
            Duplicates => report.get_copies_per_node() - 1.0,
        }
    }
}

impl Network {
    /// Returns parameters in real-world time, with a slot that outlasts the slowest delivery and one builder.
    fn create_config(self, seed: u64) -> Config {
        let validator_count = if matches!(self, Network::Eip8411(_)) { 499 } else { 999 };
        let mut config = Config { seed, transport: TransportModel::TcpWarm, ..Config::new_uniform(validator_count, 1) };
        config.max_payload_bytes = 4 << 20;
        config.timing.slot_duration *= 50;
        config.timing.observation_deadline *= 50;
        config.timing.relay_timeout *= 10;
        let gossip = &mut config.gossip;
        (gossip.mode, gossip.heartbeat, gossip.forward_timeout) = (GossipMode::Whole, 700 * MILLISECOND, SECOND);
        gossip.second = Some(SECOND);
        match self {
            RustLibp2p => gossip.has_flood_publishing = false,
            Waku => {
                gossip.library = GossipsubLibrary::Nim;
                (gossip.mesh_degree, gossip.mesh_degree_low, gossip.peer_count, gossip.heartbeat) = (6, 4, 50, SECOND)
            }
            GoLibp2p => {
                (gossip.library, gossip.has_flood_publishing, gossip.peer_count) = (GossipsubLibrary::Go, false, 35)
            }
            Network::Eip8411(mode) => (gossip.mode, gossip.chunk_bytes) = (mode, 32 << 10),
        }
        gossip.lazy_degree = gossip.get_default_lazy_degree();
        config
    }

    /// The builder gets the fastest class.
    fn create_profile(self) -> Profile {
        match self {
            RustLibp2p => create_profile(&[(1, [50])], &[(1, 50, 100), (0, 1000, 1000)]),
            // Each hop takes 100 ms, and 12 ms to verify a proof.
            Waku => create_profile(&[(1, [112])], &[(1, 38, 83)]),
            GoLibp2p => create_profile(&ETHSHADOW_REGIONS, &[(80, 50, 50), (20, 1024, 1024)]),
            Network::Eip8411(_) => create_profile(&[(1, [50])], &[(1, 50, 100)]),
        }
    }
}

/// The weights and one-way latencies in ms of Australia, East Asia, Europe, western and eastern North America, South
/// America, South Africa and West Asia.
const ETHSHADOW_REGIONS: [(u64, [Nanos; 8]); 8] = [
    (290, [2, 110, 165, 110, 150, 190, 220, 180]),
    (1059, [110, 4, 125, 100, 140, 175, 175, 110]),
    (5599, [165, 125, 2, 110, 70, 140, 95, 60]),
    (1240, [110, 100, 110, 2, 60, 100, 160, 150]),
    (2894, [150, 140, 70, 60, 2, 100, 130, 110]),
    (36, [190, 175, 140, 100, 100, 7, 195, 145]),
    (47, [220, 175, 95, 160, 130, 190, 7, 110]),
    (161, [180, 110, 60, 150, 110, 145, 110, 5]),
];

/// Each of `classes` is a weight, an uplink and a downlink in Mbit/s.
fn create_profile<const COUNT: usize>(
    regions: &[(u64, [Nanos; COUNT]); COUNT],
    classes: &[(u64, u64, u64)],
) -> Profile {
    let create_class = |&(weight, uplink, downlink): &(u64, u64, u64)| LinkClass {
        name: format!("{uplink}/{downlink}"),
        weight,
        uplink_bits_per_second: uplink * 1_000_000,
        downlink_bits_per_second: downlink * 1_000_000,
        access_latency: 0,
        packet_loss: 0.0,
    };
    Profile {
        regions: regions.map(|(weight, _)| Region { name: weight.to_string(), weight }).into(),
        round_trip_times: regions.map(|(_, row)| row.map(|latency| 2 * latency * MILLISECOND).into()).into(),
        classes: classes.iter().map(create_class).collect(),
    }
}
