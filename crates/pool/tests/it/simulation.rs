//! Runs the queue and the workers' tables together on a simulated clock and network, under seeded failures.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use slotsim_pool::{
    AttemptId, AttemptStatus, AttemptTable, Event, Outcome, Queue, QueueOptions, TaskId, TaskOptions, WorkerId,
};

const STEP: Duration = Duration::from_millis(500);
const SETUP_SIZE: u64 = 4;
const TASK_SIZE: u64 = 40;
/// Of a task on a worker of normal speed, which completes one unit of size a second.
const TASK_TIME: Duration = Duration::from_secs(TASK_SIZE + SETUP_SIZE);
const WORKER_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(120);
const TIME_LIMIT: Duration = Duration::from_secs(20_000);

struct Process {
    task: usize,
    work: f64,
    is_hung: bool,
    is_uploaded: bool,
    error: Option<String>,
}

impl Process {
    fn get_status(&self) -> AttemptStatus {
        let completed_size = (self.work as u64).saturating_sub(SETUP_SIZE).min(TASK_SIZE);
        AttemptStatus {
            completed_size,
            progress_count: self.work as u64,
            error: self.error.clone(),
            is_uploaded: self.is_uploaded,
            ..Default::default()
        }
    }
}

struct Worker {
    table: AttemptTable<usize, Process>,
    capacity: usize,
    speed: f64,
    has_full_disk: bool,
    paused_until: Duration,
    cut_off_until: Duration,
}

struct Simulation {
    random: Rng,
    now: Duration,
    queue: Queue<usize>,
    /// The time of the queue starts here.
    queue_start_time: Duration,
    workers: Vec<Worker>,
    open_tasks: BTreeSet<TaskId>,
    /// It fails on every worker.
    faulty_task: Option<usize>,
    message_loss: f64,
    outcomes: Vec<(TaskId, Outcome)>,
    failures: BTreeMap<usize, String>,
}

fn create_queue(
    join_timeout: Duration,
    first_id: u64,
    tasks: impl Iterator<Item = usize>,
) -> (Queue<usize>, BTreeSet<TaskId>) {
    let mut queue = Queue::new(QueueOptions {
        worker_timeout: WORKER_TIMEOUT,
        stall_timeout: STALL_TIMEOUT,
        join_timeout,
        setup_size: SETUP_SIZE,
        first_attempt: AttemptId(first_id),
    });
    let add_task =
        |index| queue.add_task(index, TaskOptions { priority: index as u64, size: TASK_SIZE, avoided_worker: None });
    let open_tasks = tasks.map(add_task).collect();
    (queue, open_tasks)
}

impl Simulation {
    /// Replaces the queue, as the next process of its owner does.
    fn restart_queue(&mut self) {
        self.queue_start_time = self.now;
        let tasks = Vec::from_iter(self.open_tasks.iter().map(|&task| *self.queue.get_task(task)));
        (self.queue, self.open_tasks) = create_queue(STALL_TIMEOUT, self.random.u64(..), tasks.into_iter());
    }

    fn new(seed: u64, worker_count: usize, task_count: usize) -> Simulation {
        let (queue, open_tasks) = create_queue(STALL_TIMEOUT, u64::MAX - 5, 0..task_count);
        let (now, queue_start_time, workers, faulty_task, message_loss, outcomes, failures) = Default::default();
        let random = Rng::with_seed(seed);
        let mut simulation = Simulation {
            random,
            now,
            queue,
            queue_start_time,
            workers,
            open_tasks,
            faulty_task,
            message_loss,
            outcomes,
            failures,
        };
        (0..worker_count).for_each(|_| simulation.add_worker(1));
        simulation
    }

    fn add_worker(&mut self, capacity: usize) {
        let table =
            AttemptTable::new(WorkerId(self.random.u64(..)), format!("worker-{}", self.workers.len()), capacity);
        let (paused_until, cut_off_until) = Default::default();
        self.workers.push(Worker { table, capacity, speed: 1.0, has_full_disk: false, paused_until, cut_off_until });
    }

