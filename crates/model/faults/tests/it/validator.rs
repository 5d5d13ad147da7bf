//! Validator faults. Validators 0 to 2 are faulty, which leaves exactly a quorum of honest ones.

use crate::{Fixture, VALIDATOR_COUNT};
use slotsim_core::testing::Disk;
use slotsim_scenario::{FaultChange, FaultCommand};
use slotsim_spec::ProposerRules;
use slotsim_types::{Aggregate, Event, Input, Message, NodeId, RepairMessage, Slot, Statement, StatementKind, View};
use std::collections::HashSet;

const FAULTY_COUNT: u32 = 3;

fn create_fixture(kind: &str, is_real: bool) -> Fixture {
    Fixture::with_options(&format!("{{ kind = '{kind}', validators = '0-2' }}"), &[], is_real)
}

/// Returns the attestations and aggregates that `sender` sent.
fn list_aggregates(fixture: &Fixture, sender: NodeId) -> Vec<Aggregate> {
    fixture.select_messages(|sent| match &sent.message {
        _ if sent.from != sender => None,
        Message::Aggregate(aggregate) => Some(Aggregate::clone(aggregate)),
        Message::Attestation(attestation) => {
            let signers = [sender].into_iter().collect();
            Some(Aggregate { statement: attestation.statement, signers, signature: attestation.signature })
        }
        _ => None,
    })
}

fn list_attested_statements(fixture: &Fixture, validator: usize, slot: u64) -> HashSet<Statement> {
    let select_statement = |event: &Event| match event {
        Event::Attested(statement) if statement.slot == Slot(slot) => Some(*statement),
        _ => None,
    };
    fixture.cluster.hosts[validator].events.iter().filter_map(select_statement).collect()
}

fn list_certified_blocks(fixture: &Fixture, slot: u64, kind: StatementKind) -> HashSet<Statement> {
    let select_statement = |event: &Event| match event {
        Event::CertificateFormed(certificate) => Some(certificate.statement),
        _ => None,
    };
    let statements = fixture.iter_events().filter_map(select_statement);
    statements.filter(|statement| statement.slot == Slot(slot) && statement.kind == kind).collect()
}

fn find_faulty_proposer_slot(fixture: &Fixture) -> u64 {
    (2..).find(|&slot| fixture.cluster.protocol.config.get_scheduled_proposer(Slot(slot)).0 < FAULTY_COUNT).unwrap()
}

#[test]
fn equivocating_third_signs_conflicts_and_certifies_at_most_one_block() {
    let mut fixture = create_fixture("equivocate", false);
    let faulty_slot = find_faulty_proposer_slot(&fixture);
    let outcomes = fixture.run_slots(30);
    for (slot, letter) in (1..).zip(outcomes.chars()) {
        assert!(
            letter == 'P' || fixture.cluster.protocol.config.get_scheduled_proposer(Slot(slot)).0 < FAULTY_COUNT,
            "{outcomes}"
        );
        assert!(list_certified_blocks(&fixture, slot, StatementKind::Prevote).len() <= 1);
    }
    let list_prevotes = |validator| {
        let statements = list_attested_statements(&fixture, validator, faulty_slot).into_iter();
        statements.filter(|statement| statement.kind == StatementKind::Prevote).collect::<Vec<_>>()
    };
    assert!((0..3).all(|validator| list_prevotes(validator).len() == 2));
    assert!((3..10).all(|validator| list_prevotes(validator).len() == 1));
    assert_eq!((3..10).flat_map(list_prevotes).collect::<HashSet<_>>().len(), 2);

    let sent_kinds: HashSet<_> =
        list_aggregates(&fixture, NodeId(0)).iter().map(|aggregate| aggregate.statement.kind).collect();
    assert!([View::Timely, View::Late].iter().all(|&view| sent_kinds.contains(&StatementKind::Observation(view))));
}

#[test]
fn equivocating_quorum_certifies_both_blocks() {
    let mut fixture = Fixture::with_options("{ kind = 'equivocate', validators = 'all', slots = '2' }", &[], true);
    fixture.cluster.run_until_slot(3);
    assert_eq!(list_certified_blocks(&fixture, 2, StatementKind::Prevote).len(), 2);
    assert_eq!(list_certified_blocks(&fixture, 2, StatementKind::Vote).len(), 2);
}

