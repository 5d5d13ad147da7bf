//! Describes what was read from a data file, so that a user can notice a misread one.

use super::table::Row;
use slotsim_values::distribution::find_median;

/// Returns a line with the median and the maximum of `values`, of which there is at least one.
pub(super) fn describe_values(name: &str, unit: &str, values: Vec<f64>) -> String {
    let round_value = |value: f64| (value * 1e6).round() / 1e6;
    let maximum = round_value(values.iter().copied().fold(0.0, f64::max));
    format!("\n  {}: median {} {unit}, maximum {maximum} {unit}", name.escape_debug(), round_value(find_median(values)))
}

/// Returns a line with the named columns of `header` other than `used_columns`, or nothing if there are none.
pub(super) fn describe_ignored_columns(header: &Row, used_columns: &[usize]) -> String {
    let cells =
        header.iter_cells().enumerate().filter(|(column, name)| !name.is_empty() && !used_columns.contains(column));
    let names = Vec::from_iter(cells.map(|(_, name)| name.escape_debug().to_string()));
    if names.is_empty() { String::new() } else { format!("\n  ignored columns: {}", names.join(", ")) }
}
