//! Writes the tables `runs` and `means`, each as CSV and Parquet.

use crate::{Axis, METRICS, SweepDirectory, SweepResults};
use anyhow::{Context, Result};
use slotsim_results::{ColumnType, Promises, convert_csv_to_parquet, replace_file};
use std::{borrow::Cow, fs, path::Path};

/// A name and a type.
type Column<'a> = (&'a str, ColumnType);

const MEAN_COLUMNS: [Column; 5] = [
    ("metric", ColumnType::Text),
    ("run_count", ColumnType::Integer),
    ("mean", ColumnType::Float),
    ("ci_low", ColumnType::Float),
    ("ci_high", ColumnType::Float),
];

fn list_run_columns() -> Vec<Column<'static>> {
    let mut columns = vec![("seed", ColumnType::Integer), ("exit_status", ColumnType::Integer)];
    columns.extend(Promises::default().iter().map(|(name, _)| (name, ColumnType::Text)));
    columns.extend(METRICS.iter().map(|metric| (metric.name, ColumnType::Float)));
    columns.extend([("run", ColumnType::Text), ("digest", ColumnType::Text)]);
    columns
}

pub(crate) fn is_reserved_column(name: &str) -> bool {
    list_run_columns().iter().chain(&MEAN_COLUMNS).any(|column| column.0 == name)
}

/// Writes both tables. The caller holds [`SweepDirectory::lock_files`].
pub fn write_tables(directory: &SweepDirectory, results: &SweepResults) -> Result<()> {
    let format_number = |value: Option<f64>| value.map_or(String::new(), |value| value.to_string());
    let (mut run_rows, mut mean_rows) = (Vec::new(), Vec::new());
    for point in &results.points {
        for run in &point.runs {
            let mut row = point.labels.clone();
            row.extend([run.seed.to_string(), run.exit_status.to_string()]);
            row.extend(run.promises.iter().map(|(_, status)| format!("{status:?}").to_lowercase()));
            row.extend(run.values.iter().copied().map(format_number));
            row.extend([run.name.clone(), serde_json::from_value(serde_json::to_value(run.digest)?)?]);
            run_rows.push(row);
        }
        for (metric, estimate) in METRICS.iter().zip(&point.estimates) {
            let (low, high) = estimate.and_then(|estimate| estimate.interval).unzip();
            let mut row = point.labels.clone();
            row.extend([metric.name.into(), estimate.map_or(0, |estimate| estimate.run_count).to_string()]);
            row.extend([estimate.map(|estimate| estimate.mean), low, high].map(format_number));
            mean_rows.push(row);
        }
    }
    let axes = &directory.get_manifest().axes;
    let axis_columns: Vec<Column> = axes.iter().map(|axis| (&*axis.key, infer_column_type(axis))).collect();
    write_table(&directory.get_path().join("runs"), &[&axis_columns, &list_run_columns()[..]].concat(), &run_rows)?;
    write_table(&directory.get_path().join("means"), &[&axis_columns, &MEAN_COLUMNS[..]].concat(), &mean_rows)
}

fn infer_column_type(axis: &Axis) -> ColumnType {
    if axis.labels.iter().all(|label| label.parse::<i64>().is_ok()) {
        ColumnType::Integer
    } else if axis.labels.iter().all(|label| is_number(label)) {
        ColumnType::Float
    } else {
        ColumnType::Text
    }
}

fn is_number(text: &str) -> bool {
    text.parse().is_ok_and(f64::is_finite)
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate.
fn escape_formula(cell: &str) -> Cow<'_, str> {
    if cell.starts_with(['=', '+', '-', '@', '\t', '\r']) && !is_number(cell) {
        format!("'{cell}").into()
    } else {
        cell.into()
    }
}

/// Writes `stem` with the extensions `csv` and `parquet`. Only the CSV file has its formulas escaped.
fn write_table(stem: &Path, columns: &[Column], rows: &[Vec<String>]) -> Result<()> {
    let encode_csv = |transform_cell: fn(&str) -> Cow<str>| -> Result<Vec<u8>> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(columns.iter().map(|column| transform_cell(column.0).into_owned()))?;
        for row in rows {
            writer.write_record(row.iter().map(|cell| transform_cell(cell).into_owned()))?;
        }
        Ok(writer.into_inner()?)
    };
    let [source_path, temporary_path, parquet_path, csv_path] =
        ["source.tmp", "parquet.tmp", "parquet", "csv"].map(|extension| stem.with_extension(extension));
    replace_file(&source_path, &encode_csv(|cell| cell.into())?)?;
    convert_csv_to_parquet(&source_path, &temporary_path, columns)?;
    let result = fs::rename(&temporary_path, &parquet_path).and_then(|()| fs::remove_file(&source_path));
    result.with_context(|| format!("cannot write {}", parquet_path.display()))?;
    Ok(replace_file(&csv_path, &encode_csv(escape_formula)?)?)
}
