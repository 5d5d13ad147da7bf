//! The directories of nodes that a host has handed to another. They stay until their stores have been rebuilt there.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use slotsim_control::layout::create_directory;
use slotsim_supervisor::Lineage;

use super::jobs::JobContext;

impl JobContext {
    /// Renames those directories, so that a node which moves back starts without files. Their nodes must have exited.
    pub fn isolate_moved_nodes(&self, lineage: &Lineage) -> Result<()> {
        let parent = self.layout.get_moved_nodes_directory();
        for (generation, start) in &lineage.generations {
            let nodes = start.moves.iter().filter(|it| it.from_host == self.host_index).map(|it| it.node);
            for node in nodes.filter(|node| lineage.node_hosts[node.as_usize()] != self.host_index) {
                let (source, target) = (
                    self.layout.get_node_directory(&self.config, node),
                    parent.join(format!("node-{node}-generation-{}", generation.id.number)),
                );
                if source.exists() && !target.exists() {
                    create_directory(&parent)?;
                    fs::rename(&source, target).with_context(|| format!("cannot rename {}", source.display()))?;
                }
            }
        }
        Ok(())
    }

    pub fn list_moved_directories(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.layout.get_moved_nodes_directory()).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).collect()
    }
}
