//! A live run on this machine, controlled as a user would: by commands, signals, `endpoints.json` and the HTTP API.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use serde::Deserialize;
use slotsim_node::PortReservation;
use slotsim_results::RunDirectory;
use slotsim_scenario::Scenario;

use super::clock_hold::{CLOCK_LEAD_SLOTS, ClockHold};
use super::processes::{is_running, list_children, send_signal, stall_syncs};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);
/// A condition may need protocol time, so each such interval of a wait lets a held clock run one slot further. The run
/// records no wait of its clock that is this short.
const SLOT_GRANT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Deserialize)]
pub struct Endpoint {
    pub role: String,
    pub url: String,
    pid: Option<i32>,
}

#[derive(Deserialize)]
struct NodeStatus {
    ready: bool,
    slot: u64,
    run_time_ms: Option<f64>,
    saved_slot: u64,
}

/// A child process that is killed when it is dropped.
struct OwnedProcess(Child);

impl OwnedProcess {
    fn get_pid(&self) -> Pid {
        Pid::from_raw(self.0.id() as i32)
    }
}

impl Drop for OwnedProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The processes of one run. With one host, the coordinator starts the agent. With more, each is a `slotsim host`.
///
/// Until [`Cluster::wait_for_exit`], the clock runs only a few slots beyond the latest one that a call has named or
/// returned. A failure therefore cannot come too late, however fast the run is.
pub struct Cluster {
    slotsim_path: PathBuf,
    directory: PathBuf,
    host_count: usize,
    coordinator: Option<OwnedProcess>,
    agents: BTreeMap<usize, OwnedProcess>,
    http_client: ureq::Agent,
    ports: PortReservation,
    clock_hold: ClockHold,
    max_slot: u64,
}

