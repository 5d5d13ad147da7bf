//! What a [`crate::Reporter`] returns for a range of slots, and its encoding.

use crate::node_table::NodeMeasurements;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_checker::DiskReads;
use slotsim_recording::{ClosedBatch, OpenBatch};
use slotsim_state::{Environment, Saveable, SavedState};
use slotsim_types::{Config, Digest, Slot};
use std::ops::Range;

#[derive(Clone, Saveable)]
pub struct Report {
    pub slots: Range<Slot>,
    pub windows: Vec<Window>,
    /// The inputs that busy nodes have timed after `slots`.
    pub later_batches: Vec<OpenBatch>,
    /// Those that the closed batches no longer show.
    pub(crate) measurements: NodeMeasurements,
}

/// The slots between two reads of the disks, and the second of those reads.
#[derive(Clone, Saveable)]
pub struct Window {
    pub batches: Vec<ReportedBatch>,
    pub reads: DiskReads,
}

#[derive(Clone, Saveable)]
pub enum ReportedBatch {
    /// The previous report may have inputs of this slot too.
    Open(Box<OpenBatch>),
    Closed(Box<ClosedBatch>),
}

impl ReportedBatch {
    pub fn get_slot(&self) -> Slot {
        match self {
            ReportedBatch::Open(batch) => batch.slot,
            ReportedBatch::Closed(batch) => batch.batch.slot,
        }
    }
}

impl Report {
    pub fn encode(&self, config: &Config) -> SegmentReport {
        let bytes = SavedState::new(self).to_bytes();
        let bytes = snap::raw::Encoder::new().compress_vec(&bytes).expect("a report is smaller than 4 GB");
        let (first_slot, end_slot, digest) = (self.slots.start, self.slots.end, self.compute_digest(config));
        SegmentReport { first_slot, end_slot, digest, checksum: crc32fast::hash(&bytes), bytes }
    }

    /// Covers the events and the blocks. It leaves out the host's measurements, the HTTP probe and the shards that were found.
    fn compute_digest(&self, config: &Config) -> Digest {
        let mut hasher = blake3::Hasher::new();
        let close_batch = |batch: &OpenBatch| batch.clone().close(config);
        for window in &self.windows {
            for batch in &window.batches {
                match batch {
                    ReportedBatch::Open(batch) => close_batch(batch).write_model_part(&mut hasher),
                    ReportedBatch::Closed(batch) => batch.write_model_part(&mut hasher),
                }
            }
            let blocks = window.reads.chains.iter().flat_map(|read| &read.blocks);
            blocks.for_each(|block| _ = hasher.update(&block.get_id().0));
        }
        self.later_batches.iter().for_each(|batch| close_batch(batch).write_model_part(&mut hasher));
        Digest(*hasher.finalize().as_bytes())
    }
}

/// A compressed [`Report`].
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SegmentReport {
    first_slot: Slot,
    end_slot: Slot,
    digest: Digest,
    checksum: u32,
    bytes: Vec<u8>,
}

impl SegmentReport {
    pub fn get_slots(&self) -> Range<Slot> {
        self.first_slot..self.end_slot
    }

    /// Returns a digest of what the inputs of the run decide. Two executions of one segment must have the same.
    pub fn compute_digest(&self) -> Digest {
        self.digest
    }

    /// Returns `None` if the bytes are damaged.
    pub fn decode(&self) -> Option<Report> {
        let bytes = Some(&self.bytes).filter(|bytes| crc32fast::hash(bytes) == self.checksum)?;
        let bytes = snap::raw::Decoder::new().decompress_vec(bytes).ok()?;
        SavedState::from_bytes(bytes.into()).ok()?.load_root(&Environment::default()).ok()
    }
}
