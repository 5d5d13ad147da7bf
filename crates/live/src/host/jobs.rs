//! The blocking steps of a node's life cycle. They run on a thread pool, so that they never delay a signal.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, PipeWriter};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Child;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use slotsim_node::{EventLogWriter, LogEntry, LogItem};
use slotsim_results::Measurement;
use slotsim_store::{DiskFault, apply_disk_fault};
use slotsim_types::{Config, Nanos, NodeId};

use super::clock::ProtocolClock;
use crate::layout::Layout;
use crate::process::create_child_command;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(2);
const STDERR_EXCERPT_BYTES: usize = 2000;

/// A node process that has not been reaped.
pub struct NodeProcess {
    pub child: Child,
    /// The node's standard input.
    pub commands: UnixStream,
    /// The length of the node's stderr file when this process started.
    pub stderr_offset: usize,
}

pub struct JobContext {
    pub layout: Layout,
    pub config: Arc<Config>,
    pub genesis_cache_path: PathBuf,
    /// The standard output that all nodes share.
    pub ready_pipe: PipeWriter,
    /// `None` on the wall clock.
    pub clock: Option<Arc<ProtocolClock>>,
}

impl JobContext {
    /// Starts `node`. If it restarts at `restart_time` without a store, the loss of its disk is recorded first: an operator
    /// can erase a disk without a `crash` fault.
    pub fn spawn_node(&self, node: NodeId, restart_time: Option<Nanos>) -> Result<NodeProcess> {
        if let Some(time) = restart_time.filter(|_| self.is_store_missing(node)) {
            self.record_outage(node, time, false, &[DiskFault::Empty])?;
        }
        let stderr_path = self.layout.get_stderr_path(&self.config, node);
        let stderr = (OpenOptions::new().create(true).append(true).open(&stderr_path))
            .with_context(|| format!("cannot open {}", stderr_path.display()))?;
        let stderr_offset = stderr.metadata()?.len() as usize;
        let (commands, stdin) = UnixStream::pair()?;
        commands.set_write_timeout(Some(COMMAND_TIMEOUT))?;
        let mut arguments = self.layout.get_node_arguments(&self.config, node);
        arguments.genesis_cache = Some(self.genesis_cache_path.clone());
        arguments.clock_table = self.clock.as_ref().map(|clock| clock.table.get_path());
        let _guard = crate::job_control::defer_suspension();
        let child = create_child_command("node")
            .args(arguments.to_command_line())
            .stdin(OwnedFd::from(stdin))
            .stdout(self.ready_pipe.try_clone()?)
            .stderr(stderr)
            .spawn()
            .with_context(|| format!("cannot start node {node}"))?;
        Ok(NodeProcess { child, commands, stderr_offset })
    }

    /// Applies `disk_faults` to a node that is down, and records the outage in the node's own event log, where it is
    /// ordered between the node's last event and its next start.
    pub fn record_outage(&self, node: NodeId, time: Nanos, has_exited: bool, disk_faults: &[DiskFault]) -> Result<()> {
        let arguments = self.layout.get_node_arguments(&self.config, node);
        let is_data_lost = disk_faults.iter().any(|&fault| fault != DiskFault::DropUnsynced);
        let mut log = EventLogWriter::open(&arguments.event_log)?;
        let measurements = [(has_exited, Measurement::NodeDown(node)), (is_data_lost, Measurement::DiskLost(node))];
        for (_, measurement) in measurements.into_iter().filter(|(is_recorded, _)| *is_recorded) {
            log.append_entry(&LogEntry { time, item: LogItem::Measurement(measurement) });
        }
        log.write_frames()?;
        for &fault in disk_faults {
            apply_disk_fault(&arguments.data_directory, &self.config, node, fault)?;
        }
        Ok(())
    }

    /// Records that `node` ended with the host's previous process, and whether its store is gone too.
    pub fn record_host_restart(&self, node: NodeId, time: Nanos) -> Result<()> {
        self.record_outage(node, time, true, if self.is_store_missing(node) { &[DiskFault::Empty] } else { &[] })
    }

    /// Returns true if the data directory of `node` is absent or empty.
    fn is_store_missing(&self, node: NodeId) -> bool {
        match fs::read_dir(self.layout.get_node_arguments(&self.config, node).data_directory) {
            Ok(mut entries) => entries.next().is_none(),
            Err(error) => error.kind() == ErrorKind::NotFound,
        }
    }

    /// Returns the end of what `process` wrote to its standard error.
    pub fn read_stderr(&self, node: NodeId, process: &NodeProcess) -> String {
        let bytes = fs::read(self.layout.get_stderr_path(&self.config, node)).unwrap_or_default();
        let offset = bytes.len().saturating_sub(STDERR_EXCERPT_BYTES).max(process.stderr_offset);
        String::from_utf8_lossy(bytes.get(offset..).unwrap_or_default()).trim().to_owned()
    }
}
