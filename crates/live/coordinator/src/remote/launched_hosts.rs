//! Runs the launcher, and runs it again for the machines whose hosts have failed.

use std::collections::BTreeMap;
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use slotsim_channel::generate_random_bytes;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::resolve_host;
use slotsim_control::layout::Layout;
use slotsim_control::machines::{LaunchOrigin, MachineTask};
use slotsim_control::plan::Plan;
use slotsim_supervisor::HostIndex;

use super::cluster_client::ClusterClient;
use super::launcher::Launcher;
use super::program_path::remove_program_copy;

/// The delay after a launch doubles up to the maximum, and starts again if a host has outlasted twice that.
const MIN_LAUNCH_DELAY: Duration = Duration::from_secs(5);
const MAX_LAUNCH_DELAY: Duration = Duration::from_secs(300);
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);

/// A launcher with the hosts of each of its machines.
pub struct Launch {
    pub launcher: Launcher,
    /// `None` if some hosts already run.
    pub assignment: Option<Vec<Vec<HostIndex>>>,
}

#[derive(Default)]
struct Machine {
    hosts: Vec<HostIndex>,
    /// The id with which its next host joins.
    join_id: Option<u64>,
    /// The time of the last launch after a failure, and the delay until the next.
    relaunch: Option<(Instant, Duration)>,
}

pub struct LaunchedHosts {
    launcher: Launcher,
    layout: Layout,
    /// In the order of the launcher's machines.
    machines: Vec<Machine>,
    /// The hosts that this coordinator has started before its clock runs, each with its answer count at that launch. It is
    /// `None` after a second launch, so that a host that always exits lets the start time out.
    launched_hosts: BTreeMap<HostIndex, Option<u64>>,
    /// Whether `machines` has the hosts of the run's log. A host that the user adds later is not the launcher's.
    has_logged_hosts: bool,
    /// Each with the hosts for which the start of the run needs it.
    children: Vec<(Child, Vec<HostIndex>)>,
}

impl Machine {
    fn create_join_task(&mut self, name: &str, plan: &Plan) -> Result<MachineTask> {
        let id = *self.join_id.get_or_insert(u64::from_le_bytes(generate_random_bytes()?));
        let origin = LaunchOrigin { coordinator_id: plan.coordinator_id, generation_number: plan.generation.number };
        Ok(MachineTask::Join { id, name: name.into(), ip: resolve_host(name)?, origin })
    }

    /// Returns what the machine must run. A host that has handed over its nodes is not replaced.
    fn find_task(&mut self, name: &str, client: &ClusterClient, plan: &Plan) -> Result<Option<MachineTask>> {
        if let Some(host) = self.join_id.and_then(|id| client.cluster.find_joined_host(id)) {
            (self.hosts, self.join_id) = (vec![host], None);
        }
        let is_remaining = |host: &HostIndex| !plan.membership.lost_hosts.contains_key(host);
        if self.hosts.iter().any(is_remaining) {
            // A host that only does not answer may still run.
            let has_exited =
                |host: &HostIndex| is_remaining(host) && client.get_contact(*host).is_refusing_connections();
            let hosts = Vec::from_iter(self.hosts.iter().copied().filter(has_exited));
            return Ok((!hosts.is_empty()).then_some(MachineTask::Run(hosts)));
        }
        // No host can join the final check.
        match plan.is_stop_requested || self.hosts.first().is_some_and(|&host| has_handed_over(plan, host)) {
            true => Ok(None),
            false => self.create_join_task(name, plan).map(Some),
        }
    }
}

/// Returns whether `host` has left under this coordinator without a failure.
fn has_handed_over(plan: &Plan, host: HostIndex) -> bool {
    let mut generations = plan.log.iter().flat_map(|log| &log.lineage.generations);
    generations
        .find(|(generation, _)| generation.excluded_hosts.contains(&host))
        .is_some_and(|(generation, start)| generation.coordinator == plan.coordinator_id && start.placement.is_planned)
}

