//! The hot path: sorts events and measurements into the frames of their slots.

use crate::{
    Measurement, TraceFilter,
    arrivals::{Arrival, ArrivalKey},
    histogram::BinScale,
    open_frame::OpenFrame,
    recording::{Action, CounterKind, FailureReport, Milestone, MilestoneKind, SampleKind, ViewReport},
};
use slotsim_types::{Availability, BlockRef, Config, Event, FrozenView, Nanos, NodeId, Slot, StatementKind, View};
use std::sync::Arc;

/// Accumulates inputs for [`crate::Recorder::advance`]. An engine may use one for each thread.
///
/// Each node's inputs must be recorded in that node's order, and in one collector between two calls of `advance`.
/// The results depend neither on how nodes interleave nor on how they are divided among collectors.
pub struct EventCollector {
    config: Arc<Config>,
    scale: BinScale,
    trace: Option<TraceFilter>,
    frames: Vec<OpenFrame>,
    /// The slot of each node's latest input, which keeps the node's order even if its timestamps step back.
    latest_slots: Vec<Slot>,
    /// Inputs for earlier slots, whose frames are sealed, count toward this one.
    first_open_slot: Slot,
}

impl EventCollector {
    pub(crate) fn new(config: Arc<Config>, trace: Option<TraceFilter>, first_open_slot: Slot) -> EventCollector {
        let scale = BinScale::new(config.timing.slot_duration);
        let latest_slots = vec![Slot::GENESIS; config.get_node_count()];
        EventCollector { config, scale, trace, frames: Vec::new(), latest_slots, first_open_slot }
    }

    /// Records an event that `node`, a node of the run, reported at the true time `time`.
    pub fn record_event(&mut self, node: NodeId, time: Nanos, event: &Event) {
        let frame_index = self.find_node_frame(node, time);
        let (config, scale, frame) = (&*self.config, self.scale, &mut self.frames[frame_index]);
        let get_bin = |slot: Slot, time: Nanos| scale.get_bin(time.saturating_sub(config.get_slot_start(slot)));
        let create_arrival = |slot, received_at| Arrival {
            validator: node,
            bin: get_bin(slot, received_at),
            report_bin: get_bin(slot, time),
            received_at,
            reported_at: Some(time),
            is_for_view: false,
        };
        let create_milestone = |block: BlockRef, kind| Milestone { time, block, kind };
        if self.trace.as_ref().is_some_and(|filter| filter.contains(node, frame.slot)) {
            frame.traced.push((time, node, event.clone()));
        }
        match event {
            &Event::Started { saved_slot, is_restart } => {
                frame.add_action(node, Action::StartSlot { slot: config.get_slot_at(time), is_replayed: false }, 0);
                frame.add_action(node, Action::Started { saved_slot, is_restart }, 0)
            }
            &Event::Recovered { first_slot } => frame.add_action(node, Action::Recovered { first_slot }, 0),
            &Event::ExecutionLag { is_lagging } => frame.add_action(node, Action::ExecutionLag { is_lagging }, 0),
            Event::Proposed(block) => {
                frame.commitments.insert(block.get_ref(), block.commitment);
                let kind = MilestoneKind::Proposed { builder: block.builder };
                frame.milestones.push(create_milestone(block.get_ref(), kind))
            }
            &Event::PayloadPublished(block) => {
                frame.milestones.push(create_milestone(block, MilestoneKind::PayloadPublished))
            }
            Event::ProofPublished(proof) => {
                frame.milestones.push(create_milestone(proof.claim.block, MilestoneKind::ProofPublished))
            }
            Event::CertificateFormed(certificate) => {
                let kind = match certificate.statement.kind {
                    StatementKind::Vote => MilestoneKind::VoteCertificate,
                    _ => MilestoneKind::PrevoteCertificate,
                };
                frame.milestones.push(create_milestone(certificate.statement.block, kind));
            }
            &Event::Attested(statement) => {
                if statement.kind == StatementKind::Vote {
                    frame.add_sample(statement.slot, SampleKind::VoteSent, get_bin(statement.slot, time));
                }
                frame.add_action(node, Action::Attested(statement), 0);
            }
            &Event::PrevoteWithheld { block, reason } => {
                frame.add_action(node, Action::PrevoteWithheld { block, reason }, 0)
            }
            Event::ViewFrozen(view) => {
                let report = compare_with_deadline(config, view);
                let sampled_at = view.payload_received_at.filter(|_| config.availability != Availability::Full);
                for (kind, time) in [
                    (SampleKind::BlockArrival, report.is_block_on_time.then_some(view.block_received_at)),
                    (SampleKind::ProofArrival, view.proof_received_at),
                    (SampleKind::PayloadArrival, sampled_at),
                ] {
                    let Some(time) = time else { continue };
                    let arrival =
                        Arrival { is_for_view: true, reported_at: None, ..create_arrival(view.block.slot, time) };
                    frame.add_arrival(ArrivalKey::from_block(view.block, kind), arrival);
                }
                if view.payload_received_at.is_none() {
                    frame.viewers_without_payload.entry(view.block.slot).or_default().insert(node);
                    frame.view_times_without_payload.push(((view.block.slot, node), time));
                }
                frame.timely_views.extend((view.view == View::Timely).then_some((node, *view)));
                frame.add_action(node, Action::ViewFrozen(report), 0);
            }
            &Event::LateProofReceived { block, received_at } => {
                let key = ArrivalKey::from_block(block, SampleKind::ProofArrival);
                frame.add_arrival(key, create_arrival(block.slot, received_at))
            }
            &Event::PayloadReceived { payload, received_at } => {
                if config.availability == Availability::Full && config.is_validator(node) {
                    let key =
                        ArrivalKey { slot: payload.slot, kind: SampleKind::PayloadArrival, item: payload.commitment };
                    let is_for_view = received_at <= config.get_observation_deadline(payload.slot);
                    frame.add_arrival(key, Arrival { is_for_view, ..create_arrival(payload.slot, received_at) });
                }
            }
            &Event::DuplicatesReceived { slot, byte_count } => {
                frame.add_count(slot, CounterKind::DuplicateBytes, byte_count.into())
            }
            Event::Saved(record) => {
                frame.add_save_time(record.slot, time);
                frame.add_action(node, Action::Saved((**record).clone()), get_bin(record.slot + 1, time))
            }
            Event::ShardRepaired(payload) => {
                frame.shard_writers.entry(*payload).or_default().insert(node);
                frame.repairs.entry(payload.slot).or_default().insert(node);
                frame.last_repair_times.insert(node, time);
                frame.add_count(frame.slot, CounterKind::RepairedShards, 1)
            }
            &Event::EvidenceFormed { slot, block, view } => {
                frame.milestones.push(create_milestone(block, MilestoneKind::EvidenceFormed { slot, view }))
            }
            &Event::OmittedObservationsRequested(block) => {
                frame.milestones.push(create_milestone(block, MilestoneKind::OmittedObservationsRequested))
            }
            &Event::BidReceived { slot, parent, view } => {
                frame.milestones.push(create_milestone(parent, MilestoneKind::BidReceived { slot, view }))
            }
            Event::MessageSent { .. } | Event::MessageReceived { .. } => {}
            Event::DeletionOverdue => frame.add_count(frame.slot, CounterKind::OverdueDeletions, 1),
            &Event::ProofOverdue(block) => frame.milestones.push(create_milestone(block, MilestoneKind::ProofOverdue)),
        }
    }

