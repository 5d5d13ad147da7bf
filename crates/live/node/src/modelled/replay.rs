//! Saves a running node, and replays from a saved one.

use super::connection::SwitchConnection;
use super::driver::{DriverState, ModelDriver};
use super::engine::{EngineState, LiveEngine};
use crate::NodeError;
use crate::process::Process;
use crate::recovery::part::{ReplayOutcome, SavedFiles};
use crate::recovery::requests::{Replay, Response};
use crate::replayed_log::ReplayedLog;
use slotsim_machine::Engine;
use slotsim_state::{LoadResult, SavedState, Saver};
use slotsim_store::{HistoryDigest, Store};
use slotsim_types::{ProtocolTime, Status};

impl<'a> ModelDriver<'a> {
    /// Returns the state of a [`crate::NodePart`].
    pub fn save_state(&mut self, time: ProtocolTime) -> Result<Response<SavedState>, NodeError> {
        if self.engine.process.is_replaying() || !self.is_at_barrier(time) {
            return Ok(Err(format!("it is not at a barrier at {time} ns")));
        }
        let ModelDriver { state, engine, model: _, has_unpublished_state: _ } = self;
        let (process, store, engine_state) = engine.split_state();
        process.log.start_segment()?;
        let files = match SavedFiles::new(store.save_checkpoint(time)?, &process.arguments.event_log, time) {
            Ok(files) => files,
            Err(error) => return Ok(Err(error.to_string())),
        };
        let mut saver = Saver::default();
        saver.save_value(&(files, ReplayOutcome::Running));
        saver.save_value(&process.incarnation);
        saver.save_value(state);
        saver.save_value(engine_state);
        Ok(Ok(saver.into()))
    }

    /// Loads the checkpoint of `replay`, and answers that request.
    pub fn start_replay(
        process: &'a mut Process,
        connection: &'a mut SwitchConnection,
        open_store: Option<Store>,
        Replay { start_time, end_time, part, is_store_lost, is_unverified, generation, number }: Replay,
    ) -> Result<ModelDriver<'a>, NodeError> {
        let schedule = process.environment.get_schedule();
        let is_crashed = schedule.find_crash_mode(process.id, end_time - 1).is_some();
        if is_crashed {
            process.api.withdraw_status();
        }
        process.api.set_paused(!is_crashed && schedule.has_pause(process.id, end_time - 1));
        process.replay_number = number;
        (process.replay_end_time, process.published_status) = (end_time, Status::default());
        process.is_repaired = false;

        let loaded = part.map(|part| load_state(process, &part.state, start_time));
        let (files, states) = loaded.transpose().map_err(NodeError::InvalidCheckpoint)?.unzip();
        let (checkpoint, early_entries) = files.map(|files| (files.store, files.early_entries)).unzip();
        let is_compared = !is_store_lost && !is_unverified;
        let log =
            process.replayed_log.insert(ReplayedLog::open(&process.arguments.event_log, start_time, is_compared)?);
        early_entries.into_iter().flatten().for_each(|entry| log.append_entry(entry));
        process.arguments.generation = Some(generation);
        process.publish_log_length();
        let (arguments, config, checkpoint) = (&process.arguments, process.config.clone(), checkpoint.as_ref());
        let mut store = match open_store {
            Some(mut store) => store.rewind(checkpoint).map(|()| store)?,
            None => {
                let external_paths = process.get_external_store_paths();
                Store::open_for_replay(&arguments.data_directory, config, process.id, external_paths, checkpoint)?
            }
        };
        if is_unverified {
            store.skip_replay_comparison();
        }

        let driver = match states {
            Some((state, engine_state)) => {
                let mut engine = LiveEngine::new(process, connection, store, engine_state, start_time - 1);
                engine.load_fault_actions(engine.process.config.get_slot_start(state.first_unloaded_slot));
                state.machine.iter_unfinished_proofs().try_for_each(|(block, time)| engine.start_proof(block, time))?;
                ModelDriver::new(state, engine)
            }
            None => ModelDriver::start(process, connection, (store, None), start_time)?,
        };
        crate::sys::release_freed_memory();
        driver.engine.connection.send_response(Ok(()))?;
        Ok(driver)
    }

    fn check_replay_end(&self, number: u64) -> Response<()> {
        if number != self.engine.process.replay_number || !self.is_at_barrier(self.engine.process.replay_end_time) {
            return Err(format!("it is not at the end of replay {number}"));
        }
        Ok(())
    }

    /// Returns the history that [`ModelDriver::finish_replay`] writes to the store.
    pub fn get_replayed_history(&self, number: u64) -> Response<HistoryDigest> {
        self.check_replay_end(number).map(|()| self.engine.store.get_history_digest())
    }

    /// Verifies that the replay has repeated everything in the store and the event log, and then replaces their contents.
    pub fn finish_replay(&mut self, number: u64) -> Result<Response<ReplayOutcome>, NodeError> {
        if let Err(cause) = self.check_replay_end(number) {
            return Ok(Err(cause));
        }
        let LiveEngine { process, store, connection, .. } = &mut self.engine;
        if let Some(log) = process.replayed_log.take() {
            log.check_completeness()?;
            connection.report_wait()?;
            if slotsim_regeneration::is_unrebuilt(&process.arguments.data_directory) {
                store.skip_full_scrub();
            }
            // A restart judges by the store alone whether the node has the replay, so the events must be durable first.
            store.ensure_verified()?;
            process.log = log.write_file()?;
            store.finish_replay(process.arguments.generation)?;
            process.publish_log_length();
        }
        self.has_unpublished_state = true;
        let outcome = ReplayOutcome::new(&self.state.machine);
        // The agent applies a crash at the end time without another grant, so the node handles it now.
        self.run_until(self.state.horizon, &[])?;
        Ok(Ok(outcome))
    }
}

/// Returns the time to report instead of `next_time`. It stays before the end of a replay until this node has verified the whole
/// replay, so that the watermark reaches that end on no host, and no node writes its store, if the replay differs anywhere.
pub fn gate_replay_end(
    process: &Process,
    store: &mut Store,
    horizon: ProtocolTime,
    next_time: ProtocolTime,
) -> Result<ProtocolTime, NodeError> {
    let end_time = process.replay_end_time;
    let Some(log) = process.replayed_log.as_ref().filter(|_| next_time >= end_time) else { return Ok(next_time) };
    // A message can still arrive after `horizon`.
    if horizon < end_time - 1 {
        return Ok(end_time - 1);
    }
    log.check_completeness()?;
    store.ensure_verified()?;
    Ok(next_time)
}

fn load_state(
    process: &mut Process,
    saved: &SavedState,
    time: ProtocolTime,
) -> LoadResult<(SavedFiles, (DriverState, EngineState))> {
    let (environment, config) = (&process.environment, &process.config);
    let inputs = environment.create_load_environment();
    let mut loader = saved.create_loader(&inputs);
    let (files, outcome): (SavedFiles, ReplayOutcome) = loader.load_value()?;
    if outcome != ReplayOutcome::Running {
        let machine = environment.create_stopped_machine(time - 1, outcome == ReplayOutcome::FailedWrite);
        return Ok((files, (DriverState::new(config, machine, time), EngineState::new(time))));
    }
    process.incarnation = loader.load_value()?;
    let (mut state, engine_state): (DriverState, EngineState) = loader.load_value()?;
    state.machine.update_trace_offset();
    Ok((files, (state, engine_state)))
}
