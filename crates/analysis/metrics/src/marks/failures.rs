//! Groups the reports of unplanned failures, and marks the slots whose results they may have changed.
//!
//! A failure marks the slots from the first one that was unsaved at its time, through the one in which its last node
//! signs again. While only a fault keeps its nodes from that, it marks only the slots that depend on them. Marks excuse
//! nothing: every promise is checked in marked slots too.

use crate::marks::state::{CERTIFICATION_SLOTS, Marker, OpenFailure};
use slotsim_checker::RECOVERY_SLOTS;
use slotsim_recording::{BatchFailures, FailureKind, FailureReport, SlotBatch};
use slotsim_spec::ProposerRules;
use slotsim_types::{Bitmap, NodeId, SECOND, Slot};
use std::collections::BTreeSet;

impl Marker<'_> {
    /// Takes the failures of `batch` once its histories and samples are applied, and marks slots up to its own.
    pub fn update_failures(&mut self, batch: &SlotBatch) {
        self.run.timeline.apply_unplanned_failures();
        let BatchFailures { reports, crashed } = std::mem::take(&mut self.marks.next);
        let quorum_sides = self.marks.next_quorum_sides.take();
        let previous_saved_slot = std::mem::replace(&mut self.marks.saved_slot, self.run.chain.saved_slot);
        let has_saved = previous_saved_slot < self.run.chain.saved_slot;
        if has_saved && !self.run.timeline.clock_offset.is_empty() {
            self.marks.lead_slots = (self.run.chain.saved_slot + 1 - batch.slot.0).0;
        } else if !self.has_quorum_reached(batch, self.get_chain_slot()) {
            // The chain waits for the clocks.
            self.marks.lead_slots = self.marks.lead_slots.saturating_sub(1);
        }
        for (report, saved_slot) in reports {
            // Every host reports the same `resume`.
            let host = report.host.filter(|_| report.kind != FailureKind::Resume);
            self.add_failure_report(FailureReport { host, ..report }, saved_slot);
        }
        if std::mem::take(&mut self.marks.has_next) {
            for node in
                self.run.timeline.unobserved.subtract(&crashed).iter().filter(|&node| !self.marks.is_node_pending(node))
            {
                self.run.timeline.nodes[node.as_usize()].record_possible_start(batch.slot);
            }
        }
        let may_diverge = self.update_divergence(batch, has_saved, quorum_sides.as_deref());
        if may_diverge && self.marks.open.iter().all(|failure| failure.first_report.kind == FailureKind::Stall) {
            self.mark_diverging_slots(previous_saved_slot + 1);
        }
        if !self.marks.has_open_failure() {
            return;
        }
        let hindered_nodes = self.list_hindered_nodes(batch, &crashed);
        let needed_validators = self.list_needed_validators(batch, &crashed, quorum_sides);
        let (mut open, slot_count) = (std::mem::take(&mut self.marks.open), self.run.slot_count);
        let ended_failures = open.extract_if(.., |failure| {
            if failure.first_report.kind.is_restart() {
                let nodes = failure.pending_nodes.subtract(&crashed);
                let slots = BTreeSet::from_iter(nodes.iter().flat_map(|node| self.list_lost_arrival_slots(node)));
                self.mark_slots(failure, slots.into_iter().map(|slot| slot.0).filter(|&slot| slot <= slot_count));
            }
            // A node that ends during a pause starts when the pause ends, and changes nothing until then.
            let is_start_paused = |node: NodeId| {
                self.run.timeline.nodes[node.as_usize()].is_down && self.run.timeline.conditions.paused.contains(node)
            };
            let is_irrelevant = |node| hindered_nodes.contains(node) && !needed_validators.contains(node);
            let is_interrupted = batch.slot > failure.report_slot + 1
                && failure.pending_nodes.iter().all(is_start_paused)
                || failure.is_suspended && failure.pending_nodes.iter().all(is_irrelevant);
            // An undisturbed node runs during the rest of a slot in which its pause begins or ends.
            let is_partly_paused = failure.pending_nodes.iter().any(|node| self.is_partly_paused(node));
            if is_interrupted && !may_diverge && !is_partly_paused {
                // The next marked slot can decide the outcome of the blocks that are still unsaved.
                let first_unsaved_slot = self.run.chain.saved_slot.min(self.get_chain_slot()) + 1;
                failure.first_unmarked_slot = failure.first_unmarked_slot.max(first_unsaved_slot);
                failure.interruption_end_slot = self.get_chain_slot() + 1;
                self.update_entry(failure);
            } else {
                self.extend_marks(failure);
            }
            // What a node fails to send in one slot can still decide the next one.
            if batch.slot == failure.report_slot {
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
                self.run.timeline.mark_observed(failure.nodes.iter().filter(|&node| crashed.contains(node)));
            }
            failure.pending_nodes.is_empty()
        });
        for failure in Vec::from_iter(ended_failures) {
            self.marks.divergence.add_ended_failure(failure);
        }
        self.marks.open = open;
    }

    /// Nodes had saved `saved_slot` at the time of `report`, unless earlier batches show a higher slot.
    fn add_failure_report(&mut self, report: FailureReport, saved_slot: Slot) {
        let (batch_slot, slot) = (self.run.timeline.current_slot, self.run.config.get_slot_at(report.time));
        if report.kind != FailureKind::Stall {
            self.log.add_disturbance(slot);
        }
        let mut activities = self.activities.slots.range(saved_slot + 1..);
        let unsaved = activities.find(|(_, activity)| activity.saved_in_slot.is_none_or(|saved_in| saved_in >= slot));
        let first_unsaved_slot = unsaved.map_or(slot, |(&unsaved_slot, _)| unsaved_slot.min(slot));
        let restarted_node = report.node.filter(|_| !report.kind.is_repeated());
        let pause_start_slot = restarted_node.and_then(|node| self.find_pause_start_slot(node));
        let pending_arrival_slot = restarted_node.and_then(|node| self.find_pending_arrival_slot(node));
        let earlier_slots = [self.find_log_loss_slot(&report), pause_start_slot, pending_arrival_slot];
        let first_slot = earlier_slots.into_iter().flatten().fold(first_unsaved_slot, Slot::min);

        let open_index = self.marks.open.iter().position(|failure| failure.matches_report(&report, batch_slot));
        let open_index = open_index.unwrap_or_else(|| {
            let index = self.log.add_entry(report.kind, slot, report.host);
            self.marks.open.push(OpenFailure {
                first_report: report,
                index,
                report_slot: batch_slot,
                wall_times_lost: (0, 0),
                nodes: Bitmap::default(),
                pending_nodes: Bitmap::default(),
                first_unmarked_slot: first_slot,
                interruption_end_slot: first_slot,
                is_suspended: false,
            });
            self.marks.open.len() - 1
        });
        let failure = &mut self.marks.open[open_index];
        let (earlier_time, latest_time) = &mut failure.wall_times_lost;
        if std::mem::replace(&mut failure.report_slot, batch_slot) < batch_slot && report.kind.is_repeated() {
            *earlier_time = earlier_time.saturating_add(std::mem::take(latest_time));
        }
        *latest_time = report.wall_time_lost.max(*latest_time);
        failure.first_unmarked_slot = failure.first_unmarked_slot.min(first_slot);
        failure.interruption_end_slot = failure.interruption_end_slot.min(first_slot);
        if let Some(node) = report.node {
            failure.nodes.insert(node);
            failure.pending_nodes.insert(node);
        }
    }

    /// Returns the first slot whose row lacks events that were lost in the failure of `report`, if its marks extend to that slot.
    fn find_log_loss_slot(&self, report: &FailureReport) -> Option<Slot> {
        let (node, slot) = (report.node?, self.run.config.get_slot_at(report.time));
        let state = &self.run.timeline.nodes[node.as_usize()];
        let loss_slot = state.log_loss_slot.filter(|_| state.was_unobserved_since(slot))?;
        match report.kind {
            // A node exits when its event log is truncated or replaced.
            FailureKind::NodeExit => Some(loss_slot),
            // A host loses the events that the coordinator has not fetched. Their rows are final only after `resume` of an old copy.
            FailureKind::HostLost | FailureKind::HostRestart | FailureKind::Resume
                if loss_slot > self.run.chain.final_slot =>
            {
                // The intact log of a paused node ends at the start of its pause.
                let is_paused =
                    self.activities.slots.get(&(slot - 1)).is_some_and(|it| it.fully_paused_nodes.contains(node));
                (state.has_lost_disk_since(loss_slot) || !is_paused).then_some(loss_slot)
            }
            _ => None,
        }
    }

    /// Returns whether the clocks of Q validators showed `slot` or a later one during `batch`, which precedes `slot`.
    fn has_quorum_reached(&self, batch: &SlotBatch, slot: Slot) -> bool {
        let Some(clocks) = &self.run.timeline.fast_clocks else {
            // An earlier recording has only the label.
            return batch.faults.has_kind("clock-offset");
        };
        let validators: Bitmap = clocks.range(slot..).flat_map(|(_, validators)| validators.iter()).collect();
        validators.len() >= self.run.quorum
    }

    /// Marks the slots from `first_slot` on for the failure that has ended last.
    fn mark_diverging_slots(&mut self, first_slot: Slot) {
        if let Some(mut failure) = self.marks.divergence.failure.take() {
            failure.first_unmarked_slot = failure.first_unmarked_slot.max(first_slot);
            self.extend_marks(&mut failure);
            self.marks.divergence.failure = Some(failure);
        }
    }

    /// Marks the slots up to that of the chain, and updates the entry of `failure` in the summary.
    fn extend_marks(&mut self, failure: &mut OpenFailure) {
        let first_slot = std::mem::replace(&mut failure.first_unmarked_slot, self.get_chain_slot() + 1);
        let slots = first_slot.max(self.run.chain.final_slot + 1).0..=self.get_chain_slot().0.min(self.run.slot_count);
        let kind = failure.first_report.kind;
        let end_slot = failure.interruption_end_slot;
        let is_affected = |&slot: &u64| slot >= end_slot.0 || self.has_undecided_block(Slot(slot), end_slot);
        let slots = Vec::from_iter(slots.filter(|_| kind != FailureKind::Stall).filter(is_affected));
        self.mark_slots(failure, slots);
        self.update_entry(failure);
    }

    /// Copies the nodes and the lost wall time of `failure` to its entry in `listed`.
    fn update_entry(&mut self, failure: &OpenFailure) {
        if let Some(entry) = failure.index.map(|index| &mut self.log.listed[index]) {
            let (earlier_time, latest_time) = failure.wall_times_lost;
            entry.wall_seconds_lost = earlier_time.saturating_add(latest_time) as f64 / SECOND as f64;
            entry.nodes = failure.nodes.iter().map(|node| node.0).collect();
        }
    }

    /// Marks `slots`, whose rows are not final.
    fn mark_slots(&mut self, failure: &OpenFailure, slots: impl IntoIterator<Item = u64>) {
        if self.log.is_wall_clock {
            return;
        }
        let mut entry = failure.index.map(|index| &mut self.log.listed[index]);
        for slot in slots {
            let activity = self.activities.slots.entry(Slot(slot)).or_default();
            activity.failure_kinds.insert(failure.first_report.kind);
            self.statistics.mark_slot(slot, activity.iter_histograms());
            entry.iter_mut().for_each(|entry| entry.marked_slots.push(slot));
        }
    }

    /// Returns whether the unsaved `slot` has a block that is certified, or can be from `current_slot` on. Otherwise it stays empty.
    fn has_undecided_block(&self, slot: Slot, current_slot: Slot) -> bool {
        let is_collecting_prevotes = slot + CERTIFICATION_SLOTS > current_slot;
        let mut blocks = self.activities.slots.get(&slot).into_iter().flat_map(|activity| &activity.blocks);
        blocks.any(|block| is_collecting_prevotes || block.is_certified())
    }

    /// Returns how many slots after its first signature still depend on the absence of `node`. Under `skip-absent` the prevotes
    /// of a slot select the proposer two slots later (S2).
    fn count_selection_slots(&self, node: NodeId) -> u64 {
        u64::from(self.run.config.is_validator(node) && !self.run.config.proposer_selection.is_scheduled())
    }

    /// Returns whether `node` could sign during the current slot. A builder shows that by saving a slot after its restart,
    /// or while finality stalls, by having every saved slot and its state once the time of a recovery has passed.
    fn has_recovered(&self, node: NodeId, failure: &OpenFailure) -> bool {
        let (state, kind) = (&self.run.timeline.nodes[node.as_usize()], failure.first_report.kind);
        // The slots of reports and restarts are true times.
        let saved_slot = state.saved_slot - self.marks.lead_slots;
        if kind == FailureKind::Stall {
            true
        } else if kind.is_repeated() {
            saved_slot >= failure.report_slot + self.count_selection_slots(node) && !state.is_lagging
        } else if self.run.config.is_validator(node) {
            // A restart during a stall of finality can change the slot in which that stall ends.
            !state.is_absent(self.get_chain_slot() - self.count_selection_slots(node))
                && Some(saved_slot + 1) >= state.restart_slot
        } else {
            let is_current = state.saved_slot >= self.run.chain.saved_slot
                && state.restart_slot.is_some_and(|slot| slot + RECOVERY_SLOTS <= self.run.timeline.current_slot);
            !state.is_down && !state.is_lagging && (Some(saved_slot) > state.restart_slot || is_current)
        }
    }

    /// Returns the validators that no fault stops and whose recovery can change the slot of `batch`: the candidates for
    /// proposer, and all on a side that is short of a quorum only without them.
    fn list_needed_validators(&self, batch: &SlotBatch, crashed: &Bitmap, quorum_sides: Option<Vec<Bitmap>>) -> Bitmap {
        let running = self
            .run
            .timeline
            .list_validators(|node, _| !crashed.contains(node) && !self.run.timeline.conditions.paused.contains(node));
        if running.len() < self.run.quorum {
            return Bitmap::default();
        }
        let slot = self.get_chain_slot();
        let recovering =
            self.run.timeline.list_validators(|node, state| running.contains(node) && state.is_absent(slot));
        let signing = running.subtract(&recovering);
        // A recording before version 5 lacks the sides of its partitions.
        let is_partitioned = batch.faults.has_kind("partition");
        let sides = quorum_sides.unwrap_or_else(|| Vec::from_iter((!is_partitioned).then(|| running.clone())));
        let is_short = |side: &&Bitmap| {
            side.count_common(&running) >= self.run.quorum && side.count_common(&signing) < self.run.quorum
        };
        let voters = sides.iter().filter(is_short).flat_map(Bitmap::iter);
        let candidates = self.run.config.iter_proposer_candidates(slot).filter(|&node| {
            running.contains(node)
                && self.run.timeline.nodes[node.as_usize()].is_absent(slot - self.count_selection_slots(node))
        });
        voters.filter(|&node| recovering.contains(node)).chain(candidates).collect()
    }

    /// Returns the nodes that only a fault keeps from signing, if they do not sign. A fault holds the `crashed` ones down.
    ///
    /// Any other fault explains a delay only once the time of an unhindered recovery has passed. One that merely slows
    /// nodes does not explain the time to fetch a lost chain.
    fn list_hindered_nodes(&self, batch: &SlotBatch, crashed: &Bitmap) -> Bitmap {
        let is_stopped = |node| crashed.contains(node) || self.run.timeline.conditions.paused.contains(node);
        // Any partition can isolate a recovering node.
        let is_blocked = self.is_progress_blocked(batch, &[], is_stopped);
        let honest_count = self
            .run
            .timeline
            .count_validators(|node, _| !is_stopped(node) && !self.run.timeline.byzantine.contains(node));
        let is_slowed = batch.faults.is_communication_impaired || honest_count < self.run.quorum;
        let nodes = (0..).map(NodeId).zip(&self.run.timeline.nodes).filter(|&(node, state)| {
            let is_overdue =
                !state.is_down && state.restart_slot.is_none_or(|slot| slot + RECOVERY_SLOTS <= batch.slot);
            let is_fetching_chain = state.is_catching_up && state.has_unrecovered_disk_loss();
            crashed.contains(node) || is_overdue && (is_stopped(node) || is_blocked || is_slowed && !is_fetching_chain)
        });
        nodes.map(|(node, _)| node).collect()
    }
}
