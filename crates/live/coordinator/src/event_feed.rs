//! Gives the checker each of the nodes' events exactly once, also across replays.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use slotsim_agent::event_sink::EventSink;
use slotsim_agent::tail::{EventSource, LogTail, is_log_damaged};
use slotsim_control::host_state::HostState;
use slotsim_control::layout::iter_nodes;
use slotsim_control::plan::Plan;
use slotsim_results::{EventCollector, FailureKind, Measurement, Recorder};
use slotsim_supervisor::GenerationId;
use slotsim_types::{Config, Nanos, ProtocolTime, Slot};

use crate::remote::{ClusterClient, RemoteEvents};
use crate::replay::{ReplayGate, list_replayed_failures};
use crate::shared_plan::SharedPlan;

/// The event logs on this machine. They are opened only once the agent has repaired the ends that a power loss has torn.
struct LocalEvents {
    plan: Arc<SharedPlan>,
    config: Arc<Config>,
    start_time: ProtocolTime,
    tail: Option<LogTail>,
}

impl EventSource for LocalEvents {
    fn has_entries_until(&mut self, _time: ProtocolTime) -> bool {
        true
    }

    fn feed_until(&mut self, end_time: ProtocolTime, sink: &mut EventSink) -> Result<bool> {
        let LocalEvents { plan, config, start_time, tail } = self;
        let tail = match tail {
            Some(tail) => tail,
            None => {
                let replay_start = plan.get_copy().get_replay_start();
                tail.insert(LogTail::open(&plan.layout, config, iter_nodes(config), *start_time, replay_start)?)
            }
        };
        tail.clock_table.clone_from(&plan.get_copy().clock_table);
        tail.replayable_after = plan.get_copy().get_earliest_replay_time();
        tail.consume_until(end_time, |node, entry| sink.add_entry(node, entry))
    }

    fn reopen_logs(&mut self, start_time: ProtocolTime) -> Result<()> {
        (self.start_time, self.tail) = (start_time, None);
        Ok(())
    }
}

pub struct EventFeed {
    source: Box<dyn EventSource + Send>,
    sink: EventSink,
    pub plan: Arc<SharedPlan>,
    gate: Arc<ReplayGate>,
    /// The result of [`ReplayGate::get_open_generation`] under which `source` was opened.
    generation: GenerationId,
    /// The latest reading of the clock outside a replay, and when it was first seen.
    clock_reading: (ProtocolTime, Instant),
    /// The end of the latest read that has caused a replay.
    damage_time: Option<ProtocolTime>,
}

impl EventFeed {
    /// Continues from the watermark of `recorder`. Without a `cluster_client` the event logs are on this machine.
    pub fn open(
        recorder: &Recorder,
        plan: Arc<SharedPlan>,
        gate: Arc<ReplayGate>,
        cluster_client: Option<&Arc<ClusterClient>>,
    ) -> Result<EventFeed> {
        let (config, start_time) = (recorder.get_options().config.clone(), recorder.get_watermark());
        let source: Box<dyn EventSource + Send> = match cluster_client {
            Some(client) => {
                let (gate, observed_gate) = (gate.clone(), gate.clone());
                let get_generation_number =
                    move || observed_gate.supervisor.get().map_or(0, |it| it.get_sealed_generation_number());
                let notify_supervisor = move |input| _ = gate.supervisor.get().map(|it| it.send_input(input));
                Box::new(RemoteEvents::start(
                    client.clone(),
                    &plan.layout,
                    &config,
                    start_time,
                    notify_supervisor,
                    get_generation_number,
                )?)
            }
            None => Box::new(LocalEvents { plan: plan.clone(), config, start_time, tail: None }),
        };
        let host_index = plan.get_copy().iter_remaining_hosts().next().unwrap_or(0);
        let time = HostState::read(&plan.layout, host_index).unwrap_or_default().time.max(start_time);
        let age = Duration::from_nanos(HostState::measure_age(&plan.layout, host_index) as u64);
        let clock_reading = (time, Instant::now().checked_sub(age).unwrap_or_else(Instant::now));
        let (sink, generation) = (EventSink::new(recorder), GenerationId::default());
        Ok(EventFeed { source, sink, plan, gate, generation, clock_reading, damage_time: None })
    }

    pub fn get_collector(&mut self) -> &mut EventCollector {
        self.sink.get_collector()
    }

    pub fn has_entries_until(&mut self, time: ProtocolTime) -> bool {
        self.source.has_entries_until(time)
    }

    /// Returns whether no replay has begun since the logs were opened.
    pub fn is_current(&self) -> bool {
        self.gate.get_open_generation() == Some(self.generation)
    }

