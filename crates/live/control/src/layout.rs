//! The files that the live engine adds to a run directory.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use slotsim_files::Durability;
use slotsim_files::{
    PROBE_DIRECTORY_NAME, PinnedDirectory, WORKING_DIRECTORY_NAME, add_checksum, format_number, has_wrong_checksum,
    is_disk_full, parse_number, retry_while_full,
};
use slotsim_node::NodeArguments;
use slotsim_types::{Config, NodeId};

/// Names the files of one run. `docs/internals/live-engine.md` describes the main ones.
#[derive(Clone, Debug, Default, Serialize, serde::Deserialize)]
pub struct Layout {
    root: PathBuf,
    /// Set if `root` resolves through the working directory, and so has no meaning for a user or an unrelated process.
    #[serde(skip)]
    absolute_root: Option<PathBuf>,
}

impl Layout {
    pub fn new(root: &Path) -> Result<Layout> {
        let root = root.canonicalize().with_context(|| format!("cannot access {}", root.display()))?;
        Ok(Layout { root, absolute_root: None })
    }

    /// Like [`Layout::new`], for a directory that need not exist yet.
    pub fn new_uncreated(root: &Path) -> Result<Layout> {
        Layout::new(root).or_else(|_| Ok(Layout { root: std::path::absolute(root)?, absolute_root: None }))
    }

    /// Makes a subdirectory of `root` the working directory of this process and of its later children, and returns paths that
    /// are relative to it. They never name a file of another directory that takes the path `root`.
    ///
    /// Each path begins with a lookup in the working directory. Emptying `root` unlinks that, and so invalidates them all.
    pub fn enter_root(root: &Path) -> Result<Layout> {
        let layout = Layout::new(root)?;
        layout.create_working_directory()?;
        let (path, root) = (layout.root.join(WORKING_DIRECTORY_NAME), layout.root);
        std::env::set_current_dir(&path).with_context(|| format!("cannot access {}", path.display()))?;
        Ok(Layout { root: Path::new(PROBE_DIRECTORY_NAME).join("../.."), absolute_root: Some(root) })
    }

    /// Creates the working directory of [`Layout::enter_root`], through which a later [`PinnedDirectory`] resolves too.
    pub fn create_working_directory(&self) -> Result<()> {
        create_directory(&self.root.join(WORKING_DIRECTORY_NAME).join(PROBE_DIRECTORY_NAME))
    }

    /// Returns the same files through `directory`, which has pinned the root and must outlive the result.
    pub fn to_pinned_layout(&self, directory: &PinnedDirectory) -> Layout {
        Layout { root: directory.get_path(), absolute_root: Some(self.get_absolute_root().into()) }
    }

    /// Puts a file into the working directory of [`Layout::enter_root`], which a cleanup of empty directories would delete.
    pub fn protect_working_directory(&self) -> Result<()> {
        let path = self.root.join(WORKING_DIRECTORY_NAME).join(PROBE_DIRECTORY_NAME).join("README");
        replace_file(&path, b"The processes of a live run need this directory.\n", Durability::Unsynced)
    }

    /// Returns the same files for a process whose working directory is the root.
    pub fn into_cwd_layout(self) -> Layout {
        Layout { root: "/proc/self/cwd".into(), absolute_root: Some(self.root) }
    }

    /// Returns the path that the directory had at the start of this process.
    pub fn get_absolute_root(&self) -> &Path {
        self.absolute_root.as_ref().unwrap_or(&self.root)
    }

    pub fn to_absolute_layout(&self) -> Layout {
        Layout { root: self.get_absolute_root().into(), absolute_root: None }
    }

    /// Makes the paths of this layout in `message` absolute.
    pub fn expand_paths(&self, message: &str) -> String {
        message.replace(&*self.root.to_string_lossy(), &self.get_absolute_root().to_string_lossy())
    }

