//! Finds out which hosts run, for `resume` and for a standby.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use slotsim_agent::messages::{HostStatus, JoinRequest, JoinResponse, Json, Request};
use slotsim_agent::requests::{call_addresses, call_hosts, request_status};
use slotsim_channel::Client;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::plan::{Plan, PlanUpdate};
use slotsim_supervisor::{HostIndex, JoinedHost, ProcessId};

const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Fails if this process could share no checkpoint with the running `hosts`.
pub fn check_builds(plan: &Plan, hosts: &[HostStatus]) -> Result<()> {
    let build_id = slotsim_results::get_build_id()?;
    ensure!(
        plan.clock == ClockMode::Wall || hosts.iter().all(|host| host.build_id == Some(build_id)),
        "the running hosts have another build of slotsim; copy their binary, or stop them first"
    );
    Ok(())
}

/// Gives `cluster` the joined hosts of the latest generation that an admitted host knows, because `resume` may have moved them
/// since the bundle was copied. Returns whether an admitted host has answered.
pub fn learn_joined_hosts(cluster: &ClusterSettings) -> bool {
    let request_generation = |mut client| {
        let (number, _) = request_status(&mut client).ok()?.generation?;
        Some((number, request_joined_hosts(client)?))
    };
    // Among the hosts of one generation, only some may know the latest join.
    let responses = call_hosts(cluster, request_generation).into_iter().flatten();
    let latest = responses.max_by_key(|(number, hosts)| (*number, hosts.len()));
    latest.inspect(|(_, hosts)| cluster.replace_hosts(hosts)).is_some()
}

/// Returns the indices of the hosts that answer and have not been told to exit.
pub fn list_running_hosts(cluster: &ClusterSettings) -> Vec<HostIndex> {
    let is_running = |mut client| request_status(&mut client).is_ok_and(|status| !status.is_exiting);
    call_hosts(cluster, is_running).into_iter().enumerate().filter(|it| it.1).map(|(index, _)| index).collect()
}

/// Returns the joined hosts that the host knows, and whether it is admitted.
fn request_known_hosts(client: &mut Client) -> Option<(Vec<JoinedHost>, bool)> {
    let build = slotsim_results::get_build_id().ok()?.to_string();
    let request = Request::Join(Json(JoinRequest { build, host: None, origin: None }));
    let (joined_hosts, _, members) = client.send_request::<Json<JoinResponse>>(&request).ok()?.0.ok()?;
    // Only an admitted host lists members.
    Some((joined_hosts, !members.is_empty()))
}

/// Returns `None` unless the host is admitted.
fn request_joined_hosts(mut client: Client) -> Option<Vec<JoinedHost>> {
    request_known_hosts(&mut client).and_then(|(hosts, is_admitted)| is_admitted.then_some(hosts))
}

/// Returns whether every remaining host of `plan` neither answers nor refuses a connection, so that all may still be running.
pub fn are_hosts_silent(cluster: &ClusterSettings, plan: &Plan) -> bool {
    let responses = call_hosts(cluster, |mut client| request_status(&mut client));
    plan.iter_remaining_hosts().all(|index| {
        let kind = responses[index].as_ref().err().and_then(|error| error.downcast_ref()).map(io::Error::kind);
        matches!(
            kind,
            Some(
                ErrorKind::TimedOut
                    | ErrorKind::WouldBlock
                    | ErrorKind::HostUnreachable
                    | ErrorKind::NetworkUnreachable
            )
        )
    })
}

/// Makes the hosts that `is_selected` exit, and waits for that.
pub fn release_hosts(cluster: &ClusterSettings, is_selected: impl Fn(&HostStatus) -> bool + Sync) -> Result<()> {
    let started_at = Instant::now();
    let release_host = |mut client| {
        while request_status(&mut client).is_ok_and(|status| is_selected(&status)) {
            if started_at.elapsed() > RELEASE_TIMEOUT {
                return false;
            }
            _ = client.send_request::<()>(&Request::Release);
            sleep(POLL_INTERVAL);
        }
        true
    };
    for (index, has_exited) in call_addresses(cluster, release_host).into_iter().enumerate() {
        ensure!(
            has_exited,
            "the previous process of host {index} has not exited within {RELEASE_TIMEOUT:?}; end its `slotsim host`"
        );
    }
    Ok(())
}

