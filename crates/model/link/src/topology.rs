//! The immutable description of every node's link, after scaling.

use crate::{NodeAssignment, Profile};
use slotsim_types::{
    CongestionControl, MICROSECOND, MILLISECOND, Nanos, NodeId, PACKET_BYTES, Placement, SECOND, SEGMENT_BYTES,
    TransportModel, derive_random, mix_bits,
};

/// Fractional bits of a transmission time per byte.
const RATE_FRACTION_BITS: u32 = 20;

/// Fractional bits of the spread and jitter shares, and the width of their random draws.
const SHARE_FRACTION_BITS: u32 = 16;

/// No pair has a latency of fewer ticks, so that the virtual engine's lookahead is positive.
const LATENCY_FLOOR: Nanos = MICROSECOND;

/// What Linux adds to the round-trip time, at least, for the retransmission timeout. `time_scale` applies to it.
const MIN_RETRANSMISSION_TIMEOUT: Nanos = 200 * MILLISECOND;

/// How a [`Profile`] becomes a [`Topology`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TopologyOptions {
    pub seed: u64,
    /// Divides latency and multiplies bandwidth.
    pub time_scale: f64,
    /// Every latency and transmission time is a multiple of this positive duration.
    pub tick: Nanos,
    /// Each pair's latency differs from the profile's by up to this share, in `0.0..=1.0`, in either direction.
    pub pair_spread: f64,
    /// Each message's latency exceeds its pair's by up to this share, in `0.0..=1.0`.
    pub jitter: f64,
    /// A link drops a message that would wait longer than this.
    pub max_queue_delay: Nanos,
    /// If false, control and bulk messages share one FIFO queue. Retrieval messages still overtake both, and
    /// background messages wait for both.
    pub has_priority_queues: bool,
    pub transport: TransportModel,
    pub congestion_control: CongestionControl,
    /// The probability that a TCP segment is lost and retransmitted, in `0.0..1.0`. `TransportModel::Ideal` ignores it.
    pub packet_loss: f64,
    /// The real-world time for which an uplink's router queues packets before it drops them. Reno ignores it.
    pub uplink_buffer: Option<Nanos>,
}

impl TopologyOptions {
    fn scale_rate(&self, bits_per_second: u64) -> u64 {
        ((bits_per_second as f64 * self.time_scale) as u64).max(1)
    }

    /// Returns fixed-point ticks for a real-world rate.
    fn get_time_per_byte(&self, bits_per_second: u64) -> u64 {
        ((8 * SECOND as u64) << RATE_FRACTION_BITS) * PACKET_BYTES
            / self.transport.get_packet_data_bytes()
            / self.scale_rate(bits_per_second)
            / self.tick as u64
    }
}

/// The highest real-world rates of a link, in bits per second.
#[derive(Clone, Copy, Debug)]
pub struct RateLimit {
    pub uplink: Option<u64>,
    pub downlink: Option<u64>,
}

/// The links of all nodes. Its size is linear in the node count.
#[derive(Clone, Debug)]
pub struct Topology {
    /// One entry for each region and class in use. With `link_indices`, it stays in the cache at 10,000 nodes.
    links: Vec<NodeLink>,
    /// Indexed by [`NodeId`].
    link_indices: Vec<u32>,
    placements: Vec<Placement>,
    region_count: usize,
    tick: Nanos,
    /// One-way latencies in ticks, in row-major order.
    region_latencies: Vec<Nanos>,
    /// `None` for a region without nodes.
    min_access_latencies: Vec<Option<Nanos>>,
    pair_key: u64,
    message_key: u64,
    /// See [`Topology::restart_draws_each_slot`].
    pub(crate) slot_duration: Option<Nanos>,
    pair_spread: i64,
    jitter: i64,
    pub(crate) max_queue_delay: Nanos,
    pub(crate) has_priority_queues: bool,
    pub(crate) transport: TransportModel,
    pub(crate) congestion_control: CongestionControl,
    /// The loss of every path, without that of its two links, as a fraction of 2^64.
    packet_loss_threshold: u64,
    has_lossy_link: bool,
    pub(crate) uplink_buffer: Option<Nanos>,
    pub(crate) initial_window_bytes: u32,
    pub(crate) min_retransmission_timeout: Nanos,
    region_names: Vec<String>,
    class_names: Vec<String>,
    assignments: Vec<NodeAssignment>,
    options: TopologyOptions,
}

/// Its times are in ticks.
#[derive(Clone, Copy, Debug, PartialEq)]
struct NodeLink {
    uplink_time_per_byte: u64,
    downlink_time_per_byte: u64,
    is_downlink_limited: bool,
    access_latency: Nanos,
    region: usize,
    packet_loss_threshold: u64,
}

