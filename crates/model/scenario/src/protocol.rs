//! Validates the protocol parameters of a scenario and resolves them to a [`Config`].

use crate::proof_systems::apply_proof_settings;
use crate::rule_parameters::resolve_rule_parameters;
use crate::settings::{
    AvailabilityMode, CongestionControlName, GossipName, LibraryName, ObservationModeName, ProposerSelectionName,
    Settings, TimingSettings, TransportName,
};
use crate::stakes::resolve_stakes;
use slotsim_types::{
    Availability, Config, CongestionControl, GossipConfig, GossipMode, GossipsubLibrary, MAX_CHUNK_BYTES,
    MAX_STRIPE_COUNT, MILLISECOND, MIN_SHARD_MESSAGE_LIMIT, NOOP_UNIT, Nanos, ObservationMode, ProposerSelection,
    SECOND, Timing, TransactionArrivals, TransportModel,
};
use slotsim_values::error::{SettingError, SettingResult, check_range, find_name};
use slotsim_values::units::{Duration, Share, Size, SlotTime};

const MAX_VALIDATOR_COUNT: u32 = 100_000;
const MAX_SHARD_MESSAGE_LIMIT: u32 = 30_000;
const MAX_BUILDER_COUNT: u32 = 1_000;
const MAX_PAYLOAD_SIZE: Size = Size(16_000_000);

const MAX_PEER_COUNT: u32 = 256;
const MAX_TRANSACTION_RATE: f64 = 1e6;
const DEFAULT_COMMITTEE_SIZE: u32 = 512;
const DEFAULT_SAMPLE_COUNT: u32 = 16;

/// Returns the protocol parameters. The caller sets `chain_id` and `placements`.
pub(crate) fn resolve_config(settings: &Settings, voting_rules: &[&str]) -> SettingResult<Config> {
    let validator_count = check_range("validators.count", settings.validators.count, 3..=MAX_VALIDATOR_COUNT)?;
    let builder_count = check_range("builders.count", settings.builders.count, 1..=MAX_BUILDER_COUNT)?;
    let mut config = Config::new_uniform(validator_count, builder_count);
    // TOML integers are signed, and the resolved scenario is written as TOML.
    config.seed = check_range("seed", settings.seed, 0..=i64::MAX as u64)?;
    config.stakes = resolve_stakes(settings)?;
    apply_timing(&mut config.timing, &settings.timing).map_err(|error| error.prefix_key("timing"))?;
    apply_gossip(&mut config.gossip, settings, &config.timing).map_err(|error| error.prefix_key("network.mesh"))?;
    config.transport = match settings.get_transport() {
        TransportName::Tcp => TransportModel::Tcp,
        TransportName::TcpWarm => TransportModel::TcpWarm,
        TransportName::Ideal => TransportModel::Ideal,
        TransportName::Host => TransportModel::Host,
    };
    config.congestion_control = match settings.get_congestion_control() {
        CongestionControlName::Cubic => CongestionControl::Cubic,
        CongestionControlName::Bbr => CongestionControl::Bbr,
        CongestionControlName::Reno => CongestionControl::Reno,
    };

    let protocol = &settings.protocol;
    find_name("protocol.voting_rule", "voting rule", &protocol.voting_rule, voting_rules)?;
    let rule = &mut config.voting_rule;
    rule.name.clone_from(&protocol.voting_rule);
    let committee_size =
        protocol.committee_size.unwrap_or(settings.select_default(7, DEFAULT_COMMITTEE_SIZE, rule.committee_size));
    rule.committee_size = check_range("protocol.committee_size", committee_size, 1..=MAX_VALIDATOR_COUNT)?;
    let threshold = protocol.committee_threshold.unwrap_or(committee_size / 2 + 1);
    rule.committee_threshold = check_range("protocol.committee_threshold", threshold, 1..=committee_size)?;
    let list_parameters =
        |name| slotsim_spec::voting::find_rule(name).map(|rule| rule.list_parameters()).unwrap_or_default();
    let all_parameters = Vec::from_iter(voting_rules.iter().copied().map(list_parameters));
    let parameters = list_parameters(&rule.name);
    config.voting_rule.parameters =
        resolve_rule_parameters(&config, parameters, &all_parameters, &protocol.rule_parameters)?;

    if let Some(name) = &protocol.strategy {
        find_name("protocol.strategy", "strategy", name, &slotsim_strategy::list_strategy_names())?;
    }
    config.strategy.clone_from(&protocol.strategy);
    config.proposer_selection = match protocol.proposer_selection {
        None | Some(ProposerSelectionName::Scheduled) => ProposerSelection::Scheduled,
        Some(ProposerSelectionName::SkipAbsent) => ProposerSelection::SkipAbsent,
    };
    config.observation_mode = match protocol.observations {
        None | Some(ObservationModeName::OnDemand) => ObservationMode::OnDemand,
        Some(ObservationModeName::OnDemandVolatile) => ObservationMode::OnDemandVolatile,
        Some(ObservationModeName::Always) => ObservationMode::Always,
    };

    let sample_count = protocol.sample_count.unwrap_or(DEFAULT_SAMPLE_COUNT.min(validator_count - 1));
    check_range("protocol.sample_count", sample_count, 1..=validator_count - 1)?;
    config.availability = match protocol.availability {
        AvailabilityMode::Full => Availability::Full,
        AvailabilityMode::Sampling => Availability::Sampling { sample_count },
    };
    config.relay_count = check_range("protocol.relay_count", protocol.relay_count, 1..=16)?;
    config.shard_message_limit = protocol
        .shard_message_limit
        .map(|limit| {
            check_range("protocol.shard_message_limit", limit, MIN_SHARD_MESSAGE_LIMIT..=MAX_SHARD_MESSAGE_LIMIT)
        })
        .transpose()?;
    crate::coding::apply_coding(&mut config, protocol).map_err(|error| error.prefix_key("protocol"))?;
    config.custody_retention_slots = protocol
        .custody_retention_slots
        .map(|slot_count| check_range("protocol.custody_retention_slots", slot_count, 1..=u32::MAX.into()))
        .transpose()?;
    config.max_payload_bytes =
        check_range("payload.max_size", settings.payload.max_size, Size(1)..=MAX_PAYLOAD_SIZE)?.0 as u32;
    config.transactions = resolve_transactions(settings).map_err(|error| error.prefix_key("transactions"))?;
    let check_target = |target| check_range("protocol.noop_target", target, Share::ZERO..=Share::ONE);
    config.noop_target =
        protocol.noop_target.map(check_target).transpose()?.map(|target| target.multiply(NOOP_UNIT as i64) as u64);
    apply_proof_settings(&mut config, settings)?;
    Ok(config)
}

