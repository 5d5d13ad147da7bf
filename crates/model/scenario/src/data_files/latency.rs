//! `network.latency_file`: round-trip times in milliseconds, as a matrix or as a list of pairs.

use super::description::{describe_ignored_columns, describe_values};
use super::labels::{is_statistic_name, strip_numbers};
use super::numbers::NumberFormat;
use super::table::{Row, Table, normalize_name, refuse_ambiguous_labels};
use super::{DataError, DataResult};
use crate::latency_matrix::{LATENCY_RANGE, resolve_matrix};
use crate::network::{MAX_ENTRY_COUNT, create_base_profile};
use crate::settings::{NetworkSettings, RegionSettings};
use slotsim_link::Region;
use slotsim_types::{MILLISECOND, Nanos};
use slotsim_values::error::describe_unknown_name;
use slotsim_values::units::{Duration, MatrixEntry, Proportion};
use std::collections::{BTreeMap, HashMap, HashSet};
use unicode_normalization::UnicodeNormalization;

const MAX_ROW_COUNT: usize = 1_000_000;
const PAIR_COLUMNS: [&str; 3] = ["source", "destination", "round_trip_ms"];

/// The spellings of a missing measurement, in lowercase.
const MISSING_VALUES: [&str; 9] = ["", "-", "\u{2013}", "\u{2014}", "na", "n/a", "#n/a", "nan", "null"];

/// These name kinds of blocks in a workload, but no region.
const EXTREME_LABELS: [&str; 6] = ["best", "worst", "fastest", "slowest", "lowest", "highest"];

/// Words that name another quantity than a round-trip time in milliseconds, in lowercase.
const OTHER_UNITS: [&str; 10] =
    ["sec", "secs", "seconds", "µs", "μs", "usec", "microseconds", "nsec", "nanoseconds", "km"];
/// These are units only in a matrix's corner or in brackets, because `US` also names a country.
const SHORT_UNITS: [&str; 3] = ["s", "us", "ns"];

/// The measurements of a file. Region names ignore case.
#[derive(Default)]
struct Measurements {
    /// The id and the first spelling of each region, by the result of [`fold_name`].
    regions: BTreeMap<String, (usize, String)>,
    /// By the ids of the source and the destination.
    times: HashMap<(usize, usize), Vec<Nanos>>,
    /// The first line in which each pair has a time of zero.
    zero_lines: HashMap<(usize, usize), usize>,
    row_count: usize,
    used_columns: Vec<usize>,
}

/// Sets `network.round_trip_times` from the CSV in `text`, and `network.regions` unless it is set. Returns a
/// description of the file.
pub(super) fn apply_latencies(text: &str, network: &mut NetworkSettings) -> DataResult<String> {
    let is_matrix_header = |row: &Row, next_row: Option<&Row>| {
        let label = next_row.map(|next_row| next_row.get_cell(0)).filter(|label| !label.is_empty());
        // A symmetric matrix without names also repeats a cell of its first row, but has only numbers there.
        (row.iter_cells().any(|cell| !is_missing(cell) && cell.parse::<f64>().is_err()) || is_missing(row.get_cell(0)))
            && label.is_some_and(|label| row.find_columns(label).any(|column| column > 0))
    };
    let matrix_table = Table::find(text, is_matrix_header);
    // The corner of a matrix, or the title of a pivot table, may have the name of a column of pairs.
    let pair_table = Table::find_with_columns(text, &PAIR_COLUMNS[1..]).filter(|Table { header, .. }| {
        let is_title = header.iter_cells().filter(|cell| !cell.is_empty()).count() < PAIR_COLUMNS.len();
        matrix_table.as_ref().is_none_or(|matrix| !is_title && matrix.header.line != header.line)
    });
    let (mut measurements, table) = if let Some(table) = pair_table {
        (read_pairs(&table, network.regions.is_some())?, table)
    } else if let Some(table) = matrix_table {
        (read_matrix(&table, network.regions.is_some())?, table)
    } else {
        let message = "expected the columns `source`, `destination` and `round_trip_ms`, or a matrix with the same \
                       region names in its first row and its first column";
        return Err(DataError::new(None, message));
    };
    let regions = network.regions.clone().unwrap_or_else(|| measurements.list_default_regions(network));
    if regions.len() > MAX_ENTRY_COUNT {
        let remedy = "list those to use in `network.regions`";
        let message = format!("{} regions exceed the limit of {MAX_ENTRY_COUNT}; {remedy}", regions.len());
        return Err(DataError::new(None, message));
    }
    let ids = regions.iter().map(|region| measurements.find_region(&region.name)).collect::<DataResult<Vec<_>>>()?;
    let create_row = |&source: &usize| ids.iter().map(|&to| measurements.compute_entry(source, to)).collect();
    let mut matrix: Vec<Vec<MatrixEntry>> = ids.iter().map(create_row).collect::<DataResult<_>>()?;
    clear_zero_triangle(&mut matrix);
    let names: Vec<&str> = regions.iter().map(|region| region.name.as_str()).collect();
    resolve_matrix(&matrix, &names, false).map_err(|error| DataError::new(None, error.message))?;
    let times = matrix.iter().flatten().filter_map(|entry| Some(entry.0?.0 as f64 / MILLISECOND as f64));
    let description = format!(
        "{} rows, with {} regions of which {} are used: {}{}{}",
        measurements.row_count,
        measurements.regions.len(),
        names.len(),
        names.join(", ").escape_debug(),
        describe_values("round trip", "ms", times.collect()),
        describe_ignored_columns(&table.header, &measurements.used_columns)
    );
    (network.regions, network.round_trip_times) = (Some(regions), Some(matrix));
    Ok(description)
}

