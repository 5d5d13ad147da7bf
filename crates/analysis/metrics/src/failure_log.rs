//! Groups the reports of unplanned failures, and follows the outage of each failure that was not replayed.

use serde::{Deserialize, Serialize};
use slotsim_checker::{RECOVERY_SLOTS, RunHistory, SlotSet};
use slotsim_recording::{Entry, FailureKind, FailureReport};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Config, Nanos, NodeId, SECOND, Slot};
use std::collections::BTreeMap;

/// The summary lists this many failures of each kind.
const MAX_LISTED_FAILURE_COUNT: usize = 1000;

/// One entry of `unplanned_failures` in `summary.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Saveable)]
pub struct UnplannedFailure {
    pub kind: FailureKind,
    /// The slot in which it began.
    pub slot: u64,
    /// The affected nodes, in increasing order. Builders follow the validators.
    pub nodes: Vec<u32>,
    pub host: Option<u32>,
    /// The slots of its outage. Empty if it was replayed.
    pub marked_slots: SlotSet,
    pub wall_seconds_lost: f64,
}

/// A failure that may still mark slots or gain reports.
#[derive(Saveable)]
struct OpenFailure {
    first_report: FailureReport,
    /// Its index in [`FailureLog::listed`], unless that is full.
    index: Option<usize>,
    /// The latest batch with a report.
    report_slot: Slot,
    /// The wall time lost before that batch, and the most that a report of that batch states.
    wall_times_lost: (Nanos, Nanos),
    nodes: Bitmap,
    /// Those of `nodes` whose outage continues.
    pending_nodes: Bitmap,
    first_unmarked_slot: Slot,
}

impl OpenFailure {
    /// Returns whether `report`, from the batch of `slot`, describes this failure.
    fn matches_report(&self, report: &FailureReport, slot: Slot) -> bool {
        use FailureKind::*;
        let first = &self.first_report;
        (report.kind, report.host) == (first.kind, first.host)
            && match report.kind {
                HostRestart | HostLost | Resume => slot == self.report_slot,
                kind if kind.is_repeated() => slot <= self.report_slot + 1,
                _ => report.time == first.time,
            }
    }
}

#[derive(Default, Saveable)]
pub(crate) struct FailureLog {
    /// In the order of their first reports.
    pub listed: Vec<UnplannedFailure>,
    counts: BTreeMap<FailureKind, usize>,
    open: Vec<OpenFailure>,
    /// The reports of the next batch, and the nodes that a fault holds down at its end if the recording has them.
    next_reports: Vec<FailureReport>,
    next_crashed_nodes: Option<Bitmap>,
    /// See `Entry::WallClock`.
    pub is_wall_clock: bool,
    pub disturbed_from_slot: Option<Slot>,
}

impl FailureLog {
    pub fn apply_entry(&mut self, config: &Config, entry: &Entry) {
        match entry {
            Entry::WallClock => self.is_wall_clock = true,
            Entry::Failures(failures) => {
                // A recording has earlier reports if a run was killed between them and their batch.
                self.next_reports.extend(failures.reports.iter().map(|(report, _)| report));
                self.next_crashed_nodes = Some(failures.crashed.clone());
            }
            Entry::Replays { failures, .. } => {
                for failure in failures {
                    if let Some(index) = self.add_entry(failure.kind, config.get_slot_at(failure.time), failure.host) {
                        update_entry(&mut self.listed[index], &failure.nodes, failure.wall_time_lost);
                    }
                }
            }
            _ => {}
        }
    }

    pub fn has_open_failure(&self) -> bool {
        !self.open.is_empty()
    }

    /// Returns the nodes that have yet to recover from an unplanned failure.
    pub fn list_pending_nodes(&self) -> Bitmap {
        self.open.iter().flat_map(|failure| failure.pending_nodes.iter()).collect()
    }

