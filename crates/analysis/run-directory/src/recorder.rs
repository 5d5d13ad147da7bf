//! Drives the checker during a run: closes batches, audits disks and writes the results.

mod audits;
mod batches;
mod downlink_excess;
mod integrity;
mod merge;
mod replays;
mod resume;
mod state;
mod windows;

pub use merge::{Merge, MergeStatus};
pub use resume::InputReader;

use crate::{
    arrival_trace::{ARRIVALS_CSV_FILE, PendingArrivals},
    directory::{CHECKPOINT_FILE, FORMAT_VERSION, RECORDING_FILE, RunDirectory},
    error::{Result, WithPath},
    files::RunFiles,
    node_table::NodeTable,
    options::RecorderOptions,
    recheck::seal::create_input_seal,
    recording_file::{Header, RecordingWriter},
};
use audits::Disks;
use slotsim_checker::{Audit, Auditor, CustodyAuditor, DiskLedger, DiskObserver, DiskTime, Question};
use slotsim_checkpoint::FilePrefix;
use slotsim_metrics::{Analysis, Findings, Outcomes, Progress, SlotRow, Summary};
use slotsim_recording::{EngineReport, Entry, EventCollector, FailedRetrieval, ScheduleReader, SlowRetrieval};
use slotsim_scenario::ScenarioWorkload;
use slotsim_state::ChunkedVec;
use slotsim_types::{ProtocolTime, Slot};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);
/// A replay ends up to two slots after the nodes' time, and those are up to three slots ahead of the checker.
const MAX_DISK_LEAD_SLOTS: u64 = 5;

/// Checks a run as it goes, and writes its results.
///
/// An engine records inputs in [`EventCollector`]s, calls [`Recorder::advance`] about once a slot, and ends with
/// [`Recorder::finish`].
pub struct Recorder {
    options: RecorderOptions,
    /// The inputs of the batches that are not closed.
    pending: EventCollector,
    analysis: Analysis,
    pending_arrivals: PendingArrivals,
    auditor: Auditor,
    /// See [`Recorder::enable_ledger`].
    is_ledger_enabled: bool,
    /// The recording has an [`Entry::ShardWrites`], so `auditor` reads the disks directly from then on.
    has_late_audits: bool,
    observer: DiskObserver,
    /// `None` while [`Recorder::edit_ledger`] lends it.
    ledger: Option<DiskLedger>,
    /// The first question of the ledger since a [`Merge`] took it.
    first_question: Option<Question>,
    custody_auditor: CustodyAuditor,
    schedule: ScheduleReader,
    workload: ScenarioWorkload,
    files: Option<RunFiles>,
    /// Until a resumed run first writes.
    unopened_files: Option<UnopenedFiles>,
    /// The latest batch is that of an earlier process, which may have ended before its audits.
    may_lack_audits: bool,
    /// The failed retrievals of the next batch, once they are recorded.
    next_failures: Vec<FailedRetrieval>,
    /// Those of the latest batch that have no audit yet.
    unaudited_failures: Vec<FailedRetrieval>,
    /// Those that can overlap a later failure, in the order of their recording.
    slow_retrievals: Vec<SlowRetrieval>,
    checkpoint_time: Instant,
    checkpoint_slot: Slot,
    is_wall_clock: bool,
    /// Indexed by slot.
    event_digests: ChunkedVec<Option<u64>>,
    generation_number: u64,
}

struct UnopenedFiles {
    directory: RunDirectory,
    /// The length of the recording without the end of the earlier attempt.
    recording_length: u64,
    /// `slots.csv` at the checkpoint from which the run is resumed.
    table_prefix: Option<FilePrefix>,
    /// The latest [`Entry::TracePrefixes`].
    trace_prefixes: BTreeMap<String, (u64, [u8; 32])>,
    /// `nodes` lacks the measurements from this slot to the watermark, and has discarded the earlier ones.
    first_unmeasured_slot: Option<Slot>,
    nodes: NodeTable,
}

