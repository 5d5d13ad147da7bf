//! The coordinator's loop: from planned boundaries to tasks, and from their results to the checker and the clients.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail};
use slotsim_files::Durability;
use slotsim_live::Notification;
use slotsim_pool::{Closure, Event, Pool, PoolEvent, TaskId, WorkerId};
use slotsim_results::{MergeStatus, RecorderOptions, RunDirectory};
use slotsim_types::Slot;

use crate::attempt_log::{AttemptLog, RowOutcome};
use crate::duplicates::{Comparison, add_duplicate, add_unanswered};
use crate::files::{SegmentFiles, get_boundary_name, get_result_name, get_unanswered_name};
use crate::job::{SegmentJob, VerifiedResult};
use crate::merging::Merging;
use crate::plan_feed::PlanFeed;
use crate::record_api::RecordApi;
use crate::run_state::RunState;
use crate::segment_list::{Segment, describe_slots};
use crate::task::TaskResult;
use crate::task_set::TaskSet;
use crate::worker_watch::WorkerWatch;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

pub struct Coordinator<'a> {
    pub directory: &'a RunDirectory,
    pub files: &'a SegmentFiles,
    pub recorder_options: &'a RecorderOptions,
    pub state: &'a mut RunState,
    pub pool: &'a Pool<SegmentJob>,
    pub workers: &'a mut WorkerWatch,
    pub plan: PlanFeed<'a>,
    pub tasks: TaskSet,
    pub merging: &'a mut Merging,
    pub log: &'a mut AttemptLog,
    /// `None` after it has failed, which costs no result.
    pub api: &'a mut Option<RecordApi>,
    /// The segments that start before it must run. It grows while the checker needs further slots.
    pub required_end_slot: Slot,
    pub notify: &'a mut dyn FnMut(Notification),
}

