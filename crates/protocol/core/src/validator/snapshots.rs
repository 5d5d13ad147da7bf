//! A validator's shards of coded snapshots (C1 to C5).
//!
//! No step is on the slot path, and no step requests a flush: a write is durable once a later commit is.

use crate::aggregation::Collector;
use crate::follower::Follower;
use crate::payloads::Requester;
use crate::state_download::StateDownload;
use slotsim_spec::blocks::validate_snapshot_certificate;
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, Attestation, Bitmap, Block, Context, Event, Fragment, Message, NodeId, Output, PayloadId, PayloadPart,
    Read, ReadPurpose, RepairMessage, ShardPart, Slot, SnapshotCertificate, SnapshotCustody, SnapshotPage,
    SnapshotWrite, Stake, Work, Write,
};
use std::sync::Arc;

/// Validators send their attestations to another collector after this many slots without a certificate.
const COLLECTION_SLOT_COUNT: u64 = 2;
/// A restarted validator asks all others for their certificates within this many slots, and at least
/// `MIN_QUERY_BATCH_SIZE` in each. A restart of the whole cluster then takes few messages a slot.
const QUERY_SLOT_COUNT: u32 = 32;
const MIN_QUERY_BATCH_SIZE: u32 = 16;
const SHORT_QUERY_SIZE: u32 = 3;

/// A shard that the disk holds. Its bytes are not kept in memory.
#[derive(Saveable)]
struct HeldShard {
    snapshot: PayloadId,
    /// The shard is durable once the durable tip is at least this slot.
    durable_slot: Slot,
}

/// The work towards the certificate of an open snapshot (C1).
#[derive(Saveable)]
struct Certification {
    block: Arc<Block>,
    attestation: Option<Attestation>,
    collector: Collector,
}

/// C5: a restarted validator's search for the highest certificate.
#[derive(Default, Saveable)]
struct CertificateQuery {
    request_count: u32,
    responders: Bitmap,
}

#[derive(Default, Saveable)]
pub struct SnapshotCustodian {
    held_shards: Vec<HeldShard>,
    /// The highest verified certificate.
    latest_certificate: Option<Arc<SnapshotCertificate>>,
    /// The certificate on the disk, which is behind `latest_certificate` while the shard of that one is missing.
    stored_certificate: Option<Arc<SnapshotCertificate>>,
    /// Oldest first.
    certifications: Vec<Certification>,
    /// The downloads of the snapshots of these slots, oldest first. There are at most two.
    downloads: Vec<(Slot, StateDownload)>,
    query: Option<CertificateQuery>,
    /// Selects the builder to ask, so that the validator stays with one that answers.
    failed_download_count: u32,
}

impl SnapshotCustodian {
    pub fn restore(&mut self, context: &mut Context, follower: &mut Follower, stored: &SnapshotCustody) {
        let restore_shard = |shard: &Fragment| HeldShard { snapshot: shard.payload, durable_slot: Slot::GENESIS };
        self.held_shards = stored.shards.iter().map(restore_shard).collect();
        (self.latest_certificate, self.stored_certificate) = (stored.certificate.clone(), stored.certificate.clone());
        follower.certified_snapshot_slot = stored.get_certified_slot();
        follower.payloads.set_snapshots(context, self.get_certified_snapshot().as_slice());
        follower.read_open_snapshot_block(context);
        self.query = Some(CertificateQuery::default());
        self.advance_query(context, follower);
    }

    /// C5: returns whether the validator knows the highest certificate and holds its shard durably. Without
    /// retention the payloads alone yield the state, so readiness does not wait for a snapshot.
    pub fn is_ready(&self, follower: &Follower) -> bool {
        if follower.protocol.config.custody_retention_slots.is_none() {
            return true;
        }
        self.query.is_none() && self.get_certified_snapshot().is_none_or(|id| self.is_durable(follower, &id))
    }

    fn get_certified_snapshot(&self) -> Option<PayloadId> {
        self.latest_certificate.as_ref().map(|certificate| certificate.snapshot)
    }

    /// Returns whether `id` names a snapshot that this validator holds, needs or has lost, as opposed to a payload.
    pub fn is_snapshot(&self, id: &PayloadId) -> bool {
        let mut certificates = self.latest_certificate.iter().chain(&self.stored_certificate);
        certificates.any(|certificate| certificate.snapshot == *id) || self.has_shard(id)
    }

