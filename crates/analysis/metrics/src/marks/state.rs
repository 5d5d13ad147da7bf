//! The state of the prediction.

use crate::{activities::Activities, failure_log::FailureLog, pending_rows::PendingRows, statistics::Statistics};
use slotsim_checker::RunHistory;
use slotsim_recording::{BatchFailures, Entry, FailureKind, FailureReport, SlotBatch};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Nanos, NodeId, Slot};
use std::collections::BTreeMap;

/// A proposer collects prevotes for two slots after its own, and the votes follow.
pub(crate) const CERTIFICATION_SLOTS: u64 = 3;

#[derive(Default, Saveable)]
pub(crate) struct Marks {
    /// Describes the next batch.
    pub(super) next: BatchFailures,
    /// Whether the recording has that description.
    pub(super) has_next: bool,
    /// The [`Entry::QuorumSides`] of the next batch.
    pub(super) next_quorum_sides: Option<Vec<Bitmap>>,
    pub(super) open: Vec<OpenFailure>,
    /// By the slot from which events are missing, the index in [`FailureLog::listed`] of the entry for their marks, unless that is full.
    pub(super) missing_events_indices: BTreeMap<Slot, Option<usize>>,
    pub(super) divergence: Divergence,
    pub(super) pauses: Pauses,
    /// The saved slot after the previous batch.
    pub(super) saved_slot: Slot,
    /// How many slots a `clock-offset` has put the chain ahead of true time.
    pub(super) lead_slots: u64,
}

impl Marks {
    /// Keeps what `entry` says about the next batch.
    pub fn prepare_batch(&mut self, entry: &Entry) {
        match entry {
            Entry::Failures(failures) => {
                // A recording has earlier reports if a run was killed between them and their batch.
                self.next.reports.extend(&failures.reports);
                self.next.crashed.clone_from(&failures.crashed);
                self.has_next = true;
            }
            Entry::QuorumSides(sides) => self.next_quorum_sides = Some(sides.clone()),
            _ => {}
        }
    }

    /// Returns the nodes that have yet to recover from an unplanned failure.
    pub fn list_pending_nodes(&self) -> Bitmap {
        self.open.iter().flat_map(|failure| failure.pending_nodes.iter()).collect()
    }

    /// Returns whether `node` has yet to recover from an unplanned failure.
    pub fn is_node_pending(&self, node: NodeId) -> bool {
        self.open.iter().any(|failure| failure.pending_nodes.contains(node))
    }

    pub fn has_open_failure(&self) -> bool {
        !self.open.is_empty()
    }

    /// Returns whether a failure that can change later slots has ended.
    pub fn has_ended_failure(&self) -> bool {
        self.divergence.failure.is_some()
    }

    /// Iterates over the nodes that the reports of the next batch name.
    pub fn iter_reported_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.next.reports.iter().filter_map(|(report, _)| report.node)
    }

    /// Iterates over those of them whose processes have ended.
    pub fn iter_restarted_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.next.reports.iter().filter_map(|(report, _)| report.node.filter(|_| report.kind.is_restart()))
    }

    /// Iterates over the nodes without which the wall clock went on during the next batch.
    pub fn iter_stopped_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_stop = |kind| matches!(kind, FailureKind::NodeStopped | FailureKind::HostUnreachable);
        self.next.reports.iter().filter_map(move |(report, _)| report.node.filter(|_| is_stop(report.kind)))
    }
}

/// A failure that may still mark slots or gain reports.
#[derive(Saveable)]
pub(super) struct OpenFailure {
    pub first_report: FailureReport,
    /// Its index in [`FailureLog::listed`], unless that is full.
    pub index: Option<usize>,
    /// The latest batch with a report.
    pub report_slot: Slot,
    /// The wall time lost before that batch, and the most that a report of that batch states.
    pub wall_times_lost: (Nanos, Nanos),
    pub nodes: Bitmap,
    /// Those of `nodes` that have not recovered.
    pub pending_nodes: Bitmap,
    pub first_unmarked_slot: Slot,
    /// The slot after the latest interruption of the marks. An earlier slot gains a mark only if it has an undecided block.
    pub interruption_end_slot: Slot,
    /// Faults hindered all of `pending_nodes` in the previous batch.
    pub is_suspended: bool,
}

