//! Where the files of one host are.

use crate::marker::is_unrebuilt;
use slotsim_store::ArchiveFiles;
use slotsim_types::{Config, NodeId};
use std::path::PathBuf;
use std::sync::Arc;

pub struct HostStores {
    pub config: Arc<Config>,
    /// The regenerator creates its subdirectory there.
    pub run_directory: PathBuf,
    pub get_data_directory: Box<dyn Fn(NodeId) -> PathBuf + Send + Sync>,
    /// The log that the builders follow; `None` in a run without clients.
    pub input_log_path: Option<PathBuf>,
}

impl HostStores {
    pub(crate) fn open_archive(&self, node: NodeId) -> ArchiveFiles {
        ArchiveFiles::open(&(self.get_data_directory)(node), self.config.clone(), node)
    }

    pub(crate) fn is_unrebuilt(&self, node: NodeId) -> bool {
        is_unrebuilt(&(self.get_data_directory)(node))
    }
}