#[test]
fn false_observations_of_a_third_change_no_outcome() {
    let mut fixture =
        Fixture::new("{ kind = 'false-observation', validators = '0-2' }, { kind = 'withhold-proof', slots = '5' }");
    assert_eq!(fixture.run_slots(9), "PPPPNPPPP");
    for slot in 1..=9 {
        let [false_statements, true_statements] =
            [0, 9].map(|validator| list_attested_statements(&fixture, validator, slot));
        let differences: Vec<_> = false_statements.difference(&true_statements).collect();
        assert!(matches!(differences[..], [Statement { kind: StatementKind::Observation(_), .. }]), "slot {slot}");
    }
    assert!(list_aggregates(&fixture, NodeId(0)).iter().all(|aggregate| fixture.backend.verify_aggregate(aggregate)));
}

#[test]
fn false_observations_of_a_quorum_prove_a_late_proof() {
    let faults = "{ kind = 'false-observation', validators = '0-6', slots = '2' },
        { kind = 'withhold-proof', slots = '2', release_at = '901ms' }";
    assert_eq!(Fixture::new(faults).run_slots(3), "PPP");
}

#[test]
fn invalid_signatures_of_a_third_cost_no_slot_of_an_honest_proposer() {
    for is_real in [false, true] {
        let mut fixture = create_fixture("invalid-signature", is_real);
        let outcomes = fixture.run_slots(12);
        for (slot, letter) in (1..).zip(outcomes.chars()) {
            assert!(
                letter == 'P' || fixture.cluster.protocol.config.get_scheduled_proposer(Slot(slot)).0 < FAULTY_COUNT,
                "{outcomes}"
            );
        }
        let mut aggregates = list_aggregates(&fixture, NodeId(1));
        // Faults start with slot 1.
        aggregates.retain(|aggregate| aggregate.statement.slot > Slot::GENESIS);
        assert!(
            !aggregates.is_empty() && !aggregates.iter().any(|aggregate| fixture.backend.verify_aggregate(aggregate))
        );
    }
}

#[test]
fn false_sync_serves_every_kind_of_wrong_history() {
    let mut fixture = create_fixture("false-sync", false);
    fixture.run_slots(4);
    let target = fixture.cluster.protocol.genesis.get_ref();
    let mut request_history = |server, after_slot| {
        let (received_at, message) =
            (fixture.cluster.now, Message::SyncRequest { after_slot: Slot(after_slot), target });
        fixture.cluster.deliver_input(
            NodeId(server),
            Input::Message { from: NodeId(9), received_at: received_at.to_node_time(0), message },
        );
        fixture.cluster.run_until(received_at);
        let responses = fixture.select_messages(|sent| match &sent.message {
            Message::SyncResponse(segment) if sent.to == NodeId(9) => Some(segment.clone()),
            _ => None,
        });
        responses.last().unwrap().clone()
    };
    request_history(0, 0);
    let mut responses = vec![request_history(8, 2)];
    for _ in 0..8 {
        let response = request_history(0, 2);
        assert!(!responses.contains(&response), "response {} is honest or repeated", responses.len());
        responses.push(response);
    }
}

