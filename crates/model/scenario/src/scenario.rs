//! A validated scenario, and what the engines take from it.

use crate::coding::check_real_code;
use crate::data_files::embed_data_files;
use crate::economics::Economics;
use crate::periods::{check_changes, find_earlier_settings};
use crate::pilot_plan::PilotPlan;
use crate::proof_systems::SystemFactors;
use crate::settings::{FORMAT_VERSION, Settings, TraceSettings};
use crate::workload::{SlotDistributions, get_size_distribution, get_win_shares, resolve_workload};
use crate::{FaultSchedule, FileCache, ScenarioError, ScenarioWorkload, SharedFaultSchedule, network, protocol};
use slotsim_faults::FaultContext;
use slotsim_link::Topology;
use slotsim_types::{Config, Digest, Nanos, NodeId, Slot, derive_random};
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::selection::{IndexRanges, NodeGroup, NodeSet, SelectionScope};
use slotsim_values::units::Duration;
use std::{path::Path, sync::Arc};

const MAX_SLOT_COUNT: u64 = 10_000_000;
const MAX_FORK_COUNT: usize = 100;

/// A validated scenario. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct Scenario {
    settings: Arc<Settings>,
    config: Arc<Config>,
    topology: Arc<Topology>,
    distributions: Arc<SlotDistributions>,
    economics: Arc<Economics>,
    faults: Arc<FaultSchedule>,
    trace_filter: Option<TraceFilter>,
    max_clock_skew: Nanos,
    /// Only a pilot run has one. Its block's cost is the proving time of the system that completes the proof.
    pilot_plan: Option<Arc<PilotPlan>>,
    /// The slot of the last `[[before]]` entry, and the scenario before it.
    earlier: Option<(Slot, Arc<Scenario>)>,
}

/// The nodes and slots whose events are traced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TraceFilter {
    pub nodes: NodeSet,
    pub slots: IndexRanges,
}

impl Scenario {
    /// Validates settings that were built in code. `voting_rules` lists the valid values of `protocol.voting_rule`.
    pub fn from_settings(mut settings: Settings, voting_rules: &[&str]) -> Result<Scenario, ScenarioError> {
        embed_data_files(&mut settings, Path::new(""), &FileCache::default())
            .and_then(|()| Scenario::resolve_settings(settings, voting_rules, false))
            .map_err(|error| error.locate_at("scenario", None))
    }

    pub(crate) fn resolve_settings(
        mut settings: Settings,
        voting_rules: &[&str],
        is_new_run: bool,
    ) -> SettingResult<Scenario> {
        if !(1..=FORMAT_VERSION).contains(&settings.format_version) {
            let message =
                format!("version {} is not supported; expected 1 to {FORMAT_VERSION}", settings.format_version);
            return Err(SettingError::new("format_version", message));
        }
        check_range("slots", settings.slots, 1..=MAX_SLOT_COUNT)?;
        check_range("extra_slots", settings.extra_slots, 2..=MAX_SLOT_COUNT)?;
        let mut config = protocol::resolve_config(&settings, voting_rules)?;
        config.warmup_slots = settings.warmup_slots.unwrap_or(0);
        if is_new_run && config.warmup_slots >= settings.slots {
            let message = format!(
                "{} leaves none of the {} slots to measure; raise `slots`",
                config.warmup_slots, settings.slots
            );
            return Err(SettingError::new("warmup_slots", message));
        }
        if is_new_run && settings.virtual_engine.real_backend {
            check_real_code(&config)?;
        }
        check_range("virtual.work_time_factor", settings.get_work_time_factor(), 0.0..=1000.0)?;
        let slot_duration = config.timing.slot_duration;
        let clock_skew = settings.resolve_physical_time(settings.timing.clock_skew);
        let max_clock_skew = check_range("timing.clock_skew", clock_skew, Duration(0)..=Duration(slot_duration / 2))?.0;
        let distributions = Arc::new(resolve_workload(&settings)?);
        settings.builders.win_shares = Some(get_win_shares(&settings));
        settings.payload.size = Some(get_size_distribution(&settings));
        let (topology, labels) = network::resolve_topology(&settings, &config, is_new_run)?;
        config.placements = topology.get_placements().to_vec();
        config.gossip.round_trip_time = topology.estimate_round_trip_time();
        let earlier = Scenario::resolve_earlier_settings(&settings, voting_rules)?;
        let (config, topology) = (Arc::new(config), Arc::new(topology));
        let scope = SelectionScope { config: &config, labels: &labels, slot: None };
        let trace_filter = settings.trace.as_ref().map(|trace| TraceFilter::new(trace, scope, settings.slots));
        Ok(Scenario {
            trace_filter: trace_filter.transpose().map_err(|error| error.prefix_key("trace"))?,
            economics: Arc::new(Economics::new(&settings, scope)?),
            faults: Arc::new(FaultSchedule::new(
                &settings.faults,
                FaultContext {
                    config: config.clone(),
                    labels: Arc::new(labels),
                    slot_count: settings.slots,
                    median_cost: distributions.median_cost,
                    scaled_real_world_slot: settings.get_scaled_real_world_slot(),
                    topology: topology.clone(),
                    max_clock_skew,
                },
                earlier.as_ref().map(|(slot, scenario)| (*slot, &*scenario.faults)),
            )?),
            settings: Arc::new(settings),
            config,
            topology,
            distributions,
            max_clock_skew,
            pilot_plan: None,
            earlier,
        })
    }

