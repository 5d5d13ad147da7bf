//! The directory of a host, which on several machines may be absent or left over from another run.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nix::unistd::Uid;
use slotsim_control::host_state::HostState;
use slotsim_control::layout::{Layout, create_directory, sync_path};
use slotsim_files::retry_while_full;
use slotsim_node::Genesis;

use crate::log_entries::iter_log_entries;
use slotsim_types::ProtocolTime;

/// Returns whether `layout` has files of another run than `genesis`. Fails unless that run ended before its start.
pub fn has_other_run(layout: &Layout, genesis: &Genesis, host_index: usize) -> Result<bool> {
    if !layout.get_genesis_path().exists() {
        return Ok(false);
    }
    let config = Genesis::read_file(&layout.get_genesis_path())?.config;
    if config.chain_id == genesis.config.chain_id {
        return Ok(false);
    }
    let has_events = |node| iter_log_entries(&layout.get_node_arguments(&config, node).event_log).next().is_some();
    ensure!(
        HostState::read(layout, host_index)?.time <= ProtocolTime::ZERO
            && !slotsim_control::layout::iter_nodes(&config).any(has_events),
        "{} belongs to another run",
        layout.get_root().display()
    );
    Ok(true)
}

/// Fails if `path`, which will hold the nodes' keys, belongs to another user than `user` or root. It may be a symbolic link.
pub fn check_directory_owner(path: &Path, user: Uid) -> Result<()> {
    for result in [fs::symlink_metadata(path), fs::metadata(path)] {
        let owner = match result {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            result => Uid::from_raw(result.with_context(|| format!("cannot stat {}", path.display()))?.uid()),
        };
        ensure!(
            owner == user || owner.is_root(),
            "{} belongs to user {owner}, and this process runs as user {user}; pass another directory",
            path.display()
        );
    }
    Ok(())
}

/// Creates the directory `root` of a host. Whatever the umask is, no other user can write a parent that this creates, because
/// `--ssh` would refuse to keep its program there.
pub fn create_root_directory(root: &Path) -> Result<()> {
    let parent = root.parent().unwrap_or(root);
    retry_while_full(|| fs::DirBuilder::new().recursive(true).mode(0o755).create(parent))
        .with_context(|| format!("cannot create {}", parent.display()))?;
    create_directory(root)
}

/// Creates the directory if it is absent, and keeps other host processes out of it until the result is dropped.
pub fn lock_directory(layout: &Layout, host_index: usize) -> Result<fs::File> {
    let path = layout.get_host_directory(host_index);
    create_root_directory(layout.get_root())?;
    create_directory(&path)?;
    Ok(slotsim_results::lock_directory(&path)?)
}

/// Removes the files of a run for which [`has_other_run`] holds.
pub fn remove_other_run(layout: &Layout, host_index: usize) -> Result<()> {
    let (_lock, root) = (lock_directory(layout, host_index)?, layout.get_root());
    for path in [layout.get_nodes_directory(), layout.get_flush_position_directory()].iter().filter(|it| it.exists()) {
        fs::remove_dir_all(path)?;
    }
    let paths = [
        layout.get_host_directory(host_index).join(slotsim_replication::LOG_FILE_NAME),
        layout.get_plan_path(),
        layout.get_genesis_path(),
    ];
    paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)?;
    sync_path(root)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "needs root"]
    fn directory_or_link_of_another_user_is_refused() {
        let parent = tempfile::tempdir().unwrap();
        let [own, foreign, own_link, foreign_link] = ["a", "b", "c", "d"].map(|name| parent.path().join(name));
        check_directory_owner(&own, Uid::effective()).unwrap();
        [&own, &foreign].iter().for_each(|path| fs::create_dir(path).unwrap());
        std::os::unix::fs::symlink(&foreign, &own_link).unwrap();
        std::os::unix::fs::symlink(&own, &foreign_link).unwrap();
        [&foreign, &foreign_link].iter().for_each(|path| std::os::unix::fs::lchown(path, Some(61_002), None).unwrap());
        check_directory_owner(&own, Uid::effective()).unwrap();
        for path in [foreign, own_link, foreign_link] {
            let error = check_directory_owner(&path, Uid::effective()).unwrap_err();
            assert!(error.to_string().contains("belongs to user 61002"), "{error}");
        }
    }
}
