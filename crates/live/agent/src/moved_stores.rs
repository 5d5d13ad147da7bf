//! The names of the directories that a host keeps after a move of their nodes.

use std::path::{Path, PathBuf};
use std::{fs, io};

use slotsim_control::layout::Layout;
use slotsim_supervisor::GenerationId;
use slotsim_types::NodeId;

/// Returns the new name of the directory of `node` after a move in `generation`.
pub fn get_moved_path(layout: &Layout, node: NodeId, generation: GenerationId) -> PathBuf {
    layout.get_moved_nodes_directory().join(format!("node-{node}-generation-{}", generation.number))
}

/// `directory` is from [`get_moved_path`].
pub fn get_moved_store_path(directory: &Path) -> PathBuf {
    directory.join("data")
}

/// Returns each renamed store with its node.
pub fn list_moved_stores(layout: &Layout) -> io::Result<Vec<(NodeId, PathBuf)>> {
    let entries = match fs::read_dir(layout.get_moved_nodes_directory()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?.collect::<io::Result<_>>()?,
    };
    let parse_entry = |entry: fs::DirEntry| {
        let node = entry.file_name().to_str()?.strip_prefix("node-")?.split_once('-')?.0.parse().ok()?;
        Some((NodeId(node), get_moved_store_path(&entry.path())))
    };
    Ok(entries.into_iter().filter_map(parse_entry).collect())
}

#[cfg(test)]
mod tests {
    use slotsim_types::Config;

    use super::*;

    #[test]
    fn store_of_a_renamed_node_directory_is_listed() {
        let (root, config, node) = (tempfile::tempdir().unwrap(), Config::new_uniform(20, 1), NodeId(12));
        let layout = Layout::new(root.path()).unwrap();
        assert_eq!(list_moved_stores(&layout).unwrap(), []);
        fs::create_dir_all(layout.get_node_arguments(&config, node).data_directory).unwrap();
        fs::create_dir(layout.get_moved_nodes_directory()).unwrap();
        let target = get_moved_path(&layout, node, GenerationId { number: 3, id: 1 });
        fs::rename(layout.get_node_directory(&config, node), target).unwrap();
        let stores = list_moved_stores(&layout).unwrap();
        assert_eq!(Vec::from_iter(stores.iter().map(|(node, path)| (*node, path.is_dir()))), [(node, true)]);
    }
}
