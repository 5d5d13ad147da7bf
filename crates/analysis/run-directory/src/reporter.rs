//! Reduces the inputs of a range of slots and reads the disks, without a checker (`journal/decisions/split-checker.md`).

mod arrivals;

use crate::{
    directory::RECORDING_FILE,
    error::{Result, WithPath},
    node_table::NodeMeasurements,
    options::RecorderOptions,
    reports::{Report, ReportedBatch, SegmentReport, Window},
};
use arrivals::ArrivalGrouper;
use slotsim_checker::{Audit, AuditStart, DiskObserver};
use slotsim_recording::{EventCollector, ScheduleReader, SlotBatch};
use slotsim_types::{ProtocolTime, Slot};

/// The worker's half of a [`crate::Recorder`]. A [`crate::Merge`] checks its report.
///
/// The caller closes each slot in order, calls [`Reporter::read_stores`] before each slot of [`Reporter::list_read_slots`], and
/// ends with [`Reporter::finish`]. No store may delete a shard before the next of these reads.
pub struct Reporter {
    options: RecorderOptions,
    first_slot: Slot,
    /// The previous report may have inputs up to this slot.
    last_shared_slot: Slot,
    pending: EventCollector,
    /// It has read the schedule up to the last closed slot.
    schedule: ScheduleReader,
    /// A clock has been ahead by at most this many slots before `first_slot`.
    clock_lead_slot_count: u64,
    grouper: ArrivalGrouper,
    observer: DiskObserver,
    measurements: NodeMeasurements,
    batches: Vec<ReportedBatch>,
    windows: Vec<Window>,
}

impl Reporter {
    /// `start` is `None` if no block is certified at the start of `first_slot`.
    pub fn new(options: &RecorderOptions, first_slot: Slot, start: Option<AuditStart>) -> Reporter {
        let RecorderOptions { scenario, config, backend, faults, .. } = options.clone();
        let mut schedule = ScheduleReader::new(&scenario, &config, &faults);
        if first_slot > Slot::GENESIS {
            schedule.skip_batch(&SlotBatch { slot: first_slot - 1, ..SlotBatch::default() });
        }
        let max_offset = schedule.offset_changes.drain(..).map(|(_, offset, _)| offset).fold(0, Ord::max);
        let max_lead = max_offset.saturating_add(scenario.get_max_clock_skew());
        let mut reporter = Reporter {
            first_slot,
            last_shared_slot: first_slot,
            pending: EventCollector::new(config.clone(), None, first_slot),
            schedule,
            clock_lead_slot_count: (max_lead as u64).div_ceil(config.timing.slot_duration as u64),
            grouper: ArrivalGrouper::new(config.get_node_count()),
            measurements: NodeMeasurements::new(&config),
            observer: DiskObserver::new(config.clone(), backend, faults, first_slot, start),
            batches: Vec::new(),
            windows: Vec::new(),
            options: options.clone(),
        };
        reporter.set_busy_time(config.get_slot_start(first_slot));
        reporter
    }

    /// Declares, before the first slot is closed, that the core of a node is busy until `time` at the start. The previous report has
    /// the inputs of that work.
    pub fn set_busy_time(&mut self, time: ProtocolTime) {
        self.last_shared_slot = self.last_shared_slot.max(self.options.config.get_slot_at(time));
        self.observer.set_first_logged_slot(self.get_first_own_slot());
    }

    /// No earlier report has an input that concerns this slot or a later one.
    fn get_first_own_slot(&self) -> Slot {
        self.last_shared_slot + 1 + self.clock_lead_slot_count
    }

    pub fn create_collector(&self) -> EventCollector {
        EventCollector::new(self.options.config.clone(), self.options.trace.clone(), Slot::GENESIS)
    }

    /// Returns the highest slot that an honest node has reported as saved.
    pub fn get_saved_slot(&self) -> Slot {
        self.observer.get_saved_slot()
    }

