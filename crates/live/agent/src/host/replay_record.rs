//! The file `replay.json`, which tells a restart which stores of a host have the last replay.
//!
//! The host can end after any of its nodes has written. The first version of the file therefore has the history that each store
//! will get, so that a store proves by its own log that it is complete. The second one adds the nodes that have confirmed,
//! because their histories change once they run on.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use slotsim_control::layout::{Durability, read_json, write_checked_json};
use slotsim_store::HistoryDigest;
use slotsim_supervisor::{GenerationId, ReplayCommit};
use slotsim_types::NodeId;

use super::io_errors::{discard_invalid_data, retry_io_errors};
use super::stores::HostedStores;

#[derive(Default, Serialize, Deserialize)]
pub struct ReplayRecord {
    pub generation: GenerationId,
    /// The nodes that have confirmed the write.
    pub nodes: BTreeSet<NodeId>,
    /// The history of each store at the end of the replay, if its node has reported one.
    #[serde(default)]
    pub expected_histories: BTreeMap<NodeId, HistoryDigest>,
}

impl ReplayRecord {
    pub fn write_file(&self, path: &Path) -> Result<()> {
        retry_io_errors(|| write_checked_json(path, self, Durability::Synced))
    }
}

/// Reads the record at `path`, and adds the nodes whose `stores` durably have the expected history. An absent or corrupt file has no node.
pub fn read_replay_commit(path: &Path, stores: &HostedStores) -> Result<ReplayCommit> {
    let ReplayRecord { generation, mut nodes, mut expected_histories } =
        discard_invalid_data(retry_io_errors(|| read_json(path)))?.flatten().unwrap_or_default();
    expected_histories.retain(|node, _| !nodes.contains(node));
    for (node, history) in expected_histories {
        let store = discard_invalid_data(stores.read_store(node))?.flatten();
        let has_writes = store.is_some_and(|(_, it)| it.is_intact && it.history == history);
        // A node that was killed before its sync has left the writes in the page cache alone.
        nodes.extend((has_writes && stores.sync_log(node).is_ok()).then_some(node));
    }
    Ok(ReplayCommit { generation, nodes })
}

#[cfg(test)]
mod tests {
    use std::{fs, thread};

    use nix::sys::stat::Mode;
    use slotsim_control::layout::Layout;
    use slotsim_store::Store;
    use slotsim_types::{Config, SafetyState, Write};

    use super::*;

    #[test]
    fn unconfirmed_store_has_the_replay_only_once_its_log_has_every_write() {
        let (root, node) = (tempfile::tempdir().unwrap(), NodeId(0));
        let (layout, config) = (Layout::new(root.path()).unwrap(), std::sync::Arc::new(Config::new_uniform(4, 1)));
        let (path, stores) = (root.path().join("replay.json"), HostedStores::new(layout.clone(), config.clone(), None));
        let arguments = layout.get_node_arguments(&config, node);
        let (directory, paths) = (&arguments.data_directory, || arguments.get_external_store_paths());
        fs::create_dir(layout.get_flush_position_directory()).unwrap();
        stores.adopt_store(node, GenerationId::default(), false).unwrap();
        let open_for_replay = |write_count| {
            let mut store = Store::open_for_replay(directory, config.clone(), node, paths(), None).unwrap();
            (0..write_count).for_each(|_| store.append(Write::Safety(SafetyState::default())).unwrap());
            store
        };
        let read_nodes = || Vec::from_iter(read_replay_commit(&path, &stores).unwrap().nodes);
        open_for_replay(1).finish_replay(None).unwrap();

        let mut store = open_for_replay(2);
        // Node 1 has no store.
        let expected_histories = [(node, store.get_history_digest()), (NodeId(1), Default::default())].into();
        ReplayRecord { expected_histories, ..ReplayRecord::default() }.write_file(&path).unwrap();
        assert_eq!(read_nodes(), []);
        store.finish_replay(None).unwrap();
        drop(store);
        assert_eq!(read_nodes(), [node]);
        drop(open_for_replay(3));
        assert_eq!(read_nodes(), [node], "a later replay that has failed has changed the store");

        // Either log file has every write. `/dev/null` reads like an empty one, and its sync fails.
        let log_path = directory.join("log-0");
        fs::write(&log_path, "").unwrap();
        assert_eq!(read_nodes(), [node]);
        fs::remove_file(&log_path).and_then(|()| std::os::unix::fs::symlink("/dev/null", &log_path)).unwrap();
        assert_eq!(read_nodes(), [], "a store counts without a sync");
    }

    /// The sync of a FIFO fails with `EINVAL`.
    #[test]
    fn write_of_the_record_is_retried_after_an_io_error() {
        let root = tempfile::tempdir().unwrap();
        let (path, fifo_path) = (root.path().join("replay.json"), root.path().join("replay.json.tmp"));
        nix::unistd::mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
        thread::scope(|scope| {
            let writer = scope.spawn(|| ReplayRecord::default().write_file(&path));
            let _fifo = fs::File::open(&fifo_path).unwrap();
            _ = fs::remove_file(&fifo_path);
            writer.join().unwrap().unwrap();
        });
        assert!(path.is_file());
    }
}