fn resolve_transactions(settings: &Settings) -> SettingResult<Option<TransactionArrivals>> {
    let Some(transactions) = &settings.transactions else { return Ok(None) };
    let slot_seconds = settings.timing.slot.0 as f64 * settings.get_speedup() / SECOND as f64;
    let rate = check_range("rate", transactions.rate, 0.001..=MAX_TRANSACTION_RATE)?;
    Ok(Some(TransactionArrivals {
        count_per_kiloslot: (1000.0 * rate * slot_seconds).round().max(1.0) as u64,
        size_bytes: check_range("size", transactions.size, Size(1)..=settings.payload.max_size)?.0 as u32,
    }))
}

/// Fails for a value that an existing run may have, and a new one may not.
pub(crate) fn check_removed_settings(settings: &Settings) -> SettingResult {
    if settings.protocol.observations == Some(ObservationModeName::OnDemandVolatile) {
        let message = "`on-demand-volatile` is no longer supported, because a crash could drop a timely proof; \
                       set `on-demand`";
        return Err(SettingError::new("protocol.observations", message));
    }
    // Retries repeat at this interval, so the events of a slot grow with its reciprocal.
    let (slot, timeout) = (settings.timing.slot, settings.timing.relay_timeout.to_duration(settings.timing.slot.0));
    if timeout.0 < slot.0 / 1000 {
        let message = format!("{timeout} must be at least 0.1% of the slot of {slot}");
        return Err(SettingError::new("timing.relay_timeout", message));
    }
    Ok(())
}