    /// Starts loading into the cache what recording an event of `node` touches.
    #[inline]
    pub fn prefetch_node(&self, node: NodeId) {
        slotsim_types::prefetch_line(&self.latest_slots[node.as_usize()]);
    }

    /// Records [`Measurement::Traffic`], and attributes it to `node`.
    pub fn record_traffic(&mut self, node: NodeId, time: Nanos, byte_count: u64, message_count: u64) {
        let frame_index = self.find_frame(self.config.get_slot_at(time));
        self.frames[frame_index].node_traffic.push((node, byte_count, message_count));
        self.record_measurement(time, Measurement::Traffic { byte_count, message_count });
    }

    /// Records a measurement made at the true time `time`.
    pub fn record_measurement(&mut self, time: Nanos, measurement: Measurement) {
        let frame_index = match measurement {
            Measurement::NodeDown(node)
            | Measurement::DiskLost(node)
            | Measurement::FutureDiskLoss { node, .. }
            | Measurement::DiskReplaced(node)
            | Measurement::ShardLost { node, .. }
            | Measurement::ShardsKept { node, .. }
            | Measurement::CustodyComplete { node, .. }
            | Measurement::DiskUnreadable(node)
            | Measurement::NodeUnobserved(node)
            | Measurement::CaughtUp { node, .. }
            | Measurement::SkippedStart(node) => self.find_node_frame(node, time),
            _ => self.find_frame(self.config.get_slot_at(time)),
        };
        let frame = &mut self.frames[frame_index];
        match measurement {
            Measurement::Traffic { byte_count, message_count } => {
                frame.add_count(frame.slot, CounterKind::Bytes, byte_count);
                frame.add_count(frame.slot, CounterKind::Messages, message_count);
            }
            Measurement::QueueDrops { node, retrieval_slot, message_count } => {
                frame.full_queue_nodes.insert(node);
                frame.add_count(frame.slot, CounterKind::QueueDrops, message_count);
                if let Some(slot) = retrieval_slot {
                    frame.add_count(slot, CounterKind::RetrievalQueueDrops, message_count);
                }
            }
            Measurement::ProofHostDelay(delay) => frame.proof_delays.push(delay),
            Measurement::TimerHostDelay(delay) => frame.timer_delays.push(delay),
            Measurement::PayloadHostDelay(delay) => {
                frame.add_sample(frame.slot, SampleKind::PayloadHostDelay, self.scale.get_bin(delay))
            }
            Measurement::VoteHostDelay(delay) => {
                frame.add_sample(frame.slot, SampleKind::VoteHostDelay, self.scale.get_bin(delay))
            }
            Measurement::WallTimeToSave { slot, duration } => {
                frame.add_sample(slot, SampleKind::WallSaved, self.scale.get_bin(duration))
            }
            Measurement::ForcedRelease => frame.add_count(frame.slot, CounterKind::ForcedReleases, 1),
            Measurement::InputAfterDeadline => frame.add_count(frame.slot, CounterKind::InputsAfterDeadline, 1),
            Measurement::ProverCpu { slot, cpu_time } => {
                frame.add_count(slot, CounterKind::ProverCpu, cpu_time.max(0) as u64)
            }
            Measurement::Retrieval { node, slot, result, requested_at } => {
                frame.retrievals.push((node, slot, result));
                frame.failed_retrievals.extend(result.is_failure().then_some((node, slot, requested_at, time)));
            }
            Measurement::NodeUnreachable(node) => frame.add_action(node, Action::Unreachable, 0),
            Measurement::UnplannedFailure { kind, node, host, wall_time_lost } => {
                frame.failures.push(FailureReport { kind, host, time, node, wall_time_lost })
            }
            Measurement::ShardWritten { node, payload } => {
                _ = frame.shard_writers.entry(payload).or_default().insert(node)
            }
            Measurement::CaughtUp { node, saved_slot } => frame.add_action(node, Action::CaughtUp { saved_slot }, 0),
            Measurement::SkippedStart(node) => {
                frame.add_action(node, Action::StartSlot { slot: self.config.get_slot_at(time), is_replayed: true }, 0)
            }
            Measurement::ShardAtFailure { validator, slot, is_held } => {
                let holders = frame.holders_at_failure.entry((slot, time)).or_default();
                if is_held {
                    holders.insert(validator);
                }
            }
            Measurement::NodeDown(node) => frame.add_action(node, Action::Down, 0),
            Measurement::DiskReplaced(node) => frame.add_action(node, Action::DiskReplaced, 0),
            Measurement::DiskLost(node) => {
                frame.disk_loss_times.push(time);
                frame.add_action(node, Action::DiskLost, 0)
            }
            Measurement::FutureDiskLoss { node, slot } => {
                frame.disk_loss_times.push(time);
                frame.add_action(node, Action::FutureDiskLoss { slot }, 0)
            }
            Measurement::ShardLost { node, slot } => frame.add_action(node, Action::ShardLost { slot }, 0),
            Measurement::ShardsKept { node, slot } => frame.add_action(node, Action::ShardsKept { slot }, 0),
            Measurement::CustodyComplete { node, saved_slot } => {
                _ = frame.complete_validators.entry(saved_slot).or_default().insert(node)
            }
            Measurement::DiskUnreadable(node) => frame.add_action(node, Action::DiskUnreadable, 0),
            Measurement::NodeUnobserved(node) => frame.add_action(node, Action::Unobserved, 0),
        }
    }

