//! Detects the rows of a workload that a spreadsheet computed from other rows. A label such as `Max` or `M3 Max` may
//! also name a block or a machine, so the numbers decide.

use super::table::{Row, create_aggregate_error, normalize_name, starts_with_digit};
use super::{DataResult, WorkloadRow};
use crate::distribution::find_median;
use std::{collections::HashMap, ops::Range};

/// A spreadsheet saves numbers as it displays them, so a sum or a mean may be off by this fraction, or by 0.5.
const ROUNDING_TOLERANCE: f64 = 0.001;

/// The statistic that a label suggests.
#[derive(Clone, Copy)]
enum Statistic {
    Min,
    Max,
    Count,
    /// A minimum, maximum, count, sum, mean or median.
    Any,
    /// A percentile or a deviation, which has several definitions and therefore matches any number.
    Unverifiable,
}

const STATISTIC_WORDS: [(&[&str], Statistic); 4] = [
    (&["min", "minimum"], Statistic::Min),
    (&["max", "maximum"], Statistic::Max),
    (&["count"], Statistic::Count),
    (&["sum", "total", "subtotal", "result", "average", "avg", "mean", "median"], Statistic::Any),
];

/// The statistics of one column in a group of rows.
struct Summary {
    min: f64,
    max: f64,
    count: f64,
    sum: f64,
    median: f64,
}

impl Summary {
    /// `values` is not empty.
    fn new(values: Vec<f64>) -> Summary {
        Summary {
            min: values.iter().copied().fold(f64::INFINITY, f64::min),
            max: values.iter().copied().fold(0.0, f64::max),
            count: values.len() as f64,
            sum: values.iter().sum(),
            median: find_median(values),
        }
    }

    fn has_value(&self, statistic: Statistic, value: f64) -> bool {
        let is_rounded = |exact: f64| (value - exact).abs() <= (exact * ROUNDING_TOLERANCE).max(0.5);
        match statistic {
            Statistic::Min => (value - self.min).abs() <= 0.5,
            Statistic::Max => (value - self.max).abs() <= 0.5,
            Statistic::Count => value == self.count,
            Statistic::Any => [self.min, self.max, self.count, self.sum, self.sum / self.count, self.median]
                .into_iter()
                .any(is_rounded),
            Statistic::Unverifiable => true,
        }
    }
}

/// Returns an error if a label in `column` suggests a statistic, and each row with that label has this statistic of the
/// rows above or below it as its time and its size. `blocks` has the numbers of `rows`.
pub(super) fn refuse_statistic_rows(rows: &[Row], blocks: &[WorkloadRow], column: usize) -> DataResult<()> {
    let get_label = |index: usize| rows[index].get_cell(column);
    let get_values = |index: usize| [blocks[index].proving_ms, blocks[index].payload_bytes.into()];
    let footer_start = if column == 0 { find_footer_start(rows) } else { rows.len() };
    let find_statistic = |index| {
        find_named_statistic(get_label(index))
            .or_else(|| (index >= footer_start).then(|| classify_footer_label(get_label(index))))
    };
    let statistics: Vec<Option<Statistic>> = (0..rows.len()).map(find_statistic).collect();
    // The ranges alternate between rows that suggest a statistic and rows that do not.
    let mut ranges: Vec<Range<usize>> = Vec::new();
    for chunk in statistics.chunk_by(|left, right| left.is_some() == right.is_some()) {
        let start = ranges.last().map_or(0, |range| range.end);
        ranges.push(start..start + chunk.len());
    }
    // The first row of each label, unless one of its rows has other numbers.
    let mut first_indices: HashMap<&str, Option<usize>> = HashMap::new();
    for (range_index, range) in ranges.iter().enumerate().filter(|(_, range)| statistics[range.start].is_some()) {
        let indices_above = Vec::from_iter(ranges[..range_index].last().cloned().unwrap_or_default().rev());
        let indices_below = Vec::from_iter(ranges.get(range_index + 1).cloned().unwrap_or_default());
        let mut summaries = Vec::new();
        for indices in [indices_above, indices_below].iter().filter(|indices| !indices.is_empty()) {
            // A subtotal covers only the nearest rows that have one label.
            let group_length = indices.iter().take_while(|&&index| get_label(index) == get_label(indices[0])).count();
            summaries.extend([indices, &indices[..group_length]].map(|group| {
                [0, 1].map(|field| Summary::new(group.iter().map(|&index| get_values(index)[field]).collect()))
            }));
        }
        for (index, statistic) in range.clone().filter_map(|index| Some((index, statistics[index]?))) {
            let is_match = |summary: &[Summary; 2]| {
                summary.iter().zip(get_values(index)).all(|(summary, value)| summary.has_value(statistic, value))
            };
            first_indices.entry(get_label(index)).or_insert(Some(index)).take_if(|_| !summaries.iter().any(is_match));
        }
    }
    match first_indices.into_values().flatten().min() {
        Some(index) => Err(create_aggregate_error(&rows[index], column)),
        None => Ok(()),
    }
}

fn find_named_statistic(label: &str) -> Option<Statistic> {
    label.split(|character: char| !character.is_alphanumeric()).find_map(|word| {
        let has_word = |words: &[&str]| words.iter().any(|known| known.eq_ignore_ascii_case(word));
        STATISTIC_WORDS.into_iter().find(|(words, _)| has_word(words)).map(|(_, statistic)| statistic)
    })
}

/// Returns the index of the first of the final rows that lack the number, or else the label, that all others start with.
fn find_footer_start(rows: &[Row]) -> usize {
    let is_numbered = |row: &Row| starts_with_digit(row.get_cell(0).trim_start_matches(['#', ' ']));
    let are_rows_numbered = rows.iter().take(2).all(is_numbered);
    let is_body = |row: &Row| if are_rows_numbered { is_numbered(row) } else { !row.get_cell(0).is_empty() };
    let start = rows.iter().take_while(|row| is_body(row)).count();
    if start >= 2 && !rows[start..].iter().any(is_body) { start } else { rows.len() }
}

fn classify_footer_label(label: &str) -> Statistic {
    let name = normalize_name(label);
    let is_percentile = name.strip_prefix('p').is_some_and(starts_with_digit) || name.contains("percentile");
    match is_percentile || ["std", "standarddev"].iter().any(|prefix| name.starts_with(prefix)) {
        true => Statistic::Unverifiable,
        false => Statistic::Any,
    }
}
