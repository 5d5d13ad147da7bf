//! Decides which worker runs which task. It has no I/O, and the caller supplies the time.

mod placement;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::messages::{Assignment, AttemptId, AttemptStatus, Poll, WorkerId};

/// A task that has failed on every worker is given up after this many failures.
const MAX_FAILURE_COUNT: usize = 5;
/// A task is given up once it has failed on this many workers that have completed another task since.
const MAX_HEALTHY_FAILURE_COUNT: usize = 3;
const MAX_REPORTED_ERROR_COUNT: usize = 2;
/// After a failure a worker gets no task for this time, which doubles with each further failure in a row.
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// Once a task has its result, another attempt continues if it has this share. The owner can then compare the two.
const MIN_CONTINUED_SHARE: f64 = 0.9;

#[derive(Clone, Copy, Debug)]
pub struct QueueOptions {
    /// The tasks of a worker that has not polled for this time are repeated elsewhere.
    pub worker_timeout: Duration,
    /// An attempt without progress for this time has failed, and a worker without a poll is forgotten.
    pub stall_timeout: Duration,
    /// No task has failed everywhere before this time, within which further workers are expected.
    pub join_timeout: Duration,
    /// The fixed cost of an attempt, in the unit of [`TaskOptions::size`].
    pub setup_size: u64,
    /// It must be random, so that no attempt of an earlier queue has the id of one of this queue.
    pub first_attempt: AttemptId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId(usize);

#[derive(Clone, Copy, Debug)]
pub struct TaskOptions {
    /// The task with the lowest value starts first.
    pub priority: u64,
    /// The amount of work, in a unit of the owner's choice.
    pub size: u64,
    /// The task goes to this worker only as it would after a failure there.
    pub avoided_worker: Option<WorkerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Its result was the task's first.
    Completed,
    /// Its task already had a result.
    Duplicate,
    Failed,
    /// Its worker has left or stopped polling.
    Lost,
    /// Its result was no longer needed.
    Cancelled,
}

#[derive(Clone, Debug)]
pub struct Attempt {
    pub task: TaskId,
    pub worker: WorkerId,
    pub worker_name: String,
    pub start_time: Duration,
    /// How long it had run for an earlier queue.
    earlier_duration: Duration,
    /// When its worker last reported it.
    pub report_time: Duration,
    progress_time: Duration,
    pub status: AttemptStatus,
}

impl Attempt {
    fn get_seconds(&self, now: Duration) -> f64 {
        (self.earlier_duration + now - self.start_time).as_secs_f64()
    }
}

#[derive(Clone, Debug)]
pub enum Event {
    AttemptEnded(Box<Attempt>, Outcome),
    /// The task has failed everywhere, and is removed. `error` has the errors of the attempts that got furthest.
    TaskFailed {
        task: TaskId,
        error: String,
    },
    WorkerTimedOut {
        worker: WorkerId,
        name: String,
    },
}

struct Task<T> {
    value: T,
    options: TaskOptions,
    failures: Vec<Attempt>,
}

struct Worker {
    name: String,
    capacity: usize,
    poll_time: Duration,
    is_responsive: bool,
    /// Its failures since its latest result.
    failure_count: u32,
    backoff_end_time: Duration,
    /// When it delivered its latest result, and the seconds that this took for each unit of size.
    latest_result: Option<(Duration, f64)>,
}

pub struct Queue<T> {
    options: QueueOptions,
    tasks: Vec<Task<T>>,
    /// The tasks without a result, by priority.
    open_tasks: BTreeSet<(u64, TaskId)>,
    attempts: BTreeMap<AttemptId, Attempt>,
    next_attempt: AttemptId,
    workers: BTreeMap<WorkerId, Worker>,
    joined_workers: BTreeSet<WorkerId>,
    events: Vec<Event>,
}

impl<T: Clone + PartialEq> Queue<T> {
    pub fn new(options: QueueOptions) -> Queue<T> {
        Queue {
            options,
            tasks: Vec::new(),
            open_tasks: BTreeSet::new(),
            attempts: BTreeMap::new(),
            next_attempt: options.first_attempt,
            workers: BTreeMap::new(),
            joined_workers: BTreeSet::new(),
            events: Vec::new(),
        }
    }

