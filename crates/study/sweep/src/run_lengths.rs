//! Serializes a set of events as the lengths of its alternating runs, which begin with the slots without an event.

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// Limits the memory that a damaged file can request.
const MAX_SLOT_COUNT: usize = u32::MAX as usize;

pub(crate) fn serialize<S: Serializer>(events: &Option<FixedBitSet>, serializer: S) -> Result<S::Ok, S::Error> {
    let list_lengths = |events: &FixedBitSet| {
        let mut lengths = vec![0usize];
        for index in 0..events.len() {
            if events.contains(index) != (lengths.len() % 2 == 0) {
                lengths.push(0);
            }
            *lengths.last_mut().expect("the list starts with one length") += 1;
        }
        lengths
    };
    events.as_ref().map(list_lengths).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<FixedBitSet>, D::Error> {
    let Some(lengths) = Option::<Vec<usize>>::deserialize(deserializer)? else { return Ok(None) };
    let slot_count = lengths.iter().fold(0usize, |sum, &length| sum.saturating_add(length));
    if slot_count > MAX_SLOT_COUNT {
        return Err(D::Error::custom(format!("`events` has {slot_count} slots; expected at most {MAX_SLOT_COUNT}")));
    }
    let (mut events, mut start) = (FixedBitSet::with_capacity(slot_count), 0);
    for (index, length) in lengths.into_iter().enumerate() {
        events.set_range(start..start + length, index % 2 == 1);
        start += length;
    }
    Ok(Some(events))
}
