//! What a host reports to the coordinator.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use slotsim_results::{FailureKind, RegenerationCounts};
use slotsim_supervisor::{GenerationId, ProcessId};
use slotsim_types::{Nanos, NodeId, ProtocolTime};

use crate::layout::{Layout, read_json};
use crate::resources::CpuTime;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HostPhase {
    #[default]
    Starting,
    Listening,
    Running,
    Stopping,
    Stopped,
}

/// An unplanned failure on the wall clock that ended no process. The host keeps it, because no coordinator may be running.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Disturbance {
    pub time: ProtocolTime,
    pub kind: FailureKind,
}

/// The end of a node process that no fault explains.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnexpectedExit {
    pub description: String,
    /// Whether it makes the run incomplete, as a panic does.
    pub is_failure: bool,
    /// The agent that saw it.
    #[serde(default)]
    pub process_id: ProcessId,
}

/// What the coordinator has measured of the clock of a host's latest process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockFigures {
    /// How far the host's monotonic clock is ahead. The error is at most half of `min_round_trip`.
    pub offset: Nanos,
    pub min_round_trip: Nanos,
    pub mean_round_trip: Nanos,
    pub max_round_trip: Nanos,
    pub sample_count: i64,
    /// The largest step of the slot clock while nodes ran.
    pub max_correction: Nanos,
}

/// `hosts/<index>/state.json`, which a host writes about once a second. Totals cover every generation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct HostState {
    /// The latest generation that the process has started; `None` until its admission.
    pub generation: Option<GenerationId>,
    pub phase: HostPhase,
    /// The latest time on the slot clock at which the host ran.
    pub time: ProtocolTime,
    /// On the wall clock, which runs on during a stop: the time by which the nodes of a stopped host had exited.
    pub exit_time: ProtocolTime,
    /// The time from the host's admission until all of its nodes listened.
    pub startup_seconds: f64,
    /// The wall time that the preflight expects the host's own work to take, divided by the protocol time.
    pub estimated_time_ratio: f64,
    /// The CPU time that was used during `measured_duration`, which excludes start-up and shutdown.
    pub cpu_time: CpuTime,
    pub measured_duration: Nanos,
    /// The same interval on the wall clock.
    pub measured_wall_duration: Nanos,
    /// What the switch has counted in that interval, by name.
    pub counters: BTreeMap<String, u64>,
    pub process_id: ProcessId,
    pub report_count: u64,
    /// What on this host holds the protocol clock.
    pub wait_cause: Option<String>,
    /// The limit at which the protocol clock stands. Such a wait is normal, so only a timeout names it.
    pub reached_limit: Option<String>,
    /// Increases while a node waits for its prover, and with each flush.
    pub blocked_answer_count: u64,
    /// How far the replay of `generation` has come; `None` once it has ended, or without one.
    pub replay_time: Option<ProtocolTime>,
    /// Increases while stores are being regenerated.
    pub rebuild_step_count: u64,
    pub regenerated_shards: RegenerationCounts,
    /// Increases with each start of a generation or a node, and with each phase of a replay.
    pub recovery_step_count: u64,
    /// Increases with each sync of the replicated log.
    pub log_write_count: u64,
    /// The time and the node of each finding of real damage.
    pub damaged_stores: Vec<(ProtocolTime, NodeId)>,
    /// Why the run must stop.
    pub stop_cause: Option<String>,
    /// The hosts from which this one hears nothing.
    pub silent_peers: Vec<usize>,
    /// The nodes that have lost data, and have not been ready since.
    pub unrepaired_nodes: BTreeSet<NodeId>,
    /// On the wall clock: the nodes that are stopped without a `pause` fault.
    pub stopped_nodes: Vec<NodeId>,
    pub first_disturbance: Option<Disturbance>,
    /// The longest delay between the scheduled time of a crash or pause and its signal.
    pub max_signal_delay: Nanos,
    pub max_validator_memory_bytes: u64,
    pub max_private_memory_bytes: u64,
    /// The coordinator of several hosts sets it.
    pub clock: Option<ClockFigures>,
    pub unexpected_exits: Vec<UnexpectedExit>,
}

impl HostState {
    /// Returns the default state if the host has not reported yet, or if a power loss has left its report empty.
    pub fn read(layout: &Layout, host_index: usize) -> Result<HostState> {
        let path = layout.get_host_state_path(host_index);
        if path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            return Ok(HostState::default());
        }
        Ok(read_json(&path).context("restore the host's report, or delete it")?.unwrap_or_default())
    }

    /// Returns the wall time since the host last stored its report, or 0 if that is unknown.
    pub fn measure_age(layout: &Layout, host_index: usize) -> Nanos {
        let modified_at = layout.get_host_state_path(host_index).metadata().and_then(|metadata| metadata.modified());
        modified_at.ok().and_then(|time| time.elapsed().ok()).map_or(0, |age| age.as_nanos() as Nanos)
    }

    /// Forgets what held only while the host's process ran.
    pub fn into_totals(self) -> HostState {
        let (generation, phase, process_id, wait_cause, stop_cause, silent_peers, stopped_nodes) = Default::default();
        HostState {
            generation,
            phase,
            process_id,
            wait_cause,
            stop_cause,
            silent_peers,
            stopped_nodes,
            replay_time: None,
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_report_counts_as_absent_and_a_damaged_one_names_the_remedy() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        std::fs::create_dir_all(layout.get_host_directory(0)).unwrap();
        std::fs::write(layout.get_host_state_path(0), "").unwrap();
        assert_eq!(HostState::read(&layout, 0).unwrap().time, ProtocolTime::ZERO);
        std::fs::write(layout.get_host_state_path(0), "{").unwrap();
        assert!(HostState::read(&layout, 0).unwrap_err().to_string().contains("delete it"));
    }
}
