//! Serves a [`Queue`] to workers.

use std::collections::{BTreeMap, VecDeque};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Condvar, MappedMutexGuard, Mutex, MutexGuard};
use slotsim_channel::{ServiceKey, serve_requests};

use crate::messages::{Assignment, AttemptId, Closure, Poll, PollResponse, Request, ResultChunk, WorkerId};
use crate::queue::{Attempt, Event, Outcome, Queue, QueueOptions, TaskId};

/// The queue's time advances by at most this between two readings, so a suspension of the pool's process is no timeout.
const MAX_TIME_STEP: Duration = Duration::from_secs(1);
/// A worker polls many times within it.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(2);

/// What the tasks of a pool mean. The methods run on the threads of the workers' connections.
pub trait Job: Send + Sync + 'static {
    type Task: Clone + PartialEq + Send + BorshSerialize + BorshDeserialize;
    type Output: Send;

    /// Returns data that workers need. A name must always give the same bytes, because workers cache them.
    fn read_input(&self, name: &str) -> Result<Vec<u8>>;

    /// An error counts as a failure of the attempt, so the task goes to another worker.
    fn verify_result(&self, task: &Self::Task, bytes: Vec<u8>) -> Result<Self::Output>;
}

pub enum PoolEvent<O> {
    /// A task can have several results.
    Result {
        task: TaskId,
        worker: WorkerId,
        output: O,
    },
    Queue(Event),
    WorkerLeft {
        name: String,
        error: Option<String>,
    },
}

struct State<J: Job> {
    queue: Queue<J::Task>,
    time: Duration,
    time_read_at: Instant,
    /// The chunks so far of the results that are arriving.
    partial_results: BTreeMap<AttemptId, Vec<u8>>,
    events: VecDeque<PoolEvent<J::Output>>,
    closure: Option<Closure>,
}

impl<J: Job> State<J> {
    fn read_time(&mut self) -> Duration {
        let previous = std::mem::replace(&mut self.time_read_at, Instant::now());
        self.time += (self.time_read_at - previous).min(MAX_TIME_STEP);
        self.time
    }

    fn collect_queue_events(&mut self) {
        self.events.extend(self.queue.take_events().into_iter().map(PoolEvent::Queue));
    }
}

struct Shared<J: Job> {
    job: J,
    state: Mutex<State<J>>,
    event_added: Condvar,
}

/// Dropping it tells the workers to exit.
pub struct Pool<J: Job> {
    shared: Arc<Shared<J>>,
}

impl<J: Job> Pool<J> {
    pub fn new(options: QueueOptions, job: J) -> Pool<J> {
        let state = State {
            queue: Queue::new(options),
            time: Duration::ZERO,
            time_read_at: Instant::now(),
            partial_results: BTreeMap::new(),
            events: VecDeque::new(),
            closure: None,
        };
        Pool { shared: Arc::new(Shared { job, state: Mutex::new(state), event_added: Condvar::new() }) }
    }

    /// Serves the workers that have `key` until the process ends. Those of an earlier pool keep their attempts of the tasks
    /// that have been added by now.
    pub fn serve_workers(&self, listener: TcpListener, key: ServiceKey) {
        let shared = self.shared.clone();
        serve_requests(listener, key, None, move |request| shared.handle_request(request));
    }

    /// No worker is answered while the result exists.
    pub fn lock_queue(&self) -> MappedMutexGuard<'_, Queue<J::Task>> {
        MutexGuard::map(self.shared.state.lock(), |state| &mut state.queue)
    }

    /// Returns whether `task` has a running attempt, or a result that [`Pool::receive_events`] has not returned yet.
    pub fn may_get_result(&self, task: TaskId) -> bool {
        let state = self.shared.state.lock();
        let is_result = |event: &_| matches!(event, &PoolEvent::Result { task: id, .. } if id == task);
        state.queue.has_attempts(task) || state.events.iter().any(is_result)
    }

    /// Returns the time of the queue, which starts at 0.
    pub fn read_time(&self) -> Duration {
        self.shared.state.lock().read_time()
    }

    /// Applies the queue's timeouts, and waits up to `timeout` for an event. Call it at least once a second.
    pub fn receive_events(&self, timeout: Duration) -> VecDeque<PoolEvent<J::Output>> {
        let mut state = self.shared.state.lock();
        state.collect_queue_events();
        if state.events.is_empty() {
            self.shared.event_added.wait_for(&mut state, timeout);
        }
        let now = state.read_time();
        let State { queue, partial_results, .. } = &mut *state;
        queue.handle_time(now);
        partial_results.retain(|&attempt, _| queue.get_attempt(attempt).is_some());
        state.collect_queue_events();
        std::mem::take(&mut state.events)
    }

    /// After [`Closure::Ended`], waits until the workers have left, so that none waits for a pool whose process has ended.
    pub fn wait_for_workers(&self) {
        let has_workers =
            |state: &mut State<J>| state.closure == Some(Closure::Ended) && !state.queue.list_capacities().is_empty();
        self.shared.event_added.wait_while_for(&mut self.shared.state.lock(), has_workers, DEPARTURE_TIMEOUT);
    }

    /// Cancels every task, and answers each poll with the `closure` of the first call.
    pub fn close(&self, closure: Closure) {
        let mut state = self.shared.state.lock();
        state.closure.get_or_insert(closure);
        state.queue.remove_all_tasks();
    }
}