    /// Returns the open slots below `end_slot` at whose start the stores must be read: each in which a fault damages a disk or
    /// discards unsynced writes, and each before which the run can end. The repair of a damaged disk includes its shard of a snapshot,
    /// which only reads show, so under a retention limit the slots up to the second next snapshot follow.
    pub fn list_read_slots(&self, end_slot: Slot) -> Vec<Slot> {
        let RecorderOptions { scenario, config, faults, .. } = &self.options;
        let damage_slots = ScheduleReader::new(scenario, config, faults).list_disk_damage_slots(end_slot - 1);
        let write_loss_slots = self.schedule.list_write_loss_slots(end_slot - 1);
        let repair_slot_count = config.custody_retention_slots.map_or(0, |_| 2 * config.get_snapshot_interval());
        let is_read_slot = |&slot: &Slot| {
            damage_slots.range(slot - repair_slot_count..=slot).next().is_some()
                || write_loss_slots.contains(&slot)
                || slot > scenario.get_final_slot()
        };
        let first_slot = self.pending.get_first_open_slot().max(self.first_slot + 1);
        (first_slot.0..end_slot.0).map(Slot).filter(is_read_slot).collect()
    }

    /// Empties `collectors`, which complete the inputs of the next slot, and closes that slot.
    pub fn close_slot<'a>(&mut self, collectors: impl IntoIterator<Item = &'a mut EventCollector>) {
        collectors.into_iter().for_each(|collector| self.pending.merge_from(collector));
        let open_batch = self.pending.take_first_batch();
        let shared_batch = (open_batch.slot <= self.last_shared_slot).then(|| Box::new(open_batch.clone()));
        let mut batch = open_batch.close(&self.options.config);
        self.observer.add_batch(&batch.batch);
        self.observer.add_writers(&batch.details.shards.writers);
        self.schedule.skip_batch(&batch.batch);
        self.schedule.offset_changes.clear();
        let first_own_slot = if shared_batch.is_some() { Slot(u64::MAX) } else { self.get_first_own_slot() };
        self.grouper.group_arrivals(
            &mut batch,
            first_own_slot,
            &self.options,
            &self.schedule.clocks,
            |arrivals, slot| self.measurements.add_arrivals(&self.options, slot, arrivals),
        );
        self.batches.push(shared_batch.map(ReportedBatch::Open).unwrap_or_else(|| {
            self.measurements.add_traffic(
                &self.options,
                batch.batch.slot,
                &std::mem::take(&mut batch.details.node_traffic),
            );
            ReportedBatch::Closed(Box::new(batch))
        }));
    }

    /// Reads what the closed slots have written.
    pub fn read_stores(&mut self, audit: &mut dyn Audit) -> Result<()> {
        self.close_window(audit, false)
    }

    fn close_window(&mut self, audit: &mut dyn Audit, is_last: bool) -> Result<()> {
        let reads = self.observer.read_disks(audit, is_last, true);
        self.windows.push(Window { batches: std::mem::take(&mut self.batches), reads });
        audit.check_access().with_path(RECORDING_FILE.as_ref())
    }

    /// Reads the stores, and returns the report with the start of the next one. That is `None` if a payload could not be rebuilt.
    pub fn finish(self, audit: &mut dyn Audit) -> Result<(SegmentReport, Option<AuditStart>)> {
        let config = self.options.config.clone();
        self.finish_unencoded(audit).map(|(report, start)| (report.encode(&config), start))
    }

    /// Like [`Reporter::finish`], for a merge in the same process.
    pub fn finish_unencoded(mut self, audit: &mut dyn Audit) -> Result<(Report, Option<AuditStart>)> {
        let (slots, later_batches) = (self.first_slot..self.pending.get_first_open_slot(), self.pending.take_batches());
        later_batches.iter().for_each(|batch| self.observer.add_writers(&batch.details.shards.writers));
        self.close_window(audit, true)?;
        let (windows, measurements) = (self.windows, self.measurements);
        let (tip, state) = self.observer.get_tip();
        Ok((Report { slots, windows, later_batches, measurements }, state.map(|state| (tip, state))))
    }
}
