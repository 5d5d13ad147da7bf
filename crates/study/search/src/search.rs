//! One `slotsim search`: its validation, its files and its exit status.

use crate::{
    Constraint, Direction, ExecutionOptions, ExtremePlan, Goal, LimitPlan, SearchDirectory, Variable,
    evaluator::{EngineEvaluator, TRIALS_FILE},
    find_extreme, find_limit,
    limit::MAX_SEED_COUNT,
    space::Space,
    text,
    trial::Point,
};
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use slotsim_results::{SCENARIO_FILE, get_build_id};
use slotsim_scenario::Overrides;
use slotsim_sweep::{Metric, Retention, list_fixed_assignments};
use slotsim_types::Digest;
use std::path::Path;

const RESULT_FILE: &str = "search.json";
const FORMAT_VERSION: u32 = 1;
const DEFAULT_EXTREME_SEED_COUNT: u64 = 16;

pub struct SearchOptions {
    /// A TOML file or a built-in name.
    pub scenario: String,
    pub overrides: Overrides,
    pub variables: Vec<Variable>,
    pub goal: Goal,
    pub direction: Direction,
    pub seed_count: Option<u64>,
}

/// A search whose options are valid.
pub struct Search {
    space: Space,
    goal: Goal,
    direction: Direction,
    seed_count: Option<u64>,
}

struct Answer {
    /// `None` if no value is confirmed to satisfy the constraint.
    point: Option<Point>,
    text: String,
    document: Value,
}

impl Search {
    pub fn new(options: SearchOptions) -> Result<Search> {
        let SearchOptions { scenario, overrides, variables, goal, direction, seed_count } = options;
        if let Some(count) = seed_count {
            ensure!((2..=MAX_SEED_COUNT).contains(&count), "--seeds is {count}; expected 2 to {MAX_SEED_COUNT}");
        }
        let mut space = Space::new(scenario, overrides, variables)?;
        if let (Goal::Limit(_), Direction::Maximize) = (goal, direction) {
            space.dimensions[0].values.reverse();
        }
        Ok(Search { space, goal, direction, seed_count })
    }

    /// Describes what was read from each data file.
    pub fn describe_data_files(&self) -> impl Iterator<Item = &String> {
        self.space.data_file_descriptions.iter()
    }

    /// Opens `output`, which must be absent or empty, or hold this search with `retention`. The default depends only on the
    /// search and the build, so that repeating a command continues it.
    pub fn open_directory(&self, output: Option<&Path>, retention: Option<Retention>) -> Result<SearchDirectory> {
        let goal = match self.goal {
            Goal::Limit(constraint) => constraint.to_string(),
            Goal::Extreme { metric, candidate_count } => format!("{} {candidate_count}", metric.name),
        };
        let options = format!("{:?}", (&self.space.dimensions, goal, self.direction, self.seed_count, retention));
        let digest = Digest::compute("slotsim/search", &(get_build_id()?, self.space.scenario_digest, options));
        let default_path = slotsim_sweep::create_default_path(&self.space.scenario_name, "search", digest);
        SearchDirectory::open(output.unwrap_or(&default_path), digest)
    }

    /// Writes the files into `directory`, and returns the result as text and the exit status.
    pub fn execute(&self, directory: &SearchDirectory, options: ExecutionOptions) -> Result<(String, u8)> {
        let metric = self.goal.get_metric();
        let mut evaluator = EngineEvaluator::create(&self.space, self.goal, directory, options)?;
        match self.write_answer(&mut evaluator, metric, directory) {
            Err(error) if !evaluator.violations.is_empty() => {
                let violations = text::format_violations(&self.space, &evaluator.violations);
                Ok((format!("There is no answer: {error:#}.\n{violations}"), 1))
            }
            result => result,
        }
    }

