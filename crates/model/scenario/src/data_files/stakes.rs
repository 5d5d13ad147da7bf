//! `validators.stake_file`: a row for each validator.

use super::description::describe_ignored_columns;
use super::footer::{MAX_FOOTER_ROW_COUNT, MIN_BODY_ROW_COUNT};
use super::labels::is_statistic_name;
use super::numbers::NumberFormat;
use super::table::{Row, Table, create_aggregate_error, normalize_name, refuse_ambiguous_labels};
use super::{DataError, DataResult};
use slotsim_values::stake::{DecimalStake, StakeEntry, convert_to_integers};

const MAX_ROW_COUNT: usize = 100_000;
const STAKE_COLUMN: &str = "stake";

/// The header and the cells may name one of these. Only the ratios of the stakes matter.
const UNITS: [&str; 5] = ["gwei", "wei", "eth", "lamports", "sol"];

/// A last row whose stake is within this fraction of the sum of the rows above it may be their rounded total.
const TOTAL_TOLERANCE: f64 = 0.001;

/// Returns the stakes in the order of the rows, and their description.
pub(super) fn read_stake_file(text: &str) -> DataResult<(Vec<StakeEntry>, String)> {
    let table = Table::find(text, |row, _| row.iter_cells().any(is_stake_name))
        .ok_or_else(|| DataError::new(None, format!("no header row has the column `{STAKE_COLUMN}`")))?;
    let header = &table.header;
    let columns = Vec::from_iter((0..header.iter_cells().count()).filter(|&it| is_stake_name(header.get_cell(it))));
    let &[column] = &columns[..] else {
        return Err(DataError::new(header.line, format!("the header has more than one column `{STAKE_COLUMN}`")));
    };
    let rows = table.read_data_rows(MAX_ROW_COUNT)?;
    table.refuse_row_names(&rows, &columns)?;
    refuse_ambiguous_labels(&rows, 0..header.iter_cells().count())?;
    let (format, unit) = (NumberFormat::detect(&table, &rows, &columns)?, find_unit(rows[0].get_cell(column)));
    let read_stake = |row: &Row| {
        let cell = row.get_cell(column);
        let stake = match format.convert_to_plain(cell.trim_end_matches(unit).trim_end()) {
            _ if cell.is_empty() => Err("the cell is empty".into()),
            Some(number) => number.parse::<DecimalStake>(),
            None => Err(format.describe_invalid_cell(cell)),
        };
        let remedy = "delete the row, or write the stake";
        stake.map_err(|cause| DataError::new(row.line, format!("{STAKE_COLUMN}: {cause}; {remedy}")))
    };
    let stakes = rows.iter().map(read_stake).collect::<DataResult<Vec<_>>>()?;
    for row in table.read_skipped_rows(&rows).iter().filter(|_| column > 0) {
        if let Ok(stake) = read_stake(row) {
            refuse_skipped_validator(row, stake, &rows, &stakes)?;
        }
    }
    let amounts = convert_to_integers(&stakes).map_err(|message| DataError::new(None, message))?;
    let amounts = Vec::from_iter(amounts.into_iter().map(|amount| amount as f64));
    refuse_footer(&rows, &amounts, column)?;
    let percent_factor = 100.0 / amounts.iter().sum::<f64>();
    let description = format!(
        "{} validators\n  {}: the largest has {:.2}% of the total{}",
        rows.len(),
        header.get_cell(column).escape_debug(),
        percent_factor * amounts.iter().copied().fold(0.0, f64::max),
        describe_ignored_columns(header, &columns)
    );
    Ok((stakes.into_iter().map(StakeEntry::from).collect(), description))
}

fn is_stake_name(cell: &str) -> bool {
    normalize_name(cell).strip_prefix(STAKE_COLUMN).is_some_and(|unit| unit.is_empty() || UNITS.contains(&unit))
}

/// Returns the unit with which `cell` ends, as it spells it, or an empty string.
fn find_unit(cell: &str) -> &str {
    let suffix = &cell[cell.trim_end_matches(char::is_alphabetic).len()..];
    if UNITS.contains(&suffix.to_lowercase().as_str()) { suffix } else { "" }
}

/// Returns an error if the skipped `row`, which has `stake`, may be a validator with a name like a comment or an aggregate.
/// Without that validator, every later one of `rows` would have another index.
fn refuse_skipped_validator(row: &Row, stake: DecimalStake, rows: &[Row], stakes: &[DecimalStake]) -> DataResult<()> {
    if let Some(text) = row.get_cell(0).strip_prefix('#') {
        let message = "the row has a stake, and starts with `#`; write `# ` before a comment, or remove `#` from a validator's name";
        return if text.starts_with([' ', '#']) { Ok(()) } else { Err(DataError::new(row.line, message)) };
    }
    // A total may be rounded.
    let is_below_half = || {
        let amounts = convert_to_integers(&[&[stake], stakes].concat());
        amounts.is_ok_and(|amounts| 2 * amounts[0] < amounts[1..].iter().sum())
    };
    let is_sum = ["total", "sum"].contains(&&*normalize_name(row.get_cell(0)));
    let is_between_rows = (rows[0].line..rows[rows.len() - 1].line).contains(&row.line);
    if is_between_rows || (is_sum && is_below_half()) { Err(create_aggregate_error(row, 0)) } else { Ok(()) }
}

/// Returns an error if the last row has the name of a statistic, or one of the last rows has the sum of those above it.
fn refuse_footer(rows: &[Row], amounts: &[f64], stake_column: usize) -> DataResult<()> {
    let last_row = &rows[rows.len() - 1];
    if stake_column > 0 && is_statistic_name(last_row.get_cell(0)) && !is_statistic_name(rows[0].get_cell(0)) {
        return Err(create_aggregate_error(last_row, 0));
    }
    let is_total =
        |&index: &usize| (amounts[index] / amounts[..index].iter().sum::<f64>() - 1.0).abs() <= TOTAL_TOLERANCE;
    let mut indices = rows.len().saturating_sub(MAX_FOOTER_ROW_COUNT).max(MIN_BODY_ROW_COUNT)..rows.len();
    indices.find(is_total).map_or(Ok(()), |index| {
        let message = "the row has the sum of the rows above it; delete it, or move it up if it is a validator";
        Err(DataError::new(rows[index].line, message))
    })
}
