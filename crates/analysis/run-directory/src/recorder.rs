//! Drives the checker during a run: seals frames, audits disks and writes the results.

use crate::{
    Audit, CHECKPOINT_FILE, DiskTime, EngineReport, Error, EventCollector, Findings, Progress, RECORDING_FILE, Result,
    RunDirectory, SCENARIO_FILE, SlotRow, Summary, TraceFilter,
    attacks::list_attack_targets,
    auditor::{Auditor, read_certified_blocks},
    checker::Checker,
    custody_auditor::{CustodyAuditor, find_early_repairs, list_decidable_losses},
    economics::list_slot_economics,
    error::WithPath,
    files::RunFiles,
    node_table::NodeTable,
    recheck::seal::create_seal,
    recording::{Entry, FrameFailures, RetrievalAudit, ShardWrites, SlotConditions},
    recording_file::{Header, RecordingReader, RecordingWriter},
    schedule::ScheduleReader,
};
use slotsim_scenario::{Scenario, ScenarioWorkload, SharedFaultSchedule};
use slotsim_types::{Backend, Bitmap, Config, Nanos, NodeId, Slot};
use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

/// The disks that are tried in one frame when the first cannot supply the committed blocks.
const MAX_CHAIN_SOURCE_COUNT: usize = 8;
const HOLDINGS_BATCH_LENGTH: usize = 1024;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct RecorderOptions {
    pub scenario: Scenario,
    pub config: Arc<Config>,
    /// Needs no secret keys.
    pub backend: Arc<dyn Backend>,
    /// The scenario's `slots`: the number of rows.
    pub slot_count: u64,
    /// Supplies the `fault` column and the Byzantine validators. A slot is looked up once it has ended.
    pub faults: SharedFaultSchedule,
    pub trace: Option<TraceFilter>,
}

