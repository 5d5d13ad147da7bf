//! Finds the delimiter, the header and the data rows of a CSV file as a spreadsheet saves it.

use super::{DataError, DataResult};
use csv::{ReaderBuilder, StringRecord, Trim};

const DELIMITERS: [u8; 4] = *b",;\t|";

/// The header is among this many first rows. Those before it are titles.
const MAX_HEADER_ROW_COUNT: usize = 50;

/// The labels of the rows and columns that a spreadsheet computes from the data, after [`normalize_name`].
const AGGREGATE_LABELS: [&str; 15] = [
    "total",
    "totals",
    "subtotal",
    "grandtotal",
    "grandaverage",
    "grandmax",
    "grandmin",
    "grandsum",
    "grandcount",
    "totalresult",
    "sum",
    "average",
    "avg",
    "mean",
    "median",
];

/// The aggregate labels that may also name a typical block.
const CENTRAL_LABELS: [&str; 4] = ["average", "avg", "mean", "median"];

const QUOTED_ROWS_MESSAGE: &str = "a quoted cell contains the following rows; close its quote on this line";

pub(super) struct Row {
    /// The line of the file on which the row starts, from 1.
    pub line: usize,
    cells: StringRecord,
    /// Whether a cell spans several lines and does not end with its closing quote.
    has_unclosed_quote: bool,
}

pub(super) struct Table {
    text: String,
    pub delimiter: u8,
    pub header: Row,
}

impl Row {
    /// Returns an empty cell for a `column` beyond the end of the row.
    pub fn get_cell(&self, column: usize) -> &str {
        // The reader keeps the quotes of a cell that starts with a space.
        self.cells.get(column).unwrap_or_default().trim_matches(['"', '\u{feff}', '\u{200b}', '\u{1a}'])
    }

    pub fn iter_cells(&self) -> impl Iterator<Item = &str> {
        (0..self.cells.len()).map(|column| self.get_cell(column))
    }

    pub fn is_aggregate_label(&self, column: usize) -> bool {
        find_aggregate_label(self.get_cell(column)).is_some()
    }

    pub fn has_central_label(&self) -> bool {
        find_aggregate_label(self.get_cell(0)).is_some_and(|label| CENTRAL_LABELS.contains(&label))
    }

    /// Returns whether the reader split a quoted cell at a delimiter, which it does if a space precedes the quote.
    fn has_split_cell(&self) -> bool {
        let mut cells = self.cells.iter();
        cells.any(|cell| cell.starts_with('"') && cell.matches('"').count() == 1 && cell.len() > 1)
            && cells.any(|cell| cell.ends_with('"'))
    }

    /// Returns whether the row has a number, and its first cell is like `#ab12` or `# 3fa9`, not `# text` or `##7`.
    fn has_prefixed_label(&self) -> bool {
        let text = self.get_cell(0).strip_prefix('#').unwrap_or_default();
        (text.starts_with(|character| !" #".contains(character)) || starts_with_digit(text.trim_start()))
            && self.iter_cells().any(starts_with_digit)
    }

    fn has_comment_prefix(&self) -> bool {
        self.get_cell(0).starts_with('#')
    }

    /// Returns whether the first cell is like `#N/A`, `#REF!` or `####`, and a number follows it. If `is_numeric_column`,
    /// any word in capitals counts, such as the German `#NV`, and so do `#Num!`, `#n/a` and `#Error`.
    fn has_formula_error(&self, is_numeric_column: bool) -> bool {
        let is_capital = |character: char| character.is_uppercase() || "/_".contains(character);
        self.find_prefixed_word().is_some_and(|word| {
            word == "N/A"
                || word.chars().all(|character| character == '#')
                || (word.ends_with(['!', '?']) && (is_numeric_column || !word.contains(char::is_lowercase)))
                || (is_numeric_column && ["error", "n/a"].contains(&word.to_lowercase().as_str()))
                || (is_numeric_column && word.chars().all(is_capital))
        })
    }

    /// Returns the text after `#` in the first cell, if that is one word and another cell starts with a digit.
    fn find_prefixed_word(&self) -> Option<&str> {
        let word = self.get_cell(0).strip_prefix('#').filter(|text| !text.is_empty() && !text.contains(' '));
        word.filter(|_| self.iter_cells().any(starts_with_digit))
    }

    /// Returns whether the first cell is like `#7` or `#1,000` or, if another cell starts with a digit, like `#7 (reorg)`.
    fn has_row_number(&self) -> bool {
        let text = self.get_cell(0).strip_prefix('#').unwrap_or_default().trim();
        let has_numbers = self.iter_cells().any(starts_with_digit);
        let number = text.split_once(' ').filter(|_| has_numbers).map_or(text, |(first_word, _)| first_word);
        starts_with_digit(number) && !number.contains(char::is_alphabetic)
    }

