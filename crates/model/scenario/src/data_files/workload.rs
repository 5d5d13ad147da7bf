//! `workload.file`: a row for each block.

use super::description::{describe_ignored_columns, describe_values};
use super::footer::{MAX_FOOTER_ROW_COUNT, refuse_irregular_labels, refuse_totals};
use super::numbers::{NumberFormat, Quantity};
use super::statistics::{is_statistic_of, refuse_statistic_rows};
use super::table::{Row, Table, create_aggregate_error, normalize_name, refuse_ambiguous_labels, starts_with_digit};
use super::{DataError, DataResult};
use crate::economics::MAX_BLOCK_VALUE;
use slotsim_values::distribution::find_median;
use slotsim_values::units::Size;
use std::{collections::HashMap, fmt::Display};

const MAX_ROW_COUNT: usize = 1_000_000;
/// A column with fractions whose values are all below this is taken to be in ETH, and refused.
const MIN_PLAUSIBLE_GWEI: f64 = 1000.0;

const PROVING_COLUMN: &str = "proving_ms";
const PAYLOAD_COLUMN: &str = "payload_bytes";
const VALUE_COLUMN: &str = "block_value";

/// It replaces the proving time of a block that got no proof.
const FAILED_PROOF: &str = "failed";

const PROVING_TIME: Quantity = Quantity {
    name: PROVING_COLUMN,
    unit: "ms",
    max_value: 3_600_000.0,
    remedy: "write `failed` if the block got no proof, or delete the row if it was not measured",
};
const PAYLOAD_SIZE: Quantity = Quantity {
    name: PAYLOAD_COLUMN,
    unit: "B",
    max_value: u32::MAX as f64,
    remedy: "write the size, or delete the row",
};
const BLOCK_VALUE: Quantity = Quantity {
    name: VALUE_COLUMN,
    unit: "gwei",
    max_value: MAX_BLOCK_VALUE,
    remedy: "write the value, or delete the row or the column",
};

const RATING_SPELLINGS: [[&str; 3]; 3] =
    [["low", "average", "high"], ["Low", "Average", "High"], ["LOW", "AVERAGE", "HIGH"]];

/// One measured block, in real-world units.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WorkloadRow {
    /// If the proof has failed, this is the median of the other rows, which its builder expects.
    pub proving_ms: f64,
    pub has_failed: bool,
    pub payload_bytes: u32,
    /// In gwei. Either every row of a file has one, or none.
    pub block_value: Option<f64>,
}

struct ParsedWorkload {
    header: Row,
    /// The indices of the time, the size and, if there is one, the value.
    columns: Vec<usize>,
    rows: Vec<Row>,
    blocks: Vec<WorkloadRow>,
}

/// Returns the rows of a scenario's `workload.table`, which has no footer. There is at least one.
pub(crate) fn parse_workload_rows(text: &str, max_payload_size: Size) -> DataResult<Vec<WorkloadRow>> {
    Ok(parse_workload(text, max_payload_size)?.blocks)
}

/// Returns the rows of a user's file, and their description.
pub(super) fn read_workload_file(text: &str, max_payload_size: Size) -> DataResult<(Vec<WorkloadRow>, String)> {
    let ParsedWorkload { header, columns, rows, blocks } = parse_workload(text, max_payload_size)?;
    // A stored table is exempt, because its run has used these values.
    let times = || {
        rows.iter().zip(&blocks).filter(|(_, block)| !block.has_failed).map(|(row, block)| (row.line, block.proving_ms))
    };
    if let Some((line, _)) = times().find(|&(_, time)| time == 0.0) {
        return Err(PROVING_TIME.create_error(line, "0 stands for a missing value, because every proof takes time"));
    }
    PROVING_TIME.refuse_placeholder(times())?;
    PAYLOAD_SIZE
        .refuse_placeholder(rows.iter().zip(&blocks).map(|(row, block)| (row.line, block.payload_bytes.into())))?;
    if !columns.contains(&0) {
        refuse_irregular_labels(&rows, 0)?;
    }
    let get_values =
        |block: &WorkloadRow| [(!block.has_failed).then_some(block.proving_ms), Some(block.payload_bytes.into())];
    refuse_totals(&rows, &Vec::from_iter(blocks.iter().map(get_values)))?;
    let mut description = format!("{} rows", blocks.len());
    if let failed_count @ 1.. = blocks.len() - times().count() {
        description += &format!(", of which {failed_count} `{FAILED_PROOF}`");
    }
    let values = [
        ("ms", times().map(|(_, time)| time).collect()),
        ("bytes", blocks.iter().map(|block| block.payload_bytes.into()).collect()),
        ("gwei", blocks.iter().filter_map(|block| block.block_value).collect()),
    ];
    for (&column, (unit, values)) in columns.iter().zip(values) {
        description += &describe_values(header.get_cell(column), unit, values);
    }
    Ok((blocks, description + &describe_ignored_columns(&header, &columns)))
}

