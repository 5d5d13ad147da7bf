use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};

use slotsim_agent::messages::{Json, Request};
use slotsim_channel::{Client, ServiceKey};
use slotsim_clock::ClockTable;
use slotsim_control::membership::{EpochStart, NodeMove};
use slotsim_control::setup::{create_unkeyed_config, parse_scenario};
use slotsim_types::{NodeId, SECOND};
use tempfile::TempDir;

use super::*;

/// The fault socket of a coordinator of 12 validators on four hosts.
struct FaultServer {
    directory: TempDir,
    plan: Arc<SharedPlan>,
    cluster_client: Arc<ClusterClient>,
    /// The plans that were pushed to any host.
    adopted_plans: Receiver<Plan>,
    _server: RequestServer,
}

impl FaultServer {
    fn start(plan: Plan) -> FaultServer {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        let (sender, adopted_plans) = mpsc::channel();
        slotsim_channel::serve_requests(listener, key, None, move |request| {
            let Request::AdoptPlan(plan) = request else { anyhow::bail!("expected a plan") };
            sender.send(plan.0)?;
            Ok(Vec::new())
        });
        let cluster = ClusterSettings { key, coordinator_address: address, host_addresses: vec![address; 4] };
        let scenario = parse_scenario("slots = 1000000\nvalidators.count = 12").unwrap();
        let (config, faults) = (Arc::new(create_unkeyed_config(&scenario)), scenario.create_shared_fault_schedule());
        let plan =
            Plan { hosts: vec![String::new(); 4], clock_table: Some(ClockTable::create().unwrap().into()), ..plan };
        let cluster_client = ClusterClient::new(cluster, &plan, &config, Arc::default()).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let plan =
            SharedPlan::create(Layout::new(directory.path()).unwrap(), plan, Some(cluster_client.clone())).unwrap();
        let _server = serve_fault_changes(plan.clone(), config, faults).unwrap();
        let server = FaultServer { directory, plan, cluster_client, adopted_plans, _server };
        server.change_plan(|plan| plan.genesis_monotonic_time = Some(0));
        server
    }

    fn change_plan(&self, change: impl FnOnce(&mut Plan)) {
        let result = self.plan.update(|plan| {
            change(plan);
            Ok(())
        });
        result.unwrap();
    }

    /// Returns the confirmation or the error.
    fn add_fault(&self, kind: &str, options: &str) -> String {
        let change = FaultChange::parse_add(kind, &Vec::from_iter(options.split(' ').map(String::from))).unwrap();
        send_fault_change(self.directory.path(), &change).unwrap_or_else(|error| error.to_string())
    }
}

#[test]
fn fault_after_a_resume_beside_running_hosts_waits_for_their_time() {
    let create_start = |time| Some(EpochStart { time, wall_time_lost: 0 });
    let membership = Membership { epoch: 1, start: create_start(0), ..Membership::default() };
    let server = FaultServer::start(Plan { genesis_monotonic_time: Some(0), membership, ..Plan::default() });
    assert_eq!(server.add_fault("pause", "validators=0"), "the cluster is starting or stopping");
    server.change_plan(|plan| (plan.membership.epoch, plan.membership.start) = (2, create_start(12 * SECOND)));
    assert_eq!(server.add_fault("pause", "validators=0"), "accepted; the schedule changes during slot 10");
}

#[test]
fn fault_after_a_restart_of_all_nodes_follows_the_interruption() {
    let server = FaultServer::start(Plan { interrupted_at: Some(12 * SECOND), ..Plan::default() });
    assert_eq!(server.add_fault("pause", "validators=0"), "accepted; the schedule changes during slot 11");
}

#[test]
fn every_accepted_plan_fits_a_request_to_a_host() {
    let server = FaultServer::start(Plan::default());
    let slots: Vec<_> = (100_000..).step_by(2).take(120_000).map(|slot: u64| slot.to_string()).collect();
    let mut responses = (0..20).map(|_| server.add_fault("withhold-proof", &format!("slots={}", slots.join(","))));
    let refusal = responses.find(|response| !response.starts_with("accepted")).unwrap();
    assert!(refusal.contains("the limit on several hosts is 8388608"), "{refusal}");
    let (cluster, bytes) = (&server.cluster_client.cluster, serde_json::to_vec(&server.plan.get_copy()).unwrap());
    assert!(bytes.len() > 7 << 20);
    let request = Request::AdoptPlan(Box::new(Json(server.plan.get_copy())));
    Client::new(cluster.host_addresses[0], cluster.key).send_request::<()>(&request).unwrap();
}

