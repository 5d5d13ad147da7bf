//! Groups the reports of unplanned failures, and marks the slots whose results they may have changed.
//!
//! A failure marks the slots from the first one that was unsaved at its time, through the one in which its last node
//! signs again. While only a fault keeps its nodes from that, it marks only the slots that depend on them. Marks excuse
//! nothing: every promise is checked in marked slots too.

mod divergence;

use super::{Checker, activity::SlotActivity};
use crate::{
    FailureKind, UnplannedFailure,
    histogram::Histogram,
    recording::{FailureReport, Frame, FrameFailures},
};
use slotsim_spec::ProposerRules;
use slotsim_types::{Bitmap, Nanos, NodeId, SECOND, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// The summary lists this many failures of each kind.
const MAX_LISTED_FAILURE_COUNT: usize = 1000;
/// Unless something hinders it, a validator signs this many slots after its restart (R1 to R3).
pub(super) const RECOVERY_SLOTS: u64 = 3;

#[derive(Default)]
pub(super) struct Failures {
    /// Describes the next frame.
    next: FrameFailures,
    /// Whether the recording has that description.
    has_next: bool,
    /// The [`crate::recording::Entry::QuorumSides`] of the next frame.
    pub next_quorum_sides: Option<Vec<Bitmap>>,
    /// In the order of their first reports.
    pub listed: Vec<UnplannedFailure>,
    counts: BTreeMap<FailureKind, usize>,
    open: Vec<OpenFailure>,
    /// By the slot from which events are missing, the index in `listed` of the entry for their marks, unless that is full.
    missing_events_indices: BTreeMap<Slot, Option<usize>>,
    divergence: divergence::Divergence,
    /// The saved slot after the previous frame.
    saved_slot: Slot,
    /// How many slots a `clock-offset` has put the chain ahead of true time.
    lead_slots: u64,
    /// See [`crate::recording::Entry::WallClock`].
    pub is_wall_clock: bool,
    pub disturbed_from_slot: Option<Slot>,
}

impl Failures {
    /// Keeps earlier reports, which a recording has if a run was killed between them and their frame.
    pub fn prepare_frame(&mut self, failures: &FrameFailures) {
        self.next.reports.extend(&failures.reports);
        self.next.crashed.clone_from(&failures.crashed);
        self.has_next = true;
    }

    pub fn add_disturbance(&mut self, slot: Slot) {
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

    /// Copies the nodes and the lost wall time of `failure` to its entry in `listed`.
    fn update_entry(&mut self, failure: &OpenFailure) {
        if let Some(entry) = failure.index.map(|index| &mut self.listed[index]) {
            let (earlier_time, latest_time) = failure.wall_times_lost;
            entry.wall_seconds_lost = earlier_time.saturating_add(latest_time) as f64 / SECOND as f64;
            entry.nodes = failure.nodes.iter().map(|node| node.0).collect();
        }
    }

    /// Returns whether `node` has yet to recover from an unplanned failure.
    pub fn is_node_pending(&self, node: NodeId) -> bool {
        self.open.iter().any(|failure| failure.pending_nodes.contains(node))
    }

    /// Iterates over the nodes that the reports of the next frame name.
    pub fn iter_reported_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.next.reports.iter().filter_map(|(report, _)| report.node)
    }

    /// Iterates over those of them whose processes have ended.
    pub fn iter_restarted_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.next.reports.iter().filter_map(|(report, _)| report.node.filter(|_| report.kind.is_restart()))
    }

    /// Iterates over the nodes without which the wall clock went on during the next frame.
    pub fn iter_stopped_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_stop = |kind| matches!(kind, FailureKind::NodeStopped | FailureKind::HostUnreachable);
        self.next.reports.iter().filter_map(move |(report, _)| report.node.filter(|_| is_stop(report.kind)))
    }
}

