//! Estimates the copies that the stores make on a file system without hard links.

use std::fs;
use std::path::Path;

use slotsim_scenario::{FaultKind, NodeActionCursor, Scenario};
use slotsim_types::{Bitmap, Config, NodeId};

/// Returns false if the existing `directory` takes a file and no link to it, as on exFAT and many SMB mounts.
pub fn has_hard_links(directory: &Path) -> bool {
    let Ok(file) = tempfile::NamedTempFile::new_in(directory) else { return true };
    let link_path = file.path().with_added_extension("link");
    fs::hard_link(file.path(), &link_path).and_then(|()| fs::remove_file(link_path)).is_ok()
}

/// Returns the most validators among `nodes` whose archives one disk fault copies, each weighted by the part of the run
/// that precedes the fault.
pub fn count_copied_archives(scenario: &Scenario, config: &Config, nodes: &[NodeId]) -> f64 {
    if !scenario.get_fault_schedule().has_fault(FaultKind::Crash) {
        return 0.0;
    }
    let validators = Bitmap::from_iter(nodes.iter().copied().filter(|&node| config.is_validator(node)));
    let (final_slot, mut cursor) =
        (scenario.get_final_slot(), NodeActionCursor::new(scenario.get_fault_schedule().clone()));
    let actions = cursor.take_actions(config.get_slot_start(final_slot + 1));
    let times = Vec::from_iter(
        actions.filter(|it| it.action.is_disk_damage() && validators.contains(it.node)).map(|it| it.time),
    );
    let retained_slot_count = final_slot.0.min(config.custody_retention_slots.unwrap_or(u64::MAX)) as f64;
    let count_archives =
        |times: &[_]| times.len() as f64 * (config.get_slot_at(times[0]).0 as f64 / retained_slot_count).min(1.0);
    times.chunk_by(PartialEq::eq).map(count_archives).fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_finds_the_links_of_the_temporary_directory_and_leaves_no_file() {
        let directory = tempfile::tempdir().unwrap();
        assert!(has_hard_links(directory.path()));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
