//! One node's responses to early, malformed and excessive input, with real bytes and commitments.

use slotsim_backend::RealBackend;
use slotsim_gossip::{Completion, Overlay, PayloadGossip};
use slotsim_types::{
    Backend, Config, Context, Digest, Event, Fragment, GossipMessage, GossipMode, GossipTimer, GossipsubLibrary,
    MILLISECOND, Message, Nanos, NodeId, NodeTime, Output, Payload, PayloadId, Slot, Timer,
};
use std::sync::Arc;

const MODES: [GossipMode; 3] = [GossipMode::Segmented, GossipMode::Whole, GossipMode::Announced];
const VALIDATOR_COUNT: u32 = 4;
const BUILDER: NodeId = NodeId(VALIDATOR_COUNT);
const PEER: NodeId = NodeId(1);

/// Validator 0 during slot 5, in a network so small that it has peers to forward to in every mode.
struct Fixture {
    config: Arc<Config>,
    backend: RealBackend,
    gossip: PayloadGossip,
    now: NodeTime,
    outputs: Vec<Output>,
}

impl Fixture {
    fn new(mode: GossipMode) -> Fixture {
        let mut config = Config::new_uniform(VALIDATOR_COUNT, 20);
        config.gossip.mode = mode;
        Fixture::from_config(config)
    }

    fn from_config(config: Config) -> Fixture {
        let config = Arc::new(config);
        let gossip = PayloadGossip::new(Arc::new(Overlay::new(&config)), &config, NodeId(0));
        let (backend, now) = (RealBackend::from_seed(config.clone()).unwrap(), config.get_slot_start(Slot(5)));
        Fixture { config, backend, gossip, now, outputs: Vec::new() }
    }

    fn build_payload(&self, slot: u64, length: u32) -> Payload {
        self.backend
            .build_payload(&*self.backend.create_genesis_state(), Slot(slot), BUILDER, length, &[])
            .get_payload()
    }

    fn call_handler<T>(&mut self, handler: impl FnOnce(&mut PayloadGossip, &mut Context) -> T) -> T {
        let Fixture { config, backend, gossip, now, outputs } = self;
        handler(gossip, &mut Context { now: *now, node: NodeId(0), config, backend, outputs })
    }

    fn expect_payload(&mut self, id: PayloadId) -> Option<Completion> {
        self.call_handler(|gossip, context| gossip.expect_payload(context, id, BUILDER))
    }

    fn receive_message(&mut self, from: NodeId, message: GossipMessage) -> Option<Completion> {
        self.call_handler(|gossip, context| gossip.handle_message(context, from, context.now, message))
    }

    fn receive_chunks(&mut self, from: NodeId, payload: &Payload) -> Vec<Completion> {
        payload
            .chunks
            .iter()
            .filter_map(|chunk| self.receive_message(from, GossipMessage::Chunk(chunk.clone())))
            .collect()
    }

    /// Runs the timers among the outputs that start the queued forwards of `whole`, and those that they set.
    fn start_queued_forwards(&mut self) {
        let is_due = |output: &mut Output| {
            matches!(output, Output::SetTimer { timer: Timer::Gossip(GossipTimer::Repair { .. }), .. })
        };
        while let Some(Output::SetTimer { at, timer: Timer::Gossip(timer) }) =
            { self.outputs.extract_if(.., is_due).next() }
        {
            self.now = at;
            self.call_handler(|gossip, context| gossip.handle_timer(context, timer));
        }
    }

    /// Clears the outputs, and returns the number of chunks among them.
    fn take_sent_chunk_count(&mut self) -> usize {
        let is_chunk =
            |output: &Output| matches!(output, Output::Send { message: Message::Gossip(GossipMessage::Chunk(_)), .. });
        self.outputs.drain(..).filter(is_chunk).count()
    }
}

