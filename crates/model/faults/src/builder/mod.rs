//! The faults of a builder. Each applies to the builder's block in one slot.

mod false_proof;
mod miscoding;
mod payload_release;
mod proof_release;
mod rational;
mod release_log;
mod snapshot_release;

use crate::BuilderFaults;
use crate::publication::{get_published_payload, get_published_proof_slot};
use crate::schedule::SharedFaultSchedule;
use crate::{delay::DelayedOutputs, forgery};
use miscoding::MiscodingBackend;
use payload_release::PayloadRelease;
use proof_release::ProofRelease;
use slotsim_state::{LoadResult, Loader, Saveable, Saver};
use slotsim_types::{
    Aggregate, Announcement, Bid, BidBasis, BlockRef, Context, Event, Input, Message, Nanos, Node, NodeId, Output,
    Payload, PayloadId, Proof, SavedNode, Slot, Snapshot, Status, Timer, Workload,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A block of this builder. A field is `None` if the builder publishes that item honestly.
#[derive(Saveable)]
struct FaultyBlock {
    /// An equivocating proposer can sign both of this builder's bids.
    blocks: Vec<BlockRef>,
    /// The payloads of this builder's bids. An equivocating proposer can also sign another builder's in that slot.
    payloads: Vec<PayloadId>,
    payload_release: Option<PayloadRelease>,
    proof_release: Option<ProofRelease>,
}

pub struct BuilderWrapper {
    honest_node: Box<dyn Node>,
    schedule: SharedFaultSchedule,
    workload: Arc<dyn Workload>,
    is_twin: bool,
    state: FaultState,
}

#[derive(Default, Saveable)]
struct FaultState {
    /// Every unsaved one, because the honest builder may serve a block of any age during a stall.
    faulty_blocks: BTreeMap<Slot, FaultyBlock>,
    /// The payloads of the bids for the latest slot.
    bid_payloads: Vec<PayloadId>,
    /// The bids for the latest slot whose basis is not the default.
    bid_bases: Vec<(BlockRef, BidBasis)>,
    /// The parent's certificate in the latest bid.
    parent_certificate: Option<Arc<Aggregate>>,
    delayed_outputs: DelayedOutputs,
    /// The latest proof that a bid has carried, for `replay-proof`.
    earlier_proof: Option<Arc<Proof>>,
}

/// The part of a block that an output publishes: a payload, or the proof of a slot.
enum Publication {
    Payload(Slot, Option<PayloadId>),
    Proof(Slot),
}

impl Publication {
    fn get_slot(self) -> Slot {
        let (Publication::Payload(slot, _) | Publication::Proof(slot)) = self;
        slot
    }
}

fn classify_output(output: &Output) -> Option<Publication> {
    match output {
        Output::Report(Event::PayloadPublished(block)) => Some(Publication::Payload(block.slot, None)),
        Output::Report(Event::ProofPublished(proof)) => Some(Publication::Proof(proof.claim.block.slot)),
        Output::Send { message, .. } => get_published_payload(message)
            .map(|payload| Publication::Payload(payload.slot, Some(*payload)))
            .or_else(|| get_published_proof_slot(message).map(Publication::Proof)),
        _ => None,
    }
}

impl BuilderWrapper {
    pub fn new(
        honest_node: Box<dyn Node>,
        schedule: SharedFaultSchedule,
        workload: Arc<dyn Workload>,
        is_twin: bool,
    ) -> BuilderWrapper {
        BuilderWrapper { honest_node, schedule, workload, is_twin, state: FaultState::default() }
    }

    fn get_faults(&self, context: &Context, slot: Slot) -> BuilderFaults {
        self.schedule.load().get_builder_faults(slot, context.node)
    }

    fn needs_rewrite(&self, output: &Output) -> bool {
        matches!(
            output,
            Output::Prove { .. }
                | Output::Report(Event::ProofOverdue(_) | Event::PayloadPublished(_))
                | Output::Send { message: Message::Bid(_) | Message::Snapshot(_), .. }
        ) || classify_output(output)
            .is_some_and(|publication| self.state.faulty_blocks.contains_key(&publication.get_slot()))
    }

    fn rewrite_output(&mut self, context: &mut Context, output: Output) {
        if let Output::Report(Event::PayloadPublished(block)) = output {
            self.start_block(context, block);
        }
        match (classify_output(&output), output) {
            (Some(Publication::Payload(slot, payload)), output) => {
                let is_own = |block: &&mut FaultyBlock| payload.is_none_or(|payload| block.payloads.contains(&payload));
                match self
                    .state
                    .faulty_blocks
                    .get_mut(&slot)
                    .filter(is_own)
                    .and_then(|block| block.payload_release.as_mut())
                {
                    Some(release) => release.filter_output(context, &mut self.state.delayed_outputs, output),
                    None => context.outputs.push(output),
                }
            }
            (Some(Publication::Proof(slot)), output) => {
                match self.state.faulty_blocks.get_mut(&slot).and_then(|block| block.proof_release.as_mut()) {
                    Some(release) => release.filter_output(context, &mut self.state.delayed_outputs, output),
                    None => context.outputs.push(output),
                }
            }
            (None, Output::Prove { block, cpu_time }) => self.start_prover(context, block, cpu_time),
            (None, Output::Report(Event::ProofOverdue(block)))
                if self.get_faults(context, block.slot).vanish.is_some() => {}
            (None, Output::Send { to, message: Message::Bid(bid) }) => self.rewrite_bid(context, to, bid),
            (None, Output::Send { to, message: Message::Snapshot(snapshot) }) => {
                let faults = self.get_faults(context, context.get_slot());
                snapshot_release::send_snapshot(context, &faults, to, snapshot)
            }
            (None, output) => context.outputs.push(output),
        }
    }

    /// Applies `slow-builder` and `vanish`.
    fn start_prover(&self, context: &mut Context, block: BlockRef, cpu_time: Nanos) {
        let faults = self.get_faults(context, block.slot);
        if faults.vanish.is_none() {
            let cpu_time = faults.proving_time_factor.map_or(cpu_time, |factor| (cpu_time as f64 * factor) as Nanos);
            context.outputs.push(Output::Prove { block, cpu_time });
        }
    }

    /// Fixes the faults of `block`. The honest builder reports its payload before it publishes anything.
    fn start_block(&mut self, context: &mut Context, block: BlockRef) {
        let mut faults = self.get_faults(context, block.slot);
        let basis = self.state.bid_bases.iter().find(|(bid, _)| *bid == block).map(|&(_, basis)| basis);
        if let Some(option) = self.workload.find_proof_option(block.slot, context.node, basis.unwrap_or_default()) {
            rational::apply_option(&mut faults, option);
        }
        let parent_signers = self.state.parent_certificate.as_ref().map(|certificate| &certificate.signers);
        let mut payload_release = PayloadRelease::new(context.config, block.slot, &faults, parent_signers);
        if let Some(release) = &mut payload_release {
            let earlier = self.state.faulty_blocks.get_mut(&block.slot).and_then(|it| it.payload_release.take());
            release.log = earlier.map(|earlier| earlier.log).unwrap_or_default();
            release.log.add_block(block);
        }
        let proof_release =
            ProofRelease::new(context, &self.schedule.load(), block.slot, &faults, self.state.earlier_proof.clone());
        if payload_release.is_some() || proof_release.is_some() {
            let payloads = self.state.bid_payloads.clone();
            let mut blocks = self.state.faulty_blocks.remove(&block.slot).map_or(Vec::new(), |earlier| earlier.blocks);
            blocks.push(block);
            self.state
                .faulty_blocks
                .insert(block.slot, FaultyBlock { blocks, payloads, payload_release, proof_release });
        }
    }

    /// Stops withholding a payload once another builder's block of its slot is certified. Both blocks have the same
    /// payload if it is empty.
    fn handle_certificate(&mut self, context: &Context, certificate: &Aggregate) {
        let block = certificate.statement.block;
        if let Some(faulty) = self.state.faulty_blocks.get_mut(&block.slot)
            && !faulty.blocks.contains(&block)
            && context.config.is_quorum(&certificate.signers)
            && context.backend.verify_aggregate(certificate)
        {
            faulty.payload_release = None;
        }
    }

    /// Applies `omit-proof`, and keeps a bid from publishing a valid proof that the builder has withheld or replaced.
    fn rewrite_bid(&mut self, context: &mut Context, proposer: NodeId, bid: Arc<Bid>) {
        let header = &bid.header;
        self.state.bid_payloads.retain(|payload| payload.slot == header.slot);
        self.state.bid_payloads.push(header.get_payload_id());
        self.state.parent_certificate = Some(header.parent_certificate.clone());
        let parent = self.state.faulty_blocks.get(&header.get_parent().slot);
        let release = parent.and_then(|parent| parent.proof_release.as_ref()).filter(|_| header.parent_proof.is_some());
        let is_proof_secret = release.is_some_and(|release| !release.is_valid_proof_published(context.now));
        let false_header = release
            .and_then(|release| release.find_false_proof(header.parent_proof.as_ref()?))
            .map(|false_proof| false_proof::replace_parent_proof(header, false_proof));
        let is_omitted = is_proof_secret || self.get_faults(context, header.slot).omit_proof;
        let noop_header = is_omitted.then(|| forgery::omit_parent_proof(header)).flatten();
        if noop_header.is_none() {
            self.state.earlier_proof = header.parent_proof.clone().or(self.state.earlier_proof.take());
            self.send_bid(context, proposer, bid);
        }
        for header in false_header.into_iter().chain(noop_header) {
            let bid = forgery::sign_bid(context, header);
            self.send_bid(context, proposer, Arc::new(bid));
        }
    }

    fn send_bid(&mut self, context: &mut Context, proposer: NodeId, bid: Arc<Bid>) {
        let (slot, basis) = (bid.header.slot, bid.header.get_bid_basis(context.config));
        self.state.bid_bases.retain(|(block, _)| block.slot == slot);
        if basis != BidBasis::default() {
            self.state.bid_bases.push((BlockRef { slot, id: *bid.header.get_digest() }, basis));
        }
        context.send(proposer, Message::Bid(bid));
    }
}

impl Node for BuilderWrapper {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        match input {
            Input::Timer(Timer::Fault(timer_id)) => return self.state.delayed_outputs.handle_timer(context, timer_id),
            Input::Message {
                message: Message::Announcement(Announcement::PrevoteCertificate(ref certificate, _)),
                ..
            } => self.handle_certificate(context, certificate),
            Input::Timer(Timer::Deadline(_)) if !self.state.faulty_blocks.is_empty() => {
                let saved_slot = self.honest_node.get_status().saved_slot;
                self.state.faulty_blocks = self.state.faulty_blocks.split_off(&(saved_slot + 1));
            }
            _ => {}
        }
        let start = context.outputs.len();
        let (schedule, node) = (&self.schedule, context.node);
        let is_miscoded = |slot| schedule.load().get_builder_faults(slot, node).bad_encoding;
        let backend = &MiscodingBackend { inner: context.backend, is_miscoded, is_twin: self.is_twin };
        self.honest_node.handle_input(&mut Context { backend, outputs: context.outputs, ..*context }, input);
        let Some(offset) = context.outputs[start..].iter().position(|output| self.needs_rewrite(output)) else {
            return;
        };
        let outputs = context.outputs.split_off(start + offset);
        let slots = BTreeSet::from_iter(outputs.iter().filter_map(classify_output).map(Publication::get_slot));
        for output in outputs {
            self.rewrite_output(context, output);
        }
        for slot in slots {
            let Some(block) = self.state.faulty_blocks.get_mut(&slot) else { continue };
            if let Some(release) = &mut block.payload_release {
                release.send_chunks(context, &mut *self.honest_node);
                release.log.report_changes(context);
            }
            block.proof_release.iter_mut().for_each(ProofRelease::end_first_broadcast);
        }
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        self.honest_node.is_timer_obsolete(timer)
    }

    fn find_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.honest_node.find_payload(id)
    }

    fn save_node(&self, saver: &mut Saver) -> SavedNode {
        let BuilderWrapper { honest_node, schedule: _, workload: _, is_twin: _, state } = self;
        SavedNode { fault_state: Some(saver.create_section(state)), ..honest_node.save_node(saver) }
    }

    fn restore_node(&mut self, loader: &mut Loader, saved: &SavedNode) -> LoadResult<()> {
        if let Some(state) = &saved.fault_state {
            self.state = loader.load_section(state)?;
        }
        self.honest_node.restore_node(loader, saved)
    }

    fn get_status(&self) -> Status {
        self.honest_node.get_status()
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.honest_node.get_saved_state()
    }
}