impl OpenFailure {
    /// Returns whether `report`, from the batch of `slot`, describes this failure.
    pub fn matches_report(&self, report: &FailureReport, slot: Slot) -> bool {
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

#[derive(Default, Saveable)]
pub(super) struct Divergence {
    /// The latest batch of the current stall of the votes in which a certified block lacked its vote certificate.
    pub vote_stall_slot: Option<Slot>,
    /// The latest slots in which a failure, outside any such stall, restarted the proposer or too many voters for a quorum.
    pub interrupted_slots: Vec<Slot>,
    /// Whether `failure` was open during that stall.
    pub has_failed_in_stall: bool,
    /// Whether a `loss` is in force, or no slot was saved on time since it was.
    pub has_loss: bool,
    /// The last slot in which a failure can have changed the proposer under `skip-absent`.
    pub last_proposer_divergence_slot: Option<Slot>,
    /// Whether a fault or the deadline can affect such a proposer, or no slot was saved on time since it could.
    pub has_proposer_fault: bool,
    /// Whether no slot was saved on time since too few nodes could communicate in time to save a marked tip.
    pub has_marked_tip: bool,
    /// Whether an `omit-proof` applies to a marked tip, or no slot was saved on time since it did.
    pub has_omitted_proof: bool,
    /// Whether the proof relays that a marked block selects can decide a view, or no slot was saved on time since they could.
    pub has_relay_dependency: bool,
    /// The last slot in which an fsync that a failure has discarded or avoided can be pending in the undisturbed run.
    pub fsync_end_slot: Option<Slot>,
    /// Whether `fsync_end_slot` applied in the latest batch with a save, or since then.
    pub has_fsync_marks: bool,
    /// The failure that has ended last, to which the marks are attributed.
    pub failure: Option<OpenFailure>,
}

impl Divergence {
    pub fn add_ended_failure(&mut self, failure: OpenFailure) {
        if failure.first_report.kind != FailureKind::Stall {
            self.failure = Some(failure);
        }
    }
}

#[derive(Default, Saveable)]
pub(super) struct Pauses {
    /// The state of each node before the unplanned failure from which it has yet to recover.
    pub states_before_failure: BTreeMap<NodeId, StateBeforeFailure>,
    /// For each node that has been paused since a time within a slot, that slot.
    pub start_slots: BTreeMap<NodeId, Slot>,
}

#[derive(Saveable)]
pub(super) struct StateBeforeFailure {
    pub is_down: bool,
    pub is_recovering: bool,
}

/// [`Marks`], with everything that the prediction reads and changes.
pub(crate) struct Marker<'a> {
    pub marks: &'a mut Marks,
    pub run: &'a mut RunHistory,
    pub activities: &'a mut Activities,
    pub statistics: &'a mut Statistics,
    pub pending_rows: &'a mut PendingRows,
    pub log: &'a mut FailureLog,
}

impl Marker<'_> {
    /// Returns the slot that a quorum works on during the current batch.
    pub fn get_chain_slot(&self) -> Slot {
        self.run.timeline.current_slot + self.marks.lead_slots
    }

    /// Returns whether the nodes that satisfy `is_stopped` leave no quorum or no builder, or `batch` has a partition and they
    /// leave no quorum in any of `sides`.
    pub fn is_progress_blocked(
        &self,
        batch: &SlotBatch,
        sides: &[Bitmap],
        is_stopped: impl Fn(NodeId) -> bool,
    ) -> bool {
        let has_quorum = |side: &Bitmap| side.iter().filter(|&node| !is_stopped(node)).count() >= self.run.quorum;
        self.run.timeline.count_validators(|node, _| !is_stopped(node)) < self.run.quorum
            || self.run.config.iter_builders().all(&is_stopped)
            || batch.faults.has_kind("partition") && !sides.iter().any(has_quorum)
    }
}