impl LaunchedHosts {
    pub fn start(
        Launch { launcher, assignment }: Launch,
        layout: &Layout,
        client: &ClusterClient,
    ) -> Result<LaunchedHosts> {
        let create_machine = |hosts| Machine { hosts, ..Machine::default() };
        let mut machines = Vec::from_iter(assignment.into_iter().flatten().map(create_machine));
        let create_task = |(machine, name): (&mut Machine, &String)| match machine.hosts.is_empty() {
            // The run needs no machine without a host, and its replacement reports the error later.
            true => machine.create_join_task(name, &client.get_plan()).unwrap_or(MachineTask::Run(Vec::new())),
            false => MachineTask::Run(machine.hosts.clone()),
        };
        let tasks = machines.iter_mut().zip(&launcher.machines).map(create_task).collect::<Vec<_>>();
        // `resume` continues without a machine that `ssh` cannot reach, as it does after any failure of a host.
        let is_required = !client.get_plan().may_have_run();
        let host_lists = machines.iter().zip(&tasks).filter(|it| *it.1 != MachineTask::Run(Vec::new()));
        let host_lists = host_lists.map(|(machine, _)| machine.hosts.clone());
        let mut required_hosts = match launcher.is_ssh() {
            true => Vec::from_iter(host_lists.filter(|_| is_required)),
            false => vec![client.get_plan().iter_members().collect()],
        }
        .into_iter();
        let children = if tasks.is_empty() {
            Vec::new()
        } else {
            launcher.spawn_tasks(layout, &mut client.lock_bundle(), tasks)?
        };
        let children = children.into_iter().map(|child| (child, required_hosts.next().unwrap_or_default())).collect();
        let launched_hosts = machines.iter().flat_map(|machine| &machine.hosts).map(|&host| (host, Some(0))).collect();
        machines.resize_with(launcher.machines.len(), Machine::default);
        Ok(LaunchedHosts {
            launcher,
            layout: layout.clone(),
            machines,
            launched_hosts,
            has_logged_hosts: false,
            children,
        })
    }

    /// Returns the status of a process that the start of the run needs, if one has ended. No process is needed for a host
    /// that `is_answering`, which a killed command may have launched.
    pub fn find_early_exit(&mut self, is_answering: impl Fn(HostIndex) -> bool) -> Result<Option<ExitStatus>> {
        let mut children = self.children.iter_mut().filter(|(_, hosts)| !hosts.iter().copied().all(&is_answering));
        Ok(children.find_map(|(child, _)| child.try_wait().transpose()).transpose()?)
    }

    /// Replaces failed hosts on a thread until `hosts` is dropped, because the final check blocks the caller while it waits for
    /// one. Returns the messages for the user.
    pub fn start_supervision(hosts: &Arc<Mutex<LaunchedHosts>>, client: Arc<ClusterClient>) -> Receiver<String> {
        let ((sender, messages), hosts) = (mpsc::channel(), Arc::downgrade(hosts));
        thread::spawn(move || {
            while let Some(messages) = hosts.upgrade().map(|hosts| hosts.lock().replace_failed_hosts(&client)) {
                messages.into_iter().for_each(|message| _ = sender.send(message));
                sleep(SUPERVISION_INTERVAL);
            }
        });
        messages
    }

    /// Starts the hosts that have exited again, and a new one on each machine whose host is lost. Returns messages for the user.
    fn replace_failed_hosts(&mut self, client: &ClusterClient) -> Vec<String> {
        let (plan, mut messages) = (client.get_plan(), Vec::new());
        if client.is_interrupted() || plan.is_released {
            return messages;
        }
        if !self.has_logged_hosts {
            self.assign_known_hosts(client, &plan);
            self.has_logged_hosts = plan.is_admitted();
        }
        let is_running = plan.genesis_monotonic_time.is_some() && !plan.is_interrupted;
        let tasks = match plan.is_admitted() {
            false => self.list_start_tasks(client, &plan),
            true if plan.genesis_monotonic_time.is_none() && !plan.is_stop_requested => {
                self.list_start_tasks(client, &plan)
            }
            true if is_running && plan.clock != ClockMode::Wall => {
                let mut report_error = |error| {
                    messages.push(format!("the launcher cannot replace a host: {error:#}"));
                    MachineTask::Run(Vec::new())
                };
                self.list_replacement_tasks(client, &plan)
                    .into_iter()
                    .map(|it| it.unwrap_or_else(&mut report_error))
                    .collect()
            }
            true => return messages,
        };
        let machines = self.launcher.machines.iter().zip(&tasks);
        let names = Vec::from_iter(machines.filter(|it| *it.1 != MachineTask::Run(Vec::new())).map(|it| it.0.as_str()));
        if names.is_empty() {
            return messages;
        }
        messages.push(match self.launcher.spawn_tasks(&self.layout, &mut client.lock_bundle(), tasks.clone()) {
            Ok(children) => {
                self.children.extend(children.into_iter().map(|child| (child, Vec::new())));
                format!("the launcher starts a host again on {}", names.join(", "))
            }
            Err(error) => format!("{error:#}"),
        });
        messages
    }

