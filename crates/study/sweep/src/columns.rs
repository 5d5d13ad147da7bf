//! The columns of the tables of a sweep.

use crate::METRICS;
use slotsim_results::{ColumnType, Promises};

/// A name and a type.
pub(crate) type Column<'a> = (&'a str, ColumnType);

pub(crate) const MEAN_COLUMNS: [Column; 5] = [
    ("metric", ColumnType::Text),
    ("run_count", ColumnType::Integer),
    ("mean", ColumnType::Float),
    ("ci_low", ColumnType::Float),
    ("ci_high", ColumnType::Float),
];

pub(crate) const UNIT_COLUMN: Column = ("unit", ColumnType::Text);

const COMPARISON_COLUMNS: [Column; 2] = [("compared_key", ColumnType::Text), ("baseline_label", ColumnType::Text)];

const PAIR_COLUMNS: [Column; 4] = [
    ("all_seeds_ci_low", ColumnType::Float),
    ("all_seeds_ci_high", ColumnType::Float),
    ("higher_count", ColumnType::Integer),
    ("lower_count", ColumnType::Integer),
];

/// Name the Parquet columns that accompany a varied key with a unit.
pub(crate) const QUANTITY_SUFFIXES: [&str; 2] = ["_label", "_unit"];

pub(crate) fn list_run_columns() -> Vec<Column<'static>> {
    let mut columns = vec![("seed", ColumnType::Integer), ("exit_status", ColumnType::Integer)];
    columns.extend(Promises::default().iter().map(|(name, _)| (name, ColumnType::Text)));
    columns.extend(METRICS.iter().map(|metric| (metric.name, ColumnType::Float)));
    columns.extend([("run", ColumnType::Text), ("digest", ColumnType::Text), ("speedup", ColumnType::Float)]);
    columns
}

pub(crate) fn list_difference_columns() -> Vec<Column<'static>> {
    [&COMPARISON_COLUMNS[..], &MEAN_COLUMNS, &PAIR_COLUMNS, &[UNIT_COLUMN]].concat()
}

pub(crate) fn is_reserved_column<'a>(name: &str, varied_keys: impl Iterator<Item = &'a str>) -> bool {
    list_run_columns().iter().chain(&list_difference_columns()).any(|column| column.0 == name)
        || varied_keys.filter_map(|key| name.strip_prefix(key)).any(|suffix| QUANTITY_SUFFIXES.contains(&suffix))
}
