//! The real values of modelled ones: computes the hashes and signatures of a program, and replaces the fields of a state.

use crate::{
    bulk::{BulkEvaluator, BulkResults, PayloadResult, State},
    definition::Definition,
    field::{Field, copy_fields, get_hint_key, get_signature_key},
    inputs::PlanInputs,
    program::Program,
    tables::list_genesis_digests,
};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use slotsim_backend::{
    ModelledBackend, RealBackend,
    symbolic::{FragmentKind, decode_signature, get_sum_key},
};
use slotsim_state::Saveable;
use slotsim_types::{
    Backend, Blob, Block, BlsSignature, Digest, EncodedPayload, Fragment, PayloadId, SNAPSHOT_BYTES, ShardPart,
    Signature, Slot, SnapshotPage, VerificationHint,
};
use slotsim_virtual::planning::PlanningEngine;
use std::sync::Arc;

#[derive(Clone, Saveable)]
pub enum Value {
    Digest(Digest),
    BlsSignature(BlsSignature),
    Signature(Box<Signature>),
    Hint(Arc<VerificationHint>),
}

pub struct Values {
    modelled_backend: ModelledBackend,
    /// By modelled key.
    pub scalars: FxHashMap<Digest, Value>,
    /// Those of the latest program.
    bulk: BulkValues,
}

/// The keys are real, because the digests of a field are replaced before the field itself.
#[derive(Default)]
struct BulkValues {
    states: FxHashMap<Digest, State>,
    /// By slot and root.
    snapshot_ids: FxHashMap<(Slot, Digest), PayloadId>,
    payloads: FxHashMap<PayloadId, Arc<dyn EncodedPayload>>,
    fragments: FxHashMap<(PayloadId, FragmentKind, u32), Blob>,
}

impl Values {
    pub fn new(inputs: &PlanInputs, engine: &PlanningEngine) -> Values {
        let genesis = Block::new_genesis(&inputs.config, inputs.backend.get_genesis_root());
        let pairs = list_genesis_digests(engine.get_genesis()).into_iter().zip(list_genesis_digests(&genesis));
        Values {
            modelled_backend: ModelledBackend::new(engine.get_config().clone()),
            scalars: pairs.map(|(key, digest)| (key, Value::Digest(digest))).collect(),
            bulk: BulkValues::default(),
        }
    }

    /// Adds the values of a complete `program`, given what `evaluator` has returned for it.
    pub fn run_program(&mut self, evaluator: &BulkEvaluator, program: &Program, results: BulkResults) {
        self.scalars.extend(results.roots.into_iter().map(|(key, root)| (key, Value::Digest(root))));
        let states = results.states.into_values().map(|state| (state.get_root(), state)).collect();
        self.bulk = BulkValues { states, ..BulkValues::default() };
        for PayloadResult { id, key, root, payload, fragments } in results.payloads {
            match key {
                Some(key) => _ = self.scalars.insert(key, Value::Digest(id.commitment)),
                None => _ = self.bulk.snapshot_ids.insert((id.slot, root), id),
            }
            self.bulk.payloads.extend(payload.map(|payload| (id, payload)));
            self.bulk.fragments.extend(fragments.into_iter().map(|(kind, index, data)| ((id, kind, index), data)));
        }
        for (key, definition) in &program.inner_steps {
            self.scalars.insert(*key, self.compute_value(&evaluator.backend, program, definition));
        }
        let steps = program.leaf_steps.par_iter();
        let values = steps.map(|(key, definition)| (*key, self.compute_value(&evaluator.backend, program, definition)));
        let values: Vec<_> = evaluator.pool.install(|| values.collect());
        self.scalars.extend(values);
    }

    fn compute_value(&self, backend: &RealBackend, program: &Program, definition: &Definition) -> Value {
        match definition {
            Definition::Hash { domain, input } => Value::Digest(Digest::compute(domain, &self.convert_value(input))),
            &Definition::ProofMessage { block_id, system_index } => {
                Value::Digest(slotsim_gossip::derive_proof_commitment(self.get_digest(&block_id), system_index))
            }
            Definition::Prefix(digest) => Value::Digest(self.get_digest(digest)),
            Definition::Signature(signature) => {
                let (signer, domain, digest) = decode_signature(signature).expect("the compiler has decoded it");
                Value::Signature(backend.sign(signer, domain, &self.get_digest(&digest)).into())
            }
            Definition::Sum(terms) => {
                let signatures = Vec::from_iter(terms.iter().map(|(tag, signers)| {
                    let mut statement = program.statements[tag];
                    statement.block.id = self.get_digest(&statement.block.id);
                    backend.sign_jointly(signers, &statement)
                }));
                Value::BlsSignature(match signatures[..] {
                    [signature] => signature,
                    _ => backend.combine_signatures(&signatures).expect("the signatures are curve points"),
                })
            }
            Definition::Hint(aggregate) => Value::Hint(backend.compute_hint(&self.convert_value(aggregate)).into()),
            Definition::Payload(_) | Definition::State { .. } | Definition::Statement(_) => {
                unreachable!("other lists of a program hold these definitions")
            }
        }
    }

