//! The protocol parameters that every node of a run shares.

use crate::{
    CongestionControl, Digest, Nanos, NodeId, ProofSystems, Slot, SlotTimeBase, Stakes, Time, TransactionArrivals,
    TransportModel,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub const MAX_CHUNK_BYTES: u32 = 65_536;

/// The protocol parameters of a run. A scenario resolves to one `Config`, which the genesis file holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Config {
    /// The genesis hash, which every signature covers (B3).
    pub chain_id: Digest,
    pub seed: u64,
    pub validator_count: u32,
    pub builder_count: u32,
    /// `None` if the validators have equal stakes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub stakes: Option<Stakes>,
    pub timing: Timing,
    pub voting_rule: VotingRuleConfig,
    /// A name registered in `slotsim_strategy`; `None` for the default.
    #[serde(default, skip_serializing_if = "is_default")]
    pub strategy: Option<String>,
    /// The default is not serialized, so that files of version 0.1.0 keep their hashes.
    #[serde(default, skip_serializing_if = "ProposerSelection::is_scheduled")]
    pub proposer_selection: ProposerSelection,
    /// The default is not serialized, so that files of earlier versions keep their hashes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub observation_mode: ObservationMode,
    pub availability: Availability,
    /// K of P1; `None` for the default.
    #[serde(default, skip_serializing_if = "is_default")]
    pub data_shard_count: Option<u32>,
    /// C of P1; `None` for 1.
    #[serde(default, skip_serializing_if = "is_default")]
    pub custody_count: Option<u32>,
    /// Relays per group that a broadcast starts with. Each also aggregates the group's attestations.
    pub relay_count: u32,
    /// The most messages in which a builder sends the shards of a payload (P6); `None` for the default.
    #[serde(default, skip_serializing_if = "is_default")]
    pub shard_message_limit: Option<u32>,
    pub max_payload_bytes: u32,
    /// The most bytes that a complete proof occupies on a link.
    pub proof_wire_bytes: u32,
    /// F7: the longest time from the arrival of a proof until a node counts and forwards it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub proof_verification_time: Nanos,
    /// `None` for one system, which has the two values above.
    #[serde(default, skip_serializing_if = "is_default")]
    pub proof_systems: Option<ProofSystems>,
    /// Saved slots for which validators keep their shards; `None` keeps every shard.
    pub custody_retention_slots: Option<u64>,
    pub gossip: GossipConfig,
    /// The default is not serialized, so that files of earlier versions keep their hashes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub transport: TransportModel,
    #[serde(default, skip_serializing_if = "is_default")]
    pub congestion_control: CongestionControl,
    /// `None` if every slot's payload is drawn, whatever the chain has included.
    #[serde(default, skip_serializing_if = "is_default")]
    pub transactions: Option<TransactionArrivals>,
    /// The no-ops per block, in [`crate::NOOP_UNIT`]s, above which the penalty grows; `None` for a constant penalty.
    #[serde(default, skip_serializing_if = "is_default")]
    pub noop_target: Option<u64>,
    /// The first slots, which the results' rates and percentiles leave out. No node reads it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub warmup_slots: u64,
    /// Indexed by [`NodeId`]. Overlays use it to prefer near and fast peers.
    pub placements: Vec<Placement>,
}

/// Deadlines, as offsets from the start of a slot, and timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub slot_duration: Nanos,
    pub prevote_deadline: Nanos,
    pub observation_deadline: Nanos,
    /// O1: present only if it precedes `observation_deadline`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub payload_deadline: Option<Nanos>,
    /// Builders bid this long before the slot starts.
    pub bid_cutoff: Nanos,
    /// Time to wait for a peer's response before trying other peers. It should exceed the longest round trip.
    pub relay_timeout: Nanos,
    /// Time for which an aggregator waits for the rest of its group after the first attestation of a batch.
    pub aggregator_timeout: Nanos,
}

impl Timing {
    pub fn get_payload_deadline(&self) -> Nanos {
        self.payload_deadline.unwrap_or(self.observation_deadline)
    }

    /// Returns the duration to which computed times are rounded: 10 ns with 12 s slots, and otherwise 1 ns. A 12 s run
    /// then rounds exactly as the 1.2 s run does, so no two events swap their order between them.
    #[inline]
    pub fn get_tick(&self) -> Nanos {
        if self.slot_duration == 12 * crate::SECOND { 10 } else { 1 }
    }

    /// Rounds `duration` down to a multiple of [`Timing::get_tick`].
    #[inline]
    pub fn round_to_tick(&self, duration: Nanos) -> Nanos {
        duration - duration.rem_euclid(self.get_tick())
    }
}