    fn advance_worker(&mut self, index: usize) {
        let (now, worker) = (self.now, &mut self.workers[index]);
        if now < worker.paused_until {
            return;
        }
        let mut is_delivered = || now >= worker.cut_off_until && self.random.f64() >= self.message_loss;
        for (attempt, process) in worker.table.iter_processes().filter(|(_, it)| it.error.is_none() && !it.is_hung) {
            process.work += worker.speed * STEP.as_secs_f64();
            if worker.has_full_disk {
                process.error = Some("no space left".into());
            } else if self.faulty_task == Some(process.task) && process.work >= 10.0 {
                process.error = Some("the true error".into());
            } else if process.work >= TASK_TIME.as_secs_f64() && !process.is_uploaded && is_delivered() {
                process.is_uploaded =
                    self.queue.handle_result(now - self.queue_start_time, attempt, process.get_status()).is_some()
                        && is_delivered();
            }
        }
        if !is_delivered() {
            return;
        }
        let assignments =
            self.queue.handle_poll(now - self.queue_start_time, worker.table.create_poll(Process::get_status));
        if is_delivered() {
            for assignment in worker.table.apply_assignments(assignments).new_assignments {
                let process =
                    Process { task: assignment.task, work: 0.0, is_hung: false, is_uploaded: false, error: None };
                worker.table.insert_process(assignment, process);
            }
            assert!(worker.table.iter_processes().count() <= worker.capacity);
        }
    }

    /// Runs until every task has a result or has failed, and returns the time.
    fn run_to_end(&mut self, mut inject_failures: impl FnMut(&mut Simulation)) -> Duration {
        while !self.open_tasks.is_empty() {
            assert!(
                self.now < TIME_LIMIT,
                "the tasks {:?} have not ended after {:?}",
                self.open_tasks,
                self.outcomes.last_chunk::<8>()
            );
            inject_failures(self);
            (0..self.workers.len()).for_each(|index| self.advance_worker(index));
            self.queue.handle_time(self.now - self.queue_start_time);
            for event in self.queue.take_events() {
                match event {
                    Event::AttemptEnded(attempt, outcome) => {
                        assert!(outcome != Outcome::Completed || self.open_tasks.remove(&attempt.task), "{attempt:?}");
                        assert!(outcome != Outcome::Duplicate || !self.open_tasks.contains(&attempt.task));
                        self.outcomes.push((attempt.task, outcome));
                    }
                    Event::TaskFailed { task, error } => {
                        assert!(self.open_tasks.remove(&task));
                        self.failures.insert(*self.queue.get_task(task), error);
                    }
                    Event::WorkerTimedOut { .. } => {}
                }
            }
            self.now += STEP;
        }
        self.now
    }

    /// The first worker only pauses, for less than the stall timeout, so one that can complete tasks always remains.
    fn inject_random_failure(&mut self) {
        if self.now > Duration::from_secs(1000) || self.random.f64() > 0.02 {
            return;
        }
        let index = self.random.usize(..self.workers.len());
        let (end_time, worker) = (self.now + Duration::from_secs(self.random.u64(1..100)), &mut self.workers[index]);
        match self.random.u8(..if index == 0 { 2 } else { 7 }) {
            0 if index > 0 || self.now >= worker.paused_until + WORKER_TIMEOUT => worker.paused_until = end_time,
            0 | 1 => worker.cut_off_until = if index > 0 { end_time * 2 } else { worker.cut_off_until },
            2 => worker.speed = 0.05 + self.random.f64(),
            3 => worker.has_full_disk ^= true,
            4 => worker.table.iter_processes().for_each(|(_, process)| process.is_hung = true),
            5 => drop(self.workers.remove(index)),
            _ => {
                let capacity = self.random.usize(1..4);
                self.add_worker(capacity)
            }
        }
    }

    fn count_outcomes(&self, outcome: Outcome) -> usize {
        self.outcomes.iter().filter(|it| it.1 == outcome).count()
    }
}

#[test]
fn random_failures_cost_only_time_and_only_a_faulty_task_fails() {
    let mut outcomes = Vec::new();
    for seed in 0..300 {
        let mut simulation = Simulation::new(seed, 1 + seed as usize % 9, 30);
        simulation.message_loss = 0.1 * (seed % 4) as f64;
        simulation.faulty_task = (seed % 5 == 0).then_some(seed as usize % 29);
        let restart_time = STEP * simulation.random.u32(..400);
        simulation.run_to_end(|simulation| {
            simulation.inject_random_failure();
            if simulation.now == restart_time {
                simulation.restart_queue();
            }
        });
        assert_eq!(
            Vec::from_iter(simulation.failures.keys().copied()),
            simulation.faulty_task.as_slice(),
            "seed {seed}"
        );
        assert!(simulation.failures.values().all(|error| error.contains("true error")), "seed {seed}");
        outcomes.extend(simulation.outcomes.into_iter().map(|(_, outcome)| outcome));
    }
    for outcome in [Outcome::Duplicate, Outcome::Failed, Outcome::Lost, Outcome::Cancelled] {
        assert!(outcomes.contains(&outcome), "no attempt has the outcome {outcome:?}");
    }
}

