//! Takes back what `resume` has written to start the hosts, if it then refuses their data.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::unistd::Uid;
use slotsim_control::layout::{Durability, Layout, read_optional_file};
use slotsim_control::plan::Plan;
use slotsim_files::replace_file_with_mode;
use slotsim_supervisor::GenerationId;

use crate::takeover::add_joined_hosts;

/// The contents and the metadata of a file; `None` if it is absent.
type FileCopy = Option<(Vec<u8>, fs::Metadata)>;

/// The files from which hosts start, as they were before `resume`.
pub struct StartFiles {
    layout: Layout,
    generation: GenerationId,
    copies: Vec<(PathBuf, FileCopy)>,
}

impl StartFiles {
    pub fn read_files(layout: &Layout, plan: &Plan) -> Result<StartFiles> {
        let mut copies = Vec::new();
        // They are restored in the reverse order of their writes.
        for path in [
            layout.get_plan_path(),
            layout.get_launcher_path(),
            layout.get_endpoints_path(),
            layout.get_genesis_path(),
            layout.get_bundle_path(),
        ] {
            let copy = read_copy(&path)?;
            copies.push((path, copy));
        }
        Ok(StartFiles { layout: layout.clone(), generation: plan.generation, copies })
    }

    /// Restores the files, unless the hosts' data was accepted, after which they may have started nodes. The bundle keeps the
    /// hosts that the logs have named, so that the next `resume` can start them or declare them lost.
    pub fn restore_files(&self) -> Result<()> {
        let plan = Plan::read(&self.layout)?;
        if plan.generation == self.generation {
            for (path, copy) in &self.copies {
                restore_copy(path, copy).with_context(|| format!("cannot restore {}", path.display()))?;
            }
            if plan.joined_hosts.len() > Plan::read(&self.layout)?.joined_hosts.len() {
                add_joined_hosts(&self.layout, &plan.joined_hosts)?;
            }
        }
        Ok(())
    }
}

fn read_copy(path: &Path) -> Result<FileCopy> {
    let Some(bytes) = read_optional_file(path)? else { return Ok(None) };
    Ok(Some((bytes, fs::symlink_metadata(path).with_context(|| format!("cannot read {}", path.display()))?)))
}

fn restore_copy(path: &Path, copy: &FileCopy) -> io::Result<()> {
    match copy {
        // The launcher command of another user must not become that of this one.
        Some((bytes, metadata)) if metadata.is_file() && metadata.uid() == Uid::effective().as_raw() => {
            replace_file_with_mode(path, bytes, Durability::Synced, metadata.mode())
        }
        None if path.exists() => fs::remove_file(path),
        _ => Ok(()),
    }
}