    pub fn add_task(&mut self, value: T, options: TaskOptions) -> TaskId {
        let id = TaskId(self.tasks.len());
        self.tasks.push(Task { value, options, failures: Vec::new() });
        self.open_tasks.insert((options.priority, id));
        id
    }

    /// Cancels the attempts of `task`, and starts no other.
    pub fn remove_task(&mut self, task: TaskId) {
        self.open_tasks.remove(&(self.tasks[task.0].options.priority, task));
        self.end_attempts(|attempt| attempt.task == task);
    }

    pub fn remove_all_tasks(&mut self) {
        self.open_tasks.clear();
        self.end_attempts(|_| true);
    }

    /// Repeats the tasks of a worker that is known to have ended.
    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
        self.end_attempts(|attempt| attempt.worker == worker);
    }

    pub fn remove_all_workers(&mut self) {
        self.workers.clear();
        self.end_attempts(|_| true);
    }

    pub fn get_task(&self, task: TaskId) -> &T {
        &self.tasks[task.0].value
    }

    pub fn has_attempts(&self, task: TaskId) -> bool {
        self.attempts.values().any(|attempt| attempt.task == task)
    }

    /// Returns `None` for an attempt that has ended.
    pub fn get_attempt(&self, attempt: AttemptId) -> Option<&Attempt> {
        self.attempts.get(&attempt)
    }

    /// Returns the size that the furthest attempts of the tasks without a result have completed.
    pub fn sum_completed_size(&self) -> u64 {
        let mut sizes = BTreeMap::<_, u64>::new();
        for attempt in self.attempts.values().filter(|attempt| self.is_open(attempt.task)) {
            let size = sizes.entry(attempt.task).or_default();
            *size = attempt.status.completed_size.max(*size);
        }
        sizes.values().sum()
    }