    /// Like [`Layout::expand_paths`]. An `error` without such a path keeps its type.
    pub fn expand_error(&self, error: anyhow::Error) -> anyhow::Error {
        let message = format!("{error:#}");
        let expanded_message = self.expand_paths(&message);
        if expanded_message == message { error } else { anyhow!(expanded_message) }
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_plan_path(&self) -> PathBuf {
        self.root.join("plan.json")
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.root.join("genesis.json")
    }

    /// Only a run that predates the replicated log has this file.
    pub fn get_time_bound_path(&self) -> PathBuf {
        self.root.join("time-bound.json")
    }

    pub fn get_audited_slot_path(&self) -> PathBuf {
        self.root.join("audited-slot.json")
    }

    pub fn get_flush_position_directory(&self) -> PathBuf {
        self.root.join("flush-positions")
    }

    pub fn get_event_gaps_path(&self) -> PathBuf {
        self.root.join("event-gaps.json")
    }

    /// Only a run that predates the replicated log has this file.
    pub fn get_flush_history_path(&self) -> PathBuf {
        self.root.join("flush-history.json")
    }

    pub fn get_bundle_path(&self) -> PathBuf {
        self.root.join("bundle.json")
    }

    pub fn get_launcher_path(&self) -> PathBuf {
        self.root.join("launcher.json")
    }

    /// Returns the default parent of the hosts' own directories.
    pub fn get_host_data_directory(&self) -> PathBuf {
        self.root.join("host-data")
    }

    pub fn get_endpoints_path(&self) -> PathBuf {
        self.root.join("endpoints.json")
    }

    pub fn get_control_directory(&self) -> PathBuf {
        self.root.join("control")
    }

    pub fn get_hosts_directory(&self) -> PathBuf {
        self.root.join("hosts")
    }

    pub fn get_host_directory(&self, host_index: usize) -> PathBuf {
        self.get_hosts_directory().join(host_index.to_string())
    }

    pub fn get_genesis_cache_path(&self, host_index: usize) -> PathBuf {
        self.get_host_directory(host_index).join("genesis.cache")
    }

    pub fn get_host_state_path(&self, host_index: usize) -> PathBuf {
        self.get_host_directory(host_index).join("state.json")
    }

    /// The file names the last replay that the host's nodes have written to their stores.
    pub fn get_replay_commit_path(&self, host_index: usize) -> PathBuf {
        self.get_host_directory(host_index).join("replay.json")
    }

    /// The file has the chain id of a run whose complete results the host has seen written.
    fn get_completion_path(&self, host_index: usize) -> PathBuf {
        self.get_host_directory(host_index).join("complete.json")
    }

    /// It must precede the removal of the host's checkpoints, without which a later coordinator would restart the nodes.
    pub fn record_completion(&self, config: &Config, host_index: usize) -> Result<()> {
        write_json(&self.get_completion_path(host_index), &config.chain_id, Durability::Synced)
    }

    /// Call it when a generation has admitted the host, whose record is then of another timeline.
    pub fn remove_completion(&self, host_index: usize) -> Result<()> {
        let path = self.get_completion_path(host_index);
        if path.exists() {
            let result = fs::remove_file(&path).and_then(|()| slotsim_files::sync_parent_directory(&path));
            result.with_context(|| format!("cannot delete {}", path.display()))?;
        }
        Ok(())
    }

    pub fn is_run_complete(&self, config: &Config, host_index: usize) -> Result<bool> {
        Ok(read_json(&self.get_completion_path(host_index))? == Some(config.chain_id))
    }

    pub fn get_nodes_directory(&self) -> PathBuf {
        self.root.join("nodes")
    }

    pub fn get_moved_nodes_directory(&self) -> PathBuf {
        self.root.join("moved-nodes")
    }

    pub fn get_node_directory(&self, config: &Config, node: NodeId) -> PathBuf {
        let (role, index) = get_role_and_index(config, node);
        self.get_nodes_directory().join(format!("{role}-{index}"))
    }

    pub fn get_stderr_path(&self, config: &Config, node: NodeId) -> PathBuf {
        self.get_node_directory(config, node).join("stderr.log")
    }

    pub fn get_disk_fault_path(&self, config: &Config, node: NodeId) -> PathBuf {
        self.get_node_directory(config, node).join("disk-fault.json")
    }

    pub fn get_disk_damage_path(&self, config: &Config, node: NodeId) -> PathBuf {
        self.get_node_directory(config, node).join("disk-damage.bin")
    }

    pub fn get_node_arguments(&self, config: &Config, node: NodeId) -> NodeArguments {
        let directory = self.get_node_directory(config, node);
        NodeArguments {
            id: node.0,
            genesis: self.get_genesis_path(),
            genesis_cache: None,
            publication_table: None,
            flush_record_table: None,
            journal_table: None,
            clock_table: None,
            audited_slot_file: Some(self.get_audited_slot_path()),
            flush_position_file: Some(self.get_flush_position_directory().join(node.0.to_string())),
            api_address: None,
            generation: None,
            is_replay: false,
            has_temporary_files: false,
            input_log: None,
            secrets: directory.join("secrets.json"),
            data_directory: directory.join("data"),
            event_log: directory.join("events.log"),
        }
    }
}

/// Returns the directory below `parent` in which one of several hosts keeps its files, laid out like a run directory.
pub fn get_host_root(parent: &Path, host_index: usize) -> PathBuf {
    parent.join(format!("host-{host_index}"))
}

/// Returns `validator` or `builder`, and the index of `node` within that role.
pub fn get_role_and_index(config: &Config, node: NodeId) -> (&'static str, u32) {
    if config.is_validator(node) { ("validator", node.0) } else { ("builder", node.0 - config.validator_count) }
}

pub fn iter_nodes(config: &Config) -> impl Iterator<Item = NodeId> + use<> {
    config.iter_validators().chain(config.iter_builders())
}

/// Like [`retry_while_full`], for an idempotent `step` with any errors.
pub fn retry_step_while_full<T>(mut step: impl FnMut() -> Result<T>) -> Result<T> {
    let result = retry_while_full(|| match step() {
        Err(error) if is_caused_by_full_disk(&error) => Err(io::Error::new(ErrorKind::StorageFull, error)),
        result => Ok(result),
    });
    result?
}

pub fn is_caused_by_full_disk(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| cause.downcast_ref().is_some_and(is_disk_full))
}

