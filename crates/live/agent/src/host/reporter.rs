//! Writes a host's files on a thread of its own: `state.json`, `resources.csv` and `endpoints.json`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::layout::{Durability, Layout, get_role_and_index, read_json, write_checked_json, write_json};
use slotsim_control::plan::Plan;
use slotsim_control::resources::{self, ResourceSample, SampledProcess};
use slotsim_node::Genesis;
use slotsim_types::NodeId;

use crate::messages::HostReport;

/// A sample costs about 0.1 ms for each node.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

/// Bounds the cost of rewriting `endpoints.json` while many nodes restart.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(50);

/// An entry of `endpoints.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Endpoint {
    pub role: String,
    pub index: u32,
    pub url: String,
    /// `None` while the node is down.
    pub pid: Option<i32>,
    pub data_directory: PathBuf,
    /// Lets a client tell the node from that of another run with the same URL. It is absent before version 0.5.0.
    pub chain_id: Option<String>,
}

pub struct Report {
    pub state: HostState,
    /// Every node of the host, with its pid if it is listening.
    pub pids: Vec<(NodeId, Option<Pid>)>,
}

pub struct Reporter {
    pub layout: Layout,
    pub genesis: Arc<Genesis>,
    pub host_index: usize,
    /// Where one of several hosts publishes its reports, from which the coordinator writes `endpoints.json`.
    pub published_report: Option<Arc<Mutex<HostReport>>>,
    /// Increases before and after each write of the state, so it stays odd while the disk hangs.
    pub write_step_count: Arc<AtomicU64>,
}

impl Reporter {
    /// Writes reports until their sender is dropped. It skips those that a later one has superseded.
    pub fn write_reports(&self, reports: Receiver<Report>) -> Result<()> {
        let (mut published_pids, mut sampled_at) = (Vec::new(), None::<Instant>);
        let mut latest_sample = None;
        let mut peak = HostState::read(&self.layout, self.host_index)?;
        while let Ok(report) = reports.recv() {
            let Report { mut state, pids } = reports.try_iter().last().unwrap_or(report);
            for cause in [&mut state.wait_cause, &mut state.stop_cause].into_iter().flatten() {
                *cause = self.layout.expand_paths(cause);
            }
            let raw_pids: Vec<_> = pids.iter().map(|&(node, pid)| (node, pid.map(Pid::as_raw))).collect();
            let is_admitted = state.generation.is_some();
            if is_admitted
                && self.published_report.is_none()
                && state.phase != HostPhase::Starting
                && pids != published_pids
            {
                // The file has absolute paths.
                let node_layout = self.layout.to_absolute_layout();
                write_endpoints(&self.layout, &self.genesis, &Plan::default(), &raw_pids, |_| &node_layout)?;
                published_pids.clone_from(&pids);
            }
            if state.phase == HostPhase::Running && sampled_at.is_none_or(|time| time.elapsed() >= SAMPLE_INTERVAL) {
                sampled_at = Some(Instant::now());
                let sample = self.measure_resources(&state, &pids);
                sample.append_to(&self.layout.get_root().join(resources::FILE_NAME))?;
                peak.max_private_memory_bytes = peak.max_private_memory_bytes.max(sample.private_memory_bytes);
                peak.max_validator_memory_bytes =
                    peak.max_validator_memory_bytes.max(sample.max_validator_memory_bytes);
                latest_sample = Some(sample);
            }
            state.max_private_memory_bytes = peak.max_private_memory_bytes;
            state.max_validator_memory_bytes = peak.max_validator_memory_bytes;
            if let Some(report) = &self.published_report {
                let mut report = report.lock();
                *report = HostReport {
                    layout: self.layout.to_absolute_layout(),
                    state: state.clone(),
                    pids: raw_pids,
                    sample: latest_sample.clone(),
                    unstamped_data: report.unstamped_data.take().filter(|_| !is_admitted),
                    latest_proofs: report.latest_proofs.drain(..).filter(|_| !is_admitted).collect(),
                    ..std::mem::take(&mut *report)
                };
            }
            if is_admitted {
                self.write_step_count.fetch_add(1, Ordering::Relaxed);
                // The wall clock can pass its bound, so after a power loss `resume` takes the time from this file.
                write_checked_json(&self.layout.get_host_state_path(self.host_index), &state, Durability::Synced)?;
                self.write_step_count.fetch_add(1, Ordering::Relaxed);
            }
            std::thread::sleep(MIN_WRITE_INTERVAL);
        }
        Ok(())
    }

    fn measure_resources(&self, state: &HostState, pids: &[(NodeId, Option<Pid>)]) -> ResourceSample {
        let config = &self.genesis.config;
        let processes: Vec<_> = (pids.iter())
            .filter_map(|&(node, pid)| Some(SampledProcess { pid: pid?, is_validator: config.is_validator(node) }))
            .collect();
        let directories = pids.iter().map(|&(node, _)| self.layout.get_node_directory(config, node));
        ResourceSample::measure(config.get_slot_at(state.time).0, state.cpu_time, &processes, directories)
    }
}

/// Gives the entries of `endpoints.json` the nodes' current addresses, and marks every node as down.
pub fn reset_endpoints(layout: &Layout, genesis: &Genesis, plan: &Plan) -> Result<()> {
    let path = layout.get_endpoints_path();
    // The file is absent until the nodes first listen, and a power loss can leave it empty.
    let Ok(Some(mut endpoints)) = read_json::<Vec<Endpoint>>(&path) else { return Ok(()) };
    for (endpoint, address) in endpoints.iter_mut().zip(plan.list_api_addresses(genesis)) {
        (endpoint.url, endpoint.pid) = (format_url(address), None);
    }
    write_json(&path, &endpoints, Durability::Unsynced)
}

fn format_url(address: SocketAddr) -> String {
    format!("http://{address}")
}

/// Writes `endpoints.json` into `layout`. `get_node_layout` returns the directory that holds a node.
pub fn write_endpoints<'a>(
    layout: &Layout,
    genesis: &Genesis,
    plan: &Plan,
    pids: &[(NodeId, Option<i32>)],
    get_node_layout: impl Fn(NodeId) -> &'a Layout,
) -> Result<()> {
    let addresses = plan.list_api_addresses(genesis);
    let create_endpoint = |&(node, pid): &(NodeId, Option<i32>)| {
        let (role, index) = get_role_and_index(&genesis.config, node);
        let url = format_url(*addresses.get(node.as_usize())?);
        let data_directory = get_node_layout(node).get_node_arguments(&genesis.config, node).data_directory;
        Some(Endpoint {
            role: role.into(),
            index,
            url,
            pid,
            data_directory,
            chain_id: Some(genesis.config.chain_id.to_string()),
        })
    };
    write_json(
        &layout.get_endpoints_path(),
        &pids.iter().filter_map(create_endpoint).collect::<Vec<_>>(),
        Durability::Unsynced,
    )
}
