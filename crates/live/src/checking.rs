//! Runs the checker over the nodes' event logs and stores, one slot at a time.

use std::sync::Arc;

use anyhow::Result;
use slotsim_backend::RealBackend;
use slotsim_node::Genesis;
use slotsim_results::{
    Collector, EngineReport, Findings, Measurement, Progress, Recorder, RecorderOptions, RetrievalResult, RunDirectory,
    Summary,
};
use slotsim_scenario::{Scenario, SharedFaultSchedule};
use slotsim_types::{Backend, Config, Nanos, NodeId, Slot};

use crate::audit::{LocalStores, StoreAudit, Stores};
use crate::layout::{Layout, iter_nodes};
use crate::probe::RetrievalProbe;
use crate::remote::{Fleet, RemoteEvents};
use crate::tail::{EventSource, LogTail};

/// A rebuild costs as much CPU time as a few percent of a slot, so one is requested only this often.
const PROBE_INTERVAL_SLOTS: u64 = 5;

/// Returns a backend that verifies and cannot sign.
pub fn create_backend(genesis: &Genesis) -> Result<Arc<dyn Backend>> {
    Ok(Arc::new(RealBackend::new(genesis.config.clone(), &genesis.public_keys, [])?))
}

pub struct StreamingCheck {
    config: Arc<Config>,
    backend: Arc<dyn Backend>,
    recorder: Recorder,
    collector: Collector,
    tail: Box<dyn EventSource>,
    audit: StoreAudit,
    probe: Option<RetrievalProbe>,
}

impl StreamingCheck {
    /// Starts recording, or continues from the recorded evidence if `is_resumed`. Without a `fleet` the nodes' files
    /// are in `directory`.
    pub fn open(
        directory: &RunDirectory,
        scenario: &Scenario,
        genesis: &Genesis,
        faults: SharedFaultSchedule,
        fleet: Option<&Arc<Fleet>>,
        is_resumed: bool,
    ) -> Result<StreamingCheck> {
        let (layout, config) = (Layout::new(directory.get_path())?, genesis.config.clone());
        let backend = create_backend(genesis)?;
        let options = RecorderOptions {
            config: config.clone(),
            backend: backend.clone(),
            slot_count: scenario.get_slot_count(),
            faults,
            trace: scenario.get_trace_filter().cloned(),
        };
        let recorder =
            if is_resumed { Recorder::resume(directory, options) } else { Recorder::create(directory, options) }?;
        let watermark = recorder.get_watermark();
        let (tail, stores): (Box<dyn EventSource>, Arc<dyn Stores>) = match fleet {
            Some(fleet) => (Box::new(RemoteEvents::start(fleet.clone(), &config, watermark)?), fleet.clone()),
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
    pub fn start_following(&mut self, genesis: Arc<Genesis>) {
        self.audit.stores.set_parallel(false);
        self.probe = Some(RetrievalProbe::start(genesis, self.backend.clone(), self.audit.clone()));
    }

    /// Discards the retrieval in progress, which the shutdown of the nodes would make fail.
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
        if let Some(probe) = &self.probe {
            let is_excused = |result: &Measurement| {
                matches!(result, Measurement::Retrieval { result: RetrievalResult::Failed, .. })
                    && self.tail.has_recent_outage()
            };
            for result in probe.take_results().filter(|result| !is_excused(result)) {
                self.collector.record_measurement(slot_end - 1, result);
            }
            if slot.0.is_multiple_of(PROBE_INTERVAL_SLOTS) {
                probe.request_retrieval(self.get_progress().saved_slot);
            }
        }
        Ok(self.recorder.advance([&mut self.collector], slot_end, &mut self.audit)?)
    }

    /// Reads the logs of stopped nodes to their end, and returns the latest time that they cover. The slot that
    /// contains that time stays open.
    pub fn drain_logs(&mut self) -> Result<Nanos> {
        while self.tail.feed_until(self.config.get_slot_start(self.get_open_slot() + 1), &mut self.collector)? {
            self.check_open_slot()?;
        }
        Ok(self.tail.get_latest_time().max(self.recorder.get_watermark()).max(0))
    }

    /// Records the end of nodes whose host could not record it.
    pub fn record_nodes_down(&mut self, nodes: impl IntoIterator<Item = NodeId>, time: Nanos) {
        nodes.into_iter().for_each(|node| self.collector.record_measurement(time, Measurement::NodeDown(node)));
    }

    pub fn finish(mut self, report: EngineReport) -> Result<Summary> {
        Ok(self.recorder.finish([&mut self.collector], &mut self.audit, report)?)
    }
}
