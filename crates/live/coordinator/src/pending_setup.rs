//! The file from which `resume` starts a run on several hosts that ended before it had a plan.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use slotsim_control::layout::{Durability, Layout, read_json, write_checked_json};
use slotsim_control::plan::Plan;

/// The options of `run`, except those that `launcher.json` has. Users start the hosts once `plan.json` exists, so that file
/// cannot precede the pilot runs.
#[derive(Serialize, Deserialize)]
pub struct PendingSetup {
    pub plan: Plan,
    pub first_port: u16,
}

fn get_path(layout: &Layout) -> PathBuf {
    layout.get_root().join("setup.json")
}

impl PendingSetup {
    /// Returns `None` once the run has had a plan or a host.
    pub fn read_file(layout: &Layout) -> Result<Option<PendingSetup>> {
        let has_started = layout.get_plan_path().exists() || layout.get_host_directory(0).exists();
        if has_started { Ok(None) } else { read_json(&get_path(layout)) }
    }

    pub fn write_file(&self, layout: &Layout) -> Result<()> {
        write_checked_json(&get_path(layout), self, Durability::Synced)
    }

    /// Call it once the plan is durable.
    pub fn remove_file(layout: &Layout) -> Result<()> {
        let path = get_path(layout);
        fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))
    }
}
