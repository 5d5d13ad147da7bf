//! Adds up the disk requirements of hosts that share a file system. Each host's own preflight counts all of its free space.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Limit, Requirement};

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

/// The directory of a host, and what it needs there.
pub struct HostDisk {
    pub directory: PathBuf,
    pub requirement: Option<DiskRequirement>,
}

/// Returns the device and the disk requirement of a host, if this machine sees the directory that the host is using.
fn read_disk_requirement(report: &HostDisk) -> Option<(u64, Requirement)> {
    let DiskRequirement { directory_id, requirement } = report.requirement.clone()?;
    let metadata = report.directory.metadata().ok()?;
    (get_directory_id(&metadata) == directory_id).then_some((metadata.dev(), requirement))
}

/// Fails if the hosts of `reports`, which holds their indices, do not fit together on a file system that this machine sees.
/// The coordinator needs `result_bytes` in `run_directory`.
pub fn check_shared_disks(reports: &[(usize, HostDisk)], run_directory: &Path, result_bytes: u64) -> Result<()> {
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

    #[test]
    fn hosts_that_fit_alone_are_refused_together_unless_the_directory_is_of_another_process() {
        let directories = [0, 1].map(|_| tempfile::tempdir().unwrap());
        let mut reports = [0, 1].map(|index| {
            let directory = directories[index].path().to_owned();
            let requirement = json!({"limit": "disk_bytes", "needed": 6e6, "available": 1e7});
            let disk_requirement = DiskRequirement::new(&[serde_json::from_value(requirement).unwrap()], &directory);
            (index, HostDisk { directory, requirement: disk_requirement })
        });
        let error = check_shared_disks(&reports, directories[0].path(), 0).unwrap_err();
        assert!(error.to_string().contains("needs 12.0 MB, has 10.0 MB"), "{error}");
        reports[1].1.directory = reports[0].1.directory.clone();
        check_shared_disks(&reports, directories[0].path(), 0).unwrap();
        let error = check_shared_disks(&reports, directories[0].path(), 5_000_000).unwrap_err();
        assert!(error.to_string().contains("needs 11.0 MB, has 10.0 MB"), "{error}");
    }
}
