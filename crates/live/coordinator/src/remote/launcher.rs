//! The command that starts the hosts. The run directory records it for `resume`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::Uid;
use serde::{Deserialize, Serialize};
use slotsim_control::bundle::Bundle;
use slotsim_control::layout::{Durability, Layout, read_json};
use slotsim_control::machines::MachineTask;
use slotsim_control::plan::Plan;
use slotsim_control::process::spawn_with_input;
use slotsim_files::replace_file_with_mode;

use super::program_path::get_program_path;
use super::relocation::list_current_machines;
use super::ssh::{create_ssh_command, create_ssh_worker_command};
use crate::options::{DeploymentChanges, LaunchMethod};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launcher {
    #[serde(rename = "command")]
    pub method: LaunchMethod,
    /// In the order of the command's tasks. Empty before version 0.6.0.
    #[serde(default)]
    pub machines: Vec<String>,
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
            "the run directory {cause}, so its launcher {:?} is not run; pass --launcher, --ssh or --no-launcher",
            self.launcher.method.get_command()
        )
    }
}

/// Returns whether the modification time of a file is outside its lifetime. An archive can set only that time, and an
/// extracted run directory can get the inode number that its `launcher.json` names.
pub fn is_extracted(metadata: &fs::Metadata) -> Result<bool> {
    let modified_at = metadata.modified()?;
    Ok(metadata.created().is_ok_and(|created_at| modified_at < created_at) || metadata.mtime() > metadata.ctime())
}

impl Launcher {
    pub fn new(method: LaunchMethod, machines: Vec<String>, host_directory: Option<PathBuf>) -> Launcher {
        // JSON cannot hold other paths.
        let working_directory = std::env::current_dir().ok().filter(|path| path.to_str().is_some());
        Launcher { method, machines, host_directory, working_directory }
    }

    pub fn is_ssh(&self) -> bool {
        self.method == LaunchMethod::Ssh
    }

    /// Returns the machines on which the hosts of `plan` start again. `ssh` also reaches those that have joined.
    fn list_machines(recorded: Option<&Launcher>, method: &LaunchMethod, plan: &Plan) -> Vec<String> {
        let machines = recorded.map(|launcher| &launcher.machines).filter(|machines| !machines.is_empty());
        let mut machines = machines.cloned().unwrap_or_else(|| list_current_machines(plan));
        for name in list_current_machines(plan).into_iter().filter(|_| !plan.joined_hosts.is_empty()) {
            machines.extend((*method == LaunchMethod::Ssh && !machines.contains(&name)).then_some(name));
        }
        machines
    }

