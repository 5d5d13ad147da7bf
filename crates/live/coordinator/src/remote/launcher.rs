//! The command that starts the hosts. The run directory records it for `resume`.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::Uid;
use serde::{Deserialize, Serialize};
use slotsim_control::layout::{Durability, Layout, read_json};
use slotsim_files::replace_file_with_mode;

use crate::options::DeploymentChanges;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launcher {
    /// A shell command that runs its arguments once on every host.
    pub command: String,
    /// The default is in the run directory.
    pub host_directory: Option<PathBuf>,
    /// Where the command first ran, which gives relative paths their meaning. `None` before version 0.5.0.
    working_directory: Option<PathBuf>,
}

/// `launcher.json`, which holds `null` if the user starts the hosts.
#[derive(Serialize, Deserialize)]
struct RecordedLauncher {
    #[serde(flatten)]
    launcher: Launcher,
    /// A copy of the run directory has another inode. It may come from anyone, so its command is not run unasked.
    run_directory_inode: u64,
}

impl RecordedLauncher {
    /// Fails unless `user` recorded the command in this very directory.
    fn check_origin(&self, layout: &Layout, user: Uid) -> Result<()> {
        let metadata = fs::symlink_metadata(layout.get_launcher_path())?;
        let cause = if self.run_directory_inode != fs::metadata(layout.get_root())?.ino() || is_extracted(&metadata)? {
            "is a copy"
        } else if metadata.uid() != user.as_raw() {
            "has the launcher.json of another user"
        } else {
            return Ok(());
        };
        bail!(
            "the run directory {cause}, so its launcher {:?} is not run; pass --launcher or --no-launcher",
            self.launcher.command
        )
    }
}

/// Returns whether the modification time of a file is outside its lifetime. An archive can set only that time, and an
/// extracted run directory can get the inode number that its `launcher.json` names.
fn is_extracted(metadata: &fs::Metadata) -> Result<bool> {
    let modified_at = metadata.modified()?;
    Ok(metadata.created().is_ok_and(|created_at| modified_at < created_at) || metadata.mtime() > metadata.ctime())
}

impl Launcher {
    pub fn new(command: String, host_directory: Option<PathBuf>) -> Launcher {
        // JSON cannot hold other paths.
        let working_directory = std::env::current_dir().ok().filter(|path| path.to_str().is_some());
        Launcher { command, host_directory, working_directory }
    }

    /// Returns the host directory for a command that runs elsewhere. One that is not found here may be relative to a remote shell.
    fn resolve_host_directory(self) -> Option<PathBuf> {
        let path = self.host_directory?;
        Some(self.working_directory.map(|base| base.join(&path)).filter(|path| path.exists()).unwrap_or(path))
    }

    pub fn record(launcher: Option<&Launcher>, layout: &Layout) -> Result<()> {
        let run_directory_inode = fs::metadata(layout.get_root())?.ino();
        let recorded = launcher.cloned().map(|launcher| RecordedLauncher { launcher, run_directory_inode });
        let path = layout.get_launcher_path();
        // Whatever the umask is, no other user may change the command.
        replace_file_with_mode(&path, &serde_json::to_vec_pretty(&recorded)?, Durability::Synced, 0o644)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the recorded launcher with `changes`; `None` if the user starts the hosts.
    pub fn select(layout: &Layout, changes: &DeploymentChanges) -> Result<Option<Launcher>> {
        let recorded: Option<RecordedLauncher> = read_json(&layout.get_launcher_path())?;
        let command = match (&changes.launcher, &recorded) {
            (Some(command), _) => command.clone(),
            (None, None) => None,
            (None, Some(recorded)) => {
                recorded.check_origin(layout, Uid::effective())?;
                if changes.host_directory.is_none() {
                    return Ok(Some(recorded.launcher.clone()));
                }
                Some(recorded.launcher.command.clone())
            }
        };
        ensure!(command.is_some() || changes.host_directory.is_none(), "--host-directory needs --launcher");
        let host_directory =
            changes.host_directory.clone().or(recorded.and_then(|found| found.launcher.resolve_host_directory()));
        Ok(command.map(|command| Launcher::new(command, host_directory)))
    }

    /// Runs `slotsim host` through the command, with the bundle as its standard input.
    pub fn spawn_hosts(&self, layout: &Layout) -> Result<Child> {
        let mut command = Command::new("sh");
        if let Some(path) = self.working_directory.as_ref().filter(|path| path.is_dir()) {
            command.current_dir(path);
        }
        // It shares the coordinator's standard streams, and must outlive their reader.
        let script = format!("trap '' PIPE; exec {} \"$@\"", self.command);
        command.arg("-c").arg(script).arg("sh").arg(std::env::current_exe()?);
        command.args(["host", "-", "--directory"]);
        command.arg(self.host_directory.as_ref().unwrap_or(&layout.get_host_data_directory()));
        // In a process group of its own it does not receive Ctrl-C, which would end the hosts before the check.
        command.stdin(File::open(layout.get_bundle_path())?).process_group(0);
        command.spawn().with_context(|| format!("cannot start `{}`", self.command))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_that_another_user_recorded_is_not_run() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        Launcher::record(Some(&Launcher::new("srun".into(), None)), &layout).unwrap();
        let recorded: RecordedLauncher = read_json(&layout.get_launcher_path()).unwrap().unwrap();
        recorded.check_origin(&layout, Uid::effective()).unwrap();
        let error = recorded.check_origin(&layout, Uid::from_raw(Uid::effective().as_raw() + 1)).unwrap_err();
        assert!(error.to_string().contains("another user"), "{error}");
    }

    #[test]
    fn command_of_an_extracted_file_is_not_run_although_the_inode_number_matches() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        Launcher::record(Some(&Launcher::new("srun".into(), None)), &layout).unwrap();
        Launcher::select(&layout, &DeploymentChanges::default()).unwrap();
        let (file, hour) = (File::open(layout.get_launcher_path()).unwrap(), std::time::Duration::from_secs(3600));
        let metadata = file.metadata().unwrap();
        let earlier_time = metadata.created().map(|time| time - hour);
        for time in earlier_time.into_iter().chain([metadata.modified().unwrap() + hour]) {
            file.set_modified(time).unwrap();
            let error = Launcher::select(&layout, &DeploymentChanges::default()).unwrap_err();
            assert!(error.to_string().contains("is a copy"), "{error}");
        }
    }
}
