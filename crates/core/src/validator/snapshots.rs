//! A validator's shards of coded snapshots (C1 to C5). It does nothing unless custody of payloads expires.
//!
//! No step is on the slot path, and no step requests a flush: a write is durable once a later commit is.

use crate::aggregation::Collector;
use crate::chain::validation::verify_snapshot_certificate;
use crate::follower::Follower;
use crate::payloads::Requester;
use slotsim_types::{
    Aggregate, Attestation, Bitmap, Blob, Block, Config, Context, Fragment, Message, NodeId, Output, PayloadId,
    PayloadPart, Read, ReadPurpose, Slot, SnapshotCertificate, SnapshotCustody, SnapshotWrite, Work, Write,
    derive_index,
};
use std::sync::Arc;

/// Validators send their attestations to another collector after this many slots without a certificate.
const COLLECTION_SLOT_COUNT: u64 = 2;
/// A restarted validator asks all others for their certificates within this many slots, and at least
/// `MIN_SURVEY_BATCH_SIZE` in each. A restart of the whole cluster then takes few messages a slot.
const SURVEY_SLOT_COUNT: u32 = 32;
const MIN_SURVEY_BATCH_SIZE: u32 = 16;

/// A shard that the disk holds. Its bytes are not kept in memory.
struct HeldShard {
    snapshot: PayloadId,
    /// The shard is durable once the durable tip is at least this slot.
    durable_slot: Slot,
}

/// The work towards the certificate of the latest snapshot block.
struct Certification {
    block: Arc<Block>,
    /// The builders that were asked for the snapshot and have not answered.
    sources: Bitmap,
    attestation: Option<Attestation>,
    collector: Collector,
}

/// C5: a restarted validator's search for the highest certificate.
#[derive(Default)]
struct Survey {
    request_count: u32,
    responders: Bitmap,
}

#[derive(Default)]
pub struct SnapshotKeeper {
    held_shards: Vec<HeldShard>,
    /// The highest verified certificate.
    latest_certificate: Option<Arc<SnapshotCertificate>>,
    /// The certificate on the disk, which is behind `latest_certificate` while the shard of that one is missing.
    stored_certificate: Option<Arc<SnapshotCertificate>>,
    certification: Option<Certification>,
    survey: Option<Survey>,
    /// Selects the builder to ask, so that the validator stays with one that answers.
    failed_download_count: u32,
}

impl SnapshotKeeper {
    /// Returns `None` if shards never expire.
    pub fn new(config: &Config) -> Option<Box<SnapshotKeeper>> {
        config.get_snapshot_interval().map(|_| Box::default())
    }

    pub fn restore(&mut self, context: &mut Context, follower: &mut Follower, stored: &SnapshotCustody) {
        let restore_shard = |shard: &Fragment| HeldShard { snapshot: shard.payload, durable_slot: Slot::GENESIS };
        self.held_shards = stored.shards.iter().map(restore_shard).collect();
        (self.latest_certificate, self.stored_certificate) = (stored.certificate.clone(), stored.certificate.clone());
        follower.certified_snapshot_slot = stored.get_certified_slot();
        self.survey = Some(Survey::default());
        self.advance_survey(context, follower);
    }

    /// C5: returns whether the validator knows the highest certificate and holds its shard durably.
    pub fn is_ready(&self, follower: &Follower) -> bool {
        self.survey.is_none() && self.get_certified_snapshot().is_none_or(|id| self.is_durable(follower, &id))
    }

    fn get_certified_snapshot(&self) -> Option<PayloadId> {
        self.latest_certificate.as_ref().map(|certificate| certificate.snapshot)
    }

    /// Returns whether `id` names a snapshot that this validator holds or needs, as opposed to a payload.
    pub fn is_snapshot(&self, id: &PayloadId) -> bool {
        self.get_certified_snapshot() == Some(*id) || self.has_shard(id)
    }

    fn has_shard(&self, snapshot: &PayloadId) -> bool {
        self.held_shards.iter().any(|held| held.snapshot == *snapshot)
    }

    fn is_durable(&self, follower: &Follower, snapshot: &PayloadId) -> bool {
        let durable_slot = follower.chain.get_durable_tip().slot;
        self.held_shards.iter().any(|held| held.snapshot == *snapshot && held.durable_slot <= durable_slot)
    }

    pub fn serve_shard(&self, context: &mut Context, peer: NodeId, snapshot: PayloadId) {
        context.outputs.push(Output::Read { purpose: ReadPurpose::Serve(peer), read: Read::Shard(snapshot) });
    }

    pub fn store_shard(&mut self, context: &mut Context, follower: &Follower, shard: Fragment) {
        if !self.has_shard(&shard.payload) {
            let durable_slot = follower.chain.get_tip_slot() + 1;
            self.held_shards.push(HeldShard { snapshot: shard.payload, durable_slot });
            context.write(Write::Snapshot(SnapshotWrite::Shard(shard)));
        }
    }

