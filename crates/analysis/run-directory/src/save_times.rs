//! Reads from the recording what the rows lack: every node's time to save, and the slots that have no row yet.

use crate::{
    directory::{RECORDING_FILE, RunDirectory},
    error::Result,
    recording_file::RecordingReader,
};
use slotsim_recording::{BinScale, Entry, Histogram, Percentiles, SampleKind, compute_percentiles, to_milliseconds};
use slotsim_types::Nanos;
use std::collections::BTreeMap;

/// Follows the batches of a run, which may be in progress.
#[derive(Default)]
pub struct BatchReader {
    /// The offset in the recording that follows the last batch read.
    offset: Option<u64>,
    slot_duration: Nanos,
    save_times: BTreeMap<u64, Histogram>,
    fault_labels: Vec<String>,
}

/// When the nodes saved one block, however late. A node that restarted meanwhile does not count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SaveTimes {
    pub percentiles: Percentiles,
    /// The nodes that saved it during the following slot.
    pub next_slot_count: u64,
}

impl BatchReader {
    /// Reads the batches that were appended since the last call.
    pub fn read_batches(&mut self, directory: &RunDirectory) -> Result<()> {
        let (mut reader, header) = RecordingReader::open(&directory.get_path().join(RECORDING_FILE))?;
        self.slot_duration = header.config.timing.slot_duration;
        self.offset.map_or(Ok(()), |offset| reader.seek(offset))?;
        while let Some(entry) = reader.read_entry()? {
            let Entry::Batch(batch) = entry else { continue };
            // `resume` removes entries that follow the last batch, and never a batch.
            self.offset = Some(reader.offset);
            for (&(slot, kind), histogram) in &batch.samples {
                if kind == SampleKind::Saved && slot.0 <= header.slot_count {
                    self.save_times.entry(slot.0).or_default().merge(histogram);
                }
            }
            self.fault_labels.push(batch.faults.label);
        }
        Ok(())
    }

    /// Returns the `fault` column of every slot that has ended, from slot 0 on.
    pub fn get_fault_labels(&self) -> &[String] {
        &self.fault_labels
    }

    /// Returns the last slot whose block a node has saved, or 0.
    pub fn get_last_saved_slot(&self) -> u64 {
        self.save_times.last_key_value().map_or(0, |(&slot, _)| slot)
    }

    pub fn get_save_times(&self, slot: u64) -> Option<SaveTimes> {
        let bins = self.iter_bins(self.save_times.get(&slot)?).map(|(time, count)| (time, u64::from(count)));
        let next_slot_bins = bins.clone().filter(|&(time, _)| time <= to_milliseconds(self.slot_duration));
        let next_slot_count = next_slot_bins.map(|(_, count)| count).sum();
        Some(SaveTimes { percentiles: compute_percentiles(bins)?, next_slot_count })
    }

    fn iter_bins<'a>(&self, histogram: &'a Histogram) -> impl Iterator<Item = (f64, u32)> + Clone + use<'a> {
        let scale = BinScale::new(self.slot_duration);
        histogram.0.iter().map(move |&(bin, count)| (to_milliseconds(scale.get_time(bin)), count))
    }
}

/// Returns the histogram of each slot that has a saved block, as `(upper edge in ms, node count)` in increasing order.
///
/// The histograms add up to `histograms.time_to_save_ms` of `summary.json`.
pub fn read_save_times(directory: &RunDirectory) -> Result<BTreeMap<u64, Vec<(f64, u32)>>> {
    let mut batch_reader = BatchReader::default();
    batch_reader.read_batches(directory)?;
    Ok(batch_reader
        .save_times
        .iter()
        .map(|(&slot, histogram)| (slot, batch_reader.iter_bins(histogram).collect()))
        .collect())
}
