//! A scripted run whose events and disks a test can alter before the checker sees them.

use slotsim_backend::ModelledBackend;
use slotsim_results::{Audit, DiskTime, EngineReport, Measurement, Recorder, RecorderOptions, SlotRow, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_spec::ProposerRules;
use slotsim_types::*;
use std::{collections::BTreeMap, sync::Arc};

pub const SLOT_DURATION: Nanos = 1200 * MILLISECOND;

/// The slots that follow the scripted ones; all are proven.
const EXTRA_SLOT_COUNT: usize = 8;

#[derive(Clone)]
pub enum Input {
    Event(Event),
    Measurement(Measurement),
}

#[derive(Clone, Default)]
pub struct Disks {
    pub blocks: Vec<Arc<Block>>,
    pub vote_certificates: BTreeMap<Slot, Arc<Aggregate>>,
    /// The only node that has the last block.
    pub tip_holder: Option<NodeId>,
    pub holders: BTreeMap<Slot, Bitmap>,
    /// Replaces `holders` from the second query of a slot on.
    pub final_holders: BTreeMap<Slot, Bitmap>,
    /// Validators whose shards `get_shard_holders` leaves out.
    pub working_set_holders: Bitmap,
    /// Validators that `filter_shard_holders` leaves out.
    pub unrepaired: Bitmap,
    pub corrupt_slot: Option<Slot>,
    pub unread_nodes: Option<Bitmap>,
    /// The time whose state they have, if they are ahead of the checker.
    pub time: Option<ProtocolTime>,
    /// The argument of the latest call of `release_shards`.
    pub released_slot: Slot,
    /// What `repeat_writes` adds to `holders`.
    pub replayed_holders: BTreeMap<Slot, Bitmap>,
}

impl Audit for Disks {
    fn take_unread_nodes(&mut self) -> Option<Bitmap> {
        self.unread_nodes.clone()
    }

    fn repeat_writes(&mut self) {
        self.holders.append(&mut self.replayed_holders);
    }

    fn get_disk_time(&self) -> DiskTime {
        self.time.map_or(DiskTime::Watermark, |time| DiskTime::Ahead(Some(time)))
    }

    fn filter_working_set_holders(&mut self, validators: &Bitmap, _payload: PayloadId) -> Bitmap {
        validators.iter().filter(|&validator| self.working_set_holders.contains(validator)).collect()
    }

    fn filter_shard_holders(&mut self, validators: &Bitmap, _payload: PayloadId) -> Bitmap {
        validators.subtract(&self.unrepaired)
    }

    fn release_shards(&mut self, audited_slot: Slot) -> std::io::Result<()> {
        self.released_slot = audited_slot;
        Ok(())
    }

    fn read_chain(&mut self, node: NodeId, after_slot: Slot, limit: u32) -> Option<ChainSegment> {
        let first_index = self.blocks.partition_point(|block| block.slot <= after_slot);
        let block_count = self.blocks.len() - usize::from(self.tip_holder.is_some_and(|holder| holder != node));
        let blocks: Vec<_> =
            self.blocks[..block_count].iter().skip(first_index).take(limit as usize).cloned().collect();
        let last = blocks.last()?;
        let vote_certificate = self.vote_certificates.get(&last.slot).cloned();
        Some(ChainSegment { prevote_certificate: last.parent_certificate.clone(), vote_certificate, blocks })
    }

    fn get_shard_holders(&mut self, payload: PayloadId) -> Bitmap {
        match self.final_holders.remove(&payload.slot) {
            Some(final_holders) => self.holders.insert(payload.slot, final_holders).unwrap(),
            None => self.holders[&payload.slot].clone(),
        }
    }

    fn read_shard(&mut self, validator: NodeId, payload: PayloadId) -> Option<Fragment> {
        let data = if self.corrupt_slot == Some(payload.slot) { Blob(vec![1].into()) } else { Blob::default() };
        Some(Fragment { payload, index: validator.0, data })
    }
}

pub struct Run {
    pub options: RecorderOptions,
    pub inputs: Vec<(ProtocolTime, NodeId, Input)>,
    pub disks: Disks,
    /// See [`Recorder::enable_ledger`].
    pub has_ledger: bool,
}

pub fn get_time(slot: u64, offset_ms: i64) -> ProtocolTime {
    ProtocolTime::from_nanos(slot as Nanos * SLOT_DURATION + offset_ms * MILLISECOND)
}

pub fn create_bitmap(nodes: impl IntoIterator<Item = u32>) -> Bitmap {
    nodes.into_iter().map(NodeId).collect()
}

impl Run {
    /// Scripts 10 validators and 2 builders. `outcomes` has a letter for each slot: `p`roven, `n`o-op or `e`mpty.
    pub fn new(outcomes: &str) -> Run {
        Run::with_scenario(10, outcomes, "", |_, _| {})
    }

    /// `alter_header` may change each header before it is signed.
    pub fn with_scenario(
        validator_count: u32,
        outcomes: &str,
        scenario_text: &str,
        alter_header: impl Fn(&mut Header, &dyn Backend),
    ) -> Run {
        let slot_count = outcomes.len() as u64;
        let text =
            format!("slots = {slot_count}\nvalidators.count = {validator_count}\nbuilders.count = 2\n{scenario_text}");
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge", "frozen-only"]).unwrap();
        let config = Arc::new(scenario.create_config(Digest::compute("test", &())));
        let options = RecorderOptions {
            backend: Arc::new(ModelledBackend::new(config.clone())),
            config,
            slot_count,
            faults: scenario.create_shared_fault_schedule(),
            trace: scenario.get_trace_filter().cloned(),
            scenario,
        };
        let mut run = Run { options, inputs: Vec::new(), disks: Disks::default(), has_ledger: false };
        run.script_slots(&format!("{outcomes}{}", "p".repeat(EXTRA_SLOT_COUNT)), alter_header);
        run
    }

    fn script_slots(&mut self, outcomes: &str, alter_header: impl Fn(&mut Header, &dyn Backend)) {
        let (config, backend) = (self.options.config.clone(), self.options.backend.clone());
        let nodes = || (0..config.get_node_count() as u32).map(NodeId);
        nodes().for_each(|node| {
            self.add_event(ProtocolTime::ZERO, node.0, Event::Started { saved_slot: Slot(0), is_restart: false })
        });
        let mut state = backend.create_genesis_state();
        let mut parent = Arc::new(Block::new_genesis(&config, state.get_root()));
        let mut parent_proof = None;
        for (slot, outcome) in (1..).map(Slot).zip(outcomes.chars()).filter(|&(_, outcome)| outcome != 'e') {
            let builder = config.get_builder_id(slot.0 as u32 % 2);
            let payload = backend.build_payload(&*state, slot, builder, 1000, &[]);
            let mut header = Header {
                parent_totals: Default::default(),
                slot,
                parent_certificate: self
                    .create_certificate(Statement::new_prevote(parent.get_ref()), config.validator_count),
                parent_proof: parent_proof.take(),
                evidence: None,
                pre_state: state.get_root(),
                commitment: payload.get_id().commitment,
                payload_length: 1000,
                proving_cost: 172 * MILLISECOND,
                builder,
                bid_value: 100,
            };
            alter_header(&mut header, &*backend);
            let signature = Signature([0; 64]);
            let block = Arc::new(Block { bid: Bid { header: Hashed::new(header), signature }, signature });
            if outcome == 'p' {
                state = state.execute(&payload.get_payload());
                parent_proof = Some(create_proof(&*backend, &config, &block, state.get_root()));
            }
            self.script_block(&block, parent_proof.clone());
            for saved_slot in (parent.slot.0.max(1)..slot.0).map(Slot) {
                let event = Event::Saved(Box::new(Record::derive(&config, saved_slot, &parent, &block)));
                nodes().for_each(|node| {
                    self.add_event(get_time(slot.0, 200 + i64::from(node.0 % 20)), node.0, event.clone())
                });
            }
            parent = block;
        }
    }

    fn script_block(&mut self, block: &Arc<Block>, proof: Option<Arc<Proof>>) {
        let (config, reference) = (self.options.config.clone(), block.get_ref());
        let at = |offset_ms| get_time(block.slot.0, offset_ms);
        let proposer = config.get_scheduled_proposer(block.slot).0;
        let certificate = self.create_certificate(Statement::new_vote(reference), config.validator_count);
        self.add_event(at(0), proposer, Event::Proposed(block.clone()));
        self.add_event(at(10), block.builder.0, Event::PayloadPublished(reference));
        self.add_event(at(150), proposer, Event::CertificateFormed(certificate.clone()));
        if let Some(proof) = &proof {
            self.add_event(at(180), block.builder.0, Event::ProofPublished(proof.clone()));
        }
        let view = if proof.is_some() { View::Timely } else { View::Late };
        for validator in 0..config.validator_count {
            let received_at = at(100 + i64::from(validator % 100));
            let frozen_view = FrozenView {
                block: reference,
                view,
                block_received_at: at(20).to_node_time(0),
                payload_received_at: Some(received_at.to_node_time(0)),
                proof_received_at: proof.as_ref().map(|_| at(210).to_node_time(0)),
                has_invalid_proof: false,
            };
            let observation = Statement { kind: StatementKind::Observation(view), slot: block.slot, block: reference };
            self.add_event(at(30), validator, Event::Attested(Statement::new_prevote(reference)));
            self.add_event(at(90), validator, Event::Attested(Statement::new_vote(reference)));
            self.add_event(
                received_at,
                validator,
                Event::PayloadReceived { payload: block.get_payload_id(), received_at: received_at.to_node_time(0) },
            );
            self.add_event(at(905), validator, Event::ViewFrozen(frozen_view));
            self.add_event(at(906), validator, Event::Attested(observation));
            self.add_event(at(907), validator, Event::DuplicatesReceived { slot: block.slot, byte_count: 5 });
        }
        self.disks.blocks.push(block.clone());
        self.disks.vote_certificates.insert(block.slot, certificate);
        self.disks.holders.insert(block.slot, create_bitmap(0..config.validator_count));
    }

    pub fn create_certificate(&self, statement: Statement, signer_count: u32) -> Arc<Aggregate> {
        let (backend, signers) = (&self.options.backend, create_bitmap(0..signer_count));
        let signatures: Vec<_> = signers.iter().map(|signer| backend.sign_statement(signer, &statement)).collect();
        Arc::new(Aggregate { statement, signers, signature: backend.combine_signatures(&signatures).unwrap() })
    }

    pub fn add_event(&mut self, time: ProtocolTime, node: u32, event: Event) {
        self.inputs.push((time, NodeId(node), Input::Event(event)));
    }

    pub fn add_measurement(&mut self, time: ProtocolTime, node: u32, measurement: Measurement) {
        self.inputs.push((time, NodeId(node), Input::Measurement(measurement)));
    }

    /// Passes each event, with the slot during which it happens and its node, to `alter`, which returns whether to
    /// keep it.
    pub fn alter_events(&mut self, mut alter: impl FnMut(u64, u32, &mut Event) -> bool) {
        self.inputs.retain_mut(|(time, node, input)| match input {
            Input::Event(event) => alter((time.as_nanos() / SLOT_DURATION) as u64, node.0, event),
            Input::Measurement(_) => true,
        });
    }

    /// Keeps `node` down from the start of `down_slot` to the start of `restart_slot`. It restarts with the records up
    /// to `saved_slot`, reports the ones that it missed and recovers.
    pub fn restart_node(&mut self, node: u32, down_slot: u64, restart_slot: u64, saved_slot: u64, is_disk_lost: bool) {
        let mut missed_records = Vec::new();
        self.alter_events(|slot, reporter, event| {
            if reporter == node
                && slot < restart_slot
                && matches!(event, Event::Saved(record) if record.slot.0 > saved_slot)
            {
                missed_records.push(event.clone());
            }
            reporter != node || !(down_slot..restart_slot).contains(&slot)
        });
        self.add_measurement(get_time(down_slot, 0), node, Measurement::NodeDown(NodeId(node)));
        if is_disk_lost {
            self.add_measurement(get_time(restart_slot, 1), node, Measurement::DiskLost(NodeId(node)));
        }
        self.add_event(
            get_time(restart_slot, 2),
            node,
            Event::Started { saved_slot: Slot(saved_slot), is_restart: true },
        );
        let tip = self.disks.blocks.iter().find(|block| block.slot.0 > saved_slot).unwrap().get_ref();
        self.add_event(get_time(restart_slot, 2), node, Event::ChainRestored(tip));
        missed_records.into_iter().for_each(|event| self.add_event(get_time(restart_slot, 3), node, event));
        self.add_event(get_time(restart_slot, 4), node, Event::Recovered { first_slot: Slot(restart_slot + 2) });
    }

    /// Feeds the inputs from the recorder's watermark up to `end_slot`, spreading the nodes over `collector_count`
    /// collectors.
    pub fn feed(&mut self, recorder: &mut Recorder, collector_count: usize, end_slot: u64) {
        if self.has_ledger {
            recorder.enable_ledger();
        }
        self.inputs.sort_by_key(|&(time, ..)| time);
        let mut collectors: Vec<_> = (0..collector_count).map(|_| recorder.create_collector()).collect();
        let times = recorder.get_watermark()..get_time(end_slot, 0);
        let inputs = &self.inputs[self.inputs.partition_point(|&(time, ..)| time < times.start)..];
        for batch in
            inputs.chunk_by(|left, right| left.0.as_nanos() / SLOT_DURATION == right.0.as_nanos() / SLOT_DURATION)
        {
            let slot = batch[0].0.as_nanos() / SLOT_DURATION;
            if !times.contains(&batch[0].0) {
                break;
            }
            for (time, node, input) in batch {
                let collector = &mut collectors[(node.as_usize() + slot as usize) % collector_count];
                match input {
                    Input::Event(event) => collector.record_event(*node, *time, event),
                    Input::Measurement(measurement) => collector.record_measurement(*time, *measurement),
                }
            }
            recorder
                .advance(&mut collectors, ProtocolTime::from_nanos((slot + 1) * SLOT_DURATION), &mut self.disks)
                .unwrap();
        }
    }

    /// Feeds the rest of the run and finishes it.
    pub fn complete(&mut self, mut recorder: Recorder, collector_count: usize) -> (Summary, Vec<SlotRow>) {
        self.feed(&mut recorder, collector_count, u64::from(u32::MAX));
        recorder
            .finish_with_rows([], &mut self.disks, EngineReport { is_complete: true, ..Default::default() })
            .unwrap()
    }

    pub fn check(mut self) -> (Summary, Vec<SlotRow>) {
        self.complete(Recorder::new_in_memory(self.options.clone()), 1)
    }
}

pub fn create_proof(backend: &dyn Backend, config: &Config, block: &Block, post_state: Digest) -> Arc<Proof> {
    let claim = ProofClaim {
        chain_id: config.chain_id,
        block: block.get_ref(),
        pre_state: block.pre_state,
        commitment: block.commitment,
        proving_cost: block.proving_cost,
        post_state,
    };
    sign_claim(backend, block.builder, claim)
}

pub fn sign_claim(backend: &dyn Backend, signer: NodeId, claim: ProofClaim) -> Arc<Proof> {
    let claim = Hashed::new(claim);
    Arc::new(Proof {
        signature: backend.sign(signer, SigningDomain::Proof, claim.get_digest()),
        claim,
        systems: Default::default(),
    })
}
