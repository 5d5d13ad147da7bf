//! Lists what must be computed to give some modelled values their real ones. It needs no key and no real byte.

use crate::{
    definition::{Definition, PayloadSource},
    error::Result,
    field::{Field, copy_fields, get_hint_key, get_signature_key, visit_value},
    tables::{Definitions, Tables},
};
use rustc_hash::{FxHashMap, FxHashSet};
use slotsim_backend::symbolic::{FragmentKind, decode_signature, get_statement_key, get_sum_key};
use slotsim_state::Saveable;
use slotsim_types::{Backend, Block, Digest, Fragment, PayloadId, SNAPSHOT_BYTES, Slot, Statement};
use slotsim_virtual::planning::{ExportedNode, PlanningEngine, SavedCluster};
use std::{
    any::Any,
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// In each list, an item follows those that it depends on. All keys are modelled.
#[derive(Default)]
pub struct Program {
    /// By root. They depend on no other list.
    pub states: Vec<(Digest, StateStep)>,
    /// The roots of the states whose bytes the result contains.
    pub kept_roots: FxHashSet<Digest>,
    /// By slot and commitment. They depend only on `states`.
    pub payloads: BTreeMap<(Slot, Digest), PayloadJob>,
    /// The hashes and signatures that others depend on.
    pub inner_steps: Vec<(Digest, Definition)>,
    /// The remaining ones, in any order.
    pub leaf_steps: Vec<(Digest, Definition)>,
    /// By tag.
    pub statements: FxHashMap<u64, Statement>,
}

#[derive(Clone, Copy)]
pub enum StateStep {
    /// The caller has the state.
    Load,
    Execute {
        pre_state: Digest,
        payload: PayloadSource,
    },
}

pub struct PayloadJob {
    /// `None` for a coded snapshot, whose modelled commitment is its root.
    pub source: Option<PayloadSource>,
    /// Whether the result contains the whole payload.
    pub is_kept: bool,
    pub fragments: BTreeSet<(FragmentKind, u32)>,
}

pub struct Compilation {
    pub program: Program,
    /// All that `program` has used.
    pub definitions: Definitions,
    /// Why `program` is incomplete.
    pub failure: Option<String>,
}

pub struct Compiler<'a> {
    tables: &'a Tables,
    program: Program,
    definitions: Definitions,
    failure: Option<String>,
    /// The values that the visited fields need.
    keys: Vec<Digest>,
    /// The roots whose value is needed, and perhaps not their bytes.
    roots: Vec<Digest>,
}

