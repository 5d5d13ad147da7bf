//! Runs the checker over the nodes' event logs and stores, one slot at a time.

use std::sync::Arc;

use anyhow::Result;
use slotsim_backend::RealBackend;
use slotsim_node::Genesis;
use slotsim_results::{
    DISRUPTED_RETRIEVAL_COUNT, EngineReport, EventCollector, Findings, Measurement, Progress, Recorder,
    RecorderOptions, RunDirectory, Summary, is_disrupted,
};
use slotsim_scenario::{Scenario, SharedFaultSchedule};
use slotsim_types::{Backend, Config, Nanos, Slot};

use crate::audit::{LocalStores, StoreAudit, Stores};
use crate::injection::SharedPlan;
use crate::layout::{Layout, iter_nodes};
use crate::probe::RetrievalProbe;
use crate::remote::{ClusterClient, RemoteEvents};
use crate::tail::{EventSource, LogTail};

/// A rebuild costs as much CPU time as a few percent of a slot, so without a disruption one is requested only this often.
const PROBE_INTERVAL_SLOTS: u64 = 5;

/// Returns a backend that verifies and cannot sign.
pub fn create_backend(genesis: &Genesis) -> Result<Arc<dyn Backend>> {
    Ok(Arc::new(RealBackend::new(genesis.config.clone(), &genesis.public_keys, [])?))
}

pub struct StreamingCheck {
    config: Arc<Config>,
    backend: Arc<dyn Backend>,
    faults: SharedFaultSchedule,
    recorder: Recorder,
    collector: EventCollector,
    tail: Box<dyn EventSource + Send>,
    audit: StoreAudit,
    probe: Option<RetrievalProbe>,
}

impl StreamingCheck {
    /// Starts recording, or continues from the recording if `is_resumed`. Without a `cluster_client` the nodes' files
    /// are in `directory`.
    pub fn open(
        directory: &RunDirectory,
        scenario: &Scenario,
        genesis: &Genesis,
        faults: SharedFaultSchedule,
        cluster_client: Option<&Arc<ClusterClient>>,
        is_resumed: bool,
    ) -> Result<StreamingCheck> {
        let (layout, config) = (Layout::new(directory.get_path())?, genesis.config.clone());
        let backend = create_backend(genesis)?;
        let options = RecorderOptions {
            scenario: scenario.clone(),
            config: config.clone(),
            backend: backend.clone(),
            slot_count: scenario.get_slot_count(),
            faults: faults.clone(),
            trace: scenario.get_trace_filter().cloned(),
        };
        let recorder =
            if is_resumed { Recorder::resume(directory, options) } else { Recorder::create(directory, options) }?;
        let watermark = recorder.get_watermark();
        let (tail, stores): (Box<dyn EventSource + Send>, Arc<dyn Stores>) = match cluster_client {
            Some(cluster_client) => {
                (Box::new(RemoteEvents::start(cluster_client.clone(), &config, watermark)?), cluster_client.clone())
            }
            None => (
                Box::new(LogTail::open(&layout, &config, iter_nodes(&config), watermark)?),
                Arc::new(LocalStores::open(&config, |_| &layout)),
            ),
        };
        Ok(StreamingCheck {
            tail,
            audit: StoreAudit::new(&config, stores),
            collector: recorder.create_collector(),
            probe: None,
            config,
            backend,
            faults,
            recorder,
        })
    }

    /// Returns the first slot that is not checked.
    pub fn get_open_slot(&self) -> Slot {
        self.config.get_slot_at(self.recorder.get_watermark())
    }

    pub fn get_progress(&self) -> Progress {
        self.recorder.get_progress()
    }

    pub fn get_findings(&self) -> Findings {
        self.recorder.get_findings()
    }

    /// Prepares for running beside the nodes: audits on one thread, and samples payloads over HTTP.
    pub fn start_following(&mut self, genesis: Arc<Genesis>, plan: Arc<SharedPlan>) {
        self.audit.stores.set_parallel(false);
        self.probe = Some(RetrievalProbe::start(genesis, plan, self.backend.clone(), self.audit.clone()));
    }

    /// Discards the retrievals in progress, which the shutdown of the nodes would make fail.
    pub fn stop_following(&mut self) {
        self.audit.stores.set_parallel(true);
        self.probe = None;
    }

    pub fn has_entries_until(&mut self, time: Nanos) -> bool {
        self.tail.has_entries_until(time)
    }

    /// Checks the open slot, which must have ended.
    pub fn check_open_slot(&mut self) -> Result<()> {
        let slot = self.get_open_slot();
        let slot_end = self.config.get_slot_start(slot + 1);
        self.tail.feed_until(slot_end, &mut self.collector)?;
        self.sample_retrievals(slot);
        self.audit.clock_time = self.probe.as_ref().and_then(RetrievalProbe::get_time);
        self.recorder.advance([&mut self.collector], slot_end, &mut self.audit)?;
        Ok(self.recorder.sync_recording()?)
    }

    /// Records the retrievals that ended by the end of `slot`, and requests the next ones.
    fn sample_retrievals(&mut self, slot: Slot) {
        let Some(probe) = &mut self.probe else { return };
        for (time, result) in probe.take_results(self.config.get_slot_start(slot + 1)) {
            self.collector.record_measurement(time, result);
        }
        // The check of a slot takes place during the next one.
        let progress = self.recorder.get_progress();
        let request_count = match progress.has_down_node || is_disrupted(&self.faults.load(), slot + 1) {
            true => DISRUPTED_RETRIEVAL_COUNT,
            false => slot.0.is_multiple_of(PROBE_INTERVAL_SLOTS).into(),
        };
        (0..request_count).for_each(|_| probe.request_retrieval(progress.saved_slot));
    }

    /// Reads the logs of stopped nodes to their end, and returns the latest time that they cover. The slot that
    /// contains that time stays open.
    pub fn drain_logs(&mut self) -> Result<Nanos> {
        while self.tail.feed_until(self.config.get_slot_start(self.get_open_slot() + 1), &mut self.collector)? {
            self.check_open_slot()?;
        }
        Ok(self.tail.get_latest_time().max(self.recorder.get_watermark()).max(0))
    }

    /// Records what the coordinator has measured at `time`, or in the open slot if that is later.
    pub fn record_measurement(&mut self, time: Nanos, measurement: Measurement) {
        self.collector.record_measurement(time.max(self.recorder.get_watermark()), measurement);
    }

    pub fn finish(mut self, report: EngineReport) -> Result<Summary> {
        Ok(self.recorder.finish([&mut self.collector], &mut self.audit, report)?)
    }
}
