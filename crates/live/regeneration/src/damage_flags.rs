//! The file that shows which of a host's stores have suspected or known damage that is not repaired yet.
//!
//! It has one byte for each node. A node's API reads it for each status request, so an answer never waits for the regenerator.

use slotsim_types::NodeId;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub struct DamageFlags {
    file: File,
    /// The nodes whose flag is set.
    pub nodes: BTreeSet<NodeId>,
}

impl DamageFlags {
    /// Allocates the whole file, so that a flag can be set on a full disk.
    pub fn create(path: &Path, node_count: usize) -> io::Result<DamageFlags> {
        fs::write(path, vec![0; node_count])?;
        Ok(DamageFlags { file: File::options().write(true).open(path)?, nodes: BTreeSet::new() })
    }

    pub fn set_flag(&mut self, node: NodeId, is_damaged: bool) -> io::Result<()> {
        if self.nodes.contains(&node) != is_damaged {
            self.file.write_all_at(&[is_damaged.into()], node.0.into())?;
            _ = if is_damaged { self.nodes.insert(node) } else { self.nodes.remove(&node) };
        }
        Ok(())
    }
}

pub fn read_damage_flag(file: &File, node: NodeId) -> io::Result<bool> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, node.0.into())?;
    Ok(byte != [0])
}
