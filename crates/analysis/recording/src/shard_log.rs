//! What the machine model has done to the validators' shards during one slot.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, NodeId, PayloadId, Slot};
use std::{collections::BTreeMap, ops::Range};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ShardLog {
    /// The validators that wrote or repaired their shard of each payload.
    pub writers: BTreeMap<PayloadId, Bitmap>,
    /// Those that discarded it. For a validator that is among the `writers` too, the write is the later one.
    pub discards: BTreeMap<PayloadId, Bitmap>,
    /// For each validator that restarted, the shards that it has at the end of the slot.
    pub restarts: BTreeMap<NodeId, RestartedCustody>,
}

/// The shards that a validator has found at its latest restart, or written since.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Saveable)]
pub struct RestartedCustody {
    /// It has found its shard of each proven payload below this slot, except in `missing_slots`.
    pub tip_slot: Slot,
    pub missing_slots: Vec<Range<Slot>>,
    /// The payloads of its working set, and those whose shard it wrote after the restart.
    pub written_payloads: Vec<PayloadId>,
}

impl ShardLog {
    #[inline]
    pub(crate) fn add_write(&mut self, validator: NodeId, payload: PayloadId) {
        self.writers.entry(payload).or_default().insert(validator);
        if let Some(custody) = self.restarts.get_mut(&validator) {
            custody.written_payloads.push(payload);
        }
    }

    pub(crate) fn add_discard(&mut self, validator: NodeId, payload: PayloadId) {
        self.discards.entry(payload).or_default().insert(validator);
        self.writers.entry(payload).and_modify(|writers| *writers = writers.subtract(&Bitmap::from_iter([validator])));
    }

    /// For each validator, the inputs of `other` follow those of `self`.
    pub(crate) fn merge_from(&mut self, other: ShardLog) {
        for (payload, validators) in other.discards {
            validators.iter().for_each(|validator| self.add_discard(validator, payload));
        }
        for (payload, writers) in other.writers {
            self.writers.entry(payload).or_default().union_with(&writers);
            let restarts = self.restarts.iter_mut().filter(|(validator, _)| writers.contains(**validator));
            restarts.for_each(|(_, custody)| custody.written_payloads.push(payload));
        }
        self.restarts.extend(other.restarts);
    }
}
