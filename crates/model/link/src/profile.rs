//! Network profiles in real-world units, and the assignment of nodes to regions and link classes.

use slotsim_types::{MICROSECOND, MILLISECOND, Nanos, derive_random};

const MEGABIT: u64 = 1_000_000;

/// Regions and link classes, before `time_scale` applies.
#[derive(Clone, Debug, PartialEq)]
pub struct Profile {
    pub regions: Vec<Region>,
    /// A square matrix indexed by region. The latency from `a` to `b` is half of `round_trip_times[a][b]`.
    pub round_trip_times: Vec<Vec<Nanos>>,
    pub classes: Vec<LinkClass>,
}

/// A geographic region.
#[derive(Clone, Debug, PartialEq)]
pub struct Region {
    pub name: String,
    /// The share of nodes, relative to the sum over all regions.
    pub weight: u64,
}

/// A kind of internet connection.
#[derive(Clone, Debug, PartialEq)]
pub struct LinkClass {
    pub name: String,
    /// The share of validators, relative to the sum over all classes.
    pub weight: u64,
    pub uplink_bits_per_second: u64,
    pub downlink_bits_per_second: u64,
    /// The one-way latency between the node and its region's backbone.
    pub access_latency: Nanos,
    /// The probability that this link loses a TCP segment, in either direction. It is in `0.0..1.0`.
    pub packet_loss: f64,
}

/// A node's indices into [`Profile::regions`] and [`Profile::classes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeAssignment {
    pub region: usize,
    pub class: usize,
}

impl Profile {
    /// Returns seven regions with the round-trip medians between AWS regions, and 80% home links.
    pub fn new_global() -> Profile {
        const REGIONS: [(&str, u64, [Nanos; 7]); 7] = [
            ("europe", 498, [27, 93, 143, 227, 251, 160, 204]),
            ("na-east", 256, [93, 6, 64, 150, 200, 220, 115]),
            ("na-west", 109, [143, 64, 3, 98, 141, 160, 175]),
            ("east-asia", 94, [227, 150, 98, 3, 107, 71, 258]),
            ("australia", 26, [251, 200, 141, 107, 4, 95, 312]),
            ("southeast-asia", 14, [160, 220, 160, 71, 95, 4, 328]),
            ("south-america", 3, [204, 115, 175, 258, 312, 328, 3]),
        ];
        Profile {
            regions: REGIONS.map(|(name, weight, _)| Region { name: name.into(), weight }).into(),
            round_trip_times: REGIONS.map(|(_, _, row)| row.map(|time| time * MILLISECOND).into()).into(),
            classes: vec![
                LinkClass::new("home", 80, 50, 100, 10 * MILLISECOND),
                LinkClass::new("datacenter", 20, 1000, 1000, MILLISECOND),
            ],
        }
    }

    /// Returns one region of 10 Gbit/s links, with a round trip of 2 ms between nodes.
    pub fn new_lan() -> Profile {
        Profile {
            regions: vec![Region { name: "lan".into(), weight: 1 }],
            round_trip_times: vec![vec![MILLISECOND]],
            classes: vec![LinkClass::new("lan", 1, 10_000, 10_000, 250 * MICROSECOND)],
        }
    }

    /// Assigns every node, in [`slotsim_types::NodeId`] order. Builders get the class with the fastest uplink.
    ///
    /// # Panics
    /// If the weights of the regions, or of the classes, sum to zero.
    pub fn assign_nodes(&self, seed: u64, validator_count: u32, builder_count: u32) -> Vec<NodeAssignment> {
        let region_weights: Vec<u64> = self.regions.iter().map(|region| region.weight).collect();
        let class_weights: Vec<u64> = self.classes.iter().map(|class| class.weight).collect();
        let fastest_class =
            (0..self.classes.len()).max_by_key(|&index| self.classes[index].uplink_bits_per_second).unwrap_or(0);
        let regions = apportion_nodes(seed, "validator-region", validator_count, &region_weights)
            .into_iter()
            .chain(apportion_nodes(seed, "builder-region", builder_count, &region_weights));
        let classes = apportion_nodes(seed, "validator-class", validator_count, &class_weights)
            .into_iter()
            .chain(std::iter::repeat(fastest_class));
        regions.zip(classes).map(|(region, class)| NodeAssignment { region, class }).collect()
    }
}

impl LinkClass {
    fn new(name: &str, weight: u64, uplink_megabits: u64, downlink_megabits: u64, access_latency: Nanos) -> LinkClass {
        LinkClass {
            name: name.into(),
            weight,
            uplink_bits_per_second: uplink_megabits * MEGABIT,
            downlink_bits_per_second: downlink_megabits * MEGABIT,
            access_latency,
            packet_loss: 0.0,
        }
    }
}

/// Returns an index into `weights` for each node. Each index occurs in proportion to its weight, to within one node,
/// and the order is a seeded shuffle.
fn apportion_nodes(seed: u64, stream: &str, node_count: u32, weights: &[u64]) -> Vec<usize> {
    let total_weight: u64 = weights.iter().sum();
    let mut indices = Vec::with_capacity(node_count as usize);
    let mut cumulative_weight = 0;
    for (index, weight) in weights.iter().enumerate() {
        cumulative_weight += weight;
        indices.resize(((cumulative_weight * u64::from(node_count) + total_weight / 2) / total_weight) as usize, index);
    }
    let mut permutation: Vec<usize> = (0..indices.len()).collect();
    permutation.sort_by_cached_key(|&position| derive_random(seed, stream, &[position as u64]));
    permutation.into_iter().map(|position| indices[position]).collect()
}
