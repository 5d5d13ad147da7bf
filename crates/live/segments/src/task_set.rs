//! Keeps one task in the pool's queue for each required segment that has no result.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use slotsim_pool::{Pool, TaskId, TaskOptions, WorkerId};
use slotsim_types::Slot;

use crate::job::{SegmentJob, SegmentTask};
use crate::segment_list::{Segment, SegmentList};

pub struct TaskSet {
    node_timeout: Duration,
    /// Every task that was added, with its slots and the time at which it was.
    tasks: BTreeMap<TaskId, (Range<Slot>, Duration)>,
    /// The latest task for each range of slots, until its result is discarded.
    current_tasks: BTreeMap<(Slot, Slot), TaskId>,
    /// The worker of the latest result that starts at each slot. A repetition goes to another, in case its disk is damaged.
    result_workers: BTreeMap<Slot, WorkerId>,
}

impl TaskSet {
    pub fn new(node_timeout: Duration) -> TaskSet {
        TaskSet {
            node_timeout,
            tasks: BTreeMap::new(),
            current_tasks: BTreeMap::new(),
            result_workers: BTreeMap::new(),
        }
    }

    /// Returns the slots of `task`, and the time at which it was added.
    pub fn get_task(&self, task: TaskId) -> (Range<Slot>, Duration) {
        self.tasks[&task].clone()
    }

    pub fn is_current(&self, task: TaskId) -> bool {
        let (slots, _) = &self.tasks[&task];
        self.current_tasks.get(&(slots.start, slots.end)) == Some(&task)
    }

    /// Returns whether a further result of `slots` can arrive without a new attempt.
    pub fn may_get_result(&self, pool: &Pool<SegmentJob>, slots: &Range<Slot>) -> bool {
        self.current_tasks.get(&(slots.start, slots.end)).is_some_and(|&task| pool.may_get_result(task))
    }

    pub fn set_result_worker(&mut self, slots: &Range<Slot>, worker: WorkerId) {
        self.result_workers.insert(slots.start, worker);
    }

    /// Cancels the task of `slots`. [`TaskSet::add_missing_tasks`] then adds another, if they are still a segment.
    pub fn remove_task(&mut self, pool: &Pool<SegmentJob>, slots: &Range<Slot>) {
        if let Some(task) = self.current_tasks.remove(&(slots.start, slots.end)) {
            pool.lock_queue().remove_task(task);
        }
    }

    /// Covers the segments that start before `required_end_slot`.
    pub fn add_missing_tasks(&mut self, pool: &Pool<SegmentJob>, segments: &SegmentList, required_end_slot: Slot) {
        let segments = segments.get_segments().iter().take_while(|segment| segment.slots.start < required_end_slot);
        for Segment { slots, is_guided, .. } in segments.filter(|segment| segment.hashes.is_none()) {
            self.current_tasks.entry((slots.start, slots.end)).or_insert_with(|| {
                let node_timeout_ms = self.node_timeout.as_millis() as u64;
                let avoided_worker = self.result_workers.get(&slots.start).copied();
                let options =
                    TaskOptions { priority: slots.start.0, size: slots.end.0 - slots.start.0, avoided_worker };
                let task = pool
                    .lock_queue()
                    .add_task(SegmentTask { slots: slots.clone(), is_guided: *is_guided, node_timeout_ms }, options);
                self.tasks.insert(task, (slots.clone(), pool.read_time()));
                task
            });
        }
    }
}
