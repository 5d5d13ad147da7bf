//! Computes the execution states of a program one after another, and meanwhile builds and codes its payloads in parallel.

use crate::{
    error::{PlanError, Result},
    inputs::PlanInputs,
    program::{PayloadJob, Program, StateStep},
};
use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustc_hash::FxHashMap;
use slotsim_backend::{RealBackend, symbolic::FragmentKind};
use slotsim_regeneration::StateSource;
use slotsim_state::{Environment, ReuseSharedValues, SavedState};
use slotsim_types::{Backend, Blob, Digest, EncodedPayload, ExecutionState, NodeId, PayloadId, Slot};
use std::{io, sync::Arc};

/// Each waiting job holds a state of 1.6 MB.
const MAX_JOBS_PER_THREAD: usize = 2;

pub type State = Arc<dyn ExecutionState>;

pub struct BulkEvaluator {
    pub backend: Arc<RealBackend>,
    pub pool: ThreadPool,
    /// Loads payloads.
    environment: Environment,
    /// Holds one item for each unfinished job.
    permits: (Sender<()>, Receiver<()>),
}

pub struct BulkResults {
    /// Each modelled root with its real one.
    pub roots: Vec<(Digest, Digest)>,
    /// Those of [`Program::kept_roots`], by modelled root.
    pub states: FxHashMap<Digest, State>,
    /// It ends after the program's last job.
    pub payloads: Receiver<PayloadResult>,
}

pub struct PayloadResult {
    pub id: PayloadId,
    /// The modelled commitment of a payload; `None` for a snapshot.
    pub key: Option<Digest>,
    /// The real root of the state that it was built from.
    pub root: Digest,
    pub payload: Option<Arc<dyn EncodedPayload>>,
    pub fragments: Vec<(FragmentKind, u32, Blob)>,
}

impl BulkEvaluator {
    pub fn new(inputs: &PlanInputs, thread_count: usize) -> Result<BulkEvaluator> {
        let pool = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "plan-coding".into()).build()?;
        let environment = Environment::default()
            .with_value(inputs.config.clone())
            .with_value::<Arc<dyn Backend>>(inputs.backend.clone())
            .with_value(ReuseSharedValues);
        let permits = bounded(MAX_JOBS_PER_THREAD * pool.current_num_threads());
        Ok(BulkEvaluator { backend: inputs.backend.clone(), pool, environment, permits })
    }

    /// Returns once it has started the last payload job, which it removes from `program`. `load_state` answers each
    /// [`StateStep::Load`].
    pub fn run_program(
        &self,
        program: &mut Program,
        load_state: impl Fn(&Digest) -> Result<State>,
    ) -> Result<BulkResults> {
        let mut jobs = FxHashMap::<Digest, Vec<_>>::default();
        for ((slot, key), job) in std::mem::take(&mut program.payloads) {
            jobs.entry(job.source.map_or(key, |source| source.root)).or_default().push((slot, key, job));
        }
        let mut last_uses = FxHashMap::default();
        for (index, &(root, step)) in program.states.iter().enumerate() {
            last_uses.extend(list_touched_roots(root, step).map(|root| (root, index)));
        }
        let (mut states, mut roots, (sender, payloads)) =
            (FxHashMap::<Digest, State>::default(), Vec::new(), unbounded());
        for (index, &(root, step)) in program.states.iter().enumerate() {
            let state =
                match step {
                    StateStep::Load => load_state(&root)?,
                    StateStep::Execute { pre_state, payload } if pre_state == payload.root => self
                        .backend
                        .execute_recipe(&*states[&pre_state], payload.slot, payload.length, &payload.get_recipe()),
                    // A builder that omits its parent's proof keeps the payload that it has built on the proven state.
                    StateStep::Execute { pre_state, payload } => {
                        let (state, recipe) = (&*states[&payload.root], payload.get_recipe());
                        let encoded = self.backend.build_from_recipe(state, payload.slot, payload.length, &recipe);
                        states[&pre_state].execute(&encoded.get_payload())
                    }
                };
            roots.push((root, state.get_root()));
            jobs.remove(&root).into_iter().flatten().for_each(|job| self.spawn_job(job, state.clone(), sender.clone()));
            states.insert(root, state);
            for root in list_touched_roots(root, step) {
                if last_uses[&root] == index && !program.kept_roots.contains(&root) {
                    states.remove(&root);
                }
            }
        }
        Ok(BulkResults { roots, states, payloads })
    }

    /// Blocks while too many jobs are unfinished.
    fn spawn_job(&self, (slot, key, job): (Slot, Digest, PayloadJob), state: State, results: Sender<PayloadResult>) {
        let (backend, environment, permits) = (self.backend.clone(), self.environment.clone(), self.permits.1.clone());
        self.permits.0.send(()).expect("the evaluator has a receiver");
        self.pool.spawn_fifo(move || {
            _ = results.send(run_job(&backend, &environment, (slot, key, job), &*state));
            _ = permits.recv();
        });
    }

    /// Returns the state that a plan has handed out under `slot`, or without one the genesis state.
    pub fn read_state(&self, source: &StateSource, slot: Option<Slot>) -> Result<State> {
        let Some(slot) = slot else { return Ok(self.backend.create_genesis_state()) };
        let decode_state = |snapshot: Option<Blob>| {
            self.backend
                .decode_snapshot(&snapshot.ok_or(io::ErrorKind::NotFound)?)
                .ok_or(io::ErrorKind::InvalidData.into())
        };
        source(slot).and_then(decode_state).map_err(|source| PlanError::State { slot, source })
    }
}

fn list_touched_roots(root: Digest, step: StateStep) -> [Digest; 3] {
    match step {
        StateStep::Load => [root; 3],
        StateStep::Execute { pre_state, payload } => [root, pre_state, payload.root],
    }
}

fn run_job(
    backend: &RealBackend,
    environment: &Environment,
    (slot, key, job): (Slot, Digest, PayloadJob),
    state: &dyn ExecutionState,
) -> PayloadResult {
    let root = state.get_root();
    let encoded = match job.source {
        Some(source) => backend.build_from_recipe(state, slot, source.length, &source.get_recipe()),
        None => backend.encode_snapshot(slot, &root, &state.encode_snapshot()).expect("a state has its own root"),
    };
    let mut chunks = None;
    let get_fragment = |(kind, index)| {
        let data = match kind {
            FragmentKind::Shard => encoded.get_shard(NodeId(index)).data,
            FragmentKind::ShardRange => encoded.get_shard_range(NodeId(index)).data,
            FragmentKind::Chunk => {
                chunks.get_or_insert_with(|| encoded.get_payload().chunks)[index as usize].data.clone()
            }
        };
        (kind, index, data)
    };
    let fragments = job.fragments.into_iter().map(get_fragment).collect();
    // A saved payload lacks the shards, which are three quarters of its memory.
    let payload = job.is_kept.then(|| SavedState::new(&encoded).load_root(environment).expect("a saved payload loads"));
    PayloadResult { id: encoded.get_id(), key: job.source.map(|_| key), root, payload, fragments }
}
