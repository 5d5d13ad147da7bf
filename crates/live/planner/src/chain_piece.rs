//! The planned chain, in pieces that each cover the slots between two steps of a plan.

use crate::{
    definition::Definition,
    error::{PlanError, Result},
    tables::Tables,
    values::{Value, Values},
};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use slotsim_state::{Environment, Saveable, SavedState};
use slotsim_types::{Blob, Digest, Slot};
use slotsim_virtual::planning::{ChainEntries, ChainEntry};
use std::ops::Range;

/// Only the build that planned it can read it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ChainPiece {
    start_slot: Slot,
    end_slot: Slot,
    /// A [`PieceContents`].
    contents: Blob,
}

/// What the chain has gained.
#[derive(Default, Saveable)]
pub struct PieceContents {
    /// By height: the new entries, and the old ones that have gained a vote certificate.
    pub modelled_entries: Vec<(usize, ChainEntry)>,
    pub real_entries: Vec<(usize, ChainEntry)>,
    /// See [`Tables::chain_definitions`].
    pub definitions: Vec<(Digest, Definition)>,
    /// See [`Tables::stored_states`].
    pub stored_states: Vec<(Digest, Slot)>,
    /// See [`Tables::evaluated_keys`].
    pub values: Vec<(Digest, Value)>,
}

pub struct PlannedChain {
    pub modelled: ChainEntries,
    pub real: ChainEntries,
}

impl ChainPiece {
    pub(crate) fn new(slots: Range<Slot>, contents: &PieceContents) -> ChainPiece {
        ChainPiece {
            start_slot: slots.start,
            end_slot: slots.end,
            contents: Blob(SavedState::new(contents).to_bytes()),
        }
    }

    /// Returns the slots in which the nodes have committed its blocks.
    pub fn get_slots(&self) -> Range<Slot> {
        self.start_slot..self.end_slot
    }
}

/// Adds the first `pieces`, up to `slot`, to the new `tables` and `values`, and returns their entries.
pub fn load_pieces(
    pieces: &[ChainPiece],
    slot: Slot,
    tables: &mut Tables,
    values: &mut Values,
) -> Result<PlannedChain> {
    let mut end_slot = Slot::GENESIS;
    let is_next = |piece: &&ChainPiece| {
        let is_next = piece.start_slot == end_slot && piece.end_slot <= slot;
        end_slot = if is_next { piece.end_slot } else { end_slot };
        is_next
    };
    let pieces = Vec::from_iter(pieces.iter().take_while(is_next));
    if end_slot != slot {
        return Err(PlanError::MissingPiece { end_slot, slot });
    }
    let decode_piece =
        |piece: &ChainPiece| SavedState::from_bytes(piece.contents.0.clone())?.load_root(&Environment::default());
    let mut chain = PlannedChain { modelled: ChainEntries::default(), real: ChainEntries::default() };
    for contents in pieces.into_par_iter().map(decode_piece).collect::<Vec<_>>() {
        let PieceContents { modelled_entries, real_entries, definitions, stored_states, values: piece_values } =
            contents?;
        modelled_entries.into_iter().for_each(|(height, entry)| chain.modelled.set_entry(height, entry));
        real_entries.into_iter().for_each(|(height, entry)| chain.real.set_entry(height, entry));
        tables.chain_definitions.extend(definitions);
        tables.stored_states.extend(stored_states);
        tables.evaluated_keys.extend(piece_values.iter().map(|(key, _)| key));
        values.scalars.extend(piece_values);
    }
    Ok(chain)
}