    fn resolve_earlier_settings(
        settings: &Settings,
        voting_rules: &[&str],
    ) -> SettingResult<Option<(Slot, Arc<Scenario>)>> {
        let Some((slot, earlier)) = find_earlier_settings(settings) else { return Ok(None) };
        check_range("before", settings.before.len(), 0..=MAX_FORK_COUNT)?;
        let (key, min_slot) =
            (format!("before.{}", earlier.before.len()), earlier.before.last().map_or(1, |entry| entry.slot + 1));
        let scenario = check_range("slot", slot, min_slot..=earlier.slots + 1)
            .and_then(|_| check_changes(&earlier, settings))
            .and_then(|()| Scenario::resolve_settings(earlier, voting_rules, false));
        Ok(Some((Slot(slot), Arc::new(scenario.map_err(|error| error.prefix_key(key))?))))
    }

    /// Returns the scenario with its overrides and defaults, as text from which [`Scenario::parse`] restores it.
    pub fn to_toml(&self) -> String {
        toml::to_string(&self.settings).expect("validated settings are representable in TOML")
    }

    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns the strategy of each builder.
    pub(crate) fn get_strategies(&self) -> &[crate::settings::Strategy] {
        &self.economics.strategies
    }

    /// Returns the number of slots that have faults and results: slots 1 to this one.
    pub fn get_slot_count(&self) -> u64 {
        self.settings.slots
    }

    /// Returns the number of slots that the run had before any fork.
    pub fn get_initial_slot_count(&self) -> u64 {
        self.earlier.as_ref().map_or(self.settings.slots, |(_, scenario)| scenario.get_initial_slot_count())
    }

    /// Returns the last slot that an engine runs. It follows the fault-free `extra_slots`.
    pub fn get_final_slot(&self) -> Slot {
        Slot(self.settings.slots + self.settings.extra_slots)
    }

    /// Returns the protocol parameters of a run whose genesis hash is `chain_id`.
    pub fn create_config(&self, chain_id: Digest) -> Config {
        Config { chain_id, ..Config::clone(&self.config) }
    }

    /// Fails under the transport `host`. Call it before a run whose time is not the wall clock's.
    pub fn require_link_model(&self) -> Result<(), ScenarioError> {
        let message = "`host` measures a real network, so it needs the live engine with `--clock wall`; set `tcp` to \
                       model that network";
        match self.topology.is_host_network() {
            true => Err(SettingError::new("network.transport", message).locate_at("scenario", None)),
            false => Ok(()),
        }
    }

    /// Fails if the real backend cannot code this scenario's payloads. Call it before a live run.
    pub fn require_real_code(&self) -> Result<(), ScenarioError> {
        check_real_code(&self.config).map_err(|error| error.locate_at("scenario", None))
    }

    pub fn get_topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Returns the faults of the scenario file, without any that are injected later.
    pub fn get_fault_schedule(&self) -> &Arc<FaultSchedule> {
        &self.faults
    }

    /// Returns this scenario with `commands` applied to its fault schedule. [`Scenario::to_toml`] omits them.
    pub fn with_fault_commands(&self, commands: &[crate::FaultCommand]) -> Result<Scenario, ScenarioError> {
        let apply_command = |schedule: Arc<FaultSchedule>, command| schedule.apply_command(command).map(Arc::new);
        Ok(Scenario { faults: commands.iter().try_fold(self.faults.clone(), apply_command)?, ..self.clone() })
    }