impl Recorder {
    /// Returns a recorder that writes no files. [`Recorder::finish_with_rows`] returns its rows.
    pub fn new_in_memory(options: RecorderOptions) -> Recorder {
        let RecorderOptions { config, backend, faults, .. } = options.clone();
        let analysis = Analysis::new(config.clone(), backend.clone(), options.slot_count);
        Recorder {
            observer: DiskObserver::new(config, backend, faults, Slot::GENESIS, None),
            ledger: Some(DiskLedger::new(&analysis.checker)),
            first_question: None,
            is_ledger_enabled: false,
            has_late_audits: false,
            pending: EventCollector::new(options.config.clone(), None, Slot::GENESIS),
            analysis,
            pending_arrivals: PendingArrivals::default(),
            auditor: Auditor::new(options.backend.clone()),
            custody_auditor: CustodyAuditor::default(),
            schedule: ScheduleReader::new(&options.scenario, &options.config, &options.faults),
            workload: options.scenario.create_workload(&options.faults),
            files: None,
            unopened_files: None,
            may_lack_audits: false,
            next_failures: Vec::new(),
            unaudited_failures: Vec::new(),
            slow_retrievals: Vec::new(),
            checkpoint_time: Instant::now(),
            checkpoint_slot: Slot::GENESIS,
            is_wall_clock: false,
            event_digests: ChunkedVec::default(),
            generation_number: 0,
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
        recording.append(&Entry::Seal(create_input_seal(directory)?))?;
        let files =
            Some(RunFiles::open(directory, recording, NodeTable::new(&options), options.trace.is_some(), None)?);
        Ok(Recorder { files, ..Recorder::new_in_memory(options) })
    }

    /// Removes the results of a resumed run's earlier attempt, and continues its recording.
    fn open_files(&mut self) -> Result<()> {
        self.verify_directory()?;
        if let Some(UnopenedFiles { directory, recording_length, table_prefix, trace_prefixes, nodes, .. }) =
            self.unopened_files.take()
        {
            let recording = RecordingWriter::open_at(&directory.get_path().join(RECORDING_FILE), recording_length)?;
            let mut files =
                RunFiles::open(&directory, recording, nodes, self.options.trace.is_some(), table_prefix.as_ref())?;
            for file in files.iter_trace_files() {
                if let Some(&(length, hash)) = trace_prefixes.get(&file.get_prefix().name) {
                    file.require_prefix(length, hash)?;
                }
            }
            if let Some(trace) = &mut files.trace {
                trace.truncate_events(self.get_watermark())?;
                trace.arrivals.recorded_length = trace_prefixes.get(ARRIVALS_CSV_FILE).map_or(0, |&(length, _)| length);
            }
            self.files.insert(files).write_rows(self.analysis.rows.drain(..))?;
            self.write_arrivals()?;
            let Outcomes { proven, noop, empty, unsaved } = self.get_progress().outcomes;
            if let Some(trace) = self.files.as_mut().and_then(|files| files.trace.as_mut()) {
                trace.arrivals.finish_resume(proven + noop + empty + unsaved + 1)?;
            }
        }
        Ok(())
    }

    /// Applies the wall clock's rules from the next batch on: an unplanned failure other than a stall invalidates the timing
    /// of the whole run, and marks no slot.
    pub fn enable_wall_clock_rules(&mut self) {
        self.is_wall_clock = true;
    }

    /// Makes the audits follow the nodes' logs of their shards, which the machine model writes, until the run is disturbed.
    pub fn enable_ledger(&mut self) {
        self.is_ledger_enabled = true;
    }

    fn uses_ledger(&self) -> bool {
        self.is_ledger_enabled && !self.has_late_audits
    }

    pub fn get_options(&self) -> &RecorderOptions {
        &self.options
    }

    pub fn create_collector(&self) -> EventCollector {
        EventCollector::new(self.options.config.clone(), self.options.trace.clone(), Slot::GENESIS)
    }

    /// Discards the inputs from the watermark on: the outputs that a busy core reaches only after the end of the run.
    pub fn discard_pending_inputs(&mut self) {
        self.pending = EventCollector::new(self.options.config.clone(), None, self.pending.get_first_open_slot());
    }

    /// Returns the time before which every input has been checked; `ProtocolTime::MIN` until slot 0 has been.
    pub fn get_watermark(&self) -> ProtocolTime {
        match self.pending.get_first_open_slot() {
            Slot::GENESIS => ProtocolTime::MIN,
            slot => self.options.config.get_slot_start(slot),
        }
    }

    /// Makes the inputs of the checked slots survive a power cut.
    pub fn sync_recording(&mut self) -> Result<()> {
        self.files.as_mut().map_or(Ok(()), RunFiles::sync_recording)
    }

    /// Every proven payload up to this slot has been audited.
    pub fn get_audited_slot(&self) -> Slot {
        self.auditor.audited_slot
    }

    /// Returns the first unchecked slot, up to `last_slot`, in which a fault damages a disk.
    pub fn find_disk_damage_slot(&self, last_slot: Slot) -> Option<Slot> {
        self.schedule.list_disk_damage_slots(last_slot).into_keys().next()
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
        watermark: ProtocolTime,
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
            // Its disks are ahead of the recording, so they may have lost those shards to a fault too.
            let open_slot = self.pending.get_first_open_slot();
            let is_damage_due = audited_slot > self.checkpoint_slot
                && audit.get_disk_time() != DiskTime::Watermark
                && !self.schedule.list_disk_damage_slots(open_slot + MAX_DISK_LEAD_SLOTS).is_empty();
            if is_release_due || is_damage_due || self.checkpoint_time.elapsed() >= CHECKPOINT_INTERVAL {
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
        self,
        collectors: impl IntoIterator<Item = &'a mut EventCollector>,
        audit: &mut dyn Audit,
        report: EngineReport,
    ) -> Result<(Summary, Vec<SlotRow>)> {
        self.finish_with_callback(collectors, audit, report, |_| Ok(()))
    }

    /// Like [`Recorder::finish_with_rows`]. If the run is complete, `on_audited` may add entries after the final audit.
    pub fn finish_with_callback<'a>(
        mut self,
        collectors: impl IntoIterator<Item = &'a mut EventCollector>,
        audit: &mut dyn Audit,
        report: EngineReport,
        on_audited: impl FnOnce(&mut Recorder) -> Result<()>,
    ) -> Result<(Summary, Vec<SlotRow>)> {
        self.open_files()?;
        if report.is_complete {
            collectors.into_iter().for_each(|collector| self.pending.merge_from(collector));
            while self.pending.has_inputs() {
                self.check_next_batch(audit)?;
            }
            if self.uses_ledger() {
                self.resume_observer(audit)?;
            } else if self.may_lack_audits {
                self.audit_disks(&mut Disks::Direct(audit))?;
                self.audit_retrievals(audit)?;
            }
            self.audit_final_disks(audit)?;
            on_audited(&mut self)?;
        } else if let Some(files) = &mut self.files {
            files.write_checkpoint(&self.auditor.create_checkpoint())?;
        }
        self.write_results(report)
    }

    fn write_results(mut self, report: EngineReport) -> Result<(Summary, Vec<SlotRow>)> {
        let settings = self.options.scenario.get_settings();
        let report = EngineReport {
            dropped_faults: settings.dropped_faults.clone(),
            speedup: Some(settings.get_speedup()),
            ..report
        };
        let has_ended = report.is_complete;
        self.verify_files(|_| true)?;
        self.add_entry(Entry::End(serde_json::to_string(&report).with_path(RECORDING_FILE.as_ref())?))?;
        let node_hosts = report.node_hosts.clone();
        let summary = self.analysis.finish(report, FORMAT_VERSION);
        self.write_arrivals()?;
        if let Some(mut files) = self.files {
            files.write_rows(self.analysis.rows.drain(..))?;
            files.finish(&summary, &node_hosts, has_ended)?;
        }
        Ok((summary, self.analysis.rows))
    }

    /// Adds `entry` unless a read of `audit` was abandoned.
    fn add_audit_entry(&mut self, entry: Entry, audit: &dyn Audit) -> Result<()> {
        audit.check_access().with_path(RECORDING_FILE.as_ref())?;
        self.add_entry(entry)
    }

    /// Every state that an entry defines changes here, so that a `resume` restores it.
    fn apply_entry(&mut self, entry: &Entry) {
        self.has_late_audits |= matches!(entry, Entry::ShardWrites(_));
        self.apply_replay_entry(entry);
        self.apply_retrieval_entry(entry);
        self.analysis.apply_entry(entry);
        self.custody_auditor.apply_entry(&self.analysis.checker, entry);
    }

    fn add_entry(&mut self, entry: Entry) -> Result<()> {
        self.apply_entry(&entry);
        if let (Entry::Batch(batch), Some(files)) = (&entry, &mut self.files) {
            files.nodes.add_batch(batch);
        }
        self.files.as_mut().map_or(Ok(()), |files| files.recording.append(&entry))
    }
}