    /// Collects the entries before `end_time`. Returns whether a log has later ones, or `None` if a replay has begun, after
    /// which [`EventFeed::follow_replays`] discards the collected entries.
    pub fn collect_until(&mut self, end_time: ProtocolTime) -> Result<Option<bool>> {
        let result = self.source.feed_until(end_time, &mut self.sink);
        // A replay writes the unchecked part of every log again.
        if result.as_ref().is_err_and(is_log_damaged)
            && self.plan.get_copy().can_replay()
            && self.is_current()
            && self.damage_time < Some(end_time)
        {
            self.damage_time = Some(end_time);
            self.gate.request_replay();
        }
        if self.is_current() { result.map(Some) } else { Ok(None) }
    }

    /// Discards the collected entries, which are invalid if a replay has overlapped their read.
    pub fn discard_entries(&mut self, recorder: &Recorder) {
        self.sink = EventSink::new(recorder);
    }

    /// Returns the digest of the events since the previous call.
    pub fn take_digest(&mut self) -> u64 {
        self.sink.take_digest()
    }

    /// Returns false during a replay. After one, it verifies the replay, lists its failures and continues at the watermark.
    pub fn follow_replays(&mut self, recorder: &mut Recorder) -> Result<bool> {
        let time = self.plan.get_copy().get_time();
        let Some(generation) = self.gate.get_open_generation() else { return Ok(false) };
        if generation == self.generation {
            if let Some(time) = time.filter(|&time| time != self.clock_reading.0) {
                self.clock_reading = (time, Instant::now());
            }
            return Ok(true);
        }
        let plan = self.plan.get_copy();
        self.generation = generation;
        let mismatch = self.find_mismatch(recorder, plan.get_replay_start());
        if !self.is_current() {
            return Ok(false);
        }
        self.discard_entries(recorder);
        if let Some(slot) = mismatch? {
            let (kind, time) = (FailureKind::ReplayMismatch, recorder.get_options().config.get_slot_start(slot));
            let failure = Measurement::UnplannedFailure { kind, node: None, host: None, wall_time_lost: 0 };
            self.sink.get_collector().record_measurement(time, failure);
        }
        self.record_failures(&plan, recorder)?;
        self.clock_reading.1 = Instant::now();
        Ok(true)
    }

    /// Lists the failures that the generations of `plan` have replayed, unless `recorder` has them.
    pub fn record_failures(&self, plan: &Plan, recorder: &mut Recorder) -> slotsim_results::Result<()> {
        let (Some(log), (time, seen_at)) = (&plan.log, self.clock_reading) else { return Ok(()) };
        let seen_at = self.gate.unrecorded_stall_start.lock().take().map_or(seen_at, |start| start.min(seen_at));
        let outage = (time.max(recorder.get_watermark()), seen_at.elapsed().as_nanos() as Nanos);
        let failures =
            list_replayed_failures(&log.lineage, recorder.get_generation_number(), outage, !plan.hosts.is_empty());
        recorder.add_replays(plan.generation.number, failures)?;
        recorder.sync_recording()
    }

    /// Continues with the entries from `time` on.
    pub fn reopen_logs(&mut self, time: ProtocolTime) -> Result<()> {
        self.source.reopen_logs(time)
    }

    /// Returns the next entries, which are those of the checked `slot`. Returns `None` unless the logs still have the events
    /// that `recorder` has checked.
    pub fn read_checked_slot(&mut self, recorder: &Recorder, slot: Slot) -> Option<EventCollector> {
        let (digest, mut sink) = (recorder.get_event_digest(slot)?, EventSink::new(recorder));
        self.source.feed_until(recorder.get_options().config.get_slot_start(slot + 1), &mut sink).ok()?;
        (sink.take_digest() == digest).then(|| std::mem::replace(sink.get_collector(), recorder.create_collector()))
    }

    /// Reads the logs again from `replay_start` to the watermark, and returns the first slot whose events have changed.
    fn find_mismatch(&mut self, recorder: &Recorder, replay_start: Option<ProtocolTime>) -> Result<Option<Slot>> {
        let (config, mut mismatch) = (&recorder.get_options().config, None);
        let open_slot = config.get_slot_at(recorder.get_watermark());
        let first_slot = replay_start.map_or(open_slot, |time| open_slot.min(config.get_slot_at(time) + 1));
        self.source.reopen_logs(recorder.get_watermark().min(config.get_slot_start(first_slot)))?;
        for slot in (first_slot.0..open_slot.0).map(Slot) {
            self.sink = EventSink::new(recorder);
            if self.collect_until(config.get_slot_start(slot + 1))?.is_none() {
                break;
            }
            if recorder.get_event_digest(slot).is_some_and(|digest| digest != self.sink.take_digest()) {
                mismatch.get_or_insert(slot);
            }
        }
        Ok(mismatch)
    }
}
