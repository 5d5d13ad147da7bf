//! Notices when a run has no workers, and replaces the local one.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow};
use nix::sys::signal::Signal;
use slotsim_live::{Notification, StartError};
use slotsim_pool::Pool;

use crate::job::SegmentJob;
use crate::launch::{Placement, WorkerProcesses};

/// The run stops once each process has ended this often without a result in between.
const MAX_EXIT_COUNT: u32 = 8;
/// One line covers the workers that join or leave within this time.
const REPORT_DELAY: Duration = Duration::from_secs(2);
const CONNECTION_NOTICE_DELAY: Duration = Duration::from_secs(30);

pub struct WorkerWatch {
    pub processes: WorkerProcesses,
    /// How long the run continues without a worker.
    timeout: Duration,
    /// The latest time of the pool at which it had a worker.
    contact_time: Option<Duration>,
    /// The latest time at which a process that starts workers was running. A launcher may wait long for an allocation.
    launch_time: Duration,
    /// The latest that a worker has reported.
    error: Option<String>,
    worker_count: usize,
    /// When to print `worker_count`, which has changed.
    report_time: Option<Duration>,
    /// Those of the pool, until a notice has named them.
    unannounced_addresses: Option<Vec<SocketAddr>>,
}

impl WorkerWatch {
    pub fn new(processes: WorkerProcesses, addresses: Vec<SocketAddr>, timeout: Duration) -> WorkerWatch {
        WorkerWatch {
            processes,
            timeout,
            contact_time: None,
            launch_time: Duration::ZERO,
            error: None,
            worker_count: 0,
            report_time: None,
            unannounced_addresses: Some(addresses),
        }
    }

    fn is_local(&self) -> bool {
        matches!(self.processes.placement, Placement::Local)
    }

    pub fn handle_departure(&mut self, name: &str, error: Option<String>, notify: &mut dyn FnMut(Notification)) {
        // A worker that the coordinator has started prints its error itself.
        notify(match &error {
            Some(error) if matches!(self.processes.placement, Placement::Manual) => {
                Notification::Warning(format!("worker {name} has left: {error}"))
            }
            _ => Notification::Notice(format!("worker {name} has left")),
        });
        self.error = error.or(self.error.take());
    }

    pub fn handle_timeout(&mut self, name: &str, notify: &mut dyn FnMut(Notification)) {
        notify(Notification::Warning(format!("worker {name} does not answer, so its tasks are repeated")));
        if self.is_local() {
            self.processes.send_signal(Signal::SIGKILL);
        }
    }

    /// Fails if no worker is left. The error is a [`StartError`] if none has ever been ready.
    pub fn check_workers(&mut self, pool: &Pool<SegmentJob>, notify: &mut dyn FnMut(Notification)) -> Result<()> {
        let exits = self.processes.collect_exits();
        let failures = Vec::from_iter(exits.iter().filter(|(_, status)| !status.success() || self.is_local()));
        for (name, status) in &failures {
            notify(Notification::Warning(format!("{name} has ended ({status})")));
        }
        if self.is_local() && !exits.is_empty() {
            pool.lock_queue().remove_all_workers();
        }
        let (now, capacities) = (pool.read_time(), pool.lock_queue().list_capacities());
        if !capacities.is_empty() {
            self.contact_time = Some(now);
        }
        if self.processes.is_running() {
            self.launch_time = now;
        }
        if std::mem::replace(&mut self.worker_count, capacities.len()) != capacities.len() && !self.is_local() {
            self.report_time.get_or_insert(now + REPORT_DELAY);
        }
        if self.report_time.take_if(|time| *time <= now).is_some() {
            let task_count: usize = capacities.iter().sum();
            notify(Notification::Notice(format!(
                "workers: {}, which run {task_count} tasks at once",
                capacities.len()
            )));
        }
        if self.contact_time.is_none()
            && now >= CONNECTION_NOTICE_DELAY
            && let Some(addresses) = self.unannounced_addresses.take()
        {
            notify(Notification::Notice(format!("no worker has connected to {addresses:?} yet")));
        }
        let describe_error = |text: String| self.error.iter().fold(text, |text, error| format!("{text}: {error}"));
        // The local worker has not refused the run if a signal has ended it.
        let has_refused = failures.iter().any(|(_, status)| status.code().is_some() || !self.is_local());
        let exit_count = self.processes.get_min_exit_count();
        match self.contact_time {
            None if has_refused && exit_count > 0 => {
                Err(StartError(describe_error("no worker has started".into())).into())
            }
            time if now - time.unwrap_or(self.launch_time) >= self.timeout => {
                Err(anyhow!(describe_error(format!("no worker has answered for {:?}", self.timeout))))
            }
            _ if self.is_local() && exit_count >= MAX_EXIT_COUNT => {
                Err(anyhow!(describe_error(format!("the worker has ended {exit_count} times in a row"))))
            }
            _ => self.processes.start_due_processes(),
        }
    }
}
