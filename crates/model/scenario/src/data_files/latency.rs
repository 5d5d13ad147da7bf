//! `network.latency_file`: round-trip times in milliseconds, as a matrix or as a list of pairs.

use super::description::{describe_ignored_columns, describe_values};
use super::labels::{is_statistic_name, strip_numbers};
use super::numbers::{NumberFormat, Quantity};
use super::table::{Row, Table, normalize_name, refuse_ambiguous_labels, starts_with_digit};
use super::{DataError, DataResult};
use crate::latency_matrix::{LATENCY_RANGE, resolve_matrix};
use crate::network::{MAX_ENTRY_COUNT, create_base_profile};
use crate::settings::{NetworkSettings, RegionSettings};
use slotsim_link::Region;
use slotsim_types::{MILLISECOND, Nanos};
use slotsim_values::error::describe_unknown_name;
use slotsim_values::units::{Duration, MatrixEntry, Proportion};
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use unicode_normalization::UnicodeNormalization;

const MAX_ROW_COUNT: usize = 1_000_000;
const PAIR_COLUMNS: [&str; 3] = ["source", "destination", "round_trip_ms"];

const ROUND_TRIP_TIME: Quantity = Quantity {
    name: "round trip",
    unit: "ms",
    max_value: (LATENCY_RANGE.end().0 / MILLISECOND) as f64,
    remedy: "leave a failed measurement blank",
};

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
    /// Each time in milliseconds, with its line.
    cells: Vec<(usize, f64)>,
    row_count: usize,
    used_columns: Vec<usize>,
}