/// Returns an error if the corner of a matrix, or a title above it, names another unit than milliseconds.
fn refuse_other_units(table: &Table) -> DataResult<()> {
    let titles = table.iter_title_rows().map(|row| (row.line, Vec::from_iter(row.iter_cells()).join(" ")));
    for (line, text) in [(table.header.line, table.header.get_cell(0).to_owned())].into_iter().chain(titles) {
        let lowercase_text = text.to_lowercase();
        let has_word =
            |word: &str| lowercase_text.split(|character: char| !character.is_alphabetic()).any(|other| other == word);
        if ["ms", "msec", "milliseconds"].into_iter().any(has_word) {
            break;
        }
        let has_short_unit = |unit: &str| {
            [format!("({unit})"), format!("[{unit}]")].iter().any(|pattern| text.contains(pattern))
                || (line == table.header.line && has_word(unit) && text.ends_with(unit))
        };
        if OTHER_UNITS.into_iter().any(has_word) || SHORT_UNITS.into_iter().any(has_short_unit) {
            let message =
                format!("`{}` names another unit; convert the times to milliseconds, and write `ms`", text.trim());
            return Err(DataError::new(line, message));
        }
    }
    Ok(())
}

/// Blanks the zeros between regions if the measured times form a triangle in some order of the regions.
fn clear_zero_triangle(matrix: &mut [Vec<MatrixEntry>]) {
    let indices = 0..matrix.len();
    let is_measured = |from: usize, to: usize| from != to && matrix[from][to].0.is_some_and(|time| time.0 > 0);
    let counts: Vec<_> =
        indices.clone().map(|from| indices.clone().filter(|&to| is_measured(from, to)).count()).collect();
    let pairs =
        indices.clone().flat_map(|from| indices.clone().filter(move |&to| to != from).map(move |to| (from, to)));
    if pairs
        .clone()
        .all(|(from, to)| is_measured(from, to) == (counts[from] > counts[to]) && counts[from] != counts[to])
    {
        pairs.filter(|&(from, to)| counts[from] < counts[to]).for_each(|(from, to)| matrix[from][to].0 = None);
    }
}

fn read_pairs(table: &Table, are_regions_listed: bool) -> DataResult<Measurements> {
    let [source_column, destination_column, time_column] = PAIR_COLUMNS.map(|name| table.require_column(name));
    let (source_column, destination_column, time_column) = (source_column?, destination_column?, time_column?);
    let mut rows = table.read_data_rows(MAX_ROW_COUNT)?;
    let used_columns = vec![source_column, destination_column, time_column];
    table.refuse_row_names(&rows, &used_columns)?;
    rows.retain(|row| !row.is_aggregate_label(source_column) && !row.is_aggregate_label(destination_column));
    if !are_regions_listed {
        refuse_ambiguous_labels(&rows, [source_column, destination_column])?;
    }
    let format = NumberFormat::detect(table, &rows, &[time_column])?;
    let mut measurements = Measurements { row_count: rows.len(), used_columns, ..Measurements::default() };
    for row in &rows {
        let pair = (measurements.add_region(row, source_column)?, measurements.add_region(row, destination_column)?);
        measurements.add_time(pair, row.line, read_time(table, format, row, time_column)?);
    }
    if !are_regions_listed {
        measurements.refuse_statistic_regions(&rows, &[source_column, destination_column])?;
    }
    Ok(measurements)
}