#[test]
fn wipe_is_refused_while_the_validators_of_a_failover_are_unrepaired() {
    let moves = [3, 7, 11].map(|node| NodeMove { node: NodeId(node), from_host: 3, to_host: 0 });
    let membership =
        Membership { moves: moves.into(), lost_hosts: [(3, Some(SECOND))].into(), ..Membership::default() };
    let server = FaultServer::start(Plan { membership, ..Plan::default() });
    (0..3).for_each(|index| server.cluster_client.get_contact(index).report.state.time = 2 * SECOND);
    server.cluster_client.get_contact(0).report.state.unrepaired_nodes = moves.map(|it| it.node).into();
    assert!(server.add_fault("crash", "validators=0 disk=empty").starts_with("wait until the 3 validators"));
    assert!(server.add_fault("crash", "validators=0").starts_with("accepted"));
    server.cluster_client.get_contact(0).report.state.unrepaired_nodes.clear();
    assert!(server.add_fault("crash", "validators=0-5 disk=empty").starts_with("accepted"));
}

#[test]
fn wipe_counts_moved_and_otherwise_unrepaired_validators_together() {
    let moves = [3, 7].map(|node| NodeMove { node: NodeId(node), from_host: 3, to_host: 0 });
    let membership =
        Membership { moves: moves.into(), lost_hosts: [(3, Some(SECOND))].into(), ..Membership::default() };
    // The limit is 3 validators, and node 13 is a builder.
    for (unrepaired_node, wiped_validator, expected) in
        [(1, 0, "wait until the 2 validators"), (1, 1, "accepted"), (13, 0, "accepted")]
    {
        let server = FaultServer::start(Plan { membership: membership.clone(), ..Plan::default() });
        (0..3).for_each(|index| server.cluster_client.get_contact(index).report.state.time = 2 * SECOND);
        server.cluster_client.get_contact(0).report.state.unrepaired_nodes = moves.map(|it| it.node).into();
        server.cluster_client.get_contact(1).report.state.unrepaired_nodes = [NodeId(unrepaired_node)].into();
        let response = server.add_fault("crash", &format!("validators={wiped_validator} disk=empty"));
        assert!(response.starts_with(expected), "{response}");
    }
}

#[test]
fn wall_clock_command_reaches_every_host_before_it_is_confirmed() {
    let server = FaultServer::start(Plan { clock: ClockMode::Wall, ..Plan::default() });
    assert_eq!(server.add_fault("withhold-proof", "slots=8-10"), "accepted; the schedule changes during slot 1");
    let command_counts = server.adopted_plans.try_iter().map(|plan| plan.fault_commands.len());
    assert_eq!(Vec::from_iter(command_counts), [1; 4]);
}

#[test]
fn command_whose_coordinator_ends_before_it_answers_reports_what_the_plan_holds() {
    for is_recorded in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        let control_directory = layout.get_control_directory();
        let record_and_panic = move |change| {
            let fault_commands = Vec::from_iter(is_recorded.then_some(FaultCommand { time: 0, change }));
            Plan { fault_commands, ..Plan::default() }.write(&layout)?;
            panic!("the coordinator is killed")
        };
        let _server = serve_requests(&control_directory, || 0, record_and_panic).unwrap();
        assert_eq!(send_fault_change(directory.path(), &FaultChange::parse_end("crash").unwrap()).is_ok(), is_recorded);
    }
}

#[test]
fn command_is_kept_and_written_again_if_a_failed_write_has_replaced_the_plan() {
    let server = FaultServer::start(Plan::default());
    let (layout, plan) = (&server.plan.layout, server.plan.get_copy());
    // As after a failed sync of the directory, the next write fails and the file has its revision.
    Plan { revision: plan.revision + 1, ..plan }.write(layout).unwrap();
    let temporary_path = layout.get_plan_path().with_added_extension("tmp");
    std::fs::create_dir(&temporary_path).unwrap();
    let (directory, change) =
        (server.directory.path().to_owned(), FaultChange::parse_add("pause", &["validators=0".into()]).unwrap());
    let client = std::thread::spawn(move || send_fault_change(&directory, &change));
    while server.plan.get_copy().fault_commands.is_empty() && !client.is_finished() {
        sleep(Duration::from_millis(1));
    }
    std::fs::remove_dir(temporary_path).unwrap();
    assert!(client.join().unwrap().unwrap().starts_with("accepted"));
    assert_eq!(Plan::read(layout).unwrap().fault_commands.len(), 1);
}
