//! Builder faults.

use crate::{Fixture, VALIDATOR_COUNT};
use slotsim_types::{Event, Input, MILLISECOND, Message, Nanos, NodeId, PayloadPart, ProtocolTime, Slot, View};

const SLOT_3_START: ProtocolTime = ProtocolTime::from_nanos(3600 * MILLISECOND);
const SLOT_3_BUILDER: NodeId = NodeId(VALIDATOR_COUNT);

/// Returns whether a payload and a proof of slot 3 were reported as published.
fn get_publications(fixture: &Fixture) -> [bool; 2] {
    [
        fixture.iter_events().any(|event| matches!(event, Event::PayloadPublished(block) if block.slot == Slot(3))),
        fixture
            .iter_events()
            .any(|event| matches!(event, Event::ProofPublished(proof) if proof.claim.block.slot == Slot(3))),
    ]
}

/// Returns the offsets into slot 3 at which any node sent its proof, alone or in a bid.
fn list_proof_offsets(fixture: &Fixture) -> Vec<Nanos> {
    fixture.select_messages(|sent| {
        let proof = match &sent.message {
            Message::Bid(bid) => bid.header.parent_proof.as_ref(),
            message => message.get_proof(),
        };
        (proof?.claim.block.slot == Slot(3)).then_some(sent.time - SLOT_3_START)
    })
}

/// Returns the offsets into slot 3 at which any node sent bytes of its payload.
fn list_payload_offsets(fixture: &Fixture) -> Vec<Nanos> {
    fixture.select_messages(|sent| {
        let payload = match &sent.message {
            Message::Gossip(message) if message.is_bulk() => message.get_payload_id()?,
            Message::Shard(fragment) | Message::ShardRange(fragment) | Message::PayloadChunk(fragment) => {
                &fragment.payload
            }
            _ => return None,
        };
        (payload.slot == Slot(3)).then_some(sent.time - SLOT_3_START)
    })
}

fn list_timely_validators(fixture: &Fixture) -> Vec<usize> {
    let views = fixture.list_views(3);
    (0..VALIDATOR_COUNT as usize).filter(|&index| views[index].view == View::Timely).collect()
}

#[test]
fn slow_builder_scales_the_proving_time() {
    for (factor, expected) in [(2, "PPPPP"), (6, "PPNPP")] {
        let mut fixture = Fixture::new(&format!("{{ kind = 'slow-builder', slots = '3', factor = {factor}.0 }}"));
        assert_eq!(fixture.run_slots(5), expected);
        let proving_time = factor * 172 * MILLISECOND;
        assert!((proving_time..proving_time + 20 * MILLISECOND).contains(&list_proof_offsets(&fixture)[0]));
    }
}

#[test]
fn fault_of_a_losing_builder_has_no_effect() {
    assert_eq!(Fixture::new("{ kind = 'vanish', builders = '1', slots = '2-6' }").run_slots(6), "PPPNPP");
}

#[test]
fn vanished_builder_publishes_nothing_more() {
    for (after, has_payload) in [("bid", false), ("payload", true)] {
        let mut fixture = Fixture::new(&format!("{{ kind = 'vanish', slots = '3', after = '{after}' }}"));
        assert_eq!(fixture.run_slots(5), "PPNPP");
        assert_eq!(get_publications(&fixture), [has_payload, false]);
        assert_eq!(list_payload_offsets(&fixture).is_empty(), !has_payload);
        assert!(list_proof_offsets(&fixture).is_empty());
    }
}