    fn write_answer(
        &self,
        evaluator: &mut EngineEvaluator,
        metric: &'static Metric,
        directory: &SearchDirectory,
    ) -> Result<(String, u8)> {
        let space = &self.space;
        let Answer { point, mut text, document } = match self.goal {
            Goal::Limit(constraint) => self.search_limit(evaluator, constraint)?,
            Goal::Extreme { candidate_count, .. } => self.search_extreme(evaluator, metric, candidate_count)?,
        };
        let first_point = vec![0; space.dimensions.len()];
        let scenario = space.create_scenario(point.as_ref().unwrap_or(&first_point), space.slot_count, 0)?;
        let speedup = scenario.get_settings().get_speedup();
        let document = json!({
            "format_version": FORMAT_VERSION,
            "program_version": env!("CARGO_PKG_VERSION"),
            "build_id": get_build_id()?,
            "scenario": space.scenario_name,
            "fixed_settings": list_fixed_assignments(&space.assignments, &space.dimensions),
            "keys": space.dimensions.iter().map(|dimension| &dimension.key).collect::<Vec<_>>(),
            "direction": self.direction,
            "metric": metric.name,
            "first_seed": space.first_seed,
            "slots_per_run": space.slot_count,
            "speedup": speedup,
            "run_count": evaluator.run_count,
            "slot_count": evaluator.slot_count,
            "violating_run_count": evaluator.violations.len(),
            "result": document,
        });
        directory.replace_file(RESULT_FILE, &serde_json::to_vec_pretty(&document)?)?;
        text += &text::format_violations(space, &evaluator.violations);
        text += &text::format_incomplete_runs(space, &evaluator.incomplete_points, point.as_ref());
        text.extend(space.dropped_faults.iter().map(|fault| format!("\nNot injected: --slots dropped {fault}\n")));
        text += &format!("\nruns      {}, with {} slots in all\n", evaluator.run_count, evaluator.slot_count);
        text += &format!("speedup   {}\n", slotsim_sweep::describe_speedups([speedup]));
        text += &format!("results   {}, {TRIALS_FILE}\n", directory.get_path().join(RESULT_FILE).display());
        if point.is_some() {
            directory.replace_file(SCENARIO_FILE, scenario.to_toml().as_bytes())?;
            text += &format!("scenario  {}\n", directory.get_path().join(SCENARIO_FILE).display());
        }
        let exit_status = match point {
            _ if !evaluator.violations.is_empty() => 1,
            Some(point) if !evaluator.incomplete_points.contains(&point) => 0,
            _ => 3,
        };
        Ok((text, exit_status))
    }

    fn search_limit(&self, evaluator: &mut EngineEvaluator, constraint: Constraint) -> Result<Answer> {
        let (values, slot_count) = (&self.space.dimensions[0].values, self.space.slot_count);
        let validator_count = self.space.create_scenario(&[0], slot_count, 0)?.get_settings().validators.count;
        let plan = LimitPlan {
            constraint,
            value_count: values.len(),
            slot_count,
            validator_count,
            max_seed_count: self.seed_count,
        };
        let limit = find_limit(evaluator, plan)?;
        let get_label = |index: usize| &values[index].label;
        let confirmations = limit.confirmations.iter().map(
            |(&index, result)| json!({"value": get_label(index), "verdict": result.verdict, "estimate": result.estimate}),
        );
        Ok(Answer {
            point: limit.get_satisfied_index().map(|index| vec![index]),
            text: text::format_limit(&self.space, plan, self.direction, &limit),
            document: json!({
                "constraint": constraint.to_string(),
                "failed_value": limit.get_failed_index().map(get_label),
                "satisfied_value": limit.get_satisfied_index().map(get_label),
                "confirmations": confirmations.collect::<Vec<_>>(),
            }),
        })
    }

    fn search_extreme(
        &self,
        evaluator: &mut EngineEvaluator,
        metric: &'static Metric,
        candidate_count: usize,
    ) -> Result<Answer> {
        let space = &self.space;
        let plan = ExtremePlan {
            metric,
            direction: self.direction,
            value_counts: space.dimensions.iter().map(|dimension| dimension.values.len()).collect(),
            is_valid: &|point| space.create_scenario(point, space.slot_count, 0).is_ok(),
            describe_point: &|point| space.describe_point(point),
            slot_count: space.slot_count,
            candidate_count,
            seed_count: self.seed_count.unwrap_or(DEFAULT_EXTREME_SEED_COUNT),
            seed: space.first_seed,
        };
        let extreme = find_extreme(evaluator, &plan)?;
        Ok(Answer {
            text: text::format_extreme(space, &plan, &extreme),
            document: json!({
                "values": space.list_labels(&extreme.point),
                "estimate": extreme.estimate,
                "candidate_count": extreme.candidate_count,
            }),
            point: Some(extreme.point),
        })
    }
}
