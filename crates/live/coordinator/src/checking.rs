//! Runs the checker over the nodes' event logs and stores, one slot at a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::Result;
use slotsim_agent::audit::{LocalStores, StoreAudit, Stores};
use slotsim_agent::probe::{ProbeTarget, RetrievalProbe, count_retrievals};
use slotsim_backend::RealBackend;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::plan::{MAX_SETTLING_SLOTS, MAX_UNCHECKED_SLOTS, Plan};
use slotsim_node::Genesis;
use slotsim_results::{
    EngineReport, EventCollector, Findings, Measurement, Progress, Recorder, RecorderOptions, RunDirectory, Summary,
    is_disrupted,
};
use slotsim_scenario::{FaultSchedule, Scenario, SharedFaultSchedule};
use slotsim_types::{Backend, Config, ProtocolTime, Slot};

use crate::event_feed::EventFeed;
use crate::probed_run::ProbedRun;
use crate::remote::ClusterClient;
use crate::replay::{
    CheckpointKeeper, GatedStores, ReplayGate, fetch_checkpoint, remove_checkpoints, resume_recorder,
    resume_recorder_with_inputs,
};
use crate::shared_plan::SharedPlan;

/// On the wall clock, no retrieval starts this many slots after the final one. That leaves it the 9 slots of its timeout.
const MAX_PROBE_SETTLING_SLOTS: u64 = MAX_SETTLING_SLOTS - 9;

/// Returns a backend that verifies and cannot sign.
pub fn create_backend(genesis: &Genesis) -> Result<Arc<dyn Backend>> {
    Ok(Arc::new(RealBackend::new(genesis.config.clone(), &genesis.public_keys, [])?))
}

pub fn create_recorder_options(
    scenario: &Scenario,
    genesis: &Genesis,
    faults: SharedFaultSchedule,
) -> Result<RecorderOptions> {
    Ok(RecorderOptions { faults, ..RecorderOptions::new(scenario, genesis.config.clone(), create_backend(genesis)?) })
}

/// On the protocol clock the machine model logs every change of a validator's shards, which a ledger can follow.
pub fn apply_clock_rules(recorder: &mut Recorder, clock: ClockMode) {
    match clock {
        ClockMode::Wall => recorder.enable_wall_clock_rules(),
        _ => recorder.enable_ledger(),
    }
}

pub struct StreamingCheck {
    config: Arc<Config>,
    backend: Arc<dyn Backend>,
    faults: SharedFaultSchedule,
    directory: RunDirectory,
    options: RecorderOptions,
    recorder: Recorder,
    /// Has what the coordinator measures.
    collector: EventCollector,
    events: EventFeed,
    pub gate: Arc<ReplayGate>,
    pub checkpoints: Arc<CheckpointKeeper>,
    stores: Arc<GatedStores>,
    audit: StoreAudit,
    probe: Option<(RetrievalProbe, Arc<ProbedRun>)>,
    /// The latest result of [`StreamingCheck::find_clock_limit`], with its open slot and its fault schedule.
    clock_limit: Option<(Slot, Arc<FaultSchedule>, ProtocolTime)>,
}

impl StreamingCheck {
    /// Continues from the watermark of `recorder`. Without a `cluster_client` the nodes' files are in `directory`.
    pub fn open(
        directory: &RunDirectory,
        recorder: Recorder,
        plan: &Arc<SharedPlan>,
        cluster_client: Option<&Arc<ClusterClient>>,
        interrupt: Arc<AtomicBool>,
    ) -> Result<StreamingCheck> {
        let options = recorder.get_options().clone();
        let RecorderOptions { config, backend, faults, .. } = options.clone();
        let stores: Arc<dyn Stores> = match cluster_client {
            Some(cluster_client) => cluster_client.clone(),
            None => Arc::new(LocalStores::open(&config, |_| &plan.layout).require_run_directory(directory)),
        };
        let gate = ReplayGate::new(plan.clone(), cluster_client.cloned(), interrupt);
        let checkpoints = Arc::<CheckpointKeeper>::default();
        let stores = Arc::new(GatedStores::new(stores, gate.clone(), checkpoints.clone()));
        Ok(StreamingCheck {
            events: EventFeed::open(&recorder, plan.clone(), gate.clone(), cluster_client)?,
            audit: StoreAudit::new(&config, stores.clone()),
            stores,
            gate,
            checkpoints,
            collector: recorder.create_collector(),
            probe: None,
            clock_limit: None,
            config,
            backend,
            faults,
            directory: directory.clone(),
            options,
            recorder,
        })
    }

