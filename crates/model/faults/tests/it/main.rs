//! Each fault in a cluster of the core's in-memory engine: what the faulty node sends, and what the others save.

mod builder;
mod combined;
mod validator;

use slotsim_backend::{ModelledBackend, RealBackend};
use slotsim_core::testing::{Cluster, RotatingWorkload};
use slotsim_core::{Protocol, voting::list_rule_names};
use slotsim_scenario::{Overrides, Scenario, SharedFaultSchedule};
use slotsim_types::{Backend, Digest, Event, FrozenView, Message, NodeId, Outcome, ProtocolTime, Slot};
use std::{cell::RefCell, rc::Rc, sync::Arc};

const VALIDATOR_COUNT: u32 = 10;

struct SentMessage {
    time: ProtocolTime,
    from: NodeId,
    to: NodeId,
    message: Message,
}

/// Ten validators and three builders, of which builder `slot % 3` wins.
struct Fixture {
    cluster: Cluster,
    backend: Arc<dyn Backend>,
    schedule: SharedFaultSchedule,
    sent_messages: Rc<RefCell<Vec<SentMessage>>>,
}

impl Fixture {
    /// `fault` holds the keys of a `[[faults]]` entry as an inline table, or is empty.
    fn new(fault: &str) -> Fixture {
        Fixture::with_options(fault, &[], false)
    }

    fn with_options(fault: &str, assignments: &[&str], is_real: bool) -> Fixture {
        let text = format!("slots = 200\nvalidators.count = {VALIDATOR_COUNT}\nbuilders.count = 3\nfaults = [{fault}]");
        let assignments = assignments.iter().map(ToString::to_string).collect();
        let scenario =
            Scenario::parse("test", &text, &Overrides { assignments, ..Overrides::default() }, &list_rule_names())
                .unwrap();
        let config = Arc::new(scenario.create_config(Digest([1; 32])));
        let backend: Arc<dyn Backend> = match is_real {
            true => Arc::new(RealBackend::from_seed(config.clone()).unwrap()),
            false => Arc::new(ModelledBackend::new(config.clone())),
        };
        let protocol = Protocol::new(config.clone(), &*backend, Arc::new(RotatingWorkload(config))).unwrap();
        let schedule = scenario.create_shared_fault_schedule();
        let node_protocol = protocol.clone();
        let factory = slotsim_faults::NodeFactory {
            create_honest_node: Arc::new(move |node| slotsim_core::create_node(&node_protocol, node)),
            schedule: schedule.clone(),
            workload: protocol.workload.clone(),
            genesis: protocol.genesis.get_ref(),
        };
        let create_node = move |_: &_, node| factory.create_node(node);
        let mut cluster = Cluster::with_nodes(protocol, backend.clone(), Box::new(create_node));
        let sent_messages = Rc::new(RefCell::new(Vec::new()));
        let log = sent_messages.clone();
        cluster.filter = Box::new(move |time, from, to, message| {
            log.borrow_mut().push(SentMessage { time, from, to, message: message.clone() });
            Some(0)
        });
        Fixture { cluster, backend, schedule, sent_messages }
    }

    /// Runs until `last_slot` is saved, checks that the honest validators agree, and returns the outcomes of slots 1 to
    /// `last_slot` as one letter each: `P` proven, `N` no-op, `E` empty.
    fn run_slots(&mut self, last_slot: usize) -> String {
        self.cluster.run_until_slot(last_slot as u64 + 8);
        let schedule = self.schedule.load();
        let honest_validators =
            self.cluster.protocol.config.iter_validators().filter(|&node| !schedule.is_byzantine_validator(node));
        let histories: Vec<_> =
            honest_validators.map(|node| self.cluster.get_records(node)[..last_slot].to_vec()).collect();
        assert!(histories.iter().all(|history| *history == histories[0]), "honest validators disagree");
        let get_letter = |outcome| match outcome {
            Outcome::Proven => 'P',
            Outcome::Noop => 'N',
            Outcome::Empty => 'E',
        };
        histories[0].iter().map(|record| get_letter(record.outcome)).collect()
    }

    fn iter_events(&self) -> impl Iterator<Item = &Event> {
        self.cluster.hosts.iter().flat_map(|host| &host.events)
    }

    /// Returns the views of the blocks of `slot`, in the order of the validators.
    fn list_views(&self, slot: u64) -> Vec<FrozenView> {
        let select_view = |event: &Event| match event {
            Event::ViewFrozen(view) if view.block.slot == Slot(slot) => Some(*view),
            _ => None,
        };
        self.iter_events().filter_map(select_view).collect()
    }

    /// Returns what `select` extracts from the messages between different nodes.
    fn select_messages<T>(&self, select: impl Fn(&SentMessage) -> Option<T>) -> Vec<T> {
        self.sent_messages.borrow().iter().filter_map(select).collect()
    }
}

#[test]
fn wrappers_without_faults_report_the_same_events_as_honest_nodes() {
    let mut fixture = Fixture::new("");
    let mut honest = Cluster::with_nodes(
        fixture.cluster.protocol.clone(),
        fixture.backend.clone(),
        Box::new(slotsim_core::create_node),
    );
    assert_eq!(fixture.run_slots(4), "PPPP");
    honest.run_until(fixture.cluster.now);
    assert!(fixture.iter_events().eq(honest.hosts.iter().flat_map(|host| &host.events)));
}