/// Returns an error if the only column of block values names another unit than gwei.
fn find_value_column(table: &Table) -> DataResult<Option<usize>> {
    let header = &table.header;
    let column = table.find_column(VALUE_COLUMN)?.or(table.find_column("block_value_gwei")?);
    let other_name = match column {
        // `find_column` ignores symbols.
        Some(column) => Some(header.get_cell(column)).filter(|name| name.contains(['$', '€', '£', '¥', '%'])),
        None => header.iter_cells().find(|name| normalize_name(name).contains(&normalize_name(VALUE_COLUMN))),
    };
    let Some(name) = other_name else { return Ok(column) };
    let remedy = format!("convert it to gwei and name it `{VALUE_COLUMN}`, or delete it");
    Err(DataError::new(header.line, format!("the column `{name}` may have block values in another unit; {remedy}")))
}

fn parse_workload(text: &str, max_payload_size: Size) -> DataResult<ParsedWorkload> {
    let table = Table::find_with_columns(text, &[PROVING_COLUMN, PAYLOAD_COLUMN]).ok_or_else(|| {
        DataError::new(None, format!("no header row has the columns `{PROVING_COLUMN}` and `{PAYLOAD_COLUMN}`"))
    })?;
    let (proving_column, payload_column) =
        (table.require_column(PROVING_COLUMN)?, table.require_column(PAYLOAD_COLUMN)?);
    let value_column = find_value_column(&table)?;
    let rows = read_block_rows(&table)?;
    table.refuse_row_names(&rows, &[proving_column, payload_column])?;
    let columns: Vec<usize> = [proving_column, payload_column].into_iter().chain(value_column).collect();
    let may_label_aggregates = |&column: &usize| !is_rating_column(&rows, column, columns.contains(&0));
    let label_columns: Vec<usize> = (0..table.header.iter_cells().count()).filter(may_label_aggregates).collect();
    refuse_ambiguous_labels(&rows, label_columns.iter().copied())?;
    let format = NumberFormat::detect(&table, &rows, &columns)?;
    let parse_row = |row: &Row| {
        let payload_bytes = format.read_cell(row, payload_column, &PAYLOAD_SIZE)?;
        if payload_bytes.fract() != 0.0 || payload_bytes > max_payload_size.0 as f64 {
            let expected = format!("expected a whole number up to payload.max_size, which is {max_payload_size}");
            return Err(DataError::new(row.line, format!("{PAYLOAD_COLUMN}: found {payload_bytes}; {expected}")));
        }
        let read_value = |column| format.read_cell(row, column, &BLOCK_VALUE);
        let has_failed = row.get_cell(proving_column).eq_ignore_ascii_case(FAILED_PROOF);
        Ok(WorkloadRow {
            proving_ms: if has_failed { 0.0 } else { format.read_cell(row, proving_column, &PROVING_TIME)? },
            has_failed,
            payload_bytes: payload_bytes as u32,
            block_value: value_column.map(read_value).transpose()?,
        })
    };
    let mut blocks = rows.iter().map(parse_row).collect::<DataResult<Vec<_>>>()?;
    fill_failed_times(&mut blocks)?;
    for &column in label_columns.iter().filter(|column| !columns.contains(column)) {
        refuse_statistic_rows(&rows, &blocks, column)?;
    }
    let parse_footer = |row: &Row| {
        let proving_ms = format.read_cell(row, proving_column, &PROVING_TIME).ok()?;
        let payload_bytes = format.read_cell(row, payload_column, &PAYLOAD_SIZE).ok()?;
        Some(WorkloadRow {
            proving_ms,
            has_failed: false,
            payload_bytes: payload_bytes.round() as u32,
            block_value: None,
        })
    };
    refuse_unmatched_central_rows(&table, &rows, &blocks, parse_footer)?;
    let iter_values = || blocks.iter().filter_map(|row| row.block_value);
    if iter_values().any(|value| value.fract() != 0.0) && iter_values().all(|value| value < MIN_PLAUSIBLE_GWEI) {
        let message = format!("{VALUE_COLUMN} appears to be in ETH; expected gwei, of which 1 ETH has 1000000000");
        return Err(DataError::new(None, message));
    }
    Ok(ParsedWorkload { header: table.header, columns, rows, blocks })
}

