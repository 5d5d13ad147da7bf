//! Memory that one process writes, and that the other processes of its host read in place.
//!
//! The writer stores equal data once in a [`SharedMapping`]. It sends a reader the [`Extent`] of the data, and keeps a
//! lease in that reader's [`Leases`]. The [`MappingReader`] turns the extent into `Bytes`, and reports when those are dropped.
//! An extent is reused only after its last lease and its last [`MappedData`] have ended.

mod leases;
mod reader;
mod writer;

pub use leases::Leases;
pub use reader::MappingReader;
pub use writer::{MappedData, SharedMapping};

use borsh::{BorshDeserialize, BorshSerialize};

/// A range of bytes in a mapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub offset: u32,
    pub length: u32,
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::Digest;

    const DATA_BYTES: usize = 4096;

    #[test]
    fn extent_is_reused_only_after_every_reader_has_released_every_delivery_or_has_ended() {
        let mapping = SharedMapping::create(DATA_BYTES).unwrap();
        let insert_data = |value| mapping.insert_data(Digest([value; 32]), &[value; DATA_BYTES]);
        let (reader, [mut leases, mut other_leases]) =
            (MappingReader::open(&mapping.get_path()).unwrap(), <[Leases; 2]>::default());
        let [first, second] = [(); 2].map(|()| reader.map_extent(leases.add_lease(&insert_data(1).unwrap())).unwrap());
        other_leases.add_lease(&insert_data(1).unwrap());
        let suffix = second.slice(100..);
        drop((first, second));
        leases.release_leases(&reader.take_released_offsets());
        // A process that has ended releases nothing.
        drop(other_leases);
        assert!(insert_data(2).is_none());
        assert_eq!(suffix, [1; DATA_BYTES - 100][..]);

        let extent = reader.find_extent(&suffix).unwrap();
        assert_eq!(leases.find_data(extent).unwrap().slice_bytes(extent), suffix);
        assert!(leases.find_data(Extent { length: extent.length + 1, ..extent }).is_none());
        assert_eq!(reader.find_extent(&[1; DATA_BYTES]), None);
        drop(suffix);
        leases.release_leases(&reader.take_released_offsets());
        assert!(leases.find_data(extent).is_none());
        assert_eq!(reader.map_extent(leases.add_lease(&insert_data(2).unwrap())).unwrap(), [2; DATA_BYTES][..]);
    }
}