#[test]
fn buffers_early_chunks_and_forwards_them_once_expected() {
    for mode in MODES {
        let mut fixture = Fixture::new(mode);
        let (payload, received_at) = (fixture.build_payload(5, 500_000), fixture.now);
        assert_eq!(fixture.receive_chunks(BUILDER, &payload), []);
        assert!(fixture.outputs.iter().all(|output| matches!(output, Output::Work(_))), "{mode:?}");

        fixture.now += MILLISECOND;
        assert_eq!(fixture.expect_payload(payload.id), Some(Completion { payload: payload.id, received_at }));
        let is_report = |output: &&Output| matches!(output, Output::Report(Event::PayloadReceived { .. }));
        assert_eq!(fixture.outputs.iter().filter(is_report).count(), 1);
        assert!(fixture.take_sent_chunk_count() > 0, "{mode:?}");
        assert_eq!(fixture.gossip.get_payload(&payload.id).as_ref(), Some(&payload));

        assert_eq!((fixture.expect_payload(payload.id), fixture.receive_chunks(PEER, &payload)), (None, vec![]));
        assert!(fixture.outputs.is_empty(), "{mode:?}");
    }
}

#[test]
fn requests_a_chunk_whose_announcement_overtook_its_block() {
    let mut fixture = Fixture::new(GossipMode::Announced);
    let id = fixture.build_payload(5, 1000).id;
    fixture.receive_message(PEER, GossipMessage::ChunkAnnouncement { payload: id, index: 0 });
    assert!(fixture.outputs.is_empty());
    fixture.expect_payload(id);
    let is_request = |output: &Output| {
        matches!(output, Output::Send { to: PEER, message: Message::Gossip(GossipMessage::Request { .. }) })
    };
    assert!(fixture.outputs.iter().any(is_request), "{:?}", fixture.outputs);
}

#[test]
fn bounds_unexpected_payloads_per_sender_and_in_total() {
    let mut fixture = Fixture::new(GossipMode::Segmented);
    for slot in [0, 3, 7, u64::MAX] {
        fixture.receive_chunks(PEER, &fixture.build_payload(slot, 100));
    }
    assert_eq!(fixture.gossip.get_buffered_item_count(), 0);
    for length in 1..50 {
        fixture.receive_chunks(PEER, &fixture.build_payload(5, length));
    }
    assert_eq!(fixture.gossip.get_buffered_item_count(), 1);
    for builder in fixture.config.iter_builders() {
        fixture.receive_chunks(builder, &fixture.build_payload(5, 100 + builder.0));
    }
    assert_eq!(fixture.gossip.get_buffered_item_count(), 8);

    let payload = fixture.build_payload(5, 1000);
    fixture.expect_payload(payload.id);
    assert_eq!(fixture.receive_chunks(PEER, &payload).len(), 1);
}

#[test]
fn ignores_malformed_messages() {
    for mode in MODES {
        let mut fixture = Fixture::new(mode);
        let payload = fixture.build_payload(5, 200_000);
        let id = payload.id;
        let forged_id = PayloadId { commitment: Digest([7; 32]), ..id };
        fixture.expect_payload(id);
        for id in [id, forged_id, PayloadId { length: u32::MAX, ..id }, PayloadId { slot: Slot(u64::MAX), ..id }] {
            for index in [4, 64, u32::MAX] {
                for message in [
                    GossipMessage::Chunk(Fragment { payload: id, index, ..payload.chunks[0].clone() }),
                    GossipMessage::Query { payload: id, stripes: u16::MAX },
                    GossipMessage::Offer { payload: id, stripes: u16::MAX },
                    GossipMessage::Request { payload: id, first_index: index, chunks: u64::MAX },
                    GossipMessage::ChunkAnnouncement { payload: id, index },
                    GossipMessage::IWant(id),
                    GossipMessage::Subscribe(index as u8),
                    GossipMessage::Unsubscribe(index as u8),
                ] {
                    assert_eq!(fixture.receive_message(PEER, message), None);
                }
            }
        }
        let misplaced_chunk = Fragment { data: payload.chunks[1].data.clone(), ..payload.chunks[0].clone() };
        fixture.receive_message(PEER, GossipMessage::Chunk(misplaced_chunk));
        assert_eq!((fixture.take_sent_chunk_count(), fixture.gossip.get_buffered_item_count()), (0, 1), "{mode:?}");
        assert_eq!(fixture.receive_chunks(PEER, &payload).len(), 1);
        assert_eq!(fixture.gossip.get_payload(&id), Some(payload));
    }
}

