//! The writer's record of what one reader may still read.

use crate::Extent;
use crate::writer::MappedData;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

/// By its offset, the data with the number of its deliveries that the reader has not released. Drop it only once the
/// reader's process has ended.
#[derive(Default)]
pub struct Leases(BTreeMap<u32, (Arc<MappedData>, usize)>);

impl Leases {
    /// Returns the extent that the reader must pass to [`crate::MappingReader::map_extent`] exactly once.
    pub fn add_lease(&mut self, data: &Arc<MappedData>) -> Extent {
        self.0.entry(data.get_extent().offset).or_insert_with(|| (data.clone(), 0)).1 += 1;
        data.get_extent()
    }

    /// Returns the leased data that contains `extent`.
    pub fn find_data(&self, extent: Extent) -> Option<&Arc<MappedData>> {
        let get_end = |Extent { offset, length }| u64::from(offset) + u64::from(length);
        let (data, _) = self.0.range(..=extent.offset).next_back()?.1;
        (get_end(extent) <= get_end(data.get_extent())).then_some(data)
    }

    /// Takes a result of [`crate::MappingReader::take_released_offsets`].
    pub fn release_leases(&mut self, offsets: &[u32]) {
        for &offset in offsets {
            if let Entry::Occupied(mut lease) = self.0.entry(offset) {
                lease.get_mut().1 -= 1;
                if lease.get().1 == 0 {
                    lease.remove();
                }
            }
        }
    }
}