fn send_first_plan(client: &mut Client, process_id: ProcessId, plan: &Plan) {
    let (coordinator_id, plan) = (plan.coordinator_id, Some(plan.clone()));
    let update = Box::new(Json(PlanUpdate { coordinator_id, plan, genesis_monotonic_time: None }));
    _ = client.send_request::<Json<HostStatus>>(&Request::Status { update: Some((process_id, update)) });
}

/// Sends a standby's `plan` to a waiting host, with the addresses that this host knows. A host exits if its first plan has other
/// addresses or another build, but the standby may be the outdated one, because a move precedes its generation.
fn send_standby_plan(cluster: &ClusterSettings, client: &mut Client, status: &HostStatus, plan: &Plan) {
    if plan.clock != ClockMode::Wall && status.build_id != plan.build_id {
        return;
    }
    let Some((known_hosts, _)) = request_known_hosts(client) else { return };
    // The host resolves duplicate addresses in the same way.
    let host_cluster = ClusterSettings::new(cluster.key, cluster.coordinator_address, cluster.host_addresses.clone());
    host_cluster.learn_hosts(&known_hosts);
    host_cluster.learn_hosts(&plan.joined_hosts);
    let plan = Plan { joined_hosts: host_cluster.list_joined_hosts(), host_addresses: Vec::new(), ..plan.clone() };
    send_first_plan(client, status.process_id, &plan);
}

/// Sends `plan` to the process at the address of host `host_index`, which is another host, if it waits for its first plan. The
/// process then finds that the addresses of its bundle are outdated, and exits.
pub fn notify_outdated_host(cluster: &ClusterSettings, host_index: HostIndex, plan: &Plan) {
    let Some(mut client) = cluster.get_host_address(host_index).map(|it| Client::new(it, cluster.key)) else { return };
    if let Some(status) = request_status(&mut client).ok().filter(|status| status.plan_version.0 == 0) {
        send_first_plan(&mut client, status.process_id, plan);
    }
}

/// What the previous calls of [`introduce_standby`] have found.
#[derive(Default)]
pub struct StandbySurvey {
    has_host_answered: Arc<AtomicBool>,
    /// The processes that had no plan in the last call.
    waiting_processes: BTreeSet<ProcessId>,
    /// The number of the generation from which the addresses of the joined hosts are.
    generation_number: u64,
}

impl StandbySurvey {
    /// It sets `has_host_answered` at the first answer of any host.
    pub fn new(has_host_answered: Arc<AtomicBool>) -> StandbySurvey {
        StandbySurvey { has_host_answered, ..StandbySurvey::default() }
    }
}

