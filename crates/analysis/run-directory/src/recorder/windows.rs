//! Checks batches on the ledger, with the reads of the disks that follow them.

use super::{Recorder, audits::Disks};
use crate::{
    directory::RECORDING_FILE,
    error::{Result, WithPath},
    reports::{ReportedBatch, Window},
};
use slotsim_checker::{Audit, DiskLedger, Question, QuestionKind};
use slotsim_recording::{ArrivalHistory, ClosedBatch};
use std::ops::ControlFlow;

impl Recorder {
    /// Reads `audit` after the next batch, and checks both as a window of one slot.
    pub(super) fn check_observed_batch(&mut self, batch: ClosedBatch, audit: &mut dyn Audit) -> Result<()> {
        self.observer.add_batch(&batch.batch);
        self.observer.add_writers(&batch.details.shards.writers);
        let may_have_loss = batch.batch.has_disk_loss() || !batch.restarted_nodes.is_empty();
        let needs_snapshots = may_have_loss || self.custody_auditor.has_unrepaired_validators();
        let reads = self.observer.read_disks(audit, false, needs_snapshots);
        audit.check_access().with_path(RECORDING_FILE.as_ref())?;
        self.edit_ledger(|recorder, ledger| {
            if ledger.begin_window(batch.batch.slot, reads) {
                recorder.check_batch(batch, &mut Disks::Ledger(ledger))?;
                ledger.end_window(&recorder.analysis.checker);
            }
            Ok(())
        })
    }

    /// Checks the slots of `window` until `is_finished` holds after one of them.
    ///
    /// If `window` lacks a slot or a block, it checks none and returns that gap, for which the checker would blame the nodes.
    pub(crate) fn check_window(
        &mut self,
        window: Window,
        is_finished: impl Fn(&Recorder) -> bool,
    ) -> Result<ControlFlow<Question>> {
        self.edit_ledger(|recorder, ledger| {
            let first_slot = recorder.pending.get_first_open_slot();
            let mut slots = window.batches.iter().map(ReportedBatch::get_slot).zip(first_slot.0..);
            if let Some((_, expected)) = slots.find(|&(slot, expected)| slot.0 != expected) {
                ledger.add_question(slotsim_types::Slot(expected), QuestionKind::MissingSlot);
            } else if ledger.begin_window(first_slot, window.reads) {
                for batch in window.batches {
                    let batch = recorder.take_reported_batch(batch, ledger);
                    recorder.check_batch(batch, &mut Disks::Ledger(ledger))?;
                    if is_finished(recorder) {
                        break;
                    }
                }
                ledger.end_window(&recorder.analysis.checker);
                return Ok(ControlFlow::Continue(()));
            }
            Ok(ControlFlow::Break(ledger.questions.last().expect("the gap is a question").clone()))
        })
    }

    /// Returns the next batch, with the inputs that an earlier report had of its slot.
    fn take_reported_batch(&mut self, batch: ReportedBatch, ledger: &mut DiskLedger) -> ClosedBatch {
        match batch {
            ReportedBatch::Open(batch) => {
                self.pending.add_batch(*batch);
                self.pending.take_first_batch().close(&self.options.config)
            }
            ReportedBatch::Closed(batch) => {
                let has_earlier_arrivals = batch.arrivals.groups.iter().any(|(key, group)| {
                    self.analysis.get_receivers(key).is_some_and(|it| it.count_common(&group.validators) > 0)
                });
                if self.pending.has_batch(batch.batch.slot) || has_earlier_arrivals {
                    ledger.add_question(batch.batch.slot, QuestionKind::SplitSlot);
                }
                self.pending.take_first_batch();
                *batch
            }
        }
    }

    /// Lends the ledger to `edit`, and then records its new questions.
    pub(super) fn edit_ledger<T>(
        &mut self,
        edit: impl FnOnce(&mut Recorder, &mut DiskLedger) -> Result<T>,
    ) -> Result<T> {
        let mut ledger = self.ledger.take().expect("the ledger is lent once at a time");
        let result = edit(self, &mut ledger).and_then(|value| self.record_questions(&mut ledger).map(|()| value));
        self.ledger = Some(ledger);
        result
    }

    /// Records the new questions of `ledger` as unanswered.
    pub(super) fn record_questions(&mut self, ledger: &mut DiskLedger) -> Result<()> {
        for question in std::mem::take(&mut ledger.questions) {
            self.add_entry(question.to_entry())?;
            self.first_question.get_or_insert(question);
        }
        Ok(())
    }
}