/// Gives the blocks whose proof has failed the median time of the others.
fn fill_failed_times(blocks: &mut [WorkloadRow]) -> DataResult<()> {
    let times = Vec::from_iter(blocks.iter().filter(|block| !block.has_failed).map(|block| block.proving_ms));
    if times.is_empty() {
        let message =
            format!("{PROVING_COLUMN} is `{FAILED_PROOF}` in every row; the fault `prover-outage` fails every proof");
        return Err(DataError::new(None, message));
    }
    let median = find_median(times);
    blocks.iter_mut().filter(|block| block.has_failed).for_each(|block| block.proving_ms = median);
    Ok(())
}

/// Returns the data rows. They include those with a label such as `average` if it may name a kind of block: if the
/// rows have text labels and no such row follows the last of them, or if the other labels are `low` and `high`.
fn read_block_rows(table: &Table) -> DataResult<Vec<Row>> {
    let rows = table.read_data_rows(MAX_ROW_COUNT)?;
    let last_row = &rows[rows.len() - 1];
    if !has_text_labels(&rows) {
        return Ok(rows);
    }
    let central_rows = table.read_central_rows();
    let last_lines: HashMap<&str, usize> = central_rows.iter().map(|row| (row.get_cell(0), row.line)).collect();
    let has_ratings = |ratings: &[&str; 3]| {
        last_lines.contains_key(ratings[1]) && rows.iter().all(|row| ratings.contains(&row.get_cell(0)))
    };
    match last_lines.values().any(|&line| line < last_row.line) || RATING_SPELLINGS.iter().any(has_ratings) {
        true => table.read_rows_except(MAX_ROW_COUNT, |row| row.is_aggregate_label(0) && !row.has_central_label()),
        false => Ok(rows),
    }
}

fn has_text_labels(rows: &[Row]) -> bool {
    rows[rows.len() - 1].get_cell(0).starts_with(char::is_alphabetic)
        && !rows.iter().any(|row| starts_with_digit(row.get_cell(0)))
}

/// Returns an error for a skipped last row such as `average` that may be a block: `rows` have text labels, and its numbers
/// are a statistic neither of all `blocks` nor of their last group.
fn refuse_unmatched_central_rows(
    table: &Table,
    rows: &[Row],
    blocks: &[WorkloadRow],
    parse_footer: impl Fn(&Row) -> Option<WorkloadRow>,
) -> DataResult<()> {
    if !has_text_labels(rows) {
        return Ok(());
    }
    let (central_rows, last_row) = (table.read_central_rows(), &rows[rows.len() - 1]);
    let (inner_rows, footers) = central_rows.split_at(central_rows.partition_point(|row| row.line <= last_row.line));
    // A group follows the previous subtotal, or has one label.
    let group_starts = [
        0,
        inner_rows.last().map_or(0, |subtotal| rows.partition_point(|row| row.line <= subtotal.line)),
        rows.iter().rposition(|row| row.get_cell(0) != last_row.get_cell(0)).map_or(0, |index| index + 1),
    ];
    let groups = group_starts.map(|start| &blocks[start..]);
    let is_computed = |footer| groups.iter().any(|group| !group.is_empty() && is_statistic_of(&footer, group));
    match footers.iter().take(MAX_FOOTER_ROW_COUNT).find(|row| !parse_footer(row).is_none_or(is_computed)) {
        Some(row) => Err(create_aggregate_error(row, 0)),
        None => Ok(()),
    }
}

/// Returns the shortest CSV text from which [`parse_workload_rows`] restores `rows`.
pub(super) fn format_rows(rows: &[WorkloadRow]) -> String {
    let value_header = rows[0].block_value.map(|_| format!(",{VALUE_COLUMN}")).unwrap_or_default();
    let mut text = format!("{PROVING_COLUMN},{PAYLOAD_COLUMN}{value_header}\n");
    text.extend(rows.iter().map(|row| {
        let value_cell = row.block_value.map(|value| format!(",{value}")).unwrap_or_default();
        let time_cell: &dyn Display = if row.has_failed { &FAILED_PROOF } else { &row.proving_ms };
        format!("{time_cell},{}{value_cell}\n", row.payload_bytes)
    }));
    text
}

/// Returns whether `column` has only `low`, `average` and `high`, and no `average` row is laid out like an aggregate.
/// An aggregate has an empty first cell or, if `is_first_column_measured` or `column` is 0, ends the table.
fn is_rating_column(rows: &[Row], column: usize, is_first_column_measured: bool) -> bool {
    RATING_SPELLINGS.into_iter().any(|[low, average, high]| {
        rows.iter().enumerate().all(|(index, row)| {
            let may_be_aggregate =
                row.get_cell(0).is_empty() || ((is_first_column_measured || column == 0) && index + 1 == rows.len());
            let cell = row.get_cell(column);
            cell == low || cell == high || (cell == average && !may_be_aggregate)
        })
    })
}
