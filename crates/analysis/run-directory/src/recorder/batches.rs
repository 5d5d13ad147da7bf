//! Completes the batch of each slot, and records the entries that describe it.

use super::{Recorder, audits::Disks};
use crate::{error::Result, measurement_files::write_measurements};
use slotsim_checker::{Audit, DiskTime, find_early_repairs};
use slotsim_recording::{
    BatchFailures, BinScale, ClosedBatch, Entry, ShardWrites, SlotBatch, SlotConditions, list_attack_targets,
    list_block_economics, list_slot_economics,
};
use slotsim_types::{FrozenView, NodeId};

impl Recorder {
    pub(super) fn check_next_batch(&mut self, audit: &mut dyn Audit) -> Result<()> {
        let mut batch = self.pending.take_first_batch().close(&self.options.config);
        if self.uses_ledger() && !batch.has_unplanned_change() {
            return self.check_observed_batch(batch, audit);
        }
        if let Some(ledger) = self.ledger.as_ref().filter(|_| self.uses_ledger()) {
            for (&payload, holders) in ledger.get_new_holders() {
                batch.details.shards.writers.entry(payload).or_default().union_with(holders);
            }
        }
        let disk_time = audit.get_disk_time();
        self.check_batch(batch, &mut Disks::Direct(audit), disk_time)
    }

    /// A ledger must have applied `closed_batch`. `disk_time` is `Ahead` in a sequential live run, which must be able to continue after each batch.
    pub(super) fn check_batch(
        &mut self,
        mut closed_batch: ClosedBatch,
        disks: &mut Disks,
        disk_time: DiskTime,
    ) -> Result<()> {
        // Only the last batch of an earlier process can have left any.
        self.audit_retrievals(disks.get_audit())?;
        if self.is_wall_clock && !self.analysis.is_wall_clock() {
            self.add_entry(Entry::WallClock)?;
        }
        let has_clock_offsets = self.options.faults.load().has_clock_fault();
        let mut samples = std::mem::take(&mut closed_batch.raw_arrivals);
        closed_batch.correct_late_arrivals(&mut samples, &self.analysis);
        if let Some(files) = &mut self.files {
            files.nodes.add_measurements(&closed_batch, &samples);
            let events = &mut closed_batch.details.traced;
            files.trace.iter_mut().try_for_each(|trace| trace.write_events(std::mem::take(events)))?;
        }
        if has_clock_offsets {
            closed_batch.count_early_views(&self.options.config, &samples, &self.analysis);
        }
        closed_batch.group_arrivals(&mut samples, &self.analysis);
        closed_batch.add_old_saves(|node| self.analysis.checker.run.timeline.nodes[node.as_usize()].first_timed_slot);
        let ClosedBatch { mut batch, arrivals, mut true_times, mut details, .. } = closed_batch;
        let (reports, repairs) = (details.take_failure_reports(), std::mem::take(&mut details.repairs));
        let is_live = disk_time != DiskTime::Watermark;
        if let Disks::Ledger(_) = disks {
            if is_live {
                self.add_entry(Entry::ShardLog(std::mem::take(&mut details.shards)))?;
            }
        } else if let DiskTime::Ahead(time) = disk_time {
            let writers = std::mem::take(&mut details.shards.writers);
            self.custody_auditor.complete_validators = std::mem::take(&mut details.complete_validators);
            let clock_slot = time.map(|time| self.options.config.get_slot_at(time));
            self.add_entry(Entry::ShardWrites(ShardWrites { writers, clock_slot }))?;
        }
        if !is_live {
            // Such an engine continues only from checkpoints, which have the repairs.
            self.custody_auditor.add_repairs(&self.analysis.checker, repairs);
        } else if !repairs.is_empty() {
            self.add_entry(Entry::Repairs(repairs))?;
        }
        if let Some(custody) = find_early_repairs(&self.analysis.checker, &details) {
            self.add_entry(Entry::Custody(custody))?;
        }
        if let Some(filter) = &self.options.trace {
            self.pending_arrivals.add_samples(filter, &samples);
        }
        if let Some(files) = self.files.as_ref().filter(|files| is_live && !files.nodes.is_after_final_slot(batch.slot))
        {
            write_measurements(&files.directory, batch.slot, (&files.nodes.measurements, &self.pending_arrivals))?;
        }
        self.analysis.row_receivers = self.options.trace.as_ref().map(|_| Vec::new());
        self.record_faults(&mut batch, &details.timely_views)?;
        for economics in list_slot_economics(&self.options.config, &self.workload, &batch) {
            self.add_entry(Entry::Economics(economics))?;
        }
        for economics in list_block_economics(&self.options.config, &self.workload, &batch, &details.bid_bases) {
            self.add_entry(Entry::BlockEconomics(economics))?;
        }
        self.schedule.clocks.add_true_times(&self.options.config, &samples, &mut true_times);
        self.add_entry(Entry::TrueTimes(true_times))?;
        self.record_clock_offsets(&batch, has_clock_offsets)?;
        self.add_entry(Entry::Arrivals(arrivals))?;
        if !reports.is_empty() || self.analysis.needs_crashed_nodes() {
            self.add_entry(Entry::Failures(BatchFailures { reports, crashed: self.schedule.list_crashed_nodes() }))?;
        }
        if !details.slow_retrievals.is_empty() {
            self.add_entry(Entry::SlowRetrievals(details.slow_retrievals))?;
        }
        self.record_failed_retrievals(details.failed_retrievals, &details.holders_at_failure, disks.get_audit())?;
        // A live run continues after its last batch, so the trace must be durable and verifiable up to each one.
        let trace_prefixes = if is_live { self.sync_trace()? } else { None };
        self.add_audit_entry(Entry::Batch(Box::new(batch)), disks.get_audit())?;
        trace_prefixes.into_iter().try_for_each(|entry| self.add_entry(entry))?;
        self.audit_disks(disks)?;
        self.audit_retrievals(disks.get_audit())?;
        self.write_arrivals()
    }

