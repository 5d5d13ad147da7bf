//! Why a recovery waits, or a run stops.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use slotsim_types::{NodeId, Stake};

use crate::entry::{LossCause, RestartCause};
use crate::settings::HostIndex;

/// The lost nodes of each host.
pub type HostLosses = BTreeMap<HostIndex, BTreeMap<NodeId, LossCause>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Cause {
    #[error("no answer from {}", format_hosts(.0))]
    SilentHosts(BTreeSet<HostIndex>),
    /// These hosts do not answer, or answer without the run's log.
    #[error(
        "the run's log has no majority without the data of {hosts}; start each with its latest directory, and pass a host \
         to `resume --lost-hosts` only if its data is destroyed",
        hosts = format_hosts(.0)
    )]
    NoMajority(BTreeSet<HostIndex>),
    #[error(
        "no host has the run's log; pass the directory with the hosts' data as --host-directory, or as --directory of \
         `slotsim host`"
    )]
    NoLog(BTreeSet<HostIndex>),
    /// A majority needs the logs of these hosts, which have lost durable entries.
    #[error(
        "supervisor.log or supervisor.inputs of {hosts} is damaged, and the run's log has no majority without it; restore \
         these files, or pass each such host to `resume --lost-hosts` to continue from the entries that remain",
        hosts = format_hosts(.0)
    )]
    DamagedLog(BTreeSet<HostIndex>),
    #[error(
        "the data of {hosts} is from another timeline of the run; restore all directories from the same one",
        hosts = format_hosts(.0)
    )]
    OtherTimeline(BTreeSet<HostIndex>),
    #[error("{}, or the run's log is an old copy; restore all files from one backup, or delete those stores", format_losses(.0))]
    ForeignStores(HostLosses),
    #[error(
        "{count} validators would be lost, unrepaired, Byzantine or about to lose their disks, and the limit is {limit} \
         ({}); no replay is possible, because {restart_cause}; {}start each host with its latest directory, not an old copy",
        format_losses(.losses),
        if *.restart_cause == RestartCause::OtherBuild { "resume with that build, and " } else { "" }
    )]
    TooManyLosses { count: Stake, limit: Stake, losses: HostLosses, restart_cause: RestartCause },
    #[error("{error} ({}); start each host with its latest directory, not an old copy", format_losses(.losses))]
    TooFewShards { error: String, losses: HostLosses },
    /// The stores of these hosts, or else the coordinator's events, have passed the bound.
    #[error(
        "{data} later than the run's log allows, so the log is an old copy; restore all files from one backup of the \
         stopped run",
        data = if .0.is_empty() { "the recording is".into() } else { format!("stores of {} are", format_hosts(.0)) }
    )]
    OutdatedLog(BTreeSet<HostIndex>),
    #[error(
        "a running coordinator, standby or later joined host has seen entries of the run's log that the known hosts lack, so \
         these are old copies; resume with the latest directories and bundle.json, or stop that process and resume without \
         those entries"
    )]
    LostEntries,
    #[error(
        "another coordinator has completed the run on {hosts}, and its run directory has the results; to repeat the end of the \
         run, restore the hosts too, each into an empty directory",
        hosts = format_hosts(.0)
    )]
    RunComplete(BTreeSet<HostIndex>),
    #[error(
        "another coordinator still runs {hosts}, so the hosts in --lost-hosts may continue the run with it; stop that \
         coordinator and those hosts first",
        hosts = format_hosts(.0)
    )]
    OtherCoordinator(BTreeSet<HostIndex>),
    #[error("another coordinator has taken over the run")]
    Replaced,
}

impl Cause {
    /// Returns the hosts that the message names.
    pub fn list_hosts(&self) -> BTreeSet<HostIndex> {
        match self {
            Cause::SilentHosts(hosts)
            | Cause::NoMajority(hosts)
            | Cause::NoLog(hosts)
            | Cause::DamagedLog(hosts)
            | Cause::RunComplete(hosts)
            | Cause::OtherCoordinator(hosts)
            | Cause::OtherTimeline(hosts)
            | Cause::OutdatedLog(hosts) => hosts.clone(),
            Cause::TooManyLosses { losses, .. } | Cause::TooFewShards { losses, .. } | Cause::ForeignStores(losses) => {
                losses.keys().copied().collect()
            }
            Cause::LostEntries | Cause::Replaced => BTreeSet::new(),
        }
    }
}

fn format_hosts(hosts: &BTreeSet<HostIndex>) -> String {
    Vec::from_iter(hosts.iter().map(|host| format!("host {host}"))).join(", ")
}

fn format_losses(losses: &HostLosses) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    for (host, nodes) in losses {
        nodes.values().for_each(|cause| *counts.entry((host, cause)).or_default() += 1);
    }
    let format_count = |((host, cause), count)| match (cause, count) {
        (&LossCause::HostSilent, _) => format!("host {host} does not answer"),
        (_, 1) => format!("1 store of host {host} is {cause}"),
        _ => format!("{count} stores of host {host} are {cause}"),
    };
    Vec::from_iter(counts.into_iter().map(format_count)).join(", ")
}
