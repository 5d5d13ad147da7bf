//! `slotsim check` on the live engine.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use slotsim_agent::audit::{LocalStores, StoreAudit};
use slotsim_agent::host::Endpoint;
use slotsim_control::host_state::HostState;
use slotsim_control::layout::{Layout, get_host_root, read_json};
use slotsim_control::plan::Plan;
use slotsim_node::Genesis;
use slotsim_results::{Audit, CheckSources, RunDirectory, Summary};

use crate::checking::create_backend;
use slotsim_types::ProtocolTime;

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
        StoreAudit::new(&genesis.config, Arc::new(stores.require_every_store()))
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
    let read_generation = |layout| HostState::read(layout, index).unwrap_or_default().generation;
    if read_generation(&host_layout) < read_generation(layout) {
        return Ok(Err(format!("{} predates the last `resume`", root.display())));
    }
    if has_continued_elsewhere(layout, &host_layout, index) {
        return Ok(Err(format!("host {index} continued in another directory than {}", root.display())));
    }
    Ok(Ok(host_layout))
}

/// Returns whether the run has recorded other directories for the nodes of host `index`, and a later time than `host_layout`
/// has. That happens if the run directory is a copy, or if the host restarted elsewhere.
fn has_continued_elsewhere(layout: &Layout, host_layout: &Layout, index: usize) -> bool {
    let Ok(Some(endpoints)) = read_json::<Vec<Endpoint>>(&layout.get_endpoints_path()) else { return false };
    let read_time = |layout| HostState::read(layout, index).unwrap_or_default().time;
    !endpoints.iter().any(|endpoint| endpoint.data_directory.starts_with(host_layout.get_root()))
        && (ProtocolTime::from_nanos(1)..read_time(layout)).contains(&read_time(host_layout))
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_control::layout::{Durability, write_json};

    #[test]
    fn host_data_is_skipped_only_if_it_is_older_and_the_run_recorded_another_directory() {
        let directories = [0, 1].map(|_| tempfile::tempdir().unwrap());
        let [layout, host_layout] = directories.each_ref().map(|directory| Layout::new(directory.path()).unwrap());
        for (recorded_layout, host_time, expected) in
            [(&layout, 5, true), (&layout, 9, false), (&host_layout, 5, false)]
        {
            for (layout, time) in [(&layout, 9), (&host_layout, host_time)] {
                std::fs::create_dir_all(layout.get_host_directory(0)).unwrap();
                let state = HostState { time: ProtocolTime::from_nanos(time), ..HostState::default() };
                write_json(&layout.get_host_state_path(0), &state, Durability::Unsynced).unwrap();
            }
            let data_directory = recorded_layout.get_nodes_directory();
            let endpoint = Endpoint {
                role: String::new(),
                index: 0,
                url: String::new(),
                pid: None,
                data_directory,
                chain_id: None,
            };
            write_json(&layout.get_endpoints_path(), &[endpoint], Durability::Unsynced).unwrap();
            assert_eq!(has_continued_elsewhere(&layout, &host_layout, 0), expected);
        }
    }
}