#[test]
fn bounds_the_chunks_served_to_one_peer() {
    for (mode, expected_chunk_count) in MODES.into_iter().zip([6, 3, 1]) {
        let mut fixture = Fixture::new(mode);
        let payload = fixture.build_payload(5, 1000);
        fixture.expect_payload(payload.id);
        fixture.receive_chunks(BUILDER, &payload);
        fixture.outputs.clear();
        for _ in 0..300 {
            fixture.receive_message(PEER, GossipMessage::Request { payload: payload.id, first_index: 0, chunks: 1 });
            fixture.receive_message(PEER, GossipMessage::IWant(payload.id));
        }
        if mode == GossipMode::Whole {
            fixture.start_queued_forwards();
        }
        assert_eq!(fixture.take_sent_chunk_count(), expected_chunk_count, "{mode:?}");
    }
}

#[test]
fn drops_a_forward_that_would_wait_beyond_the_timeout() {
    let mut fixture = Fixture::new(GossipMode::Whole);
    Arc::make_mut(&mut fixture.config).placements[0].uplink_bits_per_second = 50_000_000;
    let is_forwarded = [5, 6, 20].map(|slot| {
        fixture.now = fixture.config.get_slot_start(Slot(slot));
        let payload = fixture.build_payload(slot, 2_000_000);
        fixture.expect_payload(payload.id);
        fixture.receive_chunks(BUILDER, &payload);
        fixture.start_queued_forwards();
        fixture.take_sent_chunk_count() > 0
    });
    assert_eq!(is_forwarded, [true, false, true]);
}

#[test]
fn idontwant_withdraws_a_forward_that_waits_behind_another_message() {
    let chunk_counts = [false, true].map(|has_idontwant| {
        let mut fixture = Fixture::new(GossipMode::Whole);
        let payloads = [1000, 2000].map(|length| fixture.build_payload(5, length));
        for payload in &payloads {
            fixture.outputs.clear();
            fixture.expect_payload(payload.id);
            fixture.receive_chunks(BUILDER, payload);
        }
        if has_idontwant {
            fixture.receive_message(PEER, GossipMessage::IDontWant(payloads[1].id));
        }
        fixture.start_queued_forwards();
        fixture.take_sent_chunk_count()
    });
    assert_eq!(chunk_counts[0], chunk_counts[1] + 1);
}

#[test]
fn accepts_current_payloads_after_the_clock_steps_back() {
    let mut fixture = Fixture::new(GossipMode::Segmented);
    let payload = fixture.build_payload(5, 1000);
    fixture.call_handler(|gossip, context| gossip.prune(context, Slot(10_000)));
    fixture.expect_payload(payload.id);
    assert_eq!(fixture.receive_chunks(PEER, &payload).len(), 1);

    fixture.now = fixture.config.get_observation_deadline(Slot(7));
    fixture.call_handler(|gossip, context| gossip.prune(context, Slot(6)));
    fixture.expect_payload(payload.id);
    assert_eq!((fixture.gossip.get_payload(&payload.id), fixture.gossip.get_buffered_item_count()), (None, 0));
}

#[test]
fn idontwant_expires() {
    // The heartbeat is 70 ms.
    for (library, lifetime_ms) in [(GossipsubLibrary::Rust, 300), (GossipsubLibrary::Go, 210)] {
        let chunk_counts = [lifetime_ms - 1, lifetime_ms].map(|age_ms| {
            let mut fixture = Fixture::new(GossipMode::Whole);
            Arc::make_mut(&mut fixture.config).gossip.library = library;
            let payload = fixture.build_payload(5, 1000);
            fixture.expect_payload(payload.id);
            fixture.receive_message(PEER, GossipMessage::IDontWant(payload.id));
            fixture.now += age_ms * MILLISECOND;
            fixture.receive_chunks(BUILDER, &payload);
            fixture.take_sent_chunk_count()
        });
        assert_eq!(chunk_counts[0] + 1, chunk_counts[1], "{library:?}");
    }
}

