//! The command that starts the hosts. The run directory records it for `resume`.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::DeploymentChanges;
use crate::layout::{Durability, Layout, read_json, write_json};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launcher {
    /// A shell command that runs its arguments once on every host.
    pub command: String,
    /// The default is in the run directory.
    pub host_directory: Option<PathBuf>,
}

/// `launcher.json`, which holds `null` if the user starts the hosts.
#[derive(Serialize, Deserialize)]
struct RecordedLauncher {
    #[serde(flatten)]
    launcher: Launcher,
    /// A copy of the run directory has another inode. It may come from anyone, so its command is not run unasked.
    run_directory_inode: u64,
}

impl Launcher {
    pub fn record(launcher: Option<&Launcher>, layout: &Layout) -> Result<()> {
        let run_directory_inode = fs::metadata(layout.get_root())?.ino();
        let recorded = launcher.cloned().map(|launcher| RecordedLauncher { launcher, run_directory_inode });
        write_json(&layout.get_launcher_path(), &recorded, Durability::Synced)
    }

    /// Returns the recorded launcher with `changes`; `None` if the user starts the hosts.
    pub fn select(layout: &Layout, changes: &DeploymentChanges) -> Result<Option<Launcher>> {
        let recorded: Option<RecordedLauncher> = read_json(&layout.get_launcher_path())?;
        let command = match (&changes.launcher, &recorded) {
            (Some(command), _) => command.clone(),
            (None, None) => None,
            (None, Some(RecordedLauncher { launcher, run_directory_inode })) => {
                if *run_directory_inode != fs::metadata(layout.get_root())?.ino() {
                    bail!(
                        "the run directory is a copy, so its launcher {:?} is not run; pass --launcher or --no-launcher",
                        launcher.command
                    );
                }
                Some(launcher.command.clone())
            }
        };
        ensure!(command.is_some() || changes.host_directory.is_none(), "--host-directory needs --launcher");
        let host_directory =
            changes.host_directory.clone().or(recorded.and_then(|found| found.launcher.host_directory));
        Ok(command.map(|command| Launcher { command, host_directory }))
    }

    /// Runs `slotsim host` through the command, with the bundle as its standard input.
    pub fn spawn_hosts(&self, layout: &Layout) -> Result<Child> {
        let mut command = Command::new("sh");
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