/// Sets `network.round_trip_times` from the CSV in `text`, and `network.regions` unless it is set. Returns a
/// description of the file.
pub(super) fn apply_latencies(text: &str, network: &mut NetworkSettings) -> DataResult<String> {
    let matrix_table = Table::find(text, |row, next_rows| find_name_column(row, next_rows).is_some());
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
                       region names in its header and in one column";
        return Err(DataError::new(None, message));
    };
    ROUND_TRIP_TIME.refuse_placeholder(measurements.cells.iter().copied())?;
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
    resolve_matrix(&matrix, &names, false).map_err(|error| {
        let mut pairs = (0..ids.len()).flat_map(|from| (0..ids.len()).map(move |to| (from, to)));
        match pairs.find(|&(from, to)| from != to && matrix[from][to].0 == Some(Duration(0))) {
            Some((from, to)) => ROUND_TRIP_TIME.create_error(
                measurements.zero_lines[&(ids[from], ids[to])],
                &format!(
                    "the time from `{}` to `{}` is zero, which stands for a missing value",
                    names[from], names[to]
                ),
            ),
            None => DataError::new(None, error.message),
        }
    })?;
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
fn refuse_other_units(table: &Table, corner_column: usize) -> DataResult<()> {
    let titles = table.iter_title_rows().map(|row| (row.line, Vec::from_iter(row.iter_cells()).join(" ")));
    for (line, text) in [(table.header.line, table.header.get_cell(corner_column).to_owned())].into_iter().chain(titles)
    {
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

/// Returns the column in which the most `next_rows` name another column of `header`, if that is the header of a matrix.
fn find_name_column(header: &Row, next_rows: &[&Row]) -> Option<usize> {
    let is_text = |cell: &str| !is_missing(cell) && !starts_with_digit(cell);
    let mut columns_by_name = HashMap::new();
    header.iter_cells().enumerate().for_each(|(column, cell)| _ = columns_by_name.insert(normalize_name(cell), column));
    let count_names = |column: usize| {
        // The rows of a symmetric matrix repeat each other's numbers. So numbers are names only below a corner.
        let may_have_numbers = column == 0 && header.get_cell(0).parse::<f64>().is_err();
        let labels = next_rows.iter().map(|row| row.get_cell(column));
        let names =
            labels.filter(|label| !is_missing(label) && (may_have_numbers || is_text(label))).map(normalize_name);
        let matches = names.filter_map(|name| columns_by_name.get(&name).filter(|&&other| other != column));
        matches.collect::<HashSet<_>>().len()
    };
    let counts = (0..header.iter_cells().count()).map(|column| (count_names(column), Reverse(column)));
    // A title can name a region too, but the header follows it, and has no time.
    let has_times = next_rows.first()?.iter_cells().skip(1).any(|cell| !is_text(cell));
    counts.max().filter(|&(count, _)| count > 0 && has_times).map(|(_, Reverse(column))| column)
}

fn read_matrix(table: &Table, are_regions_listed: bool) -> DataResult<Measurements> {
    let header = &table.header;
    let column_count = header.iter_cells().count();
    let name_column = find_name_column(header, &Vec::from_iter(&table.read_first_rows())).unwrap_or(0);
    let rows = table.read_rows_except(MAX_ROW_COUNT / column_count, |row| {
        row.is_aggregate_label(0) || row.is_aggregate_label(name_column)
    })?;
    table.refuse_row_names(&rows, &[])?;
    refuse_other_units(table, name_column)?;
    if !are_regions_listed {
        refuse_ambiguous_labels(&rows, [name_column])?;
    }
    let own_rows = Vec::from_iter((0..column_count).map(|column| find_own_row(header, column, &rows, name_column)));
    // The columns before the names describe the rows, unless the names follow the times.
    let first_column = if own_rows[..name_column].iter().any(Option::is_some) { 0 } else { name_column };
    // Text in a region's column is an error, which shows a list of pairs whose first row was taken for a header.
    let has_times = |&column: &usize| {
        let is_time = |cell: &str| cell.contains(char::is_numeric) || (own_rows[column].is_some() && !is_missing(cell));
        column != name_column
            && !header.is_aggregate_label(column)
            && rows.iter().any(|row| is_time(row.get_cell(column)))
    };
    let columns = Vec::from_iter((first_column..column_count).filter(has_times));
    let format = NumberFormat::detect(table, &rows, &columns)?;
    let used_columns = [&[name_column], &columns[..]].concat();
    let mut measurements = Measurements { row_count: rows.len(), used_columns, ..Measurements::default() };
    let get_name = |row: &Row| fold_name(&read_name(row, name_column));
    let find_respelled_row = |column: usize| {
        own_rows[column].map(|index| &rows[index]).filter(|row| get_name(row) != fold_name(&read_name(header, column)))
    };
    let respelled_rows = Vec::from_iter((0..column_count).map(find_respelled_row));
    for row in &rows {
        let source = measurements.add_region(row, name_column)?;
        for &column in &columns {
            let destination = match respelled_rows[column] {
                Some(row) => measurements.add_region(row, name_column)?,
                None => measurements.add_region(header, column)?,
            };
            measurements.add_time((source, destination), row.line, read_time(table, format, row, column)?);
        }
    }
    if are_regions_listed {
        return Ok(measurements);
    }
    let unmatched_columns = Vec::from_iter(columns.iter().filter(|&&column| own_rows[column].is_none()));
    let list_unmatched_rows = |columns: &[usize]| {
        let names: HashSet<_> = columns.iter().filter_map(|&column| Some(get_name(&rows[own_rows[column]?]))).collect();
        Vec::from_iter(rows.iter().filter(|row| !names.contains(&get_name(row))))
    };
    let unmatched_rows = list_unmatched_rows(&Vec::from_iter(0..column_count));
    // A triangle without its diagonal has no row for one region, and no times in the column of another.
    let is_triangle = !unmatched_columns.is_empty()
        && !list_unmatched_rows(&columns).is_empty()
        && !measurements.has_both_directions();
    let omitted_count = usize::from(is_triangle);
    if let Some(&&column) = unmatched_columns.last().filter(|_| unmatched_columns.len() > omitted_count) {
        let remedy = "remove it, add a row for it, or list the regions to use in `network.regions`";
        let message = format!("no row has the name of the column `{}`; {remedy}", header.get_cell(column));
        return Err(DataError::new(header.line, message));
    }
    if let Some(row) = unmatched_rows.last().filter(|_| unmatched_rows.len() > omitted_count) {
        let remedy = "remove it, add a column for it, or list the regions to use in `network.regions`";
        let message = format!("no column has the name of the row `{}`; {remedy}", row.get_cell(name_column));
        return Err(DataError::new(row.line, message));
    }
    measurements.refuse_statistic_regions(&rows, &[name_column])?;
    Ok(measurements)
}

/// Returns the index of a row that has the name of `column`. If only one name differs from it in no more than its punctuation,
/// that counts too, because R writes the column of `us-east-1` as `us.east.1`.
fn find_own_row(header: &Row, column: usize, rows: &[Row], name_column: usize) -> Option<usize> {
    let name = fold_name(&read_name(header, column));
    if column == name_column || name.is_empty() {
        return None;
    }
    let row_names = rows.iter().map(|row| fold_name(&read_name(row, name_column))).enumerate();
    let similar_names =
        Vec::from_iter(row_names.filter(|(_, row_name)| normalize_name(row_name) == normalize_name(&name)));
    let is_unique = similar_names.iter().all(|(_, row_name)| *row_name == similar_names[0].1);
    similar_names.iter().find(|(_, row_name)| is_unique || *row_name == name).map(|&(index, _)| index)
}

fn is_missing(cell: &str) -> bool {
    MISSING_VALUES.iter().any(|spelling| spelling.eq_ignore_ascii_case(cell))
}

/// Returns `None` for a missing measurement.
fn read_time(table: &Table, format: NumberFormat, row: &Row, column: usize) -> DataResult<Option<Nanos>> {
    if is_missing(row.get_cell(column)) {
        return Ok(None);
    }
    let milliseconds =
        format.read_cell(row, column, &Quantity { name: table.header.get_cell(column), ..ROUND_TRIP_TIME })?;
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
            self.cells.push((line, time as f64 / MILLISECOND as f64));
            self.times.entry(pair).or_default().push(time);
        }
    }

    /// Returns whether a pair has a time above zero in each direction, which none has in a triangle without its diagonal.
    fn has_both_directions(&self) -> bool {
        let is_measured = |pair| self.times.get(&pair).is_some_and(|times| times.iter().any(|&time| time > 0));
        self.times.keys().any(|&(from, to)| is_measured((from, to)) && is_measured((to, from)))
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
