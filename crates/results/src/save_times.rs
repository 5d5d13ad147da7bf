//! Reads the time to save of each slot from the evidence, so that percentiles can be pooled over any set of slots.

use crate::{
    EVIDENCE_FILE, Result, RunDirectory,
    evidence::{Entry, SampleKind},
    evidence_file::EvidenceReader,
    histogram::{BinScale, Histogram, to_milliseconds},
};
use std::collections::BTreeMap;

/// Returns the histogram of each slot that has a saved block, as `(upper edge in ms, node count)` in increasing order.
///
/// The histograms add up to `histograms.time_to_save_ms` of `summary.json`.
pub fn read_save_times(directory: &RunDirectory) -> Result<BTreeMap<u64, Vec<(f64, u32)>>> {
    let (mut reader, header) = EvidenceReader::open(&directory.get_path().join(EVIDENCE_FILE))?;
    let mut histograms: BTreeMap<u64, Histogram> = BTreeMap::new();
    while let Some(entry) = reader.read_entry()? {
        let Entry::Frame(frame) = entry else { continue };
        for (&(slot, kind), histogram) in &frame.samples {
            if kind == SampleKind::Saved && slot.0 <= header.slot_count {
                histograms.entry(slot.0).or_default().merge(histogram);
            }
        }
    }
    let scale = BinScale::new(header.config.timing.slot_duration);
    let convert_bin = |(bin, count)| (to_milliseconds(scale.get_time(bin)), count);
    Ok(histograms.into_iter().map(|(slot, bins)| (slot, bins.0.into_iter().map(convert_bin).collect())).collect())
}