    /// Writes the traced arrivals of the rows that the latest batch or the end of the run has completed.
    pub(super) fn write_arrivals(&mut self) -> Result<()> {
        let (Some(filter), Some(rows)) = (&self.options.trace, &mut self.analysis.row_receivers) else { return Ok(()) };
        let scale = BinScale::new(self.options.config.timing.slot_duration);
        for arrivals in rows.drain(..).filter_map(|row| self.pending_arrivals.take_arrivals(filter, scale, &row)) {
            if let Some(trace) = self.files.as_mut().and_then(|files| files.trace.as_mut()) {
                trace.arrivals.write_arrivals(&arrivals)?;
            }
        }
        Ok(())
    }

    /// Reads the fault schedule up to the end of `batch`.
    fn record_faults(&mut self, batch: &mut SlotBatch, timely_views: &[(NodeId, FrozenView)]) -> Result<()> {
        batch.faults = self.schedule.describe_faults(batch, self.analysis.find_proposed_builder(batch.slot));
        let proposals = self.analysis.iter_proposals(batch.slot).chain(batch.iter_proposals());
        let block_faults = self.schedule.list_block_faults(batch, proposals);
        if !block_faults.is_empty() {
            self.add_entry(Entry::BlockFaults(block_faults))?;
        }
        let attack_targets = list_attack_targets(&self.options.config, &self.options.faults.load(), batch);
        if !attack_targets.is_empty() {
            self.add_entry(Entry::AttackTargets(attack_targets))?;
        }
        let conditions = self.schedule.describe_conditions(batch, timely_views);
        self.analysis.checker.run.remove_early_byzantine_saves(batch, &conditions);
        if conditions != SlotConditions::default() {
            self.add_entry(Entry::Conditions(Box::new(conditions)))?;
        }
        let offset_changes = std::mem::take(&mut self.schedule.offset_changes);
        if !offset_changes.is_empty() {
            self.add_entry(Entry::OffsetChanges(offset_changes))?;
        }
        let fsync_end_slots = self.schedule.list_fsync_end_slots(batch.slot);
        if !fsync_end_slots.is_empty() {
            self.add_entry(Entry::FsyncEndSlots(fsync_end_slots))?;
        }
        Ok(())
    }

    fn record_clock_offsets(&mut self, batch: &SlotBatch, has_clock_offsets: bool) -> Result<()> {
        let candidate_offsets = self.schedule.clocks.list_candidate_offsets(&self.options.config, batch);
        if !candidate_offsets.is_empty() {
            self.add_entry(Entry::CandidateOffsets(candidate_offsets))?;
        }
        if has_clock_offsets {
            self.add_entry(Entry::FastClocks(self.schedule.clocks.list_fast_clocks(&self.options.config, batch.slot)))?;
            let offsets = self.schedule.clocks.list_max_offsets(&self.options.config, batch.slot);
            if !offsets.is_empty() {
                let sparse = Entry::SparseMaxClockOffsets(slotsim_recording::flatten_offsets(&offsets));
                let dense = Entry::MaxClockOffsets(offsets);
                self.add_entry(std::cmp::min_by_key(sparse, dense, |entry| borsh::object_length(entry).ok()))?;
            }
        }
        Ok(())
    }
}
