//! Writes the tables `runs`, `means` and `differences`, each as CSV and Parquet.

use crate::columns::{Column, MEAN_COLUMNS, QUANTITY_SUFFIXES, UNIT_COLUMN, list_difference_columns, list_run_columns};
use crate::directory::RUNS_DIRECTORY;
use crate::{Axis, AxisType, Estimate, METRICS, PointResult, SweepDirectory, SweepResults, Unit};
use anyhow::Result;
use slotsim_results::{ColumnType, convert_csv_to_parquet, escape_formula, replace_file};
use std::{borrow::Cow, fs, path::Path};

/// A point, and the cells that follow its varied keys.
type Row<'a> = (&'a PointResult, Vec<String>);

fn format_number(value: Option<f64>) -> String {
    value.map_or(String::new(), |value| value.to_string())
}

/// Returns the cells of [`MEAN_COLUMNS`].
fn format_estimate(metric_name: &str, estimate: Option<Estimate>) -> Vec<String> {
    let (low, high) = estimate.and_then(|estimate| estimate.interval).unzip();
    let mut cells = vec![metric_name.into(), estimate.map_or(0, |estimate| estimate.run_count).to_string()];
    cells.extend([estimate.map(|estimate| estimate.mean), low, high].map(format_number));
    cells
}

/// Returns the string to which `value` serializes.
fn serialize_text(value: impl serde::Serialize) -> Result<String> {
    Ok(serde_json::from_value(serde_json::to_value(value)?)?)
}

/// Writes every table. The caller holds [`SweepDirectory::lock_files`].
pub fn write_tables(directory: &SweepDirectory, results: &SweepResults) -> Result<()> {
    write_selected_tables(directory, results, |_| true)
}

/// Writes the tables that a finished sweep lacks, such as `differences` before format version 3, and keeps the others.
/// The caller holds [`SweepDirectory::lock_files`].
pub fn write_missing_tables(directory: &SweepDirectory, results: &SweepResults) -> Result<()> {
    let is_missing = |stem: &Path| results.unfinished_run_count == 0 && !stem.with_extension("csv").exists();
    write_selected_tables(directory, results, is_missing)
}

fn write_selected_tables(
    directory: &SweepDirectory,
    results: &SweepResults,
    is_selected: impl Fn(&Path) -> bool,
) -> Result<()> {
    let axes: Vec<_> = directory.get_manifest().axes.iter().zip(results.axis_types.iter().copied()).collect();
    let (mut run_rows, mut mean_rows, mut difference_rows) = (Vec::new(), Vec::new(), Vec::new());
    for point in &results.points {
        for run in &point.runs {
            let mut cells = vec![run.seed.to_string(), run.exit_status.to_string()];
            cells.extend(run.promises.iter().map(|(_, status)| format!("{status:?}").to_lowercase()));
            cells.extend(run.values.iter().copied().map(format_number));
            cells.extend([
                format!("{RUNS_DIRECTORY}/{}", run.name),
                serialize_text(run.digest)?,
                run.speedup.to_string(),
            ]);
            run_rows.push((point, cells));
        }
        for (metric, &estimate) in METRICS.iter().zip(&point.estimates) {
            mean_rows.push((point, [format_estimate(metric.name, estimate), vec![metric.unit.into()]].concat()));
        }
        for ((axis, _), differences) in axes.iter().zip(&point.differences) {
            for (metric, difference) in METRICS.iter().zip(differences.iter().flatten()) {
                let Some(difference) = difference else { continue };
                let (low, high) = difference.all_seeds_interval.unzip();
                let mut cells = vec![axis.key.clone(), axis.labels[0].clone()];
                cells.extend(format_estimate(metric.name, Some(difference.estimate)));
                cells.extend([low, high].map(format_number));
                cells.extend([difference.higher_count, difference.lower_count].map(|count| count.to_string()));
                cells.push(metric.get_difference_unit().into());
                difference_rows.push((point, cells));
            }
        }
    }
    for (name, columns, rows) in [
        ("runs", list_run_columns(), run_rows),
        ("means", [&MEAN_COLUMNS[..], &[UNIT_COLUMN]].concat(), mean_rows),
        ("differences", list_difference_columns(), difference_rows),
    ] {
        if !is_selected(&directory.get_path().join(name)) {
            continue;
        }
        directory.write_files(&format!("{name}.parquet"), |path| write_parquet(path, &axes, &columns, &rows))?;
        let header = axes.iter().map(|(axis, _)| &*axis.key).chain(columns.iter().map(|column| column.0));
        let records = rows.into_iter().map(|(point, cells)| Ok([point.labels.clone(), cells].concat()));
        directory.replace_file(&format!("{name}.csv"), &encode_csv(header, records, escape_formula)?)?;
    }
    Ok(())
}

fn infer_column_type(axis: &Axis, axis_type: AxisType) -> ColumnType {
    match axis_type.unit {
        Some(_) if axis.labels.iter().all(|label| label.parse::<i64>().is_ok()) => ColumnType::Integer,
        Some(_) => ColumnType::Float,
        None => ColumnType::Text,
    }
}

fn encode_csv<'a>(
    header: impl Iterator<Item = &'a str>,
    records: impl Iterator<Item = Result<Vec<String>>>,
    transform_cell: fn(&str) -> Cow<str>,
) -> Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(header.map(|name| transform_cell(name).into_owned()))?;
    for record in records {
        writer.write_record(record?.iter().map(|cell| transform_cell(cell).into_owned()))?;
    }
    Ok(writer.into_inner()?)
}

/// A varied key that is a quantity is a number, and the last columns have its label and its unit.
fn write_parquet(path: &Path, axes: &[(&Axis, AxisType)], value_columns: &[Column], rows: &[Row]) -> Result<()> {
    let has_unit = |&index: &usize| axes[index].1.unit.is_some_and(|unit| unit != Unit::Dimensionless);
    let unit_indices: Vec<usize> = (0..axes.len()).filter(has_unit).collect();
    let list_names = |&index: &usize| QUANTITY_SUFFIXES.map(|suffix| format!("{}{suffix}", axes[index].0.key));
    let trailing_names: Vec<String> = unit_indices.iter().flat_map(list_names).collect();
    let mut columns: Vec<Column> =
        axes.iter().map(|&(axis, axis_type)| (&*axis.key, infer_column_type(axis, axis_type))).collect();
    columns.extend(value_columns);
    columns.extend(trailing_names.iter().map(|name| (&**name, ColumnType::Text)));
    let create_record = |(point, cells): &Row| {
        let format_key = |index: usize| match columns[index].1 {
            ColumnType::Float => format_number(point.quantities[index]),
            _ => point.labels[index].clone(),
        };
        let mut record: Vec<String> = (0..axes.len()).map(format_key).chain(cells.iter().cloned()).collect();
        for &index in &unit_indices {
            record.extend([point.labels[index].clone(), serialize_text(axes[index].1.unit)?]);
        }
        Ok(record)
    };
    let [source_path, temporary_path] = ["source.tmp", "parquet.tmp"].map(|extension| path.with_extension(extension));
    let header = columns.iter().map(|column| column.0);
    replace_file(&source_path, &encode_csv(header, rows.iter().map(create_record), |cell| cell.into())?)?;
    convert_csv_to_parquet(&source_path, &temporary_path, &columns)?;
    Ok(fs::rename(&temporary_path, path).and_then(|()| fs::remove_file(&source_path))?)
}