/// A failure that may still mark slots or gain reports.
struct OpenFailure {
    first_report: FailureReport,
    /// Its index in [`Failures::listed`], unless that is full.
    index: Option<usize>,
    /// The latest frame with a report.
    report_slot: Slot,
    /// The wall time lost before that frame, and the most that a report of that frame states.
    wall_times_lost: (Nanos, Nanos),
    nodes: Bitmap,
    /// Those of `nodes` that have not recovered.
    pending_nodes: Bitmap,
    first_unmarked_slot: Slot,
    /// The slot after the latest interruption of the marks. An earlier slot gains a mark only if it has an undecided block.
    interruption_end_slot: Slot,
    /// Faults hindered all of `pending_nodes` in the previous frame.
    is_suspended: bool,
}

impl OpenFailure {
    /// Returns whether `report`, from the frame of `slot`, describes this failure.
    fn matches_report(&self, report: &FailureReport, slot: Slot) -> bool {
        use FailureKind::*;
        let first = &self.first_report;
        (report.kind, report.host) == (first.kind, first.host)
            && match report.kind {
                Stall | NodeExit | NodeTimeout => report.time == first.time,
                HostRestart | HostLost | Resume => slot == self.report_slot,
                NodeStopped | HostUnreachable | MessageLoss => slot <= self.report_slot + 1,
            }
    }
}

/// Iterates over the samples and arrivals of `activity`, each with the index of its kind.
pub(super) fn iter_histograms(activity: &SlotActivity) -> impl Iterator<Item = (usize, &Histogram)> {
    let arrivals = activity.arrivals.iter().map(|(key, group)| (key.0 as usize, &group.times));
    activity.samples.iter().enumerate().chain(arrivals)
}

impl Checker {
    /// Returns whether the next frame needs its [`FrameFailures`] even if it has no report.
    pub fn needs_crashed_nodes(&self) -> bool {
        self.has_open_failure() || !self.unobserved.is_empty()
    }

    pub fn is_wall_clock(&self) -> bool {
        self.failures.is_wall_clock
    }

    fn has_open_failure(&self) -> bool {
        !self.failures.open.is_empty()
    }

