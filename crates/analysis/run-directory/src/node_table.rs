//! `nodes.csv`: one row a node. `docs/reference/results.md` describes the columns.

use crate::{
    directory::RunDirectory,
    error::{Result, WithPath},
    options::RecorderOptions,
    table::escape_formula,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use slotsim_metrics::{RowOutcome, SlotRow, Summary};
use slotsim_recording::{
    Action, ArrivalKey, BinScale, ClosedBatch, RawArrivals, SampleKind, SlotBatch, to_milliseconds,
};
use slotsim_scenario::FaultKind;
use slotsim_state::{Saveable, SharedVec};
use slotsim_types::{Config, Nanos, NodeId, Slot, Statement, StatementKind, View};
use std::collections::BTreeSet;

pub const NODES_CSV_FILE: &str = "nodes.csv";

const ARRIVAL_KINDS: [SampleKind; 3] = [SampleKind::BlockArrival, SampleKind::PayloadArrival, SampleKind::ProofArrival];

#[derive(Clone, Default, Serialize, Saveable)]
struct NodeRow {
    node: u32,
    role: String,
    index: u32,
    region: String,
    class: String,
    host: String,
    faults: String,
    proven_count: u64,
    noop_count: u64,
    empty_count: u64,
    prevote_count: u64,
    withheld_prevote_count: u64,
    vote_count: u64,
    timely_view_count: u64,
    late_view_count: u64,
    block_mean_ms: Option<f64>,
    payload_mean_ms: Option<f64>,
    proof_mean_ms: Option<f64>,
    restart_count: u64,
    disk_loss_count: u64,
    full_queue_slot_count: u64,
    saved_slot: u64,
    /// Like `profit`, it is 0 for a validator. A reader that infers types from the first rows takes empty cells for text.
    bids_paid: u64,
    profit: i64,
    sent_bytes: u64,
    sent_messages: u64,
    first_measured_slot: u64,
}

/// The columns that count a node's actions.
#[derive(Clone, Copy, Default, Saveable)]
struct ActionCounts {
    prevotes: u64,
    withheld_prevotes: u64,
    votes: u64,
    timely_views: u64,
    late_views: u64,
    restarts: u64,
    disk_losses: u64,
    full_queue_slots: u64,
}

/// What decides how the next actions of a node count.
#[derive(Clone, Default, PartialEq, Saveable)]
struct RecentActions {
    saved_slot: Slot,
    /// The node's host and the node itself can both report the loss that precedes a start.
    is_disk_loss_counted: bool,
    /// Its prevotes and votes of the latest two slots. An equivocator reports some twice.
    statements: Vec<Statement>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize, Saveable)]
struct TimeSum {
    /// In nanoseconds. One time can be near `Nanos::MAX`.
    total: i128,
    count: i128,
}

/// The figures of each node that the recording lacks.
#[derive(Clone, BorshSerialize, BorshDeserialize, Saveable)]
pub(crate) struct NodeMeasurements {
    /// Indexed by node id, like `arrival_times`: the bytes and the messages that it sent.
    traffic: Vec<(u64, u64)>,
    arrival_times: Vec<[TimeSum; ARRIVAL_KINDS.len()]>,
    first_measured_slot: Option<Slot>,
}

impl NodeMeasurements {
    pub fn new(config: &Config) -> NodeMeasurements {
        NodeMeasurements {
            traffic: vec![Default::default(); config.get_node_count()],
            arrival_times: vec![Default::default(); config.get_node_count()],
            first_measured_slot: None,
        }
    }

    pub fn add_traffic(&mut self, options: &RecorderOptions, slot: Slot, node_traffic: &[(NodeId, u64, u64)]) {
        if slot > options.scenario.get_final_slot() {
            return;
        }
        for &(node, byte_count, message_count) in node_traffic {
            let traffic = &mut self.traffic[node.as_usize()];
            *traffic = (traffic.0 + byte_count, traffic.1 + message_count);
        }
    }

    pub fn add_arrivals(&mut self, options: &RecorderOptions, slot: Slot, raw_arrivals: &RawArrivals) {
        let (config, scale) = (&options.config, BinScale::new(options.config.timing.slot_duration));
        // Later arrivals belong to a catch-up.
        let is_counted = |key: &ArrivalKey| {
            slot <= options.scenario.get_final_slot().min(key.slot + 1) && key.slot.0 > config.warmup_slots
        };
        for (key, arrivals) in raw_arrivals.iter().filter(|(key, _)| is_counted(key)) {
            let Some(kind_index) = ARRIVAL_KINDS.iter().position(|&kind| kind == key.kind) else { continue };
            for arrival in arrivals {
                // `ClosedBatch::correct_late_arrivals` changes only the bin.
                let offset = config.get_slot_offset(key.slot, arrival.received_at);
                let reported_at = arrival.reported_at.filter(|_| arrival.bin != scale.get_bin(offset));
                let time = reported_at.map_or(offset, |time| config.get_slot_offset(key.slot, time));
                let sum = &mut self.arrival_times[arrival.validator.as_usize()][kind_index];
                *sum = TimeSum { total: sum.total + i128::from(time), count: sum.count + 1 };
            }
        }
    }

