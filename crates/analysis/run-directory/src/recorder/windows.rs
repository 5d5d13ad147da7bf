//! Checks batches on the ledger, with the reads of the disks that follow them.

use super::{Recorder, audits::Disks};
use crate::{
    directory::RECORDING_FILE,
    error::{Result, WithPath},
    reports::{ReportedBatch, Window},
};
use slotsim_checker::{Audit, DiskLedger, DiskReads, DiskTime, Question, QuestionKind};
use slotsim_recording::{ArrivalHistory, ClosedBatch};
use slotsim_types::Slot;
use std::ops::ControlFlow;

impl Recorder {
    /// Reads `audit` after the next batch, and checks both as a window of one slot.
    pub(super) fn check_observed_batch(&mut self, batch: ClosedBatch, audit: &mut dyn Audit) -> Result<()> {
        self.resume_observer(audit)?;
        self.observer.add_batch(&batch.batch);
        self.observer.add_writers(&batch.details.shards.writers);
        self.ledger
            .iter_mut()
            .for_each(|it| it.apply_batch(&self.analysis.checker, &batch.batch, &batch.details.shards));
        let (may_have_loss, disk_time) =
            (batch.batch.has_disk_loss() || !batch.restarted_nodes.is_empty(), audit.get_disk_time());
        self.observe_window(batch.batch.slot, may_have_loss, audit, |recorder, ledger| {
            recorder.check_batch(batch, &mut Disks::Ledger(ledger), disk_time)
        })
    }

    /// After a `resume`, recovers the state of the observer, and completes the audits of the last recorded batch.
    pub(super) fn resume_observer(&mut self, audit: &mut dyn Audit) -> Result<()> {
        let Some(ledger) = self.ledger.as_ref().filter(|_| self.may_lack_audits) else { return Ok(()) };
        let (checker, tip) = (&self.analysis.checker, ledger.get_tip().clone());
        audit.set_audited_time(Some(self.options.config.get_slot_start(checker.run.timeline.next_batch_slot)));
        self.auditor.repeat_execution(checker, audit, (tip.slot - 1).min(checker.run.chain.get_last_slot()));
        audit.set_audited_time(None);
        let state = self.auditor.state.clone().filter(|_| self.auditor.audited_slot == tip.slot - 1);
        self.observer.restart_from(checker, tip, state);
        self.observer.add_writers(ledger.get_unconfirmed_writers());
        self.observe_window(checker.run.timeline.current_slot, true, audit, |recorder, ledger| {
            recorder.audit_disks(&mut Disks::Ledger(ledger))?;
            recorder.audit_retrievals(ledger)
        })
    }

    /// Reads what the nodes have reported up to the end of `slot`, and calls `check` with a ledger that has those reads.
    ///
    /// A live store may have lost a shard to real damage, so only one that is missing again after a replay counts.
    pub(super) fn observe_window(
        &mut self,
        slot: Slot,
        needs_snapshots: bool,
        audit: &mut dyn Audit,
        check: impl FnOnce(&mut Recorder, &mut DiskLedger) -> Result<()>,
    ) -> Result<()> {
        let needs_snapshots = needs_snapshots || self.custody_auditor.has_unrepaired_validators();
        // After a violation, further replays would only slow the run down.
        let can_replay = audit.get_disk_time() != DiskTime::Watermark && !self.analysis.checker.has_violation();
        let earlier_observer = can_replay.then(|| self.observer.clone());
        let mut reads = self.read_disks(slot, needs_snapshots, audit)?;
        if let Some((observer, ledger)) = earlier_observer.zip(self.ledger.as_ref())
            && ledger.has_missing_shard(&self.analysis.checker, &reads)
        {
            audit.repeat_writes();
            self.observer = observer;
            reads = self.read_disks(slot, needs_snapshots, audit)?;
        }
        self.edit_ledger(|recorder, ledger| {
            if ledger.begin_window(slot, reads) {
                check(recorder, ledger)?;
                ledger.end_window(&recorder.analysis.checker);
            }
            // The checkpoints of the audit are those of `auditor`.
            let (tip, state) = recorder.observer.get_tip();
            if ledger.get_audited_slot() == tip.slot - 1 {
                (recorder.auditor.audited_slot, recorder.auditor.state) = (tip.slot - 1, state);
            }
            Ok(())
        })
    }

    fn read_disks(&mut self, slot: Slot, needs_snapshots: bool, audit: &mut dyn Audit) -> Result<DiskReads> {
        // A coordinator that continues from the hosts' checkpoint finds the disks after later faults.
        audit.set_audited_time(Some(self.options.config.get_slot_start(slot + 1)));
        audit.take_unread_nodes();
        let mut reads = self.observer.read_disks(audit, false, needs_snapshots);
        audit.set_audited_time(None);
        audit.check_access().with_path(RECORDING_FILE.as_ref())?;
        reads.unread = audit.take_unread_nodes().unwrap_or_default();
        if let DiskTime::Ahead(time) = audit.get_disk_time() {
            let last_slot =
                time.map_or(self.options.scenario.get_final_slot(), |time| self.options.config.get_slot_at(time));
            let damage_slots = self.schedule.list_disk_damage_slots(last_slot);
            damage_slots.range(slot + 1..).for_each(|(_, nodes)| reads.unread.union_with(nodes));
        }
        Ok(reads)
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
                ledger.add_question(Slot(expected), QuestionKind::MissingSlot);
            } else if ledger.begin_window(first_slot, window.reads) {
                for batch in window.batches {
                    let batch = recorder.take_reported_batch(batch, ledger);
                    if batch.batch.has_disk_loss() && batch.batch.slot != first_slot {
                        ledger.add_question(batch.batch.slot, QuestionKind::UnreadBeforeLoss);
                    }
                    ledger.apply_batch(&recorder.analysis.checker, &batch.batch, &batch.details.shards);
                    recorder.check_batch(batch, &mut Disks::Ledger(ledger), DiskTime::Watermark)?;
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
