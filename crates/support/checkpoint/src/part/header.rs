//! The name and the header of a part.

use crate::format::Hash;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use std::{collections::BTreeSet, fmt};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Saveable, BorshSerialize, BorshDeserialize)]
pub enum Owner {
    Host(usize),
    Coordinator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Saveable, BorshSerialize, BorshDeserialize)]
pub struct PartId {
    /// The number and the random id of the generation that took the checkpoint.
    pub generation: (u64, u64),
    /// The protocol time of the checkpoint.
    pub time: i64,
    pub owner: Owner,
}

impl fmt::Display for PartId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{:016x}-{}-", self.generation.0, self.generation.1, self.time)?;
        match self.owner {
            Owner::Host(index) => write!(formatter, "host-{index}"),
            Owner::Coordinator => write!(formatter, "coordinator"),
        }
    }
}

/// Each list of hashes names the objects whose concatenation is one value.
#[derive(Saveable)]
pub(super) struct PartHeader {
    pub id: PartId,
    /// The state without its `large_values`.
    pub state: Vec<Hash>,
    /// Each has its index among the state's shared values.
    pub large_values: Vec<(usize, Vec<Hash>)>,
    /// The append-only files, by name.
    pub files: Vec<(String, Vec<Hash>)>,
}

impl PartHeader {
    pub fn list_objects(&self) -> BTreeSet<Hash> {
        &self.list_state_objects() | &self.list_file_objects()
    }

    pub fn list_state_objects(&self) -> BTreeSet<Hash> {
        self.large_values.iter().flat_map(|(_, hashes)| hashes).chain(&self.state).copied().collect()
    }

    pub fn list_file_objects(&self) -> BTreeSet<Hash> {
        self.files.iter().flat_map(|(_, hashes)| hashes).copied().collect()
    }
}
