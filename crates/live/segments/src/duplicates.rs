//! Makes a failure count that only one of two results of a segment has.

use anyhow::{Context, Result};
use slotsim_results::Report;
use slotsim_types::Config;

use crate::task::TaskResult;

pub enum Comparison {
    /// The duplicate has no failure that the result lacks.
    Unchanged,
    Changed,
    /// The audits have computed different states.
    Contradictory,
}

/// Adds the bad downloads and the failed audits of `duplicate` to `result`, which has the same hashes.
pub fn add_duplicate(result: &mut TaskResult, duplicate: &TaskResult, config: &Config) -> Result<Comparison> {
    let (mut report, mut other) = (decode_report(result)?, decode_report(duplicate)?);
    // A decoded report may have another encoding than its original.
    let previous_report = report.encode(config);
    report.add_bad_retrievals(&mut other, true);
    if report.intersect_audits(&other).is_none() {
        return Ok(Comparison::Contradictory);
    }
    result.report = report.encode(config);
    Ok(if result.report == previous_report { Comparison::Unchanged } else { Comparison::Changed })
}

/// Adds the wrong payloads of the `unanswered` result to that of its repetition. Lost files can explain its other failures.
pub fn add_unanswered(result: &mut TaskResult, unanswered: &TaskResult, config: &Config) -> Result<()> {
    let mut report = decode_report(result)?;
    report.add_bad_retrievals(&mut decode_report(unanswered)?, false);
    result.report = report.encode(config);
    Ok(())
}

fn decode_report(result: &TaskResult) -> Result<Report> {
    result.report.decode().with_context(|| format!("the report from slot {} on is damaged", result.start_slot))
}
