//! Checks a run from the reports of its segments (`journal/decisions/split-checker.md`).

use super::Recorder;
use crate::{
    directory::RunDirectory,
    error::{Result, WithPath},
    options::RecorderOptions,
    reports::{Report, SegmentReport},
};
use slotsim_checker::{AuditStart, Checker, DiskObserver, Question, QuestionKind};
use slotsim_metrics::{Findings, Progress, SlotRow, Summary};
use slotsim_recording::EngineReport;
use slotsim_types::Slot;
use std::ops::ControlFlow;

#[derive(Clone, Debug, PartialEq)]
pub enum MergeStatus {
    /// The run needs the report that starts at [`Merge::get_next_slot`].
    Open,
    /// The merge has reached the slot at which a sequential run ends, and has ignored the rest of the report.
    Finished,
    /// A repetition of the segment may answer the question. This merge has recorded it as unanswered, so the repetition needs a new one.
    Unanswered(Question),
    /// The report lacks a slot or a block, so the run ends before it as incomplete.
    Stopped(Question),
}

/// The coordinator's half of a [`Recorder`]. It reads no event log and no store.
pub struct Merge {
    recorder: Recorder,
    status: MergeStatus,
}

impl Merge {
    /// See [`Recorder::create`].
    pub fn create(directory: &RunDirectory, options: RecorderOptions) -> Result<Merge> {
        Ok(Merge { recorder: Recorder::create(directory, options)?, status: MergeStatus::Open })
    }

    /// See [`Recorder::new_in_memory`].
    pub fn new_in_memory(options: RecorderOptions) -> Merge {
        Merge { recorder: Recorder::new_in_memory(options), status: MergeStatus::Open }
    }

    /// Checks the next segment, unless the status is no longer `Open`.
    ///
    /// If `is_final_attempt`, a question without an answer leaves its promise incomplete, and a missing shard is a violation.
    pub fn apply_report(&mut self, report: SegmentReport, is_final_attempt: bool) -> Result<MergeStatus> {
        if self.status == MergeStatus::Open {
            let slots = report.get_slots();
            let name = format!("the report of slots {} to {}", slots.start, slots.end - 1);
            let report = report.decode().ok_or("its bytes are damaged").with_path(name.as_ref())?;
            let chains = report.windows.iter().flat_map(|window| &window.reads.chains);
            let Checker { run, agreement, .. } = &mut self.recorder.analysis.checker;
            agreement.verify_certificates_ahead(run, chains.map(|read| read.certificate.clone()).collect());
            let flow = self.recorder.check_report(report, Recorder::may_end)?;
            self.recorder.sync_recording()?;
            let question = self.recorder.first_question.take().or_else(|| self.recorder.find_final_question());
            self.status = match (question, flow) {
                (Some(question), _) if !is_final_attempt => MergeStatus::Unanswered(question),
                (_, ControlFlow::Break(gap)) => MergeStatus::Stopped(gap),
                _ if self.recorder.may_end() => MergeStatus::Finished,
                _ => MergeStatus::Open,
            };
        }
        Ok(self.status.clone())
    }

    pub fn get_next_slot(&self) -> Slot {
        self.recorder.pending.get_first_open_slot()
    }

    pub fn get_progress(&self) -> Progress {
        self.recorder.get_progress()
    }

    pub fn get_findings(&self) -> Findings {
        self.recorder.get_findings()
    }

    /// Writes the results, which are complete only if the status is `Finished`.
    pub fn finish(self, report: EngineReport) -> Result<Summary> {
        Ok(self.finish_with_rows(report)?.0)
    }

    /// Like [`Merge::finish`], and also returns the rows that were not written to a file.
    pub fn finish_with_rows(mut self, report: EngineReport) -> Result<(Summary, Vec<SlotRow>)> {
        let is_complete = report.is_complete && self.status == MergeStatus::Finished;
        if is_complete {
            self.recorder.edit_ledger(Recorder::audit_final_ledger)?;
        }
        self.recorder.write_results(EngineReport { is_complete, ..report })
    }
}

impl Recorder {
    /// Returns whether the scenario's slots are checked, and no verdict needs a further one.
    fn may_end(&self) -> bool {
        self.pending.get_first_open_slot() > self.options.scenario.get_final_slot()
            && !self.get_progress().has_open_verdict()
    }

    /// Returns what the final audit would lack if the run ends now.
    fn find_final_question(&mut self) -> Option<Question> {
        let has_state_audit = self.options.config.custody_retention_slots.is_some() && self.may_end();
        let ledger = self.ledger.as_mut().filter(|_| has_state_audit)?;
        ledger.audit_state(&self.analysis.checker);
        std::mem::take(&mut ledger.questions).into_iter().next()
    }

    /// Checks the slots of `report` until `is_finished` holds after one of them. Returns the gap at which it has stopped, if any.
    fn check_report(&mut self, report: Report, is_finished: fn(&Recorder) -> bool) -> Result<ControlFlow<Question>> {
        self.open_files()?;
        for window in report.windows {
            if let gap @ ControlFlow::Break(_) = self.check_window(window, is_finished)? {
                return Ok(gap);
            }
            if is_finished(self) {
                break;
            }
        }
        let next_slot = self.pending.get_first_open_slot();
        if next_slot < report.slots.end && !is_finished(self) {
            return self.edit_ledger(|_, ledger| {
                ledger.add_question(next_slot, QuestionKind::MissingSlot);
                Ok(ControlFlow::Break(Question { slot: next_slot, kind: QuestionKind::MissingSlot }))
            });
        }
        report.later_batches.into_iter().for_each(|batch| self.pending.add_batch(batch));
        if let Some(files) = &mut self.files {
            files.nodes.measurements.add_sums(&report.measurements);
            files.write_rows(self.analysis.rows.drain(..))?;
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Checks all slots of `report`, after which [`Recorder::advance`] continues its audit at `start`. Returns false at a gap.
    pub fn apply_report(&mut self, report: Report, start: Option<AuditStart>) -> Result<bool> {
        let RecorderOptions { config, backend, faults, .. } = self.options.clone();
        self.observer = DiskObserver::new(config, backend, faults, report.slots.end, start);
        Ok(self.check_report(report, |_| false)?.is_continue())
    }
}