impl Cluster {
    /// Creates `directory`, which receives the scenario, the logs, the hosts' disks and the run directory `run`.
    /// `run_options` are further options of `slotsim run`, separated by spaces.
    pub fn start(
        slotsim_path: &Path,
        directory: &Path,
        scenario: &Scenario,
        host_count: usize,
        run_options: &str,
    ) -> Result<Cluster> {
        fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        fs::write(directory.join("scenario.toml"), scenario.to_toml())?;
        let config = scenario.create_config(Default::default());
        // Failover can move every node to one host.
        let port_pair_count = if host_count > 1 { config.get_node_count() + 1 } else { 0 };
        let mut cluster = Cluster {
            slotsim_path: slotsim_path.into(),
            directory: directory.into(),
            host_count,
            coordinator: None,
            agents: BTreeMap::new(),
            http_client: ureq::Agent::config_builder().proxy(None).timeout_global(Some(STATUS_TIMEOUT)).build().into(),
            ports: PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), port_pair_count)?,
            clock_hold: ClockHold::new(std::path::absolute(directory.join("clock-hold"))?),
            max_slot: 0,
        };
        cluster.allow_slot(0)?;
        let mut arguments = format!("run scenario.toml --output run {run_options}");
        if let Some(address) = cluster.ports.get_addresses().first() {
            let hosts: Vec<_> = (1..=host_count).map(|number| format!("127.0.0.{number}")).collect();
            arguments += &format!(" --hosts {} --first-port {}", hosts.join(","), address.peer.port());
        }
        cluster.coordinator = Some(cluster.spawn_command(&arguments, "coordinator.log")?);
        if host_count > 1 {
            cluster.wait_until("the plan exists", |cluster| cluster.get_run_path().join("plan.json").exists())?;
            (0..host_count).try_for_each(|host| cluster.start_host(host))?;
        }
        Ok(cluster)
    }

    fn spawn_command(&self, arguments: &str, log_name: &str) -> Result<OwnedProcess> {
        let log = File::options().create(true).append(true).open(self.directory.join(log_name))?;
        let mut command = Command::new(&self.slotsim_path);
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        self.clock_hold.apply_to_command(&mut command);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.spawn().map(OwnedProcess).with_context(|| format!("cannot start {}", self.slotsim_path.display()))
    }

    pub fn get_run_path(&self) -> PathBuf {
        self.directory.join("run")
    }

    pub fn open_run(&self) -> Result<RunDirectory> {
        Ok(RunDirectory::open(&self.get_run_path())?)
    }

    /// Returns what `run` and every `resume` have printed.
    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.join("coordinator.log")).unwrap_or_default()
    }

    pub fn is_single_host(&self) -> bool {
        self.host_count == 1
    }

    pub fn list_running_hosts(&self) -> Vec<usize> {
        if self.is_single_host() { vec![0] } else { self.agents.keys().copied().collect() }
    }

    pub fn get_coordinator_pid(&self) -> Result<Pid> {
        Ok(self.coordinator.as_ref().context("no coordinator is running")?.get_pid())
    }

    pub fn find_agent_pid(&self, host: usize) -> Result<Pid> {
        let pid = match self.is_single_host() {
            true => list_children(self.get_coordinator_pid()?)?.pop(),
            false => self.agents.get(&host).map(OwnedProcess::get_pid),
        };
        pid.with_context(|| format!("host {host} is not running"))
    }

    /// Includes the nodes that are still starting, and the process that forks them.
    pub fn list_node_pids(&self, host: usize) -> Result<Vec<Pid>> {
        list_children(self.find_agent_pid(host)?)
    }

    /// Returns the pids of the agent and of its nodes.
    pub fn list_host_pids(&self, host: usize) -> Result<Vec<Pid>> {
        Ok([vec![self.find_agent_pid(host)?], self.list_node_pids(host)?].concat())
    }

    /// Returns the pid of each listening node of `host`, by node index.
    pub fn list_nodes(&self, host: usize) -> Result<BTreeMap<usize, Pid>> {
        let (children, endpoints) = (self.list_node_pids(host)?, self.read_endpoints().into_iter().enumerate());
        let pids = endpoints.filter_map(|(node, endpoint)| Some((node, Pid::from_raw(endpoint.pid?))));
        Ok(pids.filter(|(_, pid)| children.contains(pid)).collect())
    }

    /// Returns nothing while the file does not exist.
    pub fn read_endpoints(&self) -> Vec<Endpoint> {
        let bytes = fs::read(self.get_run_path().join("endpoints.json"));
        bytes.map_or(Vec::new(), |bytes| serde_json::from_slice(&bytes).expect("endpoints.json is replaced atomically"))
    }

    pub fn start_host(&mut self, host: usize) -> Result<()> {
        let arguments = format!("host run/bundle.json --index {host} --directory disks");
        self.agents.insert(host, self.spawn_command(&arguments, &format!("host-{host}.log"))?);
        Ok(())
    }

    /// Kills the agents of `hosts` at once, and waits until their nodes have ended too.
    pub fn kill_hosts(&mut self, hosts: &[usize]) -> Result<()> {
        let pids = hosts.iter().map(|&host| self.list_host_pids(host)).collect::<Result<Vec<_>>>()?;
        pids.iter().try_for_each(|pids| send_signal(&pids[..1], Signal::SIGKILL))?;
        self.agents.retain(|host, _| !hosts.contains(host));
        poll_value("the nodes have ended", || Ok((!pids.iter().flatten().any(|&pid| is_running(pid))).then_some(())))
    }

    /// Blocks the syncs of `host` until `wait_for_end` returns, which is called once the first one is blocked.
    pub fn stall_disk(&mut self, host: usize, wait_for_end: impl FnOnce(&mut Cluster) -> Result<()>) -> Result<()> {
        stall_syncs(&self.list_host_pids(host)?, |has_blocked_sync| {
            self.wait_until("a sync is blocked", |_| has_blocked_sync.load(Ordering::Relaxed))?;
            wait_for_end(self)
        })
    }

    pub fn erase_disk(&self, host: usize) -> Result<()> {
        Ok(fs::remove_dir_all(self.directory.join(format!("disks/host-{host}")))?)
    }

    pub fn kill_coordinator(&mut self) {
        self.coordinator = None;
    }

    /// Lets the clock run until `slot` is saved.
    pub fn allow_slot(&mut self, slot: u64) -> Result<()> {
        self.max_slot = self.max_slot.max(slot);
        Ok(self.clock_hold.hold_at_slot(self.max_slot + CLOCK_LEAD_SLOTS)?)
    }

    pub fn resume_run(&mut self) -> Result<()> {
        self.allow_slot(0)?;
        self.coordinator = Some(self.spawn_command("resume run", "coordinator.log")?);
        Ok(())
    }

    /// Returns the coordinator's exit status. It fails if `slots.csv` stops growing before then.
    pub fn wait_for_exit(&mut self) -> Result<i32> {
        let mut coordinator = self.coordinator.take().context("no coordinator is running")?;
        self.clock_hold.release_clock()?;
        let read_table_size = || fs::metadata(self.get_run_path().join("slots.csv")).map_or(0, |file| file.len());
        loop {
            let table_size = read_table_size();
            let status = poll_value("the run advances or ends", || {
                let status = coordinator.0.try_wait()?;
                Ok((status.is_some() || read_table_size() != table_size).then_some(status))
            })?;
            if let Some(status) = status {
                return status.code().with_context(|| format!("the coordinator ended with {status}"));
            }
        }
    }

    /// Polls `get_value` until it returns a value, and fails if the coordinator exits first.
    pub fn wait_for_value<T>(
        &mut self,
        condition: &str,
        mut get_value: impl FnMut(&Cluster) -> Option<T>,
    ) -> Result<T> {
        let mut granted_at = Instant::now();
        poll_value(condition, || {
            if granted_at.elapsed() >= SLOT_GRANT_INTERVAL {
                if self.fetch_first_status().is_some_and(|status| status.slot > self.max_slot) {
                    self.allow_slot(self.max_slot + 1)?;
                }
                granted_at = Instant::now();
            }
            if let Some(coordinator) = &mut self.coordinator
                && let Some(status) = coordinator.0.try_wait()?
            {
                bail!("the coordinator ended with {status} during the wait until {condition}:\n{}", self.read_log());
            }
            Ok(get_value(self))
        })
    }

    pub fn wait_until(&mut self, condition: &str, mut is_met: impl FnMut(&Cluster) -> bool) -> Result<()> {
        self.wait_for_value(condition, |cluster| is_met(cluster).then_some(()))
    }

    fn fetch_status(&self, endpoint: &Endpoint) -> Option<NodeStatus> {
        let mut response = self.http_client.get(format!("{}/v1/status", endpoint.url)).call().ok()?;
        serde_json::from_slice(&response.body_mut().read_to_vec().ok()?).ok()
    }

    fn fetch_first_status(&self) -> Option<NodeStatus> {
        self.read_endpoints().iter().find_map(|endpoint| self.fetch_status(endpoint))
    }

    /// Waits until no node has reported a later time of the clock for `duration`.
    pub fn wait_for_stall(&mut self, duration: Duration) -> Result<()> {
        let (mut time_ms, mut moved_at) = (None, Instant::now());
        self.wait_until("the clock stalls", |cluster| {
            let current_time_ms = cluster.fetch_first_status().and_then(|status| status.run_time_ms);
            if current_time_ms > time_ms {
                (time_ms, moved_at) = (current_time_ms, Instant::now());
            }
            moved_at.elapsed() >= duration
        })
    }

    /// Waits until the first node that answers has saved `min_slot`, and returns its saved slot.
    pub fn wait_for_saved_slot(&mut self, min_slot: u64) -> Result<u64> {
        self.allow_slot(min_slot)?;
        let mut next_slot = 0;
        while next_slot <= min_slot {
            next_slot = self.wait_for_value(&format!("slot {next_slot} is saved"), |cluster| {
                let status = cluster.fetch_first_status()?;
                (status.saved_slot >= next_slot).then_some(status.saved_slot + 1)
            })?;
        }
        self.allow_slot(next_slot - 1)?;
        Ok(next_slot - 1)
    }

    /// Waits until every node has saved `min_slot` and has repaired its shards.
    pub fn wait_until_ready(&mut self, min_slot: u64) -> Result<()> {
        self.allow_slot(min_slot)?;
        let mut ready_count = 0;
        self.wait_until("every node is ready", |cluster| {
            let is_ready = |endpoint: &&Endpoint| {
                let current_pid = endpoint.pid.filter(|&pid| is_running(Pid::from_raw(pid)));
                let status = current_pid.and_then(|_| cluster.fetch_status(endpoint));
                status.is_some_and(|status| status.ready && status.saved_slot >= min_slot)
            };
            let endpoints = cluster.read_endpoints();
            ready_count += endpoints.iter().skip(ready_count).take_while(is_ready).count();
            ready_count > 0 && ready_count == endpoints.len()
        })
    }
}

fn poll_value<T>(condition: &str, mut get_value: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let started_at = Instant::now();
    loop {
        if let Some(value) = get_value()? {
            return Ok(value);
        }
        ensure!(started_at.elapsed() < WAIT_TIMEOUT, "timed out after {WAIT_TIMEOUT:?} waiting until {condition}");
        sleep(POLL_INTERVAL);
    }
}