#[test]
fn only_go_libp2p_requests_from_every_announcer_and_at_most_three_times() {
    for (library, expected_count) in [(GossipsubLibrary::Rust, 1), (GossipsubLibrary::Go, 6)] {
        let mut fixture = Fixture::new(GossipMode::Whole);
        Arc::make_mut(&mut fixture.config).gossip.library = library;
        let id = fixture.build_payload(5, 1000).id;
        fixture.expect_payload(id);
        for peer in [PEER, NodeId(2)].repeat(10) {
            fixture.receive_message(peer, GossipMessage::IHave(id));
        }
        assert_eq!(fixture.outputs.len(), expected_count, "{library:?}");
    }
}

#[test]
fn only_nim_libp2p_limits_flooding_to_the_peers_that_its_uplink_serves_in_a_heartbeat() {
    // With D = 3 most of the node's 23 peers are outside its mesh. At 8 Mbit/s, a heartbeat serves 10 peers.
    for (library, has_flood_publishing, uplink, expected_count) in [
        (GossipsubLibrary::Rust, false, 1 << 30, 3),
        (GossipsubLibrary::Rust, true, 8_000_000, 23),
        (GossipsubLibrary::Go, true, 8_000_000, 23),
        (GossipsubLibrary::Nim, true, 8_000_000, 10),
        (GossipsubLibrary::Nim, true, 1 << 30, 23),
    ] {
        let mut fixture = Fixture::new(GossipMode::Whole);
        let config = Arc::make_mut(&mut fixture.config);
        (config.gossip.mesh_degree_low, config.gossip.mesh_degree, config.gossip.mesh_degree_high) = (1, 3, 3);
        config.gossip.library = library;
        (config.gossip.has_flood_publishing, config.placements[0].uplink_bits_per_second) =
            (has_flood_publishing, uplink);
        fixture.gossip = PayloadGossip::new(Arc::new(Overlay::new(config)), config, NodeId(0));
        let payload = fixture.build_payload(5, 7000);
        fixture.call_handler(|gossip, context| gossip.publish(context, &payload));
        assert_eq!(fixture.take_sent_chunk_count(), expected_count);
    }
}

/// Lets the payload of slot 4 indicate a backlog. Then delivers the payload of slot 5, and its first `chunk_count` chunks
/// again, without a request, after `delay_percent` of a slot.
fn receive_duplicates(fixture: &mut Fixture, delay_percent: Nanos, chunk_count: usize) {
    receive_duplicate_responses(fixture, 4, 50, 4);
    fixture.now = fixture.config.get_slot_start(Slot(5));
    let mut payload = fixture.build_payload(5, 200_000);
    fixture.expect_payload(payload.id);
    fixture.receive_chunks(BUILDER, &payload);
    fixture.now += fixture.config.timing.slot_duration * delay_percent / 100;
    payload.chunks.truncate(chunk_count);
    fixture.receive_chunks(PEER, &payload);
    fixture.outputs.clear();
}

/// Lets requests for the payload of `slot` time out, and delivers it. After `delay_percent` of a slot, the peers that were
/// asked first send its first `chunk_count` chunks again.
fn receive_duplicate_responses(fixture: &mut Fixture, slot: u64, delay_percent: Nanos, chunk_count: usize) {
    fixture.now = fixture.config.get_slot_start(Slot(slot));
    let (payload, slot_duration) = (fixture.build_payload(slot, 200_000), fixture.config.timing.slot_duration);
    let requests = collect_unanswered_requests(fixture, payload.id, slot_duration * 45 / 100);
    fixture.receive_chunks(BUILDER, &payload);
    fixture.now += slot_duration * delay_percent / 100;
    for chunk in &payload.chunks[..chunk_count] {
        let &(peer, _) = requests.iter().find(|&&(_, index)| index == chunk.index).unwrap();
        fixture.receive_message(peer, GossipMessage::Chunk(chunk.clone()));
    }
    fixture.outputs.clear();
}