fn derive_pair_key(seed: u64) -> u64 {
    derive_random(seed, "link-pair", &[])
}

impl Topology {
    /// Creates the links of the nodes in `assignments`, which is indexed by [`NodeId`].
    ///
    /// # Panics
    /// If an assignment names a region or class that `profile` lacks.
    pub fn new(profile: &Profile, assignments: &[NodeAssignment], options: TopologyOptions) -> Topology {
        let tick = options.tick;
        let count_ticks = |time: Nanos| (time as f64 / (options.time_scale * tick as f64)).round() as Nanos;
        let convert_share = |share: f64| (share * f64::from(1 << SHARE_FRACTION_BITS)) as i64;
        let convert_to_threshold = |probability: f64| (probability * u64::MAX as f64) as u64;
        let mut links: Vec<NodeLink> = Vec::new();
        let (link_indices, placements): (Vec<_>, Vec<_>) = assignments
            .iter()
            .map(|&NodeAssignment { region, class }| {
                let class = &profile.classes[class];
                let link = NodeLink {
                    uplink_time_per_byte: options.get_time_per_byte(class.uplink_bits_per_second),
                    downlink_time_per_byte: options.get_time_per_byte(class.downlink_bits_per_second),
                    is_downlink_limited: false,
                    access_latency: count_ticks(class.access_latency),
                    region,
                    packet_loss_threshold: convert_to_threshold(class.packet_loss),
                };
                let uplink_bits_per_second = options.scale_rate(class.uplink_bits_per_second);
                let link_index = find_or_add_link(&mut links, link);
                let downlink_bits_per_second = Some(options.scale_rate(class.downlink_bits_per_second))
                    .filter(|&rate| rate < uplink_bits_per_second);
                (link_index, Placement { region: region as u16, uplink_bits_per_second, downlink_bits_per_second })
            })
            .unzip();
        let region_count = profile.regions.len();
        Topology {
            min_access_latencies: (0..region_count)
                .map(|region| links.iter().filter(|link| link.region == region).map(|link| link.access_latency).min())
                .collect(),
            has_lossy_link: links.iter().any(|link| link.packet_loss_threshold > 0),
            initial_window_bytes: slotsim_types::INITIAL_WINDOW_BYTES,
            uplink_buffer: options.uplink_buffer.map(|time| count_ticks(time) * tick),
            links,
            link_indices,
            placements,
            region_count,
            tick,
            region_latencies: profile.round_trip_times.iter().flatten().map(|time| count_ticks(time / 2)).collect(),
            pair_key: derive_pair_key(options.seed),
            message_key: derive_random(options.seed, "link-message", &[]),
            slot_duration: None,
            pair_spread: convert_share(options.pair_spread),
            jitter: convert_share(options.jitter),
            max_queue_delay: options.max_queue_delay,
            has_priority_queues: options.has_priority_queues,
            transport: options.transport,
            congestion_control: options.congestion_control,
            packet_loss_threshold: convert_to_threshold(options.packet_loss),
            min_retransmission_timeout: count_ticks(MIN_RETRANSMISSION_TIMEOUT) * tick,
            region_names: profile.regions.iter().map(|region| region.name.clone()).collect(),
            class_names: profile.classes.iter().map(|class| class.name.clone()).collect(),
            assignments: assignments.into(),
            options,
        }
    }

    /// Returns these links with `segment_count` segments, instead of Linux's ten, in the window of a new connection.
    pub fn with_initial_window(self, segment_count: u32) -> Topology {
        Topology { initial_window_bytes: segment_count * SEGMENT_BYTES, ..self }
    }

    /// Slows the link of `node` to at most `limit`. Its [`Placement`], which the nodes know, stays.
    pub fn limit_rates(&mut self, node: NodeId, limit: RateLimit) {
        let get_time_per_byte = |rate: Option<u64>| rate.map_or(0, |rate| self.options.get_time_per_byte(rate));
        let mut link = *self.get_link(node);
        link.uplink_time_per_byte = link.uplink_time_per_byte.max(get_time_per_byte(limit.uplink));
        link.is_downlink_limited |= get_time_per_byte(limit.downlink) > link.downlink_time_per_byte;
        link.downlink_time_per_byte = link.downlink_time_per_byte.max(get_time_per_byte(limit.downlink));
        self.link_indices[node.as_usize()] = find_or_add_link(&mut self.links, link);
    }

    /// Returns whether [`Topology::limit_rates`] has slowed the downlink of `node`.
    #[inline]
    pub(crate) fn is_downlink_limited(&self, node: NodeId) -> bool {
        self.get_link(node).is_downlink_limited
    }

