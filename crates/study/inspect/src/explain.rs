//! `explain`: finds the row and the trace of one slot.

use crate::{
    arrivals::{ArrivalRow, group_arrivals, list_arrivals},
    clocks::list_true_slots,
    diff::read_fault_commands,
    replay::{find_completion_slot, have_equal_history, replay_until, require_reproducible},
    text,
    timeline::TimelineBuilder,
    trace::Trace,
};
use anyhow::{Context, Result, anyhow};
use slotsim_results::{ARRIVALS_CSV_FILE, RunDirectory, SlotRow, TRACE_FILE, read_traced_arrivals};
use slotsim_scenario::{FaultCommand, FaultSchedule, Scenario, TraceFilter};
use slotsim_types::{Config, MILLISECOND, Nanos, NodeId, ProtocolTime, Slot};
use slotsim_virtual::RunOptions;
use std::{collections::BTreeSet, sync::Arc};

pub struct SlotMessages {
    pub text: String,
    pub report_data: serde_json::Value,
    /// It is empty if no validator of the trace counts toward the slot's arrival percentiles.
    pub arrivals: Vec<ArrivalRow>,
}

/// A slot that a run has a row for.
pub struct SlotQuery {
    directory: RunDirectory,
    scenario: Scenario,
    config: Config,
    row: SlotRow,
    /// The next saved block, if this slot has a saved block.
    successor_slot: Option<u64>,
    node: Option<NodeId>,
}

/// The part of a run in which the nodes worked on the explained slot.
struct TraceScope {
    /// The faults of the run, with its fault commands.
    schedule: Arc<FaultSchedule>,
    /// The slots of true time in which the clocks showed one of [`SlotQuery::list_slots`].
    true_slots: BTreeSet<u64>,
    /// Those in which they showed the explained slot.
    own_slots: BTreeSet<u64>,
}

impl TraceScope {
    fn get_bounds(&self) -> [u64; 2] {
        [self.true_slots.first(), self.true_slots.last()].map(|slot| *slot.expect("every slot has a true slot"))
    }
}

impl SlotQuery {
    /// `node` is a node id, `validator-INDEX` or `builder-INDEX`.
    pub fn new(directory: RunDirectory, slot: u64, node: Option<&str>) -> Result<SlotQuery> {
        let (rows, config) = (directory.read_rows()?, directory.read_config()?);
        let describe_absence =
            || format!("--slot {slot} has no row; the run has rows for {} slots from slot 1 on", rows.len());
        let row = rows.iter().find(|row| row.slot == slot).with_context(describe_absence)?.clone();
        let successor = rows.iter().find(|later| later.slot > slot && later.block_id.is_some());
        Ok(SlotQuery {
            successor_slot: row.block_id.map(|_| successor.map_or(rows.len() as u64 + 1, |successor| successor.slot)),
            node: node.map(|text| parse_node(&config, text)).transpose()?,
            scenario: slotsim_virtual::read_scenario(&directory)?,
            directory,
            config,
            row,
        })
    }

    /// Returns what the run's tables and summary say about the slot.
    pub fn describe_outcome(&self) -> String {
        // An extra slot has no row, so it is only assumed to hold the successor.
        let successor_slot = self.successor_slot.filter(|&slot| slot <= self.scenario.get_slot_count());
        // An unfinished run has no summary.
        text::format_row(&self.config, &self.row, successor_slot, self.directory.read_summary().ok().as_ref())
    }

    /// Replays the run with `options`, unless it is a live run that traced the slot.
    pub fn describe_messages(&self, options: RunOptions) -> Result<SlotMessages> {
        let is_virtual = self.directory.read_manifest()?.engine == slotsim_virtual::ENGINE_NAME;
        let scope = self.create_trace_scope()?;
        let has_slot = |filter: &&TraceFilter| scope.own_slots.iter().any(|&slot| filter.slots.contains(slot));
        let recorded_filter = self.scenario.get_trace_filter().filter(|_| !is_virtual).filter(has_slot);
        let (trace, row) = match recorded_filter {
            Some(filter) => (self.read_trace(&scope, self.directory.get_path(), filter)?, self.row.clone()),
            None => self.replay_slots(&scope, is_virtual, options)?,
        };
        let builder =
            TimelineBuilder { config: &self.config, trace: &trace, row: &row, successor_slot: self.successor_slot };
        let timeline = builder.build_timeline(self.node);
        let is_whole = |filter: &TraceFilter| {
            filter.nodes.len() == self.config.get_node_count()
                && scope.true_slots.iter().all(|&slot| filter.slots.contains(slot))
        };
        let note = match trace.is_truncated {
            true => "The trace reached its size limit, so later messages are missing.",
            false if recorded_filter.is_none_or(is_whole) => "",
            false => "Only the nodes and slots of the run's [trace] table are shown.",
        };
        let arrivals = match trace.ranked_arrivals.is_empty() {
            true => Vec::new(),
            false => list_arrivals(&self.scenario, &self.config, &trace, &row),
        };
        let mut report_data = serde_json::to_value(&timeline)?;
        report_data["note"] = note.into();
        report_data["arrival_groups"] = serde_json::to_value(group_arrivals(&arrivals))?;
        Ok(SlotMessages { text: text::format_timeline(self.row.slot, &timeline, note), report_data, arrivals })
    }

