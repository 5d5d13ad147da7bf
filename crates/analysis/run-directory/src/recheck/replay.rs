//! Applies a run's recording to a new [`Analysis`].

use crate::{
    directory::{FORMAT_VERSION, RECORDING_FILE, RunDirectory},
    error::{Result, WithPath},
    recording_file::RecordingReader,
};
use slotsim_metrics::{Analysis, SlotRow, Summary};
use slotsim_recording::{EngineReport, Entry, Seal};
use slotsim_types::{Backend, Bitmap, Slot};
use std::{collections::BTreeMap, sync::Arc};

pub(super) struct Replay {
    pub reader: RecordingReader,
    pub analysis: Analysis,
    /// `None` if the recording is cut short.
    pub report: Option<EngineReport>,
    pub seal: Seal,
    pub holdings: BTreeMap<Slot, Bitmap>,
}

impl Replay {
    pub fn read(directory: &RunDirectory, backend: Arc<dyn Backend>) -> Result<Replay> {
        let path = directory.get_path().join(RECORDING_FILE);
        let (mut reader, header) = RecordingReader::open(&path)?;
        let node_count = header.config.get_node_count();
        let mut analysis = Analysis::new(Arc::new(header.config), backend, header.slot_count);
        let (mut report, mut seal, mut holdings) = (None, Seal::new(), BTreeMap::new());
        while let Some(entry) = reader.read_entry()? {
            if !entry.is_well_formed(node_count) {
                let message = format!(
                    "the batch of slot {} names an unknown node or action",
                    analysis.checker.run.timeline.next_batch_slot
                );
                return Err(message).with_path(&path);
            }
            analysis.apply_entry(&entry);
            match entry {
                Entry::End(text) => report = Some(serde_json::from_str(&text).with_path(&path)?),
                Entry::Seal(files) => seal.extend(files),
                Entry::Holdings(batch) => holdings.extend(batch),
                _ => {}
            }
        }
        Ok(Replay { reader, analysis, report, seal, holdings })
    }
}

/// Returns the summary and the rows that follow from the recording alone, also that of a run that was killed.
pub fn replay_recording(directory: &RunDirectory, backend: Arc<dyn Backend>) -> Result<(Summary, Vec<SlotRow>)> {
    let Replay { mut analysis, report, .. } = Replay::read(directory, backend)?;
    Ok((analysis.finish(report.unwrap_or_default(), FORMAT_VERSION), analysis.rows))
}

/// Returns how many rows were final when the run was interrupted; `None` if it was killed or is complete. The later rows
/// were written early, and lack late arrivals and saves.
pub fn count_final_rows(directory: &RunDirectory, backend: Arc<dyn Backend>) -> Result<Option<usize>> {
    let Replay { analysis, report, .. } = Replay::read(directory, backend)?;
    Ok(report.filter(|report| !report.is_complete).map(|_| analysis.rows.len()))
}

/// Returns the rows that are final at the end of the recording of a run in progress.
pub(crate) fn replay_final_rows(directory: &RunDirectory, backend: Arc<dyn Backend>) -> Result<Vec<SlotRow>> {
    Ok(Replay::read(directory, backend)?.analysis.rows)
}