/// Selects the implementation of rule V2.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VotingRuleConfig {
    /// A name registered in `slotsim_spec::voting`, such as `view-merge`.
    pub name: String,
    pub committee_size: u32,
    /// The number of `timely` committee members that makes a block `proven`.
    pub committee_threshold: u32,
    /// The rule's own parameters that the scenario sets. None are serialized by default, so files keep their hashes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub parameters: BTreeMap<String, i64>,
}

/// Selects the rules that name the proposer of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProposerSelection {
    /// S1: the seeded schedule alone.
    #[default]
    Scheduled,
    /// S2 and S3: skips candidates that appear to be down, which saves most of their slots.
    /// It is off by default because it favours fast and Byzantine validators. Turn it on to study long outages
    /// (journal/decisions/absent-proposers.md).
    SkipAbsent,
}

impl ProposerSelection {
    pub fn is_scheduled(&self) -> bool {
        *self == ProposerSelection::Scheduled
    }
}

/// When a `timely` validator signs its observation of a slot that has a vote certificate (O5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObservationMode {
    #[default]
    OnDemand,
    /// Only the genesis files of 0.4.0 name it, and it acts as `OnDemand`. It omitted the flush of an unsigned view, so
    /// a crash could drop a timely proof (journal/decisions/flushes.md).
    OnDemandVolatile,
    /// Puts evidence in every block, for comparison. It costs each validator a signature and a message in every slot
    /// (journal/decisions/observations.md).
    Always,
}

/// What a validator needs, besides its own shard, to have a payload (P2).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Availability {
    Full,
    Sampling { sample_count: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GossipMode {
    Segmented,
    Whole,
    /// Chunks pushed to two mesh peers and announced to the rest, as in EIP-8411. It is there for comparison: it needs
    /// no placements, but is slower than `Segmented` and sends far more messages (journal/decisions/gossip.md).
    Announced,
}

/// Parameters of payload gossip. Those after `stripe_count` are gossipsub's, and apply to the mesh modes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GossipConfig {
    pub mode: GossipMode,
    /// At most [`MAX_CHUNK_BYTES`].
    pub chunk_bytes: u32,
    /// Trees over which `segmented` spreads the chunks of a payload: 1 to [`crate::MAX_STRIPE_COUNT`].
    pub stripe_count: u32,
    pub peer_count: u32,
    pub mesh_degree: u32,
    pub mesh_degree_low: u32,
    pub mesh_degree_high: u32,
    pub lazy_degree: u32,
    pub heartbeat: Nanos,
    /// A forward that has waited this long behind another message to the same peer is dropped.
    pub forward_timeout: Nanos,
    /// This and the next two are not serialized at their defaults, so that files of earlier versions keep their hashes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub library: GossipsubLibrary,
    /// The publisher also sends to peers outside its mesh.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_flood_publishing: bool,
    /// The mean between nodes. Send buffers grow to what an uplink sends in this time.
    #[serde(default, skip_serializing_if = "is_default")]
    pub round_trip_time: Nanos,
    /// Validators write every forward at once, as gossipsub does, instead of pacing some (A6). It is off by default
    /// because a late payload can then cost the next slot. Turn it on for claims about gossipsub itself
    /// (journal/decisions/strategies.md).
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_unpaced: bool,
    /// The protocol time that stands for one second in gossipsub's constants; `None` for a twelfth of the slot.
    #[serde(default, skip_serializing_if = "is_default")]
    pub second: Option<Nanos>,
}

impl GossipConfig {
    /// Converts one of gossipsub's constants, in real-world `milliseconds`, to protocol time.
    pub fn scale_milliseconds(&self, timing: &Timing, milliseconds: i64) -> Nanos {
        self.second.map_or(timing.slot_duration * milliseconds / 12_000, |second| second * milliseconds / 1000)
    }

    /// Returns libp2p's D_lazy, or its gossip factor times the peers outside the mesh if that is more.
    pub fn get_default_lazy_degree(&self) -> u32 {
        ((self.peer_count - self.mesh_degree) / 4).max(6)
    }
}

/// The implementation of gossipsub that the mesh modes follow where they differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum GossipsubLibrary {
    #[default]
    Rust,
    Go,
    Nim,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Where a node is, and how fast its link is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub region: u16,
    /// After scaling by `time_scale`.
    pub uplink_bits_per_second: u64,
    /// Present only if it is below the uplink's rate. Only the node itself reads it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub downlink_bits_per_second: Option<u64>,
}