    /// The admission may need hosts that have exited while others run, or that only the hosts' logs have named. A host that has
    /// answered since its launch, and has then exited without an error, starts once more.
    fn list_start_tasks(&mut self, client: &ClusterClient, plan: &Plan) -> Vec<MachineTask> {
        let mut must_start = |&host: &HostIndex| {
            let contact = client.get_contact(host);
            if plan.membership.lost_hosts.contains_key(&host) || !contact.is_refusing_connections() {
                return false;
            }
            let answer_count = match self.launched_hosts.get(&host) {
                None => Some(contact.answer_count),
                Some(&Some(count)) if contact.answer_count > count && contact.exit_cause.is_none() => None,
                Some(_) => return false,
            };
            self.launched_hosts.insert(host, answer_count);
            true
        };
        let create_task = |machine: &mut Machine| {
            let hosts = Vec::from_iter(machine.hosts.iter().copied().filter(&mut must_start));
            machine.relaunch = machine.relaunch.or((!hosts.is_empty()).then(|| (Instant::now(), MIN_LAUNCH_DELAY)));
            MachineTask::Run(hosts)
        };
        self.machines.iter_mut().map(create_task).collect()
    }

    fn list_replacement_tasks(&mut self, client: &ClusterClient, plan: &Plan) -> Vec<Result<MachineTask>> {
        self.children.retain_mut(|(child, _)| matches!(child.try_wait(), Ok(None)));
        let mut tasks = Vec::new();
        for (machine, name) in self.machines.iter_mut().zip(&self.launcher.machines) {
            let is_due = machine.relaunch.is_none_or(|(time, delay)| time.elapsed() >= delay);
            let task = if is_due { machine.find_task(name, client, plan).transpose() } else { None };
            if task.is_some() {
                let previous = machine.relaunch.filter(|(time, _)| time.elapsed() < 2 * MAX_LAUNCH_DELAY);
                let delay = previous.map_or(MIN_LAUNCH_DELAY, |(_, delay)| MAX_LAUNCH_DELAY.min(2 * delay));
                machine.relaunch = Some((Instant::now(), delay));
            }
            tasks.push(task.unwrap_or(Ok(MachineTask::Run(Vec::new()))));
        }
        tasks
    }

    /// Gives each host that has no machine yet one with its name, preferably one without another host. `ssh` also
    /// reaches the machine of an exited host that the launcher does not list.
    fn assign_known_hosts(&mut self, client: &ClusterClient, plan: &Plan) {
        let is_remaining = |host: &HostIndex| !plan.membership.lost_hosts.contains_key(host);
        for host in (0..plan.get_host_count()).filter(is_remaining) {
            let is_own_join =
                |it: &Machine| it.join_id.and_then(|id| client.cluster.find_joined_host(id)) == Some(host);
            if self.machines.iter().any(|machine| machine.hosts.contains(&host) || is_own_join(machine)) {
                continue;
            }
            let machines = self.machines.iter_mut().zip(&self.launcher.machines);
            let machines = machines.filter(|(_, name)| plan.get_machine_name(host) == Some(name)).map(|it| it.0);
            if let Some(machine) = machines.min_by_key(|it| it.hosts.iter().copied().filter(is_remaining).count()) {
                machine.hosts.push(host);
            } else if self.launcher.is_ssh() && client.get_contact(host).is_refusing_connections() {
                self.launcher.machines.extend(plan.get_machine_name(host).cloned());
                self.machines.push(Machine { hosts: vec![host], ..Machine::default() });
            }
        }
    }

    /// Kills the processes that have not ended after a timeout.
    pub fn wait_for_exit(&mut self) -> Result<()> {
        let started_at = Instant::now();
        for (child, _) in &mut self.children {
            while child.try_wait()?.is_none() {
                if started_at.elapsed() > EXIT_TIMEOUT {
                    child.kill()?;
                }
                sleep(POLL_INTERVAL);
            }
        }
        Ok(remove_program_copy(&self.layout)?)
    }
}

#[cfg(test)]
mod tests {
    use slotsim_channel::ServiceKey;
    use slotsim_control::bundle::ClusterSettings;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    use super::*;
    use crate::options::LaunchMethod;
    use crate::shared_plan::SharedPlan;

