//! The failures that a trial injects, and their seeded schedule.

use std::fmt;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use nix::sys::signal::Signal;

use super::cluster::Cluster;
use super::processes::{is_running, send_signal, stop_processes};

/// With fewer hosts, each has a third of the validators or more, and the loss of its disk exceeds the fault model.
const MIN_HOST_COUNT_FOR_DISK_LOSS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum InjectionKind {
    /// Stops a node for less than the failover timeout.
    StopNode,
    /// Stops every node of a host, but not its agent, for longer than the failover timeout.
    StopAllNodes,
    /// Stops an agent for less than the failover timeout.
    StopAgent,
    /// Stops an agent and its nodes for less than the failover timeout.
    StopHost,
    /// Stops the coordinator for longer than the failover timeout.
    StopCoordinator,
    /// Blocks every disk sync of a host for longer than the failover timeout.
    StallDisk,
    /// Kills a node.
    KillNode,
    /// Stops a node until its agent replaces it.
    HangNode,
    /// Kills an agent and its nodes, and starts it again.
    RestartHost,
    /// The same, with an empty disk.
    EraseHost,
    /// Kills an agent and its nodes permanently.
    DestroyHost,
    /// Stops an agent and its nodes until the nodes have moved, and then continues them.
    HangHost,
    /// Kills the coordinator, and resumes the run.
    KillCoordinator,
    /// Kills every process, and resumes the run.
    KillAll,
}

/// The expected reaction to a failure.
#[derive(Clone, Debug, PartialEq)]
pub enum Reaction {
    /// The clock waits, and no process starts again.
    Wait,
    /// Nodes restart on their host.
    Restart,
    Failover {
        moved_nodes: Vec<usize>,
    },
}

impl InjectionKind {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().into()
    }

    fn removes_host(self) -> bool {
        matches!(self, InjectionKind::DestroyHost | InjectionKind::HangHost)
    }

    fn loses_disk(self) -> bool {
        self.removes_host() || self == InjectionKind::EraseHost
    }

    /// Draws a running host. One that loses its disk has less than a third of the validators.
    pub(super) fn draw_host(self, cluster: &Cluster, random: &mut Rng) -> Result<usize> {
        let validator_count = cluster.read_endpoints().iter().filter(|endpoint| endpoint.role == "validator").count();
        let mut hosts = Vec::new();
        for host in cluster.list_running_hosts() {
            if !self.loses_disk() || 3 * cluster.list_nodes(host)?.range(..validator_count).count() < validator_count {
                hosts.push(host);
            }
        }
        random.choice(hosts).context("no host has less than a third of the validators")
    }

    /// Returns once the failure has ended, or the run has replaced the failed processes.
    pub(super) fn apply_to_host(
        self,
        cluster: &mut Cluster,
        host: usize,
        failover_timeout: Duration,
        random: &mut Rng,
    ) -> Result<Reaction> {
        use InjectionKind::*;
        let short_duration = failover_timeout.mul_f64(0.1 + 0.3 * random.f64());
        let long_duration = failover_timeout + short_duration;
        let (node, node_pid) = random.choice(cluster.list_nodes(host)?).context("the host has no running node")?;
        match self {
            StopNode => stop_processes(&[node_pid], short_duration)?,
            StopAllNodes => stop_processes(&cluster.list_node_pids(host)?, long_duration)?,
            StopAgent => stop_processes(&[cluster.find_agent_pid(host)?], short_duration)?,
            StopHost => stop_processes(&cluster.list_host_pids(host)?, short_duration)?,
            StopCoordinator => stop_processes(&[cluster.get_coordinator_pid()?], long_duration)?,
            StallDisk => cluster.stall_disk(host, |_| {
                sleep(long_duration);
                Ok(())
            })?,
            KillNode | HangNode => {
                send_signal(&[node_pid], if self == KillNode { Signal::SIGKILL } else { Signal::SIGSTOP })?;
                cluster.wait_until(&format!("node {node} has ended"), |_| !is_running(node_pid))?;
                return Ok(Reaction::Restart);
            }
            RestartHost | EraseHost => return restart_host(cluster, host, self == EraseHost),
            DestroyHost | HangHost => return remove_host(cluster, host, self == HangHost),
            KillCoordinator | KillAll => {
                // The coordinator of a single host takes its agent and nodes with it.
                let kills_hosts = self == KillAll && !cluster.is_single_host();
                let hosts = if kills_hosts { cluster.list_running_hosts() } else { Vec::new() };
                cluster.kill_coordinator();
                cluster.kill_hosts(&hosts)?;
                sleep(short_duration);
                hosts.iter().try_for_each(|&host| cluster.start_host(host))?;
                cluster.resume_run()?;
                if kills_hosts || cluster.is_single_host() {
                    return Ok(Reaction::Restart);
                }
            }
        }
        Ok(Reaction::Wait)
    }
}

