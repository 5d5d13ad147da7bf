//! The constants of a run that the supervisor needs.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use slotsim_types::{Config, Nanos, NodeId, ProtocolTime, Slot, Stake, Stakes};

/// The interval between two [`Input::Tick`](crate::Input::Tick).
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// A replay repeats at most this much of the run, and the time that a checkpoint takes to complete.
pub const DEFAULT_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(20);

/// Within this time, a running host or coordinator that an old copy of the log does not know reaches the restored hosts.
pub const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);

/// Bounds the protocol time between two checkpoints of a run with retention, however fast it is. Stores keep their expired
/// shards until a later checkpoint is complete.
#[derive(Clone, Copy, Debug)]
pub struct CheckpointSpacing {
    /// A checkpoint is due this long after the previous one.
    pub due_duration: Nanos,
    /// The clock waits this long after a checkpoint until the next has begun, which follows the completion of the former.
    pub max_duration: Nanos,
}

impl CheckpointSpacing {
    pub fn new(config: &Config) -> Option<CheckpointSpacing> {
        let slot_count = (config.custody_retention_slots? / 4).clamp(64, 512);
        let [due_duration, max_duration] =
            [slot_count, slot_count + slot_count / 4].map(|count| count as Nanos * config.timing.slot_duration);
        Some(CheckpointSpacing { due_duration, max_duration })
    }
}

/// The position of a host in `--hosts`. The hosts that join get the following indices, and none is used twice.
pub type HostIndex = usize;
/// A random number that a process draws at its start.
pub type ProcessId = u64;

/// A host that was added to the running run. It is a *spare* until a generation has it as a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinedHost {
    /// Random, so that a repeated request gets the same index.
    pub id: u64,
    pub name: String,
    pub address: SocketAddr,
}

/// `resume` can give a host another name and address than the log has.
impl PartialEq for JoinedHost {
    fn eq(&self, other: &JoinedHost) -> bool {
        self.id == other.id
    }
}

/// Describes the run.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub validator_count: u32,
    /// `None` if they are equal.
    pub stakes: Option<Stakes>,
    /// The index of the first host that joins.
    pub initial_host_count: usize,
    /// The hosts that this process knows to have joined.
    pub joined_hosts: Vec<JoinedHost>,
    /// The hosts before the log's first entry.
    pub hosts: BTreeSet<HostIndex>,
    /// The host of each node before the log's first entry.
    pub node_hosts: Vec<HostIndex>,
    pub is_wall_clock: bool,
    /// The last slot that the run's recorded events show as saved. Only the coordinator has it.
    pub saved_slot: Slot,
}

#[derive(Clone, Debug)]
pub struct CoordinatorSettings {
    /// How long a host may be silent before a generation starts without it.
    pub failover_timeout: Duration,
    /// How long a recovery may make no progress before the run stops.
    pub host_timeout: Duration,
    /// Whether the wait for the first answer of each host has no timeout, because the user starts the hosts.
    pub is_start_manual: bool,
    /// How long a host may still answer clients after the members of a new generation have fenced it.
    pub lease_duration: Duration,
    /// How long some host must have run before a stopped run continues, and for how long another coordinator must have been
    /// silent before `declared_lost_hosts` are left out. See [`WITNESS_TIMEOUT`].
    pub witness_timeout: Duration,
    /// `--lost-hosts`: this coordinator's first generation does not need the logs of these hosts.
    pub declared_lost_hosts: BTreeSet<HostIndex>,
    /// These hosts hand over their nodes without having asked for that.
    pub surplus_hosts: BTreeSet<HostIndex>,
    /// A protocol time that the run's recorded events have reached.
    pub reached_time: Option<ProtocolTime>,
    /// `None` on the wall clock.
    pub replay: Option<ReplaySettings>,
    /// `--standby`: it only polls, until the hosts have heard no coordinator for `failover_timeout`.
    pub is_standby: bool,
    /// The coordinator's directory has no record of the run's progress, so a log without a generation does not show a new run.
    pub is_from_bundle: bool,
}

#[derive(Clone, Debug)]
pub struct ReplaySettings {
    /// Only the build that has run the nodes since a checkpoint can replay them.
    pub build: String,
    pub checkpoint_interval: Duration,
    pub checkpoint_spacing: Option<CheckpointSpacing>,
    /// Whether the only host uses the run directory, so that a copy of the coordinator's part would gain nothing.
    pub is_directory_shared: bool,
}

impl Settings {
    pub(crate) fn get_total_stake(&self) -> Stake {
        self.stakes.as_ref().map_or(self.validator_count.into(), Stakes::get_total)
    }

    /// Returns the stake of the validators among `nodes`, which are distinct.
    pub(crate) fn sum_stake<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> Stake {
        let get_stake =
            |&node| self.stakes.as_ref().map_or(self.is_validator(node).into(), |stakes| stakes.get_stake(node));
        nodes.into_iter().map(get_stake).sum()
    }

    /// Returns W = ceil(N/3).
    pub(crate) fn get_witness_threshold(&self) -> Stake {
        self.get_total_stake().div_ceil(3)
    }

    /// Returns N - Q, the stake that need not have voted for a saved block.
    pub(crate) fn get_max_lagging_stake(&self) -> Stake {
        self.get_total_stake() / 3
    }

    pub(crate) fn is_validator(&self, node: NodeId) -> bool {
        node.0 < self.validator_count
    }
}

pub(crate) fn convert_to_ticks(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(TICK_INTERVAL.as_nanos()).try_into().unwrap_or(u64::MAX)
}
