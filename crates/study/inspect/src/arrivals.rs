//! `arrivals.parquet`: when and how each node got the block, the payload and the proof of a slot.

use crate::{deliveries::find_deliveries, trace::Trace};
use anyhow::{Context, Result};
use serde::Serialize;
use slotsim_results::ColumnType::{self, Boolean, Float, Integer, Text};
use slotsim_results::{ArrivalItem, SlotRow, convert_csv_to_parquet, replace_file};
use slotsim_scenario::Scenario;
use slotsim_types::{Config, NodeId};
use std::{collections::BTreeMap, fs, path::Path};

pub const ARRIVALS_PARQUET_FILE: &str = "arrivals.parquet";

/// The fields of [`ArrivalRow`].
const COLUMNS: [(&str, ColumnType); 10] = [
    ("slot", Integer),
    ("node", Integer),
    ("role", Text),
    ("region", Text),
    ("class", Text),
    ("item", Text),
    ("arrival_ms", Float),
    ("hop_count", Integer),
    ("sender", Integer),
    ("is_ranked", Boolean),
];

#[derive(Debug, Serialize)]
pub struct ArrivalRow {
    pub slot: u64,
    pub node: NodeId,
    pub role: &'static str,
    pub region: String,
    pub class: String,
    pub item: ArrivalItem,
    pub arrival_ms: Option<f64>,
    pub hop_count: Option<u32>,
    pub sender: Option<NodeId>,
    /// Whether the percentiles of `slots.csv` include the node.
    pub is_ranked: bool,
}

/// The ranked arrivals of one item in one region and class. A percentile is `None` if it falls among the missing ones.
#[derive(Serialize)]
pub struct ArrivalGroup<'a> {
    item: ArrivalItem,
    region: &'a str,
    class: &'a str,
    validator_count: usize,
    missing_count: usize,
    min_ms: Option<f64>,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    last_ms: Option<f64>,
}

/// Returns a row for each item and node.
pub fn list_arrivals(scenario: &Scenario, config: &Config, trace: &Trace, row: &SlotRow) -> Vec<ArrivalRow> {
    let ranked = BTreeMap::from_iter(
        trace.ranked_arrivals.iter().map(|arrival| ((arrival.item, arrival.node), arrival.arrival_ms)),
    );
    let (topology, mut rows) = (scenario.get_topology(), Vec::new());
    for item in ArrivalItem::ALL {
        let deliveries = find_deliveries(config, trace, row, item);
        for node in config.iter_validators().chain(config.iter_builders()) {
            let ranked_ms = ranked.get(&(item, node)).copied();
            let delivery = deliveries.get(&node).filter(|_| ranked_ms != Some(None));
            rows.push(ArrivalRow {
                slot: row.slot,
                node,
                role: if config.is_validator(node) { "validator" } else { "builder" },
                region: topology.get_region_name(node).into(),
                class: topology.get_class_name(node).into(),
                item,
                arrival_ms: ranked_ms.unwrap_or(delivery.map(|delivery| delivery.received_ms)),
                hop_count: delivery.and_then(|delivery| delivery.hop_count),
                sender: delivery.map(|delivery| delivery.sender),
                is_ranked: ranked_ms.is_some(),
            });
        }
    }
    rows
}

pub fn group_arrivals(rows: &[ArrivalRow]) -> Vec<ArrivalGroup<'_>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for row in rows.iter().filter(|row| row.is_ranked) {
        groups.entry((row.item, &row.region[..], &row.class[..])).or_default().push(row.arrival_ms);
    }
    let summarize_group = |((item, region, class), arrivals): (_, Vec<Option<f64>>)| {
        let mut times = Vec::from_iter(arrivals.iter().flatten().copied());
        times.sort_by(f64::total_cmp);
        let [p50_ms, p99_ms] = [50, 99].map(|percent| times.get((arrivals.len() * percent).div_ceil(100) - 1).copied());
        ArrivalGroup {
            item,
            region,
            class,
            validator_count: arrivals.len(),
            missing_count: arrivals.len() - times.len(),
            min_ms: times.first().copied(),
            p50_ms,
            p99_ms,
            last_ms: times.last().copied(),
        }
    };
    groups.into_iter().map(summarize_group).collect()
}

/// Replaces the file at `path`.
pub fn write_arrivals(rows: &[ArrivalRow], path: &Path) -> Result<()> {
    let directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    let [csv_path, parquet_path] = ["table.csv", "table.parquet"].map(|name| directory.path().join(name));
    let mut writer = csv::Writer::from_path(&csv_path)?;
    rows.iter().try_for_each(|row| writer.serialize(row))?;
    writer.flush()?;
    convert_csv_to_parquet(&csv_path, &parquet_path, &COLUMNS)?;
    Ok(replace_file(path, &fs::read(parquet_path)?)?)
}