impl Coordinator<'_> {
    /// Returns true once the checker has finished, and false after `interrupt`. The pool is closed in any case.
    pub fn run_to_end(mut self, interrupt: &AtomicBool) -> Result<bool> {
        let result = self.run_loop(interrupt);
        self.pool.close(if matches!(result, Ok(false)) { Closure::Interrupted } else { Closure::Ended });
        // A result that has arrived meanwhile is kept for `resume`.
        let stored =
            self.pool.receive_events(Duration::ZERO).into_iter().try_for_each(|event| self.handle_event(event));
        result.and_then(|has_ended| stored.map(|()| has_ended))
    }

    fn run_loop(&mut self, interrupt: &AtomicBool) -> Result<bool> {
        let (mut progress_time, mut has_started) = (Duration::ZERO, false);
        while !interrupt.load(Ordering::Relaxed) {
            self.drop_mismatched_boundaries()?;
            self.extend_segments()?;
            self.tasks.add_missing_tasks(self.pool, &self.state.segments, self.required_end_slot);
            self.publish_records()?;
            let next_slot = self.merging.merge.get_next_slot();
            let segment = self.state.segments.find_settled_segment(next_slot, self.required_end_slot).cloned();
            let timeout = if segment.is_some() { Duration::ZERO } else { POLL_INTERVAL };
            let has_ended = segment.map_or(Ok(false), |segment| self.check_segment(&segment))?;
            if has_ended || self.pool.read_time() >= progress_time + PROGRESS_INTERVAL {
                progress_time = self.pool.read_time();
                // The time left follows from the rate since the first report, which must not include the start.
                has_started |= has_ended || self.pool.lock_queue().sum_completed_size() > 0;
                if has_started {
                    self.report_progress();
                }
                self.log.write_changes(self.files)?;
            }
            let checked_slot = self.merging.merge.get_next_slot();
            self.pool.receive_events(timeout).into_iter().try_for_each(|event| self.handle_event(event))?;
            // A duplicate may have restarted the checker.
            if has_ended && self.merging.merge.get_next_slot() == checked_slot {
                return Ok(true);
            }
            self.workers.check_workers(self.pool, self.notify)?;
        }
        Ok(false)
    }

    fn extend_segments(&mut self) -> Result<()> {
        let last_slots = self.state.segments.get_segments().last().map(|segment| segment.slots.clone());
        let slots = (self.merging.merge.get_next_slot(), self.required_end_slot);
        if self.plan.extend_segments(self.state, slots, self.notify)? {
            self.state.write_file(self.files)?;
            if let Some(slots) = last_slots.filter(|slots| self.state.segments.find_segment(slots).is_none()) {
                self.discard_result(&slots, RowOutcome::Rejected, "no segment can start at its end")?;
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, event: PoolEvent<VerifiedResult>) -> Result<()> {
        match event {
            PoolEvent::Result { task, worker, output } => self.handle_result(task, worker, output)?,
            PoolEvent::Queue(Event::AttemptEnded(attempt, outcome)) => {
                let (slots, queued_time) = self.tasks.get_task(attempt.task);
                self.log.add_attempt(&slots, queued_time, &attempt, outcome);
                if let Some(error) = &attempt.status.error {
                    let (slots, name) = (describe_slots(&slots), &attempt.worker_name);
                    (self.notify)(Notification::Warning(format!("{slots} have failed on worker {name}: {error}")));
                }
            }
            PoolEvent::Queue(Event::TaskFailed { task, error }) => {
                bail!("{} fail on every worker: {error}", describe_slots(&self.tasks.get_task(task).0))
            }
            PoolEvent::Queue(Event::WorkerTimedOut { name, .. }) => self.workers.handle_timeout(&name, self.notify),
            PoolEvent::WorkerLeft { name, error } => self.workers.handle_departure(&name, error, self.notify),
        }
        Ok(())
    }

    fn handle_result(&mut self, task: TaskId, worker: WorkerId, result: VerifiedResult) -> Result<()> {
        let (slots, _) = self.tasks.get_task(task);
        let Some(segment) = self.state.segments.find_segment(&slots).filter(|_| self.tasks.is_current(task)) else {
            return Ok(());
        };
        match (result, segment.hashes) {
            (VerifiedResult::Completed(hashes, mut bytes), None) => {
                if let Ok(unanswered) = self.files.read_value(&get_unanswered_name(&slots)) {
                    let mut result = borsh::from_slice(&bytes)?;
                    add_unanswered(&mut result, &unanswered, &self.recorder_options.config)?;
                    bytes = borsh::to_vec(&result)?;
                }
                self.files.write_bytes(&get_result_name(&slots), bytes, Durability::Synced)?;
                segment.hashes = Some(hashes);
                self.tasks.set_result_worker(&slots, worker);
                self.workers.processes.reset_delays();
                self.log.write_changes(self.files)
            }
            (VerifiedResult::Completed(hashes, bytes), Some(stored_hashes)) => {
                match hashes.find_difference(&stored_hashes) {
                    Some(part) => self.record_contradiction(&slots, part),
                    None => self.handle_duplicate(&slots, worker, &borsh::from_slice(&bytes)?),
                }
            }
            (VerifiedResult::GuideMismatch(description), stored_hashes) => {
                segment.is_guided = false;
                self.state.guide_mismatch_count += 1;
                self.state.write_file(self.files)?;
                (self.notify)(Notification::Warning(format!(
                    "{} need the conservative schedule: {description}",
                    describe_slots(&slots)
                )));
                if stored_hashes.is_some() {
                    Ok(())
                } else {
                    self.discard_result(&slots, RowOutcome::Rejected, &description)
                }
            }
        }
    }

    /// Stores the failures that only `duplicate` has. If the checker has seen the result without them, it starts again.
    fn handle_duplicate(&mut self, slots: &Range<Slot>, worker: WorkerId, duplicate: &TaskResult) -> Result<()> {
        let mut result = self.read_result(slots)?;
        match add_duplicate(&mut result, duplicate, &self.recorder_options.config)? {
            Comparison::Unchanged => {}
            Comparison::Contradictory => self.record_contradiction(slots, "audits")?,
            Comparison::Changed => {
                self.files.write_value(&get_result_name(slots), &result)?;
                self.tasks.set_result_worker(slots, worker);
                if self.merging.merge.get_next_slot() > slots.start {
                    *self.merging = Merging::create(self.directory, self.recorder_options)?;
                }
            }
        }
        Ok(())
    }

    /// Always fails.
    fn record_contradiction(&mut self, slots: &Range<Slot>, part: &str) -> Result<()> {
        let message = format!("two results of {} have different {part}, which is a bug", describe_slots(slots));
        self.state.contradictions.push(message.clone());
        self.state.write_file(self.files)?;
        bail!(message)
    }

    fn drop_mismatched_boundaries(&mut self) -> Result<()> {
        while let Some((index, boundary_count)) = self.state.segments.find_mismatch(self.required_end_slot) {
            let parts = self.state.segments.join_segments(index, boundary_count);
            let (end_digest, start_digest) =
                (self.read_result(&parts[0])?.end_digest, self.read_result(&parts[1])?.start_digest);
            let difference =
                start_digest.and_then(|digest| end_digest.describe_difference(&digest)).unwrap_or_default();
            let cause = format!("the plan differs from the nodes at slot {}: {difference}", parts[1].start);
            let slots = describe_slots(&(parts[0].start..parts[boundary_count].end));
            (self.notify)(Notification::Warning(format!(
                "{cause}. That is a bug which costs only time: {slots} run again"
            )));
            self.state.dropped_boundary_count += boundary_count as u64;
            self.state.write_file(self.files)?;
            parts[1..].iter().try_for_each(|slots| self.files.remove_file(&get_boundary_name(slots.start)))?;
            parts.iter().try_for_each(|slots| self.discard_result(slots, RowOutcome::Rejected, &cause))?;
        }
        Ok(())
    }

    /// Removes the result of `slots`. If the checker has seen it, the checker starts again.
    fn discard_result(&mut self, slots: &Range<Slot>, outcome: RowOutcome, cause: &str) -> Result<()> {
        self.files.remove_file(&get_result_name(slots))?;
        self.state.segments.find_segment(slots).into_iter().for_each(|segment| segment.hashes = None);
        self.tasks.remove_task(self.pool, slots);
        self.log.discard_result(slots, outcome, cause);
        if outcome == RowOutcome::Unanswered || self.merging.merge.get_next_slot() > slots.start {
            *self.merging = Merging::create(self.directory, self.recorder_options)?;
        }
        Ok(())
    }

    /// Gives the checker the report of `segment`, and returns whether the run has ended.
    fn check_segment(&mut self, segment: &Segment) -> Result<bool> {
        let (slots, result) = (&segment.slots, self.read_result(&segment.slots)?);
        let end_state = result.end_digest.get_hash();
        let has_ended = match self.merging.apply_result(result, segment.is_final_attempt)? {
            MergeStatus::Open => false,
            MergeStatus::Finished => true,
            MergeStatus::Unanswered(question) => {
                (self.notify)(Notification::Warning(format!("{} run again: {question}", describe_slots(slots))));
                self.files.write_value(&get_unanswered_name(slots), &self.read_result(slots)?)?;
                // The result goes first, so that no crash can make it the final attempt.
                self.discard_result(slots, RowOutcome::Unanswered, &question.to_string())?;
                self.state.segments.find_segment(slots).expect("the segment is settled").is_final_attempt = true;
                return self.state.write_file(self.files).map(|()| false);
            }
            MergeStatus::Stopped(question) => {
                bail!("two reports of {} cannot be checked: {question}", describe_slots(slots))
            }
        };
        self.log.accept_result(slots, end_state, self.pool.read_time());
        if slots.end < self.required_end_slot {
            // A duplicate that lacks a shard repeats the task, which needs its boundary.
            if !self.tasks.may_get_result(self.pool, slots) {
                self.files.remove_file(&get_boundary_name(slots.start))?;
            }
        } else if !has_ended {
            self.required_end_slot = slots.end + 1;
        }
        Ok(has_ended)
    }

    fn read_result(&self, slots: &Range<Slot>) -> Result<TaskResult> {
        self.files.read_value(&get_result_name(slots))
    }

    /// Publishes nothing below `published_saved_slot`, so clients see no rollback while `resume` repeats a task.
    fn publish_records(&mut self) -> Result<()> {
        let Some(api) = self.api.as_mut() else { return Ok(()) };
        let (files, published_slot) = (self.files, api.end_slot);
        let mut segments =
            self.state.segments.get_accepted_segments().iter().filter(|it| it.slots.end > published_slot);
        let result = segments.try_for_each(|Segment { slots, .. }| {
            api.add_segment(files.read_value::<TaskResult>(&get_result_name(slots))?.chain, slots.end)
        });
        match result {
            Ok(()) if api.saved_slot < self.state.published_saved_slot => {}
            Ok(()) => {
                if api.saved_slot > self.state.published_saved_slot {
                    self.state.published_saved_slot = api.saved_slot;
                    self.state.write_file(files)?;
                }
                api.publish_records();
            }
            Err(error) => {
                (self.notify)(Notification::Warning(format!("the API stops: {error:#}")));
                *self.api = None;
            }
        }
        Ok(())
    }

    /// The slot of the notification counts the slots that have run, in any segment.
    fn report_progress(&mut self) {
        let completed_count = self.state.segments.count_completed_slots();
        let (merge, final_slot) = (&self.merging.merge, self.recorder_options.scenario.get_final_slot());
        let slot = Slot(completed_count + self.pool.lock_queue().sum_completed_size()).min(final_slot);
        let (results, findings) = (merge.get_progress(), Box::new(merge.get_findings()));
        (self.notify)(Notification::Progress { slot, final_slot, results, findings });
    }
}