#[test]
fn wiped_validator_recovers_records_and_shards_despite_false_sync() {
    for seed in 1..=100 {
        // With the wiped validator, a third is faulty. The block of slot 3 is valid and never certified.
        let faults = "{ kind = 'false-sync', validators = '0-1' }, { kind = 'omit-proof', slots = '3' }";
        let mut fixture = Fixture::with_options(faults, &[&format!("seed={seed}")], seed == 1);
        // A rebuilder asks the holders in the order of their answers, so it asks the faulty ones first.
        let mut record_message = std::mem::replace(&mut fixture.cluster.filter, Box::new(|_, _, _, _| None));
        fixture.cluster.filter = Box::new(move |now, from, to, message| {
            let is_delayed = from.0 >= 2 && matches!(message, Message::Repair(RepairMessage::Inventory { .. }));
            record_message(now, from, to, message).map(|delay| delay + i64::from(is_delayed))
        });
        let wiped = NodeId(VALIDATOR_COUNT - 1);
        for slot in [6, 12, 18] {
            fixture.cluster.run_until_slot(slot);
            fixture.cluster.crash_node(wiped);
            fixture.cluster.hosts[wiped.as_usize()].disk = Disk::default();
            fixture.cluster.restart_node(wiped);
        }
        fixture.run_slots(24);
        let status = fixture.cluster.get_status(wiped);
        assert!(status.is_ready && status.missing_shard_count == 0, "seed {seed}: {status:?}");
        let list_blocks = |node: usize| fixture.cluster.hosts[node].disk.iter_blocks().take(20).collect::<Vec<_>>();
        assert!(
            list_blocks(wiped.as_usize()) == list_blocks(2),
            "seed {seed}: the wiped validator stored a false block"
        );
        let mut stored_shards = fixture.cluster.hosts[wiped.as_usize()].disk.shards.values().flatten();
        assert!(stored_shards.all(|shard| fixture.backend.verify_shard(shard)));
        let validity = fixture.select_messages(|sent| match &sent.message {
            Message::Shard(shard) | Message::Repair(RepairMessage::Shard(shard)) if sent.from.0 < 2 => {
                Some(fixture.backend.verify_shard(shard))
            }
            _ => None,
        });
        assert!(!validity.is_empty() && !validity.contains(&true));
    }
}

#[test]
fn injected_fault_applies_from_the_next_slot_until_it_is_ended() {
    let mut fixture = Fixture::new("");
    let added = FaultChange::parse_add("false-observation", &["validators=0".into()]).unwrap();
    for (slot, change) in [(4, added), (6, FaultChange::parse_end("false-observation").unwrap())] {
        fixture.cluster.run_until_slot(slot);
        fixture.schedule.apply_command(&FaultCommand { time: fixture.cluster.now, change }).unwrap();
    }
    fixture.run_slots(7);
    let is_false =
        |&slot: &u64| list_attested_statements(&fixture, 0, slot) != list_attested_statements(&fixture, 9, slot);
    assert_eq!((1..8).filter(is_false).collect::<Vec<_>>(), [4, 5]);
}

#[test]
fn equivocating_proposer_takes_an_aggregate_that_overlaps_a_direct_copy() {
    let mut fixture = create_fixture("equivocate", false);
    let slot = find_faulty_proposer_slot(&fixture);
    let config = fixture.cluster.protocol.config.clone();
    let (proposer, start) = (config.get_scheduled_proposer(Slot(slot)), config.get_slot_start(Slot(slot)));
    fixture.cluster.run_until(start - 1);
    fixture.cluster.filter = Box::new(|_, _, _, message| (!matches!(message, Message::Aggregate(_))).then_some(0));
    let received_at = start + config.timing.prevote_deadline;
    fixture.cluster.run_until(received_at);
    assert!(list_certified_blocks(&fixture, slot, StatementKind::Prevote).is_empty());
    let statements = list_attested_statements(&fixture, 9, slot);
    let statement = statements.into_iter().find(|statement| statement.kind == StatementKind::Prevote).unwrap();
    for signer_count in [1, config.get_quorum() as u32] {
        let signers = (0..signer_count).map(NodeId);
        let signatures: Vec<_> =
            signers.clone().map(|signer| fixture.backend.sign_statement(signer, &statement)).collect();
        let signature = fixture.backend.combine_signatures(&signatures).unwrap();
        let message = Message::Aggregate(Aggregate { statement, signers: signers.collect(), signature }.into());
        fixture.cluster.deliver_input(
            proposer,
            Input::Message { from: NodeId(signer_count - 1), received_at: received_at.to_node_time(0), message },
        );
    }
    assert_eq!(list_certified_blocks(&fixture, slot, StatementKind::Prevote), HashSet::from([statement]));
}

#[test]
fn outcomes_under_equivocation_do_not_depend_on_the_order_of_overlapping_aggregates() {
    let [direct_copies_first, direct_copies_last] = [false, true].map(|is_direct_copy_delayed| {
        let mut fixture = create_fixture("equivocate", false);
        fixture.cluster.filter = Box::new(move |_, _, _, message| match message {
            Message::Aggregate(part) if (part.signers.len() == 1) == is_direct_copy_delayed => {
                Some(slotsim_types::MILLISECOND)
            }
            _ => Some(0),
        });
        fixture.run_slots(60)
    });
    assert_eq!(direct_copies_first, direct_copies_last);
}