#[test]
fn equal_workers_repeat_nothing() {
    let mut simulation = Simulation::new(0, 8, 20);
    assert!(simulation.run_to_end(|_| ()) <= 3 * (TASK_TIME + 2 * STEP));
    assert_eq!((simulation.count_outcomes(Outcome::Completed), simulation.outcomes.len()), (20, 20));
}

#[test]
fn idle_workers_duplicate_the_tasks_of_slow_ones() {
    let mut simulation = Simulation::new(0, 8, 14);
    simulation.workers[..2].iter_mut().for_each(|worker| worker.speed = 0.05);
    assert!(simulation.run_to_end(|_| ()) <= 3 * (TASK_TIME + 2 * STEP));
    assert_eq!(simulation.count_outcomes(Outcome::Cancelled), 2);
}

#[test]
fn task_that_would_end_last_is_duplicated_while_others_wait() {
    let mut simulation = Simulation::new(0, 4, 30);
    simulation.workers[0].speed = 0.02;
    let first_task = *simulation.open_tasks.first().unwrap();
    simulation.run_to_end(|_| ());
    let completions = Vec::from_iter(simulation.outcomes.iter().filter(|it| it.1 == Outcome::Completed));
    assert!(completions[..6].contains(&&(first_task, Outcome::Completed)), "{completions:?}");
}

#[test]
fn slow_worker_gets_no_task_that_it_would_complete_last() {
    let mut simulation = Simulation::new(0, 4, 20);
    simulation.workers[0].speed = 0.25;
    simulation.run_to_end(|_| ());
    assert_eq!(simulation.outcomes.len(), 20, "{:?}", simulation.outcomes);
}

#[test]
fn task_that_is_slow_everywhere_takes_only_three_workers() {
    let mut simulation = Simulation::new(0, 16, 2);
    simulation.run_to_end(|simulation| {
        let processes = simulation.workers.iter_mut().flat_map(|worker| worker.table.iter_processes());
        processes
            .filter(|(_, process)| process.task == 1)
            .for_each(|(_, process)| process.work -= 0.9 * STEP.as_secs_f64());
        assert!(simulation.workers.iter_mut().flat_map(|worker| worker.table.iter_processes()).count() <= 3);
    });
}

#[test]
fn attempts_outlast_their_queue() {
    let mut simulation = Simulation::new(0, 8, 16);
    let end_time = simulation.run_to_end(|simulation| {
        if simulation.now == TASK_TIME / 2 {
            simulation.restart_queue();
        }
    });
    assert!(end_time <= 2 * (TASK_TIME + 2 * STEP), "{end_time:?}");
    assert_eq!(simulation.outcomes.len(), 16);
}

#[test]
fn task_of_a_lost_worker_precedes_the_waiting_tasks() {
    let mut simulation = Simulation::new(0, 2, 6);
    let first_task = *simulation.open_tasks.first().unwrap();
    simulation.run_to_end(|simulation| {
        if simulation.now == 4 * STEP {
            simulation.workers.remove(0);
        }
    });
    assert_eq!(simulation.outcomes.iter().filter(|it| it.1 == Outcome::Completed).nth(1).unwrap().0, first_task);
}

#[test]
fn workers_with_full_disks_fail_no_task_while_the_only_other_one_starts_late() {
    let mut simulation = Simulation::new(0, 8, 3);
    simulation.workers[1..].iter_mut().for_each(|worker| worker.has_full_disk = true);
    simulation.workers[0].paused_until = STALL_TIMEOUT - 2 * STEP;
    simulation.run_to_end(|_| ());
    assert_eq!(simulation.failures, BTreeMap::new());
}

#[test]
fn error_of_the_only_worker_ends_its_task() {
    let mut simulation = Simulation::new(0, 1, 1);
    (simulation.queue, simulation.open_tasks) = create_queue(Duration::ZERO, 0, 0..1);
    simulation.workers[0].has_full_disk = true;
    assert!(simulation.run_to_end(|_| ()) <= WORKER_TIMEOUT);
    assert_eq!(simulation.failures[&0], "no space left (on worker-0)");
}

#[test]
fn faulty_task_need_not_visit_each_of_many_healthy_workers() {
    let mut simulation = Simulation::new(0, 64, 640);
    simulation.faulty_task = Some(0);
    simulation.run_to_end(|_| ());
    assert!(simulation.failures[&0].starts_with("the true error"));
    assert!(simulation.count_outcomes(Outcome::Failed) <= 10, "{}", simulation.count_outcomes(Outcome::Failed));
}
