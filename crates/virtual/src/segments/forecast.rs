//! Guesses the chain from the workload. A draft needs it only because clients retrieve old payloads.

use super::{renaming::FORECAST_COMMITMENT, tasks::Simulator};
use crate::{archive::SharedChain, chain_entries::ChainEntry, setup::Setup};
use slotsim_scenario::BuilderFaults;
use slotsim_types::{BidBasis, Block, Digest, Hashed, Header, Proof, ProofClaim, Signature, Slot};
use std::{sync::Arc, thread};

/// Simulating a slot's outcome takes four slots, so it is done for at most one slot in this many.
const MIN_SLOTS_PER_SIMULATED_OUTCOME: usize = 8;

#[derive(Clone, Copy)]
struct Prediction {
    slot: Slot,
    payload_length: u32,
    is_proven: bool,
    /// The proof is released so close to the deadline that its delivery decides.
    is_uncertain: bool,
}

#[derive(Default)]
pub struct Forecast {
    /// From slot 1.
    predictions: Vec<Prediction>,
    chain: SharedChain,
}

impl Forecast {
    pub fn has_prediction(&self, slot: Slot) -> bool {
        slot.0 <= self.predictions.len() as u64
    }

    /// Predicts the slots up to `last_slot` on all threads.
    pub fn predict_slots(&mut self, simulator: &Simulator, last_slot: Slot) {
        let slots = Vec::from_iter((self.predictions.len() as u64 + 1..=last_slot.0).map(Slot));
        self.predictions
            .extend(map_in_parallel(simulator, &slots, |simulator, &slot| predict_slot(&simulator.setup, slot)));
        let new_start = self.predictions.len() - slots.len();
        let mut uncertain = Vec::from_iter(self.predictions[new_start..].iter_mut().filter(|it| it.is_uncertain));
        uncertain.truncate(slots.len() / MIN_SLOTS_PER_SIMULATED_OUTCOME);
        let outcomes = map_in_parallel(simulator, &uncertain, |simulator, it| simulator.simulate_outcome(it.slot));
        for (prediction, is_proven) in uncertain.into_iter().zip(outcomes) {
            prediction.is_proven = is_proven.unwrap_or(prediction.is_proven);
        }
    }

    /// Returns a chain up to the predicted `tip_slot`, which must not decrease. Its blocks have only a slot, a payload length
    /// and an outcome.
    pub fn extend_chain(&mut self, genesis: &Block, tip_slot: Slot) -> SharedChain {
        let proof = create_placeholder_proof(genesis);
        for height in self.chain.get_length()..tip_slot.0 as usize {
            let Prediction { slot, payload_length, .. } = self.predictions[height];
            let parent_proof = (height > 0 && self.predictions[height - 1].is_proven).then(|| proof.clone());
            let header = Header {
                slot,
                parent_proof,
                commitment: FORECAST_COMMITMENT,
                payload_length,
                ..Header::clone(genesis)
            };
            let mut block = genesis.clone();
            block.bid.header = Hashed::new(header);
            self.chain.entries.push(ChainEntry { block: Arc::new(block), vote_certificate: None });
        }
        self.chain.clone()
    }
}

fn predict_slot(setup: &Setup, slot: Slot) -> Prediction {
    let (config, workload, basis) = (&*setup.model.config, &*setup.protocol.workload, BidBasis::default());
    let bids = config.iter_builders().map(|builder| (builder, workload.get_bid_plan(slot, builder, basis)));
    let (builder, plan) = bids.max_by_key(|(_, plan)| plan.value).expect("a run has a builder");
    let faults = setup.faults.get_builder_faults(slot, builder);
    let proving_times = workload.list_proving_times(slot, builder, plan.proving_cost);
    let proving_time = proving_times.get(config.get_proof_threshold() - 1).map_or(f64::MAX, |&(time, _)| time as f64)
        * faults.proving_time_factor.unwrap_or(1.0);
    let is_published = BuilderFaults { proving_time_factor: None, proving_cost: None, ..faults }
        == BuilderFaults::default()
        && workload.find_proof_option(slot, builder, basis).is_none_or(|option| !option.is_exercised);
    let margin = config.timing.observation_deadline as f64 - proving_time;
    Prediction {
        slot,
        payload_length: plan.payload_bytes,
        is_proven: is_published && margin > config.timing.aggregator_timeout as f64,
        is_uncertain: is_published && (0.0..config.timing.relay_timeout as f64).contains(&margin),
    }
}

fn map_in_parallel<T: Sync, U: Send>(
    simulator: &Simulator,
    items: &[T],
    map: impl Fn(&Simulator, &T) -> U + Sync,
) -> Vec<U> {
    let map_chunk = &|chunk: &[T]| {
        let simulator = simulator.clone_for_thread();
        Vec::from_iter(chunk.iter().map(|item| map(&simulator, item)))
    };
    thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(simulator.plan.thread_count).max(1));
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(move || map_chunk(chunk))));
        threads.into_iter().flat_map(|thread| thread.join().expect("a forecast thread panicked")).collect()
    })
}

fn create_placeholder_proof(block: &Block) -> Arc<Proof> {
    let digest = Digest::default();
    let claim = ProofClaim {
        chain_id: digest,
        block: block.get_ref(),
        pre_state: digest,
        commitment: digest,
        proving_cost: 0,
        post_state: digest,
    };
    Arc::new(Proof::new(Hashed::new(claim), Signature([0; 64])))
}