/// Returns the number of requests within a slot's duration for a one-chunk payload that peers offer and never send.
fn count_unanswered_requests(fixture: &mut Fixture, slot: u64) -> usize {
    fixture.now = fixture.config.get_slot_start(Slot(slot));
    let (payload, duration) = (fixture.build_payload(slot, 1000).id, fixture.config.timing.slot_duration);
    collect_unanswered_requests(fixture, payload, duration).len()
}

/// Returns the peer and the first chunk of each request within `duration` for a `payload` that peers offer and never send.
fn collect_unanswered_requests(fixture: &mut Fixture, payload: PayloadId, duration: Nanos) -> Vec<(NodeId, u32)> {
    let end = fixture.now + duration;
    fixture.expect_payload(payload);
    for peer in 1..VALIDATOR_COUNT {
        for index in 0..fixture.config.get_chunk_count(payload.length) {
            fixture.receive_message(NodeId(peer), GossipMessage::ChunkAnnouncement { payload, index });
        }
    }
    let mut requests = Vec::new();
    while !fixture.outputs.is_empty() {
        fixture.outputs.sort_by_key(|output| matches!(output, Output::SetTimer { .. }));
        match fixture.outputs.remove(0) {
            Output::Send { to, message: Message::Gossip(GossipMessage::Query { stripes, .. }) } => {
                fixture.receive_message(to, GossipMessage::Offer { payload, stripes });
            }
            Output::Send { to, message: Message::Gossip(GossipMessage::Request { first_index, .. }) } => {
                requests.push((to, first_index));
            }
            Output::SetTimer { at, timer: Timer::Gossip(timer) } if at < end => {
                fixture.now = at;
                fixture.call_handler(|gossip, context| gossip.handle_timer(context, timer));
            }
            _ => {}
        }
    }
    requests
}

#[test]
fn late_duplicates_that_were_not_requested_start_no_backoff() {
    for mode in [GossipMode::Segmented, GossipMode::Announced] {
        let mut fixture = Fixture::new(mode);
        for slot in [4, 5] {
            fixture.now = fixture.config.get_slot_start(Slot(slot));
            let payload = fixture.build_payload(slot, 200_000);
            fixture.expect_payload(payload.id);
            fixture.receive_chunks(PEER, &payload);
            fixture.now += fixture.config.timing.slot_duration * 3 / 4;
            fixture.receive_chunks(BUILDER, &payload);
        }
        fixture.outputs.clear();
        let request_count = count_unanswered_requests(&mut fixture, 6);
        assert!(request_count > 1, "{mode:?}: {request_count} requests in slot 6");
    }
}

/// Pushes the only chunk of the payload of `slot` at the start of that slot, and `duplicate_count` more times at
/// intervals of `gap_percent` of a slot.
fn receive_busy_period(fixture: &mut Fixture, slot: u64, gap_percent: Nanos, duplicate_count: usize) {
    fixture.now = fixture.config.get_slot_start(Slot(slot));
    let payload = fixture.build_payload(slot, 1000);
    fixture.expect_payload(payload.id);
    fixture.receive_chunks(BUILDER, &payload);
    for _ in 0..duplicate_count {
        fixture.now += fixture.config.timing.slot_duration * gap_percent / 100;
        fixture.receive_chunks(PEER, &payload);
    }
    fixture.outputs.clear();
}

#[test]
fn busy_period_of_three_slots_starts_backoff() {
    for mode in [GossipMode::Segmented, GossipMode::Announced] {
        for (gap_percent, duplicate_count, has_retries) in [(16, 19, false), (16, 18, true), (17, 19, true)] {
            let mut fixture = Fixture::new(mode);
            receive_busy_period(&mut fixture, 5, gap_percent, duplicate_count);
            let request_count = count_unanswered_requests(&mut fixture, 9);
            assert!(
                if has_retries { request_count > 1 } else { request_count == 1 },
                "{mode:?}, {duplicate_count} duplicates {gap_percent}% apart: {request_count} requests"
            );
        }
    }
}