    /// Iterates over the indices of the cells that spell `name`.
    pub fn find_columns(&self, name: &str) -> impl Iterator<Item = usize> {
        let name = normalize_name(name);
        (0..self.cells.len()).filter(move |&column| normalize_name(self.get_cell(column)) == name)
    }
}

impl Table {
    /// Returns the table whose header is the first row that `is_header` accepts, given that row and the next ones.
    pub fn find(text: &str, is_header: impl Fn(&Row, &[&Row]) -> bool) -> Option<Table> {
        let text = strip_empty_columns(text.replace("\r\n", "\n").replace('\r', "\n"));
        let (delimiter, header) = DELIMITERS.into_iter().find_map(|delimiter| {
            let mut rows: Vec<Row> = read_rows(&text, delimiter).take(MAX_HEADER_ROW_COUNT).collect();
            let list_next_rows =
                |index: usize| Vec::from_iter(rows[index + 1..].iter().filter(|row| !row.has_comment_prefix()));
            let is_candidate = |&index: &usize| is_header(&rows[index], &list_next_rows(index));
            let first_index = (0..rows.len()).find(is_candidate)?;
            // A header may start with `#`, but so may a comment above it that names the columns.
            let plain_index = (first_index..rows.len()).find(|&index| !rows[index].has_comment_prefix());
            let index = plain_index.filter(is_candidate).unwrap_or(first_index);
            Some((delimiter, rows.swap_remove(index)))
        })?;
        Some(Table { text, delimiter, header })
    }

    /// Returns the table whose header has all of `names` or else, so that the error can name the rest, one of them.
    pub fn find_with_columns(text: &str, names: &[&str]) -> Option<Table> {
        let count_columns = |row: &Row| names.iter().filter(|name| row.find_columns(name).next().is_some()).count();
        [names.len(), 1].into_iter().find_map(|count| Table::find(text, |row, _| count_columns(row) >= count))
    }

    pub fn find_column(&self, name: &str) -> DataResult<Option<usize>> {
        match self.header.find_columns(name).collect::<Vec<_>>()[..] {
            [] => Ok(None),
            [column] => Ok(Some(column)),
            _ => Err(DataError::new(self.header.line, format!("the header has more than one column `{name}`"))),
        }
    }

    pub fn require_column(&self, name: &str) -> DataResult<usize> {
        self.find_column(name)?.ok_or_else(|| {
            let names = self.header.iter_cells().collect::<Vec<_>>().join(", ");
            DataError::new(self.header.line, format!("the column `{name}` is missing; the header has: {names}"))
        })
    }

    /// Returns the rows after the header, without comments, repeated headers and aggregates. There is at least one.
    pub fn read_data_rows(&self, max_row_count: usize) -> DataResult<Vec<Row>> {
        self.read_rows_except(max_row_count, |row| row.is_aggregate_label(0))
    }

    /// Returns the first rows after the header, without comments.
    pub fn read_first_rows(&self) -> Vec<Row> {
        let rows = read_rows(&self.text, self.delimiter).take(MAX_HEADER_ROW_COUNT);
        rows.filter(|row| row.line > self.header.line && !row.has_comment_prefix()).collect()
    }

    /// Returns the rows that [`Table::read_data_rows`] skips for a label such as `Average`.
    pub fn read_central_rows(&self) -> Vec<Row> {
        let is_central =
            |row: &Row| row.line > self.header.line && !row.has_comment_prefix() && row.has_central_label();
        read_rows(&self.text, self.delimiter).filter(is_central).collect()
    }

    /// Returns the rows after the header that are not among `data_rows`, which are in the order of the file.
    pub fn read_skipped_rows(&self, data_rows: &[Row]) -> Vec<Row> {
        let is_skipped =
            |row: &Row| row.line > self.header.line && data_rows.binary_search_by_key(&row.line, |it| it.line).is_err();
        read_rows(&self.text, self.delimiter).filter(is_skipped).collect()
    }

