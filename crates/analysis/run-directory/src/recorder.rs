//! Drives the checker during a run: seals batches, audits disks and writes the results.

mod state;

use crate::{
    directory::{CHECKPOINT_FILE, FORMAT_VERSION, RECORDING_FILE, RunDirectory, SCENARIO_FILE},
    error::{Error, Result, WithPath},
    files::{ExistingRows, RunFiles},
    node_table::NodeTable,
    options::RecorderOptions,
    recheck::seal::create_seal,
    recording_file::{Header, RecordingReader, RecordingWriter},
};
use slotsim_checker::{
    Audit, Auditor, CustodyAuditor, DiskTime, find_early_repairs, list_decidable_losses, read_certified_blocks,
};
use slotsim_metrics::{Analysis, Findings, Progress, SlotRow, Summary};
use slotsim_recording::{
    BatchFailures, EngineReport, Entry, EventCollector, RetrievalAudit, ScheduleReader, ShardWrites, SlotConditions,
    list_attack_targets, list_slot_economics,
};
use slotsim_scenario::ScenarioWorkload;
use slotsim_types::{Bitmap, Nanos, NodeId, Slot};
use std::{
    ops::Range,
    time::{Duration, Instant},
};

/// The disks that are tried in one batch when the first cannot supply the committed blocks.
const MAX_CHAIN_SOURCE_COUNT: usize = 8;
const HOLDINGS_BATCH_LENGTH: usize = 1024;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);

/// Checks a run as it goes, and writes its results.
///
/// An engine records inputs in [`EventCollector`]s, calls [`Recorder::advance`] about once a slot, and ends with
/// [`Recorder::finish`].
pub struct Recorder {
    options: RecorderOptions,
    /// The inputs of the batches that are not sealed.
    pending: EventCollector,
    analysis: Analysis,
    auditor: Auditor,
    custody_auditor: CustodyAuditor,
    schedule: ScheduleReader,
    workload: ScenarioWorkload,
    files: Option<RunFiles>,
    /// Until a resumed run first writes.
    unopened_files: Option<UnopenedFiles>,
    checkpoint_time: Instant,
    checkpoint_slot: Slot,
    is_wall_clock: bool,
}

struct UnopenedFiles {
    directory: RunDirectory,
    /// The length of the recording without the end of the earlier attempt.
    recording_length: u64,
    nodes: NodeTable,
}

impl Recorder {
    /// Returns a recorder that writes no files. [`Recorder::finish_with_rows`] returns its rows.
    pub fn new_in_memory(options: RecorderOptions) -> Recorder {
        Recorder {
            pending: EventCollector::new(options.config.clone(), None, Slot::GENESIS),
            analysis: Analysis::new(options.config.clone(), options.backend.clone(), options.slot_count),
            auditor: Auditor::new(options.backend.clone()),
            custody_auditor: CustodyAuditor::default(),
            schedule: ScheduleReader::new(&options.scenario, &options.config, &options.faults),
            workload: options.scenario.create_workload(&options.faults),
            files: None,
            unopened_files: None,
            checkpoint_time: Instant::now(),
            checkpoint_slot: Slot::GENESIS,
            is_wall_clock: false,
            options,
        }
    }

    /// Starts recording at time 0, replacing whatever an earlier attempt recorded in `directory`.
    pub fn create(directory: &RunDirectory, options: RecorderOptions) -> Result<Recorder> {
        RunFiles::remove_progress(directory)?;
        for file in &options.scenario.get_settings().data_files {
            directory.replace_file(file.name, &file.bytes)?;
        }
        let header = Header { config: (*options.config).clone(), slot_count: options.slot_count };
        let mut recording = RecordingWriter::create(&directory.get_path().join(RECORDING_FILE), &header)?;
        recording.append(&Entry::Seal(create_seal(directory, [SCENARIO_FILE])?))?;
        let files = Some(RunFiles::open(
            directory,
            recording,
            NodeTable::new(&options),
            options.trace.is_some(),
            ExistingRows::Discard,
        )?);
        Ok(Recorder { files, ..Recorder::new_in_memory(options) })
    }