/// Sends `plan` to each host that has had none in two calls in a row. A host starts its supervisor only then, and a standby would
/// otherwise take it for silent. It also updates the joined hosts in `cluster` and `plan` after each generation, because `resume`
/// may have moved them. Returns false if a host knows that the run is complete.
pub fn introduce_standby(cluster: &ClusterSettings, plan: &mut Plan, survey: &mut StandbySurvey) -> bool {
    let StandbySurvey { has_host_answered, waiting_processes, generation_number } = survey;
    let poll_hosts = |has_seen_completion| {
        let request = Request::StandbyPoll { standby_id: plan.coordinator_id, has_seen_completion };
        call_hosts(cluster, |mut client| client.send_request(&request).unwrap_or(false)).contains(&true)
    };
    if poll_hosts(false) {
        poll_hosts(true);
        return false;
    }
    let introduce_to_host = |mut client| {
        let status = request_status(&mut client).ok()?;
        has_host_answered.store(true, Ordering::Relaxed);
        if status.plan_version.0 == 0 && waiting_processes.contains(&status.process_id) {
            send_standby_plan(cluster, &mut client, &status, plan);
        }
        Some((status, client))
    };
    let (statuses, clients): (Vec<_>, Vec<_>) = call_hosts(cluster, introduce_to_host).into_iter().flatten().unzip();
    let generations = statuses.iter().zip(clients).filter_map(|(status, client)| Some((status.generation?.0, client)));
    if let Some((number, client)) = generations.filter(|(number, _)| number > generation_number).max_by_key(|it| it.0)
        && let Some(hosts) = request_joined_hosts(client)
    {
        cluster.replace_hosts(&hosts);
        (plan.joined_hosts, *generation_number) = (hosts, number);
    }
    let mut waiting_hosts = statuses.iter().filter(|status| status.plan_version.0 == 0);
    *waiting_processes = waiting_hosts.clone().map(|status| status.process_id).collect();
    // A host that joins a running generation can have seen the end of a timeline that a restore has discarded.
    statuses.iter().any(|status| status.is_admitted) || !waiting_hosts.any(|status| status.was_run_complete)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{SocketAddr, TcpListener, TcpStream};
    use std::path::Path;
    use std::sync::atomic::AtomicUsize;
    use std::thread;

    use slotsim_agent::host::{HostRole, run_cluster_host};
    use slotsim_agent::requests::list_admitted_hosts;
    use slotsim_channel::{ServiceKey, serve_requests};
    use slotsim_control::bundle::Bundle;
    use slotsim_control::layout::Layout;
    use slotsim_control::setup::{create_genesis, create_unkeyed_config, parse_scenario};

    use super::*;
    use crate::takeover::{BundledRun, StandbyOutcome};

    /// Returns the address of a proxy that accepts only the greeting of release 0.6.0, for a service with `key`.
    fn start_earlier_service(key: ServiceKey) -> SocketAddr {
        let [proxy, listener] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (proxy_address, service_address) = (proxy.local_addr().unwrap(), listener.local_addr().unwrap());
        serve_requests(listener, key, None, |()| Ok(Vec::new()));
        thread::spawn(move || -> io::Result<()> {
            let mut current_greeting = None;
            loop {
                let (mut client, mut greeting) = (proxy.accept()?.0, [0; 8]);
                client.read_exact(&mut greeting)?;
                let current_greeting = current_greeting.get_or_insert(greeting);
                if greeting == *b"slothst\x05" {
                    let mut service = TcpStream::connect(service_address)?;
                    service.write_all(current_greeting)?;
                    for (mut from, mut to) in [(client.try_clone()?, service.try_clone()?), (service, client)] {
                        thread::spawn(move || io::copy(&mut from, &mut to));
                    }
                }
            }
        });
        proxy_address
    }

    /// Returns the bundle of a run with one host at `address`.
    fn create_bundle(key: ServiceKey, address: SocketAddr) -> Bundle {
        let scenario = parse_scenario("slots = 1").unwrap();
        let node_address = slotsim_node::NodeAddress { peer: address, api: address };
        let node_addresses = vec![node_address; create_unkeyed_config(&scenario).get_node_count()];
        let (genesis, secrets) = create_genesis(&scenario, node_addresses).unwrap();
        let cluster = ClusterSettings::new(key, address, vec![address]);
        let plan = Plan { hosts: vec!["127.0.0.1".into()], ..Plan::default() };
        let (manifest, data_files, tasks) = Default::default();
        Bundle { cluster, plan, genesis, secrets, manifest, data_files, tasks }
    }

    /// Returns the status of an admitted host.
    fn create_status(generation_number: u64) -> HostStatus {
        HostStatus {
            process_id: 1,
            build_id: slotsim_results::get_build_id().ok(),
            plan_version: (1, 1),
            is_admitted: true,
            is_launched: false,
            generation: Some((generation_number, 1)),
            is_stop_requested: false,
            is_exiting: false,
            was_run_complete: false,
            host_addresses: Vec::new(),
            genesis_monotonic_time: None,
            monotonic_time: slotsim_types::MonotonicTime::ZERO,
        }
    }

    /// Returns the address of a host of `generation_number` that reports `hosts` and `members`.
    fn start_host(
        key: ServiceKey,
        generation_number: u64,
        hosts: Vec<JoinedHost>,
        members: Vec<HostIndex>,
    ) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, response) =
            (listener.local_addr().unwrap(), Json(JoinResponse::Ok((hosts, Vec::new(), members))));
        serve_requests(listener, key, None, move |request| match request {
            Request::Join(_) => Ok(borsh::to_vec(&response)?),
            _ => Ok(borsh::to_vec(&Json(create_status(generation_number)))?),
        });
        address
    }

    /// Returns the joined host `id` on the machine `127.0.0.last_byte`.
    fn create_joined_host(id: u64, last_byte: u8) -> JoinedHost {
        JoinedHost { id, name: last_byte.to_string(), address: ([127, 0, 0, last_byte], 0).into() }
    }

    /// Writes a run directory with `bundle` to `path`.
    fn write_directory(bundle: &Bundle, path: &Path) -> Layout {
        let layout = Layout::new(path).unwrap();
        bundle.write_file(&layout).unwrap();
        bundle.plan.write(&layout).unwrap();
        bundle.genesis.write_file(&layout.get_genesis_path()).unwrap();
        std::fs::write(path.join(slotsim_results::MANIFEST_FILE), "").unwrap();
        layout
    }

    #[test]
    fn host_of_another_release_is_an_error_unless_it_belongs_to_another_run() {
        let [key, other_key] = [(); 2].map(|()| ServiceKey::generate().unwrap());
        let count_hosts =
            |address| list_admitted_hosts(&ClusterSettings::new(key, address, vec![address])).map(|it| it.len());
        let error = count_hosts(start_earlier_service(key)).unwrap_err();
        assert!(error.to_string().contains("host 0 (127.0.0.1) runs another release"), "{error}");
        assert_eq!(count_hosts(start_earlier_service(other_key)).unwrap(), 0);
    }

    #[test]
    fn join_beside_a_host_of_another_release_names_the_cause() {
        let (key, directory) = (ServiceKey::generate().unwrap(), tempfile::tempdir().unwrap());
        let (address, layout) = (start_earlier_service(key), Layout::new(directory.path()).unwrap());
        create_bundle(key, address).write_file(&layout).unwrap();
        let role = HostRole::Join { address: None };
        let error = run_cluster_host(&layout.get_bundle_path(), role, directory.path(), Duration::ZERO).unwrap_err();
        assert!(error.to_string().contains("host 0 (127.0.0.1) runs another release"), "{error}");
    }

    #[test]
    fn standby_takes_the_addresses_of_joined_hosts_only_from_a_later_generation() {
        let create_host = |last_byte| create_joined_host(1, last_byte);
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        let generation = Arc::new(parking_lot::Mutex::new((0, create_host(2))));
        let served_generation = generation.clone();
        serve_requests(listener, key, None, move |request| {
            let (number, host) = served_generation.lock().clone();
            if matches!(request, Request::Join(_)) {
                return Ok(borsh::to_vec(&Json(JoinResponse::Ok((vec![host], Vec::new(), vec![0, 1]))))?);
            }
            Ok(borsh::to_vec(&Json(create_status(number)))?)
        });
        let cluster = ClusterSettings::new(key, address, vec![address]);
        cluster.learn_hosts(&[create_host(2)]);
        let (mut plan, mut survey) = Default::default();
        for (number, last_byte, expected_byte) in [(2, 3, 3), (1, 2, 3), (3, 4, 4)] {
            *generation.lock() = (number, create_host(last_byte));
            assert!(introduce_standby(&cluster, &mut plan, &mut survey));
            let expected = create_host(expected_byte).address;
            assert_eq!((cluster.get_host_address(1), plan.joined_hosts[0].address), (Some(expected), expected));
        }
    }

    /// Returns the plans that a standby with `plan` sends in two polls to a waiting host that knows `known_hosts`.
    fn collect_standby_plans(mut plan: Plan, known_hosts: Vec<JoinedHost>) -> Vec<Plan> {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let (address, (sender, plans)) = (listener.local_addr().unwrap(), std::sync::mpsc::channel());
        let response = Json(JoinResponse::Ok((known_hosts, Vec::new(), Vec::new())));
        let status = HostStatus { plan_version: (0, 0), is_admitted: false, generation: None, ..create_status(0) };
        serve_requests(listener, key, None, move |request| {
            match request {
                Request::Join(_) => return Ok(borsh::to_vec(&response)?),
                Request::Status { update: Some((_, update)) } => sender.send(update.0.plan.unwrap()).unwrap(),
                _ => {}
            }
            Ok(borsh::to_vec(&Json(status.clone()))?)
        });
        let (cluster, mut survey) = (ClusterSettings::new(key, address, vec![address]), StandbySurvey::default());
        (0..2).for_each(|_| assert!(introduce_standby(&cluster, &mut plan, &mut survey)));
        plans.try_iter().collect()
    }

    #[test]
    fn standby_sends_a_waiting_host_no_address_that_differs_from_its_own() {
        let (moved_host, unknown_host) = (create_joined_host(1, 5), create_joined_host(2, 6));
        let plan = Plan {
            build_id: slotsim_results::get_build_id().ok(),
            joined_hosts: vec![create_joined_host(1, 4), unknown_host.clone()],
            host_addresses: vec![([127, 0, 0, 9], 1).into()],
            ..Plan::default()
        };
        let [plan] = &collect_standby_plans(plan, vec![moved_host.clone()])[..] else { panic!("expected one plan") };
        let addresses = Vec::from_iter(plan.joined_hosts.iter().map(|host| host.address));
        assert_eq!(addresses, [moved_host.address, unknown_host.address]);
        assert_eq!(plan.host_addresses, []);
    }

    #[test]
    fn standby_sends_no_plan_to_a_waiting_host_of_another_build() {
        assert_eq!(collect_standby_plans(Plan { build_id: None, ..Plan::default() }, Vec::new()).len(), 0);
        assert_eq!(collect_standby_plans(Plan { clock: ClockMode::Wall, ..Plan::default() }, Vec::new()).len(), 1);
    }

    #[test]
    fn takeover_gets_the_addresses_of_joined_hosts_from_admitted_hosts() {
        let list_addresses = |hosts: &[JoinedHost]| Vec::from_iter(hosts.iter().map(|host| host.address));
        // The first joined host has moved, and the second has its earlier address.
        let (old_hosts, hosts) = ([create_joined_host(1, 2)], [create_joined_host(1, 3), create_joined_host(2, 2)]);
        for (members, known_count) in [(vec![0, 1], 0), (vec![0, 1], 1), (Vec::new(), 0), (Vec::new(), 1)] {
            let (key, directory) = (ServiceKey::generate().unwrap(), tempfile::tempdir().unwrap());
            let expected = list_addresses(if members.is_empty() { &old_hosts[..known_count] } else { &hosts });
            let mut bundle = create_bundle(key, start_host(key, 1, hosts.to_vec(), members));
            bundle.plan.joined_hosts = old_hosts[..known_count].to_vec();
            let layout = write_directory(&bundle, directory.path());
            let mut run = BundledRun::open(&layout.get_bundle_path(), directory.path()).unwrap();
            run.create_directory(directory.path()).unwrap();
            bundle = Bundle::read_file(&layout.get_bundle_path()).unwrap();
            assert_eq!(list_addresses(&bundle.plan.joined_hosts), expected);
            assert_eq!(list_addresses(&Plan::read(&layout).unwrap().joined_hosts), expected[..known_count]);
        }
    }

    #[test]
    fn addresses_of_joined_hosts_are_from_the_latest_generation() {
        let key = ServiceKey::generate().unwrap();
        let addresses =
            [2, 4, 3].map(|number| start_host(key, number.into(), vec![create_joined_host(1, number)], vec![0]));
        let cluster = ClusterSettings::new(key, addresses[0], addresses.to_vec());
        cluster.learn_hosts(&[create_joined_host(1, 5)]);
        assert!(learn_joined_hosts(&cluster));
        assert_eq!(cluster.get_host_address(3), Some(create_joined_host(1, 4).address));
    }

    /// Runs a standby beside a host of an unfinished run that answers `answer_count` requests for its status, and no other.
    fn run_standby(answer_count: usize) -> Result<StandbyOutcome> {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let (mut bundle, directory) =
            (create_bundle(key, listener.local_addr().unwrap()), tempfile::tempdir().unwrap());
        bundle.plan.host_timeout = Duration::from_millis(100);
        let request_count = AtomicUsize::new(0);
        serve_requests(listener, key, None, move |request| {
            ensure!(matches!(request, Request::Status { .. }), "the host has no supervisor");
            ensure!(request_count.fetch_add(1, Ordering::Relaxed) < answer_count, "the host has failed");
            Ok(borsh::to_vec(&Json(create_status(1)))?)
        });
        let run = BundledRun::open(&write_directory(&bundle, directory.path()).get_bundle_path(), directory.path());
        run.unwrap().wait_for_takeover(&Default::default(), &AtomicBool::new(false))
    }

    #[test]
    fn standby_that_times_out_beside_a_running_host_fails() {
        let error = run_standby(usize::MAX).err().expect("the standby has reported no error");
        assert!(error.to_string().contains("the hosts [0] run"), "{error}");
    }

    #[test]
    fn standby_finds_no_completion_if_all_hosts_of_an_unfinished_run_have_failed() {
        assert!(matches!(run_standby(2).unwrap(), StandbyOutcome::HostsExited));
    }
}
