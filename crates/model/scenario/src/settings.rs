//! The keys of a scenario file and their defaults. The doc comments become the descriptions in the JSON Schema.

use crate::FaultSettings;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use slotsim_types::{MAX_CHUNK_BYTES, MILLISECOND, Nanos};
use slotsim_values::coding_rate::CodingRate;
use slotsim_values::distribution::{Distribution, RandomDistribution};
use slotsim_values::error::ScenarioError;
use slotsim_values::error::SettingError;
use slotsim_values::selection::{IndexRanges, NodeSelection};
use slotsim_values::stake::StakeEntry;
use slotsim_values::units::{
    Bandwidth, Duration, MatrixEntry, Proportion, REAL_WORLD_SLOT, Share, Size, SlotTime, Speedup,
};
use std::{collections::BTreeMap, sync::Arc};

/// The version of the scenario format that this program writes. It also reads the earlier ones.
pub const FORMAT_VERSION: u32 = 7;

/// Declares a table in which every key is optional, with each default beside its field.
macro_rules! define_table {
    ($(#[$table_attribute:meta])* $name:ident {
        $($(#[$attribute:meta])* $field:ident: $type:ty = $default:expr,)*
    }) => {
        $(#[$table_attribute])*
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
        #[serde(default, deny_unknown_fields, expecting = "a table")]
        pub struct $name {
            $($(#[$attribute])* pub $field: $type,)*
        }

        impl Default for $name {
            fn default() -> $name {
                $name { $($field: $default,)* }
            }
        }
    };
}

define_table! {
    /// A slotsim scenario. Every key is optional; the defaults are the `standard` run without faults.
    Settings {
        /// The version of this file's format. A file keeps the defaults of its version.
        format_version: u32 = FORMAT_VERSION,
        /// Decides every random draw.
        seed: u64 = 1,
        /// The number of slots that have faults and results. Slots start at 1.
        slots: u64 = 50_000,
        /// The first of `slots`, which rates, percentiles and totals leave out. They have rows, and their promises are checked. Default: 0.
        warmup_slots: Option<u64> = None,
        /// Fault-free slots that follow, so that the last slot is saved and restarted nodes recover.
        extra_slots: u64 = 8,
        /// The faults that `--slots` dropped or shortened. It is written for the run's summary, and changes nothing.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        dropped_faults: Vec<String> = Vec::new(),
        validators: ValidatorSettings = Default::default(),
        builders: BuilderSettings = Default::default(),
        timing: TimingSettings = Default::default(),
        protocol: ProtocolSettings = Default::default(),
        payload: PayloadSettings = Default::default(),
        prover: ProverSettings = Default::default(),
        workload: WorkloadSettings = Default::default(),
        /// Without this table, each payload is drawn whatever the chain has included.
        transactions: Option<TransactionSettings> = None,
        economics: EconomicsSettings = Default::default(),
        network: NetworkSettings = Default::default(),
        #[serde(rename = "virtual")]
        virtual_engine: VirtualSettings = Default::default(),
        /// Records an event trace. Without this table nothing is traced.
        trace: Option<TraceSettings> = None,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        faults: Vec<FaultSettings> = Vec::new(),
        /// The values that held before the slots at which the run was forked, in the order of those slots.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        before: Vec<EarlierSettings> = Vec::new(),
        /// The files that were read for these settings. It is not a key.
        #[serde(skip)]
        data_files: Vec<DataFile> = Vec::new(),
    }
}

define_table! {
    /// Each table that is given replaces the whole later table of its name.
    EarlierSettings {
        /// The first slot of the later values.
        slot: u64 = 0,
        slots: Option<u64> = None,
        builders: Option<BuilderSettings> = None,
        payload: Option<PayloadSettings> = None,
        prover: Option<ProverSettings> = None,
        workload: Option<WorkloadSettings> = None,
        economics: Option<EconomicsSettings> = None,
        faults: Option<Vec<FaultSettings>> = None,
    }
}

define_table! {
    ValidatorSettings {
        count: u32 = 1000,
        /// Drawn once for each validator. Only the ratios matter. Default: equal stakes.
        stake: Option<Distribution<f64>> = None,
        /// The stakes of validators 0, 1, ...; the others draw theirs from `stake`, or have 1.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        stakes: Vec<StakeEntry> = Vec::new(),
        /// A CSV file, relative to the scenario file, with a row for each validator and the column `stake`. It sets `stakes` and,
        /// unless further validators draw theirs from `stake`, also `count`.
        stake_file: Option<String> = None,
        /// It is written for a run of a file whose `format_version` is below 7. A stored run without it has rounded stakes.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        has_exact_stakes: bool = false,
    }
}

define_table! {
    BuilderSettings {
        count: u32 = 40,
        /// How often builders 0, 1, ... make the highest bid; the others share the rest. Default: 44%, 42% and 10%.
        win_shares: Option<Vec<Share>> = None,
        /// The proving speeds of builders 0, 1, ...; the others have speed 1. Proving time is cost divided by speed.
        speeds: Vec<f64> = Vec::new(),
        /// The regions of builders 0, 1, ...; the seed of the network places the others.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        regions: Vec<String> = Vec::new(),
        /// The share of the proving budget that a `fit-deadline` builder leaves unused. Default: 20%.
        safety_margin: Option<Share> = None,
        /// The builders that no entry selects are `honest`. Later entries take precedence.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        strategies: Vec<StrategySettings> = Vec::new(),
    }
}

define_table! {
    TimingSettings {
        /// The slot length.
        slot: Duration = Duration(1200 * MILLISECOND),
        /// How much faster than the real world the network and the nodes are. Default: `auto`, which is 12s divided by
        /// the slot, so that a 1.2s run is a 12s run divided by ten.
        speedup: Option<Speedup> = None,
        /// Validators prevote until this long into the slot.
        prevote_deadline: SlotTime = SlotTime::from_percent(25),
        /// Validators vote until this long into the slot, and then freeze their view.
        observation_deadline: SlotTime = SlotTime::from_percent(75),
        /// A payload that arrives later into the slot makes a view `late`. Default: `observation_deadline`.
        payload_deadline: Option<SlotTime> = None,
        /// Builders bid this long before the slot starts.
        bid_cutoff: SlotTime = SlotTime::from_percent(10),
        /// The wait for a peer's response before other peers are tried. It should exceed the longest round trip.
        relay_timeout: SlotTime = SlotTime::from_percent(5),
        /// The time for which an aggregator waits for the rest of its group after the first attestation.
        aggregator_timeout: SlotTime = SlotTime::from_percent(2),
        /// Each node's clock is off by up to this much, in either direction.
        clock_skew: SlotTime = SlotTime::from_real_world(20 * MILLISECOND),
    }
}

define_table! {
    ProtocolSettings {
        /// `view-merge`, `view-merge-unsigned`, `frozen-only`, `committee`, or a rule added to `slotsim-spec`.
        voting_rule: String = "view-merge".into(),
        /// Values for the parameters that an added voting rule declares: times, or shares of the validators.
        #[serde(skip_serializing_if = "BTreeMap::is_empty")]
        rule_parameters: BTreeMap<String, SlotTime> = BTreeMap::new(),
        /// What honest proposers and builders prefer: `adaptive`, `simple`, or a strategy added to `slotsim-strategy`.
        /// Default: `adaptive`.
        strategy: Option<String> = None,
        /// How many of `prover.systems` must prove a block. Default: more than half.
 proof_threshold: Option<u8> = None,
/// Default: `scheduled`.
        proposer_selection: Option<ProposerSelectionName> = None,
        /// When `timely` validators sign their observations. Default: `on-demand`.
        observations: Option<ObservationModeName> = None,
        availability: AvailabilityMode = AvailabilityMode::Full,
        /// Shards that each validator samples under `sampling`. Default: 16, or every other validator's if fewer.
        sample_count: Option<u32> = None,
        /// The share of a payload's N coded shards that rebuilds it. Default: 1/3.
        coding_rate: Option<CodingRate> = None,
        /// The coded shards that each validator holds. Default: 1.
        custody_count: Option<u32> = None,
        /// The seats of the `committee` rule, which are drawn by stake with replacement. Default: 512.
        committee_size: Option<u32> = None,
        /// The `timely` seats that make a block `proven` under `committee`. Default: more than half.
        committee_threshold: Option<u32> = None,
        /// Relays per group of validators that a broadcast starts with. Each also aggregates attestations.
        relay_count: u32 = 1,
        /// The most messages in which a builder sends the shards of a payload. Default: 1024. With more validators
        /// than that, validators relay shards.
        shard_message_limit: Option<u32> = None,
        /// Payloads expire after this many slots, and a certified snapshot then replaces their shards. Default: never.
        custody_retention_slots: Option<u64> = None,
        /// The share of no-ops above which their penalty grows, and below which it shrinks. Default: the penalty is constant.
        noop_target: Option<Share> = None,
    }
}

define_table! {
    PayloadSettings {
        /// The largest valid payload. Lognormal and Pareto draws are capped at it.
        max_size: Size = Size(2_000_000),
        /// Drawn once per slot. Default: uniform from 50kB to `max_size`, or `max_size` with `transactions`.
        size: Option<Distribution<Size>> = None,
        /// Other sizes for given slots. The last matching entry applies.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        overrides: Vec<SizeOverride> = Vec::new(),
    }
}

define_table! {
    ProverSettings {
        /// CPU time of a proof at builder speed 1, drawn once per slot.
        cost: Distribution<SlotTime> = Distribution::Random(RandomDistribution::Lognormal {
            median: SlotTime::from_real_world(1720 * MILLISECOND),
            sigma: 0.2,
        }),
        /// The lognormal sigma of the real proving time around the builder's estimate. Default: 0.
        estimate_error: Option<f64> = None,
        /// The size of a proof on a link. Real proofs are about 300kB.
        proof_wire_size: Size = Size(256),
        /// The time for which a node verifies a proof before it counts or forwards it. Default: none.
        verification_time: Option<SlotTime> = None,
        /// The builder proves with each of these in parallel. Default: one system.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        systems: Vec<ProofSystemSettings> = Vec::new(),
        /// The correlation of the lognormal factors of two systems for one block, from 0 to 1. Default: 0.
        correlation: Option<f64> = None,
        /// Other costs for given slots. The last matching entry applies.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        overrides: Vec<CostOverride> = Vec::new(),
    }
}

define_table! {
    ProofSystemSettings {
        /// The name that `prover-outage` uses. It is required.
        name: String = String::new(),
        /// Multiplies the proving time.
        cost_factor: f64 = 1.0,
        /// The sigma of a further lognormal factor, drawn once per slot.
        cost_sigma: f64 = 0.0,
        /// Default: `prover.proof_wire_size`.
        proof_wire_size: Option<Size> = None,
        /// Default: `prover.verification_time`.
        verification_time: Option<SlotTime> = None,
    }
}

define_table! {
    /// Measured blocks, which replace `payload.size` and `prover.cost`.
    WorkloadSettings {
        /// A CSV file, relative to the scenario file, with a row for each slot. Its columns are `proving_ms` in the real
        /// world or `failed`, `payload_bytes`, and optionally `block_value` in gwei.
        file: Option<String> = None,
        /// Default: `shuffled`, or `sequence` if `format_version` is below 7.
        order: Option<RowOrder> = None,
        /// A resolved scenario has this in place of `file`. Setting `file` replaces it.
        table: Option<WorkloadTable> = None,
    }
}

define_table! {
    /// Transactions that wait in a backlog until a proven block includes them. `payload.size` and `prover.cost` then
    /// describe a full block, and a builder offers the part that the backlog fills.
    TransactionSettings {
        /// Arrivals in a real-world second.
        rate: f64 = 400.0,
        /// The size of each transaction.
        size: Size = Size(250),
    }
}

define_table! {
    /// What a block is worth to its builder, and what a no-op costs.
    EconomicsSettings {
        /// The standard deviation of the change in a block's value during one slot, as a share of its value at the bid.
        value_volatility: Share = Share::from_percent(30),
        /// What the builder of a no-op pays on top of its bid, as a share of the bid.
        noop_penalty: Share = Share::ZERO,
        /// What each no-op above `protocol.noop_target` adds to `noop_penalty`. Default: 10%.
        penalty_step: Option<Share> = None,
        /// The share of a 1MB block's value that is proportional to the payload size.
        size_weight: Share = Share::from_percent(25),
        /// The share of a median block's value that is proportional to the proving cost.
        cost_weight: Share = Share::from_percent(25),
        /// When in the slot a `rational` builder decides whether to release its proof. Default: as late as it expects
        /// the proof to be on time.
        decision_time: Option<SlotTime> = None,
        /// What builders believe about the longest proving time with which a block is proven. Default: measured before
        /// the run.
        proving_budget: Option<ProvingBudgetSettings> = None,
        /// Replaces `decision_time` or `proving_budget` for some builders. Later entries take precedence.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        overrides: Vec<EconomicsOverride> = Vec::new(),
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct EconomicsOverride {
    pub builders: NodeSelection,
    pub decision_time: Option<SlotTime>,
    pub proving_budget: Option<ProvingBudgetSettings>,
}

/// A normal distribution.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct ProvingBudgetSettings {
    pub mean: SlotTime,
    pub deviation: SlotTime,
    pub late_payloads: Option<LatePayloadSettings>,
    /// The chance that the proofs which a `rational` builder releases at `decision_time` are in time. Default: that of a
    /// proving time of `decision_time`.
    pub release_probability: Option<Share>,
}

/// A block of at least `min_size` is a no-op with `probability`, whatever its proving time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct LatePayloadSettings {
    pub min_size: Size,
    pub probability: Share,
}

define_table! {
    NetworkSettings {
        /// Decides each node's region and class, and each pair's latency, so that runs with other seeds share them. Default: `seed`.
        seed: Option<u64> = None,
        /// Supplies `regions`, `round_trip_times` and `classes` where they are not given.
        profile: ProfileName = ProfileName::Global,
        /// Real-world latency is divided, and bandwidth multiplied, by this. Default: `timing.speedup`, or 1
        /// under the transport `host`.
        time_scale: Option<f64> = None,
        gossip: GossipName = GossipName::Segmented,
        /// Default: `tcp`, or `ideal` if `format_version` is 1.
        transport: Option<TransportName> = None,
        /// The algorithm of every TCP connection. Default: `reno`.
        congestion_control: Option<CongestionControlName> = None,
        /// The share of packets that are lost, and that TCP retransmits. The `loss` fault drops whole messages instead.
        packet_loss: Share = Share::ZERO,
        /// The real-world time for which the router of each uplink queues packets before it drops them. It needs `cubic` or
        /// `bbr`. Default: a busy uplink slows its senders without loss.
        uplink_buffer: Option<Duration> = None,
        /// Each pair's latency differs from the matrix by up to this share, in either direction.
        pair_spread: Share = Share::from_percent(10),
        /// Each message's latency exceeds its pair's by up to this share.
        jitter: Share = Share::from_percent(10),
        /// A link drops a message that would wait longer than this in its queue.
        max_queue_delay: SlotTime = SlotTime::from_percent(100),
        /// Real-world round-trip times between regions: a square matrix, or one triangle with its diagonal.
        round_trip_times: Option<Vec<Vec<MatrixEntry>>> = None,
        /// A CSV file of real-world round-trip times in milliseconds, relative to the scenario file: a matrix with region
        /// names, or the columns `source`, `destination` and `round_trip_ms`.
        latency_file: Option<String> = None,
        regions: Option<Vec<RegionSettings>> = None,
        /// Kinds of connection. Validators get them by share; builders get the one with the fastest uplink.
        classes: Option<Vec<ClassSettings>> = None,
        /// Sets the region or class of given nodes. Later entries take precedence.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        overrides: Vec<NodeOverride> = Vec::new(),
        mesh: MeshSettings = Default::default(),
    }
}

define_table! {
    /// Parameters of payload gossip. All but `chunk_size` and `stripe_count` are gossipsub's.
    MeshSettings {
        /// Payload bytes per message, at most 64KiB.
        chunk_size: Size = Size(MAX_CHUNK_BYTES.into()),
        /// Gossip peers per node.
        peer_count: u32 = 20,
        /// D: the target number of mesh peers.
        degree: u32 = 8,
        /// D_low: below this a node adds mesh peers. Default: three quarters of `degree`.
        degree_low: Option<u32> = None,
        /// D_high: above this a node removes mesh peers. Default: one and a half times `degree`.
        degree_high: Option<u32> = None,
        /// D_lazy: peers outside the mesh that get announcements. Default: a quarter of them, and at least 6.
        lazy_degree: Option<u32> = None,
        /// The heartbeat interval. Default: Ethereum's 0.7s, divided by the speedup.
        heartbeat: Option<SlotTime> = None,
        /// `whole` drops a forward that would wait this long behind another message. Default: 1s, divided by the speedup.
        forward_timeout: Option<SlotTime> = None,
        /// The implementation of gossipsub to follow where they differ.
        library: LibraryName = LibraryName::RustLibp2p,
        /// Under `whole` the publisher sends to all its peers, and not only to `degree`. Default: that of `library`, which
        /// is false for `go-libp2p` only.
        flood_publish: Option<bool> = None,
        /// Validators delay the forwards that would hold up their votes and the next block. With `false` they write
        /// every forward at once, as gossipsub does. Default: true.
        pace_forwards: Option<bool> = None,
        /// Trees over which `segmented` spreads the chunks, at most 16.
        stripe_count: u32 = 4,
    }
}

define_table! {
    /// Settings that only the virtual engine reads.
    VirtualSettings {
        /// Uses real payload bytes and signatures instead of models. It tests the models, but is far slower, so it is
        /// meant for small runs.
        real_backend: bool = false,
        /// Multiplies the modelled time of signatures, hashing, coding and fsync, but not of proving. 0 makes them free.
        /// Default: 1 divided by `timing.speedup`.
        work_time_factor: Option<f64> = None,
    }
}

define_table! {
    /// Selects the events to trace. With neither `validators` nor `builders`, every node is traced.
    TraceSettings {
        validators: Option<NodeSelection> = None,
        builders: Option<NodeSelection> = None,
        /// Default: every slot.
        slots: Option<IndexRanges> = None,
    }
}

define_table! {
    NodeOverride {
        validators: Option<NodeSelection> = None,
        builders: Option<NodeSelection> = None,
        /// The name of a region.
        region: Option<String> = None,
        /// The name of a class.
        class: Option<String> = None,
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct SizeOverride {
    pub slots: IndexRanges,
    pub size: Distribution<Size>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct CostOverride {
    pub slots: IndexRanges,
    pub cost: Distribution<SlotTime>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct RegionSettings {
    pub name: String,
    /// The share of nodes. The shares of all regions sum to 100%, or are all node counts.
    pub share: Proportion,
}

/// A kind of connection, in real-world units.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct ClassSettings {
    pub name: String,
    /// The share of validators. The shares of all classes sum to 100%, or are all node counts.
    pub share: Proportion,
    pub uplink: Bandwidth,
    pub downlink: Bandwidth,
    /// One-way latency that this end adds to every message. Default: none.
    pub access_latency: Option<Duration>,
    /// The share of packets that this end loses in each direction, besides `network.packet_loss`. Default: none.
    pub packet_loss: Option<Share>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct StrategySettings {
    pub builders: NodeSelection,
    pub strategy: Strategy,
}

/// `honest` bids by its chance to prove in time, and releases its proof at once. `rational` bids the same, but holds its
/// proof and withholds it when that pays. `naive` is honest, but bids as if every proof were on time. `fit-deadline` is
/// honest, and shrinks its block until the estimated proving time fits the budget less `builders.safety_margin`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, Saveable)]
#[serde(rename_all = "kebab-case")]
pub enum Strategy {
    Honest,
    Rational,
    Naive,
    FitDeadline,
}

/// The rows of a workload file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct WorkloadTable {
    /// The file from which the rows were read.
    pub source: String,
    pub csv: Arc<str>,
}

/// `shuffled` takes every row once in a seeded order, and then again in another; `sequence` gives slot 1 the first row, and
/// repeats at the end; `random` draws a whole row for each slot, with replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum RowOrder {
    Shuffled,
    Sequence,
    Random,
}

/// `scheduled` follows the seeded schedule; `skip-absent` skips validators that did not sign a recent certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ProposerSelectionName {
    Scheduled,
    SkipAbsent,
}

/// `on-demand` omits the observations of a slot in which every node has everything early; `always` omits nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ObservationModeName {
    OnDemand,
    // Only the scenarios of existing runs may have this value.
    #[schemars(skip)]
    OnDemandVolatile,
    Always,
}

/// What a validator needs, besides its own shard, to have a payload: all of it, or random samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum AvailabilityMode {
    Full,
    Sampling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum ProfileName {
    Global,
    Lan,
}

/// `segmented` forwards chunks as they arrive; `whole` behaves as gossipsub does with one large message;
/// `announced` pushes each chunk to two mesh peers and announces it to the rest, as in EIP-8411.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum GossipName {
    Segmented,
    Whole,
    Announced,
}

/// `rust-libp2p` requests a message from one announcer at a time. `go-libp2p` requests it from every announcer, and has
/// larger meshes. `nim-libp2p` is like `rust-libp2p`, but floods only the peers that its uplink serves in a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum LibraryName {
    RustLibp2p,
    GoLibp2p,
    NimLibp2p,
}

/// `tcp` has slow start on a new connection and after idle time; `tcp-warm` has it on a new connection only; `ideal` has
/// no congestion window, packet headers or packet loss; `host` has no link model, and measures the hosts' real network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum TransportName {
    Tcp,
    TcpWarm,
    Ideal,
    Host,
}

/// Linux's algorithms of these names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum CongestionControlName {
    Cubic,
    Bbr,
    Reno,
}

/// The unchanged contents of a data file, for the copy in a run directory.
#[derive(Clone, Debug, PartialEq)]
pub struct DataFile {
    /// The file name of the copy.
    pub name: &'static str,
    pub bytes: Arc<[u8]>,
    /// Lines for the user: the path, the row count, the columns that were used and ignored, and their figures.
    pub description: String,
}

impl Settings {
    /// Returns whether no fault, workload or queue links the outcome of a slot to those of earlier ones.
    pub fn has_independent_slots(&self) -> bool {
        self.faults.iter().all(|fault| fault.kind.get_definition().is_builder_fault())
            && (self.workload.table.is_none() || self.get_row_order() != RowOrder::Sequence)
            && self.transactions.is_none()
            && self.protocol.noop_target.is_none()
    }

    /// Returns `default` from `first_version` of the format on, and `earlier_default` before it. A stored scenario has its
    /// `format_version` and omits the keys that are `None`, so such a key keeps the default with which it was run.
    pub fn select_default<T>(&self, first_version: u32, default: T, earlier_default: T) -> T {
        if self.format_version >= first_version { default } else { earlier_default }
    }

    /// Returns false for a stored run whose genesis has rounded stakes.
    pub(crate) fn has_exact_stakes(&self) -> bool {
        self.select_default(7, true, self.validators.has_exact_stakes)
    }

    /// Returns `workload.order`, or its default.
    pub fn get_row_order(&self) -> RowOrder {
        self.workload.order.unwrap_or(self.select_default(7, RowOrder::Shuffled, RowOrder::Sequence))
    }

    /// Returns `network.transport`, or its default.
    pub fn get_transport(&self) -> TransportName {
        self.network.transport.unwrap_or(self.select_default(2, TransportName::Tcp, TransportName::Ideal))
    }

    /// Returns `network.congestion_control`, or its default.
    pub fn get_congestion_control(&self) -> CongestionControlName {
        self.network.congestion_control.unwrap_or(CongestionControlName::Reno)
    }

    /// Returns the value of `timing.speedup`.
    pub fn get_speedup(&self) -> f64 {
        match self.timing.speedup {
            Some(Speedup::Factor(factor)) => factor,
            None | Some(Speedup::Auto) => REAL_WORLD_SLOT.0 as f64 / self.timing.slot.0 as f64,
        }
    }

    /// Fails unless `timing.speedup` is set, if a study compares these settings with `other` ones of another slot length.
    pub fn require_speedup(&self, other: &Settings) -> Result<(), ScenarioError> {
        let message = "it must be set when `timing.slot` varies; add `--set timing.speedup=1` to keep the network and \
                       the nodes at their real-world speed, or `--set timing.speedup=auto` to scale them with the slot";
        match self.timing.slot != other.timing.slot && self.timing.speedup.and(other.timing.speedup).is_none() {
            true => Err(SettingError::new("timing.speedup", message).locate_at("scenario", None)),
            false => Ok(()),
        }
    }

    /// Returns the protocol time that stands for [`REAL_WORLD_SLOT`].
    pub(crate) fn get_scaled_real_world_slot(&self) -> Duration {
        Duration((REAL_WORLD_SLOT.0 as f64 / self.get_speedup()).round() as Nanos)
    }

    /// Returns whether the times under the dotted `key` are physical: their form `3s/12s` follows the speedup, not the slot.
    pub fn has_physical_times(key: &str) -> bool {
        match key.split('.').collect::<Vec<_>>()[..] {
            ["before", _, ref table_key @ ..] => Settings::has_physical_times(&table_key.join(".")),
            ["prover", ..] | ["timing", "clock_skew"] | ["faults", _, "cost"] => true,
            _ => false,
        }
    }

    pub(crate) fn resolve_physical_time(&self, time: SlotTime) -> Duration {
        time.to_physical_duration(self.timing.slot.0, self.get_scaled_real_world_slot())
    }

    /// Returns `network.time_scale`, or its default.
    pub fn get_network_time_scale(&self) -> f64 {
        self.network.time_scale.unwrap_or(match self.get_transport() {
            TransportName::Host => 1.0,
            _ => self.get_speedup(),
        })
    }

    /// Returns `virtual.work_time_factor`, or its default.
    pub fn get_work_time_factor(&self) -> f64 {
        self.virtual_engine
            .work_time_factor
            .unwrap_or(self.get_scaled_real_world_slot().0 as f64 / REAL_WORLD_SLOT.0 as f64)
    }
}

/// Returns the JSON Schema of a scenario file, for editors. It uses draft 7, which TOML editors support best.
pub fn generate_json_schema() -> String {
    let schema = schemars::generate::SchemaSettings::draft07().into_generator().into_root_schema_for::<Settings>();
    format!("{:#}\n", schema.as_value())
}
