//! What the caller of a run passes to the coordinator, and gets from it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use slotsim_clock::{ClockMode, Schedule};
use slotsim_control::plan::Plan;
use slotsim_results::{Findings, Progress};
use slotsim_types::Slot;

pub const DEFAULT_HOST_TIMEOUT: Duration = Duration::from_secs(120);
pub const DEFAULT_FAILOVER_TIMEOUT: Duration = Duration::from_secs(30);

/// What the coordinator tells its caller during a run.
#[derive(Clone, Debug)]
pub enum Notification {
    /// `bundle.json` is written. Without a `launcher`, the user starts the hosts.
    StartingHosts {
        launcher: Option<String>,
    },
    Listening {
        node_count: usize,
        duration: Duration,
        /// How long the remaining slots are expected to take on several hosts.
        estimate: Option<Duration>,
    },
    /// `slot` has been checked. It exceeds `final_slot` while nodes still save blocks or recover.
    Progress {
        slot: Slot,
        final_slot: Slot,
        results: Progress,
        findings: Box<Findings>,
    },
    /// The protocol clock stands still, and waits for this.
    Waiting(String),
    /// The other hosts wait for these most of the time.
    SlowHosts(Vec<String>),
    /// A change that is no failure.
    Notice(String),
    Warning(String),
    Stopping,
}

/// The cause for which the nodes were not started, such as an invalid option or a host's failed preflight.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(pub String);

impl From<anyhow::Error> for StartError {
    fn from(error: anyhow::Error) -> StartError {
        StartError(format!("{error:#}"))
    }
}

pub struct RunOptions<'a> {
    pub on_notification: &'a mut dyn FnMut(Notification),
    /// Once it is true, the nodes are stopped and the run is marked incomplete.
    pub interrupt: &'a Arc<AtomicBool>,
}

/// How the coordinator starts the hosts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum LaunchMethod {
    /// A shell command that runs its arguments once on every host, such as `srun`.
    Command(String),
    Ssh,
}

impl LaunchMethod {
    pub fn get_command(&self) -> &str {
        if let LaunchMethod::Command(command) = self { command } else { "ssh" }
    }
}

/// The machines of a run. The default is this machine's loopback interface.
#[derive(Clone, Debug, Default)]
pub struct Deployment {
    pub clock: ClockMode,
    pub schedule: Schedule,
    pub hosts: Vec<String>,
    /// The share of the nodes that each of `hosts` runs. Empty for equal shares.
    pub host_weights: Vec<u8>,
    /// The first port on each of `hosts`.
    pub first_port: u16,
    pub launcher: Option<LaunchMethod>,
    /// Where the hosts that `launcher` starts keep their data. The default is in the run directory.
    pub host_directory: Option<PathBuf>,
    /// How long the run waits for anything that does not answer. The default is [`DEFAULT_HOST_TIMEOUT`].
    pub host_timeout: Option<Duration>,
    /// How long a node or host may not answer before it is replaced. The default is [`DEFAULT_FAILOVER_TIMEOUT`].
    pub failover_timeout: Option<Duration>,
    /// The wall time between two checkpoints. `None` selects the supervisor's default.
    pub checkpoint_interval: Option<Duration>,
    /// Whether to run on the wall clock with fewer cores than the preflight's estimate.
    pub is_overload_allowed: bool,
}

impl Deployment {
    pub fn create_plan(&self) -> Plan {
        Plan {
            clock: self.clock,
            schedule: self.schedule,
            hosts: self.hosts.clone(),
            host_weights: self.host_weights.clone(),
            host_timeout: self.host_timeout.unwrap_or(DEFAULT_HOST_TIMEOUT),
            failover_timeout: self.failover_timeout.unwrap_or(DEFAULT_FAILOVER_TIMEOUT),
            checkpoint_interval: self.checkpoint_interval,
            is_overload_allowed: self.is_overload_allowed,
            ..Plan::default()
        }
    }
}

/// What differs from the previous start when the nodes start again. The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeploymentChanges {
    pub hosts: Option<Vec<String>>,
    pub first_port: Option<u16>,
    /// `Some(None)` if the user starts the hosts from now on.
    pub launcher: Option<Option<LaunchMethod>>,
    pub host_directory: Option<PathBuf>,
    /// The indices of the hosts whose copies of the replicated log are lost.
    pub lost_hosts: Vec<usize>,
    pub is_overload_allowed: bool,
    pub host_timeout: Option<Duration>,
    pub failover_timeout: Option<Duration>,
    pub checkpoint_interval: Option<Duration>,
}

impl DeploymentChanges {
    pub fn update_plan(&self, plan: &mut Plan) {
        // The plan of an earlier version may have no timeout.
        let select_timeout = |change: Option<_>, stored: Duration, default| {
            change.unwrap_or(if stored.is_zero() { default } else { stored })
        };
        plan.host_timeout = select_timeout(self.host_timeout, plan.host_timeout, DEFAULT_HOST_TIMEOUT);
        plan.failover_timeout = select_timeout(self.failover_timeout, plan.failover_timeout, DEFAULT_FAILOVER_TIMEOUT);
        plan.checkpoint_interval = self.checkpoint_interval.or(plan.checkpoint_interval);
        plan.is_overload_allowed |= self.is_overload_allowed;
    }

    /// Returns whether any change applies only to the launch of several hosts.
    pub(crate) fn has_launch_options(&self) -> bool {
        DeploymentChanges { lost_hosts: Vec::new(), ..self.clone() }.has_host_options()
    }

    /// Returns whether any change concerns the hosts of a live run.
    pub fn has_host_options(&self) -> bool {
        let DeploymentChanges { is_overload_allowed, host_timeout, failover_timeout, checkpoint_interval, .. } = *self;
        *self
            != DeploymentChanges {
                is_overload_allowed,
                host_timeout,
                failover_timeout,
                checkpoint_interval,
                ..DeploymentChanges::default()
            }
    }
}
