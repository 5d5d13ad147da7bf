//! Adds up the disk requirements of hosts that share a file system. Each host's own preflight counts all of its free space.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{FILE_NAME, Limit, Requirement};
use crate::layout::read_json;
use crate::plan::HostState;
use crate::remote::HostReport;

#[derive(Deserialize)]
struct StoredPreflight {
    requirements: Vec<Requirement>,
}

/// Returns the device and the disk requirement of a host, if this machine sees the directory that the host is using.
fn read_disk_requirement(index: usize, HostReport { layout, state, .. }: &HostReport) -> Option<(u64, Requirement)> {
    HostState::read(layout, index).ok().filter(|stored| stored.process_id == state.process_id)?;
    let StoredPreflight { requirements } = read_json(&layout.get_root().join(FILE_NAME)).ok()??;
    let requirement = requirements.into_iter().find(|requirement| requirement.limit == Limit::DiskBytes)?;
    Some((layout.get_root().metadata().ok()?.dev(), requirement))
}

/// Fails if the hosts of `reports`, which holds their indices, do not fit together on a file system that this machine sees.
/// The coordinator needs `result_bytes` in `run_directory`.
pub fn check_shared_disks(reports: &[(usize, HostReport)], run_directory: &Path, result_bytes: u64) -> Result<()> {
    let mut totals = BTreeMap::<u64, (Vec<usize>, Requirement)>::new();
    for (index, report) in reports {
        let Some((device, requirement)) = read_disk_requirement(*index, report) else { continue };
        let (indices, total) =
            totals.entry(device).or_insert((Vec::new(), Requirement { needed: 0.0, ..requirement.clone() }));
        indices.push(*index);
        total.needed += requirement.needed;
        // The first host measured it before any node had written.
        total.available = total.available.max(requirement.available);
    }
    // A host with every node has counted the results itself.
    if let Some((_, total)) = totals.get_mut(&run_directory.metadata()?.dev()).filter(|_| reports.len() > 1) {
        total.needed += result_bytes as f64;
    }
    for (indices, total) in totals.values() {
        ensure!(total.is_met(), "hosts {indices:?} do not fit on the file system that they share:\n  {total}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::layout::{Durability, Layout, write_json};

    #[test]
    fn hosts_that_fit_alone_are_refused_together_unless_the_directory_is_of_another_process() {
        let directories = [0, 1].map(|_| tempfile::tempdir().unwrap());
        let mut reports = [0, 1].map(|index| {
            let layout = Layout::new(directories[index].path()).unwrap();
            let state = HostState { process_id: 7, ..HostState::default() };
            std::fs::create_dir_all(layout.get_host_directory(index)).unwrap();
            write_json(&layout.get_host_state_path(index), &state, Durability::Unsynced).unwrap();
            let preflight = json!({"requirements": [{"limit": "disk_bytes", "needed": 6e6, "available": 1e7}]});
            write_json(&layout.get_root().join(FILE_NAME), &preflight, Durability::Unsynced).unwrap();
            (index, HostReport { layout, state, ..HostReport::default() })
        });
        let error = check_shared_disks(&reports, directories[0].path(), 0).unwrap_err();
        assert!(error.to_string().contains("needs 12.0 MB, has 10.0 MB"), "{error}");
        reports[1].1.state.process_id = 8;
        check_shared_disks(&reports, directories[0].path(), 0).unwrap();
        let error = check_shared_disks(&reports, directories[0].path(), 5_000_000).unwrap_err();
        assert!(error.to_string().contains("needs 11.0 MB, has 10.0 MB"), "{error}");
    }
}