    fn has_shard(&self, snapshot: &PayloadId) -> bool {
        self.held_shards.iter().any(|held| held.snapshot == *snapshot)
    }

    fn is_durable(&self, follower: &Follower, snapshot: &PayloadId) -> bool {
        let durable_slot = follower.chain.get_durable_tip().slot;
        self.held_shards.iter().any(|held| held.snapshot == *snapshot && held.durable_slot <= durable_slot)
    }

    #[inline]
    pub fn prefetch_buffers(&self) {
        slotsim_types::prefetch_vector(&self.held_shards);
    }

    pub fn serve_shard(&self, context: &mut Context, peer: NodeId, snapshot: PayloadId) {
        context.outputs.push(Output::Read { purpose: ReadPurpose::Serve(peer), read: Read::Shard(snapshot) });
    }

    pub fn serve_shard_part(&self, context: &mut Context, peer: NodeId, snapshot: PayloadId, part_index: u32) {
        if self.has_shard(&snapshot) {
            let purpose = ReadPurpose::ServePart { peer, part_index };
            context.outputs.push(Output::Read { purpose, read: Read::Shard(snapshot) });
        }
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
        self.advance_query(context, follower);
        self.store_certificate(context, follower);
        self.update_certifications(context, follower);
        // A download that is under way yields the shard of a certified snapshot without loading other validators.
        if let Some(snapshot) = self.get_certified_snapshot()
            && !self.has_shard(&snapshot)
            && !follower.chain.is_far_behind()
            && self
                .downloads
                .iter()
                .all(|(slot, download)| *slot != snapshot.slot || !download.has_recent_page(context))
        {
            follower.payloads.retrieve(context, snapshot, Requester::Local(PayloadPart::Shard), &[]);
        }
        // While catching up, the chain's latest snapshot block is not the one that the others work on.
        if follower.get_restart_slot().is_none() {
            request_missed_certificate(context, follower);
            report_overdue_deletion(context, follower);
            self.advance_download(context);
            self.send_attestations(context, follower);
        }
    }