    pub fn forget_shard(&mut self, snapshot: &PayloadId) {
        self.held_shards.retain(|held| held.snapshot != *snapshot);
    }

    pub fn handle_deadline(&mut self, context: &mut Context, follower: &mut Follower) {
        self.advance_survey(context, follower);
        self.store_certificate(context, follower);
        if let Some(snapshot) = self.get_certified_snapshot().filter(|snapshot| !self.has_shard(snapshot)) {
            follower.payloads.retrieve(context, snapshot, Requester::Local(PayloadPart::Shard), &[]);
        }
        let block = follower.chain.get_snapshot_block().filter(|block| block.slot > follower.certified_snapshot_slot);
        if self.certification.as_ref().map(|certification| &certification.block) != block {
            self.certification = block.map(|block| Certification {
                block: block.clone(),
                sources: Bitmap::default(),
                attestation: None,
                collector: Collector::default(),
            });
        }
        // While catching up, the chain's latest snapshot block is not the one that the others work on.
        if follower.get_restart_slot().is_none() {
            request_missed_certificate(context, follower);
            self.advance_certification(context, follower);
        }
    }

    /// C4. Every validator then holds the shards of one complete way to the current state: a snapshot and the payloads
    /// after it.
    fn store_certificate(&mut self, context: &mut Context, follower: &Follower) {
        if let Some(certificate) = &self.latest_certificate
            && self.stored_certificate != self.latest_certificate
            && self.is_durable(follower, &certificate.snapshot)
        {
            self.held_shards.retain(|held| held.snapshot.slot >= certificate.snapshot.slot);
            context.write(Write::Snapshot(SnapshotWrite::Certificate(certificate.clone())));
            self.stored_certificate = Some(certificate.clone());
        }
    }

    /// Ends the survey once W validators have answered, of which one is not faulty, or once no higher certificate can
    /// exist. Otherwise asks the next validators.
    fn advance_survey(&mut self, context: &mut Context, follower: &Follower) {
        let (config, node) = (context.config, context.node);
        let (Some(survey), Some(interval)) = (&mut self.survey, config.get_snapshot_interval()) else { return };
        let (validator_count, tip_slot) = (config.validator_count, follower.chain.get_tip_slot());
        let is_latest = follower.get_restart_slot().is_none()
            && follower.certified_snapshot_slot.0 / interval == tip_slot.0 / interval;
        if is_latest || survey.responders.len() >= config.get_witness_threshold().min(validator_count as usize - 1) {
            self.survey = None;
            return;
        }
        for _ in 0..(validator_count / SURVEY_SLOT_COUNT).max(MIN_SURVEY_BATCH_SIZE).min(validator_count) {
            survey.request_count = (survey.request_count + 1) % validator_count;
            let peer = NodeId((node.0 + survey.request_count) % validator_count);
            if peer != node && !survey.responders.contains(peer) {
                context.send(peer, Message::SnapshotCertificateRequest);
            }
        }
    }

    /// C2 and C3: downloads the snapshot in the validator's slot of the window, and attests to it after the window.
    fn advance_certification(&mut self, context: &mut Context, follower: &Follower) {
        let (config, node, slot) = (context.config, context.node, context.get_slot());
        let (Some(certification), Some(window)) = (&self.certification, config.get_snapshot_window()) else { return };
        let snapshot_slot = certification.block.slot;
        let snapshot = self.held_shards.iter().map(|held| held.snapshot).find(|held| held.slot == snapshot_slot);
        let durable_snapshot = snapshot.filter(|snapshot| self.is_durable(follower, snapshot));
        let Some(certification) = &mut self.certification else { return };
        if snapshot.is_none() && slot >= snapshot_slot + u64::from(node.0 / config.builder_count) % window {
            self.failed_download_count += u32::from(!certification.sources.is_empty());
            let builder = config.get_builder_id(node.0.wrapping_add(self.failed_download_count) % config.builder_count);
            certification.sources.insert(builder);
            context.send(builder, Message::SnapshotRequest(certification.block.pre_state));
        }
        if slot > snapshot_slot + window && slot.0.is_multiple_of(COLLECTION_SLOT_COUNT) {
            let index = derive_index(config.seed, "snapshot collector", &[slot.0], config.validator_count as usize);
            let message = durable_snapshot.map_or(Message::SnapshotCertificateRequest, |snapshot| {
                Message::SnapshotAttestation(Box::new(*certification.attestation.get_or_insert_with(|| {
                    let statement = SnapshotCertificate::create_statement(&snapshot);
                    Attestation { statement, signature: context.sign_statement(&statement) }
                })))
            });
            context.send(NodeId(index as u32), message);
        }
    }

