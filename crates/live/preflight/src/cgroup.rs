//! The limits of the process's control groups, version 1 and 2.
//!
//! Every ancestor of a group limits it too. Slurm, for example, limits a job and runs its tasks some levels below.

use std::fs;
use std::path::{Path, PathBuf};

use procfs::process::{MountInfo, MountInfos, Process};
use procfs::{ProcessCGroup, ProcessCGroups};

/// What a limit leaves for new processes.
#[derive(Clone, Debug, PartialEq)]
pub struct RemainingQuota {
    pub available: f64,
    /// The file that holds the limit.
    pub path: PathBuf,
}

/// The lowest remaining quota of each resource; `None` without a limit.
#[derive(Debug, Default, PartialEq)]
pub struct CgroupQuotas {
    pub cores: Option<RemainingQuota>,
    pub memory_bytes: Option<RemainingQuota>,
    pub threads: Option<RemainingQuota>,
}

impl CgroupQuotas {
    /// A kernel without control groups has no such limits.
    pub fn read_own() -> CgroupQuotas {
        let read = |process: Process| Ok(CgroupQuotas::read(&process.cgroups()?, &process.mountinfo()?));
        Process::myself().and_then(read).unwrap_or_default()
    }

    fn read(groups: &ProcessCGroups, mounts: &MountInfos) -> CgroupQuotas {
        let pairs = groups.0.iter().flat_map(|group| mounts.iter().map(move |mount| (group, mount)));
        let directories: Vec<_> = pairs.filter_map(|(group, mount)| list_directories(group, mount)).flatten().collect();
        let find_lowest = |read_quotas: fn(&Path) -> Vec<Option<RemainingQuota>>| {
            let quotas = directories.iter().flat_map(|directory| read_quotas(directory)).flatten();
            quotas.min_by(|first, second| first.available.total_cmp(&second.available))
        };
        CgroupQuotas {
            cores: find_lowest(read_cores),
            memory_bytes: find_lowest(read_memory_bytes),
            threads: find_lowest(read_threads),
        }
    }
}

/// Returns the directories of `group` and of its ancestors in `mount`; `None` if `mount` does not contain the group.
fn list_directories(group: &ProcessCGroup, mount: &MountInfo) -> Option<Vec<PathBuf>> {
    let is_same_hierarchy = match group.controllers.first() {
        None => mount.fs_type == "cgroup2",
        Some(controller) => mount.fs_type == "cgroup" && mount.super_options.contains_key(controller),
    };
    let relative_path = Path::new(&group.pathname).strip_prefix(&mount.root).ok().filter(|_| is_same_hierarchy)?;
    Some(relative_path.ancestors().map(|path| mount.mount_point.join(path)).collect())
}

/// Returns word `index` of a file; `None` if the file is absent or the word means no limit (`max` or -1).
fn read_number(path: &Path, index: usize) -> Option<f64> {
    Some(fs::read_to_string(path).ok()?.split_whitespace().nth(index)?.parse::<u64>().ok()? as f64)
}

fn subtract_usage(path: PathBuf, usage: f64) -> Option<RemainingQuota> {
    Some(RemainingQuota { available: (read_number(&path, 0)? - usage).max(0.0), path })
}

fn read_cores(directory: &Path) -> Vec<Option<RemainingQuota>> {
    let read_quota = |(quota_name, period_name, period_index)| {
        let path = directory.join(quota_name);
        let period = read_number(&directory.join(period_name), period_index)?;
        Some(RemainingQuota { available: read_number(&path, 0)? / period, path })
    };
    [("cpu.max", "cpu.max", 1), ("cpu.cfs_quota_us", "cpu.cfs_period_us", 0)].map(read_quota).into()
}

/// The page cache counts as free, because the kernel reclaims it before it enforces a limit.
fn read_memory_bytes(directory: &Path) -> Vec<Option<RemainingQuota>> {
    let statistics = fs::read_to_string(directory.join("memory.stat")).unwrap_or_default();
    let get_statistic =
        |key: &str| statistics.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(' ')?.parse::<f64>().ok());
    let read_limit = |(limit_name, usage_name, cache_keys): (&str, &str, [&str; 2])| {
        let cache_bytes: f64 = cache_keys.into_iter().filter_map(get_statistic).sum();
        let used_bytes = read_number(&directory.join(usage_name), 0).unwrap_or(0.0);
        subtract_usage(directory.join(limit_name), (used_bytes - cache_bytes).max(0.0))
    };
    vec![
        read_limit(("memory.max", "memory.current", ["active_file", "inactive_file"])),
        read_limit(("memory.high", "memory.current", ["active_file", "inactive_file"])),
        read_limit(("memory.limit_in_bytes", "memory.usage_in_bytes", ["total_active_file", "total_inactive_file"])),
        // Version 1 also reports the limits of the ancestors that a container does not mount.
        get_statistic("hierarchical_memory_limit")
            .map(|available| RemainingQuota { available, path: directory.join("memory.stat") }),
    ]
}

