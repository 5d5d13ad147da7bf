//! Detects the rows of a workload that a spreadsheet computed from other rows. A label such as `M3 Max` may also name
//! a machine, so the numbers decide unless the label is only a statistic's name.

use super::footer::{MAX_FOOTER_ROW_COUNT, MIN_BODY_ROW_COUNT};
use super::labels::{is_statistic_name, strip_numbers};
use super::table::{Row, create_aggregate_error, normalize_name, starts_with_digit};
use super::{DataResult, WorkloadRow};
use slotsim_values::distribution::find_median;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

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
    /// For a label in any language. Data rows often repeat a minimum, maximum or median, so these do not count.
    SumOrMean,
    /// A percentile or a deviation, which has several definitions and therefore matches any number.
    Unverifiable,
}

const STATISTIC_WORDS: [(&[&str], Statistic); 5] = [
    (&["min", "minimum"], Statistic::Min),
    (&["max", "maximum"], Statistic::Max),
    (&["count"], Statistic::Count),
    (&["sum", "total", "subtotal", "result", "average", "avg", "mean", "median"], Statistic::Any),
    (&["stdev", "stdevp", "stddev", "stddevp"], Statistic::Unverifiable),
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
            Statistic::SumOrMean => is_rounded(self.sum) || is_rounded(self.sum / self.count),
            Statistic::Unverifiable => true,
        }
    }
}

/// Returns an error if a row with its label in `column` may be a statistic. `blocks` has the numbers of `rows`.
pub(super) fn refuse_statistic_rows(rows: &[Row], blocks: &[WorkloadRow], column: usize) -> DataResult<()> {
    let index = find_row_with_statistic_name(rows, column)
        .or_else(|| find_computed_footer(rows, blocks, column))
        .or_else(|| find_computed_row(rows, blocks, column));
    index.map_or(Ok(()), |index| Err(create_aggregate_error(&rows[index], column)))
}

/// Returns whether `footer` has a statistic of the nonempty `blocks`, in both its time and its size.
pub(super) fn is_statistic_of(footer: &WorkloadRow, blocks: &[WorkloadRow]) -> bool {
    has_statistic(footer, Statistic::Any, &summarize_blocks(blocks.iter()))
}

fn get_values(block: &WorkloadRow) -> [f64; 2] {
    [block.proving_ms, block.payload_bytes.into()]
}

/// Returns the summaries of the times and of the sizes. `blocks` is not empty.
fn summarize_blocks<'a>(blocks: impl Iterator<Item = &'a WorkloadRow> + Clone) -> [Summary; 2] {
    // A spreadsheet's formulas skip the time of a failed proof.
    let has_times = blocks.clone().any(|block| !block.has_failed);
    [0, 1].map(|field| {
        let measured = blocks.clone().filter(|block| field > 0 || !block.has_failed || !has_times);
        Summary::new(measured.map(|block| get_values(block)[field]).collect())
    })
}

fn has_statistic(block: &WorkloadRow, statistic: Statistic, summaries: &[Summary; 2]) -> bool {
    !block.has_failed
        && summaries.iter().zip(get_values(block)).all(|(summary, value)| summary.has_value(statistic, value))
}

/// Finds a label that suggests a statistic, and each of whose rows has this statistic of the rows above or below it.
fn find_computed_row(rows: &[Row], blocks: &[WorkloadRow], column: usize) -> Option<usize> {
    let get_label = |index: usize| rows[index].get_cell(column);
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
            let groups = [indices, &indices[..group_length]];
            summaries.extend(groups.map(|group| summarize_blocks(group.iter().map(|&index| &blocks[index]))));
        }
        for (index, statistic) in range.clone().filter_map(|index| Some((index, statistics[index]?))) {
            let is_match = |summary: &[Summary; 2]| has_statistic(&blocks[index], statistic, summary);
            // The subtotal `M3 Max Sum` is in one range with the rows `M3 Max` that it covers.
            let group_label = get_label(index).rsplit_once(' ').map(|(prefix, _)| prefix);
            let group = (range.start..index).rev().take_while(|&above| Some(get_label(above)) == group_label);
            let is_computed = summaries.iter().any(is_match)
                || group.last().is_some_and(|start| is_match(&summarize_blocks(blocks[start..index].iter())));
            first_indices.entry(get_label(index)).or_insert(Some(index)).take_if(|_| !is_computed);
        }
    }
    first_indices.into_values().flatten().min()
}

