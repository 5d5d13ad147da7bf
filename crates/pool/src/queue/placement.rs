//! Starts attempts. `journal/decisions/live-segments.md` has what each rule gains.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Attempt, Queue, TaskId};
use crate::messages::WorkerId;

/// A worker that takes this many times as long as the median one gets only tasks that it can complete before the queue is empty.
const SLOWDOWN_FACTOR: f64 = 2.0;
/// A duplicate precedes the waiting tasks if the original is expected to take this many times as long.
const MIN_DUPLICATE_GAIN: f64 = 1.2;
/// A task can also be slow on every worker.
const MAX_RUNNING_ATTEMPT_COUNT: usize = 3;

/// The number of attempts of each worker that can start another.
type Loads = BTreeMap<WorkerId, usize>;

impl<T: Clone + PartialEq> Queue<T> {
    /// Duplicates the tasks that would end long after all others, and then gives each waiting task to the least loaded worker.
    pub(super) fn start_attempts(&mut self, now: Duration) {
        let available_workers = self.workers.iter().filter(|(_, it)| it.is_responsive && now >= it.backoff_end_time);
        let mut loads = Loads::from_iter(available_workers.map(|(&worker, _)| (worker, 0)));
        self.attempts.values().for_each(|attempt| _ = loads.entry(attempt.worker).and_modify(|load| *load += 1));
        loads.retain(|worker, load| *load < self.workers[worker].capacity);
        if loads.is_empty() {
            return;
        }
        let running_tasks = BTreeSet::from_iter(self.iter_running_attempts().map(|attempt| attempt.task));
        let open_tasks = self.open_tasks.iter().map(|&(_, task)| task);
        let waiting_tasks = Vec::from_iter(open_tasks.filter(|task| !running_tasks.contains(task)));
        let median_unit_time = self.compute_median_unit_time();
        // The time until the last waiting task has started.
        let waiting_size: f64 = waiting_tasks.iter().map(|&task| self.get_cost(task)).sum();
        let drain_time =
            median_unit_time.unwrap_or(0.0) * waiting_size / self.list_capacities().iter().sum::<usize>() as f64;

        let mut unit_times =
            Vec::from_iter(loads.keys().filter_map(|&it| Some((self.get_unit_time(it).or(median_unit_time)?, it))));
        unit_times.sort_by(|left, right| left.0.total_cmp(&right.0));
        for (unit_time, worker) in unit_times {
            // A duplicate is free only while no task waits.
            let factor = if waiting_tasks.is_empty() { 1.0 } else { MIN_DUPLICATE_GAIN };
            let get_time_limit = |task| drain_time.max(factor * unit_time * self.get_cost(task));
            let Some(task) = self.find_slowest_task(now, worker, get_time_limit) else { break };
            self.start_attempt(now, task, worker, &mut loads);
        }
        for task in waiting_tasks {
            let is_fast_enough = |worker| {
                self.get_unit_time(worker).zip(median_unit_time).is_none_or(|(unit_time, median)| {
                    unit_time <= SLOWDOWN_FACTOR * median || unit_time * self.get_cost(task) <= drain_time
                })
            };
            if let Some(worker) = self.select_worker(task, &loads, is_fast_enough) {
                self.start_attempt(now, task, worker, &mut loads);
            }
        }
    }

    fn iter_running_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.values().filter(|attempt| self.workers[&attempt.worker].is_responsive)
    }

    fn get_cost(&self, task: TaskId) -> f64 {
        (self.tasks[task.0].options.size + self.options.setup_size) as f64
    }

    /// Returns the seconds that the worker's latest result took for each unit of size.
    fn get_unit_time(&self, worker: WorkerId) -> Option<f64> {
        self.workers[&worker].latest_result.map(|(_, unit_time)| unit_time)
    }

    fn compute_median_unit_time(&self) -> Option<f64> {
        let workers = self.workers.values().filter(|worker| worker.is_responsive);
        let mut unit_times = Vec::from_iter(workers.filter_map(|worker| Some(worker.latest_result?.1)));
        unit_times.sort_by(f64::total_cmp);
        unit_times.get(unit_times.len().saturating_sub(1) / 2).copied()
    }

    /// A task returns to a worker only after it has failed as often on every other one. It then takes a slow worker too.
    fn select_worker(
        &self,
        task: TaskId,
        loads: &Loads,
        is_fast_enough: impl Fn(WorkerId) -> bool,
    ) -> Option<WorkerId> {
        let mut candidates = Vec::from_iter(loads.iter().map(|(&worker, &load)| (worker, load)));
        let entry = &self.tasks[task.0];
        if entry.failures.is_empty() && entry.options.avoided_worker.is_none() {
            candidates.retain(|&(worker, _)| is_fast_enough(worker));
        } else {
            let responsive_workers = self.workers.iter().filter(|(_, worker)| worker.is_responsive);
            let min_failure_count = responsive_workers.map(|(&worker, _)| self.count_failures(task, worker)).min()?;
            candidates.retain(|&(worker, _)| self.count_failures(task, worker) == min_failure_count);
        }
        let get_rank = |&(worker, load): &(WorkerId, usize)| {
            (self.workers[&worker].failure_count, load, self.get_unit_time(worker).map(Duration::from_secs_f64))
        };
        candidates.into_iter().min_by_key(get_rank).map(|(worker, _)| worker)
    }

    /// Returns the task of another worker that is expected to end last, among those that need more than their time limit.
    fn find_slowest_task(
        &self,
        now: Duration,
        worker: WorkerId,
        get_time_limit: impl Fn(TaskId) -> f64,
    ) -> Option<TaskId> {
        let mut remaining_times = BTreeMap::<TaskId, f64>::new();
        for attempt in self.iter_running_attempts() {
            let (size, completed_size) = (self.tasks[attempt.task.0].options.size, attempt.status.completed_size);
            let unit_time = attempt.get_seconds(now) / (self.options.setup_size + completed_size + 1) as f64;
            // The time since the latest progress bounds the estimate for an attempt that hangs just before its end.
            let remaining_time = f64::max(
                unit_time * size.saturating_sub(completed_size) as f64,
                (now - attempt.progress_time).as_secs_f64(),
            );
            let time = remaining_times.entry(attempt.task).or_insert(remaining_time);
            *time = if attempt.worker == worker { 0.0 } else { time.min(remaining_time) };
        }
        remaining_times.retain(|&task, time| {
            self.is_open(task)
                && *time > get_time_limit(task)
                && self.count_failures(task, worker) == 0
                && self.iter_running_attempts().filter(|attempt| attempt.task == task).count()
                    < MAX_RUNNING_ATTEMPT_COUNT
        });
        remaining_times.into_iter().max_by(|left, right| left.1.total_cmp(&right.1)).map(|(task, _)| task)
    }

    fn start_attempt(&mut self, now: Duration, task: TaskId, worker: WorkerId, loads: &mut Loads) {
        self.attempts.insert(self.next_attempt, self.create_attempt(now, task, worker));
        self.next_attempt.0 = self.next_attempt.0.wrapping_add(1);
        loads.entry(worker).and_modify(|load| *load += 1);
        loads.retain(|worker, load| *load < self.workers[worker].capacity);
    }
}