    pub fn add_sums(&mut self, other: &NodeMeasurements) {
        for (total, part) in self.traffic.iter_mut().zip(&other.traffic) {
            *total = (total.0 + part.0, total.1 + part.1);
        }
        for (sum, part) in self.arrival_times.iter_mut().flatten().zip(other.arrival_times.iter().flatten()) {
            *sum = TimeSum { total: sum.total + part.total, count: sum.count + part.count };
        }
    }
}

/// Sums what each node did. Counts come from the recording and the rows, which a resumed run supplies again.
#[derive(Saveable)]
pub(crate) struct NodeTable {
    #[saveable(environment)]
    options: RecorderOptions,
    rows: Vec<NodeRow>,
    counts: Vec<ActionCounts>,
    recent_actions: SharedVec<RecentActions>,
    fault_kinds: Vec<BTreeSet<FaultKind>>,
    pub measurements: NodeMeasurements,
}

impl NodeTable {
    pub fn new(options: &RecorderOptions) -> NodeTable {
        let node_count = options.config.get_node_count();
        NodeTable {
            options: options.clone(),
            rows: vec![NodeRow::default(); node_count],
            counts: vec![ActionCounts::default(); node_count],
            recent_actions: SharedVec::new(RecentActions::default(), node_count),
            fault_kinds: vec![BTreeSet::new(); node_count],
            measurements: NodeMeasurements::new(&options.config),
        }
    }

    /// Adds the traffic of `batch`, and its `raw_arrivals`.
    pub fn add_measurements(&mut self, batch: &ClosedBatch, raw_arrivals: &RawArrivals) {
        self.measurements.first_measured_slot.get_or_insert(batch.batch.slot);
        self.measurements.add_traffic(&self.options, batch.batch.slot, &batch.details.node_traffic);
        self.measurements.add_arrivals(&self.options, batch.batch.slot, raw_arrivals);
    }

    /// Starts the arrival times and the traffic again, after a batch that was added without them.
    pub fn discard_measurements(&mut self) {
        if self.measurements.first_measured_slot.take().is_some() {
            self.measurements.arrival_times.fill(Default::default());
            self.measurements.traffic.fill(Default::default());
        }
    }

    pub fn add_batch(&mut self, batch: &SlotBatch) {
        let final_slot = self.options.scenario.get_final_slot();
        let is_counted = !self.is_after_final_slot(batch.slot);
        let mut previous_index = None;
        for history in &batch.histories {
            // The latest node whose actions were counted, the id of its recent actions before them, and their counts.
            let mut counted = None;
            for index in history.nodes.iter().map(NodeId::as_usize) {
                let id = self.recent_actions.get_value_id(index);
                let counts = match counted {
                    Some((source_index, source_id, counts)) if source_id == id => {
                        self.recent_actions.share_value(index, source_index);
                        counts
                    }
                    _ => {
                        let (recent_actions, mut counts) = (&mut self.recent_actions[index], ActionCounts::default());
                        for action in history.action_indices.iter().map(|&index| &batch.actions[index as usize]) {
                            recent_actions.update_lifecycle(action, &mut counts);
                            if is_counted && action.get_slot() <= final_slot {
                                recent_actions.count_action(action, &mut counts);
                            }
                        }
                        self.recent_actions.share_equal_value(index, previous_index.replace(index).into_iter());
                        counted.insert((index, id, counts)).2
                    }
                };
                self.counts[index].add_counts(&counts);
            }
        }
    }

    /// The engines run on for different times after the `extra_slots`, so counts and means end there.
    pub fn is_after_final_slot(&self, slot: Slot) -> bool {
        slot > self.options.scenario.get_final_slot()
    }

    pub fn add_slot_row(&mut self, slot_row: &SlotRow) {
        let builder_index = slot_row.builder.or(slot_row.victim_builder);
        let builder = builder_index.map(|index| self.options.config.get_builder_id(index));
        let is_measured = !slot_row.is_marked() && slot_row.slot > self.options.config.warmup_slots;
        for node in builder.into_iter().chain([NodeId(slot_row.proposer)]).filter(|_| is_measured) {
            let row = &mut self.rows[node.as_usize()];
            match slot_row.outcome {
                RowOutcome::Proven => row.proven_count += 1,
                RowOutcome::Noop => row.noop_count += 1,
                RowOutcome::Empty => row.empty_count += 1,
                RowOutcome::Unsaved => {}
            }
        }
        for (kind, nodes) in self.options.faults.load().list_fault_targets(Slot(slot_row.slot), builder) {
            nodes.iter().for_each(|node| _ = self.fault_kinds[node.as_usize()].insert(kind));
        }
    }