#[test]
fn withheld_items_are_not_served_on_request() {
    for assignment in [
        "network.gossip=segmented",
        "network.gossip=whole",
        "network.gossip=announced",
        "protocol.availability=sampling",
    ] {
        let faults = "{ kind = 'withhold-payload', slots = '3' }, { kind = 'withhold-proof', slots = '3' }";
        let mut fixture = Fixture::with_options(faults, &[assignment], false);
        let received_at = SLOT_3_START + 500 * MILLISECOND;
        fixture.cluster.run_until(received_at);
        let select_block = |event: &Event| match event {
            Event::Proposed(block) if block.slot == Slot(3) => Some(block.clone()),
            _ => None,
        };
        let block = fixture.iter_events().find_map(select_block).unwrap();
        let create_request = |part| Message::PayloadRequest { payload: block.get_payload_id(), part };
        for message in [
            create_request(PayloadPart::Whole),
            create_request(PayloadPart::Shard),
            Message::ProofRequest(block.get_ref()),
        ] {
            fixture.cluster.deliver_input(
                SLOT_3_BUILDER,
                Input::Message { from: NodeId(0), received_at: received_at.to_node_time(0), message },
            );
        }
        assert_eq!(fixture.run_slots(5), "PPNPP");
        assert_eq!(get_publications(&fixture), [false, false]);
        assert_eq!((list_payload_offsets(&fixture), list_proof_offsets(&fixture)), (vec![], vec![]));
    }
}

#[test]
fn withheld_items_go_out_at_their_release_time() {
    for (release_millis, expected) in [(500, "PPPPP"), (950, "PPNPP")] {
        for (item, list_offsets) in
            [("payload", list_payload_offsets as fn(&Fixture) -> _), ("proof", list_proof_offsets)]
        {
            let mut fixture = Fixture::new(&format!(
                "{{ kind = 'withhold-{item}', slots = '3', release_at = '{release_millis}ms' }}"
            ));
            fixture.cluster.run_until(SLOT_3_START + release_millis * MILLISECOND - 1);
            assert_eq!(get_publications(&fixture), [item != "payload", item != "proof"]);
            assert_eq!(fixture.run_slots(5), expected, "{item} at {release_millis} ms");
            assert_eq!(get_publications(&fixture), [true, true]);
            assert_eq!(list_offsets(&fixture)[0], release_millis * MILLISECOND);
        }
    }
}

#[test]
fn builder_sends_a_withheld_proof_only_to_recipients_which_forward_it() {
    let mut fixture = Fixture::new("{ kind = 'withhold-proof', slots = '3', recipients = '2-4' }");
    assert_eq!(fixture.run_slots(5), "PPPPP");
    let addressees = fixture.select_messages(|sent| {
        (sent.from == SLOT_3_BUILDER && sent.message.get_proof()?.claim.block.slot == Slot(3)).then_some(sent.to.0)
    });
    assert_eq!(addressees, [2, 3, 4]);
    assert_eq!(list_timely_validators(&fixture).len(), VALIDATOR_COUNT as usize);
}

#[test]
fn builder_sends_a_withheld_payload_only_to_recipients() {
    let mut fixture =
        Fixture::with_options("{ kind = 'withhold-payload', slots = '3', recipients = '7-8' }", &[], true);
    assert!(!fixture.run_slots(5).contains('E'));
    let addressees = fixture.select_messages(|sent| match &sent.message {
        Message::Gossip(message) if sent.from == SLOT_3_BUILDER && message.get_payload_id()?.slot == Slot(3) => {
            Some(sent.to.0)
        }
        Message::Shard(shard) if sent.from == SLOT_3_BUILDER && shard.payload.slot == Slot(3) => Some(sent.to.0),
        _ => None,
    });
    assert!(addressees.iter().all(|node| [7, 8].contains(node)));
    assert!([7, 8].iter().all(|index| list_timely_validators(&fixture).contains(index)));
}

