//! Validates the `[network]` table and resolves it to a [`Topology`].

use crate::latency_matrix::{LATENCY_RANGE, resolve_matrix};
use crate::settings::{ClassSettings, GossipName, NodeOverride, ProfileName, Settings};
use slotsim_link::{LinkClass, NodeAssignment, Profile, Region, Topology, TopologyOptions};
use slotsim_types::{Config, CongestionControl, MILLISECOND, Nanos, Placement, SECOND, TransportModel, derive_random};
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::selection::{LabelKind, NodeGroup, NodeLabels, NodeSet, SelectionScope};
use slotsim_values::units::BANDWIDTH_RANGE;
use slotsim_values::units::{Duration, Proportion, Share};
use std::ops::RangeInclusive;

/// The most regions, and the most classes.
pub(crate) const MAX_ENTRY_COUNT: usize = 256;

const PACKET_LOSS_RANGE: RangeInclusive<Share> = Share::ZERO..=Share::from_percent(20);

/// Shares may miss 100% by this much, so that three of `33.3%` are accepted.
const SHARE_SUM_TOLERANCE: Share = Share::from_percent(1);

pub(crate) fn resolve_topology(
    settings: &Settings,
    config: &Config,
    is_new_run: bool,
) -> SettingResult<(Topology, NodeLabels)> {
    let prefix_key = |error: SettingError| error.prefix_key("network");
    let profile = resolve_profile(settings, config).map_err(prefix_key)?;
    // TOML integers are signed.
    let network_seed = check_range("network.seed", settings.network.seed.unwrap_or(config.seed), 0..=i64::MAX as u64)?;
    let mut labels = NodeLabels {
        format_version: settings.format_version,
        is_new_run,
        region_names: profile.regions.iter().map(|region| region.name.clone()).collect(),
        class_names: profile.classes.iter().map(|class| class.name.clone()).collect(),
        assignments: profile.assign_nodes(network_seed, config.validator_count, config.builder_count),
    };
    place_builders(&mut labels, &settings.builders.regions, config)?;
    let topology = create_topology(settings, config, &profile, &mut labels, network_seed).map_err(prefix_key)?;
    Ok((topology, labels))
}

/// Moves the first builders to `regions`.
fn place_builders(labels: &mut NodeLabels, regions: &[String], config: &Config) -> SettingResult {
    if regions.len() > config.builder_count as usize {
        let message = format!("{} entries exceed builders.count, {}", regions.len(), config.builder_count);
        return Err(SettingError::new("builders.regions", message));
    }
    for (index, (builder, name)) in config.iter_builders().zip(regions).enumerate() {
        let rename_key = |error: SettingError| SettingError::new(format!("builders.regions.{index}"), error.message);
        labels.assignments[builder.as_usize()].region =
            labels.find_label(LabelKind::Region, name).map_err(rename_key)?;
    }
    Ok(())
}

/// Applies `network.overrides` to `labels`, and returns their topology. The keys of errors are relative to `network`.
fn create_topology(
    settings: &Settings,
    config: &Config,
    profile: &Profile,
    labels: &mut NodeLabels,
    network_seed: u64,
) -> SettingResult<Topology> {
    let network = &settings.network;
    for (index, node_override) in network.overrides.iter().enumerate() {
        let seed = derive_random(network_seed, "link-override", &[index as u64]);
        // A selection sees the links that the earlier overrides have left.
        let config =
            &Config { placements: list_placements(&labels.assignments, profile), seed: network_seed, ..config.clone() };
        apply_override(labels, node_override, config, seed)
            .map_err(|error| error.prefix_key(format!("overrides.{index}")))?;
    }
    if config.transport == TransportModel::Host && settings.get_network_time_scale() != 1.0 {
        return Err(SettingError::new("time_scale", "the transport `host` cannot scale a real network; expected 1"));
    }
    let slot_duration = config.timing.slot_duration;
    let max_queue_delay = network.max_queue_delay.to_duration(slot_duration);
    let options = TopologyOptions {
        seed: config.seed,
        time_scale: check_range("time_scale", settings.get_network_time_scale(), 0.01..=10_000.0)?,
        tick: config.timing.get_tick(),
        pair_spread: check_range("pair_spread", network.pair_spread, Share::ZERO..=Share::from_percent(90))?.as_f64(),
        jitter: check_range("jitter", network.jitter, Share::ZERO..=Share::ONE)?.as_f64(),
        max_queue_delay: check_range("max_queue_delay", max_queue_delay, Duration(0)..=Duration(100 * slot_duration))?
            .0,
        has_priority_queues: network.gossip != GossipName::Whole,
        transport: config.transport,
        congestion_control: config.congestion_control,
        packet_loss: resolve_packet_loss(network.packet_loss, config)?,
        uplink_buffer: network.uplink_buffer.map(|time| resolve_uplink_buffer(time, config)).transpose()?,
    };
    let mut topology = Topology::new(profile, &labels.assignments, options);
    topology.set_pair_seed(network_seed);
    if settings.format_version >= 4 {
        topology.restart_draws_each_slot(slot_duration);
    }
    Ok(topology)
}

fn resolve_packet_loss(packet_loss: Share, config: &Config) -> SettingResult<f64> {
    if config.transport.is_ideal() && packet_loss != Share::ZERO {
        let message = "the transport `ideal` has no packets; set `network.transport` to `tcp` or `tcp-warm`";
        return Err(SettingError::new("packet_loss", message));
    }
    Ok(check_range("packet_loss", packet_loss, PACKET_LOSS_RANGE)?.as_f64())
}

