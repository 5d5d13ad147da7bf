//! Where the definition of a modelled value is found: with the planned chain, with the previous state, or among the preimages since.

use crate::definition::{Definition, HashInput, PayloadSource};
use borsh::BorshDeserialize;
use rustc_hash::{FxHashMap, FxHashSet};
use slotsim_backend::{
    ModelledBackend,
    symbolic::{STATEMENT_DOMAIN, SUM_DOMAIN, SignatureParts, get_sum_key},
};
use slotsim_types::{Backend, Digest, NodeId, PayloadId, Preimages, Slot};
use slotsim_virtual::planning::PlanningEngine;
use std::{collections::BTreeMap, io};

pub type Definitions = FxHashMap<Digest, Definition>;

pub struct Tables {
    pub backend: ModelledBackend,
    /// The keys of the chain's values, which are computed once.
    pub evaluated_keys: FxHashSet<Digest>,
    /// Those of the chain's payloads and states, whose bytes any later slot may need.
    pub chain_definitions: Definitions,
    /// The roots of the states that the plan hands out, each with the slot under which it does.
    pub stored_states: FxHashMap<Digest, Slot>,
    /// What the nodes of the previous state depend on, beside the chain.
    pub node_definitions: Definitions,
    /// Oldest first.
    pub preimages: Vec<Preimages>,
    pub genesis_root: Digest,
}

/// Returns the digests that precede a run, in an order that is the same for every backend.
pub fn list_genesis_digests(genesis: &slotsim_types::Block) -> [Digest; 4] {
    [*genesis.get_id(), genesis.get_parent().id, genesis.pre_state, genesis.commitment]
}

impl Tables {
    pub fn new(engine: &PlanningEngine) -> Tables {
        let backend = ModelledBackend::new_with_mode(engine.get_config().clone(), true);
        Tables {
            genesis_root: backend.get_genesis_root(),
            backend,
            evaluated_keys: list_genesis_digests(engine.get_genesis()).into_iter().collect(),
            chain_definitions: Definitions::default(),
            stored_states: FxHashMap::default(),
            node_definitions: Definitions::default(),
            preimages: Vec::new(),
        }
    }

    /// Fails if the value with `key` has no preimage, or one of an unknown kind.
    pub fn find_definition(&self, key: &Digest) -> io::Result<Definition> {
        if let Some(definition) = self.chain_definitions.get(key).or_else(|| self.node_definitions.get(key)) {
            return Ok(definition.clone());
        }
        let preimage = self.preimages.iter().rev().find_map(|preimages| preimages.get(&key.0));
        let input = &mut &preimage.ok_or_else(|| io::Error::other(format!("the value {key} has no preimage")))?[..];
        let domain = String::deserialize(input)?;
        Ok(match &*domain {
            "slotsim/modelled/payload" => {
                let (root, slot, builder, length) = borsh::from_slice(input)?;
                // A payload without transfers depends on no state.
                let root = if root == Digest::default() { self.genesis_root } else { root };
                Definition::Payload(PayloadSource { root, slot, builder, length, is_miscoded: false })
            }
            "slotsim/modelled/miscoded" => Definition::Payload(PayloadSource {
                is_miscoded: true,
                ..self.find_source(&borsh::from_slice(input)?)?
            }),
            "slotsim/modelled/codeword" => {
                let PayloadId { commitment, .. } = borsh::from_slice(input)?;
                Definition::Payload(PayloadSource { is_miscoded: false, ..self.find_source(&commitment)? })
            }
            "slotsim/modelled/state" => {
                let (pre_state, commitment) = borsh::from_slice(input)?;
                Definition::State { pre_state, commitment }
            }
            "slotsim/proof-message" => {
                let (block_id, system_index) = borsh::from_slice(input)?;
                Definition::ProofMessage { block_id, system_index }
            }
            "slotsim/prefix" => Definition::Prefix(borsh::from_slice(input)?),
            STATEMENT_DOMAIN => Definition::Statement(borsh::from_slice(input)?),
            SUM_DOMAIN => Definition::Sum(self.list_signers(borsh::from_slice(input)?)?),
            _ => {
                let error = || io::Error::other(format!("the planner does not know the digests of `{domain}`"));
                Definition::Hash { input: HashInput::decode(&domain, input).ok_or_else(error)??.into(), domain }
            }
        })
    }

    fn find_source(&self, commitment: &Digest) -> io::Result<PayloadSource> {
        match self.find_definition(commitment)? {
            Definition::Payload(source) => Ok(source),
            _ => Err(io::Error::other(format!("{commitment} is not the commitment of a payload"))),
        }
    }

    fn list_signers(&self, parts: SignatureParts) -> io::Result<Vec<(u64, Vec<NodeId>)>> {
        let mut signers = BTreeMap::<u64, Vec<NodeId>>::new();
        parts.signers.into_iter().for_each(|(tag, signer)| signers.entry(tag).or_default().push(signer));
        for key in parts.sums.iter().filter_map(get_sum_key) {
            let Definition::Sum(terms) = self.find_definition(&key)? else {
                return Err(io::Error::other(format!("{key} is not the key of a BLS signature")));
            };
            terms.into_iter().for_each(|(tag, nodes)| signers.entry(tag).or_default().extend(nodes));
        }
        Ok(signers.into_iter().collect())
    }
}
