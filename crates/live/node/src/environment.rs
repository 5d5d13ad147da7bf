//! What a node process derives from the scenario: its node, the topology, and the faults that it applies to itself.

use crate::common_tables::ProtocolSetup;
use crate::logged_inputs::follow_input_log_until;
use anyhow::Result;
use slotsim_backend::{FSYNC_DURATION, scale_duration};
use slotsim_core::Protocol;
use slotsim_input_log::add_transfer_feed;
use slotsim_link::{NetworkConditions, Topology};
use slotsim_machine::{Machine, Model};
use slotsim_scenario::{FaultCommand, FaultSchedule, IntervalCache, LocalFaults, SharedFaultSchedule};
use slotsim_types::{AtomicProtocolTime, Backend, Nanos, Node, NodeConstructor, NodeId, ProtocolTime};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// Every method takes a true time.
pub struct Environment {
    /// Multiplies CPU and disk time in the model.
    pub work_time_factor: f64,
    /// No fault command takes effect after this time.
    pub max_command_time: ProtocolTime,
    node: NodeId,
    node_constructor: NodeConstructor,
    max_input_time: Arc<AtomicProtocolTime>,
    protocol: Arc<Protocol>,
    model: Arc<Model>,
    clock_skew: Nanos,
    shared_schedule: SharedFaultSchedule,
    schedule: Arc<FaultSchedule>,
    applied_command_count: usize,
    network_conditions: IntervalCache<NetworkConditions>,
    /// The faults of this node's clock and disk. The supervisor applies crashes and pauses.
    local_faults: IntervalCache<LocalFaults>,
}

impl Environment {
    pub fn new(
        ProtocolSetup { scenario, shared_schedule, protocol }: ProtocolSetup,
        backend: Arc<dyn Backend>,
        node: NodeId,
        input_log_path: Option<PathBuf>,
    ) -> Environment {
        let (config, schedule) = (protocol.config.clone(), scenario.get_fault_schedule().clone());
        let max_input_time = Arc::new(AtomicProtocolTime::new(ProtocolTime::MAX));
        let node_constructor = Arc::new({
            let (protocol, schedule, max_input_time) =
                (protocol.clone(), shared_schedule.clone(), max_input_time.clone());
            let trace_filter = scenario.get_trace_filter().cloned();
            move |id| {
                let node = slotsim_machine::create_node_factory(&protocol, &schedule).create_node(id);
                let node = slotsim_results::add_message_tracing(node, id, trace_filter.as_ref());
                match protocol.config.is_builder(id) {
                    true => add_transfer_feed(
                        node,
                        follow_input_log_until(input_log_path.as_deref(), max_input_time.clone()),
                    ),
                    false => node,
                }
            }
        });
        Environment {
            work_time_factor: scenario.get_settings().get_work_time_factor(),
            max_command_time: config.get_slot_start(scenario.get_final_slot() + 1) - 1,
            node,
            node_constructor,
            max_input_time,
            protocol,
            model: Arc::new(Model::new(&scenario, config, backend)),
            clock_skew: scenario.get_clock_skew(node),
            shared_schedule,
            network_conditions: IntervalCache::default(),
            local_faults: IntervalCache::default(),
            schedule,
            applied_command_count: 0,
        }
    }

    pub fn create_node(&self) -> Box<dyn Node> {
        (self.node_constructor)(self.node)
    }

    /// Returns the machine of a node that a crash or a failed write holds down at `time`.
    pub fn create_stopped_machine(&self, time: ProtocolTime, has_failed_write: bool) -> Machine<()> {
        let mut machine = Machine::new(self.node, self.clock_skew, ());
        machine.hold_down(&self.model, &self.schedule, time, has_failed_write);
        machine
    }

    /// Returns the inputs that a saved state refers to.
    pub fn create_load_environment(&self) -> slotsim_state::Environment {
        slotsim_machine::create_node_environment(&self.protocol, &self.shared_schedule, self.model.backend.clone())
            .with_value(self.node_constructor.clone())
            .with_value(slotsim_state::ReuseSharedValues)
    }

    /// Withholds the logged inputs after `time`, that of the current event. A busy core starts a handler later, perhaps after
    /// the bound, where the input log is not final. A replay would then find more transfers than the original run.
    pub fn set_event_time(&self, time: ProtocolTime) {
        self.max_input_time.store(time, Ordering::Relaxed);
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.model.topology.clone()
    }

    pub fn get_model(&self) -> Arc<Model> {
        self.model.clone()
    }

    pub fn get_schedule(&self) -> Arc<FaultSchedule> {
        self.schedule.clone()
    }

    pub fn get_clock_skew(&self) -> Nanos {
        self.clock_skew
    }

    /// Applies those of `commands` that earlier calls did not list.
    pub fn apply_fault_commands(&mut self, commands: &[FaultCommand]) -> Result<()> {
        for command in commands.iter().skip(self.applied_command_count) {
            self.shared_schedule.apply_command(command)?;
            self.applied_command_count += 1;
        }
        self.schedule = self.shared_schedule.load().clone();
        (self.network_conditions, self.local_faults) = Default::default();
        Ok(())
    }

    pub fn get_network_conditions(&mut self, time: ProtocolTime) -> &NetworkConditions {
        self.network_conditions.get_value(&self.schedule, time, FaultSchedule::get_network_conditions)
    }

    /// Returns how far the node's clock is ahead of true time.
    pub fn get_clock_offset(&mut self, time: ProtocolTime) -> Nanos {
        self.clock_skew + self.get_local_faults(time).clock_offset
    }

    /// Returns [`Self::get_clock_offset`] as a function for other threads. It has no cache, and sees later fault commands.
    pub fn create_clock_offset_reader(&self) -> impl Fn(ProtocolTime) -> Nanos + Send + Sync + use<> {
        let (schedule, node, clock_skew) = (self.shared_schedule.clone(), self.node, self.clock_skew);
        move |time| clock_skew + schedule.load().get_local_faults(node, time).clock_offset
    }

    /// Returns [`FaultSchedule::list_shard_sources`] as a function for other threads. It sees later fault commands.
    pub fn create_shard_source_reader(&self) -> impl Fn(ProtocolTime) -> slotsim_types::Bitmap + Send + Sync + use<> {
        let (schedule, node) = (self.shared_schedule.clone(), self.node);
        move |time| schedule.load().list_shard_sources(node, time)
    }

    /// Returns the first time within two slots after `time` at which the node's clock steps.
    pub fn find_clock_step(&self, time: ProtocolTime) -> Option<ProtocolTime> {
        let get_offset = |time| self.schedule.get_local_faults(self.node, time).clock_offset;
        let (offset, end_time) = (get_offset(time), time + 2 * self.protocol.config.timing.slot_duration);
        self.schedule.iter_change_times(time..end_time).find(|&change_time| get_offset(change_time) != offset)
    }

    pub fn is_disk_full(&mut self, time: ProtocolTime) -> bool {
        self.get_local_faults(time).is_disk_full
    }

    /// Returns the modelled duration of an fsync that starts at `time`.
    pub fn get_fsync_duration(&mut self, time: ProtocolTime) -> Nanos {
        scale_duration(FSYNC_DURATION, self.work_time_factor) + self.get_flush_delay(time)
    }

    pub fn get_flush_delay(&mut self, time: ProtocolTime) -> Nanos {
        self.get_local_faults(time).disk_delay
    }

    fn get_local_faults(&mut self, time: ProtocolTime) -> LocalFaults {
        *self.local_faults.get_value(&self.schedule, time, |schedule, time| schedule.get_local_faults(self.node, time))
    }
}
