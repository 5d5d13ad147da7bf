//! The numeric values of varied keys, so that `10s` follows `7s` in tables and plots.

use crate::Axis;
use serde::Serialize;
use serde_json::Value;
use slotsim_scenario::Settings;
use slotsim_scenario::units::{Bandwidth, Duration, REAL_WORLD_SLOT, Share, Size, SlotTime};
use slotsim_types::{MILLISECOND, Nanos};
use std::{collections::BTreeSet, sync::LazyLock};

static SCHEMA: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(&slotsim_scenario::generate_json_schema()).expect("a schema is JSON"));

/// The unit to which every label of an axis converts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Unit {
    #[serde(rename = "")]
    Dimensionless,
    #[serde(rename = "%")]
    Percent,
    #[serde(rename = "ms")]
    Milliseconds,
    #[serde(rename = "bit/s")]
    BitsPerSecond,
    #[serde(rename = "B")]
    Bytes,
}

/// How the labels of an axis are interpreted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AxisType {
    /// `None` unless all labels are quantities of one kind.
    pub unit: Option<Unit>,
    /// Whether the durations in the labels are protocol times, which "12 s terms" scales. The slot length and
    /// real-world values, such as latencies, are not; nor is the name of a variant.
    pub has_protocol_times: bool,
    /// See [`Settings::has_physical_times`].
    #[serde(skip)]
    has_physical_times: bool,
}

impl std::fmt::Display for Unit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl Unit {
    /// Returns `label` in this unit. A share is one of `slot_ms`, and a time such as `3s/12s` is scaled to `ratio_slot_ms`.
    fn parse_value(self, label: &str, slot_ms: f64, ratio_slot_ms: f64) -> Option<f64> {
        let label = label.trim();
        match self {
            // TOML allows underscores between digits.
            Unit::Dimensionless => label.replace('_', "").parse().ok().filter(|value: &f64| value.is_finite()),
            Unit::Percent => Some(label.parse::<Share>().ok()?.0 as f64 / Share::from_percent(1).0 as f64),
            Unit::Milliseconds => {
                let [slot, ratio_slot] = [slot_ms, ratio_slot_ms].map(|ms| (ms * MILLISECOND as f64).round() as Nanos);
                let duration = label.parse::<SlotTime>().ok()?.to_physical_duration(slot, Duration(ratio_slot));
                Some(duration.0 as f64 / MILLISECOND as f64)
            }
            Unit::BitsPerSecond => Some(label.parse::<Bandwidth>().ok()?.0 as f64),
            Unit::Bytes => Some(label.parse::<Size>().ok()?.0 as f64),
        }
    }
}

impl AxisType {
    pub fn from_axis(axis: &Axis) -> AxisType {
        let mut type_names = BTreeSet::new();
        collect_type_names(&SCHEMA, &axis.key.split('.').collect::<Vec<_>>(), &mut type_names);
        let has_type = |names: &[&str]| names.iter().any(|name| type_names.contains(name));
        let is_applicable = |unit: &Unit| match unit {
            // `0.5` equals `50%` only as a share: in a selection of nodes, `5` is an index or a count.
            Unit::Percent => has_type(&["Share", "Amount"]) || axis.labels.iter().all(|label| label.ends_with('%')),
            // The size `2M` also parses as two minutes.
            Unit::Milliseconds => !has_type(&["Size"]),
            _ => true,
        };
        let unit = [Unit::Dimensionless, Unit::Percent, Unit::Milliseconds, Unit::BitsPerSecond, Unit::Bytes]
            .into_iter()
            .filter(is_applicable)
            .find(|unit| axis.labels.iter().all(|label| unit.parse_value(label, 1.0, 1.0).is_some()));
        let has_protocol_times = has_type(&["SlotTime", "Amount"]) && !has_type(&["Duration", "MatrixEntry"]);
        AxisType { unit, has_protocol_times, has_physical_times: Settings::has_physical_times(&axis.key) }
    }

    /// Returns `label` in the unit of the axis, as a run with `slot_ms` and `speedup` resolves it.
    pub fn parse_label(self, label: &str, slot_ms: f64, speedup: f64) -> Option<f64> {
        let scaled_real_world_slot_ms = (REAL_WORLD_SLOT.0 / MILLISECOND) as f64 / speedup;
        self.unit?.parse_value(
            label,
            slot_ms,
            if self.has_physical_times { scaled_real_world_slot_ms } else { slot_ms },
        )
    }
}