#[test]
fn withholding_builder_gives_relays_no_shards() {
    let assignments = ["protocol.availability=sampling", "protocol.shard_message_limit=6"];
    let mut fixture =
        Fixture::with_options("{ kind = 'withhold-payload', slots = '3', recipients = '2-4' }", &assignments, true);
    fixture.run_slots(5);
    let pushes = fixture.select_messages(|sent| match &sent.message {
        Message::Shard(shard) | Message::ShardRange(shard) if sent.from == SLOT_3_BUILDER => {
            (shard.payload.slot == Slot(3) && sent.time < SLOT_3_START + 50 * MILLISECOND)
                .then_some((sent.to.0, shard.index))
        }
        _ => None,
    });
    assert_eq!(pushes, [(2, 2), (3, 3), (4, 4)]);
    assert_eq!(list_timely_validators(&fixture), [2, 3, 4]);

    let mut fixture = Fixture::with_options("{ kind = 'withhold-payload', slots = '3' }", &assignments, true);
    assert_eq!(fixture.run_slots(5), "PPNPP");
    assert!(list_payload_offsets(&fixture).is_empty());
}

#[test]
fn split_view_makes_exactly_the_recipients_timely() {
    for (last_recipient, expected) in [(2, "PPNPP"), (6, "PPPPP")] {
        let mut fixture =
            Fixture::new(&format!("{{ kind = 'split-view', slots = '3', recipients = '0-{last_recipient}' }}"));
        assert_eq!(fixture.run_slots(5), expected);
        assert_eq!(list_timely_validators(&fixture), (0..=last_recipient).collect::<Vec<_>>());
        assert!(list_proof_offsets(&fixture)[0] > 850 * MILLISECOND);
        let late_count = fixture.iter_events().filter(|event| matches!(event, Event::LateProofReceived { .. })).count();
        assert_eq!(late_count, VALIDATOR_COUNT as usize - last_recipient - 1);
    }
}

#[test]
fn every_kind_of_false_proof_is_rejected() {
    for is_real in [false, true] {
        let mut fixture = Fixture::with_options("{ kind = 'invalid-proof', slots = '2-6' }", &[], is_real);
        assert_eq!(fixture.run_slots(7), "PNNNNNP");
        assert!((2..=6).flat_map(|slot| fixture.list_views(slot)).all(|view| view.has_invalid_proof));

        let mut fixture = Fixture::with_options("{ kind = 'replay-proof', slots = '3-5' }", &[], is_real);
        assert_eq!(fixture.run_slots(6), "PPNNNP");
        assert!((4..=5).flat_map(|slot| fixture.list_views(slot)).all(|view| view.has_invalid_proof));
        let replayed_slots = fixture.select_messages(|sent| {
            let is_in_slot_3 = (SLOT_3_START..SLOT_3_START + 900 * MILLISECOND).contains(&sent.time);
            sent.message.get_proof().filter(|_| is_in_slot_3).map(|proof| proof.claim.block.slot.0)
        });
        assert!(!replayed_slots.is_empty() && replayed_slots.iter().all(|&slot| slot == 2));
    }
}

#[test]
fn builder_that_withholds_every_proof_keeps_bidding_without_evidence() {
    let mut fixture = Fixture::with_options(
        "{ kind = 'withhold-proof' }",
        &["builders.count=1", "protocol.voting_rule=frozen-only"],
        false,
    );
    assert_eq!(fixture.run_slots(4), "NNNN");
}

#[test]
fn block_that_omits_a_timely_proof_is_refused() {
    let mut fixture = Fixture::new("{ kind = 'omit-proof', slots = '3' }");
    assert_eq!(fixture.run_slots(5), "PPEPP");
    let refusals = fixture.iter_events().filter(|event| {
        matches!(event, Event::PrevoteWithheld { reason: slotsim_types::PrevoteRefusal::OutcomeRejected, .. })
    });
    assert_eq!(refusals.count(), VALIDATOR_COUNT as usize);
}

#[test]
fn omitting_block_is_proven_when_a_weaker_rule_accepts_it() {
    // Slot 3 is empty, and in slot 4 the frozen views of slot 2 no longer bind.
    let mut fixture =
        Fixture::with_options("{ kind = 'omit-proof', slots = '3-4' }", &["protocol.voting_rule=frozen-only"], true);
    assert_eq!(fixture.run_slots(5), "PNEPP");
}
