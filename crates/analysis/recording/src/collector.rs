//! The hot path: sorts events and measurements into the batches of their slots.

use crate::{
    arrivals::{Arrival, ArrivalKey},
    batch::{Action, CounterKind, FailureReport, Milestone, MilestoneKind, SampleKind, ViewReport},
    entry::SlowRetrieval,
    histogram::BinScale,
    input::{Measurement, RetrievalResult},
    open_batch::OpenBatch,
    rule_objection::find_rule_objection,
    shard_log::RestartedCustody,
};
use slotsim_scenario::TraceFilter;
use slotsim_state::Saveable;
use slotsim_types::{
    Availability, BidBasis, BlockRef, Config, Event, FrozenView, NodeId, ProtocolTime, Slot, StatementKind, View,
};
use std::sync::Arc;

/// Accumulates inputs for `Recorder::advance`. An engine may use one for each thread.
///
/// Each node's inputs must be recorded in that node's order, and in one collector between two calls of `advance`.
/// The results depend neither on how nodes interleave nor on how they are divided among collectors.
#[derive(Saveable)]
pub struct EventCollector {
    #[saveable(environment)]
    config: Arc<Config>,
    scale: BinScale,
    #[saveable(environment)]
    trace: Option<TraceFilter>,
    batches: Vec<OpenBatch>,
    /// The slot of each node's latest input, which keeps the node's order even if its timestamps step back.
    latest_slots: Vec<Slot>,
    /// Inputs for earlier slots, whose batches are sealed, count toward this one.
    first_open_slot: Slot,
}

impl EventCollector {
    pub fn new(config: Arc<Config>, trace: Option<TraceFilter>, first_open_slot: Slot) -> EventCollector {
        let scale = BinScale::new(config.timing.slot_duration);
        let latest_slots = vec![Slot::GENESIS; config.get_node_count()];
        EventCollector { config, scale, trace, batches: Vec::new(), latest_slots, first_open_slot }
    }