impl Config {
    /// Divides the validators into about sqrt(N) groups that follow regions. Attestations are aggregated by group.
    ///
    /// The store encodes signers in this order, so another order needs another store format.
    pub fn list_validator_groups(&self) -> Vec<Vec<NodeId>> {
        let mut validators: Vec<_> = self.iter_validators().collect();
        validators.sort_by_cached_key(|node| {
            (self.placements[node.as_usize()].region, crate::derive_random(self.seed, "group", &[node.0.into()]))
        });
        let group_count = self.get_group_count();
        let get_boundary = |index| index * validators.len() / group_count;
        (0..group_count).map(|index| validators[get_boundary(index)..get_boundary(index + 1)].to_vec()).collect()
    }

    pub fn get_group_count(&self) -> usize {
        (self.validator_count as usize).isqrt()
    }

    /// Returns the median of the validators' uplinks, in bits per second.
    pub fn get_median_uplink(&self) -> u64 {
        let placements = &self.placements[..self.validator_count as usize];
        let mut uplinks: Vec<_> = placements.iter().map(|placement| placement.uplink_bits_per_second).collect();
        *uplinks.select_nth_unstable((placements.len() - 1) / 2).1
    }

    pub fn get_node_count(&self) -> usize {
        (self.validator_count + self.builder_count) as usize
    }

    pub fn is_validator(&self, node: NodeId) -> bool {
        node.0 < self.validator_count
    }

    pub fn is_builder(&self, node: NodeId) -> bool {
        !self.is_validator(node) && node.as_usize() < self.get_node_count()
    }

