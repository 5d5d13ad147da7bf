//! Keeps the process and the files of each node as the faults require. Any other exit is an error.

use std::fmt;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::waitpid;
use rayon::prelude::*;
use slotsim_clock::ClockTable;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_control::plan::Plan;
use slotsim_node::{DEFERRED_SIGNATURE_EXIT_STATUS, NodeArguments};
use slotsim_regeneration::{RegenerationClient, Regenerator};
use slotsim_store::{BackupLink, apply_disk_fault};
use slotsim_switch::Switch;
use slotsim_types::{Config, NodeId, ProtocolTime};

use crate::host::launcher::{NodeLauncher, NodeProcess, excerpt_stderr};
use crate::host::node::{ActiveFaults, ExitCause, HostedNode, NodeState, RunningNode, describe_exit};
use crate::host::outage::{Outage, append_measurements, list_outage_measurements};

/// The nodes have departed from the guiding run, which is a defect. A cluster without a guide does not depend on that run.
#[derive(Debug)]
pub struct GuideMismatch(pub(super) String);

impl fmt::Display for GuideMismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the guiding run differs: {}", self.0)
    }
}

impl std::error::Error for GuideMismatch {}

/// What the nodes of a cluster share.
pub struct ClusterContext {
    pub layout: Layout,
    pub config: Arc<Config>,
    /// It has the start of the clock, and the timeout of a node.
    pub plan: Plan,
    pub table: Arc<ClockTable>,
    pub switch: Arc<Switch>,
    pub regenerator: Regenerator,
}

impl ClusterContext {
    pub fn get_watermark(&self) -> ProtocolTime {
        self.switch.read_scheduler(|scheduler| scheduler.get_watermark())
    }

    pub fn get_node_arguments(&self, node: NodeId) -> NodeArguments {
        NodeArguments {
            genesis_cache: Some(self.layout.get_genesis_cache_path(0)),
            clock_table: Some(self.table.get_path()),
            flush_position_file: None,
            has_temporary_files: true,
            ..self.layout.get_node_arguments(&self.config, node)
        }
    }

    /// Returns the backup for an access to the closed store of `node`.
    pub fn connect_backup(&self, node: NodeId) -> io::Result<Arc<BackupLink>> {
        self.regenerator.suspend_store(node);
        RegenerationClient::connect(self.layout.get_root())?.into_backup(node)
    }

    /// Fails unless the process of `node`, which has ended or was saved, has verified every signature that it has deferred.
    pub fn check_deferred_count(&self, node: NodeId) -> Result<()> {
        let count = self.table.get_deferred_signature_count(node);
        ensure!(count == 0, GuideMismatch(format!("node {node} has not verified {count} deferred signatures")));
        Ok(())
    }

    /// Logs the outage of `node`, which is down, and applies its pending disk faults.
    fn record_outage(&self, node: &mut HostedNode) -> Result<()> {
        let (outage, disk_faults) = (node.outage.take(), std::mem::take(&mut node.pending_disk_faults));
        let NodeArguments { event_log, data_directory, .. } = self.get_node_arguments(node.id);
        let time = outage.map_or_else(|| self.get_watermark(), |outage| outage.time);
        let measurements = list_outage_measurements(node.id, 0, outage, &disk_faults);
        append_measurements(&event_log, Some(&self.table), node.id, time, measurements)?;
        for (fault, _) in disk_faults {
            apply_disk_fault(&data_directory, &self.config, node.id, fault, None, Some(self.connect_backup(node.id)?))?;
        }
        Ok(())
    }
}

/// Dropping it kills and reaps the processes.
pub struct NodeProcesses {
    context: Arc<ClusterContext>,
    launcher: NodeLauncher,
    /// Indexed by node.
    pub nodes: Vec<HostedNode>,
    /// The standard error of each node's latest process. It is in memory, so that a full disk loses no error.
    stderr_files: Vec<Option<File>>,
}

impl NodeProcesses {
    pub fn new(context: Arc<ClusterContext>) -> Result<NodeProcesses> {
        // A node listens before it answers the switch, so the ready lines are not needed.
        let (mut reader, ready_pipe) = io::pipe()?;
        std::thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
        let create_node = |id| (HostedNode::new(id, false, ActiveFaults::default()), None);
        let (nodes, stderr_files) = iter_nodes(&context.config).map(create_node).unzip();
        let launcher = NodeLauncher::new(context.layout.get_absolute_root().into(), ready_pipe);
        Ok(NodeProcesses { context, launcher, nodes, stderr_files })
    }