    /// Returns the capacity of each worker that polls.
    pub fn list_capacities(&self) -> Vec<usize> {
        self.workers.values().filter(|worker| worker.is_responsive).map(|worker| worker.capacity).collect()
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Returns every attempt that the worker should have. The next poll thus repairs the loss of an answer.
    pub fn handle_poll(&mut self, now: Duration, poll: Poll<T>) -> Vec<Assignment<T>> {
        let Poll { worker: id, name, capacity, attempts } = poll;
        let is_new = self.joined_workers.insert(id);
        let worker = self.workers.entry(id).or_insert_with(|| {
            let (backoff_end_time, latest_result) = Default::default();
            Worker {
                name,
                capacity,
                poll_time: now,
                is_responsive: true,
                failure_count: 0,
                backoff_end_time,
                latest_result,
            }
        });
        let has_returned = !std::mem::replace(&mut worker.is_responsive, true);
        worker.poll_time = now;
        for attempt in self.attempts.values_mut().filter(|attempt| has_returned && attempt.worker == id) {
            attempt.progress_time = now;
        }
        for (assignment, status) in attempts {
            if is_new && status.error.is_none() && !status.is_uploaded {
                self.adopt_attempt(now, id, &assignment, &status);
            }
            self.update_attempt(now, assignment.attempt, status);
        }
        self.cancel_superseded_attempts(id);
        self.remove_failed_tasks(now);
        self.start_attempts(now);
        let attempts = self.attempts.iter().filter(|(_, attempt)| attempt.worker == id);
        attempts.map(|(&attempt, it)| Assignment { attempt, task: self.get_task(it.task).clone() }).collect()
    }

    /// Ends an attempt whose result has arrived. If `status` has an error, the owner has refused that result.
    /// Returns `None` if the attempt had already ended.
    pub fn handle_result(&mut self, now: Duration, id: AttemptId, status: AttemptStatus) -> Option<Outcome> {
        let task = self.attempts.get(&id)?.task;
        self.update_attempt(now, id, status);
        let Some(attempt) = self.attempts.remove(&id) else { return Some(Outcome::Failed) };
        let TaskOptions { priority, size, .. } = self.tasks[task.0].options;
        let unit_time = attempt.get_seconds(now) / (size + self.options.setup_size).max(1) as f64;
        let worker = self.workers.get_mut(&attempt.worker).expect("an attempt ends with its worker");
        (worker.failure_count, worker.latest_result) = (0, Some((now, unit_time)));
        let outcome = if self.open_tasks.remove(&(priority, task)) { Outcome::Completed } else { Outcome::Duplicate };
        self.events.push(Event::AttemptEnded(attempt.into(), outcome));
        Some(outcome)
    }

    /// Applies the timeouts. Call it several times within `worker_timeout`.
    pub fn handle_time(&mut self, now: Duration) {
        let QueueOptions { worker_timeout, stall_timeout, .. } = self.options;
        for (&id, worker) in &mut self.workers {
            if worker.is_responsive && now - worker.poll_time >= worker_timeout {
                worker.is_responsive = false;
                self.events.push(Event::WorkerTimedOut { worker: id, name: worker.name.clone() });
            }
        }
        let silent_workers =
            self.workers.iter().filter(|(_, it)| !it.is_responsive && now - it.poll_time >= stall_timeout);
        for id in Vec::from_iter(silent_workers.map(|(&id, _)| id)) {
            self.remove_worker(id);
        }
        let stalled_attempts = self
            .attempts
            .iter()
            .filter(|(_, it)| it.report_time - it.progress_time.min(it.report_time) >= stall_timeout);
        for (id, status) in Vec::from_iter(stalled_attempts.map(|(&id, attempt)| (id, attempt.status.clone()))) {
            let phase = status.phases.last().map(|it| format!(" in the phase `{}`", it.name)).unwrap_or_default();
            let error = Some(format!("no progress for {stall_timeout:?}{phase}"));
            self.update_attempt(now, id, AttemptStatus { error, ..status });
        }
        self.remove_failed_tasks(now);
    }

    fn remove_failed_tasks(&mut self, now: Duration) {
        let failed_tasks =
            self.open_tasks.iter().map(|&(_, task)| task).filter(|&task| self.has_failed_everywhere(now, task));
        for task in Vec::from_iter(failed_tasks) {
            let error = describe_failures(&self.tasks[task.0].failures);
            self.remove_task(task);
            self.events.push(Event::TaskFailed { task, error });
        }
    }

    fn is_open(&self, task: TaskId) -> bool {
        self.open_tasks.contains(&(self.tasks[task.0].options.priority, task))
    }

    fn end_attempts(&mut self, is_selected: impl Fn(&Attempt) -> bool) {
        for (_, attempt) in self.attempts.extract_if(.., |_, attempt| is_selected(attempt)) {
            let is_responsive = self.workers.get(&attempt.worker).is_some_and(|worker| worker.is_responsive);
            self.events.push(Event::AttemptEnded(
                attempt.into(),
                if is_responsive { Outcome::Cancelled } else { Outcome::Lost },
            ));
        }
    }

    /// Continues an attempt that an earlier queue has started, if this one has the same task.
    fn adopt_attempt(&mut self, now: Duration, worker: WorkerId, assignment: &Assignment<T>, status: &AttemptStatus) {
        let mut tasks = self.open_tasks.iter().map(|&(_, task)| task);
        let Some(task) = tasks.find(|&task| *self.get_task(task) == assignment.task) else { return };
        // Another worker may have polled first, and got the task.
        self.end_attempts(|it| it.task == task && it.status.completed_size < status.completed_size);
        let earlier_duration = Duration::from_millis(status.phases.iter().map(|phase| phase.duration_ms).sum());
        self.attempts
            .insert(assignment.attempt, Attempt { earlier_duration, ..self.create_attempt(now, task, worker) });
    }

    fn create_attempt(&self, now: Duration, task: TaskId, worker: WorkerId) -> Attempt {
        let (worker_name, status, earlier_duration) =
            (self.workers[&worker].name.clone(), AttemptStatus::default(), Duration::ZERO);
        Attempt {
            task,
            worker,
            worker_name,
            start_time: now,
            earlier_duration,
            report_time: now,
            progress_time: now,
            status,
        }
    }

    fn cancel_superseded_attempts(&mut self, worker: WorkerId) {
        let attempts = self.attempts.values().filter(|attempt| attempt.worker == worker && !self.is_open(attempt.task));
        let is_far_from_end = |attempt: &&Attempt| {
            (attempt.status.completed_size as f64)
                < MIN_CONTINUED_SHARE * self.tasks[attempt.task.0].options.size as f64
        };
        let tasks = Vec::from_iter(attempts.filter(is_far_from_end).map(|attempt| attempt.task));
        self.end_attempts(|attempt| attempt.worker == worker && tasks.contains(&attempt.task));
    }

    fn update_attempt(&mut self, now: Duration, id: AttemptId, status: AttemptStatus) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        if status.progress_count != attempt.status.progress_count {
            attempt.progress_time = now;
        }
        (attempt.status, attempt.report_time) = (status, now);
        if attempt.status.error.is_some() {
            let attempt = self.attempts.remove(&id).expect("the attempt was just updated");
            let worker = self.workers.get_mut(&attempt.worker).expect("an attempt ends with its worker");
            worker.backoff_end_time = now + MAX_BACKOFF.min(MIN_BACKOFF * (1 << worker.failure_count.min(16)));
            worker.failure_count += 1;
            self.tasks[attempt.task.0].failures.push(attempt.clone());
            self.events.push(Event::AttemptEnded(attempt.into(), Outcome::Failed));
        }
    }

