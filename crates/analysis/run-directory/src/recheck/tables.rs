//! Compares `slots.csv` with the rows that the recording gives, and `slots.parquet` with `slots.csv`.

use crate::{
    directory::{SLOTS_CSV_FILE, SLOTS_PARQUET_FILE},
    error::{Result, WithPath},
    recheck::difference::find_difference,
    recheck::file_check::FileCheck,
};
use parquet::{file::reader::SerializedFileReader, record::Field};
use slotsim_checker::ViolationKind;
use slotsim_metrics::SlotRow;
use slotsim_types::{Digest, Slot};

/// The columns that follow from the committed blocks alone.
pub const RECORD_COLUMNS: [&str; 6] = ["slot", "outcome", "block_id", "builder", "pre_state", "post_state"];

impl FileCheck<'_> {
    /// Compares the columns of `slots.csv` that satisfy `is_compared`. Unless the run `has_ended`, rows may be missing.
    pub(super) fn compare_rows(
        &mut self,
        expected_rows: &[SlotRow],
        has_ended: bool,
        is_compared: impl Fn(&str) -> bool,
    ) {
        let (columns, rows) = match self.read_table() {
            Ok(table) => table,
            Err(error) => return self.add_missing_file(error),
        };
        for (found, expected) in rows.iter().zip(expected_rows).filter(|(found, expected)| found != expected) {
            let [found_cells, expected_cells] = [found, expected].map(|row| serde_json::json!(row));
            let mut columns = columns.iter().filter(|column| is_compared(column));
            if let Some(difference) =
                columns.find_map(|column| find_difference(column, &found_cells[column], &expected_cells[column]))
            {
                self.add_changed_file(Slot(expected.slot), SLOTS_CSV_FILE, difference);
            }
        }
        let (found_count, expected_count) = (rows.len(), expected_rows.len());
        if found_count > expected_count || (has_ended && found_count < expected_count) {
            let message = format!("{SLOTS_CSV_FILE} has {found_count} rows and the recording has {expected_count}");
            self.findings.add_missing_data(Slot(found_count.min(expected_count) as u64 + 1), message);
        }
    }

    pub(super) fn read_table(&self) -> Result<(csv::StringRecord, Vec<SlotRow>)> {
        let path = self.directory.get_path().join(SLOTS_CSV_FILE);
        let columns = csv::Reader::from_path(&path).with_path(&path)?.headers().with_path(&path)?.clone();
        Ok((columns, self.directory.read_rows_in_file_order()?))
    }

    /// Returns whether `slots.csv` is unreadable, or lacks the digest that `summary.json` has for the run's rows.
    pub(super) fn has_other_rows_than_summary(&self) -> bool {
        self.directory.read_summary().is_ok_and(|summary| {
            !self.read_table().is_ok_and(|(columns, rows)| compute_table_digest(&rows, columns.len()) == summary.digest)
        })
    }

    pub(super) fn compare_parquet(&mut self) {
        if let Err(error) = self.compare_parquet_rows() {
            self.add_missing_file(error);
        }
    }

    fn compare_parquet_rows(&mut self) -> Result<()> {
        let [csv_path, path] = [SLOTS_CSV_FILE, SLOTS_PARQUET_FILE].map(|name| self.directory.get_path().join(name));
        let mut csv_reader = csv::Reader::from_path(&csv_path).with_path(&csv_path)?;
        let columns = csv_reader.headers().with_path(&csv_path)?.clone();
        let mut rows =
            SerializedFileReader::new(std::fs::File::open(&path).with_path(&path)?).with_path(&path)?.into_iter();
        for (slot, cells) in (1..).map(Slot).zip(csv_reader.records()) {
            let cells = cells.with_path(&csv_path)?;
            let row = rows.next().ok_or_else(|| format!("the row of slot {slot} is missing")).with_path(&path)?;
            let fields = row.with_path(&path)?.into_columns();
            let is_equal = |index: usize| {
                fields.get(index).is_some_and(|(name, field)| *name == columns[index] && is_cell(field, &cells[index]))
            };
            if let Some(index) = (0..columns.len()).find(|&index| !is_equal(index)) {
                let message = format!("{SLOTS_PARQUET_FILE} differs from {SLOTS_CSV_FILE} in {}", &columns[index]);
                self.findings.add_violation(ViolationKind::ChangedFile, slot, message);
            }
        }
        rows.next().map_or(Ok(()), |_| Err(format!("it has more rows than {SLOTS_CSV_FILE}"))).with_path(&path)
    }
}

pub(super) fn compute_table_digest(rows: &[SlotRow], column_count: usize) -> Digest {
    rows.iter().fold(Digest::default(), |digest, row| row.extend_digest(digest, column_count))
}

fn is_cell(field: &Field, cell: &str) -> bool {
    match field {
        Field::Null => cell.is_empty(),
        Field::Bool(value) => cell.parse() == Ok(*value),
        Field::Long(value) => cell.parse() == Ok(*value),
        Field::Double(value) => cell.parse() == Ok(*value),
        Field::Str(value) => cell == value,
        _ => false,
    }
}
