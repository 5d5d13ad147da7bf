//! `slotsim check` on the live engine.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use slotsim_node::Genesis;
use slotsim_results::{Audit, CheckSources, RunDirectory, Summary};

use crate::audit::{LocalStores, StoreAudit};
use crate::checking::create_backend;
use crate::layout::{Layout, get_host_root};
use crate::plan::{HostState, Plan};

/// Checks the five promises again from the recording, and rebuilds and executes every proven payload from the
/// nodes' stores. Those of several hosts are read only if they are all in the run directory.
pub fn check(directory: &RunDirectory) -> Result<Summary> {
    let layout = Layout::new(directory.get_path())?;
    let genesis = Genesis::read_file(&layout.get_genesis_path())?;
    ensure!(*genesis.config == directory.read_config()?, "genesis.json and evidence.bin are of different runs");
    let plan = Plan::read(&layout)?;
    let layouts: Result<Vec<_>, String> = match plan.hosts.len() {
        0 => Ok(vec![layout.clone()]),
        _ => {
            let hosts = plan.iter_remaining_hosts().map(|index| find_host_layout(&layout, &genesis, index));
            hosts.collect::<Result<Vec<_>>>()?.into_iter().collect()
        }
    };
    let mut audit = layouts.map(|layouts| {
        let layouts: BTreeMap<_, _> = plan.iter_remaining_hosts().zip(layouts).collect();
        let node_hosts = plan.list_node_hosts(&genesis.config);
        let stores = LocalStores::open(&genesis.config, |node| &layouts[&node_hosts[node.as_usize()]]);
        StoreAudit::new(&genesis.config, Arc::new(stores))
    });
    let stores = audit.as_mut().map(|audit| audit as &mut dyn Audit).map_err(|cause| cause.clone());
    let sources = CheckSources { stores, scenario_text: Some(&genesis.scenario) };
    Ok(slotsim_results::check_run(directory, create_backend(&genesis)?, sources)?)
}

/// Returns the directory of host `index` in the run directory, or why its stores are not there. Fails for a directory
/// that does not belong to the run.
fn find_host_layout(layout: &Layout, genesis: &Genesis, index: usize) -> Result<Result<Layout, String>> {
    let root = get_host_root(&layout.get_host_data_directory(), index);
    let Ok(host_layout) = Layout::new(&root) else {
        return Ok(Err(format!("the stores of host {index} are not in the run directory")));
    };
    let chain_id = Genesis::read_file(&host_layout.get_genesis_path())?.config.chain_id;
    ensure!(chain_id == genesis.config.chain_id, "{} belongs to another run", root.display());
    // A `resume` with another --host-directory leaves this one behind.
    if Plan::read(&host_layout)?.attempt < HostState::read(layout, index).unwrap_or_default().attempt {
        return Ok(Err(format!("{} predates the last `resume`", root.display())));
    }
    Ok(Ok(host_layout))
}
