//! The results of a sweep as text for a terminal.

use crate::results::list_violations;
use crate::{
    Difference, METRICS, Manifest, Metric, Run, RunResult, SweepDirectory, SweepResults, combine_exit_statuses,
};
use anyhow::Result;
use slotsim_results::EXIT_INCOMPLETE;
use slotsim_results::ModelExcess;
use std::collections::BTreeMap;

/// The first metrics, which are printed unless others are selected.
const DEFAULT_METRIC_COUNT: usize = 5;
const MAX_PRINTED_VIOLATION_COUNT: usize = 20;

/// Returns tables of the means of `metrics`, or else of the main ones, and of their differences along each varied key.
pub fn format_results(manifest: &Manifest, results: &SweepResults, metrics: &[&Metric]) -> String {
    let find_index = |metric: &&Metric| METRICS.iter().position(|other| other.name == metric.name);
    let indices: Vec<usize> = match metrics {
        [] => (0..DEFAULT_METRIC_COUNT).collect(),
        _ => metrics.iter().filter_map(find_index).collect(),
    };
    let keys = manifest.axes.iter().map(|axis| axis.key.clone());
    let metric_names = indices.iter().map(|&index| METRICS[index].name);
    let header =
        keys.clone().chain(metric_names.clone().map(|name| name.replace("_percent", " %"))).chain(["promises".into()]);
    let unit = if metric_names.clone().all(|name| name.ends_with("_percent")) { ", in percentage points" } else { "" };
    let difference_header = Vec::from_iter(keys.chain(metric_names.map(|name| name.replace("_percent", ""))));
    let mut lines: Vec<Vec<String>> = vec![header.collect()];
    for point in &results.points {
        let estimates = indices.iter().map(|&index| point.estimates[index]);
        let cells = estimates.map(|estimate| estimate.map_or("-".into(), |estimate| estimate.to_string()));
        lines.push(point.labels.iter().cloned().chain(cells).chain([describe_promises(&point.runs)]).collect());
    }
    let mut text = format!("Means, with 95% confidence intervals:\n{}", align_columns(&lines));
    for (axis_index, axis) in manifest.axes.iter().enumerate().filter(|(_, axis)| axis.labels.len() > 1) {
        let mut lines = vec![difference_header.clone()];
        for point in &results.points {
            if let Some(differences) = &point.differences[axis_index] {
                let cells = indices.iter().map(|&index| format_difference(differences[index]));
                lines.push(point.labels.iter().cloned().chain(cells).collect());
            }
        }
        let (key, baseline, table) = (&axis.key, &axis.labels[0], align_columns(&lines));
        text += &format!("\nPaired differences from {key}={baseline}{unit}:\n{table}");
    }
    if results.points.len() > 1 {
        text += "\n*  The 95% interval excludes zero. It holds for the networks that these seeds drew.\n\
            ** So does the interval for all seeds, which is in differences.csv and may need more --seeds.\n";
    }
    let speedups = results.points.iter().flat_map(|point| &point.runs).map(|run| run.speedup);
    text += &format!("\nSpeedup: {}.\n", describe_speedups(speedups));
    text + &format_dropped_faults(manifest, results)
}

/// Describes the range of the values of `timing.speedup` in some runs.
pub fn describe_speedups(speedups: impl IntoIterator<Item = f64>) -> String {
    let rounded = speedups.into_iter().map(|speedup| (speedup * 1000.0).round() / 1000.0);
    let (low, high) = rounded.fold((f64::INFINITY, 0.0), |(low, high), value| (value.min(low), value.max(high)));
    let range = if low < high { format!("{low} to {high}") } else { high.to_string() };
    format!("the network and the nodes are {range} times as fast as in the real world")
}