    /// Handles the messages about snapshots, and ignores the rest.
    pub fn handle_message(&mut self, context: &mut Context, follower: &mut Follower, from: NodeId, message: Message) {
        match message {
            Message::Snapshot(snapshot) => self.import_snapshot(context, follower, from, &snapshot),
            Message::SnapshotAttestation(attestation) => self.add_attestation(context, follower, from, *attestation),
            Message::SnapshotCertificateRequest => {
                // A snapshot that too few validators hold must not hide the earlier one that the others still hold.
                if self.stored_certificate != self.latest_certificate && context.config.is_builder(from) {
                    context.send(from, Message::SnapshotCertificate(self.stored_certificate.clone()));
                }
                context.send(from, Message::SnapshotCertificate(self.latest_certificate.clone()));
            }
            Message::SnapshotCertificate(certificate) if context.config.is_validator(from) => {
                self.survey.iter_mut().for_each(|survey| _ = survey.responders.insert(from));
                if let Some(certificate) = certificate
                    && certificate.snapshot.slot > follower.certified_snapshot_slot
                    && verify_snapshot_certificate(context, &certificate)
                {
                    follower.certified_snapshot_slot = certificate.snapshot.slot;
                    self.latest_certificate = Some(certificate);
                }
            }
            _ => {}
        }
    }

    /// C2: every validator that gets bytes with the block's pre-state root derives the same commitment from them.
    fn import_snapshot(&mut self, context: &mut Context, follower: &Follower, from: NodeId, snapshot: &Blob) {
        let Some(Certification { block, sources, .. }) = &mut self.certification else { return };
        if !sources.contains(from) || self.held_shards.iter().any(|held| held.snapshot.slot == block.slot) {
            return;
        }
        *sources = sources.iter().filter(|&source| source != from).collect();
        context.charge_work(Work::Hashing { byte_count: slotsim_types::SNAPSHOT_BYTES });
        match context.backend.encode_snapshot(block.slot, &block.pre_state, snapshot) {
            Some(encoded) => {
                context.charge_work(Work::Encoding { byte_count: encoded.get_id().length });
                self.store_shard(context, follower, encoded.get_shard(context.node));
            }
            None => self.failed_download_count += 1,
        }
    }

    /// C3: collects the attestations that equal this validator's own, and sends the certificate to every validator.
    fn add_attestation(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        from: NodeId,
        attestation: Attestation,
    ) {
        let Attestation { statement, signature } = attestation;
        if let Some(known) = self.latest_certificate.as_ref().filter(|known| known.aggregate.statement == statement) {
            return context.send(from, Message::SnapshotCertificate(Some(known.clone())));
        }
        let Some(Certification { block, collector, .. }) = &mut self.certification else { return };
        let mut snapshots = self.held_shards.iter().map(|held| held.snapshot);
        let Some(snapshot) = snapshots.find(|snapshot| snapshot.slot == block.slot) else { return };
        if statement != SnapshotCertificate::create_statement(&snapshot)
            || snapshot.slot <= follower.certified_snapshot_slot
            || !context.config.is_validator(from)
            || collector.iter_claims().any(|claim| claim.signers.contains(from))
        {
            return;
        }
        let aggregate = Aggregate { statement, signers: [from].into_iter().collect(), signature };
        collector.add_aggregate(&follower.protocol.groups, from, Arc::new(aggregate));
        let (quorum, recent_signers) =
            (context.config.get_quorum(), &follower.chain.tree.get_head_certificate().signers);
        let Some(aggregate) =
            collector.build_aggregate(context, &statement, recent_signers, |merged| merged.signers.len() >= quorum)
        else {
            return;
        };
        self.latest_certificate = Some(Arc::new(SnapshotCertificate { snapshot, aggregate }));
        follower.certified_snapshot_slot = snapshot.slot;
        for validator in context.config.iter_validators() {
            context.send(validator, Message::SnapshotCertificate(self.latest_certificate.clone()));
        }
    }
}

/// C5: asks one validator for the certificate of the previous interval, if this one has missed it. It would otherwise
/// try to repair shards that the others have deleted, and not be ready until the next certificate.
fn request_missed_certificate(context: &mut Context, follower: &Follower) {
    let (config, tip_slot) = (context.config, follower.chain.get_tip_slot());
    let is_missed = |interval| follower.certified_snapshot_slot.0 / interval + 1 < tip_slot.0 / interval;
    if config.get_snapshot_interval().is_some_and(is_missed) {
        let counters = [context.node.0.into(), context.get_slot().0];
        let index = derive_index(config.seed, "certificate source", &counters, config.validator_count as usize);
        context.send(NodeId(index as u32), Message::SnapshotCertificateRequest);
    }
}