    pub fn get_region_name(&self, node: NodeId) -> &str {
        &self.region_names[self.assignments[node.as_usize()].region]
    }

    pub fn get_class_name(&self, node: NodeId) -> &str {
        &self.class_names[self.assignments[node.as_usize()].class]
    }

    pub fn get_node_count(&self) -> usize {
        self.link_indices.len()
    }

    /// Returns whether the connections to a node take turns on its downlink. Otherwise the order is that of arrival.
    #[inline]
    pub fn has_fair_downlinks(&self) -> bool {
        !self.has_priority_queues && matches!(self.transport, TransportModel::Tcp | TransportModel::TcpWarm)
    }

    /// Returns whether the links only describe a real network. They then delay no message, and only faults apply.
    #[inline]
    pub fn is_host_network(&self) -> bool {
        self.transport == TransportModel::Host
    }

    /// Returns each node's region and uplink rate, indexed by [`NodeId`].
    pub fn get_placements(&self) -> &[Placement] {
        &self.placements
    }

    /// Returns the one-way latency of a pair without jitter. No message between the two takes less.
    #[inline]
    pub fn get_latency(&self, from: NodeId, to: NodeId) -> Nanos {
        self.count_latency_ticks(from, to) * self.tick
    }

    pub(crate) fn get_round_trip_time(&self, from: NodeId, to: NodeId) -> Nanos {
        self.get_latency(from, to) + self.get_latency(to, from)
    }

    /// Returns one real-world second, after scaling.
    pub(crate) fn get_second(&self) -> Nanos {
        SECOND / MIN_RETRANSMISSION_TIMEOUT * self.min_retransmission_timeout
    }

    pub(crate) fn round_to_tick(&self, duration: Nanos) -> Nanos {
        duration / self.tick * self.tick
    }

    #[inline]
    fn count_latency_ticks(&self, from: NodeId, to: NodeId) -> Nanos {
        let (sender, recipient) = (self.get_link(from), self.get_link(to));
        let pair = u64::from(from.0.min(to.0)) << 32 | u64::from(from.0.max(to.0));
        self.apply_spread(
            self.get_region_latency(sender.region, recipient.region) + sender.access_latency + recipient.access_latency,
            mix_bits(self.pair_key ^ pair),
        )
    }

    /// Returns the mean round-trip time from each node to a random one.
    pub fn estimate_round_trip_time(&self) -> Nanos {
        let node_count = self.get_node_count() as u32;
        let draw_peer = |node: u32| NodeId((mix_bits(self.pair_key ^ u64::from(node)) % u64::from(node_count)) as u32);
        let latencies = (0..node_count).map(|node| self.get_latency(NodeId(node), draw_peer(node)));
        2 * latencies.sum::<Nanos>() / Nanos::from(node_count) / self.tick * self.tick
    }

    /// Returns a lower bound on the latency from any node of one region to any node of another, or of the same one.
    /// It is `None` if either has no node.
    pub fn get_min_region_latency(&self, from_region: usize, to_region: usize) -> Option<Nanos> {
        let access_latency = self.min_access_latencies[from_region]? + self.min_access_latencies[to_region]?;
        Some(self.apply_spread(self.get_region_latency(from_region, to_region) + access_latency, 0) * self.tick)
    }

    /// Returns a lower bound on the latency of every message to or from `node`.
    pub fn get_min_node_latency(&self, node: NodeId) -> Nanos {
        let own = self.get_link(node);
        let get_latency = |other: &NodeLink| {
            let (outbound, inbound) =
                (self.get_region_latency(own.region, other.region), self.get_region_latency(other.region, own.region));
            self.apply_spread(outbound.min(inbound) + own.access_latency + other.access_latency, 0) * self.tick
        };
        self.links.iter().map(get_latency).min().unwrap_or(LATENCY_FLOOR)
    }

    /// Returns a part of the latency that belongs to `node`: no message takes less than the sum of its two nodes' parts.
    pub fn get_lookahead(&self, node: NodeId) -> Nanos {
        let own = self.get_link(node);
        let get_latency =
            |region| self.get_region_latency(own.region, region).min(self.get_region_latency(region, own.region));
        let region_latency = (0..self.region_count).map(get_latency).min().unwrap_or(0);
        let latency =
            multiply_share(region_latency + 2 * own.access_latency, (1 << SHARE_FRACTION_BITS) - self.pair_spread);
        (latency / 2 - 1).max(1) * self.tick
    }

    /// Returns a positive lower bound on the latency of every message.
    pub fn get_min_latency(&self) -> Nanos {
        (0..self.region_count)
            .flat_map(|from| (0..self.region_count).filter_map(move |to| self.get_min_region_latency(from, to)))
            .min()
            .unwrap_or(LATENCY_FLOOR)
    }

