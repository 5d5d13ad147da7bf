//! `segments.json`: the decisions of the coordinator, from which `resume` continues.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use slotsim_control::layout::read_json;
use slotsim_files::{Durability, add_checksum, replace_file};
use slotsim_results::SEGMENTS_CSV_FILE;
use slotsim_types::Slot;

use crate::files::{
    SEGMENTS_DIRECTORY, SETUP_FILE, SegmentFiles, StoredBoundary, get_boundary_name, get_result_name, get_state_name,
};
use crate::job::compute_hashes;
use crate::schedule::Schedule;
use crate::segment_list::SegmentList;

const STATE_FILE: &str = "segments.json";

#[derive(Serialize, Deserialize)]
pub struct RunState {
    pub schedule: Schedule,
    /// Where the workers of other machines connect.
    pub port: u16,
    pub segments: SegmentList,
    pub dropped_boundary_count: u64,
    /// The desired boundaries that the planner has moved or left out.
    pub skipped_boundary_count: u64,
    pub guide_mismatch_count: u64,
    /// The highest `saved_slot` that the API may have reported. A later process is not caught up below it.
    #[serde(default)]
    pub published_saved_slot: Slot,
    /// Two results of one task have differed. No later process completes the run with exit status 0.
    pub contradictions: Vec<String>,
}

/// Returns whether the run in `directory` was started with `--segments`, also if it has lost one of its files.
pub fn is_segmented_run(directory: &Path) -> bool {
    let paths = [STATE_FILE.into(), SEGMENTS_CSV_FILE.into(), Path::new(SEGMENTS_DIRECTORY).join(SETUP_FILE)];
    paths.iter().any(|path| directory.join(path).exists())
}

impl RunState {
    pub fn new(schedule: Schedule, port: u16) -> RunState {
        let (segments, dropped_boundary_count, skipped_boundary_count, guide_mismatch_count, contradictions) =
            Default::default();
        RunState {
            schedule,
            port,
            segments,
            dropped_boundary_count,
            skipped_boundary_count,
            guide_mismatch_count,
            published_saved_slot: Slot::GENESIS,
            contradictions,
        }
    }

    pub fn read_file(directory: &Path) -> Result<RunState> {
        let path = directory.join(STATE_FILE);
        read_json(&path)?.with_context(|| format!("{} does not exist", path.display()))
    }

    pub fn write_file(&self, files: &SegmentFiles) -> Result<()> {
        let text = add_checksum(&serde_json::to_string(self)?);
        files.change_run_file(STATE_FILE.as_ref(), |path| replace_file(path, text.as_bytes(), Durability::Synced))
    }

    /// Gives each segment its stored result. The list ends before the first segment that has neither that nor an intact plan.
    ///
    /// Returns whether a task can start at the end of the list.
    pub fn load_results(&mut self, files: &SegmentFiles) -> bool {
        let mut intact_names = BTreeSet::new();
        let mut has_boundary = |slot| {
            slot == Slot::GENESIS
                || files.read_value(&get_boundary_name(slot)).is_ok_and(
                    |StoredBoundary { chain, state_slots, .. }| {
                        chain.iter_names().chain(state_slots.into_iter().map(get_state_name)).all(|name| {
                            intact_names.contains(&name)
                                || (files.read_bytes(&name).is_ok() && intact_names.insert(name))
                        })
                    },
                )
        };
        for (index, slots) in
            Vec::from_iter(self.segments.get_segments().iter().map(|it| it.slots.clone())).into_iter().enumerate()
        {
            let result = files.read_value(&get_result_name(&slots));
            let hashes = result.and_then(|result| compute_hashes(&slots, &result)).ok();
            if hashes.is_none() && !has_boundary(slots.start) {
                self.segments.truncate(index);
                break;
            }
            self.segments.find_segment(&slots).expect("the list has these slots").hashes = hashes;
        }
        has_boundary(self.segments.get_end_slot())
    }
}