/// Checks a run as it goes, and writes its results.
///
/// An engine records inputs in [`EventCollector`]s, calls [`Recorder::advance`] about once a slot, and ends with
/// [`Recorder::finish`].
pub struct Recorder {
    options: RecorderOptions,
    /// The inputs of the frames that are not sealed.
    pending: EventCollector,
    checker: Checker,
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
            checker: Checker::new(options.config.clone(), options.backend.clone(), options.slot_count),
            auditor: Auditor::new(options.backend.clone()),
            custody_auditor: CustodyAuditor::default(),
            schedule: ScheduleReader::new(&options),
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
        let files = Some(RunFiles::open(directory, recording, NodeTable::new(&options), options.trace.is_some())?);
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
            recorder.checker.apply_entry(&entry);
            if let Entry::Frame(frame) = &entry {
                nodes.add_frame(frame);
            }
            length = reader.offset;
        }
        if reader.offset == length {
            reader.check_torn_tail()?;
        }
        // The state of a checkpoint that cannot be read is computed again.
        if let Ok(Some(checkpoint)) = directory.read_audited_state() {
            recorder.auditor.restore_checkpoint(&recorder.checker, checkpoint);
        }
        recorder.custody_auditor = CustodyAuditor::resume(&recorder.checker);
        recorder.pending = EventCollector::new(recorder.options.config.clone(), None, recorder.checker.next_frame_slot);
        let unopened_files = Some(UnopenedFiles { directory: directory.clone(), recording_length: length, nodes });
        Ok(Recorder { unopened_files, ..recorder })
    }

    /// Removes the results of a resumed run's earlier attempt, and continues its recording.
    fn open_files(&mut self) -> Result<()> {
        if let Some(UnopenedFiles { directory, recording_length, nodes }) = self.unopened_files.take() {
            let recording = RecordingWriter::open_at(&directory.get_path().join(RECORDING_FILE), recording_length)?;
            let mut files = RunFiles::open(&directory, recording, nodes, self.options.trace.is_some())?;
            files.trace.iter_mut().try_for_each(|trace| trace.truncate_events(self.get_watermark()))?;
            self.files.insert(files).write_rows(self.checker.rows.drain(..))?;
        }
        Ok(())
    }

    /// Applies the wall clock's rules from the next frame on: an unplanned failure other than a stall invalidates the timing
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
        self.checker.get_progress()
    }

    pub fn get_findings(&self) -> Findings {
        let slot = self.checker.next_frame_slot;
        let open_slot_faults =
            self.options.faults.load().get_slot_label(slot, self.checker.find_proposed_builder(slot));
        Findings { open_slot_faults, ..self.checker.get_findings() }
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
            self.check_next_frame(audit)?;
        }
        if let Some(files) = &mut self.files {
            files.write_rows(self.checker.rows.drain(..))?;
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
        let report =
            EngineReport { dropped_faults: self.options.scenario.get_settings().dropped_faults.clone(), ..report };
        let has_ended = report.is_complete;
        if has_ended {
            collectors.into_iter().for_each(|collector| self.pending.merge_from(collector));
            while self.pending.has_inputs() {
                self.check_next_frame(audit)?;
            }
            let payloads: Vec<_> = self.checker.iter_retained_payloads().collect();
            for batch in payloads.chunks(HOLDINGS_BATCH_LENGTH) {
                audit.take_unread_nodes();
                let holdings = batch.iter().map(|&payload| (payload.slot, audit.get_shard_holders(payload)));
                let holdings: Vec<_> = holdings.collect();
                let losses = holdings.iter().filter(|(_, holders)| holders.len() < self.checker.witness_threshold);
                self.add_unread_disks(losses.map(|&(slot, _)| slot).collect(), audit)?;
                self.add_audit_entry(Entry::Holdings(holdings), audit)?;
            }
            if self.options.config.custody_retention_slots.is_some() {
                // The validators of a host that has returned stay unobserved while the chain is halted, so only the
                // reads of this audit tell which disks it lacks.
                audit.take_unread_nodes();
                let state = self.auditor.audit_state(&self.checker, audit);
                let mut unread = self.checker.list_unobserved_validators();
                if let Some(unread_nodes) = audit.take_unread_nodes() {
                    unread = unread.iter().filter(|&validator| unread_nodes.contains(validator)).collect();
                }
                let is_undecided = state.base_slot.is_none()
                    && !unread.is_empty()
                    && Auditor::may_unread_disks_recover_state(&self.checker, audit, &unread);
                let entry = if is_undecided { Entry::UnreadState(unread) } else { Entry::State(state) };
                self.add_audit_entry(entry, audit)?;
            }
        } else if let Some(files) = &mut self.files {
            files.write_checkpoint(&self.auditor.create_checkpoint())?;
        }
        self.add_entry(Entry::End(serde_json::to_string(&report).with_path(RECORDING_FILE.as_ref())?))?;
        let node_hosts = report.node_hosts.clone();
        let summary = self.checker.finish(report);
        if let Some(mut files) = self.files {
            files.write_rows(self.checker.rows.drain(..))?;
            files.finish(&summary, &node_hosts, has_ended)?;
        }
        Ok((summary, self.checker.rows))
    }

    fn check_next_frame(&mut self, audit: &mut dyn Audit) -> Result<()> {
        if self.is_wall_clock && !self.checker.is_wall_clock() {
            self.add_entry(Entry::WallClock)?;
        }
        let mut open_frame = self.pending.take_first_frame();
        open_frame.correct_late_arrivals(|key| self.checker.get_viewers_without_payload(key));
        if let Some(files) = &mut self.files {
            files.nodes.add_measurements(&open_frame);
            files.trace.iter_mut().try_for_each(|trace| trace.write_events(std::mem::take(&mut open_frame.traced)))?;
        }
        let timely_views = std::mem::take(&mut open_frame.timely_views);
        let mut failed_retrievals = std::mem::take(&mut open_frame.failed_retrievals);
        failed_retrievals.sort();
        let holders_at_failure = std::mem::take(&mut open_frame.holders_at_failure);
        self.custody_auditor.add_repairs(open_frame.slot, std::mem::take(&mut open_frame.repairs));
        if let Some(custody) = find_early_repairs(&self.checker, &open_frame) {
            self.add_entry(Entry::Custody(custody))?;
        }
        let reports = open_frame.take_failure_reports();
        if let DiskTime::Ahead(time) = audit.get_disk_time() {
            let writers = std::mem::take(&mut open_frame.shard_writers);
            self.custody_auditor.shard_writers = Some(writers.clone());
            self.custody_auditor.complete_validators = std::mem::take(&mut open_frame.complete_validators);
            let clock_slot = time.map(|time| self.options.config.get_slot_at(time));
            self.add_entry(Entry::ShardWrites(ShardWrites { writers, clock_slot }))?;
        }
        let has_clock_offsets = self.options.faults.load().has_fault(slotsim_scenario::FaultKind::ClockOffset);
        if has_clock_offsets {
            let checker = &self.checker;
            open_frame
                .count_early_views(|key| checker.get_viewers_without_payload(key), |key| checker.get_receivers(key));
        }
        let arrival_reports = if has_clock_offsets { open_frame.arrivals.clone() } else { Vec::new() };
        let (mut frame, arrivals) =
            open_frame.seal(self.checker.list_start_slots(), |key| self.checker.get_receivers(key));
        frame.faults = self.schedule.describe_faults(&frame, self.checker.find_proposed_builder(frame.slot));
        let proposals = self.checker.iter_proposals(frame.slot).chain(frame.iter_proposals());
        let block_faults = self.schedule.list_block_faults(&frame, proposals);
        if !block_faults.is_empty() {
            self.add_entry(Entry::BlockFaults(block_faults))?;
        }
        let attack_targets = list_attack_targets(&self.options.config, &self.options.faults.load(), &frame);
        if !attack_targets.is_empty() {
            self.add_entry(Entry::AttackTargets(attack_targets))?;
        }
        let conditions = self.schedule.describe_conditions(&frame, &timely_views);
        self.checker.remove_early_byzantine_saves(&mut frame, &conditions);
        if conditions != SlotConditions::default() {
            self.add_entry(Entry::Conditions(Box::new(conditions)))?;
        }
        let fsync_end_slots = self.schedule.list_fsync_end_slots(frame.slot);
        if !fsync_end_slots.is_empty() {
            self.add_entry(Entry::FsyncEndSlots(fsync_end_slots))?;
        }
        let paused_nodes = self.schedule.list_fully_paused_nodes(frame.slot);
        if !paused_nodes.is_empty() {
            self.add_entry(Entry::FullyPausedNodes(paused_nodes))?;
        }
        for economics in list_slot_economics(&self.options.config, &self.workload, &frame) {
            self.add_entry(Entry::Economics(economics))?;
        }
        let offset_arrivals =
            self.schedule.clocks.list_offset_arrivals(&self.options.config, &arrival_reports, &arrivals);
        if !offset_arrivals.is_empty() {
            self.add_entry(Entry::OffsetArrivals(offset_arrivals))?;
        }
        let candidate_offsets = self.schedule.clocks.list_candidate_offsets(&self.options.config, &frame);
        if !candidate_offsets.is_empty() {
            self.add_entry(Entry::CandidateOffsets(candidate_offsets))?;
        }
        if has_clock_offsets {
            self.add_entry(Entry::FastClocks(self.schedule.clocks.list_fast_clocks(&self.options.config, frame.slot)))?;
            let offsets = self.schedule.clocks.list_max_offsets(&self.options.config, frame.slot);
            if !offsets.is_empty() {
                let sparse = Entry::SparseMaxClockOffsets(crate::clocks::flatten_offsets(&offsets));
                let dense = Entry::MaxClockOffsets(offsets);
                self.add_entry(std::cmp::min_by_key(sparse, dense, |entry| borsh::object_length(entry).ok()))?;
            }
        }
        self.add_entry(Entry::Arrivals(arrivals))?;
        let has_failures = !reports.is_empty() || self.checker.needs_crashed_nodes();
        if has_failures {
            self.add_entry(Entry::Failures(FrameFailures { reports, crashed: self.schedule.list_crashed_nodes() }))?;
        }
        if (has_failures || self.checker.has_ended_failure())
            && let Some(sides) = self.schedule.list_quorum_sides(frame.slot)
        {
            self.add_entry(Entry::QuorumSides(sides))?;
        }
        let saved_slot = self.checker.saved_slot;
        self.add_audit_entry(Entry::Frame(Box::new(frame)), audit)?;
        self.audit_chain(audit)?;
        while let Some(payload) = self.auditor.audit_next_payload(&self.checker, audit) {
            // After a `resume`, the payloads since the checkpoint are only executed again: their recorded audits stand.
            // An old copy of the run directory lacks audits of shards that have since been deleted, which stay missing.
            let is_released = |audit: &mut dyn Audit| {
                !(payload.is_rebuilt && self.checker.tolerates_any_third(&payload.holders))
                    && payload.slot <= audit.get_released_slot()
            };
            if payload.slot > self.checker.audited_slot && !is_released(audit) {
                self.custody_auditor.add_payload(&payload);
                self.add_audit_entry(Entry::Payload(payload), audit)?;
            }
            self.auditor.restore_state(&self.checker, audit);
        }
        audit.check_access().with_path(RECORDING_FILE.as_ref())?;
        audit.take_unread_nodes();
        if let Some(custody) = self.custody_auditor.audit_frame(&self.checker, saved_slot, audit) {
            self.add_unread_disks(list_decidable_losses(&self.checker, &custody, audit), audit)?;
            self.add_audit_entry(Entry::Custody(custody), audit)?;
        }
        for (node, slot, requested_at, failed_at) in failed_retrievals {
            let Some(payload) = self.checker.chain.get_proven_payload(slot) else { continue };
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
        let mut sources: Vec<(NodeId, Slot)> = self.checker.iter_chain_sources().collect();
        let first_index = self.checker.next_frame_slot.0 as usize * MAX_CHAIN_SOURCE_COUNT % sources.len().max(1);
        sources.rotate_left(first_index);
        // One node alone may hold the highest vote certificate.
        sources.sort_by_key(|&(_, saved_slot)| std::cmp::Reverse(saved_slot));
        for (node, _) in sources.into_iter().take(MAX_CHAIN_SOURCE_COUNT) {
            while self.checker.chain.get_last_slot() < self.checker.saved_slot {
                let tip_slot = self.checker.chain.tip.slot;
                if let Some(entry) = read_certified_blocks(audit, node, tip_slot) {
                    self.add_entry(entry)?;
                }
                if self.checker.chain.tip.slot == tip_slot {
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
        self.checker.apply_entry(&entry);
        if let (Entry::Frame(frame), Some(files)) = (&entry, &mut self.files) {
            files.nodes.add_frame(frame);
        }
        self.files.as_mut().map_or(Ok(()), |files| files.recording.append(&entry))
    }
}