    pub fn get_builder_id(&self, builder_index: u32) -> NodeId {
        NodeId(self.validator_count + builder_index)
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.validator_count).map(NodeId)
    }

    pub fn iter_builders(&self) -> impl Iterator<Item = NodeId> + use<> {
        (self.validator_count..self.validator_count + self.builder_count).map(NodeId)
    }

    /// Returns the slot that contains `time`; slot 0 for any earlier time.
    pub fn get_slot_at(&self, time: Time<impl SlotTimeBase>) -> Slot {
        Slot((time.as_nanos().max(0) / self.timing.slot_duration) as u64)
    }

    /// Returns the start of `slot`. It saturates low enough that offsets can be added to the result.
    pub fn get_slot_start<B: SlotTimeBase>(&self, slot: Slot) -> Time<B> {
        Time::from_nanos(slot.0.saturating_mul(self.timing.slot_duration as u64).min(Nanos::MAX as u64 / 2) as Nanos)
    }

    /// Returns the duration from the start of `slot` until `time`, on the clock of `time`.
    pub fn get_slot_offset(&self, slot: Slot, time: Time<impl SlotTimeBase>) -> Nanos {
        time.signed_duration_since(self.get_slot_start(slot))
    }

    /// Returns `time` in thousandths of a slot, to the nearest. A random draw that depends on the time takes this as its
    /// counter, so that it is the same at every slot length.
    pub fn get_time_counter(&self, time: Time<impl SlotTimeBase>) -> u64 {
        (time.as_nanos() as f64 * 1000.0 / self.timing.slot_duration as f64).round() as u64
    }

    pub fn get_prevote_deadline<B: SlotTimeBase>(&self, slot: Slot) -> Time<B> {
        self.get_slot_start(slot) + self.timing.prevote_deadline
    }

    pub fn get_payload_deadline<B: SlotTimeBase>(&self, slot: Slot) -> Time<B> {
        self.get_slot_start(slot) + self.timing.get_payload_deadline()
    }

    pub fn get_observation_deadline<B: SlotTimeBase>(&self, slot: Slot) -> Time<B> {
        self.get_slot_start(slot) + self.timing.observation_deadline
    }

    /// Returns what a timeout must allow for `byte_count` bytes on a connection that starts with the initial window. It
    /// assumes a round trip of half of `relay_timeout`, which few pairs exceed.
    pub fn get_slow_start_time(&self, byte_count: u64) -> Nanos {
        Nanos::from(self.transport.count_slow_start_rounds(byte_count)) * self.timing.relay_timeout / 2
    }

    /// Returns the time from an observation deadline to the start of the next slot.
    pub fn get_delay_bound(&self) -> Nanos {
        self.timing.slot_duration - self.timing.observation_deadline
    }

    /// Returns the time for which `byte_count` bytes occupy the uplink of `node`.
    pub fn get_upload_time(&self, node: NodeId, byte_count: usize) -> Nanos {
        self.get_transmission_time(self.placements[node.as_usize()].uplink_bits_per_second, byte_count)
    }

    /// Returns the time in which `node` receives `byte_count` bytes from a peer whose uplink is like its own.
    pub fn get_download_time(&self, node: NodeId, byte_count: usize) -> Nanos {
        let placement = &self.placements[node.as_usize()];
        self.get_transmission_time(
            placement.downlink_bits_per_second.unwrap_or(placement.uplink_bits_per_second),
            byte_count,
        )
    }

    fn get_transmission_time(&self, bits_per_second: u64, byte_count: usize) -> Nanos {
        self.timing
            .round_to_tick((8.0 * byte_count as f64 * crate::SECOND as f64 / bits_per_second.max(1) as f64) as Nanos)
    }

    /// Returns the time that `sender` needs, besides the latency, to deliver `copy_count` proofs; 0 if they are small.
    pub fn get_proof_transfer_time(&self, sender: NodeId, copy_count: usize) -> Nanos {
        if self.has_small_proofs() {
            return 0;
        }
        self.get_upload_time(sender, copy_count * self.proof_wire_bytes as usize)
            + self.get_slow_start_time(self.proof_wire_bytes.into())
    }

    pub fn get_proof_system_count(&self) -> u8 {
        self.proof_systems.as_ref().map_or(1, |proofs| proofs.systems.len() as u8)
    }

    /// B2: returns the number of systems in a complete proof.
    pub fn get_proof_threshold(&self) -> usize {
        self.proof_systems.as_ref().map_or(1, |proofs| proofs.threshold.into())
    }

    /// Returns the wire size and the verification time of the system with `system_index`.
    #[inline]
    pub fn get_proof_system_costs(&self, system_index: u8) -> (u32, Nanos) {
        let system = self.proof_systems.as_ref().and_then(|proofs| proofs.systems.get(usize::from(system_index)));
        system.map_or((self.proof_wire_bytes, self.proof_verification_time), |it| (it.wire_bytes, it.verification_time))
    }

    /// Returns the number of gossip chunks of a payload of `length` bytes. An empty payload has one.
    pub fn get_chunk_count(&self, length: u32) -> u32 {
        length.div_ceil(self.gossip.chunk_bytes).max(1)
    }

    /// Returns the payload bytes in chunk `index` of a payload of `length` bytes.
    pub fn get_chunk_length(&self, length: u32, index: u32) -> u32 {
        length.saturating_sub(index.saturating_mul(self.gossip.chunk_bytes)).min(self.gossip.chunk_bytes)
    }

    /// Returns the standard protocol parameters with every node in one region, for tests.
    pub fn new_uniform(validator_count: u32, builder_count: u32) -> Config {
        let slot_duration = 1200 * crate::MILLISECOND;
        let placement = Placement { region: 0, uplink_bits_per_second: 10_000_000_000, downlink_bits_per_second: None };
        Config {
            chain_id: Digest::compute("chain", &(validator_count, builder_count)),
            seed: 1,
            validator_count,
            builder_count,
            timing: Timing {
                slot_duration,
                prevote_deadline: slot_duration / 4,
                observation_deadline: slot_duration * 3 / 4,
                payload_deadline: None,
                bid_cutoff: slot_duration / 10,
                relay_timeout: slot_duration / 20,
                aggregator_timeout: slot_duration / 50,
            },
            voting_rule: VotingRuleConfig {
                name: "view-merge".into(),
                committee_size: validator_count.min(512),
                committee_threshold: validator_count.min(512) / 2 + 1,
                parameters: BTreeMap::new(),
            },
            strategy: None,
            proposer_selection: ProposerSelection::Scheduled,
            observation_mode: ObservationMode::default(),
            availability: Availability::Full,
            data_shard_count: None,
            custody_count: None,
            relay_count: 1,
            shard_message_limit: None,
            max_payload_bytes: 2_000_000,
            proof_wire_bytes: 256,
            proof_verification_time: 0,
            proof_systems: None,
            custody_retention_slots: None,
            gossip: GossipConfig {
                mode: GossipMode::Segmented,
                chunk_bytes: MAX_CHUNK_BYTES,
                stripe_count: 4,
                peer_count: 20,
                mesh_degree: 8,
                mesh_degree_low: 6,
                mesh_degree_high: 12,
                lazy_degree: 6,
                heartbeat: slot_duration * 7 / 120,
                forward_timeout: slot_duration / 12,
                library: GossipsubLibrary::Rust,
                has_flood_publishing: true,
                round_trip_time: 0,
                is_unpaced: false,
                second: None,
            },
            transport: TransportModel::Ideal,
            congestion_control: CongestionControl::Reno,
            transactions: None,
            stakes: None,
            noop_target: None,
            warmup_slots: 0,
            placements: vec![placement; (validator_count + builder_count) as usize],
        }
    }
}