    /// Call once the generation of `plan` has started. A run directory that is older than the checkpoint of its replay gets
    /// the results from the hosts of `cluster`, because the event logs of a lost host begin there.
    pub fn start_checkpoints(&mut self, plan: &Plan, cluster: Option<&ClusterSettings>) -> Result<()> {
        let replay = plan
            .get_replay()
            .filter(|replay| replay.checkpoint.id.time > self.recorder.get_watermark().max(ProtocolTime::ZERO));
        if let Some((cluster, replay)) = cluster.zip(replay)
            // The hosts may have the results of another coordinator, which lack that violation.
            && !self.get_progress().has_violation
            && fetch_checkpoint(&self.directory, &self.options, cluster, replay)?
        {
            self.recorder = resume_recorder(&self.directory, self.options.clone())?;
            apply_clock_rules(&mut self.recorder, plan.clock);
        }
        self.checkpoints.start_writer(&self.directory, &self.recorder, cluster.cloned())
    }

    /// Returns false while a replay keeps the check from continuing.
    pub fn follow_replays(&mut self) -> Result<bool> {
        Ok(self.restore_measurements()? && self.events.follow_replays(&mut self.recorder)?)
    }

    /// Derives the measurements that `resume` has found in no file from the event logs. Returns false during a replay, and
    /// if the stop of the run may have ended a read, which the next `resume` repeats.
    fn restore_measurements(&mut self) -> Result<bool> {
        let Some(first_slot) = self.recorder.get_first_unmeasured_slot() else { return Ok(true) };
        let Some(generation) = self.gate.get_open_generation() else { return Ok(false) };
        let start_time = self.config.get_slot_start(first_slot);
        self.events.reopen_logs(if first_slot > Slot::GENESIS { start_time } else { ProtocolTime::MIN })?;
        let mut read_inputs =
            |slot| (slot >= first_slot).then(|| self.events.read_checked_slot(&self.recorder, slot)).flatten();
        let mut recorder = resume_recorder_with_inputs(&self.directory, self.options.clone(), &mut read_inputs)?;
        self.events.reopen_logs(self.recorder.get_watermark())?;
        let is_abandoned = recorder.get_first_unmeasured_slot().is_some() && self.gate.is_run_stopping();
        if is_abandoned || self.gate.get_open_generation() != Some(generation) {
            return Ok(false);
        }
        apply_clock_rules(&mut recorder, self.events.plan.get_copy().clock);
        self.recorder = recorder;
        if self.recorder.get_first_unmeasured_slot().is_some() {
            self.recorder.abandon_measurements()?;
        }
        Ok(true)
    }

    /// Returns the first slot that is not checked.
    pub fn get_open_slot(&self) -> Slot {
        self.config.get_slot_at(self.recorder.get_watermark())
    }

    /// Returns the time up to which the nodes may run before the open slot is checked.
    ///
    /// A fault that damages a disk waits for the audits of the earlier slots, and the repairs wait for the audit of its own.
    pub fn find_clock_limit(&mut self) -> ProtocolTime {
        let (slot, schedule) = (self.get_open_slot(), self.faults.load().clone());
        if let Some((known_slot, known_schedule, limit)) = &self.clock_limit
            && *known_slot == slot
            && Arc::ptr_eq(known_schedule, &schedule)
        {
            return *limit;
        }
        let limit = match self.recorder.find_disk_damage_slot(slot + MAX_UNCHECKED_SLOTS) {
            Some(damage_slot) => self.config.get_slot_start(damage_slot.max(slot + 1)) - 1,
            None => self.config.get_slot_start(slot + MAX_UNCHECKED_SLOTS),
        };
        self.clock_limit.insert((slot, schedule, limit)).2
    }

    pub fn get_progress(&self) -> Progress {
        self.recorder.get_progress()
    }

    pub fn get_findings(&self) -> Findings {
        self.recorder.get_findings()
    }

    /// See [`StoreAudit::step_count`].
    pub fn get_step_count(&self) -> Arc<AtomicU64> {
        self.audit.step_count.clone()
    }