    /// A process that `loads_state` waits for [`slotsim_node::load_states`] instead of opening its store.
    pub fn spawn_node(&mut self, id: NodeId, loads_state: bool) -> Result<()> {
        let arguments = NodeArguments { is_replay: loads_state, ..self.context.get_node_arguments(id) };
        let stderr = memfd_create("slotsim-stderr", MFdFlags::MFD_CLOEXEC).context("cannot create a file in memory")?;
        let stderr = self.stderr_files[id.as_usize()].insert(stderr.into());
        let (pid, commands) = self.launcher.spawn_node(&arguments, Some(&self.context.switch), stderr)?;
        let (node, process) = (&mut self.nodes[id.as_usize()], NodeProcess { pid, commands, stderr_offset: 0 });
        node.state = NodeState::Running(RunningNode::new(process, true));
        (node.is_kill_due, node.is_outage_recorded, node.start_count) = (false, false, node.start_count + 1);
        if loads_state {
            node.skip_start_command(&self.context.plan);
        }
        Ok(())
    }

    /// Kills, damages and restarts what the faults require now, and tells the clock for which nodes to wait.
    pub fn update_nodes(&mut self) -> Result<()> {
        let context = self.context.clone();
        let is_down = |node: &HostedNode| matches!(node.state, NodeState::Down);
        let stopped_nodes = Vec::from_iter(self.nodes.iter_mut().filter(|node| is_down(node) && !node.is_idle()));
        stopped_nodes.into_par_iter().try_for_each(|node| {
            context.record_outage(node).with_context(|| format!("cannot record the outage of node {}", node.id))
        })?;
        for id in iter_nodes(&context.config) {
            if is_down(&self.nodes[id.as_usize()]) && self.nodes[id.as_usize()].may_start() {
                self.spawn_node(id, false)?;
            }
            let node = &mut self.nodes[id.as_usize()];
            node.update_process(&context.plan, &context.config);
            node.update_attachment(&context.switch);
        }
        Ok(())
    }

    /// Handles the processes that have exited.
    pub fn reap_nodes(&mut self) -> Result<()> {
        let ClusterContext { config, plan, switch, .. } = &*self.context;
        for (node, stderr_file) in self.nodes.iter_mut().zip(&mut self.stderr_files) {
            let NodeState::Running(running) = &mut node.state else { continue };
            let Some(status) = running.process.take_exit_status()? else { continue };
            let (is_killed, has_timed_out) = (running.is_killed, running.has_timed_out);
            node.state = NodeState::Down;
            let has_failed_write = switch.disconnect_node(node.id).is_some_and(|report| report.has_failed_write);
            let cause = ExitCause::classify(status, is_killed && !has_timed_out, false, has_failed_write);
            if !matches!(cause, ExitCause::Expected | ExitCause::InjectedDiskFull) {
                let (mut file, mut bytes) = (stderr_file.take().expect("each process has a file"), Vec::new());
                file.rewind().and_then(|()| file.read_to_end(&mut bytes))?;
                let exit = (status, has_timed_out.then_some(plan.failover_timeout));
                let description =
                    describe_exit(config, node.id, self.context.get_watermark(), exit, &excerpt_stderr(&bytes));
                let is_mismatch = status.code() == Some(DEFERRED_SIGNATURE_EXIT_STATUS.into());
                return Err(if is_mismatch { GuideMismatch(description).into() } else { anyhow!(description) });
            }
            self.context.check_deferred_count(node.id)?;
            let outage = Outage { time: node.hold_clock(switch), failure: None };
            node.record_expected_exit(cause, Some(outage), has_failed_write);
        }
        Ok(())
    }

    /// Ends every process, and with it every request to one.
    pub fn kill_nodes(&mut self) {
        let take_process = |node: &mut HostedNode| {
            let pid = node.get_pid()?;
            node.state = NodeState::Down;
            // The pid is valid until it is reaped, so neither call can fail.
            _ = kill(pid, Signal::SIGKILL);
            Some((node.id, pid))
        };
        for (node, pid) in Vec::from_iter(self.nodes.iter_mut().filter_map(take_process)) {
            _ = waitpid(pid, None);
            self.context.switch.disconnect_node(node);
        }
    }
}

impl Drop for NodeProcesses {
    fn drop(&mut self) {
        self.kill_nodes();
    }
}