    /// Iterates over the nodes whose processes an unplanned failure has ended during the next batch.
    pub fn iter_restarted_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.next_reports.iter().filter_map(|report| report.node.filter(|_| report.kind.is_restart()))
    }

    /// Iterates over the nodes without which the wall clock went on during the next batch.
    pub fn iter_stopped_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_stop = |kind| matches!(kind, FailureKind::NodeStopped | FailureKind::HostUnreachable);
        self.next_reports.iter().filter_map(move |report| report.node.filter(|_| is_stop(report.kind)))
    }

    /// Takes the reports of the current batch, whose actions `run` has. Returns the slots to mark, whose rows are not final.
    /// The rows from `first_pending_slot` on wait for saves, which a restart can prevent.
    pub fn update_outages(
        &mut self,
        run: &mut RunHistory,
        first_pending_slot: Option<Slot>,
    ) -> Vec<(Slot, FailureKind)> {
        if let Some(slot) = first_pending_slot.filter(|_| self.next_reports.iter().any(|it| it.kind.is_restart())) {
            self.add_disturbance(slot);
        }
        std::mem::take(&mut self.next_reports).into_iter().for_each(|report| self.add_report(run, report));
        let (slot, crashed) = (run.timeline.current_slot, self.next_crashed_nodes.take());
        let may_run = |node: NodeId| {
            run.timeline.nodes[node.as_usize()].log_loss_slot == Some(slot)
                || crashed.as_ref().is_some_and(|crashed| !crashed.contains(node))
        };
        // The rows lack the events of such a node, although its failure may be reported much later.
        if run.timeline.unobserved.iter().any(may_run) {
            self.add_disturbance(slot);
        }
        let (crashed, mut marks) = (crashed.unwrap_or_default(), Vec::new());
        self.open.retain_mut(|failure| {
            let (kind, is_reported) = (failure.first_report.kind, failure.report_slot == slot);
            if !is_reported {
                let nodes = failure.pending_nodes.subtract(&crashed);
                failure.pending_nodes =
                    nodes.iter().filter(|&node| kind.is_restart() && is_restarting(run, node)).collect();
                // A node that a fault holds down logs no start, and would count as a possible voter and viewer until it does.
                if matches!(kind, FailureKind::HostRestart | FailureKind::HostLost | FailureKind::Resume) {
                    run.timeline.mark_observed(failure.nodes.iter().filter(|&node| crashed.contains(node)));
                }
            }
            let first_slot =
                std::mem::replace(&mut failure.first_unmarked_slot, slot + 1).max(run.chain.final_slot + 1);
            let has_outage = is_reported || !failure.pending_nodes.subtract(&run.timeline.conditions.paused).is_empty();
            let is_marking = has_outage && kind.is_disturbing() && !self.is_wall_clock;
            let slots = (first_slot.0..=slot.0.min(run.slot_count)).filter(|_| is_marking);
            marks.extend(slots.clone().map(|slot| (Slot(slot), kind)));
            if let Some(entry) = failure.index.map(|index| &mut self.listed[index]) {
                slots.for_each(|slot| entry.marked_slots.push(slot));
                update_entry(
                    entry,
                    &failure.nodes,
                    failure.wall_times_lost.0.saturating_add(failure.wall_times_lost.1),
                );
            }
            is_reported || !failure.pending_nodes.is_empty()
        });
        marks
    }

    fn add_report(&mut self, run: &RunHistory, report: FailureReport) {
        let (batch_slot, slot) = (run.timeline.current_slot, run.config.get_slot_at(report.time));
        // For the rows, the outage begins with the first event that the failure has erased.
        let state = report.node.map(|node| &run.timeline.nodes[node.as_usize()]);
        let loss_slot = state.filter(|state| state.was_unobserved_since(slot)).and_then(|state| state.log_loss_slot);
        let first_slot = loss_slot.map_or(slot, |loss_slot| loss_slot.min(slot));
        if report.kind.is_disturbing() {
            self.add_disturbance(first_slot);
        }
        let open_index = self.open.iter().position(|failure| failure.matches_report(&report, batch_slot));
        let open_index = open_index.unwrap_or_else(|| {
            let index = self.add_entry(report.kind, slot, report.host);
            self.open.push(OpenFailure {
                first_report: report,
                index,
                report_slot: batch_slot,
                wall_times_lost: (0, 0),
                nodes: Bitmap::default(),
                pending_nodes: Bitmap::default(),
                first_unmarked_slot: first_slot,
            });
            self.open.len() - 1
        });
        let failure = &mut self.open[open_index];
        let (earlier_time, latest_time) = &mut failure.wall_times_lost;
        if std::mem::replace(&mut failure.report_slot, batch_slot) < batch_slot && report.kind.is_repeated() {
            *earlier_time = earlier_time.saturating_add(std::mem::take(latest_time));
        }
        *latest_time = report.wall_time_lost.max(*latest_time);
        failure.first_unmarked_slot = failure.first_unmarked_slot.min(first_slot);
        if let Some(node) = report.node {
            failure.nodes.insert(node);
            failure.pending_nodes.insert(node);
        }
    }

    fn add_disturbance(&mut self, slot: Slot) {
        self.disturbed_from_slot = Some(self.disturbed_from_slot.map_or(slot, |first_slot| first_slot.min(slot)));
    }

    /// Adds an entry without nodes or marks to `listed`, and returns its index; `None` if that is full for `kind`.
    fn add_entry(&mut self, kind: FailureKind, slot: Slot, host: Option<u32>) -> Option<usize> {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        let index = (*count <= MAX_LISTED_FAILURE_COUNT).then_some(self.listed.len())?;
        let (nodes, marked_slots) = Default::default();
        self.listed.push(UnplannedFailure { kind, slot: slot.0, nodes, host, marked_slots, wall_seconds_lost: 0.0 });
        Some(index)
    }
}

fn update_entry(entry: &mut UnplannedFailure, nodes: &Bitmap, wall_time_lost: Nanos) {
    entry.wall_seconds_lost = wall_time_lost as f64 / SECOND as f64;
    entry.nodes = nodes.iter().map(|node| node.0).collect();
}

/// Returns whether `node` is down, or does not sign yet within the time of a recovery that no fault delays.
fn is_restarting(run: &RunHistory, node: NodeId) -> bool {
    let (state, slot) = (&run.timeline.nodes[node.as_usize()], run.timeline.current_slot);
    state.is_down || state.is_recovering_in(slot) && state.restart_slot >= Some(slot - RECOVERY_SLOTS)
}