/// Adds the names of the definitions that a value at `path` below `schema` can contain.
fn collect_type_names(schema: &'static Value, path: &[&str], names: &mut BTreeSet<&'static str>) {
    if let Some(name) = schema["$ref"].as_str().and_then(|reference| reference.strip_prefix("#/definitions/"))
        && (!path.is_empty() || names.insert(name))
    {
        collect_type_names(&SCHEMA["definitions"][name], path, names);
    }
    for alternative in ["allOf", "anyOf", "oneOf"].iter().filter_map(|keyword| schema[keyword].as_array()).flatten() {
        collect_type_names(alternative, path, names);
    }
    let properties = schema["properties"].as_object().into_iter().flatten();
    let selected = properties.filter(|(name, _)| path.first().is_none_or(|segment| segment == name));
    for child in selected.map(|(_, child)| child).chain(schema.get("items")) {
        collect_type_names(child, path.get(1..).unwrap_or_default(), names);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_type(key: &str, labels: &[&str]) -> AxisType {
        AxisType::from_axis(&Axis { key: key.into(), labels: labels.iter().map(|&label| label.into()).collect() })
    }

    #[test]
    fn converts_labels_to_one_unit() {
        for (key, labels, expected) in [
            ("prover.cost", ["10s", "7000 ms"], Some((Unit::Milliseconds, [10_000.0, 7000.0]))),
            ("prover.cost", ["25%", "7s/12s"], Some((Unit::Milliseconds, [300.0, 700.0]))),
            ("timing.observation_deadline", ["7%", "100%"], Some((Unit::Percent, [7.0, 100.0]))),
            ("faults.0.amount", ["-2s", "5.8e-3s"], Some((Unit::Milliseconds, [-2000.0, 5.8]))),
            ("network.packet_loss", ["0", "0.5%"], Some((Unit::Percent, [0.0, 0.5]))),
            ("network.classes.0.uplink", ["1Gbps", "50Mbit/s"], Some((Unit::BitsPerSecond, [1e9, 5e7]))),
            ("payload.size", ["1M", "2M"], Some((Unit::Bytes, [1e6, 2e6]))),
            ("payload.size", ["64KiB", "2 mb"], Some((Unit::Bytes, [65_536.0, 2e6]))),
            ("validators.count", ["1_000", "7"], Some((Unit::Dimensionless, [1000.0, 7.0]))),
            ("faults.0.recipients", ["5", "50%"], None),
            ("protocol.voting_rule", ["committee", "inf"], None),
        ] {
            let convert_labels =
                |unit: Unit| (unit, labels.map(|label| unit.parse_value(label, 1200.0, 1200.0).unwrap()));
            assert_eq!(get_type(key, &labels).unit.map(convert_labels), expected, "{key}");
        }
    }

    #[test]
    fn physical_times_follow_the_speedup() {
        let physical_keys = "prover.cost prover.cost.lognormal.median prover.overrides.0.cost prover.verification_time \
            prover.systems.1.verification_time timing.clock_skew faults.0.cost before.0.prover.cost";
        let slot_keys = "timing.observation_deadline faults.0.release_at before.0.economics.decision_time";
        for (keys, expected_ms) in [(physical_keys, 3000.0), (slot_keys, 1500.0)] {
            for key in keys.split_whitespace() {
                assert_eq!(get_type(key, &["3s/12s"]).parse_label("3s/12s", 6000.0, 1.0), Some(expected_ms), "{key}");
            }
        }
    }

    #[test]
    fn only_slot_times_are_protocol_times() {
        let scaled_keys = "prover.cost prover.cost.uniform.1 prover.cost.mixture.0.value.lognormal.median faults \
            faults.2.amount timing.clock_skew network.mesh.heartbeat";
        let unscaled_keys = "timing timing.slot network.classes.0.access_latency network.round_trip_times.0.1 mode";
        for (keys, expected) in [(scaled_keys, true), (unscaled_keys, false)] {
            for key in keys.split_whitespace() {
                assert_eq!(get_type(key, &["5ms"]).has_protocol_times, expected, "{key}");
            }
        }
    }
}
