//! Saved records, as clients see them.

use crate::{Block, Config, Digest, Slot};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, Saveable)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Proven,
    Noop,
    Empty,
}

/// The final result of one slot. The optional fields are `None` exactly if the outcome is `empty`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, Saveable)]
pub struct Record {
    pub slot: Slot,
    pub outcome: Outcome,
    pub block_id: Option<Digest>,
    pub parent_id: Option<Digest>,
    /// The builder's index among the builders.
    pub builder: Option<u32>,
    pub payload_commitment: Option<Digest>,
    pub pre_state: Digest,
    pub post_state: Digest,
}

impl Record {
    /// Returns the record of `slot`, where `parent.slot <= slot < child.slot` on the committed chain (V5).
    pub fn derive(config: &Config, slot: Slot, parent: &Block, child: &Block) -> Record {
        let block = (slot == parent.slot).then_some(parent);
        Record {
            slot,
            outcome: match (block, &child.parent_proof) {
                (None, _) => Outcome::Empty,
                (Some(_), Some(_)) => Outcome::Proven,
                (Some(_), None) => Outcome::Noop,
            },
            block_id: block.map(|block| *block.get_id()),
            parent_id: block.map(|block| block.get_parent().id),
            builder: block.map(|block| block.builder.0 - config.validator_count),
            payload_commitment: block.map(|block| block.commitment),
            pre_state: block.unwrap_or(child).pre_state,
            post_state: child.pre_state,
        }
    }
}