#[test]
fn busy_period_of_one_slot_starts_backoff_within_32_slots_of_saturation() {
    for mode in [GossipMode::Segmented, GossipMode::Announced] {
        for (slot, duplicate_count, has_retries) in [(38, 4, false), (38, 3, true), (40, 4, true)] {
            let mut fixture = Fixture::new(mode);
            receive_busy_period(&mut fixture, 5, 16, 19);
            receive_busy_period(&mut fixture, slot, 25, duplicate_count);
            let request_count = count_unanswered_requests(&mut fixture, slot + 2);
            assert!(
                if has_retries { request_count > 1 } else { request_count == 1 },
                "{mode:?}, {duplicate_count} duplicates in slot {slot}: {request_count} requests"
            );
        }
    }
}

#[test]
fn burst_of_over_four_times_the_mean_rate_restarts_the_busy_period() {
    for mode in [GossipMode::Segmented, GossipMode::Announced] {
        for (burst_ratio, later_count, has_retries) in [(4, 10, false), (5, 29, true), (5, 30, false)] {
            let mut fixture = Fixture::new(mode);
            receive_busy_period(&mut fixture, 5, 10, 20);
            let (payload, gap) = (fixture.build_payload(5, 1000), fixture.config.timing.slot_duration / 10);
            for gap in std::iter::once(gap / burst_ratio).chain(std::iter::repeat_n(gap, later_count)) {
                fixture.now += gap;
                fixture.receive_chunks(PEER, &payload);
            }
            let request_count = count_unanswered_requests(&mut fixture, 11);
            assert!(
                if has_retries { request_count > 1 } else { request_count == 1 },
                "{mode:?}, {later_count} duplicates after {burst_ratio} times the rate: {request_count} requests"
            );
        }
    }
}

#[test]
fn late_duplicates_of_one_payload_start_no_backoff() {
    for mode in [GossipMode::Segmented, GossipMode::Announced] {
        let mut fixture = Fixture::new(mode);
        receive_duplicate_responses(&mut fixture, 5, 50, 4);
        let request_count = count_unanswered_requests(&mut fixture, 6);
        assert!(request_count > 1, "{mode:?}: {request_count} requests in slot 6");
    }
}

#[test]
fn first_evidence_of_a_backlog_is_a_copy_of_late_responses() {
    for mode in [GossipMode::Segmented, GossipMode::Announced] {
        for (delay_percent, chunk_count, has_retries) in [(50, 4, false), (49, 4, true), (50, 3, true)] {
            let mut fixture = Fixture::new(mode);
            receive_duplicate_responses(&mut fixture, 4, delay_percent, chunk_count);
            receive_duplicate_responses(&mut fixture, 5, 50, 4);
            let request_count = count_unanswered_requests(&mut fixture, 6);
            assert!(
                if has_retries { request_count > 1 } else { request_count == 1 },
                "{mode:?}, {chunk_count} responses after {delay_percent}%: {request_count} requests"
            );
        }
    }
}

#[test]
fn backoff_does_not_postpone_the_deferred_first_round() {
    let mut fixture = Fixture::new(GossipMode::Segmented);
    receive_duplicates(&mut fixture, 50, 4);
    fixture.now = fixture.config.get_slot_start(Slot(6));
    let payload = fixture.build_payload(6, 200_000);
    fixture.expect_payload(payload.id);
    let take_timer = |fixture: &mut Fixture| {
        let timer = fixture.outputs.drain(..).find_map(|output| match output {
            Output::SetTimer { at, timer: Timer::Gossip(timer) } => Some((at, timer)),
            _ => None,
        });
        timer.unwrap()
    };
    let (first_at, timer) = take_timer(&mut fixture);
    fixture.now = first_at;
    fixture.receive_message(PEER, GossipMessage::Chunk(payload.chunks[0].clone()));
    fixture.call_handler(|gossip, context| gossip.handle_timer(context, timer));
    let (second_at, _) = take_timer(&mut fixture);
    assert!(second_at < fixture.config.get_slot_start(Slot(7)), "rounds at {first_at} and {second_at}");
}