    /// Returns the time for which `byte_count` bytes occupy the uplink of `node`.
    #[inline]
    pub fn get_upload_time(&self, node: NodeId, byte_count: usize) -> Nanos {
        get_transmission_time(self.get_link(node).uplink_time_per_byte, byte_count) * self.tick
    }

    /// Returns the time for which `byte_count` bytes occupy the downlink of `node`.
    #[inline]
    pub fn get_download_time(&self, node: NodeId, byte_count: usize) -> Nanos {
        get_transmission_time(self.get_link(node).downlink_time_per_byte, byte_count) * self.tick
    }

    /// A segment between two nodes is lost if 64 random bits are below the result. The path and its two links lose
    /// segments independently.
    #[inline]
    pub(crate) fn get_loss_threshold(&self, from: NodeId, to: NodeId) -> u64 {
        if !self.has_lossy_link {
            return self.packet_loss_threshold;
        }
        [from, to].into_iter().fold(self.packet_loss_threshold, |threshold, node| {
            let link_threshold = u128::from(self.get_link(node).packet_loss_threshold);
            threshold + ((u128::from(u64::MAX - threshold) * link_threshold) >> u64::BITS) as u64
        })
    }

    #[inline]
    pub(crate) fn restarts_after_idle(&self) -> bool {
        self.transport == TransportModel::Tcp
    }

    /// Draws the latency of each pair from `seed`. Jitter and loss keep [`TopologyOptions::seed`].
    pub fn set_pair_seed(&mut self, seed: u64) {
        self.pair_key = derive_pair_key(seed);
    }

    /// Makes the jitter and loss of a message independent of the messages of earlier slots.
    pub fn restart_draws_each_slot(&mut self, slot_duration: Nanos) {
        self.slot_duration = Some(slot_duration);
    }

    /// Returns the random bits of the message of `from` that has `key`.
    #[inline]
    pub(crate) fn derive_message_bits(&self, from: NodeId, key: u64) -> u64 {
        mix_bits(self.message_key ^ (u64::from(from.0) << 40) ^ key)
    }

    /// Returns the one-way latency of a pair with the highest jitter.
    pub fn get_max_latency(&self, from: NodeId, to: NodeId) -> Nanos {
        self.draw_latency(from, to, u64::MAX)
    }

    /// Returns the one-way latency of a pair with the jitter of one message.
    #[inline]
    pub(crate) fn draw_latency(&self, from: NodeId, to: NodeId, random_bits: u64) -> Nanos {
        let tick_count = self.count_latency_ticks(from, to);
        let jitter = multiply_share(tick_count, multiply_share(self.jitter, extract_share(random_bits)));
        (tick_count + jitter) * self.tick
    }

    /// Starts loading into the cache what a message to or from `node` looks up.
    #[inline]
    pub fn prefetch_link(&self, node: NodeId) {
        slotsim_types::prefetch_line(self.link_indices.as_ptr().wrapping_add(node.as_usize()));
    }

    #[inline]
    fn get_link(&self, node: NodeId) -> &NodeLink {
        &self.links[self.link_indices[node.as_usize()] as usize]
    }

    #[inline]
    fn apply_spread(&self, latency: Nanos, random_bits: u64) -> Nanos {
        let deviation = multiply_share(2 * self.pair_spread, extract_share(random_bits)) - self.pair_spread;
        multiply_share(latency, (1 << SHARE_FRACTION_BITS) + deviation).max(LATENCY_FLOOR)
    }

    #[inline]
    fn get_region_latency(&self, from_region: usize, to_region: usize) -> Nanos {
        self.region_latencies[from_region * self.region_count + to_region]
    }
}

/// Returns the index of `link` in `links`.
fn find_or_add_link(links: &mut Vec<NodeLink>, link: NodeLink) -> u32 {
    links.iter().position(|other| *other == link).unwrap_or_else(|| {
        links.push(link);
        links.len() - 1
    }) as u32
}

/// Returns a fixed-point share that is uniform in `0..1`.
#[inline]
fn extract_share(random_bits: u64) -> i64 {
    (random_bits >> (u64::BITS - SHARE_FRACTION_BITS)) as i64
}

#[inline]
fn multiply_share(value: i64, share: i64) -> i64 {
    (value * share) >> SHARE_FRACTION_BITS
}

#[inline]
fn get_transmission_time(time_per_byte: u64, byte_count: usize) -> Nanos {
    (time_per_byte.saturating_mul(byte_count as u64) >> RATE_FRACTION_BITS) as Nanos
}
