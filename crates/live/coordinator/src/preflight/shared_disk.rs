//! Adds up the disk requirements of hosts that share a file system. Each host's own preflight counts all of its free space.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Limit, Requirement};
use crate::remote::HostReport;

/// The inode and the creation time, which tell a directory from one with the same path on another machine.
type DirectoryId = (u64, Option<Duration>);

fn get_directory_id(metadata: &Metadata) -> DirectoryId {
    (metadata.ino(), metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()))
}

/// The disk space that a host needs in its directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct DiskRequirement {
    directory_id: DirectoryId,
    requirement: Requirement,
}

impl DiskRequirement {
    pub fn new(requirements: &[Requirement], directory: &Path) -> Option<DiskRequirement> {
        let requirement = requirements.iter().find(|requirement| requirement.limit == Limit::DiskBytes)?.clone();
        Some(DiskRequirement { directory_id: get_directory_id(&directory.metadata().ok()?), requirement })
    }
}

/// Returns the device and the disk requirement of a host, if this machine sees the directory that the host is using.
fn read_disk_requirement(report: &HostReport) -> Option<(u64, Requirement)> {
    let DiskRequirement { directory_id, requirement } = report.disk_requirement.clone()?;
    let metadata = report.layout.get_root().metadata().ok()?;
    (get_directory_id(&metadata) == directory_id).then_some((metadata.dev(), requirement))
}

/// Fails if the hosts of `reports`, which holds their indices, do not fit together on a file system that this machine sees.
/// The coordinator needs `result_bytes` in `run_directory`.
pub fn check_shared_disks(reports: &[(usize, HostReport)], run_directory: &Path, result_bytes: u64) -> Result<()> {
    let mut totals = BTreeMap::<u64, (Vec<usize>, Requirement)>::new();
    for (index, report) in reports {
        let Some((device, requirement)) = read_disk_requirement(report) else { continue };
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
    use crate::layout::Layout;

    #[test]
    fn hosts_that_fit_alone_are_refused_together_unless_the_directory_is_of_another_process() {
        let directories = [0, 1].map(|_| tempfile::tempdir().unwrap());
        let mut reports = [0, 1].map(|index| {
            let layout = Layout::new(directories[index].path()).unwrap();
            let requirement = json!({"limit": "disk_bytes", "needed": 6e6, "available": 1e7});
            let disk_requirement =
                DiskRequirement::new(&[serde_json::from_value(requirement).unwrap()], layout.get_root());
            (index, HostReport { layout, disk_requirement, ..HostReport::default() })
        });
        let error = check_shared_disks(&reports, directories[0].path(), 0).unwrap_err();
        assert!(error.to_string().contains("needs 12.0 MB, has 10.0 MB"), "{error}");
        reports[1].1.layout = reports[0].1.layout.clone();
        check_shared_disks(&reports, directories[0].path(), 0).unwrap();
        let error = check_shared_disks(&reports, directories[0].path(), 5_000_000).unwrap_err();
        assert!(error.to_string().contains("needs 11.0 MB, has 10.0 MB"), "{error}");
    }
}