    /// Prepares for running beside the nodes: on the wall clock it audits on one thread. It samples payloads over HTTP.
    pub fn start_following(&mut self, genesis: Arc<Genesis>, plan: Arc<SharedPlan>) {
        self.audit.stores.set_parallel(plan.get_copy().clock != ClockMode::Wall);
        let mut audit = self.audit.clone();
        audit.step_count = Arc::default();
        let run = Arc::new(ProbedRun { genesis, plan, gate: self.gate.clone() });
        self.probe = Some((RetrievalProbe::start(&self.config, run.clone(), self.backend.clone(), audit), run));
    }

    /// Discards the retrievals in progress, which the shutdown of the nodes would make fail.
    pub fn stop_following(&mut self) {
        self.audit.stores.set_parallel(true);
        self.probe = None;
    }

    pub fn has_entries_until(&mut self, time: ProtocolTime) -> bool {
        self.events.has_entries_until(time)
    }

    /// Checks the open slot, which must have ended. Returns false if a replay has begun instead.
    pub fn check_open_slot(&mut self) -> Result<bool> {
        let slot = self.get_open_slot();
        let slot_end = self.config.get_slot_start(slot + 1);
        if self.events.collect_until(slot_end)?.is_none() {
            return Ok(false);
        }
        self.recorder.add_event_digest(self.events.take_digest())?;
        self.audit.count_step();
        self.sample_retrievals(slot);
        self.audit.clock_time = self.probe.as_ref().and_then(|(_, run)| run.get_time());
        self.recorder.advance([&mut self.collector, self.events.get_collector()], slot_end, &mut self.audit)?;
        self.recorder.sync_recording()?;
        *self.stores.audited_slot.lock() = self.recorder.get_audited_slot();
        self.checkpoints.save_due_checkpoint(&mut self.recorder).map(|()| true)
    }

    /// Records the retrievals that ended by the end of `slot`, and requests the next ones.
    fn sample_retrievals(&mut self, slot: Slot) {
        let Some((probe, run)) = &mut self.probe else { return };
        let progress = self.recorder.get_progress();
        for (time, result) in probe.take_results(self.config.get_slot_start(slot + 1), progress.saved_slot) {
            self.collector.record_measurement(time, result);
        }
        // The check of a slot takes place during the next one.
        let request_count =
            count_retrievals(slot, progress.has_down_node || is_disrupted(&self.faults.load(), slot + 1));
        // On the protocol clock, the nodes' seeded retrievals decide when the run may end.
        let plan = run.plan.get_copy();
        let (is_wall_clock, final_slot) =
            (plan.clock == ClockMode::Wall, plan.get_final_slot(&self.config, &self.options.scenario));
        // The last retrievals need time to end before the hosts stop, and a pending one must cause no further one.
        let end_slot = final_slot + if progress.have_nodes_caught_up { 0 } else { MAX_SETTLING_SLOTS / 2 };
        let clock_slot = run.get_time().map(|time| self.config.get_slot_at(time));
        if !is_wall_clock || can_start_wall_retrieval(slot, clock_slot, final_slot, end_slot) {
            (0..request_count).for_each(|_| probe.request_retrieval(progress.saved_slot));
        }
        if is_wall_clock {
            for measurement in probe.measure_pending_retrievals() {
                self.collector.record_measurement(self.config.get_slot_start(slot + 1) - 1, measurement);
            }
        }
    }

    /// Returns the time at which the run ends, as a virtual run does, unless a verdict needs further slots.
    /// Returns `None` if the run is no function of its inputs, and so continues until its nodes have settled.
    pub fn find_exact_end(&self, clock: ClockMode) -> Option<ProtocolTime> {
        let is_exact = clock != ClockMode::Wall && !self.get_progress().is_disturbed;
        is_exact.then(|| self.config.get_slot_start(self.options.scenario.get_final_slot() + 1))
    }

    pub fn has_reached_exact_end(&self, clock: ClockMode) -> bool {
        self.find_exact_end(clock).is_some_and(|time| self.config.get_slot_start(self.get_open_slot()) >= time)
            && !self.get_progress().has_open_verdict()
    }

    /// Reads the logs of stopped nodes to their end. The slot of the last entry stays open. A failure during the stop
    /// causes a replay, which rewrites the logs.
    pub fn drain_logs(&mut self) -> Result<()> {
        while self.gate.wait_until_open().is_some() {
            if !self.follow_replays()? {
                if self.recorder.get_first_unmeasured_slot().is_some() && self.gate.is_run_stopping() {
                    break;
                }
                continue;
            }
            match self.events.collect_until(self.config.get_slot_start(self.get_open_slot() + 1))? {
                Some(true) => _ = self.check_open_slot()?,
                Some(false) => return Ok(()),
                None => {}
            }
        }
        self.events.discard_entries(&self.recorder);
        Ok(())
    }

