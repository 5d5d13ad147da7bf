//! Takes back what `resume` has written to start the hosts, unless a generation admits it.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::unistd::Uid;
use serde::{Deserialize, Serialize};
use slotsim_control::bundle::Bundle;
use slotsim_control::layout::{Durability, Layout, read_json, read_optional_file};
use slotsim_control::plan::{Plan, merge_joined_hosts};
use slotsim_files::{add_checksum, replace_file_with_mode};
use slotsim_supervisor::GenerationId;

use crate::options::DeploymentChanges;
use crate::remote::{Launcher, is_extracted, list_admitted_hosts};
use crate::stale_hosts::{record_stale_hosts, release_hosts_with_children};
use crate::start_backup::{BACKUP_FILE, remove_file};
use crate::takeover::add_joined_hosts;

/// The backup has the keys of `bundle.json`.
const BACKUP_MODE: u32 = 0o600;

#[derive(Serialize, Deserialize)]
enum FileCopy {
    Absent,
    /// It is not restored, because the launcher command of another user must not become that of this one.
    Foreign,
    Present {
        hex_bytes: String,
        mode: u32,
    },
}

/// The files from which hosts start, as they were before `resume`.
#[derive(Serialize, Deserialize)]
pub struct StartFiles {
    generation: GenerationId,
    /// Those of the copy of `bundle.json`.
    host_addresses: Vec<SocketAddr>,
    /// In the order of [`list_paths`].
    copies: [FileCopy; 5],
}

/// The files are restored in this order, which is the reverse of their writes.
fn list_paths(layout: &Layout) -> [PathBuf; 5] {
    [
        layout.get_plan_path(),
        layout.get_launcher_path(),
        layout.get_endpoints_path(),
        layout.get_genesis_path(),
        layout.get_bundle_path(),
    ]
}

impl StartFiles {
    pub fn read_files(layout: &Layout, plan: &Plan) -> Result<StartFiles> {
        let [first, second, third, fourth, fifth] = list_paths(layout).map(|path| read_copy(&path));
        // `resume` reports an unreadable bundle later, and a run on one machine has none.
        let bundle = Bundle::read_file(&layout.get_bundle_path());
        let host_addresses = bundle.map(|bundle| bundle.cluster.list_host_addresses()).unwrap_or_default();
        Ok(StartFiles {
            generation: plan.generation,
            host_addresses,
            copies: [first?, second?, third?, fourth?, fifth?],
        })
    }

    /// Stores the copies for [`StartFiles::restore_backup`].
    pub fn write_backup(&self, layout: &Layout) -> Result<()> {
        let path = layout.get_root().join(BACKUP_FILE);
        replace_file_with_mode(
            &path,
            add_checksum(&serde_json::to_string(self)?).as_bytes(),
            Durability::Synced,
            BACKUP_MODE,
        )
        .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove_backup(layout: &Layout) -> Result<()> {
        remove_file(&layout.get_root().join(BACKUP_FILE))
    }

    /// Takes back the changes of a `resume` that was killed before its admission. `changes` are those of the current one.
    pub fn restore_backup(layout: &Layout, changes: &DeploymentChanges) -> Result<()> {
        let path = layout.get_root().join(BACKUP_FILE);
        let files = read_json::<StartFiles>(&path).with_context(|| {
            format!(
                "cannot take back a killed `resume`; delete {BACKUP_FILE} to continue with the options of that command"
            )
        })?;
        let Some(mut files) = files else { return Ok(()) };
        let metadata = fs::symlink_metadata(&path)?;
        if !is_own_file(&metadata) || is_extracted(&metadata)? {
            let copies = list_paths(layout).into_iter().zip(&mut files.copies);
            copies.filter(|(path, _)| *path == layout.get_launcher_path()).for_each(|it| *it.1 = FileCopy::Foreign);
        }
        if layout.get_bundle_path().exists() && Plan::read(layout)?.generation == files.generation {
            let cluster = Bundle::read_file(&layout.get_bundle_path())?.cluster;
            // The hosts can learn of the admission first, and only the current files have their addresses.
            if !list_admitted_hosts(&cluster)?.is_empty() {
                return StartFiles::remove_backup(layout);
            }
            // The user may have started hosts from the current bundle, whose addresses stay or are given again by `changes`.
            let are_addresses_kept = cluster.list_host_addresses().starts_with(&files.host_addresses)
                || changes.launcher == Some(None) && (changes.hosts.is_some() || changes.first_port.is_some());
            if let Some(launcher) = read_json::<Launcher>(&layout.get_launcher_path())? {
                record_stale_hosts(layout, &cluster)?;
                let is_directory_kept = files.parse_launcher().map(Launcher::resolve_host_directory)
                    == Some(launcher.resolve_host_directory());
                // The hosts that the killed process has launched may have ports that the restored files assign to others,
                // or a directory without the run's data.
                if !are_addresses_kept || !is_directory_kept {
                    release_hosts_with_children(layout, &cluster, false, |host| {
                        !host.is_admitted && (host.is_launched || !are_addresses_kept)
                    })?;
                }
            }
        }
        files.restore_files(layout)
    }

    /// Returns `None` unless the copy of `launcher.json` has a launcher.
    fn parse_launcher(&self) -> Option<Launcher> {
        let [_, FileCopy::Present { hex_bytes, .. }, ..] = &self.copies else { return None };
        serde_json::from_slice(&hex::decode(hex_bytes).ok()?).ok()
    }

    /// Restores the files, unless the hosts' data was accepted, after which they may have started nodes. The bundle keeps the
    /// hosts that the logs have named, so that the next `resume` can start them or declare them lost.
    pub fn restore_files(&self, layout: &Layout) -> Result<()> {
        let Plan { generation, mut joined_hosts, .. } = Plan::read(layout)?;
        if generation == self.generation {
            // `resume --bundle` adds hosts to the bundle before it restores a backup.
            if let Ok(bundle) = Bundle::read_file(&layout.get_bundle_path()) {
                merge_joined_hosts(&mut joined_hosts, &bundle.plan.joined_hosts);
            }
            for (path, copy) in list_paths(layout).iter().zip(&self.copies) {
                restore_copy(path, copy).with_context(|| format!("cannot restore {}", path.display()))?;
            }
            if joined_hosts.len() > Plan::read(layout)?.joined_hosts.len() {
                add_joined_hosts(layout, &joined_hosts)?;
            }
        }
        StartFiles::remove_backup(layout)
    }
}

fn is_own_file(metadata: &fs::Metadata) -> bool {
    metadata.is_file() && metadata.uid() == Uid::effective().as_raw()
}

fn read_copy(path: &Path) -> Result<FileCopy> {
    let Some(bytes) = read_optional_file(path)? else { return Ok(FileCopy::Absent) };
    let metadata = fs::symlink_metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(match is_own_file(&metadata) {
        true => FileCopy::Present { hex_bytes: hex::encode(bytes), mode: metadata.mode() },
        false => FileCopy::Foreign,
    })
}

fn restore_copy(path: &Path, copy: &FileCopy) -> Result<()> {
    match copy {
        FileCopy::Present { hex_bytes, mode } => {
            let bytes = hex::decode(hex_bytes)?;
            // A write would hide that `launcher.json` is from an archive.
            if read_optional_file(path)?.as_ref() != Some(&bytes) {
                replace_file_with_mode(path, &bytes, Durability::Synced, *mode)?;
            }
            Ok(())
        }
        FileCopy::Absent => remove_file(path),
        FileCopy::Foreign => Ok(()),
    }
}
