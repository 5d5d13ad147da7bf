//! Decides whether the hosts that answer may succeed the run's last generation, and from whose log they continue.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::cause::Cause;
use crate::generation::{Address, Generation, list_remaining_hosts};
use crate::settings::{HostIndex, ProcessId, Settings};
use crate::summary::LogSummary;

pub(crate) struct Answer<'a> {
    pub host: HostIndex,
    pub process: ProcessId,
    pub log: &'a LogSummary,
    pub has_started: bool,
}

/// The logs of the coordinator and of the hosts that answer it.
pub(crate) struct Survey<'a> {
    processes: BTreeMap<HostIndex, ProcessId>,
    coordinator: ProcessId,
    /// The logs that agree with all that the coordinator has seen committed. Its own is first.
    logs: Vec<(Address, &'a LogSummary)>,
    /// The hosts that have another log, and have acted on it.
    started_foreign_hosts: BTreeSet<HostIndex>,
}

impl<'a> Survey<'a> {
    pub fn new(coordinator: ProcessId, own_log: &'a LogSummary, hosts: impl Iterator<Item = Answer<'a>>) -> Survey<'a> {
        let logs = vec![(Address::Coordinator(coordinator), own_log)];
        let mut survey =
            Survey { processes: BTreeMap::new(), coordinator, logs, started_foreign_hosts: BTreeSet::new() };
        for Answer { host, process, log, has_started } in hosts {
            survey.processes.insert(host, process);
            if !log.conflicts_with(own_log) {
                survey.logs.push((Address::Host(host), log));
            } else if has_started {
                survey.started_foreign_hosts.insert(host);
            }
        }
        survey
    }

    /// Returns the log with the longest committed prefix.
    pub fn get_longest_log(&self) -> (Address, &'a LogSummary) {
        *self.logs.iter().min_by_key(|(_, log)| Reverse(log.committed_length)).expect("the coordinator has a log")
    }

    /// Returns the logs that can contain the longest committed prefix, the one with the highest rank first.
    pub fn list_ranked_logs(&self) -> Vec<(Address, &'a LogSummary)> {
        let (_, longest_log) = self.get_longest_log();
        let mut logs = Vec::from_iter(self.logs.iter().copied().filter(|(_, log)| log.can_extend(longest_log)));
        logs.sort_by_key(|(_, log)| Reverse(log.get_rank()));
        logs
    }

    pub fn get_latest_log(&self) -> &'a LogSummary {
        self.list_ranked_logs()[0].1
    }

    pub fn get_highest_number(&self) -> u64 {
        self.logs.iter().map(|(_, log)| log.get_last_generation().number).max().unwrap_or(0)
    }

    /// Fails unless sealing these hosts ends every generation of `latest_log` that may have started, and reveals all that
    /// it has committed. The user has accepted the loss of whatever only the `declared_lost_hosts` know.
    pub fn check_quorum(
        &self,
        settings: &Settings,
        latest_log: &LogSummary,
        declared_lost_hosts: &BTreeSet<HostIndex>,
    ) -> Result<(), Cause> {
        self.check_single_timeline()?;
        let mut missing_hosts = BTreeSet::new();
        let list_silent_hosts = |generation: Option<&Generation>| {
            let hosts = list_remaining_hosts(settings, generation).into_iter();
            BTreeSet::from_iter(
                hosts.filter(|it| !self.processes.contains_key(it) && !declared_lost_hosts.contains(it)),
            )
        };
        for generation in latest_log.started_generation.iter().chain(&latest_log.later_generations) {
            // A new process may run from an old copy, so it is no witness. Among all hosts, one current disk is enough.
            if !is_majority(generation, |voter| self.is_same_process(generation, voter)) {
                missing_hosts.extend(list_silent_hosts(Some(generation)));
            }
        }
        let damaged_hosts = self.logs.iter().filter(|(_, log)| log.is_damaged).filter_map(|(it, _)| it.get_host());
        let damaged_hosts = &damaged_hosts.collect() - declared_lost_hosts;
        let Some(generation) = &latest_log.started_generation else {
            return match list_silent_hosts(None) {
                silent_hosts if !silent_hosts.is_empty() => Err(Cause::SilentHosts(silent_hosts)),
                _ if !damaged_hosts.is_empty() => Err(Cause::DamagedLog(damaged_hosts)),
                _ => Ok(()),
            };
        };
        let is_declared_lost = |voter| matches!(voter, Address::Host(host) if declared_lost_hosts.contains(&host));
        let is_accounted_for = |voter| self.has_generation(generation, voter) || is_declared_lost(voter);
        if !is_majority(generation, is_accounted_for) {
            let voters = generation.list_voters().into_iter().filter(|&voter| !is_accounted_for(voter));
            missing_hosts.extend(voters.filter_map(Address::get_host));
        }
        let is_foreign =
            |host: &HostIndex| self.processes.contains_key(host) && self.find_log(Address::Host(*host)).is_none();
        match BTreeSet::from_iter(missing_hosts.iter().copied().filter(is_foreign)) {
            _ if missing_hosts.is_empty() => Ok(()),
            foreign_hosts if !foreign_hosts.is_empty() => Err(Cause::OtherTimeline(foreign_hosts)),
            _ if missing_hosts.is_subset(&damaged_hosts) => Err(Cause::DamagedLog(missing_hosts)),
            _ => Err(Cause::NoMajority(&missing_hosts - &damaged_hosts)),
        }
    }

    /// Fails if the hosts have two continuations of the coordinator's log, or one runs in another timeline.
    fn check_single_timeline(&self) -> Result<(), Cause> {
        let (_, longest_log) = self.get_longest_log();
        let conflicts = self.logs.iter().filter(|(_, log)| log.conflicts_with(longest_log));
        let hosts = &self.started_foreign_hosts | &conflicts.filter_map(|(address, _)| address.get_host()).collect();
        if hosts.is_empty() { Ok(()) } else { Err(Cause::OtherTimeline(hosts)) }
    }

    fn is_same_process(&self, generation: &Generation, voter: Address) -> bool {
        match voter {
            Address::Host(host) => self.processes.get(&host) == generation.members.get(&host),
            Address::Coordinator(process) => process == self.coordinator,
        }
    }

    /// Returns whether `voter`, or the process that has taken its place, has `generation` in an undamaged log.
    fn has_generation(&self, generation: &Generation, voter: Address) -> bool {
        let address = voter.get_host().map_or(Address::Coordinator(self.coordinator), Address::Host);
        self.find_log(address).is_some_and(|log| !log.is_damaged && log.has_generation(generation.id))
    }

    fn find_log(&self, address: Address) -> Option<&'a LogSummary> {
        self.logs.iter().find(|(owner, _)| *owner == address).map(|&(_, log)| log)
    }
}

fn is_majority(generation: &Generation, is_counted: impl Fn(Address) -> bool) -> bool {
    let voters = generation.list_voters();
    voters.iter().filter(|&&voter| is_counted(voter)).count() > voters.len() / 2
}
