//! Follows a task's clock: gives the reporter each slot's events, and downloads the task's payloads from its nodes.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use slotsim_agent::audit::{LocalStores, StoreAudit};
use slotsim_agent::event_sink::EventSink;
use slotsim_agent::host::ClockObserver;
use slotsim_agent::probe::{ProbeTarget, RetrievalProbe, count_retrievals};
use slotsim_agent::tail::LogTail;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_node::NodeAddress;
use slotsim_results::{AuditStart, RecorderOptions, Reporter, SegmentReport, is_disrupted};
use slotsim_scenario::FaultSchedule;
use slotsim_supervisor::GenerationId;
use slotsim_types::{Config, NodeId, ProtocolTime, Slot};

/// The longest wait for the last downloads. Their own timeouts follow the clock, which has stopped.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);
const DOWNLOAD_POLL_INTERVAL: Duration = Duration::from_millis(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

struct ProbedSegment {
    clock: ClockObserver,
    addresses: Vec<NodeAddress>,
    first_slot: Slot,
    end_time: ProtocolTime,
}

impl ProbeTarget for ProbedSegment {
    fn get_time(&self) -> Option<ProtocolTime> {
        Some(self.clock.get_time().min(self.end_time - 1))
    }

    fn has_remote_clock(&self) -> bool {
        false
    }

    fn get_api_address(&self, node: NodeId) -> SocketAddr {
        self.addresses[node.as_usize()].api
    }

    fn get_first_slot(&self) -> Slot {
        self.first_slot
    }

    fn get_open_generation(&self) -> Option<GenerationId> {
        Some(GenerationId::default())
    }

    fn wait_until_open(&self) -> Option<GenerationId> {
        self.get_open_generation()
    }
}

pub struct Follower {
    config: Arc<Config>,
    faults: Arc<FaultSchedule>,
    clock: ClockObserver,
    /// The task's slots.
    slots: Range<Slot>,
    /// The first one that the reporter has not closed.
    open_slot: Slot,
    logs: LogTail,
    sink: EventSink,
    reporter: Reporter,
    audit: StoreAudit,
    probe: RetrievalProbe,
}

impl Follower {
    pub fn new(
        options: &RecorderOptions,
        (layout, addresses): (&Layout, &[NodeAddress]),
        clock: ClockObserver,
        slots: Range<Slot>,
        audit_start: Option<AuditStart>,
    ) -> Result<Follower> {
        let (config, reporter) = (&options.config, Reporter::new(options, slots.start, audit_start));
        let mut logs = LogTail::open(layout, config, iter_nodes(config), ProtocolTime::MIN, Some(ProtocolTime::MIN))?;
        // The task is repeated, so a gap in a log is an error and no recorded loss.
        (logs.replayable_after, logs.clock_table) = (Some(ProtocolTime::MIN), Some(clock.get_table()));
        let open_stores = || LocalStores::open(config, |_| layout).require_every_store();
        let probe_audit = StoreAudit::new(config, Arc::new(open_stores()));
        let target = ProbedSegment {
            clock: clock.clone(),
            addresses: addresses.into(),
            first_slot: slots.start.max(Slot(1)),
            end_time: config.get_slot_start(slots.end),
        };
        Ok(Follower {
            config: config.clone(),
            faults: options.scenario.get_fault_schedule().clone(),
            sink: EventSink::with_collectors(config, || reporter.create_collector()),
            probe: RetrievalProbe::start(config, Arc::new(target), options.backend.clone(), probe_audit),
            audit: StoreAudit::new(config, Arc::new(open_stores().require_intact_shards())),
            open_slot: slots.start,
            clock,
            slots,
            logs,
            reporter,
        })
    }

    /// See [`Reporter::set_busy_time`].
    pub fn set_busy_time(&mut self, time: ProtocolTime) {
        self.reporter.set_busy_time(time);
    }

    /// Returns the slots before which the clock must stop for [`Follower::read_stores`].
    pub fn list_read_slots(&self) -> Vec<Slot> {
        self.reporter.list_read_slots(self.slots.end)
    }

    /// Closes each slot before `end_slot` once it has ended, and then calls `on_slot` with the next one.
    pub fn close_slots(&mut self, end_slot: Slot, on_slot: impl Fn(Slot)) -> Result<()> {
        while self.open_slot < end_slot {
            let (slot, end_time) = (self.open_slot, self.config.get_slot_start(self.open_slot + 1));
            self.clock.wait_until(end_time)?;
            self.close_slot(end_time)?;
            let saved_slot = self.reporter.get_saved_slot();
            if saved_slot >= self.slots.start.max(Slot(1)) {
                let request_count = count_retrievals(slot, is_disrupted(&self.faults, slot + 1));
                (0..request_count).for_each(|_| self.probe.request_retrieval(saved_slot));
            }
            on_slot(self.open_slot);
        }
        Ok(())
    }

    /// Gives the reporter the entries before `watermark`, and closes the open slot.
    fn close_slot(&mut self, watermark: ProtocolTime) -> Result<()> {
        self.logs.consume_until(watermark, |node, entry| self.sink.add_entry(node, entry))?;
        let (collector, start_time) = (self.sink.get_collector(), self.config.get_slot_start(self.open_slot));
        for (time, measurement) in self.probe.take_results(watermark, self.reporter.get_saved_slot()) {
            // A client compares the payload after the end of its download, whose slot may be closed by then.
            collector.record_measurement(time.max(start_time), measurement);
        }
        self.reporter.close_slot([collector]);
        self.open_slot = self.open_slot + 1;
        Ok(())
    }

    pub fn read_stores(&mut self) -> Result<()> {
        let result = self.reporter.read_stores(&mut self.audit);
        // The reporter's error would name the recording, which a task does not have.
        self.audit.stores.check_access()?;
        Ok(result?)
    }

    /// Waits for the downloads that can end although the clock stands at the task's end.
    pub fn wait_for_downloads(&self) {
        let (deadline, time) = (Instant::now() + DOWNLOAD_TIMEOUT, self.config.get_slot_start(self.slots.end) - 1);
        let can_answer = |&node: &NodeId| !self.faults.has_pause(node, time);
        while self.probe.list_requested_nodes().iter().any(can_answer) && Instant::now() < deadline {
            thread::sleep(DOWNLOAD_POLL_INTERVAL);
        }
    }

    /// Closes the last slot, with everything that the nodes have logged. They must still run, or a download would fail.
    pub fn close_last_slot(&mut self) -> Result<()> {
        self.close_slot(ProtocolTime::MAX)
    }

    /// Returns the report, and the start of the next task's audit. Calls `on_progress` now and then while the audit advances.
    pub fn finish_report(mut self, on_progress: impl Fn() + Send) -> Result<(SegmentReport, Option<AuditStart>)> {
        let (step_count, (sender, completion)) = (self.audit.step_count.clone(), mpsc::channel::<()>());
        thread::scope(|scope| {
            scope.spawn(move || {
                while completion.recv_timeout(PROGRESS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    if step_count.swap(0, Ordering::Relaxed) > 0 {
                        on_progress();
                    }
                }
            });
            let _sender = sender;
            let result = self.reporter.finish(&mut self.audit);
            self.audit.stores.check_access()?;
            Ok(result?)
        })
    }
}
