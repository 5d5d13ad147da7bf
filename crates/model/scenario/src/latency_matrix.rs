//! Completes `network.round_trip_times`, which may be a square matrix or one triangle of it.

use slotsim_types::{Nanos, SECOND};
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::units::{Duration, MatrixEntry};
use std::ops::RangeInclusive;

pub(crate) const LATENCY_RANGE: RangeInclusive<Duration> = Duration(0)..=Duration(60 * SECOND);

const KEY: &str = "round_trip_times";

/// Returns the square matrix that `rows` stands for. A blank entry takes the time of the opposite direction, and so
/// does a triangle of zeros. Any other zero between two regions is taken for a missing measurement and refused, unless
/// all such entries are zero or `keeps_zeros` is set.
pub(crate) fn resolve_matrix(
    rows: &[Vec<MatrixEntry>],
    regions: &[&str],
    keeps_zeros: bool,
) -> SettingResult<Vec<Vec<Nanos>>> {
    let mut matrix = expand_rows(rows, regions.len())?;
    let upper_cells = || (0..regions.len()).flat_map(|row| (row + 1..regions.len()).map(move |column| (row, column)));
    let is_missing = |entry: Option<Nanos>| entry.is_none_or(|time| time == 0);
    let is_upper_missing = upper_cells().all(|(row, column)| is_missing(matrix[row][column]));
    let is_lower_missing = upper_cells().all(|(row, column)| is_missing(matrix[column][row]));
    if !keeps_zeros && is_upper_missing != is_lower_missing {
        for (row, column) in upper_cells() {
            *(if is_upper_missing { &mut matrix[row][column] } else { &mut matrix[column][row] }) = None;
        }
    }
    let allows_zeros = keeps_zeros || (is_upper_missing && is_lower_missing);
    let resolve_entry = |row: usize, column: usize| {
        let (from, to) = (regions[row], regions[column]);
        let message = match matrix[row][column].or(matrix[column][row]) {
            Some(time) if time > 0 || row == column || allows_zeros => return Ok(time),
            Some(_) => format!(
                "the time from `{from}` to `{to}` is zero; write the measured time, \"\" for that of the opposite \
                 direction, or \"1ns\" for no latency"
            ),
            None if row == column => format!("the time within `{from}` is missing"),
            None => format!("the time between `{from}` and `{to}` is missing in both directions"),
        };
        Err(SettingError::new(format!("{KEY}.{row}"), message))
    };
    (0..regions.len()).map(|row| (0..regions.len()).map(|column| resolve_entry(row, column)).collect()).collect()
}

/// Pads the rows of a triangle with blank entries. The first row decides the shape.
fn expand_rows(rows: &[Vec<MatrixEntry>], region_count: usize) -> SettingResult<Vec<Vec<Option<Nanos>>>> {
    if rows.len() != region_count {
        let message = format!(
            "found {} entries; expected one row per region, {region_count}, each with the time within its region",
            rows.len()
        );
        return Err(SettingError::new(KEY, message));
    }
    let is_lower_triangle = rows[0].len() == 1;
    let is_upper_triangle = rows.iter().skip(1).all(|row| row.len() < region_count);
    let expand_row = |(index, row): (usize, &Vec<MatrixEntry>)| {
        let (columns, shape) = match (is_lower_triangle, is_upper_triangle) {
            (true, _) => (0..index + 1, "a lower triangle"),
            (_, true) => (index..region_count, "an upper triangle"),
            _ => (0..region_count, "a square matrix"),
        };
        let key = format!("{KEY}.{index}");
        if row.len() != columns.len() {
            let message = format!(
                "found {} entries; expected {} in this row of {shape} of {region_count} regions, diagonal included",
                row.len(),
                columns.len()
            );
            return Err(SettingError::new(key, message));
        }
        let mut times = vec![None; region_count];
        for (column, entry) in columns.zip(row) {
            let time = entry.0.map(|time| check_range(&key, time, LATENCY_RANGE)).transpose()?;
            times[column] = time.map(|Duration(time)| time);
        }
        Ok(times)
    };
    rows.iter().enumerate().map(expand_row).collect()
}