    /// Records what the coordinator has measured at `time`, or in the open slot if that is later. A failure that
    /// disturbs the run keeps its time, which `disturbed_from_slot` needs.
    pub fn record_measurement(&mut self, time: ProtocolTime, measurement: Measurement) {
        let is_disturbance = matches!(measurement, Measurement::UnplannedFailure { kind, .. } if kind.is_disturbing());
        let time = if is_disturbance { time } else { time.max(self.recorder.get_watermark()) };
        self.collector.record_measurement(time, measurement);
    }

    pub fn finish(mut self, mut report: EngineReport) -> Result<Summary> {
        if report.is_complete {
            self.audit.stores.start_final_audit();
        } else {
            self.checkpoints.save_local_checkpoint(&mut self.recorder)?;
        }
        self.checkpoints.stop_writer();
        self.collector.merge_from(self.events.get_collector());
        // A host can fail after the last slot too.
        let record_failures = |recorder: &mut _| self.events.record_failures(&self.events.plan.get_copy(), recorder);
        let result =
            self.recorder.finish_with_callback([&mut self.collector], &mut self.audit, report.clone(), record_failures);
        match result.map(|(summary, _)| summary) {
            Err(error) if self.audit.stores.check_access().is_err() => {
                report.failures.push(error.to_string());
                finish_recording(&self.directory, self.options, &mut self.audit, report)
            }
            Ok(summary) if report.is_complete => remove_checkpoints(&self.directory).map(|()| summary),
            result => Ok(result?),
        }
    }

    /// Writes incomplete results after a check that was abandoned in the middle of a slot.
    pub fn finish_abandoned(mut self, report: EngineReport) -> Result<Summary> {
        self.checkpoints.stop_writer();
        self.recorder.sync_recording()?;
        drop(self.recorder);
        finish_recording(&self.directory, self.options, &mut self.audit, report)
    }
}

/// The hosts stop by the wall clock, which is in `clock_slot`, however far `checked_slot` lags.
fn can_start_wall_retrieval(checked_slot: Slot, clock_slot: Option<Slot>, final_slot: Slot, end_slot: Slot) -> bool {
    checked_slot < end_slot && clock_slot < Some(final_slot + MAX_PROBE_SETTLING_SLOTS)
}