    fn count_failures(&self, task: TaskId, worker: WorkerId) -> usize {
        let Task { failures, options, .. } = &self.tasks[task.0];
        failures.iter().map(|attempt| attempt.worker).chain(options.avoided_worker).filter(|&it| it == worker).count()
    }

    /// The failures of a worker that completes nothing, as with a full disk, say nothing about the task while another worker exists.
    fn has_failed_everywhere(&self, now: Duration, task: TaskId) -> bool {
        let failures = &self.tasks[task.0].failures;
        if failures.len() < MAX_HEALTHY_FAILURE_COUNT || self.has_attempts(task) {
            return false;
        }
        let is_healthy = |failure: &&Attempt| {
            let latest_result = self.workers.get(&failure.worker).and_then(|worker| worker.latest_result);
            latest_result.is_some_and(|(time, _)| time > failure.report_time)
        };
        let healthy_workers = BTreeSet::from_iter(failures.iter().filter(is_healthy).map(|failure| failure.worker));
        healthy_workers.len() >= MAX_HEALTHY_FAILURE_COUNT
            || (now >= self.options.join_timeout
                && failures.len() >= MAX_FAILURE_COUNT
                && !self.workers.is_empty()
                && self.workers.keys().all(|&worker| self.count_failures(task, worker) >= 2))
    }
}

/// An error of the task itself comes no earlier than that of a broken worker, so the furthest attempts come first.
fn describe_failures(failures: &[Attempt]) -> String {
    let mut failures = Vec::from_iter(failures);
    failures.sort_by_key(|attempt| std::cmp::Reverse((attempt.status.phases.len(), attempt.status.completed_size)));
    let mut errors = BTreeSet::new();
    let texts = failures.into_iter().filter_map(|attempt| {
        let error = attempt.status.error.as_ref().filter(|&error| errors.insert(error))?;
        Some(format!("{error} (on {})", attempt.worker_name))
    });
    Vec::from_iter(texts.take(MAX_REPORTED_ERROR_COUNT)).join("; also: ")
}