/// Finds a label that is only a statistic's name. Its numbers may be outdated, or follow any definition.
fn find_row_with_statistic_name(rows: &[Row], column: usize) -> Option<usize> {
    let is_named = |row: &Row| is_statistic_name(row.get_cell(column));
    // Such names also label the blocks of a scale, as in `min`, `typical` and `max`.
    if is_named(&rows[0]) && !(column == 0 && rows.iter().rev().take(2).all(has_row_number)) {
        return None;
    }
    // Other columns hold notes and categories, so only their last rows count.
    let start = match column {
        0 => rows.iter().position(is_named)?,
        _ => rows.iter().rposition(|row| !is_named(row))? + 1,
    };
    let mut row_counts: HashMap<&str, usize> = HashMap::new();
    for row in rows[start..].iter().filter(|row| is_named(row)) {
        *row_counts.entry(row.get_cell(column)).or_default() += 1;
    }
    if row_counts.is_empty() || (column > 0 && row_counts.values().any(|&row_count| row_count > 1)) {
        return None;
    }
    let body_series: HashSet<String> = rows[..start].iter().map(|row| strip_numbers(row.get_cell(column))).collect();
    let other_rows: Vec<&str> = rows.iter().filter(|row| !is_named(row)).map(|row| row.get_cell(column)).collect();
    let other_label_count = other_rows.iter().collect::<HashSet<_>>().len();
    // A subtotal has one row for each other label, or at most half as many rows as those labels have on average.
    let is_frequent =
        |row_count: usize| row_count > other_label_count && 2 * row_count * other_label_count > other_rows.len();
    (start..rows.len()).find(|&index| {
        let label = rows[index].get_cell(column);
        // A repeated `max` is a category, unless `find_computed_row` finds the maxima in its rows.
        let is_category = |row_count| {
            row_count > 1
                && (find_named_statistic(label).is_some() || is_frequent(row_count))
                && !has_row_number(&rows[0])
        };
        row_counts.get(label).is_some_and(|&row_count| !is_category(row_count))
            && !body_series.contains(&strip_numbers(label))
    })
}

/// Finds one of the last rows that has a label of its own, and a statistic of all rows above the footer.
fn find_computed_footer(rows: &[Row], blocks: &[WorkloadRow], column: usize) -> Option<usize> {
    let find_statistic = |index: usize| {
        let label = rows[index].get_cell(column);
        let is_text = !label.is_empty() && !label.contains(char::is_numeric);
        let statistic = find_named_statistic(label).or((column == 0 && is_text).then_some(Statistic::SumOrMean))?;
        (rows.iter().filter(|row| row.get_cell(column) == label).count() == 1).then_some((index, statistic))
    };
    let indices = (MIN_BODY_ROW_COUNT..rows.len()).rev().take(MAX_FOOTER_ROW_COUNT);
    let candidates: Vec<(usize, Statistic)> = indices.map_while(find_statistic).collect();
    (0..candidates.len()).rev().find_map(|rank| {
        let body = &blocks[..candidates[rank].0];
        let summaries = summarize_blocks(body.iter());
        let is_computed = |&&(index, statistic): &&(usize, Statistic)| {
            has_statistic(&blocks[index], statistic, &summaries)
                && summaries.iter().any(|summary| summary.min < summary.max)
        };
        candidates[..=rank].iter().rfind(is_computed).map(|&(index, _)| index)
    })
}

fn find_named_statistic(label: &str) -> Option<Statistic> {
    let mut statistics = label.split(|character: char| !character.is_alphanumeric()).filter_map(|word| {
        let has_word = |words: &[&str]| words.iter().any(|known| known.eq_ignore_ascii_case(word));
        STATISTIC_WORDS.into_iter().find(|(words, _)| has_word(words)).map(|(_, statistic)| statistic)
    });
    // In `M3 Max Sum`, either word may name the statistic.
    statistics.next().map(|first| match statistics.next_back() {
        None => first,
        Some(Statistic::Unverifiable) => Statistic::Unverifiable,
        Some(_) => Statistic::Any,
    })
}

/// Returns whether the first cell starts with a number that is no rank, as those of `95%` and `0.95` are.
fn has_row_number(row: &Row) -> bool {
    let label = row.get_cell(0).trim_start_matches(['#', ' ']);
    starts_with_digit(label)
        && !is_percentile_label(label)
        && !["0.", "0,"].iter().any(|prefix| label.starts_with(prefix))
}

fn is_percentile_label(label: &str) -> bool {
    let name = normalize_name(label);
    name.strip_prefix('p').is_some_and(starts_with_digit)
        || ["percentile", "quantile", "quartile"].iter().any(|word| name.contains(word))
        || (starts_with_digit(label) && label.ends_with('%'))
        || (["0.9", "0,9"].iter().any(|prefix| label.starts_with(prefix)) && name.len() > 2)
}

/// Returns the index of the first of the final rows that lack the number, or else the label, that all others start with.
fn find_footer_start(rows: &[Row]) -> usize {
    let are_rows_numbered = rows.iter().take(2).all(has_row_number);
    let is_body = |row: &Row| if are_rows_numbered { has_row_number(row) } else { !row.get_cell(0).is_empty() };
    let start = rows.iter().take_while(|row| is_body(row)).count();
    if start >= 2 && !rows[start..].iter().any(is_body) { start } else { rows.len() }
}

fn classify_footer_label(label: &str) -> Statistic {
    let name = normalize_name(label);
    match is_percentile_label(label) || ["std", "standarddev"].iter().any(|prefix| name.starts_with(prefix)) {
        true => Statistic::Unverifiable,
        false => Statistic::Any,
    }
}
