//! The directory of one of several hosts, `host-<index>`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use slotsim_control::bundle::Bundle;
use slotsim_control::layout::{
    Durability, Layout, get_host_root, iter_nodes, read_json, sync_path, write_checked_json,
};
use slotsim_control::plan::{HostState, Plan};
use slotsim_control::setup::write_node_files;
use slotsim_control::stored_data::{NodeData, iter_log_entries};
use slotsim_node::{Genesis, LogEntry, LogItem, may_store_lack_data};
use slotsim_results::{FailureKind, Measurement};
use slotsim_types::{Bitmap, Nanos, NodeId};

use super::jobs::is_store_missing;

/// `hosts/<index>/process-ids.json`.
#[derive(Default, Serialize, Deserialize)]
struct ProcessList {
    process_ids: Vec<u64>,
}

pub struct HostDirectory<'a> {
    bundle: &'a Bundle,
    host_index: usize,
    /// It need not exist.
    pub root: PathBuf,
}

impl<'a> HostDirectory<'a> {
    pub fn new(bundle: &'a Bundle, parent: &Path, host_index: usize) -> HostDirectory<'a> {
        HostDirectory { bundle, host_index, root: get_host_root(parent, host_index) }
    }

    /// Returns the plan of an earlier start in this run, and fails if the directory holds data of another run. A run
    /// that never started has left none.
    pub fn read_stored_plan(&self) -> Result<Option<Plan>> {
        let Some(layout) = Layout::new(&self.root).ok().filter(|layout| layout.get_plan_path().exists()) else {
            return Ok(None);
        };
        let (plan, genesis) = (Plan::read(&layout)?, Genesis::read_file(&layout.get_genesis_path())?);
        let is_own = genesis.config.chain_id == self.bundle.genesis.config.chain_id;
        ensure!(is_own || !plan.has_started(), "{} belongs to another run", layout.get_root().display());
        Ok(is_own.then_some(plan))
    }

    /// Returns the time in the host's last stored report.
    pub fn read_stored_time(&self) -> Result<Nanos> {
        Layout::new(&self.root).map_or(Ok(0), |layout| Ok(HostState::read(&layout, self.host_index)?.time))
    }

    /// Fails unless the nodes can run `plan` from what the directory holds. It writes nothing.
    pub fn check_data(&self, plan: &Plan) -> Result<()> {
        let (stored_plan, index) = (self.read_stored_plan()?, self.host_index);
        let root = std::path::absolute(&self.root)?;
        if !plan.has_started() && stored_plan.as_ref().is_some_and(Plan::has_started) {
            bail!("the run has started in {}, and the coordinator's directory predates that", root.display());
        }
        let has_more_faults =
            stored_plan.as_ref().is_some_and(|it| it.fault_commands.len() > plan.fault_commands.len());
        ensure!(
            !has_more_faults || plan.genesis_monotonic_time.is_some(),
            "the run directory predates a `slotsim fault` command; copy {} into it, and resume again",
            Layout::new(&root)?.get_plan_path().display()
        );
        if let Some(stored_plan) = stored_plan.as_ref().filter(|_| plan.get_pending_restart().is_some())
            && let Some(path) = self.find_later_file(stored_plan)?
        {
            bail!(
                "{} is of a later start than the host's plan.json, as after a restore over the run; restore a complete \
                 copy that was made while the run was stopped, into an empty directory",
                path.display()
            );
        }
        // Once the clock runs, a host may rejoin with an empty disk, which `check_rejoin` decides.
        if plan.get_pending_restart().is_none_or(|restart| restart.lost_hosts.contains(&index)) {
            return Ok(());
        }
        let remedy = format!(
            "start the host where its data is, or pass --lost-hosts {index} to `slotsim resume` to continue without it"
        );
        ensure!(stored_plan.is_some(), "the host's data is absent from {}; {remedy}", root.display());
        let (layout, config) = (Layout::new(&root)?, &self.bundle.genesis.config);
        // A node that has moved here has no files until its first start, and counts as having lost its disk without them.
        let is_original = |node: &NodeId| plan.membership.moves.iter().all(|node_move| node_move.node != *node);
        for node in plan.list_host_nodes(config, index).into_iter().filter(is_original) {
            // An absent store is a lost disk, of which the coordinator refuses too many. The bundle has the keys.
            let path = layout.get_node_arguments(config, node).event_log;
            ensure!(path.exists(), "{} is absent; {remedy}", path.display());
        }
        Ok(())
    }

    /// Returns whether `plan` gives the host validators, and the directory holds the store of none of them in this run.
    /// The stores of `foreign_validators` count as absent.
    pub fn is_data_absent(&self, plan: &Plan, foreign_validators: &Bitmap) -> bool {
        let config = &self.bundle.genesis.config;
        let mut validators = plan.list_host_nodes(config, self.host_index);
        validators.retain(|&node| config.is_validator(node));
        let layout = Layout::new(&self.root).ok().filter(|_| matches!(self.read_stored_plan(), Ok(Some(_))));
        !validators.is_empty()
            && layout.is_none_or(|layout| {
                validators
                    .iter()
                    .all(|&node| foreign_validators.contains(node) || is_store_missing(&layout, config, node))
            })
    }

    /// Returns the host's validators whose stores are absent or old copies, unless the run has recorded that loss.
    pub fn list_outdated_validators(&self, plan: &Plan) -> Result<Bitmap> {
        let config = &self.bundle.genesis.config;
        let mut validators = plan.list_host_nodes(config, self.host_index);
        validators.retain(|&node| config.is_validator(node));
        if self.read_stored_plan()?.is_none() {
            return Ok(validators.into_iter().collect());
        }
        let layout = Layout::new(&self.root)?;
        // Reading a node's data takes its whole event log.
        let is_outdated = |&node: &NodeId| {
            let arguments = layout.get_node_arguments(config, node);
            let is_missing = is_store_missing(&layout, config, node);
            // The keys precede a node's first start. If they are absent too, no file may be left that shows the loss.
            is_missing && !arguments.secrets.exists() && !arguments.event_log.exists()
                || (is_missing || may_store_lack_data(&arguments, config).unwrap_or(true))
                    && NodeData::read(&layout, config, node).is_ok_and(|data| data.has_unrecorded_loss())
        };
        Ok(Bitmap::from_iter(validators.into_par_iter().filter(is_outdated).collect::<Vec<_>>()))
    }

    /// Returns the clock file of a later attempt than that of `stored_plan`, or the directory of a node that moved here later.
    fn find_later_file(&self, stored_plan: &Plan) -> Result<Option<PathBuf>> {
        let (layout, config) = (Layout::new(&self.root)?, &self.bundle.genesis.config);
        let (initial_hosts, moves) = (stored_plan.list_initial_hosts(config), &stored_plan.membership.moves);
        let is_foreign = |node: &NodeId| {
            initial_hosts[node.as_usize()] != self.host_index
                && moves.iter().all(|it| (it.node, it.to_host) != (*node, self.host_index))
        };
        let directories = iter_nodes(config).filter(is_foreign).map(|node| layout.get_node_directory(config, node));
        let mut clock_paths = layout.list_later_clock_paths(stored_plan.attempt)?;
        if !clock_paths.is_empty() && self.has_obsolete_clock_files(&layout, stored_plan)? {
            clock_paths.clear();
        }
        Ok(clock_paths.into_iter().chain(directories).find(|path| path.exists()))
    }

    /// Returns whether a version before 0.5.0, whose plan has no checksum, has continued from an old copy of the run directory.
    /// It kept the later clock files. An event log then has a restart for every clock file but the first, the later ones
    /// included. A log that was restored from a copy lacks those of the abandoned attempts.
    fn has_obsolete_clock_files(&self, layout: &Layout, stored_plan: &Plan) -> Result<bool> {
        let config = &self.bundle.genesis.config;
        let is_restart = |entry: &LogEntry| {
            matches!(entry.item, LogItem::Measurement(Measurement::UnplannedFailure { kind: FailureKind::Resume, .. }))
        };
        let count_restarts =
            |node| iter_log_entries(&layout.get_node_arguments(config, node).event_log).filter(is_restart).count();
        let nodes = stored_plan.list_host_nodes(config, self.host_index);
        let restart_count = layout.list_later_clock_paths(0)?.len();
        Ok(read_json::<Value>(&layout.get_plan_path())?.is_some_and(|plan| plan["checksum"].is_null())
            && nodes.into_iter().any(|node| count_restarts(node) >= restart_count))
    }

    /// Returns the [`HostState::process_id`] of each earlier start in the directory. An unreadable file explains no
    /// missing record.
    pub fn read_process_ids(&self, layout: &Layout) -> Vec<u64> {
        let list: Option<ProcessList> = read_json(&layout.get_process_ids_path(self.host_index)).ok().flatten();
        list.unwrap_or_default().process_ids
    }

    /// Records `process_id` durably, which must precede the start of a node. The caller holds the host's lock.
    pub fn add_process_id(&self, layout: &Layout, process_id: u64) -> Result<()> {
        let list = ProcessList { process_ids: [self.read_process_ids(layout), vec![process_id]].concat() };
        write_checked_json(&layout.get_process_ids_path(self.host_index), &list, Durability::Synced)
    }

    pub fn create_layout(&self) -> Result<Layout> {
        fs::create_dir_all(&self.root).with_context(|| format!("cannot create {}", self.root.display()))?;
        Layout::new(&self.root)
    }

    /// Removes the files of another run, which ended before its start. The caller holds the host's lock.
    pub fn remove_other_run(&self, layout: &Layout) -> Result<()> {
        if self.read_stored_plan()?.is_none() && layout.get_plan_path().exists() {
            fs::remove_dir_all(layout.get_nodes_directory())?;
            fs::remove_file(layout.get_plan_path())?;
            sync_path(layout.get_root())?;
        }
        Ok(())
    }

    /// Writes the keys, the genesis file and `plan`, and keeps the node data of an earlier start in this run. The
    /// caller holds the host's lock.
    pub fn unpack_bundle(&self, layout: &Layout, plan: &Plan) -> Result<()> {
        let Bundle { genesis, secrets, .. } = self.bundle;
        let nodes = plan.list_host_nodes(&genesis.config, self.host_index);
        write_node_files(layout, genesis, nodes.into_iter().map(|node| (node, &secrets[node.as_usize()])))?;
        // A coordinator that continues from an old copy of the run directory numbers its attempt lower.
        layout.list_later_clock_paths(plan.attempt)?.iter().try_for_each(fs::remove_file)?;
        plan.write_clock(layout)?;
        plan.write(layout)
    }
}
