//! Starts the processes of a host's nodes.

use std::fs::File;
use std::io::{self, PipeWriter};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustix::process::{WaitOptions, waitpid};
use slotsim_control::process::{bind_to_parent, create_child_command};
use slotsim_node::{Command, NodeArguments, NodeTemplate};
use slotsim_switch::Switch;
use slotsim_types::NodeId;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(2);
const STDERR_EXCERPT_BYTES: usize = 2000;

/// A node's standard input.
pub enum CommandChannel {
    Socket(UnixStream),
    Switch(Arc<Switch>, NodeId),
}

impl CommandChannel {
    pub fn send_command(&mut self, command: &Command) -> io::Result<()> {
        match self {
            CommandChannel::Socket(socket) => command.write_to(socket)?,
            CommandChannel::Switch(switch, node) => switch.send_command(*node, serde_json::to_vec(command)?),
        }
        Ok(())
    }

    pub fn close_input(&self) {
        match self {
            // It fails only if the node has exited already.
            CommandChannel::Socket(socket) => _ = socket.shutdown(Shutdown::Write),
            CommandChannel::Switch(switch, node) => switch.request_exit(*node),
        }
    }
}

/// A node process that has not been reaped.
pub struct NodeProcess {
    pub pid: Pid,
    pub commands: CommandChannel,
    /// The length of the node's stderr file when this process started.
    pub stderr_offset: usize,
}

impl NodeProcess {
    /// Reaps the process if it has ended.
    pub fn take_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        let result = waitpid(rustix::process::Pid::from_raw(self.pid.as_raw()), WaitOptions::NOHANG)?;
        Ok(result.map(|(_, status)| ExitStatus::from_raw(status.as_raw())))
    }
}

/// The nodes die with the thread whose call has started the template.
pub struct NodeLauncher {
    /// The absolute path of the host's files.
    root: PathBuf,
    /// The standard output that all nodes share.
    ready_pipe: PipeWriter,
    /// Set from the first start of a node on.
    template: Mutex<Option<NodeTemplate>>,
}

impl NodeLauncher {
    pub fn new(root: PathBuf, ready_pipe: PipeWriter) -> NodeLauncher {
        NodeLauncher { root, ready_pipe, template: Mutex::default() }
    }

    /// `switch` is `None` on the wall clock.
    pub fn spawn_node(
        &self,
        arguments: &NodeArguments,
        switch: Option<&Arc<Switch>>,
        stderr: &File,
    ) -> Result<(Pid, CommandChannel)> {
        let node = NodeId(arguments.id);
        let (commands, stdin) = match switch {
            Some(switch) => (CommandChannel::Switch(switch.clone(), node), switch.connect_node(node)?),
            None => {
                let (socket, stdin) = UnixStream::pair()?;
                socket.set_write_timeout(Some(COMMAND_TIMEOUT))?;
                (CommandChannel::Socket(socket), stdin)
            }
        };
        let _guard = slotsim_control::job_control::defer_suspension();
        let pid = self.fork_node(arguments, [stdin.as_fd(), stderr.as_fd()]);
        Ok((pid.with_context(|| format!("cannot start node {node}"))?, commands))
    }

    /// Starts a template if there is none, or if something has killed or stopped it.
    fn fork_node(&self, arguments: &NodeArguments, descriptors: [BorrowedFd; 2]) -> Result<Pid> {
        let mut current = self.template.lock();
        let template = match current.take().filter(NodeTemplate::is_running) {
            Some(template) => template,
            None => {
                let mut command = create_child_command("node-template");
                command.args(&arguments.genesis_cache).arg(&self.root);
                command.stdout(self.ready_pipe.try_clone()?).stderr(Stdio::null());
                NodeTemplate::start(command)?
            }
        };
        current.insert(template).fork_node(arguments, descriptors)
    }
}

/// Implements the subcommand `node-template`. Returns the exit status of the template, and in each fork that of its node.
pub fn run_template(genesis_cache_path: &Path) -> Result<u8> {
    bind_to_parent()?;
    let Some((arguments, tables)) = slotsim_node::serve_forks(genesis_cache_path)? else { return Ok(0) };
    // A fork clears the signal for the parent's end.
    bind_to_parent()?;
    Ok(slotsim_node::report_exit(slotsim_node::run_forked_node(&arguments, tables)))
}

/// Returns the end of `stderr`, which one process has written.
pub fn excerpt_stderr(stderr: &[u8]) -> String {
    String::from_utf8_lossy(&stderr[stderr.len().saturating_sub(STDERR_EXCERPT_BYTES)..]).trim().into()
}
