//! When blocks, payloads and proofs reached the validators. They are kept by item, because an equivocating proposer
//! gives a slot several blocks, and a validator counts once for each.

use crate::{batch::SampleKind, histogram::Histogram};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, BlockRef, Digest, Nanos, NodeId, NodeTime, ProtocolTime, Slot};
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
    pub received_at: NodeTime,
    /// The true time of the report, unless that was a frozen view, which follows the arrival by any time.
    pub reported_at: Option<ProtocolTime>,
    /// A frozen view reported it, or it is on time for one, so it cannot be part of a catch-up.
    pub is_for_view: bool,
}

/// The arrivals of each item, with one element for each report.
pub type RawArrivals = Vec<(ArrivalKey, Vec<Arrival>)>;

/// The validators that received one item, with one sample for each.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ArrivalGroup {
    pub validators: Bitmap,
    pub times: Histogram,
}

impl ArrivalGroup {
    /// Keeps only the first of the `arrivals` of each validator that is not in `earlier_validators`.
    pub(crate) fn new(arrivals: &mut Vec<Arrival>, earlier_validators: Option<&Bitmap>) -> ArrivalGroup {
        let mut validators = Bitmap::default();
        arrivals.retain(|arrival| {
            !earlier_validators.is_some_and(|earlier| earlier.contains(arrival.validator))
                && validators.insert(arrival.validator)
        });
        let times = Histogram::from_samples(&Vec::from_iter(arrivals.iter().map(|arrival| arrival.bin)));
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

/// The unrounded times from which the delays of one batch are measured. They are in true time, from the start of their slot.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Saveable)]
pub struct TrueTimes {
    /// Of payloads and proofs.
    pub arrivals: BTreeMap<ArrivalKey, ExtremeArrivals>,
    /// The Q-th vote, for each slot that had so many during the batch.
    pub quorum_votes: BTreeMap<Slot, Nanos>,
}

/// The earliest arrival of an [`ArrivalGroup`], and enough of the latest for any percentile from the 99th on.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ExtremeArrivals {
    pub first_time: Nanos,
    /// In decreasing order.
    pub last_times: Vec<Nanos>,
}

impl ExtremeArrivals {
    /// Returns `None` if there are no `times`.
    pub(crate) fn new(mut times: Vec<Nanos>, validator_count: u32) -> Option<ExtremeArrivals> {
        let first_time = *times.iter().min()?;
        let last_index = (validator_count as usize / 100).min(times.len() - 1);
        times.select_nth_unstable_by_key(last_index, |&time| std::cmp::Reverse(time));
        let mut last_times = times[..=last_index].to_vec();
        last_times.sort_unstable_by_key(|&time| std::cmp::Reverse(time));
        Some(ExtremeArrivals { first_time, last_times })
    }
}
