//! Refuses the last rows of a workload if they differ from the rows above them as a footer does, in any language.

use super::labels::strip_numbers;
use super::table::{Row, create_aggregate_error, starts_with_digit};
use super::{DataError, DataResult};

/// A footer has at most this many rows.
pub(super) const MAX_FOOTER_ROW_COUNT: usize = 10;
/// Fewer rows often share a form, or add up to the next row, by chance.
pub(super) const MIN_BODY_ROW_COUNT: usize = 3;

/// Each function tells whether two labels have one form: that of row numbers, of a series such as `block-7`, or of hashes.
const LABEL_FORMS: [fn(&str, &str) -> bool; 3] = [
    |first, second| [first, second].iter().all(|label| starts_with_digit(label.trim_start_matches(['#', ' ']))),
    |first, second| !second.is_empty() && strip_numbers(first) == strip_numbers(second),
    |first, second| first.chars().count() == second.chars().count(),
];

/// Returns an error if the labels in `column` share a form up to a final row that has a label of its own.
pub(super) fn refuse_irregular_labels(rows: &[Row], column: usize) -> DataResult<()> {
    let iter_labels = || rows.iter().map(|row| row.get_cell(column));
    let first_label = rows[0].get_cell(column);
    let count_rows =
        |has_form: fn(&str, &str) -> bool| iter_labels().take_while(|label| has_form(first_label, label)).count();
    let body_row_count = LABEL_FORMS.into_iter().map(count_rows).fold(0, usize::max);
    let footer = &rows[body_row_count..];
    let may_be_footer = !first_label.is_empty()
        && body_row_count >= MIN_BODY_ROW_COUNT
        && (1..=MAX_FOOTER_ROW_COUNT).contains(&footer.len())
        && footer
            .iter()
            .all(|row| LABEL_FORMS[..2].iter().all(|has_form| !has_form(first_label, row.get_cell(column))));
    let is_category = |label: &str| !label.is_empty() && iter_labels().filter(|&other| other == label).count() > 1;
    match may_be_footer && !is_category(footer[0].get_cell(column)) {
        true => Err(create_aggregate_error(&footer[0], column)),
        false => Ok(()),
    }
}

/// Returns an error if one of the last rows has the sums or the means of all rows above it, whatever its labels.
/// `values` has the time and the size of each of `rows`. A spreadsheet's formulas skip the time of a failed proof.
pub(super) fn refuse_totals(rows: &[Row], values: &[[Option<f64>; 2]]) -> DataResult<()> {
    for index in rows.len().saturating_sub(MAX_FOOTER_ROW_COUNT).max(MIN_BODY_ROW_COUNT)..rows.len() {
        let body = &values[..index];
        let is_computed = |column: usize| {
            let cells = body.iter().filter_map(|row| row[column]);
            let (sum, cell_count) = (cells.clone().sum::<f64>(), cells.count() as f64);
            // The rounding errors of the saved cells add up like a random walk.
            values[index][column].is_some_and(|value| {
                (value - sum).abs() <= cell_count.sqrt().min(sum / 1000.0) || (value - sum / cell_count).abs() <= 0.5
            })
        };
        if is_computed(0) && is_computed(1) && !body.contains(&values[index]) {
            let message =
                "the row has the sums or means of the rows above it; delete it, or move it up if it is a block";
            return Err(DataError::new(rows[index].line, message));
        }
    }
    Ok(())
}