impl<'a> Compiler<'a> {
    pub fn new(tables: &'a Tables) -> Compiler<'a> {
        let (program, definitions, failure, keys, roots) = Default::default();
        Compiler { tables, program, definitions, failure, keys, roots }
    }

    /// `value` contains no payload, state or node.
    pub fn add_value(&mut self, value: &impl Saveable) {
        let compiler = RefCell::new(self);
        copy_fields(value, &|field| compiler.borrow_mut().add_field(field));
    }

    /// Adds the nodes of `cluster`, and the pre-state of their highest committed block, which it returns.
    pub fn add_cluster(&mut self, engine: &PlanningEngine, cluster: &SavedCluster) -> Result<Option<Arc<Block>>> {
        let (compiler, mut tip) = (RefCell::new(self), None::<Arc<Block>>);
        let rewriter = |value: &mut dyn Any| visit_value(value, &|field| compiler.borrow_mut().add_field(field));
        let update_tip = |ExportedNode { state, .. }| {
            let is_higher = |block: &&Arc<Block>| tip.as_ref().is_none_or(|tip| block.slot > tip.slot);
            tip = state.disk.working_set.get_tip().filter(is_higher).cloned().or(tip.take());
        };
        let indices = 0..engine.get_config().get_node_count();
        engine.export_nodes((cluster, cluster.get_chain()), indices, Some(&rewriter), update_tip)?;
        tip.iter().for_each(|tip| compiler.borrow_mut().keep_state(tip.pre_state));
        Ok(tip)
    }

    pub fn keep_state(&mut self, root: Digest) {
        self.program.kept_roots.insert(root);
    }

    /// `has_state` tells for which roots, beside that of genesis, a [`StateStep::Load`] is possible.
    pub fn finish(mut self, has_state: impl Fn(&Digest) -> bool) -> Compilation {
        let (keys, mut inner_keys) = (std::mem::take(&mut self.keys), FxHashSet::<Digest>::default());
        let steps = sort_by_dependencies(keys, |key| {
            let definition = self.expand_value(key)?;
            inner_keys.extend(&self.keys);
            Some((definition, std::mem::take(&mut self.keys)))
        });
        (self.program.inner_steps, self.program.leaf_steps) =
            steps.into_iter().partition(|(key, _)| inner_keys.contains(key));
        // In the order of the slots, each state is soon followed by the last one that needs it.
        let payload_roots = self.program.payloads.iter().map(|(&(_, key), job)| job.source.map_or(key, |it| it.root));
        let roots = payload_roots.chain(self.roots.drain(..)).chain(self.program.kept_roots.iter().copied()).collect();
        self.program.states = sort_by_dependencies(roots, |root| {
            if root == self.tables.genesis_root || has_state(&root) {
                return Some((StateStep::Load, Vec::new()));
            }
            let &Definition::State { pre_state, commitment } = self.find_definition(root)? else {
                return self.fail(format!("{root} is not the root of a state"));
            };
            let &Definition::Payload(payload) = self.find_definition(commitment)? else {
                return self.fail(format!("{commitment} is not the commitment of a payload"));
            };
            Some((StateStep::Execute { pre_state, payload }, vec![pre_state, payload.root]))
        });
        Compilation { program: self.program, definitions: self.definitions, failure: self.failure }
    }

    /// Compilation continues after a failure, because later states may need the remaining definitions.
    fn fail<T>(&mut self, reason: String) -> Option<T> {
        self.failure.get_or_insert(reason);
        None
    }

    fn find_definition(&mut self, key: Digest) -> Option<&Definition> {
        if !self.definitions.contains_key(&key) {
            let definition = self.tables.find_definition(&key).map_or_else(|it| self.fail(it.to_string()), Some)?;
            self.definitions.insert(key, definition);
        }
        self.definitions.get(&key)
    }

    /// Returns the step that computes the value with `key`, and adds what it depends on to `self.keys`. Returns `None` if the value
    /// is known, or belongs to another list of the program.
    fn expand_value(&mut self, key: Digest) -> Option<Definition> {
        if self.tables.evaluated_keys.contains(&key) {
            return None;
        }
        let definition = self.find_definition(key)?.clone();
        match &definition {
            Definition::Payload(source) => {
                self.add_job(source.slot, key, Some(*source));
                return None;
            }
            Definition::State { .. } => {
                self.roots.push(key);
                return None;
            }
            Definition::Statement(_) => return self.fail(format!("{key} is the key of a statement")),
            Definition::Hash { input, .. } => self.add_value(input),
            Definition::Hint(aggregate) => self.add_value(aggregate),
            &Definition::ProofMessage { block_id: digest, .. } | &Definition::Prefix(digest) => self.keys.push(digest),
            Definition::Signature(signature) => match decode_signature(signature) {
                Some((_, _, digest)) => self.keys.push(digest),
                None => return self.fail("an Ed25519 signature was not made by the backend".into()),
            },
            Definition::Sum(terms) => {
                for &(tag, _) in terms {
                    if let Some(&Definition::Statement(statement)) = self.find_definition(get_statement_key(tag)) {
                        self.program.statements.insert(tag, statement);
                        self.keys.push(statement.block.id);
                    }
                }
            }
        }
        Some(definition)
    }

    fn add_field(&mut self, field: Field) {
        match field {
            // A repair lists every old payload in every emptied node.
            Field::Digest(digest) if self.tables.evaluated_keys.contains(digest) => {}
            Field::Digest(digest) => self.keys.push(*digest),
            Field::Prefix(prefix) => self.keys.push(Digest::from_short_prefix(*prefix)),
            Field::Signature(signature) => {
                self.add_defined_key(get_signature_key(signature), || Some(Definition::Signature(*signature)))
            }
            Field::BlsSignature(signature) => {
                let signer = self.tables.backend.find_signer(signature);
                self.add_defined_key(get_sum_key(signature), || {
                    signer.map(|(tag, it)| Definition::Sum(vec![(tag, vec![it])]))
                })
            }
            Field::Hint(aggregate, hint) if **hint != self.tables.backend.compute_hint(aggregate) => {
                self.fail::<()>("a verification hint is not that of its certificate".into());
            }
            Field::Hint(aggregate, hint) => {
                self.add_defined_key(Some(get_hint_key(hint)), || Some(Definition::Hint(aggregate.clone().into())))
            }
            Field::PayloadId(id) if self.is_snapshot(id) => _ = self.add_job(id.slot, id.commitment, None),
            Field::Payload(payload) => match self.find_job(payload.get_id()) {
                Some(job) => job.is_kept = true,
                None => _ = self.fail::<()>(format!("the payload {:?} has no recipe", payload.get_id())),
            },
            Field::Fragment(fragment) => self.add_fragment(fragment),
            Field::State(state) => self.keep_state(state.get_root()),
            Field::Page(page) => self.keep_state(page.root),
            Field::PageData { root, .. } => self.keep_state(root),
            Field::PayloadId(_) | Field::ShardPart(_) => {}
        }
    }

    /// Adds the value with `key`, whose field may contain its whole definition.
    fn add_defined_key(&mut self, key: Option<Digest>, define: impl FnOnce() -> Option<Definition>) {
        let Some(key) = key else { return };
        self.keys.push(key);
        if !self.definitions.contains_key(&key) {
            self.definitions.extend(define().map(|definition| (key, definition)));
        }
    }

    fn add_fragment(&mut self, fragment: &Fragment) {
        match (FragmentKind::decode(&fragment.data), self.find_job(fragment.payload)) {
            (Some((kind, _)), Some(job)) => _ = job.fragments.insert((kind, fragment.index)),
            // The chunks of a large proof have the same padding with every backend.
            (_, None) if fragment.data.0.iter().all(|&byte| byte == 0) => {}
            _ => _ = self.fail::<()>(format!("no payload has the fragment {fragment:?}")),
        }
    }

    fn is_snapshot(&mut self, id: &PayloadId) -> bool {
        id.length == SNAPSHOT_BYTES
            && (id.commitment == self.tables.genesis_root
                || matches!(self.find_bulk_definition(id.commitment), Some(Definition::State { .. })))
    }

    /// Like [`Compiler::find_definition`], but without a failure for an id on the chain, whose definition is not kept.
    fn find_bulk_definition(&mut self, key: Digest) -> Option<&Definition> {
        let is_defined = !self.tables.evaluated_keys.contains(&key) || self.tables.chain_definitions.contains_key(&key);
        is_defined.then(|| self.find_definition(key)).flatten()
    }

    fn find_job(&mut self, id: PayloadId) -> Option<&mut PayloadJob> {
        let source = match self.find_bulk_definition(id.commitment) {
            Some(&Definition::Payload(source)) if (source.slot, source.length) == (id.slot, id.length) => Some(source),
            _ => None,
        };
        (source.is_some() || self.is_snapshot(&id)).then(|| self.add_job(id.slot, id.commitment, source))
    }

    fn add_job(&mut self, slot: Slot, commitment: Digest, source: Option<PayloadSource>) -> &mut PayloadJob {
        let job = PayloadJob { source, is_kept: false, fragments: BTreeSet::new() };
        self.program.payloads.entry((slot, commitment)).or_insert(job)
    }
}

/// Returns the steps of `keys` and of all that they depend on, each once and after its dependencies. `expand` returns the step and
/// the dependencies of a key, if it needs a step. It does not recurse, because a chain of dependencies can be as long as the run.
fn sort_by_dependencies<T>(
    keys: Vec<Digest>,
    mut expand: impl FnMut(Digest) -> Option<(T, Vec<Digest>)>,
) -> Vec<(Digest, T)> {
    let (mut steps, mut visited) = (Vec::new(), FxHashSet::default());
    let mut stack = vec![(None, keys.into_iter())];
    while let Some((_, dependencies)) = stack.last_mut() {
        match dependencies.find(|&key| visited.insert(key)) {
            Some(key) => stack.extend(expand(key).map(|(step, keys)| (Some((key, step)), keys.into_iter()))),
            None => steps.extend(stack.pop().and_then(|(step, _)| step)),
        }
    }
    steps
}
