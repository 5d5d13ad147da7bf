//! Checks that a merge of reports gives the results of one recorder.

use crate::check::{Failure, reject_case};
use serde_json::Value;
use slotsim_results::{EngineReport, Merge, MergeStatus, Report, RunDirectory, SlotRow, Summary};
use slotsim_scenario::Scenario;
use slotsim_virtual::{ReadSchedule, RunOptions, calibrate_bids, generate_reports};
use std::ops::ControlFlow;

/// The fields of a summary that describe the engine's own work.
const ENGINE_FIELDS: [&str; 5] =
    ["wall_seconds", "cpu_seconds_per_slot", "modelled", "engine_figures", "first_audit_only_payload_count"];

/// How [`merge_reports`] divides and checks a run.
#[derive(Clone, Copy, Debug)]
pub struct MergePlan {
    pub report_slot_count: u64,
    pub read_schedule: ReadSchedule,
    pub is_final_attempt: bool,
}

pub struct MergeOutcome {
    pub status: MergeStatus,
    pub summary: Summary,
    /// Empty if they were written to a directory.
    pub rows: Vec<SlotRow>,
}

/// Runs `scenario` with a new reporter for each range of slots, passes each report to `edit_report`, and merges its encoding.
pub fn merge_reports(
    scenario: &Scenario,
    plan: MergePlan,
    directory: Option<&RunDirectory>,
    mut edit_report: impl FnMut(&mut Report),
) -> Result<MergeOutcome, Failure> {
    let scenario = calibrate_bids(scenario, &mut RunOptions { thread_count: Some(1), ..RunOptions::default() });
    let (mut merge, mut status) = (None, Ok(MergeStatus::Open));
    generate_reports(
        &scenario.map_err(reject_case)?,
        plan.report_slot_count,
        plan.read_schedule,
        |options, mut report| {
            edit_report(&mut report);
            let create_merge = || match directory {
                Some(directory) => Merge::create(directory, options.clone()),
                None => Ok(Merge::new_in_memory(options.clone())),
            };
            status = (merge.take().map_or_else(create_merge, Ok))
                .and_then(|it| merge.insert(it).apply_report(report.encode(&options.config), plan.is_final_attempt));
            if matches!(status, Ok(MergeStatus::Open)) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        },
    )
    .map_err(reject_case)?;
    let (status, report) =
        (status.map_err(reject_case)?, EngineReport { is_complete: true, ..EngineReport::default() });
    let (summary, rows) = merge.expect("a report was applied").finish_with_rows(report).map_err(reject_case)?;
    Ok(MergeOutcome { status, summary, rows })
}

/// Merges reports of `scenario` according to `plan`, and returns how the results differ from `expected`, that of one recorder.
pub fn find_merge_difference(scenario: &Scenario, plan: MergePlan, expected: &Summary) -> Option<String> {
    let difference = match merge_reports(scenario, plan, None, |_| {}) {
        Err(error) => error.to_string(),
        Ok(MergeOutcome { status: MergeStatus::Finished, summary, .. }) => {
            let [found, expected] = [&summary, expected].map(|summary| {
                let mut fields = serde_json::json!(summary);
                ENGINE_FIELDS.iter().for_each(|&name| fields[name] = Value::Null);
                fields
            });
            describe_difference("summary", &found, &expected)?
        }
        Ok(MergeOutcome { status, .. }) => format!("the merge ends with {status:?}"),
    };
    Some(format!("with {plan:?}, {difference}"))
}

fn describe_difference(path: &str, found: &Value, expected: &Value) -> Option<String> {
    match (found, expected) {
        _ if found == expected => None,
        (Value::Object(found_fields), Value::Object(expected_fields)) => {
            (found_fields.keys().chain(expected_fields.keys()))
                .find_map(|name| describe_difference(&format!("{path}.{name}"), &found[name], &expected[name]))
        }
        _ => Some(format!("{path} is {found}, expected {expected}")),
    }
}