#[test]
fn a_copy_of_late_duplicates_suspends_retries_for_three_slots() {
    for mode in [GossipMode::Segmented, GossipMode::Announced] {
        for (delay_percent, chunk_count, slot, has_retries) in
            [(50, 4, 6, false), (50, 4, 8, false), (50, 4, 9, true), (49, 4, 6, true), (50, 3, 6, true)]
        {
            let mut fixture = Fixture::new(mode);
            receive_duplicates(&mut fixture, delay_percent, chunk_count);
            let request_count = count_unanswered_requests(&mut fixture, slot);
            assert!(
                if has_retries { request_count > 1 } else { request_count == 1 },
                "{mode:?}, {chunk_count} duplicates after {delay_percent}%: {request_count} requests in slot {slot}"
            );
        }
    }
}

#[test]
fn congested_node_unsubscribes_from_announced_pushes() {
    for (delay_percent, is_congested) in [(49, false), (50, true)] {
        let mut fixture = Fixture::new(GossipMode::Announced);
        receive_duplicates(&mut fixture, delay_percent, 4);
        fixture.call_handler(|gossip, context| gossip.prune(context, Slot(4)));
        let is_unsubscribe = |output: &Output| {
            matches!(output, Output::Send { to: PEER, message: Message::Gossip(GossipMessage::Unsubscribe(_)) })
        };
        assert_eq!(fixture.outputs.iter().any(is_unsubscribe), is_congested, "{delay_percent}%");
    }
}

#[test]
fn unsubscribed_peer_gets_only_announcements_for_one_slot() {
    let mut fixture = Fixture::new(GossipMode::Announced);
    fixture.receive_message(PEER, GossipMessage::Unsubscribe(0));
    let chunk_counts = [6, 7].map(|slot| {
        fixture.call_handler(|gossip, context| gossip.prune(context, Slot(slot - 2)));
        fixture.now = fixture.config.get_slot_start(Slot(slot));
        let payload = fixture.build_payload(slot, 1_000_000);
        fixture.expect_payload(payload.id);
        fixture.receive_chunks(BUILDER, &payload);
        let (mut pushed_count, mut announced_count) = (0, 0);
        for output in fixture.outputs.drain(..) {
            if let Output::Send { to: PEER, message: Message::Gossip(message) } = output {
                pushed_count += usize::from(message.is_bulk());
                announced_count += usize::from(matches!(message, GossipMessage::ChunkAnnouncement { .. }));
            }
        }
        assert_eq!(pushed_count + announced_count, payload.chunks.len(), "slot {slot}");
        pushed_count
    });
    assert!(chunk_counts[0] == 0 && chunk_counts[1] > 0, "pushed chunks in slots 6 and 7: {chunk_counts:?}");
}

#[test]
fn heartbeat_announces_a_payload_to_lazy_degree_peers() {
    for lazy_degree in [0, 2, 6, 20] {
        let mut config = Config::new_uniform(300, 1);
        (config.gossip.mode, config.gossip.peer_count, config.gossip.lazy_degree) =
            (GossipMode::Whole, 50, lazy_degree);
        let mut fixture = Fixture::from_config(config);
        let payload = fixture.build_payload(5, 1000);
        fixture.expect_payload(payload.id);
        fixture.receive_chunks(PEER, &payload);
        fixture.call_handler(|gossip, context| gossip.handle_timer(context, GossipTimer::Heartbeat));
        let is_announcement =
            |output: &&Output| matches!(output, Output::Send { message: Message::Gossip(GossipMessage::IHave(_)), .. });
        assert_eq!(fixture.outputs.iter().filter(is_announcement).count(), lazy_degree as usize);
    }
}