    /// Continues an interrupted run from its recording. The engine must then supply the inputs from
    /// [`Recorder::get_watermark`] on, and no earlier ones. No file changes before [`Recorder::advance`] or [`Recorder::finish`].
    pub fn resume(directory: &RunDirectory, options: RecorderOptions) -> Result<Recorder> {
        let path = directory.get_path().join(RECORDING_FILE);
        let (mut reader, header) = RecordingReader::open(&path)?;
        if header.config != *options.config || header.slot_count != options.slot_count {
            return Err(Error::ConfigMismatch(path));
        }
        let mut recorder = Recorder::new_in_memory(options);
        let (mut length, mut nodes) = (reader.offset, NodeTable::new(&recorder.options));
        while let Some(entry) =
            reader.read_entry()?.filter(|entry| !matches!(entry, Entry::Holdings(_) | Entry::End(_)))
        {
            recorder.analysis.apply_entry(&entry);
            if let Entry::Batch(batch) = &entry {
                nodes.add_batch(batch);
            }
            length = reader.offset;
        }
        if reader.offset == length {
            reader.check_torn_tail()?;
        }
        // The state of a checkpoint that cannot be read is computed again.
        if let Ok(Some(checkpoint)) = directory.read_audited_state() {
            recorder.auditor.restore_checkpoint(&recorder.analysis.checker, checkpoint);
        }
        recorder.custody_auditor = CustodyAuditor::resume(&recorder.analysis.checker);
        recorder.pending = EventCollector::new(
            recorder.options.config.clone(),
            None,
            recorder.analysis.checker.run.timeline.next_batch_slot,
        );
        let unopened_files = Some(UnopenedFiles { directory: directory.clone(), recording_length: length, nodes });
        Ok(Recorder { unopened_files, ..recorder })
    }

    /// Removes the results of a resumed run's earlier attempt, and continues its recording.
    fn open_files(&mut self) -> Result<()> {
        if let Some(UnopenedFiles { directory, recording_length, nodes }) = self.unopened_files.take() {
            let recording = RecordingWriter::open_at(&directory.get_path().join(RECORDING_FILE), recording_length)?;
            let mut files =
                RunFiles::open(&directory, recording, nodes, self.options.trace.is_some(), ExistingRows::Discard)?;
            files.trace.iter_mut().try_for_each(|trace| trace.truncate_events(self.get_watermark()))?;
            self.files.insert(files).write_rows(self.analysis.rows.drain(..))?;
        }
        Ok(())
    }

    /// Applies the wall clock's rules from the next batch on: an unplanned failure other than a stall invalidates the timing
    /// of the whole run, and marks no slot.
    pub fn enable_wall_clock_rules(&mut self) {
        self.is_wall_clock = true;
    }

    pub fn get_options(&self) -> &RecorderOptions {
        &self.options
    }

    pub fn create_collector(&self) -> EventCollector {
        EventCollector::new(self.options.config.clone(), self.options.trace.clone(), Slot::GENESIS)
    }

    /// Returns the time before which every input has been checked; `Nanos::MIN` until slot 0 has been.
    pub fn get_watermark(&self) -> Nanos {
        match self.pending.get_first_open_slot() {
            Slot::GENESIS => Nanos::MIN,
            slot => self.options.config.get_slot_start(slot),
        }
    }

    /// Makes the inputs of the checked slots survive a power cut.
    pub fn sync_recording(&mut self) -> Result<()> {
        self.files.as_mut().map_or(Ok(()), RunFiles::sync_recording)
    }

    pub fn get_progress(&self) -> Progress {
        self.analysis.get_progress()
    }

    pub fn get_findings(&self) -> Findings {
        let slot = self.analysis.checker.run.timeline.next_batch_slot;
        let open_slot_faults =
            self.options.faults.load().get_slot_label(slot, self.analysis.find_proposed_builder(slot));
        Findings { open_slot_faults, ..self.analysis.get_findings() }
    }