    /// Like [`Table::read_data_rows`], but `is_aggregate` selects the aggregates.
    pub fn read_rows_except(&self, max_row_count: usize, is_aggregate: impl Fn(&Row) -> bool) -> DataResult<Vec<Row>> {
        self.refuse_quoted_rows()?;
        let is_data = |row: &Row| {
            let is_skipped = row.iter_cells().eq(self.header.iter_cells()) || is_aggregate(row);
            row.line > self.header.line && (row.has_unclosed_quote || !is_skipped)
        };
        let iter_rows = || read_rows(&self.text, self.delimiter).filter(is_data);
        // If every row starts with `#`, then `#1` is a row number.
        let first_plain_row = iter_rows().find(|row| !row.has_comment_prefix());
        let mut numbered_comment_count = 0;
        let (mut rows, column_count) = (Vec::new(), self.header.cells.len());
        for row in iter_rows() {
            if row.has_unclosed_quote {
                return Err(DataError::new(row.line, "a quoted cell contains the following rows; close its quote"));
            }
            let is_comment = row.has_comment_prefix()
                && match &first_plain_row {
                    None => !row.has_row_number() && !row.has_formula_error(false),
                    Some(plain_row) => !row.has_formula_error(starts_with_digit(plain_row.get_cell(0))),
                };
            if is_comment && first_plain_row.is_none() && row.has_prefixed_label() {
                let message = "every row starts with `#`, and this one has no plain row number; write only the number \
                               after `#`, or `##` before a comment";
                return Err(DataError::new(row.line, message));
            }
            numbered_comment_count += usize::from(is_comment && starts_with_digit(&row.get_cell(0)[1..]));
            if !is_comment && row.has_split_cell() {
                let message = "a space precedes the quote of a cell that contains the delimiter; remove the space";
                return Err(DataError::new(row.line, message));
            }
            if !is_comment && row.iter_cells().skip(column_count).any(|cell| !cell.is_empty()) {
                let message = format!(
                    "the row has {} cells, and the header {column_count}; quote a cell that contains `{}`",
                    row.cells.len(),
                    self.delimiter.escape_ascii()
                );
                return Err(DataError::new(row.line, message));
            }
            // Two stray quotes make the rows between them part of one cell.
            let is_row = |line: &str| line.is_empty() || line.split(char::from(self.delimiter)).count() >= column_count;
            if !is_comment && row.iter_cells().any(|cell| cell.contains('\n') && cell.lines().skip(1).all(is_row)) {
                return Err(DataError::new(row.line, QUOTED_ROWS_MESSAGE));
            }
            rows.extend((!is_comment).then_some(row));
            if rows.len() > max_row_count {
                break;
            }
        }
        if let Some(row) = first_plain_row.filter(|_| numbered_comment_count > rows.len()) {
            let message =
                "most other rows start with `#` and a number; write `# ` before a comment, or number every row";
            return Err(DataError::new(row.line, message));
        }
        match rows.len() {
            0 => Err(DataError::new(self.header.line, "no data row follows the header")),
            count if count > max_row_count => {
                Err(DataError::new(None, format!("the file exceeds the limit of {max_row_count} rows")))
            }
            _ => Ok(rows),
        }
    }

    /// Returns an error if all `rows` have one cell more than the header, because the first may be a row name without a
    /// header cell, as R writes it. That is excluded if it would leave one of `required_columns` empty.
    pub fn refuse_row_names(&self, rows: &[Row], required_columns: &[usize]) -> DataResult<()> {
        let column_count = self.header.cells.len();
        if self.header.get_cell(0).is_empty()
            || required_columns.contains(&(column_count - 1))
            || rows.iter().any(|row| row.cells.len() <= column_count)
        {
            return Ok(());
        }
        let message = format!(
            "the header has {column_count} cells, and every row has more; add a header cell for the row names, or remove \
             the delimiter at the end of each row"
        );
        Err(DataError::new(self.header.line, message))
    }

    /// Iterates over the rows above the header.
    pub fn iter_title_rows(&self) -> impl Iterator<Item = Row> {
        read_all_rows(&self.text, self.delimiter, Trim::All).take_while(|row| row.line < self.header.line)
    }

    /// Returns an error if a line of a quoted cell resembles a data row or, above the header, repeats the header.
    fn refuse_quoted_rows(&self) -> DataResult<()> {
        let header_name = normalize_name(self.header.cells.as_slice());
        // A row may omit its last cells, but a block has two numbers, and a pair of regions has three cells.
        let is_data_row = |line: &str| {
            let cells = line.split(char::from(self.delimiter));
            let is_number = |cell: &&str| starts_with_digit(cell.trim_start_matches([' ', '"', '.']));
            let number_count = cells.clone().filter(is_number).count();
            number_count >= 2 || (number_count == 1 && cells.count() >= self.header.cells.len().min(3))
        };
        // Stray quotes in adjacent rows leave the numbers of the first in the cell, and those of the second after it.
        let merges_rows = |row: &Row| {
            row.iter_cells().enumerate().any(|(column, cell)| {
                cell.split_once('\n').is_some_and(|(first_line, _)| {
                    let hidden_count = count_numbers(first_line.split(char::from(self.delimiter)).skip(1));
                    (1..=hidden_count).contains(&count_numbers(row.iter_cells().skip(column + 1)).min(2))
                })
            })
        };
        let contains_rows = |row: &Row| {
            let mut lines = row.iter_cells().flat_map(|cell| cell.lines().skip(1));
            match row.line < self.header.line {
                true => lines.any(|line| normalize_name(line) == header_name),
                false => lines.any(is_data_row) || merges_rows(row),
            }
        };
        match read_all_rows(&self.text, self.delimiter, Trim::None).find(contains_rows) {
            Some(row) => Err(DataError::new(row.line, QUOTED_ROWS_MESSAGE)),
            None => Ok(()),
        }
    }
}