    /// C1: opens the chain's latest snapshot, and closes those that it replaces or that are certified.
    fn update_certifications(&mut self, context: &Context, follower: &Follower) {
        let certified_slot = follower.certified_snapshot_slot;
        self.certifications.retain(|open| open.block.slot > certified_slot);
        let latest_slot = self.certifications.last().map_or(certified_slot, |open| open.block.slot);
        if let Some(block) = follower.chain.get_snapshot_block().filter(|block| block.slot > latest_slot) {
            self.certifications.retain(|open| context.config.outranks_snapshot(open.block.slot, block.slot));
            let (block, collector) = (block.clone(), Collector::default());
            self.certifications.push(Certification { block, attestation: None, collector });
        }
        self.downloads.retain(|(slot, _)| {
            let is_open = self.certifications.iter().any(|open| open.block.slot == *slot);
            let is_held = self.held_shards.iter().any(|held| held.snapshot.slot == *slot);
            !is_held && (is_open || *slot == certified_slot)
        });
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

    /// Ends the query once W validators have answered, of which one is not faulty, or once no higher certificate can
    /// exist. Otherwise asks the next validators. Without retention a missed certificate costs only time, so a few
    /// answers are enough.
    fn advance_query(&mut self, context: &mut Context, follower: &Follower) {
        let (config, node) = (context.config, context.node);
        let (Some(query), interval) = (&mut self.query, config.get_snapshot_interval()) else { return };
        let (validator_count, tip_slot) = (config.validator_count, follower.chain.get_tip_slot());
        let is_latest = follower.get_restart_slot().is_none()
            && follower.certified_snapshot_slot.0 / interval == tip_slot.0 / interval;
        let (answer_stake, batch_size) = match config.custody_retention_slots {
            Some(_) => (config.get_witness_threshold(), (validator_count / QUERY_SLOT_COUNT).max(MIN_QUERY_BATCH_SIZE)),
            None => (
                Stake::from(SHORT_QUERY_SIZE) * config.get_total_stake() / Stake::from(validator_count),
                SHORT_QUERY_SIZE,
            ),
        };
        let is_first_interval = context.get_slot().0 < interval && config.custody_retention_slots.is_none();
        if is_latest
            || is_first_interval
            || config.sum_stake(&query.responders)
                >= answer_stake.min(config.get_total_stake() - config.get_stake(node))
        {
            self.query = None;
            return;
        }
        for _ in 0..batch_size.min(validator_count) {
            query.request_count = (query.request_count + 1) % validator_count;
            let peer = NodeId((node.0 + query.request_count) % validator_count);
            if peer != node && !query.responders.contains(peer) {
                context.send(peer, Message::SnapshotCertificateRequest);
            }
        }
    }

    fn find_held_snapshot(&self, slot: Slot) -> Option<PayloadId> {
        self.held_shards.iter().map(|held| held.snapshot).find(|snapshot| snapshot.slot == slot)
    }

    /// C2: starts the download of the latest snapshot whose window has reached the validator's slot, unless an earlier
    /// one gets pages. A silent one continues too, because its builder may be slow or may have lost that state.
    fn advance_download(&mut self, context: &mut Context) {
        let (config, node) = (context.config, context.node);
        let window_offset = u64::from(node.0 / config.builder_count) % config.get_snapshot_window();
        if let Some(Certification { block, .. }) =
            self.certifications.iter().rfind(|open| context.get_slot() >= open.block.slot + window_offset)
            && self.find_held_snapshot(block.slot).is_none()
            && self.downloads.iter().all(|(slot, download)| *slot < block.slot && !download.has_recent_page(context))
        {
            let download = match self.downloads.last() {
                Some((_, earlier)) => earlier.create_successor(block.pre_state),
                None => StateDownload::new(block.pre_state),
            };
            self.downloads.truncate(1);
            self.downloads.push((block.slot, download));
        }
        let mut has_expired = false;
        self.downloads.iter_mut().for_each(|(_, download)| has_expired |= download.expire_requests(context));
        self.failed_download_count += u32::from(has_expired);
        let builder = config.get_builder_id(node.0.wrapping_add(self.failed_download_count) % config.builder_count);
        self.downloads.iter_mut().for_each(|(_, download)| download.request_pages(context, &[builder]));
    }

    /// C3: attests to each open snapshot whose window has passed, or asks for its certificate.
    fn send_attestations(&mut self, context: &mut Context, follower: &Follower) {
        let (config, slot) = (context.config, context.get_slot());
        for index in 0..self.certifications.len() {
            let snapshot_slot = self.certifications[index].block.slot;
            if slot <= snapshot_slot + config.get_snapshot_window() || !slot.0.is_multiple_of(COLLECTION_SLOT_COUNT) {
                return;
            }
            let snapshot =
                self.find_held_snapshot(snapshot_slot).filter(|snapshot| self.is_durable(follower, snapshot));
            let message = snapshot.map_or(Message::SnapshotCertificateRequest, |snapshot| {
                Message::SnapshotAttestation(Box::new(*self.certifications[index].attestation.get_or_insert_with(
                    || {
                        let statement = SnapshotCertificate::create_statement(&snapshot);
                        Attestation { statement, signature: context.sign_statement(&statement) }
                    },
                )))
            });
            context.send(config.draw_validator_by_stake("snapshot collector", &[slot.0]), message);
        }
    }

    fn set_certificate(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        certificate: Arc<SnapshotCertificate>,
    ) {
        follower.certified_snapshot_slot = certificate.snapshot.slot;
        follower.payloads.set_snapshots(context, &[certificate.snapshot]);
        self.latest_certificate = Some(certificate);
    }

    /// Handles the messages about snapshots, and ignores the rest.
    pub fn handle_message(&mut self, context: &mut Context, follower: &mut Follower, from: NodeId, message: Message) {
        match message {
            Message::Snapshot(page) => self.import_page(context, follower, from, *page),
            Message::SnapshotAttestation(attestation) => self.add_attestation(context, follower, from, *attestation),
            Message::SnapshotCertificateRequest => {
                // A snapshot that too few validators hold must not hide the earlier one that the others still hold.
                if self.stored_certificate != self.latest_certificate && context.config.is_builder(from) {
                    context.send(from, Message::SnapshotCertificate(self.stored_certificate.clone()));
                }
                context.send(from, Message::SnapshotCertificate(self.latest_certificate.clone()));
            }
            Message::SnapshotCertificate(certificate) if context.config.is_validator(from) => {
                self.query.iter_mut().for_each(|query| _ = query.responders.insert(from));
                if let Some(certificate) = certificate
                    && certificate.snapshot.slot > follower.certified_snapshot_slot
                    && validate_snapshot_certificate(context, &certificate).is_ok()
                {
                    self.set_certificate(context, follower, certificate);
                }
            }
            _ => {}
        }
    }

    /// C2: every validator that gets bytes with the block's pre-state root derives the same commitment from them.
    fn import_page(&mut self, context: &mut Context, follower: &Follower, from: NodeId, page: SnapshotPage) {
        let root = page.root;
        let Some((slot, download)) = self.downloads.iter_mut().rfind(|(_, download)| download.root == root) else {
            return;
        };
        let (slot, Some(snapshot)) = (*slot, download.add_page(context, from, page)) else { return };
        context.charge_work(Work::Hashing { byte_count: slotsim_types::SNAPSHOT_BYTES });
        if let Some(encoded) = context.backend.encode_snapshot(slot, &root, &snapshot) {
            context.charge_work(Work::Encoding {
                byte_count: context.config.get_coding_work_bytes(encoded.get_id().length),
            });
            self.store_shard(context, follower, encoded.get_shard(context.node));
        }
        self.downloads.retain(|&(other_slot, _)| other_slot > slot);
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
        let mut snapshots = self
            .certifications
            .iter()
            .enumerate()
            .filter_map(|(index, open)| Some((index, self.find_held_snapshot(open.block.slot)?)));
        let Some((index, snapshot)) =
            snapshots.find(|(_, snapshot)| SnapshotCertificate::create_statement(snapshot) == statement)
        else {
            return;
        };
        let collector = &mut self.certifications[index].collector;
        if !context.config.is_validator(from) || collector.iter_claims().any(|claim| claim.signers.contains(from)) {
            return;
        }
        let aggregate = Aggregate { statement, signers: [from].into_iter().collect(), signature };
        collector.add_aggregate(&follower.protocol.groups, from, Arc::new(aggregate));
        let (config, recent_signers) = (context.config, &follower.chain.tree.get_head_certificate().signers);
        let Some(aggregate) =
            collector.build_aggregate(context, &statement, recent_signers, |merged| config.is_quorum(&merged.signers))
        else {
            return;
        };
        self.set_certificate(context, follower, Arc::new(SnapshotCertificate { snapshot, aggregate }));
        for validator in context.config.iter_validators() {
            context.send(validator, Message::SnapshotCertificate(self.latest_certificate.clone()));
        }
    }
}

/// C5: asks one validator for the certificate of the previous interval, if this one has missed it. It would otherwise
/// try to repair shards that the others have deleted, and not be ready until the next certificate.
fn request_missed_certificate(context: &mut Context, follower: &Follower) {
    let (config, tip_slot) = (context.config, follower.chain.get_tip_slot());
    let interval = config.get_snapshot_interval();
    if follower.certified_snapshot_slot.0 / interval + 1 < tip_slot.0 / interval {
        let counters = [context.node.0.into(), context.get_slot().0];
        context
            .send(config.draw_validator_by_stake("certificate source", &counters), Message::SnapshotCertificateRequest);
    }
}

/// C4: reports that expired shards stay for longer than the two intervals that they may take without faults.
fn report_overdue_deletion(context: &mut Context, follower: &Follower) {
    if let Some(retention_slot_count) = context.config.custody_retention_slots {
        let max_age_slots = retention_slot_count.max(2 * context.config.get_snapshot_interval());
        if follower.certified_snapshot_slot + max_age_slots < follower.chain.get_tip_slot() - 1 {
            context.report(Event::DeletionOverdue);
        }
    }
}

pub fn send_shard_part(context: &mut Context, peer: NodeId, shard: &Fragment, part_index: u32) {
    let part_count = context.config.get_shard_part_count(&shard.payload, context.node, peer);
    if let Some(part) = ShardPart::new(shard, part_index, part_count) {
        context.send(peer, Message::Repair(RepairMessage::SnapshotPart(Box::new(part))));
    }
}
