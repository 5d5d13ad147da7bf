//! Starts a node from its canonical state, and exports that state.

use super::connection::SwitchConnection;
use super::driver::{DriverState, ModelDriver};
use super::engine::{EngineState, LiveEngine};
use crate::NodeError;
use crate::encoding::decode_arrival;
use crate::process::Process;
use crate::recovery::part::ReplayOutcome;
use crate::recovery::requests::{LoadedNode, Response, StateExport, StateLoad, decode_values};
use crate::recovery::value_file::map_values;
use anyhow::{Context, Result};
use slotsim_machine::{
    EncodedNode, Engine, EventKind, NodeActivity, NodeActivityRef, NodeState, PendingEvent, QueuedEvent, Storage,
    encode_node,
};
use slotsim_store::Store;
use slotsim_switch::Route;
use slotsim_types::{Input, ProtocolTime};

impl<'a> ModelDriver<'a> {
    /// Returns the driver, which may be stopped, and the response to the request.
    pub fn load_state(
        process: &'a mut Process,
        connection: &'a mut SwitchConnection,
        StateLoad { slot, path, values }: StateLoad,
    ) -> Result<(ModelDriver<'a>, LoadedNode), NodeError> {
        let (config, id, start_time) = (process.config.clone(), process.id, process.config.get_slot_start(slot));
        let values = map_values(&path, values).with_context(|| format!("cannot map {path}"))?;
        let environment = process.environment.create_load_environment();
        let state = decode_values(values).and_then(|node: EncodedNode| node.decode(&environment));
        let NodeState { activity, events, disk } = state.map_err(NodeError::InvalidCheckpoint)?;
        let machine = match activity {
            NodeActivity::Running { machine, incarnation } => {
                process.incarnation = incarnation;
                machine
            }
            NodeActivity::Stopped { has_failed_write } => {
                process.environment.create_stopped_machine(start_time - 1, has_failed_write)
            }
        };
        let (directory, paths) = (&process.arguments.data_directory, process.get_external_store_paths());
        let store = Store::create_from_state(directory, config.clone(), id, paths, disk)?;
        let mut engine = LiveEngine::new(process, connection, store, EngineState::new(start_time), start_time - 1);
        machine.disk.journal.iter_unsynced_writes().try_for_each(|write| engine.observe_write(write))?;
        machine.iter_unfinished_proofs().try_for_each(|(block, time)| engine.start_proof(block, time))?;

        // The switch must hold the messages in flight, because the guided schedule waits for each arrival.
        let mut messages = Vec::new();
        for QueuedEvent { time, order, event: PendingEvent { input, kind } } in events {
            match (kind, input) {
                (EventKind::Arrival { .. }, Input::Message { from, message, .. }) => {
                    messages.push((Route { from, to: id, arrival: time, order }, message));
                }
                (kind, input) => *engine.schedule_event(time, order, kind) = input,
            }
        }
        let packets = engine.connection.encode_packets(messages.into_iter());
        let response =
            LoadedNode { outcome: ReplayOutcome::new(&machine), busy_time: machine.get_busy_time(), packets };
        let mut driver = ModelDriver::new(DriverState::new(&config, machine, start_time), engine);
        driver.has_unpublished_state = true;
        // The agent applies a crash at the start time without a grant, so the node handles it now.
        driver.run_until(start_time - 1, &[])?;
        Ok((driver, response))
    }

    /// Also completes the event log, because the state has no entries that are yet to be written.
    pub fn export_state(
        &mut self,
        StateExport { slot, packets }: StateExport,
    ) -> Result<Response<EncodedNode>, NodeError> {
        let (config, time) = (self.model.config.clone(), self.model.config.get_slot_start(slot));
        if self.engine.process.is_replaying() || !self.is_at_barrier(time) {
            return Ok(Err(format!("it is not at a barrier at {time} ns")));
        }
        // These are obsolete timers, which the node would handle before its next event.
        while self.engine.iter_events().next().is_some_and(|(event_time, _)| event_time < time) {
            self.handle_next_event()?;
        }
        self.engine.log_traffic_before(ProtocolTime::MAX);
        self.engine.process.verify_deferred_signatures()?;
        self.engine.process.write_log(time, None)?;

        let arrivals: Vec<_> = packets.iter().map(|packet| decode_arrival(&config, packet)).collect::<Result<_>>()?;
        let events = self.engine.iter_ordered_events().chain(arrivals.iter().map(|it| (it.time, it.order, &it.event)));
        let activity =
            NodeActivityRef::Running { machine: &self.state.machine, incarnation: self.engine.process.incarnation };
        Ok(Ok(encode_node(&config, slot, activity, events, &self.engine.store.get_disk_state())))
    }
}
