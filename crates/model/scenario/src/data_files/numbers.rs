//! Reads numbers with a decimal point or a decimal comma, and with or without thousands separators.

use super::table::{Row, Table};
use super::{DataError, DataResult};

/// Thousands separators that are never decimal separators.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '\u{2019}'];

/// The notation of all numbers of one file.
#[derive(Clone, Copy)]
pub(super) struct NumberFormat {
    decimal_separator: char,
    group_separator: char,
}

const DECIMAL_POINT: NumberFormat = NumberFormat { decimal_separator: '.', group_separator: ',' };
const DECIMAL_COMMA: NumberFormat = NumberFormat { decimal_separator: ',', group_separator: '.' };

/// What a column measures.
pub(super) struct Quantity<'a> {
    /// The name of the column in errors.
    pub name: &'a str,
    /// It may follow the number in a cell.
    pub unit: &'a str,
    pub max_value: f64,
    /// What to do about a cell without a measurement.
    pub remedy: &'a str,
}

impl Quantity<'_> {
    pub fn create_error(&self, line: usize, cause: &str) -> DataError {
        DataError::new(line, format!("{}: {cause}; {}", self.name, self.remedy))
    }

    /// Returns an error if the largest of `values`, each with its line, is a placeholder such as 9999 or 65535, and more than
    /// twice every other value. A measurement is hardly ever both.
    pub fn refuse_placeholder(&self, values: impl Iterator<Item = (usize, f64)> + Clone) -> DataResult<()> {
        let Some((line, maximum)) = values.clone().reduce(|first, next| if next.1 > first.1 { next } else { first })
        else {
            return Ok(());
        };
        let digits = maximum.to_string().replace('.', "");
        let is_placeholder =
            (maximum >= 999.0 && digits.bytes().all(|digit| digit == b'9')) || [32_767.0, 65_535.0].contains(&maximum);
        let next_value = values.map(|(_, value)| value).filter(|&value| value < maximum).fold(0.0, f64::max);
        match is_placeholder && next_value > 0.0 && maximum > 2.0 * next_value {
            true => Err(self.create_error(
                line,
                &format!("{maximum} stands for a missing value, because no other exceeds {next_value}"),
            )),
            false => Ok(()),
        }
    }
}

impl NumberFormat {
    /// Returns the format of the first number in `columns` that is valid in only one. Without such a number, a cell
    /// such as `1,234` is refused, and `1.234` is too unless commas delimit the file.
    pub fn detect(table: &Table, rows: &[Row], columns: &[usize]) -> DataResult<NumberFormat> {
        let mut ambiguous_cell = None;
        for row in rows {
            for cell in columns.iter().map(|&column| row.get_cell(column)).filter(|cell| cell.contains(['.', ','])) {
                let number = cell.trim_end_matches(char::is_alphabetic).trim_end();
                match (DECIMAL_POINT.parse_number(number), DECIMAL_COMMA.parse_number(number)) {
                    (Some(_), None) => return Ok(DECIMAL_POINT),
                    (None, Some(_)) => return Ok(DECIMAL_COMMA),
                    (Some(first), Some(second)) if cell.contains(',') || table.delimiter != b',' => {
                        ambiguous_cell.get_or_insert((row.line, cell, first, second));
                    }
                    _ => {}
                }
            }
        }
        let Some((line, cell, first, second)) = ambiguous_cell else { return Ok(DECIMAL_POINT) };
        let remedy = "save the numbers without thousands separators, or with more or fewer than three decimals";
        Err(DataError::new(line, format!("`{cell}` may be {first} or {second}; {remedy}")))
    }

    /// Returns the number in `column` of `row`.
    pub fn read_cell(self, row: &Row, column: usize, quantity: &Quantity) -> DataResult<f64> {
        let &Quantity { unit, max_value, .. } = quantity;
        let cell = row.get_cell(column);
        let cause = match self.parse_number(cell.trim_end_matches(unit).trim_end()) {
            Some(number) if (0.0..=max_value).contains(&number) => return Ok(number),
            Some(_) => format!("{cell} is out of range; expected 0 to {max_value} {unit}"),
            None if cell.is_empty() => "the cell is empty".into(),
            None => self.describe_invalid_cell(cell),
        };
        Err(quantity.create_error(row.line, &cause))
    }

    pub fn describe_invalid_cell(self, cell: &str) -> String {
        format!("`{cell}` is not a number such as 1234{}5", self.decimal_separator)
    }

    fn parse_number(self, text: &str) -> Option<f64> {
        self.convert_to_plain(text)?.parse().ok()
    }

    /// Returns `text` with a decimal point and without thousands separators, if it is a finite number.
    pub fn convert_to_plain(self, text: &str) -> Option<String> {
        let is_separator = |character| character == self.group_separator || GROUP_SEPARATORS.contains(&character);
        let (integer, fraction) = text.split_at(text.find(self.decimal_separator).unwrap_or(text.len()));
        if let Some((first_group, other_groups)) = integer.split_once(is_separator) {
            let is_full_group = |group: &str| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit());
            if !matches!(first_group.parse(), Ok(1..=999)) || !other_groups.split(is_separator).all(is_full_group) {
                return None;
            }
        }
        let plain_text = integer.replace(is_separator, "") + &fraction.replacen(self.decimal_separator, ".", 1);
        plain_text.parse().is_ok_and(f64::is_finite).then_some(plain_text)
    }
}