    /// Records an event that `node`, a node of the run, reported at the true time `time`.
    pub fn record_event(&mut self, node: NodeId, time: ProtocolTime, event: &Event) {
        let batch_index = self.find_node_batch(node, time);
        let (config, scale, batch) = (&*self.config, self.scale, &mut self.batches[batch_index]);
        let get_bin = |slot, time: ProtocolTime| scale.get_bin(config.get_slot_offset(slot, time));
        let create_arrival = |slot, received_at| Arrival {
            validator: node,
            bin: scale.get_bin(config.get_slot_offset(slot, received_at)),
            report_bin: get_bin(slot, time),
            received_at,
            reported_at: Some(time),
            is_for_view: false,
        };
        let create_milestone = |block: BlockRef, kind| Milestone { time, block, kind };
        if self.trace.as_ref().is_some_and(|filter| filter.contains(node, batch.slot)) {
            batch.details.traced.push((time, node, event.clone()));
        }
        match event {
            &Event::Started { saved_slot, is_restart } => {
                batch.add_action(node, Action::StartSlot { slot: config.get_slot_at(time), is_replayed: false }, 0);
                batch.add_action(node, Action::Started { saved_slot, is_restart }, 0)
            }
            &Event::ChainRestored(tip) => batch.add_action(node, Action::ChainRestored(tip), 0),
            &Event::LeaseRestored(slot) => {
                // A vote extends the lease to the next slot.
                if slot > config.get_slot_at(time) + 1 {
                    batch.add_action(node, Action::FutureLease(slot), 0);
                }
            }
            &Event::Recovered { first_slot } => batch.add_action(node, Action::Recovered { first_slot }, 0),
            &Event::ExecutionLag { is_lagging } => batch.add_action(node, Action::ExecutionLag { is_lagging }, 0),
            Event::Proposed(block) => {
                let basis = block.get_bid_basis(config);
                batch.details.bid_bases.extend((basis != BidBasis::default()).then(|| (block.get_ref(), basis)));
                batch.commitments.insert(block.get_ref(), block.commitment);
                let kind = MilestoneKind::Proposed { builder: block.builder };
                batch.milestones.push(create_milestone(block.get_ref(), kind))
            }
            &Event::PayloadPublished(block) => {
                batch.milestones.push(create_milestone(block, MilestoneKind::PayloadPublished))
            }
            Event::ProofPublished(proof) => {
                if proof.count_systems() >= config.get_proof_threshold() {
                    batch.milestones.push(create_milestone(proof.claim.block, MilestoneKind::ProofPublished))
                }
            }
            Event::CertificateFormed(certificate) => {
                let kind = match certificate.statement.kind {
                    StatementKind::Vote => MilestoneKind::VoteCertificate,
                    _ => MilestoneKind::PrevoteCertificate,
                };
                batch.milestones.push(create_milestone(certificate.statement.block, kind));
            }
            &Event::Attested(statement) => {
                if statement.kind == StatementKind::Vote {
                    batch.add_sample(statement.slot, SampleKind::VoteSent, get_bin(statement.slot, time));
                    batch.add_vote_time(statement.slot, time, node);
                }
                batch.add_action(node, Action::Attested(statement), 0);
            }
            &Event::PrevoteWithheld { block, reason } => {
                batch.add_action(node, Action::PrevoteWithheld { block, reason }, 0)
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
                    batch.add_arrival(ArrivalKey::from_block(view.block, kind), arrival);
                }
                if view.payload_received_at.is_none() {
                    batch.details.viewers_without_payload.entry(view.block.slot).or_default().insert(node);
                    batch.details.view_times_without_payload.push(((view.block.slot, node), time));
                }
                batch.details.timely_views.extend((view.view == View::Timely).then_some((node, *view)));
                if config.stakes.is_some()
                    && config.get_slot_offset(view.block.slot, view.block_received_at) > config.timing.prevote_deadline
                {
                    batch.add_action(node, Action::BlockAfterPrevoteDeadline(view.block), 0);
                }
                batch.add_action(node, Action::ViewFrozen(report), 0);
                if view.view == View::Late
                    && let Ok(rule) = slotsim_spec::voting::find_rule(&config.voting_rule.name)
                    && let Some(objection) = find_rule_objection(config, rule, view)
                {
                    batch.add_action(node, Action::RuleObjection(objection), 0);
                }
            }
            &Event::LateProofReceived { block, received_at } => {
                let key = ArrivalKey::from_block(block, SampleKind::ProofArrival);
                batch.add_arrival(key, create_arrival(block.slot, received_at))
            }
            &Event::PayloadReceived { payload, received_at } => {
                if config.availability == Availability::Full && config.is_validator(node) {
                    let key =
                        ArrivalKey { slot: payload.slot, kind: SampleKind::PayloadArrival, item: payload.commitment };
                    let is_for_view = received_at <= config.get_observation_deadline(payload.slot);
                    batch.add_arrival(key, Arrival { is_for_view, ..create_arrival(payload.slot, received_at) });
                }
            }
            &Event::DuplicatesReceived { slot, byte_count } => {
                batch.add_count(slot, CounterKind::DuplicateBytes, byte_count.into())
            }
            Event::Saved(record) => {
                batch.details.add_save_time(record.slot, time);
                batch.add_action(node, Action::Saved((**record).clone()), get_bin(record.slot + 1, time))
            }
            Event::ShardRepaired(payload) => {
                batch.details.shards.add_write(node, *payload);
                batch.details.repairs.entry(payload.slot).or_default().insert(node);
                batch.details.last_repair_times.insert(node, time);
                batch.add_count(batch.slot, CounterKind::RepairedShards, 1)
            }
            &Event::EvidenceFormed { slot, block, view } => {
                batch.milestones.push(create_milestone(block, MilestoneKind::EvidenceFormed { slot, view }))
            }
            &Event::OmittedObservationsRequested(block) => {
                batch.milestones.push(create_milestone(block, MilestoneKind::OmittedObservationsRequested))
            }
            &Event::BidReceived { slot, parent, view } => {
                batch.milestones.push(create_milestone(parent, MilestoneKind::BidReceived { slot, view }))
            }
            Event::MessageSent { .. } | Event::MessageReceived { .. } => {}
            Event::DeletionOverdue => batch.add_count(
                batch.slot,
                CounterKind::OverdueDeletions,
                (config.get_stake(node) >> config.get_stake_counter_shift()) as u64,
            ),
            &Event::PayloadPartlyReleased(block) => {
                batch.milestones.push(create_milestone(block, MilestoneKind::PayloadPartlyReleased))
            }
            &Event::PayloadRebuildable(block) => {
                batch.milestones.push(create_milestone(block, MilestoneKind::PayloadRebuildable))
            }
            &Event::ProofOverdue(block) => batch.milestones.push(create_milestone(block, MilestoneKind::ProofOverdue)),
        }
    }

    /// Starts loading into the cache what recording an event of `node` touches.
    #[inline]
    pub fn prefetch_node(&self, node: NodeId) {
        slotsim_types::prefetch_line(&self.latest_slots[node.as_usize()]);
    }

    /// Records [`Measurement::Traffic`], and attributes it to `node`.
    pub fn record_traffic(&mut self, node: NodeId, time: ProtocolTime, byte_count: u64, message_count: u64) {
        let batch_index = self.find_batch(self.config.get_slot_at(time));
        self.batches[batch_index].details.node_traffic.push((node, byte_count, message_count));
        self.record_measurement(time, Measurement::Traffic { byte_count, message_count });
    }

    /// Records a measurement made at the true time `time`.
    pub fn record_measurement(&mut self, time: ProtocolTime, measurement: Measurement) {
        let batch_index = match measurement {
            Measurement::NodeDown(node)
            | Measurement::DiskLost(node)
            | Measurement::FutureDiskLoss { node, .. }
            | Measurement::DiskReplaced(node)
            | Measurement::ShardLost { node, .. }
            | Measurement::ShardsKept { node, .. }
            | Measurement::ShardWritten { node, .. }
            | Measurement::ShardDiscarded { node, .. }
            | Measurement::CustodyRestored { node, .. }
            | Measurement::ShardsMissing { node, .. }
            | Measurement::CustodyComplete { node, .. }
            | Measurement::DiskUnreadable(node)
            | Measurement::NodeUnobserved(node)
            | Measurement::CaughtUp { node, .. }
            | Measurement::WallTimeToSaveAfterRestart { node, .. }
            | Measurement::SkippedStart(node) => self.find_node_batch(node, time),
            _ => self.find_batch(self.config.get_slot_at(time)),
        };
        let batch = &mut self.batches[batch_index];
        match measurement {
            Measurement::Traffic { byte_count, message_count } => {
                batch.add_count(batch.slot, CounterKind::Bytes, byte_count);
                batch.add_count(batch.slot, CounterKind::Messages, message_count);
            }
            Measurement::QueueDrops { node, retrieval_slot, message_count } => {
                batch.full_queue_nodes.insert(node);
                batch.add_count(batch.slot, CounterKind::QueueDrops, message_count);
                if let Some(slot) = retrieval_slot {
                    batch.add_count(slot, CounterKind::RetrievalQueueDrops, message_count);
                }
            }
            Measurement::ProofHostDelay(delay) => batch.proof_delays.push(delay),
            Measurement::TimerHostDelay(delay) => batch.timer_delays.push(delay),
            Measurement::PayloadHostDelay(delay) => {
                batch.add_sample(batch.slot, SampleKind::PayloadHostDelay, self.scale.get_bin(delay))
            }
            Measurement::VoteHostDelay(delay) => {
                batch.add_sample(batch.slot, SampleKind::VoteHostDelay, self.scale.get_bin(delay))
            }
            Measurement::WallTimeToSave { slot, duration } => {
                batch.add_sample(slot, SampleKind::WallSaved, self.scale.get_bin(duration))
            }
            Measurement::WallTimeToSaveAfterRestart { node, slot, duration } => {
                _ = batch.restart_wall_bins.insert((node, slot), self.scale.get_bin(duration))
            }
            Measurement::ForcedRelease => batch.add_count(batch.slot, CounterKind::ForcedReleases, 1),
            Measurement::InputAfterDeadline => batch.add_count(batch.slot, CounterKind::InputsAfterDeadline, 1),
            Measurement::ProverStarted { slot } => batch.add_count(slot, CounterKind::StartedProvers, 1),
            Measurement::ProverKilled { slot } => {
                if time > self.config.get_observation_deadline(slot) {
                    batch.add_count(slot, CounterKind::LateKilledProvers, 1);
                }
                batch.add_count(slot, CounterKind::KilledProvers, 1)
            }
            Measurement::ProverCpu { slot, cpu_time } => {
                if time > self.config.get_observation_deadline(slot) {
                    batch.add_count(slot, CounterKind::LateEndedProvers, 1);
                }
                batch.add_count(slot, CounterKind::EndedProvers, 1);
                batch.add_count(slot, CounterKind::ProverCpu, cpu_time.max(0) as u64)
            }
            Measurement::Retrieval { node, slot, result, requested_at } => {
                batch.retrievals.push((node, slot, result));
                batch.details.failed_retrievals.extend(result.is_failure().then_some((node, slot, requested_at, time)));
                if result == RetrievalResult::Correct && time - requested_at > self.config.timing.slot_duration / 2 {
                    batch.details.slow_retrievals.push(SlowRetrieval { node, slot, requested_at, returned_at: time });
                }
            }
            Measurement::PendingRetrievals { node, is_pending } => {
                batch.add_action(node, Action::PendingRetrievals { is_pending }, 0)
            }
            Measurement::NodeUnreachable(node) => batch.add_action(node, Action::Unreachable, 0),
            Measurement::UnplannedFailure { kind, node, host, wall_time_lost } => {
                batch.details.failures.push(FailureReport { kind, host, time, node, wall_time_lost })
            }
            Measurement::ShardWritten { node, payload } => batch.details.shards.add_write(node, payload),
            Measurement::ShardDiscarded { node, payload } => batch.details.shards.add_discard(node, payload),
            Measurement::CustodyRestored { node, tip_slot } => {
                batch.details.shards.restarts.insert(node, RestartedCustody { tip_slot, ..Default::default() });
            }
            Measurement::ShardsMissing { node, first_slot, last_slot } => {
                batch.details.shards.restarts.entry(node).or_default().missing_slots.push(first_slot..last_slot + 1)
            }
            Measurement::CaughtUp { node, saved_slot } => batch.add_action(node, Action::CaughtUp { saved_slot }, 0),
            Measurement::SkippedStart(node) => {
                batch.add_action(node, Action::StartSlot { slot: self.config.get_slot_at(time), is_replayed: true }, 0)
            }
            Measurement::ShardAtFailure { validator, slot, is_held } => {
                let holders = batch.details.holders_at_failure.entry((slot, time)).or_default();
                if is_held {
                    holders.insert(validator);
                }
            }
            Measurement::NodeDown(node) => batch.add_action(node, Action::Down, 0),
            Measurement::DiskReplaced(node) => batch.add_action(node, Action::DiskReplaced, 0),
            Measurement::DiskLost(node) => {
                batch.details.disk_loss_times.push(time);
                batch.add_action(node, Action::DiskLost, 0)
            }
            Measurement::FutureDiskLoss { node, slot } => {
                batch.details.disk_loss_times.push(time);
                batch.add_action(node, Action::FutureDiskLoss { slot }, 0)
            }
            Measurement::ShardLost { node, slot } => batch.add_action(node, Action::ShardLost { slot }, 0),
            Measurement::ShardsKept { node, slot } => batch.add_action(node, Action::ShardsKept { slot }, 0),
            Measurement::CustodyComplete { node, saved_slot } => {
                _ = batch.details.complete_validators.entry(saved_slot).or_default().insert(node)
            }
            Measurement::DiskUnreadable(node) => batch.add_action(node, Action::DiskUnreadable, 0),
            Measurement::NodeUnobserved(node) => batch.add_action(node, Action::Unobserved, 0),
        }
    }

    /// Moves every input of `other` into this collector.
    pub fn merge_from(&mut self, other: &mut EventCollector) {
        other.take_batches().into_iter().for_each(|batch| self.add_batch(batch));
    }

    /// Adds the inputs of `batch`, which for each node follow those that this collector has.
    pub fn add_batch(&mut self, batch: OpenBatch) {
        match self.batches.iter_mut().find(|known| known.slot == batch.slot.max(self.first_open_slot)) {
            Some(known) => known.merge_from(batch),
            None if batch.slot >= self.first_open_slot => self.batches.push(batch),
            None => {
                let batch_index = self.find_batch(batch.slot);
                self.batches[batch_index].merge_from(batch);
            }
        }
    }

    pub fn has_batch(&self, slot: Slot) -> bool {
        self.batches.iter().any(|batch| batch.slot == slot)
    }

    /// Removes the open batches, and returns them in slot order.
    pub fn take_batches(&mut self) -> Vec<OpenBatch> {
        self.batches.sort_by_key(|batch| batch.slot);
        std::mem::take(&mut self.batches)
    }

    pub fn get_first_open_slot(&self) -> Slot {
        self.first_open_slot
    }

    pub fn has_inputs(&self) -> bool {
        !self.batches.is_empty()
    }

    /// Removes the batch of the first open slot, which then accepts no more inputs.
    pub fn take_first_batch(&mut self) -> OpenBatch {
        let batch_index = self.find_batch(self.first_open_slot);
        self.first_open_slot = self.first_open_slot + 1;
        self.batches.swap_remove(batch_index)
    }

    #[inline]
    fn find_node_batch(&mut self, node: NodeId, time: ProtocolTime) -> usize {
        let latest_slot = &mut self.latest_slots[node.as_usize()];
        if time >= self.config.get_slot_start(*latest_slot + 1) {
            *latest_slot = self.config.get_slot_at(time);
        }
        let slot = *latest_slot;
        self.find_batch(slot)
    }

    #[inline]
    fn find_batch(&mut self, slot: Slot) -> usize {
        let slot = slot.max(self.first_open_slot);
        self.batches.iter().rposition(|batch| batch.slot == slot).unwrap_or_else(|| {
            self.batches.push(OpenBatch::new(slot));
            self.batches.len() - 1
        })
    }
}

/// Compares the recorded arrival times with their deadlines, whatever view the validator derived from them.
fn compare_with_deadline(config: &Config, view: &FrozenView) -> ViewReport {
    let deadline = config.get_slot_start(view.block.slot) + config.timing.observation_deadline;
    let payload_deadline = config.get_slot_start(view.block.slot) + config.timing.get_payload_deadline();
    ViewReport {
        block: view.block,
        view: view.view,
        is_block_on_time: view.block_received_at <= deadline,
        is_payload_on_time: view.payload_received_at.is_some_and(|time| time <= payload_deadline),
        is_proof_on_time: view.proof_received_at.is_some_and(|time| time <= deadline),
        has_invalid_proof: view.has_invalid_proof,
    }
}
