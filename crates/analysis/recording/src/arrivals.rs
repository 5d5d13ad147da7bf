//! When blocks, payloads and proofs reached the validators. They are kept by item, because an equivocating proposer
//! gives a slot several blocks, and a validator counts once for each.

use crate::{batch::SampleKind, histogram::Histogram};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, BlockRef, Digest, Nanos, NodeId, Slot};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ArrivalKey {
    pub slot: Slot,
    pub kind: SampleKind,
    /// The commitment of a whole payload, and otherwise the id of the block.
    pub item: Digest,
}

impl ArrivalKey {
    pub fn from_block(block: BlockRef, kind: SampleKind) -> ArrivalKey {
        ArrivalKey { slot: block.slot, kind, item: block.id }
    }
}

#[derive(Clone, Copy, Saveable)]
pub struct Arrival {
    pub validator: NodeId,
    pub bin: u16,
    /// The bin of the true time of the report. `bin` is on the validator's clock.
    pub report_bin: u16,
    /// On the validator's clock.
    pub received_at: Nanos,
    /// The true time of the report, unless that was a frozen view, which follows the arrival by any time.
    pub reported_at: Option<Nanos>,
    /// A frozen view reported it, or it is on time for one, so it cannot be part of a catch-up.
    pub is_for_view: bool,
}

/// The validators that received one item, with one sample for each.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ArrivalGroup {
    pub validators: Bitmap,
    pub times: Histogram,
}

impl ArrivalGroup {
    /// Keeps the first arrival of each validator that is not in `earlier_validators`.
    pub fn new(arrivals: impl Iterator<Item = Arrival>, earlier_validators: Option<&Bitmap>) -> ArrivalGroup {
        let mut validators = Bitmap::default();
        let arrivals = arrivals.filter(|arrival| {
            !earlier_validators.is_some_and(|earlier| earlier.contains(arrival.validator))
                && validators.insert(arrival.validator)
        });
        let times = Histogram::from_samples(&arrivals.map(|arrival| arrival.bin).collect::<Vec<_>>());
        ArrivalGroup { validators, times }
    }
}

/// The arrivals during one batch. Up to recording version 3 they are among the batch's samples, by slot alone.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Arrivals {
    pub groups: BTreeMap<ArrivalKey, ArrivalGroup>,
    /// The payload commitment of each block that was proposed.
    pub commitments: BTreeMap<BlockRef, Digest>,
}

/// An arrival on a clock with an injected offset. A delay must not include that offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Saveable)]
pub struct OffsetArrival {
    /// Its sample in the [`ArrivalGroup`].
    pub bin: u16,
    /// Its time from the start of the slot without the offset, rounded up like a sample. It may be negative.
    pub time: Nanos,
}

/// The number of validators for each such arrival of a payload or a proof during one batch.
pub type OffsetArrivals = BTreeMap<ArrivalKey, BTreeMap<OffsetArrival, u32>>;
