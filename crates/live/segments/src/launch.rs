//! Starts the workers, starts them again after their end, and stops them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use slotsim_control::job_control::defer_suspension;
use slotsim_control::layout::Layout;
use slotsim_control::process::{create_child_command, spawn_with_input};
use slotsim_live::Launcher;

use crate::files::SEGMENTS_DIRECTORY;
use crate::worker::WorkerFile;

/// The subdirectory of the worker of a run on one machine.
pub const WORKERS_DIRECTORY: &str = "workers";
/// The delay doubles with each end of a process, until a task completes.
const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);
/// The time for the workers to remove their files, and then for a launcher to handle SIGTERM.
const STOP_TIMEOUTS: [(Duration, Signal); 2] =
    [(Duration::from_secs(15), Signal::SIGTERM), (Duration::from_secs(5), Signal::SIGKILL)];
const STOP_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the pool's listener, and its addresses for `hosts`. Without hosts, only this machine can connect.
pub fn open_listener(hosts: &[String], port: u16) -> Result<(TcpListener, Vec<SocketAddr>)> {
    if hosts.is_empty() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        return Ok((listener.try_clone()?, vec![listener.local_addr()?]));
    }
    // A name that only ssh or the launcher can resolve takes the address of another host.
    let mut ips = Vec::from_iter(hosts.iter().filter_map(|host| find_source_ip(host.rsplit('@').next()?)));
    ensure!(!ips.is_empty(), "none of the hosts has an address with a route from this machine: {}", hosts.join(", "));
    // Each worker tries the addresses in order, and on another machine a loopback address leads elsewhere.
    ips.sort_by_key(|ip| (ip.is_loopback(), *ip));
    ips.dedup();
    if !ips[0].is_loopback() {
        ips.retain(|ip| !ip.is_loopback());
    }
    let listening_ip = match ips[..] {
        [ip] => ip,
        _ if ips.iter().all(IpAddr::is_ipv4) => Ipv4Addr::UNSPECIFIED.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    let listener = TcpListener::bind((listening_ip, port))
        .with_context(|| format!("cannot listen on port {port} for the workers; choose another with --first-port"))?;
    let port = listener.local_addr()?.port();
    Ok((listener, ips.into_iter().map(|ip| SocketAddr::new(ip, port)).collect()))
}

/// Returns the address of this machine from which packets to `host` leave. It sends none.
fn find_source_ip(host: &str) -> Option<IpAddr> {
    let mut addresses = Vec::from_iter((host.trim_matches(['[', ']']), 1).to_socket_addrs().ok()?);
    addresses.sort_by_key(SocketAddr::is_ipv6);
    addresses.into_iter().find_map(|address| {
        let unspecified_ip: IpAddr =
            if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind((unspecified_ip, 0)).ok()?;
        socket.connect(address).and_then(|()| socket.local_addr()).ok().map(|address| address.ip())
    })
}

pub enum Placement {
    /// One worker on this machine.
    Local,
    Launched(Launcher),
    /// The user starts the workers.
    Manual,
}

#[derive(Default)]
struct Process {
    child: Option<Child>,
    /// Since the latest [`WorkerProcesses::reset_delays`].
    exit_count: u32,
    exited_at: Option<Instant>,
}

/// The local worker, the launcher, or one `ssh` for each machine. Dropping it waits for them, so close the pool first.
pub struct WorkerProcesses {
    pub placement: Placement,
    layout: Layout,
    input: Arc<[u8]>,
    processes: Vec<Process>,
}

impl WorkerProcesses {
    pub fn start(placement: Placement, layout: Layout, file: &WorkerFile) -> Result<WorkerProcesses> {
        let process_count = match &placement {
            Placement::Local => 1,
            Placement::Launched(launcher) => launcher.count_processes(),
            Placement::Manual => 0,
        };
        let processes = (0..process_count).map(|_| Process::default()).collect();
        let mut workers = WorkerProcesses { placement, layout, input: serde_json::to_vec(file)?.into(), processes };
        workers.start_due_processes()?;
        Ok(workers)
    }

    /// Starts each process that has ended, after its delay. A launcher runs once, because it may have returned at once or
    /// asked for an allocation.
    pub fn start_due_processes(&mut self) -> Result<()> {
        for (index, process) in self.processes.iter_mut().enumerate().filter(|(_, process)| process.child.is_none()) {
            let delay = MAX_RESTART_DELAY.min(MIN_RESTART_DELAY * (1 << process.exit_count.min(16)));
            if process.exited_at.is_some_and(|time| time.elapsed() < delay) {
                continue;
            }
            let _guard = defer_suspension();
            process.child = Some(match &self.placement {
                Placement::Launched(launcher) if !launcher.is_ssh() && process.exited_at.is_some() => continue,
                Placement::Launched(launcher) => launcher.spawn_workers(&self.layout, index, self.input.clone())?,
                _ => {
                    let mut command = create_child_command("worker");
                    command.args(["-", "--name", "local", "--directory"]);
                    command.arg(self.layout.get_absolute_root().join(SEGMENTS_DIRECTORY).join(WORKERS_DIRECTORY));
                    spawn_with_input(&mut command, self.input.clone()).context("cannot start a worker")?
                }
            });
        }
        Ok(())
    }

    /// Returns the name and the status of each process that has ended since the previous call.
    pub fn collect_exits(&mut self) -> Vec<(String, ExitStatus)> {
        let mut exits = Vec::new();
        for (index, process) in self.processes.iter_mut().enumerate() {
            let Some(status) = process.child.as_mut().and_then(|child| child.try_wait().ok()?) else { continue };
            *process = Process { child: None, exit_count: process.exit_count + 1, exited_at: Some(Instant::now()) };
            let name = match &self.placement {
                Placement::Launched(launcher) if launcher.is_ssh() => format!("ssh to {}", launcher.machines[index]),
                Placement::Launched(launcher) => format!("the launcher `{}`", launcher.method.get_command()),
                _ => "the worker".into(),
            };
            exits.push((name, status));
        }
        exits
    }

    /// Returns how often the process with the fewest ends has ended.
    pub fn get_min_exit_count(&self) -> u32 {
        self.processes.iter().map(|process| process.exit_count).min().unwrap_or(0)
    }

    pub fn reset_delays(&mut self) {
        self.processes.iter_mut().filter(|process| process.child.is_some()).for_each(|process| process.exit_count = 0);
    }

    /// Each process has a group of its own, whose id cannot be reused before the process is reaped.
    pub fn send_signal(&self, signal: Signal) {
        for child in self.processes.iter().filter_map(|process| process.child.as_ref()) {
            _ = killpg(Pid::from_raw(child.id() as i32), signal);
        }
    }

    pub fn is_running(&self) -> bool {
        self.processes.iter().any(|process| process.child.is_some())
    }
}

impl Drop for WorkerProcesses {
    fn drop(&mut self) {
        if matches!(self.placement, Placement::Local) {
            // A paused worker must clean up too.
            self.send_signal(Signal::SIGCONT);
        }
        for (timeout, signal) in STOP_TIMEOUTS {
            let started_at = Instant::now();
            while self.is_running() && started_at.elapsed() < timeout {
                thread::sleep(STOP_INTERVAL);
                self.collect_exits();
            }
            self.send_signal(signal);
        }
        self.processes.iter_mut().filter_map(|process| process.child.as_mut()).for_each(|child| _ = child.wait());
    }
}