    /// Returns the slot and that of its successor, each with the slot before it, in which builders bid.
    fn list_slots(&self) -> [u64; 4] {
        let next_slot = self.successor_slot.unwrap_or(self.row.slot + 1);
        [self.row.slot - 1, self.row.slot, next_slot - 1, next_slot]
    }

    fn create_trace_scope(&self) -> Result<TraceScope> {
        let commands: Option<Vec<FaultCommand>> =
            serde_json::from_value(read_fault_commands(self.directory.get_path())?)?;
        let schedule = self.scenario.with_fault_commands(&commands.unwrap_or_default())?.get_fault_schedule().clone();
        let [true_slots, own_slots] = [&self.list_slots()[..], &[self.row.slot]]
            .map(|slots| list_true_slots(&self.config, &schedule, self.scenario.get_final_slot(), slots));
        Ok(TraceScope { schedule, true_slots, own_slots })
    }

    /// Returns the most by which `clock-offset` faults put a clock ahead that reached the listed slots before their end.
    fn find_max_clock_offset(&self, scope: &TraceScope) -> Nanos {
        let schedule = &scope.schedule;
        if !schedule.has_clock_fault() {
            return 0;
        }
        let ([first_slot, ..], [_, last_slot]) = (self.list_slots(), scope.get_bounds());
        let times = schedule.iter_change_times(ProtocolTime::ZERO..self.config.get_slot_start(Slot(last_slot + 1)));
        let iter_nodes = || self.config.iter_validators().chain(self.config.iter_builders());
        let samples = times.flat_map(|time| iter_nodes().map(move |node| (node, time)));
        // An offset lasts for at most a slot from its sample, and bids precede their slot by at most another one.
        let min_reading = self.config.get_slot_start(Slot(first_slot)) - 2 * self.config.timing.slot_duration;
        let offsets = samples.map(|(node, time)| (time, schedule.get_local_faults(node, time).clock_offset));
        offsets
            .filter(|&(time, offset)| time.to_node_time(offset) >= min_reading)
            .map(|(_, offset)| offset)
            .fold(0, Nanos::max)
    }

    /// Reads the slots of `scope` from the trace in `directory`, which was written with `filter`.
    fn read_trace(&self, scope: &TraceScope, directory: &std::path::Path, filter: &TraceFilter) -> Result<Trace> {
        let (slot_ms, slots) = (self.config.timing.slot_duration as f64 / MILLISECOND as f64, &scope.true_slots);
        let is_selected = |time_ms: f64| slots.contains(&((time_ms / slot_ms) as u64));
        let mut trace = Trace::read(&directory.join(TRACE_FILE), self.row.slot as f64 * slot_ms, is_selected)?;
        let is_traced = |slot| slots.contains(&slot) && filter.slots.contains(slot);
        trace.mark_untraced_sends(&self.config, Slot(self.row.slot), self.find_max_clock_offset(scope), is_traced);
        if directory.join(ARRIVALS_CSV_FILE).exists() {
            trace.ranked_arrivals = read_traced_arrivals(directory, self.row.slot)?;
        }
        Ok(trace)
    }

    /// Returns the trace with the replayed row, whose block ids differ from those of a live run.
    fn replay_slots(&self, scope: &TraceScope, is_virtual: bool, options: RunOptions) -> Result<(Trace, SlotRow)> {
        let [first_slot, last_slot] = scope.get_bounds().map(|slot| slot.clamp(1, self.scenario.get_slot_count()));
        require_reproducible(&self.directory, last_slot + 1).map_err(|error| {
            anyhow!(
                "{error:#}; run its scenario with --set trace.slots={first_slot}-{last_slot}, or with --engine virtual"
            )
        })?;
        // The arrivals are selected by the slot of their row.
        let slots = Vec::from_iter(scope.true_slots.iter().chain([&self.row.slot]).map(u64::to_string));
        let filter = TraceFilter {
            nodes: self.config.iter_validators().chain(self.config.iter_builders()).collect(),
            slots: slots.join(",").parse().map_err(anyhow::Error::msg)?,
        };
        let last_slot = find_completion_slot(&self.row).map_or(u64::MAX, |slot| slot.max(last_slot));
        let replay_directory = tempfile::tempdir().context("cannot create a temporary directory for the replay")?;
        let rows = replay_until(&self.directory, &filter, last_slot, replay_directory.path(), options)?;
        let version = self.directory.read_manifest()?.program_version;
        let row = rows.into_iter().find(|row| have_equal_history(row, &self.row, is_virtual)).with_context(|| {
            format!(
                "this build replays slot {} differently from its row, which version {version} recorded; use the build \
                 that made the run, or run its scenario again",
                self.row.slot
            )
        })?;
        Ok((self.read_trace(scope, replay_directory.path(), &filter)?, row))
    }
}

fn parse_node(config: &Config, text: &str) -> Result<NodeId> {
    let (role, index) = text.trim().split_once(['-', ':', ' ']).unwrap_or(("node", text.trim()));
    let (validator_count, node_count) = (config.validator_count, config.get_node_count() as u32);
    let mut ids = match role {
        "node" => 0..node_count,
        "validator" => 0..validator_count,
        "builder" => validator_count..node_count,
        _ => 0..0,
    };
    index.parse().ok().and_then(|index| ids.nth(index)).map(NodeId).with_context(|| {
        let [node, validator, builder] = [node_count, validator_count, config.builder_count].map(|count| count - 1);
        format!("--node {text} is not a node; expected 0 to {node}, validator-0 to validator-{validator}, or builder-0 to builder-{builder}")
    })
}