    fn get_digest(&self, key: &Digest) -> Digest {
        let Value::Digest(digest) = self.scalars[key] else { panic!("the value of {key} is not a digest") };
        digest
    }

    /// Returns a state that the latest program has kept.
    pub fn get_state(&self, modelled_root: &Digest) -> &State {
        &self.bulk.states[&self.get_digest(modelled_root)]
    }

    /// See [`copy_fields`] and [`Values::convert_field`].
    pub fn convert_value<T: Saveable>(&self, value: &T) -> T {
        copy_fields(value, &|field| self.convert_field(field))
    }

    /// Gives `field` its real value. The latest program must have been compiled for it.
    pub fn convert_field(&self, field: Field) {
        let find_value = |key: Option<Digest>| key.map(|key| &self.scalars[&key]);
        match field {
            Field::Digest(digest) => *digest = self.get_digest(digest),
            Field::Prefix(prefix) => {
                *prefix = self.get_digest(&Digest::from_short_prefix(*prefix)).derive_short_prefix()
            }
            Field::Signature(signature) => {
                if let Some(Value::Signature(real)) = find_value(get_signature_key(signature)) {
                    *signature = **real;
                }
            }
            Field::BlsSignature(signature) => {
                if let Some(Value::BlsSignature(real)) = find_value(get_sum_key(signature)) {
                    *signature = *real;
                }
            }
            Field::Hint(_, hint) => {
                if let Some(Value::Hint(real)) = find_value(Some(get_hint_key(hint))) {
                    *hint = real.clone();
                }
            }
            Field::PayloadId(id) => {
                let snapshot_id = self.bulk.snapshot_ids.get(&(id.slot, id.commitment));
                *id = snapshot_id.copied().filter(|_| id.length == SNAPSHOT_BYTES).unwrap_or(*id);
            }
            Field::Payload(payload) => *payload = self.bulk.payloads[&payload.get_id()].clone(),
            Field::Fragment(fragment) => self.convert_fragment(fragment),
            Field::ShardPart(part) => self.convert_part(part),
            Field::State(state) => *state = self.bulk.states[&state.get_root()].clone(),
            Field::Page(page) => self.convert_page(page),
            Field::PageData { root, index, data } => *data = self.get_page(&root, index).data,
        }
    }

    fn convert_fragment(&self, Fragment { payload, index, data }: &mut Fragment) {
        if let Some((kind, is_corrupt)) = FragmentKind::decode(data)
            && let Some(real) = self.bulk.fragments.get(&(*payload, kind, *index))
        {
            *data = if is_corrupt { real.corrupt_last_byte() } else { real.clone() };
        }
    }

    /// The fragment of `part` has become the whole shard.
    fn convert_part(&self, part: &mut ShardPart) {
        let Fragment { payload, index, .. } = part.fragment;
        let shard =
            Fragment { payload, index, data: self.bulk.fragments[&(payload, FragmentKind::Shard, index)].clone() };
        let is_corrupt = part.fragment != shard;
        *part = ShardPart::new(&shard, part.part_index, part.part_count).expect("a part's index is below its count");
        if is_corrupt {
            part.fragment.data = part.fragment.data.corrupt_last_byte();
        }
    }

    fn convert_page(&self, page: &mut SnapshotPage) {
        let modelled_page = SnapshotPage { root: Digest(page.page_hashes[0]), ..page.clone() };
        *page = self.get_page(&page.root, page.index);
        if !self.modelled_backend.verify_snapshot_page(&modelled_page) {
            page.corrupt_data();
        }
    }

    fn get_page(&self, root: &Digest, index: u32) -> SnapshotPage {
        self.bulk.states[root].get_snapshot_page(index).expect("every state has the same number of pages")
    }
}