    /// Takes the failures of `frame` once its histories and samples are applied, and marks slots up to its own.
    pub(super) fn update_failures(&mut self, frame: &Frame) {
        let FrameFailures { reports, crashed } = std::mem::take(&mut self.failures.next);
        let quorum_sides = self.failures.next_quorum_sides.take();
        let previous_saved_slot = std::mem::replace(&mut self.failures.saved_slot, self.saved_slot);
        let has_saved = previous_saved_slot < self.saved_slot;
        if has_saved && !self.clock_offset.is_empty() {
            self.failures.lead_slots = (self.saved_slot + 1 - frame.slot.0).0;
        } else if !self.has_quorum_reached(frame, self.get_chain_slot()) {
            // The chain waits for the clocks.
            self.failures.lead_slots = self.failures.lead_slots.saturating_sub(1);
        }
        for (report, saved_slot) in reports {
            // Every host reports the same `resume`.
            let host = report.host.filter(|_| report.kind != FailureKind::Resume);
            self.add_failure_report(FailureReport { host, ..report }, saved_slot);
        }
        if std::mem::take(&mut self.failures.has_next) {
            for node in self.unobserved.subtract(&crashed).iter().filter(|&node| !self.failures.is_node_pending(node)) {
                self.nodes[node.as_usize()].record_possible_start(frame.slot);
            }
        }
        let may_diverge = self.update_divergence(frame, has_saved, quorum_sides.as_deref());
        if may_diverge && self.failures.open.iter().all(|failure| failure.first_report.kind == FailureKind::Stall) {
            self.mark_diverging_slots(previous_saved_slot + 1);
        }
        if !self.has_open_failure() {
            return;
        }
        let hindered_nodes = self.list_hindered_nodes(frame, &crashed);
        let needed_validators = self.list_needed_validators(frame, &crashed, quorum_sides);
        let (mut open, slot_count) = (std::mem::take(&mut self.failures.open), self.slot_count);
        let ended_failures = open.extract_if(.., |failure| {
            if failure.first_report.kind.is_restart() {
                let nodes = failure.pending_nodes.subtract(&crashed);
                let slots = BTreeSet::from_iter(nodes.iter().flat_map(|node| self.list_lost_arrival_slots(node)));
                self.mark_slots(failure, slots.into_iter().map(|slot| slot.0).filter(|&slot| slot <= slot_count));
            }
            // A node that ends during a pause starts when the pause ends, and changes nothing until then.
            let is_start_paused =
                |node: NodeId| self.nodes[node.as_usize()].is_down && self.conditions.paused.contains(node);
            let is_irrelevant = |node| hindered_nodes.contains(node) && !needed_validators.contains(node);
            let is_interrupted = frame.slot > failure.report_slot + 1
                && failure.pending_nodes.iter().all(is_start_paused)
                || failure.is_suspended && failure.pending_nodes.iter().all(is_irrelevant);
            // An undisturbed node runs during the rest of a slot in which its pause begins or ends.
            let is_partly_paused = failure.pending_nodes.iter().any(|node| self.is_partly_paused(node));
            if is_interrupted && !may_diverge && !is_partly_paused {
                // The next marked slot can decide the outcome of the blocks that are still unsaved.
                let first_unsaved_slot = self.saved_slot.min(self.get_chain_slot()) + 1;
                failure.first_unmarked_slot = failure.first_unmarked_slot.max(first_unsaved_slot);
                failure.interruption_end_slot = self.get_chain_slot() + 1;
                self.failures.update_entry(failure);
            } else {
                self.extend_marks(failure);
            }
            // What a node fails to send in one slot can still decide the next one.
            if frame.slot == failure.report_slot {
                return false;
            }
            // A node that a fault holds down restarts in any case. Any other restarted node still has its recovery ahead.
            let released_nodes = if failure.first_report.kind.is_repeated() { &hindered_nodes } else { &crashed };
            let pending_nodes = failure.pending_nodes.subtract(released_nodes);
            failure.pending_nodes = pending_nodes.iter().filter(|&node| !self.has_recovered(node, failure)).collect();
            failure.is_suspended = failure.pending_nodes.iter().all(|node| hindered_nodes.contains(node));
            // A node that a fault holds down logs no start, and would count as a possible voter and viewer until it does.
            if failure.is_suspended
                && matches!(
                    failure.first_report.kind,
                    FailureKind::HostRestart | FailureKind::HostLost | FailureKind::Resume
                )
            {
                for node in failure.nodes.iter().filter(|&node| crashed.contains(node)) {
                    self.nodes[node.as_usize()].mark_observed(frame.slot);
                }
                self.update_unobserved_nodes();
            }
            failure.pending_nodes.is_empty()
        });
        for failure in Vec::from_iter(ended_failures) {
            self.failures.divergence.add_ended_failure(failure);
        }
        self.failures.open = open;
    }

    /// Nodes had saved `saved_slot` at the time of `report`, unless earlier frames show a higher slot.
    fn add_failure_report(&mut self, report: FailureReport, saved_slot: Slot) {
        let (frame_slot, slot) = (self.current_slot, self.config.get_slot_at(report.time));
        if report.kind != FailureKind::Stall {
            self.failures.add_disturbance(slot);
        }
        let mut activities = self.activities.range(saved_slot + 1..);
        let unsaved = activities.find(|(_, activity)| activity.saved_in_slot.is_none_or(|saved_in| saved_in >= slot));
        let first_unsaved_slot = unsaved.map_or(slot, |(&unsaved_slot, _)| unsaved_slot.min(slot));
        let restarted_node = report.node.filter(|_| !report.kind.is_repeated());
        let pause_start_slot = restarted_node.and_then(|node| self.find_pause_start_slot(node));
        let pending_arrival_slot = restarted_node.and_then(|node| self.find_pending_arrival_slot(node));
        let earlier_slots = [self.find_log_loss_slot(&report), pause_start_slot, pending_arrival_slot];
        let first_slot = earlier_slots.into_iter().flatten().fold(first_unsaved_slot, Slot::min);

        let open_index = self.failures.open.iter().position(|failure| failure.matches_report(&report, frame_slot));
        let open_index = open_index.unwrap_or_else(|| {
            let index = self.failures.add_entry(report.kind, slot, report.host);
            self.failures.open.push(OpenFailure {
                first_report: report,
                index,
                report_slot: frame_slot,
                wall_times_lost: (0, 0),
                nodes: Bitmap::default(),
                pending_nodes: Bitmap::default(),
                first_unmarked_slot: first_slot,
                interruption_end_slot: first_slot,
                is_suspended: false,
            });
            self.failures.open.len() - 1
        });
        let failure = &mut self.failures.open[open_index];
        let (earlier_time, latest_time) = &mut failure.wall_times_lost;
        if std::mem::replace(&mut failure.report_slot, frame_slot) < frame_slot && report.kind.is_repeated() {
            *earlier_time = earlier_time.saturating_add(std::mem::take(latest_time));
        }
        *latest_time = report.wall_time_lost.max(*latest_time);
        failure.first_unmarked_slot = failure.first_unmarked_slot.min(first_slot);
        failure.interruption_end_slot = failure.interruption_end_slot.min(first_slot);
        if let Some(node) = report.node {
            // The node is not running or cannot be reached, so a request to it may get no answer.
            if !matches!(report.kind, FailureKind::Stall | FailureKind::MessageLoss) {
                self.nodes[node.as_usize()].cut_off_slot = Some(frame_slot);
            }
            failure.nodes.insert(node);
            failure.pending_nodes.insert(node);
        }
    }