fn resolve_uplink_buffer(time: Duration, config: &Config) -> SettingResult<Nanos> {
    if config.transport.is_ideal() || config.congestion_control == CongestionControl::Reno {
        let message = "it needs a TCP transport, with `network.congestion_control` set to `cubic` or `bbr`";
        return Err(SettingError::new("uplink_buffer", message));
    }
    Ok(check_range("uplink_buffer", time, Duration(MILLISECOND)..=Duration(10 * SECOND))?.0)
}

pub(crate) fn create_base_profile(name: ProfileName) -> Profile {
    match name {
        ProfileName::Global => Profile::new_global(),
        ProfileName::Lan => Profile::new_lan(),
    }
}

fn resolve_profile(settings: &Settings, config: &Config) -> SettingResult<Profile> {
    let network = &settings.network;
    let mut profile = create_base_profile(network.profile);
    if let Some(regions) = &network.regions {
        let weights =
            resolve_weights("regions", regions.iter().map(|region| (region.name.as_str(), region.share)).collect())?;
        profile.regions =
            regions.iter().zip(weights).map(|(region, weight)| Region { name: region.name.clone(), weight }).collect();
    }
    let region_count = profile.regions.len();
    let region_names: Vec<&str> = profile.regions.iter().map(|region| region.name.as_str()).collect();
    match &network.round_trip_times {
        // Runs that recorded version 1 took every zero literally.
        Some(rows) => profile.round_trip_times = resolve_matrix(rows, &region_names, settings.format_version == 1)?,
        None if network.regions.is_some() => {
            let message =
                format!("`round_trip_times` is missing; expected {region_count} rows of {region_count} times");
            return Err(SettingError::new("regions", message));
        }
        None => {}
    }
    if let Some(classes) = &network.classes {
        let weights =
            resolve_weights("classes", classes.iter().map(|class| (class.name.as_str(), class.share)).collect())?;
        profile.classes = classes
            .iter()
            .enumerate()
            .map(|(index, class)| {
                resolve_class(class, weights[index], config)
                    .map_err(|error| error.prefix_key(format!("classes.{index}")))
            })
            .collect::<SettingResult<_>>()?;
    }
    Ok(profile)
}

/// Checks that the names of regions or classes are distinct, and returns their shares in parts per billion.
fn resolve_weights(key: &str, entries: Vec<(&str, Proportion)>) -> SettingResult<Vec<u64>> {
    if entries.len() > MAX_ENTRY_COUNT {
        return Err(SettingError::new(key, format!("{} entries exceed the limit of {MAX_ENTRY_COUNT}", entries.len())));
    }
    for (index, (name, _)) in entries.iter().enumerate() {
        if entries[..index].iter().any(|(earlier_name, _)| earlier_name == name) {
            return Err(SettingError::new(format!("{key}.{index}.name"), format!("`{name}` is defined twice")));
        }
    }
    let values = entries.iter().map(|(_, proportion)| match proportion {
        Proportion::Percentage(share) => share.as_f64(),
        Proportion::Number(number) => *number,
    });
    let total: f64 = values.clone().sum();
    let is_complete = |unit: f64| Share::from_f64(total / unit).0.abs_diff(Share::ONE.0) <= SHARE_SUM_TOLERANCE.0;
    let are_numbers = entries.iter().all(|(_, proportion)| matches!(proportion, Proportion::Number(_)));
    let unit = if is_complete(1.0) {
        1.0
    } else if are_numbers
        && total.is_normal()
        && (values.clone().all(|value| value.fract() == 0.0) || is_complete(100.0))
    {
        total
    } else {
        let total = Share::from_f64(total);
        let message =
            format!("the shares sum to {total}; expected 100%, or node counts (whole numbers) in every entry");
        return Err(SettingError::new(key, message));
    };
    Ok(values.map(|value| Share::from_f64(value / unit).0).collect())
}

fn resolve_class(class: &ClassSettings, weight: u64, config: &Config) -> SettingResult<LinkClass> {
    Ok(LinkClass {
        name: class.name.clone(),
        weight,
        uplink_bits_per_second: check_range("uplink", class.uplink, BANDWIDTH_RANGE)?.0,
        downlink_bits_per_second: check_range("downlink", class.downlink, BANDWIDTH_RANGE)?.0,
        access_latency: check_range("access_latency", class.access_latency.unwrap_or(Duration(0)), LATENCY_RANGE)?.0,
        packet_loss: resolve_packet_loss(class.packet_loss.unwrap_or(Share::ZERO), config)?,
    })
}

/// Returns the placements with real-world rates, to which the time scale has not been applied.
fn list_placements(assignments: &[NodeAssignment], profile: &Profile) -> Vec<Placement> {
    let get_placement = |assignment: &NodeAssignment| Placement {
        region: assignment.region as u16,
        uplink_bits_per_second: profile.classes[assignment.class].uplink_bits_per_second,
        downlink_bits_per_second: None,
    };
    assignments.iter().map(get_placement).collect()
}

fn apply_override(labels: &mut NodeLabels, node_override: &NodeOverride, config: &Config, seed: u64) -> SettingResult {
    let region = node_override.region.as_ref().map(|name| labels.find_label(LabelKind::Region, name)).transpose()?;
    let class = node_override.class.as_ref().map(|name| labels.find_label(LabelKind::Class, name)).transpose()?;
    let group = NodeGroup::new(&node_override.validators, &node_override.builders);
    let scope = SelectionScope { config, labels, slot: None };
    group.check_rounding(scope)?;
    for node in group.select_nodes(scope, seed, &NodeSet::default())?.iter() {
        let assignment = &mut labels.assignments[node.as_usize()];
        assignment.region = region.unwrap_or(assignment.region);
        assignment.class = class.unwrap_or(assignment.class);
    }
    Ok(())
}