    /// Moves every input of `other` into this collector.
    pub(crate) fn merge_from(&mut self, other: &mut EventCollector) {
        other.frames.sort_by_key(|frame| frame.slot);
        for frame in other.frames.drain(..) {
            let frame_index = self.find_frame(frame.slot);
            self.frames[frame_index].merge_from(frame);
        }
    }

    pub(crate) fn get_first_open_slot(&self) -> Slot {
        self.first_open_slot
    }

    pub(crate) fn has_inputs(&self) -> bool {
        !self.frames.is_empty()
    }

    /// Removes the frame of the first open slot, which then accepts no more inputs.
    pub(crate) fn take_first_frame(&mut self) -> OpenFrame {
        let frame_index = self.find_frame(self.first_open_slot);
        self.first_open_slot = self.first_open_slot + 1;
        self.frames.swap_remove(frame_index)
    }

    #[inline]
    fn find_node_frame(&mut self, node: NodeId, time: Nanos) -> usize {
        let latest_slot = &mut self.latest_slots[node.as_usize()];
        if time >= self.config.get_slot_start(*latest_slot + 1) {
            *latest_slot = self.config.get_slot_at(time);
        }
        let slot = *latest_slot;
        self.find_frame(slot)
    }

    #[inline]
    fn find_frame(&mut self, slot: Slot) -> usize {
        let slot = slot.max(self.first_open_slot);
        self.frames.iter().rposition(|frame| frame.slot == slot).unwrap_or_else(|| {
            self.frames.push(OpenFrame::new(slot));
            self.frames.len() - 1
        })
    }
}

/// Compares the recorded arrival times with the deadline, whatever view the validator derived from them.
fn compare_with_deadline(config: &Config, view: &FrozenView) -> ViewReport {
    let deadline = config.get_slot_start(view.block.slot) + config.timing.observation_deadline;
    ViewReport {
        block: view.block,
        view: view.view,
        is_block_on_time: view.block_received_at <= deadline,
        is_payload_on_time: view.payload_received_at.is_some_and(|time| time <= deadline),
        is_proof_on_time: view.proof_received_at.is_some_and(|time| time <= deadline),
        has_invalid_proof: view.has_invalid_proof,
    }
}