/// Writes incomplete results from the recording alone, which holds nothing that an abandoned read has returned.
fn finish_recording(
    directory: &RunDirectory,
    options: RecorderOptions,
    audit: &mut StoreAudit,
    report: EngineReport,
) -> Result<Summary> {
    Ok(resume_recorder(directory, options)?.finish([], audit, EngineReport { is_complete: false, ..report })?)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use slotsim_channel::ServiceKey;
    use slotsim_results::RunState;
    use slotsim_types::NodeId;

    use super::*;
    use slotsim_control::layout::Layout;
    use slotsim_control::setup::{create_genesis, parse_scenario};

    #[test]
    fn lagging_check_starts_no_retrieval_shortly_before_the_hosts_stop() {
        let can_start =
            |checked, clock: Option<u64>| can_start_wall_retrieval(Slot(checked), clock.map(Slot), Slot(20), Slot(20));
        assert!(can_start(3, None) && can_start(3, Some(4)) && can_start(3, Some(40)));
        assert!(!can_start(3, Some(41)) && !can_start(3, Some(100)) && !can_start(20, Some(21)));
    }

    #[test]
    fn fault_that_damages_a_disk_waits_for_the_audits_before_it() {
        for (disk_mode, expected_limits) in [
            ("empty", [(3, 0), (4, -1), (4, -1), (4, -1), (5, -1), (8, 0)]),
            ("keep", [3, 4, 5, 6, 7, 8].map(|slot| (slot, 0))),
        ] {
            let fault = format!("{{ kind = 'crash', validators = '0', slots = '3', disk = '{disk_mode}' }}");
            let text = format!("slots = 9\nvalidators.count = 4\nbuilders.count = 1\nfaults = [{fault}]");
            let (root, scenario) = (tempfile::tempdir().unwrap(), parse_scenario(&text).unwrap());
            let directory = RunDirectory::create(Some(root.path()), "test", crate::ENGINE_NAME, &text).unwrap();
            let genesis = create_genesis(&scenario, Vec::new()).unwrap().0;
            let options =
                create_recorder_options(&scenario, &genesis, scenario.create_shared_fault_schedule()).unwrap();
            let plan = SharedPlan::new(Layout::new(root.path()).unwrap(), Plan::default());
            let mut audit =
                StoreAudit::new(&genesis.config, Arc::new(LocalStores::open(&genesis.config, |_| &plan.layout)));
            let mut check =
                StreamingCheck::open(&directory, Recorder::new_in_memory(options), &plan, None, Arc::default())
                    .unwrap();
            for (slot, (limit_slot, offset)) in (0..).map(Slot).zip(expected_limits) {
                let expected = genesis.config.get_slot_start(Slot(limit_slot)) + offset;
                assert_eq!(check.find_clock_limit(), expected, "slot {slot} with disk mode {disk_mode}");
                check.recorder.advance([], genesis.config.get_slot_start(slot + 1), &mut audit).unwrap();
            }
        }
    }

    #[test]
    fn interrupted_check_does_not_abandon_the_measurements_that_it_could_not_derive() {
        let (root, text) = (tempfile::tempdir().unwrap(), "slots = 9\nvalidators.count = 4\nbuilders.count = 1");
        let directory = RunDirectory::create(Some(root.path()), "test", crate::ENGINE_NAME, text).unwrap();
        let scenario = parse_scenario(text).unwrap();
        let genesis = create_genesis(&scenario, Vec::new()).unwrap().0;
        let options = create_recorder_options(&scenario, &genesis, scenario.create_shared_fault_schedule()).unwrap();
        let plan = SharedPlan::new(Layout::new(root.path()).unwrap(), Plan::default());
        let mut audit =
            StoreAudit::new(&genesis.config, Arc::new(LocalStores::open(&genesis.config, |_| &plan.layout)));
        let mut recorder = Recorder::create(&directory, options.clone()).unwrap();
        recorder.advance([], genesis.config.get_slot_start(Slot(3)), &mut audit).unwrap();
        drop(recorder);
        (0..4)
            .for_each(|index| std::fs::write(root.path().join(format!("measurements-{index}.bin")), "damage").unwrap());
        for is_interrupted in [true, false] {
            let recorder = resume_recorder(&directory, options.clone()).unwrap();
            let mut check =
                StreamingCheck::open(&directory, recorder, &plan, None, Arc::new(is_interrupted.into())).unwrap();
            check.drain_logs().unwrap();
            assert_eq!(check.recorder.get_first_unmeasured_slot(), is_interrupted.then_some(Slot::GENESIS));
            let summary = check.finish(EngineReport::default()).unwrap();
            assert_eq!(summary.to_string().contains("measurements-0.bin"), !is_interrupted, "{summary}");
        }
    }

    #[test]
    fn check_that_has_abandoned_a_read_of_a_host_still_writes_incomplete_results() {
        for finish_check in [StreamingCheck::finish, StreamingCheck::finish_abandoned] {
            let (root, text) = (tempfile::tempdir().unwrap(), "slots = 3\nvalidators.count = 4\nbuilders.count = 1");
            let directory = RunDirectory::create(Some(root.path()), "test", crate::ENGINE_NAME, text).unwrap();
            let (scenario, listener) = (parse_scenario(text).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
            let ((genesis, _), address) =
                (create_genesis(&scenario, Vec::new()).unwrap(), listener.local_addr().unwrap());
            let key = ServiceKey::generate().unwrap();
            let cluster = ClusterSettings::new(key, address, vec![address]);
            let plan = SharedPlan::new(Layout::default(), Plan::default());
            let client = ClusterClient::new(cluster, plan.clone(), &genesis.config, Arc::default()).unwrap();
            client.close_connections();
            let options =
                create_recorder_options(&scenario, &genesis, scenario.create_shared_fault_schedule()).unwrap();
            let recorder = Recorder::create(&directory, options).unwrap();
            let mut check = StreamingCheck::open(&directory, recorder, &plan, Some(&client), Arc::default()).unwrap();
            check.record_measurement(ProtocolTime::ZERO, Measurement::NodeDown(NodeId(0)));
            assert!(check.audit.stores.read_chain(NodeId(0), Slot::GENESIS, 1).is_none());

            finish_check(check, EngineReport { is_complete: true, ..EngineReport::default() }).unwrap();
            assert!(!directory.read_summary().unwrap().complete);
            assert_eq!(directory.read_manifest().unwrap().state, RunState::Incomplete);
        }
    }
}