fn read_matrix(table: &Table, are_regions_listed: bool) -> DataResult<Measurements> {
    let header = &table.header;
    let column_count = header.iter_cells().count();
    let rows = table.read_data_rows(MAX_ROW_COUNT / column_count)?;
    table.refuse_row_names(&rows, &[])?;
    refuse_other_units(table)?;
    if !are_regions_listed {
        refuse_ambiguous_labels(&rows, [0])?;
    }
    // Text in a region's column is an error, which shows a list of pairs whose first row was taken for a header.
    let row_names: HashSet<_> = rows.iter().map(|row| fold_name(&read_name(row, 0))).collect();
    let has_times = |&column: &usize| {
        let is_region = row_names.contains(&fold_name(&read_name(header, column)));
        let is_time = |cell: &str| cell.contains(char::is_numeric) || (is_region && !is_missing(cell));
        rows.iter().any(|row| is_time(row.get_cell(column)))
    };
    let columns: Vec<usize> =
        (1..column_count).filter(has_times).filter(|&column| !header.is_aggregate_label(column)).collect();
    let format = NumberFormat::detect(table, &rows, &columns)?;
    let used_columns = [&[0], &columns[..]].concat();
    let mut measurements = Measurements { row_count: rows.len(), used_columns, ..Measurements::default() };
    for row in &rows {
        for &column in &columns {
            let pair = (measurements.add_region(row, 0)?, measurements.add_region(header, column)?);
            measurements.add_time(pair, row.line, read_time(table, format, row, column)?);
        }
    }
    let row_ids = rows.iter().map(|row| measurements.add_region(row, 0)).collect::<DataResult<HashSet<_>>>()?;
    // A lower triangle without its diagonal has no row for its first column.
    let column_ids =
        columns.iter().map(|&column| measurements.add_region(header, column)).collect::<DataResult<HashSet<_>>>()?;
    let first_name = columns.first().map(|&column| normalize_name(header.get_cell(column)));
    let is_triangle = !row_ids.is_subset(&column_ids)
        && !measurements.has_both_directions()
        && rows.iter().all(|row| Some(normalize_name(row.get_cell(0))) != first_name);
    for &column in columns.iter().skip(usize::from(is_triangle)) {
        if !are_regions_listed && !row_ids.contains(&measurements.add_region(header, column)?) {
            let remedy = "remove it, add a row for it, or list the regions to use in `network.regions`";
            let message = format!("no row has the name of the column `{}`; {remedy}", header.get_cell(column));
            return Err(DataError::new(header.line, message));
        }
    }
    // Such a triangle may also have no column for one row.
    let column_names: HashSet<_> = (1..column_count).map(|column| fold_name(&read_name(header, column))).collect();
    let (matched_rows, unmatched_rows): (Vec<&Row>, Vec<&Row>) =
        rows.iter().partition(|row| column_names.contains(&fold_name(&read_name(row, 0))));
    let omitted_column_count = usize::from(is_triangle && matched_rows.len() < columns.len());
    if !are_regions_listed && let Some(row) = unmatched_rows.get(omitted_column_count) {
        let remedy = "remove it, add a column for it, or list the regions to use in `network.regions`";
        let message = format!("no column has the name of the row `{}`; {remedy}", row.get_cell(0));
        return Err(DataError::new(row.line, message));
    }
    if !are_regions_listed {
        measurements.refuse_statistic_regions(&rows, &[0])?;
    }
    Ok(measurements)
}

fn is_missing(cell: &str) -> bool {
    MISSING_VALUES.iter().any(|spelling| spelling.eq_ignore_ascii_case(cell))
}

/// Returns `None` for a missing measurement.
fn read_time(table: &Table, format: NumberFormat, row: &Row, column: usize) -> DataResult<Option<Nanos>> {
    if is_missing(row.get_cell(column)) {
        return Ok(None);
    }
    let max_milliseconds = (LATENCY_RANGE.end().0 / MILLISECOND) as f64;
    let milliseconds = format.read_cell(row, column, table.header.get_cell(column), "ms", max_milliseconds)?;
    Ok(Some((milliseconds * MILLISECOND as f64).round() as Nanos))
}

