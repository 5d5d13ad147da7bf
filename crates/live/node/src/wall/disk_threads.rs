//! On the wall clock, flushes, reads and background jobs each have a thread, which starts with its first task.

use crate::clock::Clock;
use crate::sys::Notifier;
use crate::wall::disk::{Completion, DiskTask};
use slotsim_store::StoreError;
use slotsim_types::ProtocolTime;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::{io, thread};

/// Tasks that may wait for a thread. A further one blocks the event loop, because each must be answered.
const MAX_QUEUED_TASK_COUNT: usize = 4096;

/// The result of a task, and when it finished.
pub type TaskResult = (Result<Completion, StoreError>, ProtocolTime);

pub struct DiskThread {
    name: &'static str,
    configure_thread: fn(),
    results: Sender<TaskResult>,
    notifier: Arc<Notifier>,
    tasks: Option<SyncSender<DiskTask>>,
}

impl DiskThread {
    pub fn new(
        name: &'static str,
        configure_thread: fn(),
        results: Sender<TaskResult>,
        notifier: Arc<Notifier>,
    ) -> Self {
        DiskThread { name, configure_thread, results, notifier, tasks: None }
    }

    pub fn start_task(&mut self, task: DiskTask) -> io::Result<()> {
        let tasks = match &mut self.tasks {
            Some(tasks) => tasks,
            None => {
                let (sender, tasks) = mpsc::sync_channel::<DiskTask>(MAX_QUEUED_TASK_COUNT);
                let (configure_thread, results, notifier) =
                    (self.configure_thread, self.results.clone(), self.notifier.clone());
                thread::Builder::new().name(self.name.into()).spawn(move || {
                    configure_thread();
                    for task in tasks {
                        if results.send((task(), Clock::Wall.get_time())).is_err() {
                            return;
                        }
                        notifier.set_readable();
                    }
                })?;
                self.tasks.insert(sender)
            }
        };
        tasks.send(task).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}