fn apply_timing(timing: &mut Timing, settings: &TimingSettings) -> SettingResult {
    let slot = check_range("slot", settings.slot, Duration(10 * MILLISECOND)..=Duration(120 * SECOND))?;
    let describe_time = |time: SlotTime| match time {
        SlotTime::Duration(duration) => duration.to_string(),
        share => format!("{share} ({})", time.to_duration(slot.0)),
    };
    let resolve_time = |key: &str, time: SlotTime| match time.to_duration(slot.0).0 {
        nanos if 0 < nanos && nanos < slot.0 => Ok(nanos),
        _ => Err(SettingError::new(
            key,
            format!("{} must be positive and shorter than the slot of {slot}", describe_time(time)),
        )),
    };
    timing.slot_duration = slot.0;
    timing.prevote_deadline = resolve_time("prevote_deadline", settings.prevote_deadline)?;
    timing.observation_deadline = resolve_time("observation_deadline", settings.observation_deadline)?;
    timing.bid_cutoff = resolve_time("bid_cutoff", settings.bid_cutoff)?;
    timing.relay_timeout = resolve_time("relay_timeout", settings.relay_timeout)?;
    timing.aggregator_timeout = resolve_time("aggregator_timeout", settings.aggregator_timeout)?;
    if timing.prevote_deadline >= timing.observation_deadline {
        let is_prevote_default = settings.prevote_deadline == TimingSettings::default().prevote_deadline;
        return Err(SettingError::new(
            if is_prevote_default { "observation_deadline" } else { "prevote_deadline" },
            format!(
                "deadlines are out of order: prevote_deadline {} must precede observation_deadline {}",
                describe_time(settings.prevote_deadline),
                describe_time(settings.observation_deadline),
            ),
        ));
    }
    if let Some(time) = settings.payload_deadline {
        let deadline = resolve_time("payload_deadline", time)?;
        if deadline > timing.observation_deadline {
            let [payload, observation] = [time, settings.observation_deadline].map(describe_time);
            let message = format!(
                "deadlines are out of order: payload_deadline {payload} must not follow observation_deadline {observation}"
            );
            return Err(SettingError::new("payload_deadline", message));
        }
        timing.payload_deadline = Some(deadline).filter(|&deadline| deadline < timing.observation_deadline);
    }
    Ok(())
}

fn apply_gossip(gossip: &mut GossipConfig, settings: &Settings, timing: &Timing) -> SettingResult {
    let (network, mesh) = (&settings.network, &settings.network.mesh);
    gossip.mode = match network.gossip {
        GossipName::Segmented => GossipMode::Segmented,
        GossipName::Whole => GossipMode::Whole,
        GossipName::Announced => GossipMode::Announced,
    };
    gossip.library = match mesh.library {
        LibraryName::RustLibp2p => GossipsubLibrary::Rust,
        LibraryName::GoLibp2p => GossipsubLibrary::Go,
        LibraryName::NimLibp2p => GossipsubLibrary::Nim,
    };
    gossip.has_flood_publishing = mesh.flood_publish.unwrap_or(gossip.library != GossipsubLibrary::Go);
    gossip.is_unpaced = mesh.pace_forwards == Some(false);
    gossip.chunk_bytes =
        check_range("chunk_size", mesh.chunk_size, Size(1024)..=Size(MAX_CHUNK_BYTES.into()))?.0 as u32;
    gossip.peer_count = check_range("peer_count", mesh.peer_count, 2..=MAX_PEER_COUNT)?;
    let degree = check_range("degree", mesh.degree, 1..=mesh.peer_count)?;
    gossip.mesh_degree = degree;
    gossip.mesh_degree_low =
        check_range("degree_low", mesh.degree_low.unwrap_or((3 * degree).div_ceil(4)), 1..=degree)?;
    let degree_high = mesh.degree_high.unwrap_or((3 * degree / 2).min(MAX_PEER_COUNT));
    gossip.mesh_degree_high = check_range("degree_high", degree_high, degree..=MAX_PEER_COUNT)?;
    let lazy_degree = mesh.lazy_degree.unwrap_or(gossip.get_default_lazy_degree());
    gossip.lazy_degree = check_range("lazy_degree", lazy_degree, 0..=MAX_PEER_COUNT)?;
    let slot = timing.slot_duration;
    let real_world_slot = settings.select_default(7, settings.get_scaled_real_world_slot().0, slot);
    gossip.second = (real_world_slot != slot).then_some(real_world_slot / 12);
    let resolve_time = |key, time: Option<SlotTime>, default_milliseconds, min_duration: Nanos| match time {
        Some(time) => check_range(key, time.to_duration(slot), Duration(min_duration)..=Duration(100 * slot)),
        None => Ok(Duration(gossip.scale_milliseconds(timing, default_milliseconds).max(min_duration))),
    };
    (gossip.heartbeat, gossip.forward_timeout) = (
        resolve_time("heartbeat", mesh.heartbeat, 700, slot / 1000)?.0,
        resolve_time("forward_timeout", mesh.forward_timeout, 1000, 0)?.0,
    );
    gossip.stripe_count = check_range("stripe_count", mesh.stripe_count, 1..=MAX_STRIPE_COUNT)?;
    Ok(())
}