/// Returns a line for each distinct list of faults that `--slots` dropped, with the points that lack them.
fn format_dropped_faults(manifest: &Manifest, results: &SweepResults) -> String {
    let mut points_by_faults: BTreeMap<String, Vec<String>> = BTreeMap::new();
    for (index, point) in results.points.iter().enumerate() {
        if let Some(run) = point.runs.iter().find(|run| !run.dropped_faults.is_empty()) {
            points_by_faults.entry(run.dropped_faults.join("; ")).or_default().push(manifest.describe_point(index));
        }
    }
    let format_line = |(faults, points): (String, Vec<String>)| {
        let scope = if points.len() == results.points.len() { "every point".into() } else { points.join("; ") };
        format!("\nNot injected: --slots dropped {faults} ({scope})\n")
    };
    points_by_faults.into_iter().map(format_line).collect()
}

/// Appends an asterisk for each interval that excludes zero.
pub fn format_difference(difference: Option<Difference>) -> String {
    let Some(difference) = difference else { return "-".into() };
    let sign = if difference.estimate.mean > 0.0 { "+" } else { "" };
    format!("{sign}{}{}", difference.estimate, "*".repeat(difference.count_significant_intervals()))
}

/// Every line has as many cells as the first.
pub fn align_columns(lines: &[Vec<String>]) -> String {
    let get_width = |index: usize| lines.iter().map(|cells| cells[index].chars().count()).max().unwrap_or(0);
    let widths: Vec<usize> = (0..lines[0].len()).map(get_width).collect();
    let format_line = |cells: &Vec<String>| {
        let line: String = cells.iter().zip(&widths).map(|(cell, width)| format!("{cell:<width$}  ")).collect();
        format!("{}\n", line.trim_end())
    };
    lines.iter().map(format_line).collect()
}

/// Returns the verdict of the runs of one point, with the promises that none of them exercised.
fn describe_promises(runs: &[RunResult]) -> String {
    let status = combine_exit_statuses(runs.iter().map(|run| Some(run.exit_status)));
    let mut names = runs.first().map_or(Vec::new(), |run| run.unexercised_promises.clone());
    names.retain(|name| runs.iter().all(|run| run.unexercised_promises.contains(name)));
    let matching_count = runs.iter().filter(|run| run.exit_status == status).count();
    let verdict = match status {
        0 if names.is_empty() => "hold".into(),
        0 => format!("hold; not exercised: {}", names.join(", ")),
        _ => format!("{} in {matching_count} of {}", describe_exit_status(status), runs.len()),
    };
    match runs.iter().filter(|run| run.fault_model_exceeded_in_slot.is_some()).count() {
        0 => verdict,
        count => format!("{verdict}; fault model exceeded in {count} of {}", runs.len()),
    }
}

/// Completes the phrase "promises ...".
pub fn describe_exit_status(status: u8) -> &'static str {
    match status {
        0 => "hold",
        EXIT_INCOMPLETE => "incomplete",
        _ => "VIOLATED",
    }
}

/// Returns the first violation of each promise in `runs`, with the run's point, seed and path.
/// The text is empty if there is none.
pub fn format_violations(directory: &SweepDirectory, runs: &[Run]) -> Result<String> {
    let mut entries = Vec::new();
    for &run in runs {
        let Some(summary) = directory.read_conclusive_summary(run)? else { continue };
        let format_excess = |excess: &ModelExcess| {
            format!("  fault model exceeded in slot {}: {}\n", excess.first_slot, excess.message)
        };
        let excesses: String = summary.fault_model_excesses.iter().map(format_excess).collect();
        for violation in list_violations(&summary) {
            entries.push(format!(
                "Violation of {} with {}, seed {}\n  slot {}: {}\n{excesses}  run  {}\n",
                violation.promise,
                directory.get_manifest().describe_point(run.point_index),
                run.seed,
                violation.finding.slot,
                violation.finding.message,
                directory.get_run_path(run).display()
            ));
        }
    }
    if entries.len() > MAX_PRINTED_VIOLATION_COUNT {
        let omitted_count = entries.split_off(MAX_PRINTED_VIOLATION_COUNT).len();
        entries.push(format!("Further violations: {omitted_count}. The sweep's report lists every run.\n"));
    }
    Ok(entries.concat())
}
