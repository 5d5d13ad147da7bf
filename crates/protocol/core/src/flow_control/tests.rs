use super::*;
use slotsim_backend::ModelledBackend;
use slotsim_types::{Blob, Config, Digest, Fragment, PayloadId, RepairMessage, Slot};
use std::sync::Arc;

/// With ten validators, a shard has 25 kB.
const PAYLOAD: PayloadId = PayloadId { slot: Slot(5), commitment: Digest([0; 32]), length: 100_000 };
const SHARD_REQUEST: Message = Message::ShardRequest(PAYLOAD);
const BUILDER: NodeId = NodeId(10);

/// Validator 0.
struct Fixture {
    config: Arc<Config>,
    flow_control: FlowControl,
    now: NodeTime,
}

fn create_shard(index: u32) -> Message {
    Message::Shard(Fragment { payload: PAYLOAD, index, data: Blob::default() })
}

impl Fixture {
    fn new() -> Fixture {
        let config = Arc::new(Config::new_uniform(10, 1));
        Fixture { now: config.get_slot_start(PAYLOAD.slot), config, flow_control: FlowControl::default() }
    }

    /// Returns a node whose downlink carries ten shards a slot.
    fn new_saturated() -> Fixture {
        let mut fixture = Fixture::new();
        fixture.receive_shards(&[10; 8], &[1, 2]);
        fixture
    }

    /// Returns the messages that remain of those that `call` sends.
    fn list_sent_messages(&mut self, call: impl FnOnce(&mut FlowControl, &mut Context)) -> Vec<(NodeId, Message)> {
        let (backend, mut outputs) = (ModelledBackend::new(self.config.clone()), Vec::new());
        let context = &mut Context {
            now: self.now,
            node: NodeId(0),
            config: &self.config,
            backend: &backend,
            outputs: &mut outputs,
        };
        call(&mut self.flow_control, context);
        self.flow_control.filter_outputs(context, 0);
        let find_message = |output| if let Output::Send { to, message } = output { Some((to, message)) } else { None };
        outputs.into_iter().filter_map(find_message).collect()
    }

    fn receive_message(&mut self, from: NodeId, message: &Message) -> Vec<(NodeId, Message)> {
        self.list_sent_messages(|flow_control, context| {
            flow_control.record_message(context, from, context.now, message)
        })
    }

    /// Receives a shard after each gap, which is in percent of a slot, from `senders` in turn.
    fn receive_shards(&mut self, gap_percents: &[Nanos], senders: &[u32]) {
        for (gap_percent, &sender) in gap_percents.iter().zip(senders.iter().cycle()) {
            self.now += self.config.timing.slot_duration * gap_percent / 100;
            self.receive_message(NodeId(sender), &create_shard(sender));
        }
    }

    /// Returns how many of 100 copies of `message` are sent to validator 3.
    fn count_admitted(&mut self, message: &Message) -> usize {
        self.list_sent_messages(|_, context| (0..100).for_each(|_| context.send(NodeId(3), message.clone()))).len()
    }

    fn pass_deadline(&mut self) -> Vec<(NodeId, Message)> {
        self.now += self.config.timing.slot_duration;
        self.list_sent_messages(FlowControl::handle_deadline)
    }
}

#[test]
fn saturated_downlink_admits_one_slot_of_requests_and_one_more_for_each_response() {
    let mut fixture = Fixture::new_saturated();
    assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 11);
    fixture.receive_shards(&[10; 2], &[1]);
    assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 0, "the data of another peer is no response");
    fixture.receive_shards(&[10; 2], &[3]);
    assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 2);
}

#[test]
fn all_requests_share_the_budget_except_with_those_of_a_lower_priority() {
    let repair_request = Message::Repair(RepairMessage::Request(vec![PAYLOAD]));
    let chunk_request = Message::Gossip(GossipMessage::Request { payload: PAYLOAD, first_index: 0, chunks: 1 });
    let part_request = Message::RetrievalPartRequest { payload: PAYLOAD, part_index: 0 };
    let mut fixture = Fixture::new_saturated();
    let counts = [&repair_request, &chunk_request, &SHARD_REQUEST, &part_request].map(|it| fixture.count_admitted(it));
    assert_eq!(counts, [11, 4, 0, 100]);
    let mut fixture = Fixture::new_saturated();
    assert_eq!([&SHARD_REQUEST, &repair_request].map(|message| fixture.count_admitted(message)), [11, 0]);
}

