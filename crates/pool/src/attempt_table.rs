//! The worker's side of the protocol. It has no I/O.

use std::collections::BTreeMap;

use crate::messages::{Assignment, AttemptId, AttemptStatus, Poll, WorkerId};

/// What a worker must do to match the pool's answer.
pub struct Changes<T, P> {
    /// The pool no longer lists these.
    pub removed_processes: Vec<P>,
    pub new_assignments: Vec<Assignment<T>>,
}

/// The attempts of a worker, each with its process `P`. One that has ended stays until the pool no longer lists it, so it
/// does not start twice, and its error is sent until it has arrived.
pub struct AttemptTable<T, P> {
    worker: WorkerId,
    name: String,
    capacity: usize,
    processes: BTreeMap<AttemptId, (T, P)>,
}

impl<T: Clone, P> AttemptTable<T, P> {
    pub fn new(worker: WorkerId, name: String, capacity: usize) -> AttemptTable<T, P> {
        AttemptTable { worker, name, capacity, processes: BTreeMap::new() }
    }

    pub fn insert_process(&mut self, assignment: Assignment<T>, process: P) {
        self.processes.insert(assignment.attempt, (assignment.task, process));
    }

    pub fn iter_processes(&mut self) -> impl Iterator<Item = (AttemptId, &mut P)> {
        self.processes.iter_mut().map(|(&attempt, (_, process))| (attempt, process))
    }

    pub fn create_poll(&self, get_status: impl Fn(&P) -> AttemptStatus) -> Poll<T> {
        let attempts = self
            .processes
            .iter()
            .map(|(&attempt, (task, process))| (Assignment { attempt, task: task.clone() }, get_status(process)))
            .collect();
        Poll { worker: self.worker, name: self.name.clone(), capacity: self.capacity, attempts }
    }

    /// The caller starts each new assignment, and passes its process to [`AttemptTable::insert_process`].
    pub fn apply_assignments(&mut self, mut assignments: Vec<Assignment<T>>) -> Changes<T, P> {
        let removed = self.processes.extract_if(.., |attempt, _| assignments.iter().all(|it| it.attempt != *attempt));
        let removed_processes = removed.map(|(_, (_, process))| process).collect();
        assignments.retain(|assignment| !self.processes.contains_key(&assignment.attempt));
        Changes { removed_processes, new_assignments: assignments }
    }
}
