//! Fits the number and the length of the tasks to a machine.

use std::path::Path;

use anyhow::{Context, Result};
use slotsim_control::layout::iter_nodes;
use slotsim_control::setup::create_unkeyed_config;
use slotsim_live::ClockMode;
use slotsim_preflight::{Limit, Preflight};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::Slot;

/// At this length the start of a cluster is under 2% of a task. A longer one would only lose more in a failure.
const MAX_SLOT_COUNT: u64 = 512;
const MIN_SLOT_COUNT: u64 = 16;
/// The limit on what the slots of one task add to its directory, unless the user chooses the length.
const MAX_TASK_BYTES: u64 = 4_000_000_000;
/// The share of the memory and the disk that the tasks may take. The rest is for the plan and the results.
const USABLE_SHARE: f64 = 0.8;

/// What one task needs from this machine.
pub struct TaskNeeds(Preflight);

impl TaskNeeds {
    /// `directory` need not exist.
    pub fn estimate(scenario: &Scenario, slot_count: u64, directory: &Path) -> Result<TaskNeeds> {
        let overrides = Overrides { slots: Some(slot_count.min(scenario.get_slot_count())), ..Overrides::default() };
        let rules = slotsim_core::voting::list_rule_names();
        let scenario = Scenario::parse(slotsim_results::SCENARIO_FILE, &scenario.to_toml(), &overrides, &rules)?;
        let nodes = Vec::from_iter(iter_nodes(&create_unkeyed_config(&scenario)));
        let mut preflight = Preflight::estimate(&scenario, &nodes, ClockMode::Fast, None, Slot::GENESIS, directory)?;
        // They are options for a run of `slot_count` slots.
        preflight.requirements.iter_mut().for_each(|requirement| requirement.fitting_options.clear());
        Ok(TaskNeeds(preflight))
    }

    /// Returns how many tasks keep the cores busy, while the others start or are in a serial part of their slot.
    fn count_useful_tasks(&self) -> usize {
        let core_count = self.0.requirements.iter().find(|it| it.limit == Limit::Cores).map_or(1.0, |it| it.available);
        (1.0 + 2.0 * core_count / self.0.slot_work.estimate_useful_core_count()).min(core_count).ceil() as usize
    }

    fn count_fitting_tasks(&self, limits: &[Limit]) -> usize {
        let requirements = self.0.requirements.iter().filter(|requirement| limits.contains(&requirement.limit));
        requirements.map(|it| (USABLE_SHARE * it.available / it.needed) as usize).min().unwrap_or(usize::MAX)
    }

    /// Returns how many tasks this machine runs at once. Fails with each requirement that it does not meet for one.
    pub fn compute_capacity(&self) -> Result<usize> {
        self.0
            .check_requirements(true)
            .context("each machine must hold all nodes and the files of one segment, which --segment-slots shortens")?;
        let limits = [Limit::MemoryBytes, Limit::DiskBytes, Limit::Descriptors, Limit::Threads];
        Ok(self.count_useful_tasks().min(self.count_fitting_tasks(&limits)).max(1))
    }

    /// Returns the wall time of a slot divided by the slot length, if `task_count` tasks overlap their serial parts.
    pub fn estimate_time_ratio(&self, task_count: usize) -> f64 {
        let cores = self.0.requirements.iter().filter(|requirement| requirement.limit == Limit::Cores);
        cores.map(|it| self.0.slot_work.estimate_time_ratio(it.available / task_count as f64) / task_count as f64).sum()
    }
}

/// Returns the greatest length of a segment. If `is_local`, the tasks that keep this machine busy should fit into `directory`.
pub fn select_slot_count(scenario: &Scenario, directory: &Path, is_local: bool) -> Result<u64> {
    let fixed_bytes = TaskNeeds::estimate(scenario, 1, directory)?.0.get_disk_bytes();
    let mut slot_count = MAX_SLOT_COUNT;
    while slot_count > MIN_SLOT_COUNT {
        let needs = TaskNeeds::estimate(scenario, slot_count, directory)?;
        let task_count = needs.count_useful_tasks();
        if needs.0.get_disk_bytes().saturating_sub(fixed_bytes) <= MAX_TASK_BYTES
            && (!is_local || needs.count_fitting_tasks(&[Limit::DiskBytes]) >= task_count)
        {
            break;
        }
        slot_count /= 2;
    }
    Ok(slot_count)
}