/// A restart whose recovery the next failure interrupts.
pub(super) struct EarlierFailure {
    kind: InjectionKind,
    host: usize,
}

impl EarlierFailure {
    /// Draws one that leaves the agent of `next_host` running, for the next failure.
    pub fn draw_failure(cluster: &Cluster, next_host: usize, random: &mut Rng) -> EarlierFailure {
        let other_hosts = Vec::from_iter(cluster.list_running_hosts().into_iter().filter(|&host| host != next_host));
        let host = random.choice(other_hosts).unwrap_or(next_host);
        let restarts_host = host != next_host && random.bool();
        EarlierFailure { kind: if restarts_host { InjectionKind::RestartHost } else { InjectionKind::KillNode }, host }
    }

    /// Returns while the nodes start, or one slot later.
    pub fn apply_to_cluster(&self, cluster: &mut Cluster, failover_timeout: Duration, random: &mut Rng) -> Result<()> {
        self.kind.apply_to_host(cluster, self.host, failover_timeout, random)?;
        // On one host, the next failure must find the new process of the node.
        if random.bool() || cluster.list_running_hosts().len() == 1 {
            let saved_slot = cluster.wait_for_saved_slot(0)?;
            cluster.wait_for_saved_slot(saved_slot + 1)?;
        }
        Ok(())
    }
}

impl fmt::Display for EarlierFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} (host {})", self.kind.get_name(), self.host)
    }
}

fn restart_host(cluster: &mut Cluster, host: usize, erases_disk: bool) -> Result<Reaction> {
    cluster.kill_hosts(&[host])?;
    if erases_disk {
        cluster.erase_disk(host)?;
    }
    // The coordinator restarts the agent of a single host.
    if !cluster.is_single_host() {
        cluster.start_host(host)?;
    }
    Ok(Reaction::Restart)
}

fn remove_host(cluster: &mut Cluster, host: usize, returns_later: bool) -> Result<Reaction> {
    let (old_endpoints, pids) = (cluster.read_endpoints(), cluster.list_host_pids(host)?);
    let moved_nodes: Vec<_> = cluster.list_nodes(host)?.into_keys().collect();
    send_signal(&pids, if returns_later { Signal::SIGSTOP } else { Signal::SIGKILL })?;
    cluster.wait_until(&format!("endpoints.json shows that the nodes of host {host} have moved"), |cluster| {
        let endpoints = cluster.read_endpoints();
        moved_nodes.iter().all(|&node| endpoints[node].url != old_endpoints[node].url)
    })?;
    if returns_later {
        let saved_slot = cluster.wait_for_saved_slot(0)?;
        cluster.wait_for_saved_slot(saved_slot + 1)?;
        send_signal(&pids, Signal::SIGCONT)?;
        cluster
            .wait_until("the returned host has ended its nodes", |_| !pids[1..].iter().any(|&pid| is_running(pid)))?;
    }
    cluster.kill_hosts(&[host])?;
    cluster.erase_disk(host)?;
    Ok(Reaction::Failover { moved_nodes })
}

/// Returns `count` slots in increasing order, each with a failure. No kind repeats before all possible `kinds` are used.
pub(super) fn draw_schedule(
    kinds: &[InjectionKind],
    count: u64,
    slot_count: u64,
    mut host_count: usize,
    random: &mut Rng,
) -> Result<Vec<(u64, InjectionKind)>> {
    let interval = slot_count / count.saturating_add(1);
    ensure!(interval >= 2 * super::SETTLING_SLOTS, "{count} failures do not fit in {slot_count} slots");
    let (mut schedule, mut unused_kinds) = (Vec::new(), Vec::new());
    for index in 0..count {
        let is_possible = |kind: &InjectionKind| !kind.loses_disk() || host_count >= MIN_HOST_COUNT_FOR_DISK_LOSS;
        unused_kinds.retain(is_possible);
        if unused_kinds.is_empty() {
            unused_kinds.extend(kinds.iter().copied().filter(is_possible));
            random.shuffle(&mut unused_kinds);
        }
        let kind = unused_kinds.pop().with_context(|| {
            format!("the loss of a disk needs {MIN_HOST_COUNT_FOR_DISK_LOSS} hosts, and {host_count} remain")
        })?;
        host_count -= usize::from(kind.removes_host());
        schedule.push((index * interval + random.u64(interval / 4..interval * 3 / 4), kind));
    }
    Ok(schedule)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_follows_from_the_seed_and_keeps_three_hosts() {
        let draw = |seed, host_count| {
            draw_schedule(InjectionKind::value_variants(), 40, 2000, host_count, &mut Rng::with_seed(seed)).unwrap()
        };
        assert_eq!(draw(1, 5), draw(1, 5));
        assert_ne!(draw(1, 5), draw(2, 5));
        assert_eq!(draw(1, 5).iter().filter(|(_, kind)| kind.removes_host()).count(), 2);
        assert!(!draw(1, 1).iter().any(|(_, kind)| kind.loses_disk()));
    }
}