/// Returns an error if one of `columns` has a label that may denote an aggregate in some of `rows`, but not in all.
pub(super) fn refuse_ambiguous_labels(rows: &[Row], columns: impl IntoIterator<Item = usize>) -> DataResult<()> {
    for column in columns {
        let find_label = |row: &Row| {
            let cell = row.get_cell(column);
            // The margins of pandas' `pivot_table`, and the suffixes of Excel's Subtotal command.
            find_aggregate_label(cell)
                .or((cell == "All").then_some("All"))
                .or([" Total", " Average"].into_iter().find(|suffix| cell.ends_with(suffix)))
        };
        if let Some((row, label)) = rows.iter().rev().find_map(|row| Some((row, find_label(row)?)))
            && rows.iter().any(|other| find_label(other) != Some(label))
        {
            return Err(create_aggregate_error(row, column));
        }
    }
    Ok(())
}

/// Returns the error for a `row` whose label in `column` may denote an aggregate.
pub(super) fn create_aggregate_error(row: &Row, column: usize) -> DataError {
    let message = match row.get_cell(column) {
        "" => "a row without a label may be an aggregate of other rows; delete it, or label it like them".into(),
        label => {
            format!(
                "`{label}` may label an aggregate of other rows; delete such rows, or change that text if they are data"
            )
        }
    };
    DataError::new(row.line, message)
}

/// Counts the `cells` that hold only a number and its unit.
fn count_numbers<'a>(cells: impl Iterator<Item = &'a str>) -> usize {
    let is_letter = |character: char| character.is_alphabetic() && !"eE".contains(character);
    let numbers = cells.map(|cell| cell.trim().trim_end_matches("ms").trim_end_matches('B'));
    numbers.filter(|number| starts_with_digit(number) && !number.contains(is_letter)).count()
}

fn find_aggregate_label(cell: &str) -> Option<&'static str> {
    let name = normalize_name(cell);
    AGGREGATE_LABELS.into_iter().find(|&label| label == name)
}

/// Removes the leading columns that are empty in every line of `text`.
fn strip_empty_columns(text: String) -> String {
    let count_columns = |delimiter| {
        let lines = text.lines().filter(|line| !line.is_empty());
        lines.map(|line| line.bytes().take_while(|&byte| byte == delimiter).count()).min()
    };
    match DELIMITERS.into_iter().filter_map(count_columns).find(|&count| count > 0) {
        Some(count) => text.lines().flat_map(|line| [line.get(count..).unwrap_or_default(), "\n"]).collect(),
        None => text,
    }
}

/// Iterates over the rows that are neither blank nor comments of one cell. Every line of `text` ends with a line feed alone.
fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    // `#` also starts a header or a row whose first column is a row number.
    read_all_rows(text, delimiter, Trim::All).filter(|row| {
        row.has_unclosed_quote || row.iter_cells().skip(row.has_comment_prefix().into()).any(|cell| !cell.is_empty())
    })
}

fn read_all_rows(text: &str, delimiter: u8, trim: Trim) -> impl Iterator<Item = Row> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(trim);
    let mut records = builder.from_reader(text.as_bytes()).into_records();
    std::iter::from_fn(move || {
        let cells = records.next()?.expect("a flexible reader accepts any UTF-8 text");
        let position = cells.position().expect("a reader sets the position of each record");
        let source = &text[position.byte() as usize..records.reader().position().byte() as usize];
        // A record's position precedes the empty lines that the reader skipped.
        let line = position.line() as usize + source.bytes().take_while(|&byte| byte == b'\n').count();
        let has_unclosed_quote = cells.iter().any(|cell| cell.contains('\n') && !has_closing_quote(source, cell));
        Some(Row { line, cells, has_unclosed_quote })
    })
}

/// Returns whether a quote follows `cell` in `source`, the text of its row. The reader does not require one.
fn has_closing_quote(source: &str, cell: &str) -> bool {
    source.split(&cell.replace('"', "\"\"")).skip(1).any(|rest| rest.trim_start().starts_with('"'))
}

pub(super) fn starts_with_digit(text: &str) -> bool {
    text.starts_with(|character: char| character.is_ascii_digit())
}

/// Keeps only the letters and digits, in lowercase, so that `Proving (ms)` equals `proving_ms`.
pub(super) fn normalize_name(name: &str) -> String {
    name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}