#[test]
fn unanswered_requests_leave_the_budget_at_the_second_deadline() {
    let mut fixture = Fixture::new_saturated();
    let counts = [(); 3].map(|()| (fixture.count_admitted(&SHARD_REQUEST), fixture.pass_deadline()).0);
    assert_eq!(counts, [11, 0, 11]);
}

#[test]
fn downlink_with_spare_capacity_has_no_budget() {
    let cases: [(&str, &[Nanos], &[u32]); 5] = [
        ("one slow sender", &[10; 20], &[1]),
        ("one message a slot", &[100; 20], &[1, 2]),
        ("idle gaps", &[10, 10, 30, 10, 10, 30, 10, 10, 30], &[1, 2]),
        ("a short burst", &[1; 20], &[1, 2]),
        ("a restored link", &[10, 10, 10, 10, 10, 10, 10, 10, 1], &[1, 2]),
    ];
    for (name, gap_percents, senders) in cases {
        let mut fixture = Fixture::new();
        fixture.receive_shards(gap_percents, senders);
        assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 100, "{name}");
    }
    let mut fixture = Fixture::new_saturated();
    fixture.now += 8 * fixture.config.timing.slot_duration;
    assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 100, "the measurement has expired");
}

#[test]
fn reservation_withholds_requests_and_pauses_the_senders_until_it_ends() {
    let mut fixture = Fixture::new();
    let create_pauses =
        |peers: &[NodeId], is_paused| Vec::from_iter(peers.iter().map(|&it| (it, Message::PushPause(is_paused))));
    let messages = fixture.list_sent_messages(|flow_control, context| flow_control.set_reserved(context, true));
    assert_eq!(messages, create_pauses(&[BUILDER], true));
    assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 0);
    assert_eq!(fixture.receive_message(NodeId(1), &create_shard(0)), create_pauses(&[NodeId(1)], true));
    assert_eq!(fixture.receive_message(NodeId(1), &create_shard(0)), []);
    assert_eq!(fixture.pass_deadline(), create_pauses(&[NodeId(1), BUILDER], true));
    let messages = fixture.list_sent_messages(|flow_control, context| flow_control.set_reserved(context, false));
    assert_eq!(messages, create_pauses(&[NodeId(1), BUILDER], false));
    assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 100);
}

#[test]
fn unpaced_whole_gossip_has_no_budget_and_no_pauses() {
    let mut fixture = Fixture::new();
    let gossip = &mut Arc::get_mut(&mut fixture.config).unwrap().gossip;
    (gossip.mode, gossip.is_unpaced) = (GossipMode::Whole, true);
    fixture.receive_shards(&[10; 8], &[1, 2]);
    assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 100);
    assert_eq!(fixture.list_sent_messages(|flow_control, context| flow_control.set_reserved(context, true)), []);
    assert_eq!(fixture.count_admitted(&SHARD_REQUEST), 100);
}

#[test]
fn paused_peer_gets_only_control_messages_for_two_slots_or_until_it_resumes() {
    let mut fixture = Fixture::new();
    fixture.receive_message(NodeId(3), &Message::PushPause(true));
    assert_eq!(fixture.count_admitted(&Message::Heartbeat(PAYLOAD.slot)), 100);
    assert_eq!([(); 3].map(|()| (fixture.count_admitted(&create_shard(0)), fixture.pass_deadline()).0), [0, 0, 100]);
    for (from, is_paused, expected) in [(4, true, 100), (3, true, 0), (3, false, 100)] {
        fixture.receive_message(NodeId(from), &Message::PushPause(is_paused));
        assert_eq!(fixture.count_admitted(&create_shard(0)), expected);
    }
}

#[test]
fn recovery_of_the_state_precedes_gossip_only_on_a_saturated_downlink() {
    let chunk_request = Message::Gossip(GossipMessage::Request { payload: PAYLOAD, first_index: 0, chunks: 1 });
    for (mut fixture, expected) in [(Fixture::new(), [100, 100]), (Fixture::new_saturated(), [0, 11])] {
        fixture.flow_control.is_recovering_state = true;
        assert_eq!([&chunk_request, &SHARD_REQUEST].map(|message| fixture.count_admitted(message)), expected);
    }
}
