use std::net::TcpListener;

use slotsim_agent::messages::{Json, Request};
use slotsim_channel::{Client, ServiceKey};
use slotsim_clock::ClockTable;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::membership::Membership;
use slotsim_control::plan::PlanUpdate;
use slotsim_control::setup::{create_unkeyed_config, parse_scenario};
use slotsim_input_log::InputEntry;
use slotsim_supervisor::NodeMove;
use slotsim_types::{MonotonicTime, NodeId, ProtocolTime, SECOND};
use tempfile::TempDir;

use super::*;

/// The fault socket of a coordinator of 12 validators on four hosts, whose log commits each input at once.
struct FaultServer {
    directory: TempDir,
    plan: Arc<SharedPlan>,
    cluster_client: Arc<ClusterClient>,
    _server: RequestServer,
}

impl FaultServer {
    fn start(plan: Plan) -> FaultServer {
        FaultServer::start_with_bound(
            Plan { genesis_monotonic_time: Some(MonotonicTime::ZERO), ..plan },
            ProtocolTime::ZERO,
        )
    }

    fn start_with_bound(plan: Plan, bound: ProtocolTime) -> FaultServer {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        slotsim_channel::serve_requests(listener, key, None, |_: Request| Ok(Vec::new()));
        let cluster = ClusterSettings::new(key, address, vec![address; 4]);
        let scenario = parse_scenario("slots = 1000000\nvalidators.count = 12").unwrap();
        let (config, faults) = (Arc::new(create_unkeyed_config(&scenario)), scenario.create_shared_fault_schedule());
        let plan =
            Plan { hosts: vec![String::new(); 4], clock_table: Some(ClockTable::create().unwrap().into()), ..plan };
        let directory = tempfile::tempdir().unwrap();
        let plan = SharedPlan::new(Layout::new(directory.path()).unwrap(), plan);
        let cluster_client = ClusterClient::new(cluster, plan.clone(), &config, Arc::default()).unwrap();
        let (logged_plan, logged_faults) = (plan.clone(), faults.clone());
        let commit_input = move |min_time: ProtocolTime, input| {
            let time = min_time.max(bound + 1);
            let command = InputEntry { time, input }.to_fault_command().unwrap();
            logged_plan.update(|plan| plan.fault_commands.push(command.clone()))?;
            Ok(logged_faults.apply_command(&command).map(|()| time)?)
        };
        let _server =
            serve_fault_changes((plan.clone(), faults), config, Some(cluster_client.clone()), commit_input).unwrap();
        FaultServer { directory, plan, cluster_client, _server }
    }

    /// Returns the confirmation or the error.
    fn add_fault(&self, kind: &str, options: &str) -> String {
        let change = FaultChange::parse_add(kind, &Vec::from_iter(options.split(' ').map(String::from))).unwrap();
        send_fault_change(self.directory.path(), &change).map_or_else(|error| error.to_string(), Option::unwrap)
    }
}

#[test]
fn fault_after_a_resume_waits_for_the_clock_and_follows_the_bound() {
    let server = FaultServer::start_with_bound(Plan::default(), ProtocolTime::from_nanos(12 * SECOND));
    assert_eq!(server.add_fault("pause", "validators=0"), "the cluster is starting or stopping");
    server.plan.start_clock(MonotonicTime::ZERO);
    assert_eq!(server.add_fault("pause", "validators=0"), "accepted; the schedule changes during slot 10");
}

#[test]
fn command_that_the_log_takes_too_late_is_not_reported_as_refused() {
    let plan = Plan { genesis_monotonic_time: Some(MonotonicTime::ZERO), ..Plan::default() };
    let server = FaultServer::start_with_bound(plan, ProtocolTime::from_nanos(12 * SECOND));
    let response = server.add_fault("withhold-proof", "slots=10");
    assert!(response.starts_with("accepted into the input log, but it affects no slot"), "{response}");
    assert_eq!(server.plan.get_copy().fault_commands.len(), 1);
}