    /// Empties `collectors`, and checks every slot that ended by `watermark`.
    ///
    /// Every input with a time before `watermark` must have been recorded. One that is recorded later counts toward
    /// the first slot that is not checked yet.
    pub fn advance<'a>(
        &mut self,
        collectors: impl IntoIterator<Item = &'a mut EventCollector>,
        watermark: Nanos,
        audit: &mut dyn Audit,
    ) -> Result<()> {
        self.open_files()?;
        collectors.into_iter().for_each(|collector| self.pending.merge_from(collector));
        while self.pending.get_first_open_slot() < self.options.config.get_slot_at(watermark) {
            self.check_next_batch(audit)?;
        }
        if let Some(files) = &mut self.files {
            files.write_rows(self.analysis.rows.drain(..))?;
            // A resumed audit executes the payloads after its checkpoint again, so their shards must outlast their expiry.
            let (audited_slot, config) = (self.auditor.audited_slot, &self.options.config);
            let interval = config.custody_retention_slots.map(|_| config.get_snapshot_interval());
            let is_release_due = interval.is_some_and(|slot_count| audited_slot >= self.checkpoint_slot + slot_count);
            if is_release_due || self.checkpoint_time.elapsed() >= CHECKPOINT_INTERVAL {
                files.write_checkpoint(&self.auditor.create_checkpoint())?;
                (self.checkpoint_time, self.checkpoint_slot) = (Instant::now(), audited_slot);
                if interval.is_some() {
                    audit.release_shards(audited_slot).with_path(CHECKPOINT_FILE.as_ref())?;
                }
            }
        }
        Ok(())
    }

    /// Runs the final checks and writes `slots.parquet`, `summary.json` and the manifest.
    pub fn finish<'a>(
        self,
        collectors: impl IntoIterator<Item = &'a mut EventCollector>,
        audit: &mut dyn Audit,
        report: EngineReport,
    ) -> Result<Summary> {
        Ok(self.finish_with_rows(collectors, audit, report)?.0)
    }

    /// Like [`Recorder::finish`], and also returns the rows that were not written to a file.
    pub fn finish_with_rows<'a>(
        mut self,
        collectors: impl IntoIterator<Item = &'a mut EventCollector>,
        audit: &mut dyn Audit,
        report: EngineReport,
    ) -> Result<(Summary, Vec<SlotRow>)> {
        self.open_files()?;
        let settings = self.options.scenario.get_settings();
        let report = EngineReport {
            dropped_faults: settings.dropped_faults.clone(),
            speedup: Some(settings.get_speedup()),
            ..report
        };
        let has_ended = report.is_complete;
        if has_ended {
            collectors.into_iter().for_each(|collector| self.pending.merge_from(collector));
            while self.pending.has_inputs() {
                self.check_next_batch(audit)?;
            }
            let payloads: Vec<_> = self.analysis.checker.run.iter_retained_payloads().collect();
            for batch in payloads.chunks(HOLDINGS_BATCH_LENGTH) {
                audit.take_unread_nodes();
                let holdings = batch.iter().map(|&payload| (payload.slot, audit.get_shard_holders(payload)));
                let holdings: Vec<_> = holdings.collect();
                let losses =
                    holdings.iter().filter(|(_, holders)| holders.len() < self.analysis.checker.run.witness_threshold);
                self.add_unread_disks(losses.map(|&(slot, _)| slot).collect(), audit)?;
                self.add_audit_entry(Entry::Holdings(holdings), audit)?;
            }
            if self.options.config.custody_retention_slots.is_some() {
                // The validators of a host that has returned stay unobserved while the chain is halted, so only the
                // reads of this audit tell which disks it lacks.
                audit.take_unread_nodes();
                let state = self.auditor.audit_state(&self.analysis.checker, audit);
                let mut unread = self.analysis.checker.run.timeline.list_unobserved_validators();
                if let Some(unread_nodes) = audit.take_unread_nodes() {
                    unread = unread.iter().filter(|&validator| unread_nodes.contains(validator)).collect();
                }
                let is_undecided = state.base_slot.is_none()
                    && !unread.is_empty()
                    && Auditor::may_unread_disks_recover_state(&self.analysis.checker, audit, &unread);
                let entry = if is_undecided { Entry::UnreadState(unread) } else { Entry::State(state) };
                self.add_audit_entry(entry, audit)?;
            }
        } else if let Some(files) = &mut self.files {
            files.write_checkpoint(&self.auditor.create_checkpoint())?;
        }
        self.add_entry(Entry::End(serde_json::to_string(&report).with_path(RECORDING_FILE.as_ref())?))?;
        let node_hosts = report.node_hosts.clone();
        let summary = self.analysis.finish(report, FORMAT_VERSION);
        if let Some(mut files) = self.files {
            files.write_rows(self.analysis.rows.drain(..))?;
            files.finish(&summary, &node_hosts, has_ended)?;
        }
        Ok((summary, self.analysis.rows))
    }

    fn check_next_batch(&mut self, audit: &mut dyn Audit) -> Result<()> {
        if self.is_wall_clock && !self.analysis.is_wall_clock() {
            self.add_entry(Entry::WallClock)?;
        }
        let mut open_batch = self.pending.take_first_batch();
        open_batch.correct_late_arrivals(|key| self.analysis.get_viewers_without_payload(key));
        if let Some(files) = &mut self.files {
            files.nodes.add_measurements(&open_batch);
            files.trace.iter_mut().try_for_each(|trace| trace.write_events(std::mem::take(&mut open_batch.traced)))?;
        }
        let timely_views = std::mem::take(&mut open_batch.timely_views);
        let mut failed_retrievals = std::mem::take(&mut open_batch.failed_retrievals);
        failed_retrievals.sort();
        let holders_at_failure = std::mem::take(&mut open_batch.holders_at_failure);
        self.custody_auditor.add_repairs(open_batch.slot, std::mem::take(&mut open_batch.repairs));
        if let Some(custody) = find_early_repairs(&self.analysis.checker, &open_batch) {
            self.add_entry(Entry::Custody(custody))?;
        }
        let reports = open_batch.take_failure_reports();
        if let DiskTime::Ahead(time) = audit.get_disk_time() {
            let writers = std::mem::take(&mut open_batch.shard_writers);
            self.custody_auditor.shard_writers = Some(writers.clone());
            self.custody_auditor.complete_validators = std::mem::take(&mut open_batch.complete_validators);
            let clock_slot = time.map(|time| self.options.config.get_slot_at(time));
            self.add_entry(Entry::ShardWrites(ShardWrites { writers, clock_slot }))?;
        }
        let has_clock_offsets = self.options.faults.load().has_fault(slotsim_scenario::FaultKind::ClockOffset);
        if has_clock_offsets {
            let analysis = &self.analysis;
            open_batch
                .count_early_views(|key| analysis.get_viewers_without_payload(key), |key| analysis.get_receivers(key));
        }
        let (mut batch, arrivals, samples) = open_batch
            .seal(self.analysis.checker.run.timeline.list_start_slots(), |key| self.analysis.get_receivers(key));
        batch.faults = self.schedule.describe_faults(&batch, self.analysis.find_proposed_builder(batch.slot));
        let proposals = self.analysis.iter_proposals(batch.slot).chain(batch.iter_proposals());
        let block_faults = self.schedule.list_block_faults(&batch, proposals);
        if !block_faults.is_empty() {
            self.add_entry(Entry::BlockFaults(block_faults))?;
        }
        let attack_targets = list_attack_targets(&self.options.config, &self.options.faults.load(), &batch);
        if !attack_targets.is_empty() {
            self.add_entry(Entry::AttackTargets(attack_targets))?;
        }
        let conditions = self.schedule.describe_conditions(&batch, &timely_views);
        self.analysis.checker.run.remove_early_byzantine_saves(&mut batch, &conditions);
        if conditions != SlotConditions::default() {
            self.add_entry(Entry::Conditions(Box::new(conditions)))?;
        }
        let fsync_end_slots = self.schedule.list_fsync_end_slots(batch.slot);
        if !fsync_end_slots.is_empty() {
            self.add_entry(Entry::FsyncEndSlots(fsync_end_slots))?;
        }
        let paused_nodes = self.schedule.list_fully_paused_nodes(batch.slot);
        if !paused_nodes.is_empty() {
            self.add_entry(Entry::FullyPausedNodes(paused_nodes))?;
        }
        for economics in list_slot_economics(&self.options.config, &self.workload, &batch) {
            self.add_entry(Entry::Economics(economics))?;
        }
        self.add_entry(Entry::TrueTimes(samples.into_true_times(&self.options.config, &self.schedule.clocks)))?;
        let candidate_offsets = self.schedule.clocks.list_candidate_offsets(&self.options.config, &batch);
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
        self.add_entry(Entry::Arrivals(arrivals))?;
        let has_failures = !reports.is_empty() || self.analysis.needs_crashed_nodes();
        if has_failures {
            self.add_entry(Entry::Failures(BatchFailures { reports, crashed: self.schedule.list_crashed_nodes() }))?;
        }
        if (has_failures || self.analysis.needs_quorum_sides())
            && let Some(sides) = self.schedule.list_quorum_sides(batch.slot)
        {
            self.add_entry(Entry::QuorumSides(sides))?;
        }
        let saved_slot = self.analysis.checker.run.chain.saved_slot;
        self.add_audit_entry(Entry::Batch(Box::new(batch)), audit)?;
        self.audit_chain(audit)?;
        while let Some(payload) = self.auditor.audit_next_payload(&self.analysis.checker, audit) {
            // After a `resume`, the payloads since the checkpoint are only executed again: their recorded audits stand.
            // An old copy of the run directory lacks audits of shards that have since been deleted, which stay missing.
            let is_released = |audit: &mut dyn Audit| {
                !(payload.is_rebuilt && self.analysis.checker.run.tolerates_any_third(&payload.holders))
                    && payload.slot <= audit.get_released_slot()
            };
            if payload.slot > self.analysis.checker.availability.audited_slot && !is_released(audit) {
                self.custody_auditor.add_payload(&payload);
                self.add_audit_entry(Entry::Payload(payload), audit)?;
            }
            self.auditor.restore_state(&self.analysis.checker, audit);
        }
        audit.check_access().with_path(RECORDING_FILE.as_ref())?;
        audit.take_unread_nodes();
        if let Some(custody) = self.custody_auditor.audit_batch(&self.analysis.checker, saved_slot, audit) {
            self.add_unread_disks(list_decidable_losses(&self.analysis.checker, &custody, audit), audit)?;
            self.add_audit_entry(Entry::Custody(custody), audit)?;
        }
        for (node, slot, requested_at, failed_at) in failed_retrievals {
            let Some(payload) = self.analysis.checker.run.chain.get_proven_payload(slot) else { continue };
            let holders = holders_at_failure.get(&(slot, failed_at)).cloned();
            let holders = holders.unwrap_or_else(|| audit.get_shard_holders(payload));
            let retrieval = self.audit_retrieval(node, slot, requested_at..failed_at + 1, holders);
            self.add_audit_entry(Entry::Retrieval(retrieval), audit)?;
        }
        Ok(())
    }

    /// Finds the `holders` that `node` could reach during the `times` in which it failed to retrieve the payload of
    /// `slot`. A request can join a retrieval that is under way, so the faults of one slot before it count too.
    fn audit_retrieval(&self, node: NodeId, slot: Slot, times: Range<Nanos>, holders: Bitmap) -> RetrievalAudit {
        let start = (times.start - self.options.config.timing.slot_duration).max(0);
        let probabilities = self.schedule.list_answer_probabilities(node, start..times.end);
        let first_slot = self.options.config.get_slot_at(start);
        let holders = self.custody_auditor.filter_holders_since(holders, slot, first_slot);
        let holders = holders.iter().map(|holder| (holder, probabilities[holder.as_usize()])).collect();
        RetrievalAudit { node, slot, first_slot, holders }
    }

    /// Extends the verified chain to the reported slots, from the disks of nodes that reported them.
    fn audit_chain(&mut self, audit: &mut dyn Audit) -> Result<()> {
        let mut sources: Vec<(NodeId, Slot)> = self.analysis.checker.run.iter_chain_sources().collect();
        let first_index = self.analysis.checker.run.timeline.next_batch_slot.0 as usize * MAX_CHAIN_SOURCE_COUNT
            % sources.len().max(1);
        sources.rotate_left(first_index);
        // One node alone may hold the highest vote certificate.
        sources.sort_by_key(|&(_, saved_slot)| std::cmp::Reverse(saved_slot));
        for (node, _) in sources.into_iter().take(MAX_CHAIN_SOURCE_COUNT) {
            while self.analysis.checker.run.chain.get_last_slot() < self.analysis.checker.run.chain.saved_slot {
                let tip_slot = self.analysis.checker.run.chain.tip.slot;
                if let Some(entry) = read_certified_blocks(audit, node, tip_slot) {
                    self.add_entry(entry)?;
                }
                if self.analysis.checker.run.chain.tip.slot == tip_slot {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Records for the payloads of `slots` which disks `audit` has missed since [`Audit::take_unread_nodes`].
    fn add_unread_disks(&mut self, slots: Vec<Slot>, audit: &mut dyn Audit) -> Result<()> {
        let Some(nodes) = audit.take_unread_nodes().filter(|_| !slots.is_empty()) else { return Ok(()) };
        self.add_audit_entry(Entry::UnreadDisks(slots.into_iter().map(|slot| (slot, nodes.clone())).collect()), audit)
    }

    /// Adds `entry` unless a read of `audit` was abandoned.
    fn add_audit_entry(&mut self, entry: Entry, audit: &dyn Audit) -> Result<()> {
        audit.check_access().with_path(RECORDING_FILE.as_ref())?;
        self.add_entry(entry)
    }

    fn add_entry(&mut self, entry: Entry) -> Result<()> {
        self.analysis.apply_entry(&entry);
        if let (Entry::Batch(batch), Some(files)) = (&entry, &mut self.files) {
            files.nodes.add_batch(batch);
        }
        self.files.as_mut().map_or(Ok(()), |files| files.recording.append(&entry))
    }
}