fn read_threads(directory: &Path) -> Vec<Option<RemainingQuota>> {
    vec![subtract_usage(directory.join("pids.max"), read_number(&directory.join("pids.current"), 0).unwrap_or(0.0))]
}

#[cfg(test)]
mod tests {
    use procfs::FromBufRead;

    use super::*;

    /// Returns the cores, memory and threads that `files` allow, each with the relative path of its limit. A mount is
    /// its root, its mount point, and its type, source and options.
    fn read_tree(groups: &str, mounts: &[(&str, &str, &str)], files: &[(&str, &str)]) -> [Option<(f64, String)>; 3] {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }
        let format_mount = |(root, mount_point, file_system): &(_, &str, _)| {
            format!("40 30 0:35 {root} {} rw - {file_system}\n", directory.path().join(mount_point).display())
        };
        let mounts = MountInfos::from_buf_read(mounts.iter().map(format_mount).collect::<String>().as_bytes());
        let CgroupQuotas { cores, memory_bytes, threads } =
            CgroupQuotas::read(&ProcessCGroups::from_buf_read(groups.as_bytes()).unwrap(), &mounts.unwrap());
        let get_name = |path: PathBuf| path.strip_prefix(directory.path()).unwrap().display().to_string();
        [cores, memory_bytes, threads].map(|quota| quota.map(|found| (found.available, get_name(found.path))))
    }

    fn create_expected(quotas: [(f64, &str); 3]) -> [Option<(f64, String)>; 3] {
        quotas.map(|(available, name)| Some((available, name.into())))
    }

    #[test]
    fn finds_the_lowest_limit_among_the_ancestors_in_version_2() {
        let files = [
            ("v2/slurm/pids.max", "1000"),
            ("v2/slurm/pids.current", "900"),
            ("v2/slurm/job/memory.max", "8000"),
            ("v2/slurm/job/memory.current", "5000"),
            ("v2/slurm/job/memory.stat", "anon 1000\nfile 4000\ninactive_file 3000\nactive_file 500"),
            ("v2/slurm/job/cpu.max", "150000 100000"),
            ("v2/slurm/job/task/memory.max", "max"),
            ("v2/slurm/job/task/memory.high", "7000"),
            ("v2/slurm/job/task/cpu.max", "max 100000"),
            ("v2/slurm/job/task/pids.max", "500"),
            ("v2/slurm/other/memory.max", "10"),
        ];
        let mounts = [("/", "v2", "cgroup2 cgroup2 rw")];
        let expected =
            [(1.5, "v2/slurm/job/cpu.max"), (6500.0, "v2/slurm/job/memory.max"), (100.0, "v2/slurm/pids.max")];
        assert_eq!(read_tree("0::/slurm/job/task\n", &mounts, &files), create_expected(expected));
        assert_eq!(read_tree("0::/user\n", &mounts, &files), [None, None, None]);
    }

    #[test]
    fn follows_each_hierarchy_and_the_root_of_its_mount_in_version_1() {
        let groups = "4:memory:/slurm/job/step\n3:cpu,cpuacct:/docker/abc/inner\n2:pids:/user\n0::/\n";
        let mounts = [
            ("/", "memory", "cgroup cgroup rw,memory"),
            ("/docker/abc", "cpu", "cgroup cgroup rw,cpu,cpuacct"),
            ("/", "pids", "cgroup cgroup rw,pids"),
            ("/", "unified", "cgroup2 cgroup2 rw"),
        ];
        let files = [
            ("memory/slurm/job/memory.limit_in_bytes", "4000"),
            ("memory/slurm/job/memory.usage_in_bytes", "3000"),
            ("memory/slurm/job/memory.stat", "inactive_file 0\ntotal_inactive_file 2000\ntotal_active_file 0"),
            ("memory/slurm/job/step/memory.limit_in_bytes", "9223372036854771712"),
            ("memory/user/memory.limit_in_bytes", "10"),
            ("cpu/cpu.cfs_quota_us", "25000"),
            ("cpu/cpu.cfs_period_us", "50000"),
            ("cpu/inner/cpu.cfs_quota_us", "-1"),
            ("cpu/inner/cpu.cfs_period_us", "100000"),
            ("pids/user/pids.max", "64"),
            ("pids/user/pids.current", "70"),
        ];
        let expected = [
            (0.5, "cpu/cpu.cfs_quota_us"),
            (3000.0, "memory/slurm/job/memory.limit_in_bytes"),
            (0.0, "pids/user/pids.max"),
        ];
        assert_eq!(read_tree(groups, &mounts, &files), create_expected(expected));
        let files = [("memory/memory.stat", "hierarchical_memory_limit 2000")];
        assert_eq!(read_tree(groups, &mounts, &files)[1], Some((2000.0, "memory/memory.stat".into())));
    }
}