    /// Returns the first slot whose row lacks events that were lost in the failure of `report`, if its marks extend to that slot.
    fn find_log_loss_slot(&self, report: &FailureReport) -> Option<Slot> {
        let (node, slot) = (report.node?, self.config.get_slot_at(report.time));
        let state = &self.nodes[node.as_usize()];
        let loss_slot = state.log_loss_slot.filter(|_| state.was_unobserved_since(slot))?;
        match report.kind {
            // A node exits when its event log is truncated or replaced.
            FailureKind::NodeExit => Some(loss_slot),
            // A host loses the events that the coordinator has not fetched. Their rows are final only after `resume` of an old copy.
            FailureKind::HostLost | FailureKind::HostRestart | FailureKind::Resume if loss_slot > self.final_slot => {
                // The intact log of a paused node ends at the start of its pause.
                let is_paused = self.activities.get(&(slot - 1)).is_some_and(|it| it.fully_paused_nodes.contains(node));
                (state.has_lost_disk_since(loss_slot) || !is_paused).then_some(loss_slot)
            }
            _ => None,
        }
    }

    /// Returns those of the validators and `builder` that ran in `slot`, whose events are missing, and of which no failure had
    /// been reported by then. `resume` of an old copy finds that for each host that has lost its disk since the copy.
    pub(super) fn list_nodes_with_missing_events(
        &self,
        slot: Slot,
        activity: &SlotActivity,
        builder: Option<NodeId>,
    ) -> Vec<NodeId> {
        let nodes =
            self.config.iter_validators().chain(builder).filter(|&node| !activity.fully_paused_nodes.contains(node));
        // The intact log of a validator ends before its pause, and has its view of the slot before.
        let is_log_complete = |node| {
            self.activities.get(&(slot + 1)).is_some_and(|next| next.fully_paused_nodes.contains(node))
                && activity.blocks.iter().any(|block| block.viewers.contains(node))
        };
        let nodes = nodes.filter(|&node| !is_log_complete(node)).filter(|node| {
            let Some(state) = self.nodes.get(node.as_usize()) else { return false };
            let is_unreported = |loss_slot| state.cut_off_slot.is_none_or(|it| it + 1 < loss_slot || it > slot);
            state.was_unobserved_since(slot)
                && state.get_first_unobserved_slot().is_some_and(|it| it <= slot && is_unreported(it))
        });
        nodes.collect()
    }