    /// Returns the host directory for a command that runs elsewhere. One that is not found here may be relative to a remote shell.
    pub fn resolve_host_directory(self) -> Option<PathBuf> {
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
    pub fn select(layout: &Layout, plan: &Plan, changes: &DeploymentChanges) -> Result<Option<Launcher>> {
        let recorded: Option<RecordedLauncher> = read_json(&layout.get_launcher_path())?;
        let method = match (&changes.launcher, &recorded) {
            (Some(method), _) => method.clone(),
            (None, None) => None,
            (None, Some(recorded)) => {
                recorded.check_origin(layout, Uid::effective())?;
                Some(recorded.launcher.method.clone())
            }
        };
        ensure!(method.is_some() || changes.host_directory.is_none(), "--host-directory needs --launcher or --ssh");
        let (Some(method), recorded) = (method, recorded.map(|recorded| recorded.launcher)) else { return Ok(None) };
        let machines =
            changes.hosts.clone().unwrap_or_else(|| Launcher::list_machines(recorded.as_ref(), &method, plan));
        Ok(Some(match (recorded, &changes.launcher, changes.host_directory.clone()) {
            (Some(recorded), None, None) => Launcher { machines, ..recorded },
            (recorded, _, directory) => {
                Launcher::new(method, machines, directory.or(recorded.and_then(Launcher::resolve_host_directory)))
            }
        }))
    }

    /// Runs `slotsim host` on the machines, with the bundle and their `tasks` as its standard input.
    pub fn spawn_tasks(&self, layout: &Layout, bundle: &mut Bundle, tasks: Vec<MachineTask>) -> Result<Vec<Child>> {
        bundle.tasks = tasks;
        let (input, tasks) = (bundle.serialize_input(), std::mem::take(&mut bundle.tasks));
        let input = input?;
        let directory = self.host_directory.clone().unwrap_or_else(|| layout.get_host_data_directory());
        let commands = match &self.method {
            LaunchMethod::Command(text) => {
                let mut command = create_shell_command(text, layout)?;
                command.args(["host", "-", "--directory"]).arg(directory);
                vec![command]
            }
            LaunchMethod::Ssh => {
                let positions = (0..tasks.len()).filter(|&it| tasks[it] != MachineTask::Run(Vec::new()));
                positions.map(|it| create_ssh_command(&self.machines[it], it, &directory)).collect::<Result<_>>()?
            }
        };
        commands.into_iter().map(|command| self.spawn_command(command, input.clone())).collect()
    }

    /// Returns how many processes [`Launcher::spawn_workers`] needs for all machines.
    pub fn count_processes(&self) -> usize {
        if self.is_ssh() { self.machines.len() } else { 1 }
    }

    /// Starts the process at `index`, which runs `slotsim worker` on its machines with `input` as the standard input.
    pub fn spawn_workers(&self, layout: &Layout, index: usize, input: Arc<[u8]>) -> Result<Child> {
        let command = match (&self.method, self.host_directory.as_deref()) {
            (LaunchMethod::Command(text), directory) => {
                let mut command = create_shell_command(text, layout)?;
                command.args(["worker", "-"]).args(directory.iter().flat_map(|path| ["--directory".as_ref(), *path]));
                command
            }
            (LaunchMethod::Ssh, directory) => {
                create_ssh_worker_command(&self.machines[index], directory.unwrap_or(Path::new("/tmp")))?
            }
        };
        self.spawn_command(command, input)
    }

    fn spawn_command(&self, mut command: Command, input: Arc<[u8]>) -> Result<Child> {
        if let Some(path) = self.working_directory.as_ref().filter(|path| path.is_dir()) {
            command.current_dir(path);
        }
        // In a process group of its own it does not receive Ctrl-C, which would end the hosts before the check.
        spawn_with_input(command.process_group(0), input)
            .with_context(|| format!("cannot start `{}`", self.method.get_command()))
    }
}

/// Returns a command that passes this program, and the arguments that the caller adds, to the launcher `text`.
fn create_shell_command(text: &str, layout: &Layout) -> Result<Command> {
    let mut command = Command::new("sh");
    // It shares the coordinator's standard streams, and must outlive their reader.
    command.arg("-c").arg(format!("trap '' PIPE; exec {text} \"$@\"")).arg("sh").arg(get_program_path(layout)?);
    Ok(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_that_another_user_recorded_is_not_run() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        Launcher::record(Some(&Launcher::new(LaunchMethod::Command("srun".into()), Vec::new(), None)), &layout)
            .unwrap();
        let recorded: RecordedLauncher = read_json(&layout.get_launcher_path()).unwrap().unwrap();
        recorded.check_origin(&layout, Uid::effective()).unwrap();
        let error = recorded.check_origin(&layout, Uid::from_raw(Uid::effective().as_raw() + 1)).unwrap_err();
        assert!(error.to_string().contains("another user"), "{error}");
    }

    #[test]
    fn command_of_an_extracted_file_is_not_run_although_the_inode_number_matches() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        Launcher::record(Some(&Launcher::new(LaunchMethod::Command("srun".into()), Vec::new(), None)), &layout)
            .unwrap();
        Launcher::select(&layout, &Plan::default(), &DeploymentChanges::default()).unwrap();
        let (file, hour) = (fs::File::open(layout.get_launcher_path()).unwrap(), std::time::Duration::from_secs(3600));
        let metadata = file.metadata().unwrap();
        let earlier_time = metadata.created().map(|time| time - hour);
        for time in earlier_time.into_iter().chain([metadata.modified().unwrap() + hour]) {
            file.set_modified(time).unwrap();
            let error = Launcher::select(&layout, &Plan::default(), &DeploymentChanges::default()).unwrap_err();
            assert!(error.to_string().contains("is a copy"), "{error}");
        }
    }
}