    /// Returns an equal scenario for a thread that is in other slots, and would evict this one's from the schedule's cache.
    pub fn with_own_fault_cache(&self) -> Scenario {
        Scenario { faults: Arc::new(FaultSchedule::clone(&self.faults)), ..self.clone() }
    }

    /// Returns a new handle that starts with the faults of the scenario file. Create one per run and process.
    pub fn create_shared_fault_schedule(&self) -> SharedFaultSchedule {
        SharedFaultSchedule::new(self.faults.clone())
    }

    /// Returns the builders' draws. `faults` supplies the cost of `prover-killer` slots.
    pub fn create_workload(&self, faults: &SharedFaultSchedule) -> ScenarioWorkload {
        let earlier = self.earlier.as_ref().map(|(slot, scenario)| (*slot, Box::new(scenario.create_workload(faults))));
        ScenarioWorkload::new(
            &self.settings,
            SystemFactors::new(&self.settings, &self.config, self.is_pilot()),
            self.distributions.clone(),
            self.economics.clone(),
            faults.clone(),
            self.pilot_plan.clone(),
            earlier,
        )
    }

    /// Returns `timing.clock_skew`, which bounds [`Scenario::get_clock_skew`].
    pub fn get_max_clock_skew(&self) -> Nanos {
        self.max_clock_skew
    }

    /// Returns the constant by which the clock of `node` is ahead of true time. `clock-offset` faults add to it.
    pub fn get_clock_skew(&self, node: NodeId) -> Nanos {
        self.faults.get_clock_skew(node)
    }

    /// Returns `None` unless the scenario has a `[trace]` table.
    pub fn get_trace_filter(&self) -> Option<&TraceFilter> {
        self.trace_filter.as_ref()
    }

    /// Returns this scenario with the settings and the bids of `other`, which differs only in `economics`.
    pub(crate) fn with_economics_of(&self, other: Scenario) -> Scenario {
        Scenario { settings: other.settings, economics: other.economics, earlier: other.earlier, ..self.clone() }
    }

    /// Returns this scenario as a pilot run. Each block's cost is then the proving time of the system that completes its
    /// proof. The other systems keep their times relative to that one.
    pub(crate) fn with_pilot_plan(self, plan: PilotPlan) -> Scenario {
        Scenario { pilot_plan: Some(Arc::new(plan)), ..self }
    }

    /// Returns whether [`Scenario::calibrate_bids`] has created this scenario.
    pub fn is_pilot(&self) -> bool {
        self.pilot_plan.is_some()
    }

    /// Returns a hash of everything that decides the results of this pilot.
    pub fn compute_pilot_key(&self) -> Digest {
        Digest::compute("slotsim/pilot", &format!("{:?}\n{}", self.pilot_plan, self.to_toml()))
    }

    /// Returns whether this is a pilot whose results must have a [`crate::PilotResult::quorum_time`].
    pub fn needs_quorum_times(&self) -> bool {
        self.pilot_plan.as_ref().is_some_and(|plan| plan.needs_quorum_times)
    }

    /// Returns this scenario with another trace. Unlike a `[trace]` table, `filter` may select slot 0 and extra slots.
    pub fn with_trace_filter(&self, filter: TraceFilter) -> Scenario {
        Scenario { trace_filter: Some(filter), ..self.clone() }
    }
}

impl TraceFilter {
    fn new(trace: &TraceSettings, scope: SelectionScope, slot_count: u64) -> SettingResult<TraceFilter> {
        let config = scope.config;
        let slots = trace.slots.clone().unwrap_or_else(|| IndexRanges::from_range(1..=slot_count));
        slots.check_slots(slot_count)?;
        let group = NodeGroup::new(&trace.validators, &trace.builders);
        let nodes = if group == NodeGroup::default() {
            config.iter_validators().chain(config.iter_builders()).collect()
        } else {
            group.select_nodes(scope, derive_random(config.seed, "trace", &[]), &NodeSet::default())?
        };
        Ok(TraceFilter { nodes, slots })
    }

    pub fn contains(&self, node: NodeId, slot: Slot) -> bool {
        self.contains_slot(slot) && self.nodes.contains(node)
    }

    pub fn contains_slot(&self, slot: Slot) -> bool {
        self.slots.contains(slot.0)
    }
}