    /// `node_hosts` is [`crate::EngineReport::node_hosts`].
    pub fn write_file(&self, directory: &RunDirectory, summary: &Summary, node_hosts: &[String]) -> Result<()> {
        let path = directory.get_path().join(NODES_CSV_FILE);
        let (config, topology) = (&self.options.config, self.options.scenario.get_topology());
        let NodeMeasurements { traffic, arrival_times, first_measured_slot } = &self.measurements;
        let mut writer = csv::Writer::from_writer(Vec::new());
        for node in config.iter_validators().chain(config.iter_builders()) {
            let builder_index = node.0.checked_sub(config.validator_count);
            let account = summary.slots.builders.iter().find(|result| Some(result.builder) == builder_index);
            let fault_names: Vec<&str> = self.fault_kinds[node.as_usize()].iter().map(|&kind| kind.into()).collect();
            let [block_mean_ms, payload_mean_ms, proof_mean_ms] = arrival_times[node.as_usize()]
                .map(|sum| sum.total.checked_div(sum.count).map(|mean| to_milliseconds(mean as Nanos)));
            let counts = self.counts[node.as_usize()];
            let row = NodeRow {
                prevote_count: counts.prevotes,
                withheld_prevote_count: counts.withheld_prevotes,
                vote_count: counts.votes,
                timely_view_count: counts.timely_views,
                late_view_count: counts.late_views,
                restart_count: counts.restarts,
                disk_loss_count: counts.disk_losses,
                full_queue_slot_count: counts.full_queue_slots,
                saved_slot: self.recent_actions[node.as_usize()].saved_slot.0,
                node: node.0,
                role: if builder_index.is_some() { "builder" } else { "validator" }.into(),
                index: builder_index.unwrap_or(node.0),
                region: escape_formula(topology.get_region_name(node)).into(),
                class: escape_formula(topology.get_class_name(node)).into(),
                host: escape_formula(node_hosts.get(node.as_usize()).map_or("", String::as_str)).into(),
                faults: fault_names.join("+"),
                block_mean_ms,
                payload_mean_ms,
                proof_mean_ms,
                bids_paid: account.map_or(0, |result| result.bids_paid),
                profit: account.map_or(0, |result| result.profit),
                sent_bytes: traffic[node.as_usize()].0,
                sent_messages: traffic[node.as_usize()].1,
                first_measured_slot: first_measured_slot.unwrap_or(self.options.scenario.get_final_slot() + 1).0,
                ..self.rows[node.as_usize()].clone()
            };
            writer.serialize(row).with_path(&path)?;
        }
        writer.flush().with_path(&path)?;
        directory.replace_file(NODES_CSV_FILE, writer.get_ref())
    }
}

impl ActionCounts {
    #[inline]
    fn add_counts(&mut self, other: &ActionCounts) {
        self.prevotes += other.prevotes;
        self.withheld_prevotes += other.withheld_prevotes;
        self.votes += other.votes;
        self.timely_views += other.timely_views;
        self.late_views += other.late_views;
        self.restarts += other.restarts;
        self.disk_losses += other.disk_losses;
        self.full_queue_slots += other.full_queue_slots;
    }
}

impl RecentActions {
    fn count_action(&mut self, action: &Action, counts: &mut ActionCounts) {
        match action {
            Action::Attested(statement)
                if statement.kind.get_view().is_none() && !self.statements.contains(statement) =>
            {
                self.statements.retain(|known| known.slot + 1 >= statement.slot);
                self.statements.push(*statement);
                counts.prevotes += u64::from(statement.kind == StatementKind::Prevote);
                counts.votes += u64::from(statement.kind == StatementKind::Vote);
            }
            Action::PrevoteWithheld { .. } => counts.withheld_prevotes += 1,
            Action::ViewFrozen(report) if report.view == View::Timely => counts.timely_views += 1,
            Action::ViewFrozen(_) => counts.late_views += 1,
            Action::QueueFull => counts.full_queue_slots += 1,
            _ => {}
        }
    }

    fn update_lifecycle(&mut self, action: &Action, counts: &mut ActionCounts) {
        match action {
            Action::Started { is_restart, .. } => {
                counts.restarts += u64::from(*is_restart);
                self.is_disk_loss_counted = false;
            }
            Action::DiskLost | Action::FutureDiskLoss { .. } if !self.is_disk_loss_counted => {
                counts.disk_losses += 1;
                self.is_disk_loss_counted = true;
            }
            Action::Saved(record) => self.saved_slot = record.slot,
            _ => {}
        }
    }
}