fn read_name(row: &Row, column: usize) -> String {
    row.get_cell(column).split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Returns one spelling for all that differ only in case or in how their accents are encoded.
fn fold_name(name: &str) -> String {
    name.nfkc().flat_map(char::to_lowercase).collect()
}

impl Measurements {
    /// Returns the id of the region that `column` of `row` names.
    fn add_region(&mut self, row: &Row, column: usize) -> DataResult<usize> {
        let name = read_name(row, column);
        if name.is_empty() {
            return Err(DataError::new(row.line, format!("column {} has no region name", column + 1)));
        }
        if name.contains(char::REPLACEMENT_CHARACTER) {
            return Err(DataError::new(row.line, format!("`{name}` is not UTF-8; save the file as \"CSV UTF-8\"")));
        }
        let next_id = self.regions.len();
        Ok(self.regions.entry(fold_name(&name)).or_insert((next_id, name)).0)
    }

    fn add_time(&mut self, pair: (usize, usize), line: usize, time: Option<Nanos>) {
        if time == Some(0) {
            self.zero_lines.entry(pair).or_insert(line);
        }
        if let Some(time) = time {
            self.times.entry(pair).or_default().push(time);
        }
    }

    /// Returns whether two regions have a time above zero in each direction, which none have in a triangle.
    fn has_both_directions(&self) -> bool {
        let is_measured = |pair| self.times.get(&pair).is_some_and(|times| times.iter().any(|&time| time > 0));
        self.times.keys().any(|&(from, to)| from != to && is_measured((from, to)) && is_measured((to, from)))
    }

    /// Returns an error if a region in `columns` has a statistic's name, and is not one of a series such as `P4`, `P5`.
    fn refuse_statistic_regions(&self, rows: &[Row], columns: &[usize]) -> DataResult<()> {
        let is_statistic = |name: &&String| is_statistic_name(name) || EXTREME_LABELS.contains(&name.as_str());
        let (mut names, other_names): (HashSet<_>, HashSet<_>) = self.regions.keys().partition(is_statistic);
        let series: HashSet<String> = other_names.iter().map(|name| strip_numbers(name)).collect();
        names.retain(|name| !series.is_empty() && !series.contains(&strip_numbers(name)));
        // `min` also abbreviates cities. A row of minima has the shortest time between any two regions.
        names.retain(|name| *name != "min" || self.has_shortest_time(self.regions[*name].0));
        if names.is_empty() {
            return Ok(());
        }
        let mut cells = rows.iter().flat_map(|row| columns.iter().map(move |&column| (row, read_name(row, column))));
        cells.find(|(_, name)| names.contains(&fold_name(name))).map_or(Ok(()), |(row, name)| {
            let remedy = "delete its times, or list the regions to use in `network.regions`";
            Err(DataError::new(row.line, format!("`{name}` may label an aggregate of other regions; {remedy}")))
        })
    }

    /// Returns whether no two other regions have a shorter time above zero than `region` has to one of them.
    fn has_shortest_time(&self, region: usize) -> bool {
        let pairs = self.times.iter().filter(|((from, to), _)| from != to);
        let times = pairs
            .flat_map(|(&(from, to), times)| times.iter().map(move |&time| (time, from != region && to != region)));
        times
            .filter(|&(time, is_other_pair)| time > 0 || !is_other_pair)
            .min()
            .is_some_and(|(_, is_other_pair)| !is_other_pair)
    }

    fn find_region(&self, name: &str) -> DataResult<usize> {
        self.regions.get(&fold_name(name)).map(|&(id, _)| id).ok_or_else(|| {
            let names: Vec<&str> = self.regions.keys().map(String::as_str).collect();
            DataError::new(None, format!("`network.regions` has the {}", describe_unknown_name("region", name, &names)))
        })
    }

    /// Returns the profile's regions if the file has exactly those, and otherwise the file's, with equal shares. They are
    /// sorted by name, so that the order of the rows does not affect a run.
    fn list_default_regions(&self, network: &NetworkSettings) -> Vec<RegionSettings> {
        let mut regions = create_base_profile(network.profile).regions;
        if regions.len() != self.regions.len() || regions.iter().any(|region| !self.regions.contains_key(&region.name))
        {
            regions = self.regions.values().map(|(_, name)| Region { name: name.clone(), weight: 1 }).collect();
        }
        let convert_region =
            |Region { name, weight }| RegionSettings { name, share: Proportion::Number(weight as f64) };
        regions.into_iter().map(convert_region).collect()
    }

    /// Returns the median of a pair's measurements. A region without one to itself is a single site, with a time of 0.
    fn compute_entry(&mut self, source: usize, destination: usize) -> DataResult<MatrixEntry> {
        if let Some(&line) = self.zero_lines.get(&(source, destination))
            && self.times[&(source, destination)].iter().any(|&time| time > 0)
        {
            let message = "the time is zero, unlike another of the same pair; leave a failed measurement blank";
            return Err(DataError::new(line, message));
        }
        let median = self.times.get_mut(&(source, destination)).map(|times| {
            times.sort_unstable();
            times[(times.len() - 1) / 2].midpoint(times[times.len() / 2])
        });
        Ok(MatrixEntry(median.or((source == destination).then_some(0)).map(Duration)))
    }
}