pub fn create_directory(path: &Path) -> Result<()> {
    retry_while_full(|| fs::create_dir_all(path)).with_context(|| format!("cannot create {}", path.display()))
}

pub fn replace_file(path: &Path, bytes: &[u8], durability: Durability) -> Result<()> {
    slotsim_files::replace_file(path, bytes, durability).with_context(|| format!("cannot write {}", path.display()))
}

pub fn sync_path(path: &Path) -> Result<()> {
    slotsim_files::sync_path(path).with_context(|| format!("cannot sync {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize, durability: Durability) -> Result<()> {
    replace_file(path, &serde_json::to_vec_pretty(value)?, durability)
}

/// Like [`write_json`] for a struct, with a checksum that [`read_json`] verifies.
pub fn write_checked_json(path: &Path, value: &impl Serialize, durability: Durability) -> Result<()> {
    replace_file(path, add_checksum(&serde_json::to_string_pretty(value)?).as_bytes(), durability)
}

pub fn write_number(path: &Path, value: i64, durability: Durability) -> Result<()> {
    replace_file(path, format_number(value).as_bytes(), durability)
}

/// Returns `None` if the file does not exist.
pub fn read_number(path: &Path) -> Result<Option<i64>> {
    let describe_error = || format!("{} is corrupt; delete it to continue without its value", path.display());
    read_optional_file(path)?.map(|bytes| parse_number(&bytes).with_context(describe_error)).transpose()
}

/// Returns `None` if the file does not exist.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let Some(bytes) = read_optional_file(path)? else { return Ok(None) };
    ensure!(
        !has_wrong_checksum(&bytes),
        "{} is corrupt or was edited; restore it, or correct it and remove its \"checksum\"",
        path.display()
    );
    serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {}", path.display()))
}

pub fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}