    /// Lists the mark of `slot` for the missing events of `nodes`. The failure that erased them may be reported much later,
    /// so the mark belongs to a `resume` in the slot from which they are missing.
    pub(super) fn add_missing_events_mark(&mut self, slot: Slot, nodes: &[NodeId]) {
        let loss_slots = nodes.iter().filter_map(|node| self.nodes[node.as_usize()].get_first_unobserved_slot());
        let (loss_slot, failures) = (loss_slots.min().unwrap_or(slot), &mut self.failures);
        failures.add_disturbance(loss_slot);
        let known_index = failures.missing_events_indices.get(&loss_slot).copied();
        let index = known_index.unwrap_or_else(|| failures.add_entry(FailureKind::Resume, loss_slot, None));
        failures.missing_events_indices.insert(loss_slot, index);
        if let Some(entry) = index.map(|index| &mut failures.listed[index]) {
            if !failures.is_wall_clock {
                entry.marked_slots.push(slot.0);
            }
            entry.nodes.extend(nodes.iter().map(|node| node.0));
            entry.nodes.sort_unstable();
            entry.nodes.dedup();
        }
    }

    /// Returns the slot that a quorum works on during the current frame.
    fn get_chain_slot(&self) -> Slot {
        self.current_slot + self.failures.lead_slots
    }

    /// Returns whether the clocks of Q validators showed `slot` or a later one during `frame`, which precedes `slot`.
    fn has_quorum_reached(&self, frame: &Frame, slot: Slot) -> bool {
        let Some(clocks) = &self.fast_clocks else {
            // An earlier recording has only the label.
            return frame.faults.iter_kinds().any(|kind| kind == "clock-offset");
        };
        let validators: Bitmap = clocks.range(slot..).flat_map(|(_, validators)| validators.iter()).collect();
        validators.len() >= self.quorum
    }

    /// Marks the slots up to that of the chain, and updates the entry of `failure` in the summary.
    fn extend_marks(&mut self, failure: &mut OpenFailure) {
        let first_slot = std::mem::replace(&mut failure.first_unmarked_slot, self.get_chain_slot() + 1);
        let slots = first_slot.max(self.final_slot + 1).0..=self.get_chain_slot().0.min(self.slot_count);
        let kind = failure.first_report.kind;
        let end_slot = failure.interruption_end_slot;
        let is_affected = |&slot: &u64| slot >= end_slot.0 || self.has_undecided_block(Slot(slot), end_slot);
        let slots = Vec::from_iter(slots.filter(|_| kind != FailureKind::Stall).filter(is_affected));
        self.mark_slots(failure, slots);
        self.failures.update_entry(failure);
    }

    /// Marks `slots`, whose rows are not final.
    fn mark_slots(&mut self, failure: &OpenFailure, slots: impl IntoIterator<Item = u64>) {
        if self.failures.is_wall_clock {
            return;
        }
        let mut entry = failure.index.map(|index| &mut self.failures.listed[index]);
        for slot in slots {
            let activity = self.activities.entry(Slot(slot)).or_default();
            activity.failure_kinds.insert(failure.first_report.kind);
            self.statistics.mark_slot(slot, iter_histograms(activity));
            entry.iter_mut().for_each(|entry| entry.marked_slots.push(slot));
        }
    }

    /// Returns whether the unsaved `slot` has a block that is certified, or can be from `current_slot` on. Otherwise it stays empty.
    fn has_undecided_block(&self, slot: Slot, current_slot: Slot) -> bool {
        let is_collecting_prevotes = slot + divergence::CERTIFICATION_SLOTS > current_slot;
        let mut blocks = self.activities.get(&slot).into_iter().flat_map(|activity| &activity.blocks);
        blocks.any(|block| is_collecting_prevotes || block.is_certified())
    }

    /// Returns how many slots after its first signature still depend on the absence of `node`. Under `skip-absent` the prevotes
    /// of a slot select the proposer two slots later (S2).
    fn count_selection_slots(&self, node: NodeId) -> u64 {
        u64::from(self.config.is_validator(node) && !self.config.proposer_selection.is_scheduled())
    }