    #[test]
    fn machine_whose_name_cannot_be_resolved_does_not_block_the_others() {
        // The lookup of a name with a NUL byte fails without a query.
        let names = ["invalid\0", "127.0.0.2"].map(String::from);
        let address = ([127, 0, 0, 1], 0).into();
        let cluster = ClusterSettings::new(ServiceKey::generate().unwrap(), address, vec![address]);
        let config = Arc::new(create_unkeyed_config(&parse_scenario("slots = 1").unwrap()));
        let plan = SharedPlan::new(Layout::default(), Plan::default());
        let client = ClusterClient::new(cluster, plan, &config, Arc::default()).unwrap();
        let launcher = Launcher::new(LaunchMethod::Ssh, names.into(), None);
        let mut hosts =
            LaunchedHosts::start(Launch { launcher, assignment: None }, &Layout::default(), &client).unwrap();
        let tasks = hosts.list_replacement_tasks(&client, &Plan::default());
        assert!(matches!(tasks[..], [Err(_), Ok(MachineTask::Join { .. })]), "{tasks:?}");
    }

    #[test]
    fn exit_of_a_process_ends_the_start_only_if_its_own_host_does_not_answer() {
        let mut child = std::process::Command::new("true").spawn().unwrap();
        let status = child.wait().unwrap();
        let mut hosts = LaunchedHosts {
            launcher: Launcher::new(LaunchMethod::Ssh, Vec::new(), None),
            layout: Layout::default(),
            machines: Vec::new(),
            launched_hosts: BTreeMap::new(),
            has_logged_hosts: false,
            children: vec![(child, vec![1])],
        };
        assert_eq!(hosts.find_early_exit(|host| host == 1).unwrap(), None);
        assert_eq!(hosts.find_early_exit(|host| host != 1).unwrap(), Some(status));
    }

    #[test]
    fn host_that_exits_without_an_error_during_the_start_is_launched_once_more() {
        let address = ([127, 0, 0, 1], 0).into();
        let cluster = ClusterSettings::new(ServiceKey::generate().unwrap(), address, vec![address]);
        let config = Arc::new(create_unkeyed_config(&parse_scenario("slots = 1").unwrap()));
        let plan = Plan { hosts: vec!["a".into()], ..Plan::default() };
        let shared_plan = SharedPlan::new(Layout::default(), plan.clone());
        let client = ClusterClient::new(cluster, shared_plan, &config, Arc::default()).unwrap();
        let error = std::io::Error::from(std::io::ErrorKind::ConnectionRefused).into();
        client.get_contact(0).record_failure(client.stopwatch.read_time() + Duration::from_secs(60), &error);
        let launch = Launch { launcher: Launcher::new(LaunchMethod::Ssh, vec!["a".into()], None), assignment: None };
        let mut hosts = LaunchedHosts::start(launch, &Layout::default(), &client).unwrap();
        hosts.assign_known_hosts(&client, &plan);
        for (answer_count, exit_cause, expected) in
            [(0, None, vec![0]), (0, None, vec![]), (1, Some("error"), vec![]), (1, None, vec![0]), (2, None, vec![])]
        {
            client.get_contact(0).answer_count = answer_count;
            client.get_contact(0).exit_cause = exit_cause.map(String::from);
            assert_eq!(hosts.list_start_tasks(&client, &plan), [MachineTask::Run(expected)]);
        }
    }

    #[test]
    fn ssh_starts_a_host_that_has_joined_on_another_machine() {
        let address = ([127, 0, 0, 1], 0).into();
        let cluster = ClusterSettings::new(ServiceKey::generate().unwrap(), address, vec![address]);
        let config = Arc::new(create_unkeyed_config(&parse_scenario("slots = 1").unwrap()));
        let joined_hosts = vec![slotsim_supervisor::JoinedHost { id: 1, name: "d".into(), address }];
        let plan = Plan { hosts: vec!["a".into()], joined_hosts, ..Plan::default() };
        let shared_plan = SharedPlan::new(Layout::default(), plan.clone());
        let client = ClusterClient::new(cluster, shared_plan, &config, Arc::default()).unwrap();
        let error = std::io::Error::from(std::io::ErrorKind::ConnectionRefused).into();
        client.get_contact(1).record_failure(client.stopwatch.read_time() + Duration::from_secs(60), &error);
        let launch = Launch { launcher: Launcher::new(LaunchMethod::Ssh, vec!["a".into()], None), assignment: None };
        let mut hosts = LaunchedHosts::start(launch, &Layout::default(), &client).unwrap();
        hosts.assign_known_hosts(&client, &plan);
        assert_eq!(hosts.list_start_tasks(&client, &plan), [vec![], vec![1]].map(MachineTask::Run));
        assert_eq!(hosts.launcher.machines, ["a", "d"]);
    }
}
