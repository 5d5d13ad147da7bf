//! The result of a search as text for a terminal.

use crate::{
    Direction, ExtremePlan, LimitPlan, Verdict, evaluator::Violation, extreme::Extreme, limit::Limit, space::Space,
    trial::Point,
};
use slotsim_sweep::align_columns;

fn get_superlative(direction: Direction) -> &'static str {
    match direction {
        Direction::Minimize => "lowest",
        Direction::Maximize => "highest",
    }
}

pub fn format_limit(space: &Space, plan: LimitPlan, direction: Direction, limit: &Limit) -> String {
    let (key, constraint) = (&space.dimensions[0].key, plan.constraint);
    let get_label = |index: usize| &space.dimensions[0].values[index].label;
    let mut lines = vec![[key, "runs", constraint.metric.name, "constraint"].map(String::from).to_vec()];
    for (&index, result) in &limit.confirmations {
        let placeholder = if result.run_count == 0 { "no value" } else { "unknown" };
        let estimate = result.estimate.map_or(placeholder.into(), |estimate| estimate.to_string());
        let runs = format!("{} x {} slots", result.run_count, plan.slot_count);
        lines.push(vec![get_label(index).clone(), runs, estimate, result.verdict.to_string()]);
    }
    let subject = format!("The {} {key} with {constraint}", get_superlative(direction));
    let has_no_value = |index: &usize| limit.confirmations[index].run_count == 0;
    let conclusion = match (limit.get_failed_index().map(get_label), limit.get_satisfied_index().map(get_label)) {
        (Some(failed), Some(satisfied)) => {
            let interval = match direction {
                Direction::Minimize => format!("({failed}, {satisfied}]"),
                Direction::Maximize => format!("[{satisfied}, {failed})"),
            };
            format!("{subject} is in {interval}, with 95% confidence: {satisfied} satisfies it, and {failed} does not.")
        }
        (None, Some(satisfied)) => format!(
            "{key}={satisfied} satisfies {constraint}, with 95% confidence. No value is confirmed to fail it, so the limit \
             may be outside the range."
        ),
        (_, None) if limit.get_failed_index().filter(|index| !has_no_value(index)) == Some(plan.value_count - 1) => {
            format!("No {key} in the range satisfies {constraint}: even {} fails it.", get_label(plan.value_count - 1))
        }
        (_, None) => format!("No {key} in the range is confirmed to satisfy {constraint}."),
    };
    let mut text = format!("{}\n{conclusion}\n", align_columns(&lines));
    if let Some(index) = limit.get_failed_index().filter(has_no_value) {
        text += &format!(
            "{} has no value at {key}={}, which counts as failed. Those runs had nothing that it measures, or one was incomplete.\n",
            constraint.metric.name,
            get_label(index)
        );
    }
    let has_mean = |index| limit.confirmations[&index].estimate.is_some();
    if !limit.iter_indices(Verdict::Undecided).all(has_mean) {
        text += "An unknown percentile falls among missing arrivals, so only its lower limit is known. A lower threshold can decide more values.\n";
    }
    if limit.iter_indices(Verdict::Undecided).any(has_mean) {
        text += &format!("A --seeds above {} can decide more values.\n", plan.get_max_seed_count());
    }
    if limit.iter_indices(Verdict::Failed).last() != limit.get_failed_index() {
        text +=
            "The metric crosses the threshold more than once, so there may be other limits. A sweep shows its shape.\n";
    }
    if limit.get_satisfied_index().is_none() && ["noop_percent", "proven_percent"].contains(&constraint.metric.name) {
        text += &format!("fault_free_{} leaves out the slots that have an injected fault.\n", constraint.metric.name);
    }
    text
}

pub fn format_extreme(space: &Space, plan: &ExtremePlan, extreme: &Extreme) -> String {
    let keys = space.dimensions.iter().map(|dimension| dimension.key.clone());
    let mut lines = vec![keys.chain([plan.metric.name.into()]).collect::<Vec<_>>()];
    lines.extend(
        extreme.finalists.iter().map(|(point, mean)| [space.list_labels(point), vec![format!("{mean:.3}")]].concat()),
    );
    format!(
        "The best of {} combinations, with the means that ranked them:\n{}\nThe {} {} found is at {}.\n\
         On {} new seeds of {} slots, its mean and 95% confidence interval are {}.\n",
        extreme.candidate_count,
        align_columns(&lines),
        get_superlative(plan.direction),
        plan.metric.name,
        space.describe_point(&extreme.point),
        extreme.estimate.run_count,
        plan.slot_count,
        extreme.estimate,
    )
}

/// The text is empty without a violation.
pub fn format_violations(space: &Space, violations: &[Violation]) -> String {
    violations.first().map_or(String::new(), |Violation { point, slot_count, seed, promises }| {
        format!(
            "\nRuns that VIOLATED a promise: {}. The first violated {promises} with {}, --slots {slot_count} --seed {seed}.\n",
            violations.len(),
            space.describe_point(point)
        )
    })
}

/// The text is empty if every run is complete.
pub fn format_incomplete_runs(space: &Space, points: &[Point], answer: Option<&Point>) -> String {
    points.first().map_or(String::new(), |first_point| {
        format!(
            "\nINCOMPLETE runs, which did not save every slot: {}, of which {} had the values that were found. The first had {}.\n",
            points.len(),
            points.iter().filter(|&point| Some(point) == answer).count(),
            space.describe_point(first_point)
        )
    })
}