    /// Returns whether `node` could sign during the current slot. A builder shows that by saving a slot after its restart,
    /// or while finality stalls, by having every saved slot and its state once the time of a recovery has passed.
    fn has_recovered(&self, node: NodeId, failure: &OpenFailure) -> bool {
        let (state, kind) = (&self.nodes[node.as_usize()], failure.first_report.kind);
        // The slots of reports and restarts are true times.
        let saved_slot = state.saved_slot - self.failures.lead_slots;
        if kind == FailureKind::Stall {
            true
        } else if kind.is_repeated() {
            saved_slot >= failure.report_slot + self.count_selection_slots(node) && !state.is_lagging
        } else if self.config.is_validator(node) {
            // A restart during a stall of finality can change the slot in which that stall ends.
            !state.is_absent(self.get_chain_slot() - self.count_selection_slots(node))
                && Some(saved_slot + 1) >= state.restart_slot
        } else {
            let is_current = state.saved_slot >= self.saved_slot
                && state.restart_slot.is_some_and(|slot| slot + RECOVERY_SLOTS <= self.current_slot);
            !state.is_down && !state.is_lagging && (Some(saved_slot) > state.restart_slot || is_current)
        }
    }

    /// Returns the validators that no fault stops and whose recovery can change the slot of `frame`: the candidates for
    /// proposer, and all on a side that is short of a quorum only without them.
    fn list_needed_validators(&self, frame: &Frame, crashed: &Bitmap, quorum_sides: Option<Vec<Bitmap>>) -> Bitmap {
        let running = self.list_validators(|node, _| !crashed.contains(node) && !self.conditions.paused.contains(node));
        if running.len() < self.quorum {
            return Bitmap::default();
        }
        let slot = self.get_chain_slot();
        let recovering = self.list_validators(|node, state| running.contains(node) && state.is_absent(slot));
        let signing = running.subtract(&recovering);
        // A recording before version 5 lacks the sides of its partitions.
        let is_partitioned = frame.faults.iter_kinds().any(|kind| kind == "partition");
        let sides = quorum_sides.unwrap_or_else(|| Vec::from_iter((!is_partitioned).then(|| running.clone())));
        let is_short =
            |side: &&Bitmap| side.count_common(&running) >= self.quorum && side.count_common(&signing) < self.quorum;
        let voters = sides.iter().filter(is_short).flat_map(Bitmap::iter);
        let candidates = self.config.iter_proposer_candidates(slot).filter(|&node| {
            running.contains(node) && self.nodes[node.as_usize()].is_absent(slot - self.count_selection_slots(node))
        });
        voters.filter(|&node| recovering.contains(node)).chain(candidates).collect()
    }

    /// Returns whether the nodes that satisfy `is_stopped` leave no quorum or no builder, or `frame` has a partition and they
    /// leave no quorum in any of `sides`.
    fn is_progress_blocked(&self, frame: &Frame, sides: &[Bitmap], is_stopped: impl Fn(NodeId) -> bool) -> bool {
        let has_quorum = |side: &Bitmap| side.iter().filter(|&node| !is_stopped(node)).count() >= self.quorum;
        self.count_validators(|node, _| !is_stopped(node)) < self.quorum
            || self.config.iter_builders().all(&is_stopped)
            || frame.faults.iter_kinds().any(|kind| kind == "partition") && !sides.iter().any(has_quorum)
    }

    /// Returns the nodes that only a fault keeps from signing, if they do not sign. A fault holds the `crashed` ones down.
    ///
    /// Any other fault explains a delay only once the time of an unhindered recovery has passed. One that merely slows
    /// nodes does not explain the time to fetch a lost chain.
    fn list_hindered_nodes(&self, frame: &Frame, crashed: &Bitmap) -> Bitmap {
        let is_stopped = |node| crashed.contains(node) || self.conditions.paused.contains(node);
        // Any partition can isolate a recovering node.
        let is_blocked = self.is_progress_blocked(frame, &[], is_stopped);
        let honest_count = self.count_validators(|node, _| !is_stopped(node) && !self.byzantine.contains(node));
        let is_slowed = frame.faults.is_communication_impaired || honest_count < self.quorum;
        let nodes = (0..).map(NodeId).zip(&self.nodes).filter(|&(node, state)| {
            let is_overdue =
                !state.is_down && state.restart_slot.is_none_or(|slot| slot + RECOVERY_SLOTS <= frame.slot);
            let is_fetching_chain = state.is_catching_up && state.has_unrecovered_disk_loss();
            crashed.contains(node) || is_overdue && (is_stopped(node) || is_blocked || is_slowed && !is_fetching_chain)
        });
        nodes.map(|(node, _)| node).collect()
    }
}