#[test]
fn fault_that_was_accepted_while_the_clock_waits_can_be_ended() {
    let plan = Plan { genesis_monotonic_time: Some(MonotonicTime::ZERO), ..Plan::default() };
    let server = FaultServer::start_with_bound(plan, ProtocolTime::from_nanos(12 * SECOND));
    for (kind, options) in [("crash", "validators=0"), ("withhold-proof", "builders=0")] {
        assert!(server.add_fault(kind, options).starts_with("accepted"));
        send_fault_change(server.directory.path(), &FaultChange::parse_end(kind).unwrap()).unwrap().unwrap();
    }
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
    let update = PlanUpdate {
        coordinator_id: 1,
        plan: Some(Plan::clone(&server.plan.get_copy())),
        genesis_monotonic_time: None,
    };
    let request = Request::Status { update: Some((1, Box::new(Json(update)))) };
    Client::new(cluster.host_addresses[0], cluster.key).send_request::<()>(&request).unwrap();
}

#[test]
fn wipe_is_refused_while_the_validators_of_a_failover_are_unrepaired() {
    let moves = [3, 7, 11].map(|node| NodeMove { node: NodeId(node), from_host: 3, to_host: 0 });
    let membership = Membership {
        moves: moves.into(),
        lost_hosts: [(3, Some(ProtocolTime::from_nanos(SECOND)))].into(),
        ..Membership::default()
    };
    let server = FaultServer::start(Plan { membership, ..Plan::default() });
    (0..3).for_each(|index| {
        server.cluster_client.get_contact(index).report.state.time = ProtocolTime::from_nanos(2 * SECOND)
    });
    server.cluster_client.get_contact(0).report.state.unrepaired_nodes = moves.map(|it| it.node).into();
    assert!(server.add_fault("crash", "validators=0 disk=empty").starts_with("wait until the 3 validators"));
    assert!(server.add_fault("crash", "validators=0").starts_with("accepted"));
    server.cluster_client.get_contact(0).report.state.unrepaired_nodes.clear();
    assert!(server.add_fault("crash", "validators=0-5 disk=empty").starts_with("accepted"));
}

#[test]
fn wipe_counts_moved_and_otherwise_unrepaired_validators_together() {
    let moves = [3, 7].map(|node| NodeMove { node: NodeId(node), from_host: 3, to_host: 0 });
    let membership = Membership {
        moves: moves.into(),
        lost_hosts: [(3, Some(ProtocolTime::from_nanos(SECOND)))].into(),
        ..Membership::default()
    };
    // The limit is 3 validators, and node 13 is a builder.
    for (unrepaired_node, wiped_validator, expected) in
        [(1, 0, "wait until the 2 validators"), (1, 1, "accepted"), (13, 0, "accepted")]
    {
        let server = FaultServer::start(Plan { membership: membership.clone(), ..Plan::default() });
        (0..3).for_each(|index| {
            server.cluster_client.get_contact(index).report.state.time = ProtocolTime::from_nanos(2 * SECOND)
        });
        server.cluster_client.get_contact(0).report.state.unrepaired_nodes = moves.map(|it| it.node).into();
        server.cluster_client.get_contact(1).report.state.unrepaired_nodes = [NodeId(unrepaired_node)].into();
        let response = server.add_fault("crash", &format!("validators={wiped_validator} disk=empty"));
        assert!(response.starts_with(expected), "{response}");
    }
}

#[test]
fn command_whose_coordinator_ends_before_it_answers_has_an_unknown_outcome() {
    for is_recorded in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        let control_directory = layout.get_control_directory();
        let record_and_panic = move |change| {
            let fault_commands =
                Vec::from_iter(is_recorded.then_some(FaultCommand { time: ProtocolTime::ZERO, change }));
            Plan { fault_commands, ..Plan::default() }.write(&layout)?;
            panic!("the coordinator is killed")
        };
        let _server = serve_requests(&control_directory, record_and_panic).unwrap();
        let confirmation = send_fault_change(directory.path(), &FaultChange::parse_end("crash").unwrap()).unwrap();
        assert_eq!(
            confirmation, None,
            "plan.json has a command once a majority has it, and before its acknowledgement"
        );
    }
}
