//! The host of a run on one machine. Its parent is the coordinator, which writes each [`PlanUpdate`] to its standard input.

use std::io::{self, BufReader};
use std::path::Path;
use std::thread;

use anyhow::{Context, Result, ensure};
use slotsim_control::layout::Layout;
use slotsim_control::plan::{Plan, PlanUpdate};
use slotsim_control::process::bind_to_parent;
use slotsim_node::Genesis;
use slotsim_results::DirectoryIdentity;

use super::process::HostProcess;

/// Runs the nodes of the run in `directory` until the run ends.
pub fn run_local_host(directory: &Path) -> Result<()> {
    bind_to_parent()?;
    let identity = DirectoryIdentity::read(Layout::new(directory)?.get_root())?;
    let layout = Layout::enter_root(directory)?;
    run_nodes(&layout, identity).map_err(|error| layout.expand_error(error))
}

fn run_nodes(layout: &Layout, identity: DirectoryIdentity) -> Result<()> {
    let genesis = Genesis::read_file(&layout.get_genesis_path())?;
    ensure!(
        !layout.get_bundle_path().exists(),
        "{} is a run on several hosts, which start from bundle.json",
        layout.get_absolute_root().display()
    );
    let mut updates = serde_json::Deserializer::from_reader(BufReader::new(io::stdin())).into_iter::<PlanUpdate>();
    let mut plan = Plan::default();
    plan.apply_update(updates.next().context("only `run` and `resume` start the host of a run on one machine")??);
    let mut host = HostProcess::new(layout.clone(), 0, genesis, None, plan)?;
    host.run_directory = Some(identity);
    let (plan, supervisor) = (host.plan.clone(), host.start_supervisor()?);
    thread::spawn(move || updates.map_while(Result::ok).for_each(|update| plan.lock().apply_update(update)));
    host.run_agent(supervisor, None, |_| false)
}