impl<J: Job> Drop for Pool<J> {
    fn drop(&mut self) {
        self.close(Closure::Ended);
    }
}

impl<J: Job> Shared<J> {
    fn handle_request(&self, request: Request) -> Result<Vec<u8>> {
        match request {
            Request::Poll(poll) => encode_response(self.handle_poll(poll)),
            Request::ReadInput(name) => encode_response(self.job.read_input(&name)),
            Request::WriteResult(chunk) => {
                // The attempt sends the chunk again, until its worker's first poll has made it known or the worker ends it.
                ensure!(self.state.lock().queue.get_attempt(chunk.attempt).is_some(), "the pool has no such attempt");
                encode_response(self.add_chunk(chunk))
            }
            Request::Leave { worker, name, error } => {
                let mut state = self.state.lock();
                state.queue.remove_worker(worker);
                state.events.push_back(PoolEvent::WorkerLeft { name, error });
                self.event_added.notify_one();
                encode_response(Ok(()))
            }
        }
    }

    fn handle_poll(&self, Poll { worker, name, capacity, attempts }: Poll<Vec<u8>>) -> Result<PollResponse> {
        let decode_task =
            |(it, status): (Assignment<Vec<u8>>, _)| Ok((it.convert_task(|bytes| borsh::from_slice(&bytes))?, status));
        let attempts = attempts.into_iter().map(decode_task).collect::<Result<_>>()?;
        let mut state = self.state.lock();
        if let Some(closure) = state.closure {
            return Ok(Err(closure));
        }
        let now = state.read_time();
        let assignments = state.queue.handle_poll(now, Poll { worker, name, capacity, attempts }).into_iter();
        Ok(Ok(assignments.map(|it| it.convert_task(|task| borsh::to_vec(&task))).collect::<Result<_, _>>()?))
    }

    fn add_chunk(&self, ResultChunk { attempt, offset, bytes, final_status }: ResultChunk) -> Result<()> {
        let mut state = self.state.lock();
        let Some(&Attempt { task: task_id, worker, .. }) = state.queue.get_attempt(attempt) else { return Ok(()) };
        let result = state.partial_results.entry(attempt).or_default();
        ensure!(offset <= result.len(), "a chunk starts at byte {offset}, but only {} have arrived", result.len());
        // A request can arrive again after its successor.
        let known_count = (result.len() - offset).min(bytes.len());
        result.extend(&bytes[known_count..]);
        let Some(mut status) = final_status else { return Ok(()) };
        let (result, task) = (result.clone(), state.queue.get_task(task_id).clone());
        let output = MutexGuard::unlocked(&mut state, || self.job.verify_result(&task, result));
        status.error = output.as_ref().err().map(|error| format!("its result is refused: {error:#}"));
        let now = state.read_time();
        let outcome = state.queue.handle_result(now, attempt, status);
        state.collect_queue_events();
        if let (Some(Outcome::Completed | Outcome::Duplicate), Ok(output)) = (outcome, output) {
            state.events.push_back(PoolEvent::Result { task: task_id, worker, output });
        }
        self.event_added.notify_one();
        Ok(())
    }
}

/// The job's errors are part of the response, so a worker can tell them from those of the transport.
fn encode_response(response: Result<impl BorshSerialize>) -> Result<Vec<u8>> {
    Ok(borsh::to_vec(&response.map_err(|error| format!("{error:#}")))?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::{CHUNK_BYTES, Connection, Credentials};
    use crate::{AttemptStatus, TaskOptions};

    struct EchoJob;

    impl Job for EchoJob {
        type Task = u8;
        type Output = Vec<u8>;

        fn read_input(&self, name: &str) -> Result<Vec<u8>> {
            anyhow::bail!("{name} is missing")
        }

        fn verify_result(&self, _: &u8, bytes: Vec<u8>) -> Result<Vec<u8>> {
            Ok(bytes)
        }
    }

    #[test]
    fn result_of_any_length_arrives_whole_and_an_error_of_the_job_is_not_retried() {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let mut connection =
            Connection::for_transfers(&Credentials { addresses: vec![listener.local_addr().unwrap()], key });
        let timeout = Duration::from_secs(600);
        let options = QueueOptions {
            worker_timeout: timeout,
            stall_timeout: timeout,
            join_timeout: timeout,
            setup_size: 0,
            first_attempt: AttemptId(0),
        };
        let pool = Pool::new(options, EchoJob);
        pool.serve_workers(listener, key);
        for length in [0, CHUNK_BYTES, 2 * CHUNK_BYTES + 1] {
            pool.lock_queue().add_task(0, TaskOptions { priority: 0, size: 1, avoided_worker: None });
            let poll = Poll { worker: WorkerId(0), name: String::new(), capacity: 1, attempts: Vec::new() };
            let attempt = pool.shared.handle_poll(poll).unwrap().unwrap()[0].attempt;
            let bytes = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            connection.write_result(attempt, &bytes, AttemptStatus::default).unwrap();
            let event = pool.receive_events(Duration::ZERO).pop_back();
            assert!(matches!(event, Some(PoolEvent::Result { output, .. }) if output == bytes), "{length} bytes");
        }
        assert!(format!("{:#}", connection.read_input("plan").unwrap_err()).contains("plan is missing"));
    }
}
