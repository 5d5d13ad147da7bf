//! Inside the delay bound an honest block with an early proof is proven, and no builder costs its successor the slot.

use slotsim_results::{Reason, RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

fn run_scenario(text: &str) -> Vec<SlotRow> {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
    let options = RunOptions { thread_count: Some(1), ..RunOptions::default() };
    run_in_memory(&scenario.unwrap(), options).unwrap().rows
}

#[track_caller]
fn assert_no_row(rows: &[SlotRow], is_unexpected: impl Fn(&SlotRow) -> bool) {
    let unexpected: Vec<_> = rows.iter().filter(|row| is_unexpected(row)).map(|row| (row.slot, row.reason)).collect();
    assert_eq!(unexpected, []);
}

/// A7. The delay keeps the evidence from the builders until they have bid both outcomes.
#[test]
#[ignore = "needs much CPU time"]
fn both_bids_that_an_equivocating_proposer_signs_are_proven() {
    for setting in ["", "prover.cost = '500ms'", "payload.size = '0B'", "protocol.availability = 'sampling'"] {
        let rows = run_scenario(&format!(
            "seed = 5252\nslots = 80\nvalidators.count = 100\nbuilders.count = 4\n{setting}
             faults = [{{ kind = 'equivocate', validators = '0-32' }}, {{ kind = 'delay', amount = '55ms' }}]"
        ));
        assert_no_row(&rows, |row| row.outcome != RowOutcome::Proven);
    }
}

/// A2. Validators 0 to 32 lie, and validator 50 completes their `late` evidence because its link is slow.
fn run_with_late_evidence(slot_count: u64, settings: &str, extra_fault: &str) -> Vec<SlotRow> {
    run_scenario(&format!(
        "seed = 5252\nslots = {slot_count}\nvalidators.count = 100\nbuilders.count = 4\npayload.size = '1200kB'\n{settings}
         network.classes = [
             {{ name = 'home', share = '80%', uplink = '50Mbit/s', downlink = '100Mbit/s', access_latency = '10ms' }},
             {{ name = 'hosted', share = '20%', uplink = '1Gbit/s', downlink = '1Gbit/s', access_latency = '1ms' }},
             {{ name = 'slow', share = '0%', uplink = '5Mbit/s', downlink = '500kbit/s', access_latency = '10ms' }},
         ]
         network.overrides = [{{ validators = '50-50', class = 'slow' }}]
         faults = [{{ kind = 'false-observation', validators = '0-32' }}, {extra_fault}]"
    ))
}

#[test]
fn lying_third_and_a_slow_validator_veto_no_early_proof() {
    for availability in ["full", "sampling"] {
        for proof_size in ["256B", "8193B", "300kB", "1MB"] {
            let settings = format!("protocol.availability = '{availability}'\nprover.proof_wire_size = '{proof_size}'");
            let rows = run_with_late_evidence(27, &settings, "");
            assert_eq!(rows[26].proposer, 50);
            assert_no_row(&rows, |row| row.outcome != RowOutcome::Proven);
        }
    }
}

/// A5: only the block's own builder bids `proven`, so the proposer must rebuild the payload to supply the shards.
#[test]
fn lying_third_vetoes_no_early_proof_without_a_second_proven_bid() {
    for proof_size in ["256B", "300kB"] {
        let settings = format!(
            "builders.win_shares = [1.0]\nprotocol.availability = 'sampling'\nprover.proof_wire_size = '{proof_size}'"
        );
        let rows = run_with_late_evidence(20, &settings, "{ kind = 'omit-proof', builders = '1-3' }");
        assert_no_row(&rows, |row| row.outcome != RowOutcome::Proven);
    }
}

#[test]
fn higher_bid_with_late_evidence_drops_no_early_proof() {
    let rows = run_with_late_evidence(27, "builders.win_shares = [1.0]", "{ kind = 'omit-proof', builders = '0-0' }");
    assert_no_row(&rows, |row| row.outcome != RowOutcome::Proven);
}

/// A2 and F5: the proof reaches the validators around the deadline.
#[test]
fn large_proof_that_w_validators_had_on_time_is_proven_unless_it_is_too_slow_to_send() {
    let list_split_reasons = |proof_size, min_cost, max_cost| {
        let rows = run_scenario(&format!(
            "slots = 200\nvalidators.count = 100\nbuilders.count = 4\npayload.size = '100kB'
             prover = {{ proof_wire_size = '{proof_size}', cost = {{ uniform = ['{min_cost}', '{max_cost}'] }} }}"
        ));
        let split_rows = rows.iter().filter(|row| (34..67).contains(&row.timely_count));
        split_rows.map(|row| (row.outcome, row.reason)).collect::<Vec<_>>()
    };
    let reasons = list_split_reasons("300kB", "800ms", "860ms");
    assert!(
        reasons.len() >= 5 && reasons.iter().all(|it| *it == (RowOutcome::Proven, Reason::SplitView)),
        "{reasons:?}"
    );
    let mut reasons = list_split_reasons("4MB", "760ms", "800ms");
    reasons.retain(|&(outcome, _)| outcome == RowOutcome::Noop);
    assert!(!reasons.is_empty() && reasons.iter().all(|it| it.1 == Reason::DataUncertain), "{reasons:?}");
}

/// A5: only `proven` has evidence, and the other builders are still rebuilding the payload when the slot starts.
#[test]
fn withheld_shards_cost_no_slot_while_validators_are_down() {
    for (validator_count, sample_count, deadline, hop_delay) in [(40, 13, "90%", "40ms"), (16, 5, "75%", "100ms")] {
        let rows = run_scenario(&format!(
            "seed = 778\nslots = 50\nvalidators.count = {validator_count}\npayload.size = '2MB'
             timing.observation_deadline = '{deadline}'
             protocol = {{ availability = 'sampling', sample_count = {sample_count} }}
             faults = [
                 {{ kind = 'crash', validators = 'random:20%' }},
                 {{ kind = 'withhold-payload', slots = '5', every = 3, recipients = 'random:70%' }},
                 {{ kind = 'delay', amount = '{hop_delay}' }},
             ]"
        ));
        assert_no_row(&rows, |row| row.outcome == RowOutcome::Empty && !row.proposer_down);
    }
}

/// Forty builders pull the withheld payload from ten validators, whose uplinks the next payload needs.
#[test]
fn repair_of_a_withheld_payload_leaves_the_next_block_proven() {
    let rows = run_scenario(
        "seed = 778\nslots = 50\nvalidators.count = 10\npayload.size = '2MB'
         faults = [
             { kind = 'withhold-payload', slots = '5', every = 3, recipients = 'random:15%' },
             { kind = 'delay', amount = '100ms' },
         ]",
    );
    assert_no_row(&rows, |row| (row.outcome, row.timely_count) != (RowOutcome::Proven, 10) && row.fault == "delay");
}

/// F5: only `proven` has evidence, and the proposer of slot 33 is among the validators without the proof.
#[test]
fn split_of_a_large_proof_costs_no_slot_while_validators_are_down() {
    let rows = run_scenario(
        "seed = 209\nslots = 40\nvalidators.count = 40\nbuilders.count = 3\npayload.size = '300kB'
         prover.proof_wire_size = '300kB'
         faults = [
             { kind = 'delay', amount = '100ms' },
             { kind = 'crash', validators = 'random:10%' },
             { kind = 'split-view', recipients = 'random:70%', margin = '130ms', slots = '5', every = 3 },
         ]",
    );
    assert_no_row(&rows, |row| row.outcome == RowOutcome::Empty && !row.proposer_down);
}

/// Restarted validators that cannot sign yet are a cost of R1.
fn assert_no_lost_slot(seeds: &[u64], text: &str) {
    for seed in seeds {
        assert_no_row(&run_scenario(&format!("seed = {seed}\n{text}")), |row| {
            row.outcome == RowOutcome::Empty && !row.proposer_down && row.reason != Reason::ValidatorsRecovering
        });
    }
}

/// O4 and O7. The relays stop while they forward a prevote certificate.
#[test]
#[ignore = "needs much CPU time"]
fn crash_of_the_fastest_third_during_a_slot_costs_no_running_proposer_its_slot() {
    assert_no_lost_slot(
        &[1, 3],
        "slots = 250\nvalidators.count = 64\nbuilders.count = 4
         faults = [
             { kind = 'delay', amount = '100ms' },
             { kind = 'crash', validators = 'fastest:33%', slots = '10-12', offset = '315ms', every = 10 },
         ]",
    );
}

/// A5 and A6.
#[test]
fn withholding_builder_and_a_lying_third_cost_no_successor_under_sampling() {
    assert_no_lost_slot(
        &[18, 175],
        "slots = 130\nvalidators.count = 10\npayload.size = '2MB'
         protocol = { availability = 'sampling', sample_count = 1 }
         faults = [
             { kind = 'false-observation', validators = '7-9' },
             { kind = 'delay', amount = '100ms' },
             { kind = 'withhold-payload', recipients = 'random:4', slots = '3', every = 3 },
         ]",
    );
}

/// Returns a scenario in which every third 4 MB proof is released at 60% to 78% of its slot, under `whole` gossip.
fn format_late_proof_scenario(validator_count: u32, extra_fault: &str) -> String {
    let format_fault = |index| {
        format!("{{ kind = 'withhold-proof', slots = '{}', release_at = '{}%' }},", 4 + 3 * index, 60 + 2 * index)
    };
    let faults: String = (0..10).map(format_fault).collect();
    format!(
        "slots = 34\nvalidators.count = {validator_count}\nbuilders.count = 4\npayload.size = '10kB'
         network.gossip = 'whole'\nprover.proof_wire_size = '4MB'\nfaults = [{faults}{extra_fault}]"
    )
}

/// A6. In a small network, each validator also sends the proof outside gossip, to proposers and to its group.
#[test]
fn direct_copies_of_a_late_proof_cost_no_successor_under_whole_gossip() {
    for delay_fault in ["", "{ kind = 'delay', amount = '4%' }"] {
        assert_no_lost_slot(&[1, 3], &format_late_proof_scenario(7, delay_fault));
    }
}

/// F5 and A6. Copies of the proof must not keep the `noop` bids from the proposer.
#[test]
#[ignore = "needs much CPU time"]
fn late_proof_whose_gossip_exceeds_the_delay_bound_costs_no_successor() {
    assert_no_lost_slot(&[8], &format_late_proof_scenario(50, ""));
}

/// A6.
#[test]
#[ignore = "needs much CPU time"]
fn late_large_proof_costs_no_successor_under_whole_gossip() {
    for builder_count in [4, 40] {
        let text = format!(
            "slots = 30\nvalidators.count = 16\nbuilders.count = {builder_count}\npayload.size = '100kB'
             network.gossip = 'whole'\nprover.proof_wire_size = '4MB'
             faults = [{{ kind = 'withhold-proof', release_at = '970ms', slots = '3', every = 3 }}]"
        );
        assert_no_lost_slot(&[1, 2], &text);
    }
}

/// With four peers a node, the validators that are down cut some of the others off from the mesh.
#[test]
fn validators_with_few_peers_rejoin_gossip_while_a_third_is_down() {
    let large_proofs = "protocol.availability = 'sampling'\nprover = { proof_wire_size = '20kB', cost = '20ms' }";
    for (mode, seed, settings) in [("whole", 1, ""), ("whole", 6, ""), ("announced", 6, ""), ("whole", 6, large_proofs)]
    {
        let rows = run_scenario(&format!(
            "seed = {seed}\nslots = 30\nvalidators.count = 100\nbuilders.count = 4\npayload.size = '20kB'
             network.gossip = '{mode}'\n{settings}
             network.mesh = {{ peer_count = 4, degree = 3, degree_low = 2, degree_high = 4, lazy_degree = 2 }}
             faults = [{{ kind = 'crash', validators = 'random:33', slots = '1-30' }}]"
        ));
        assert_no_row(&rows[15..], |row| !row.proposer_down && row.timely_count != 67);
    }
}

/// F6. Under packet loss, a second copy of each proof kept the validators' connections busy for the whole run.
#[test]
#[ignore = "needs much CPU time"]
fn relays_leave_lossy_connections_the_capacity_for_finality() {
    let count_saved_slots = |seed| {
        let rows = run_scenario(&format!(
            "seed = {seed}\nslots = 24\nvalidators.count = 3\ntiming.observation_deadline = '45%'
             protocol.voting_rule = 'committee'\nprover = {{ cost = '30%', proof_wire_size = '1.5MB' }}
             network.gossip = 'whole'\nnetwork.packet_loss = '1%'
             network.classes = [
                 {{ name = 'home', share = '30%', uplink = '25Mbit/s', downlink = '25Mbit/s', access_latency = '10ms' }},
                 {{ name = 'hosted', share = '70%', uplink = '1Gbit/s', downlink = '1Gbit/s', access_latency = '1ms' }},
             ]"
        ));
        rows.iter().filter(|row| row.outcome != RowOutcome::Unsaved).count()
    };
    let saved_counts = [8, 30, 45].map(count_saved_slots);
    assert!(saved_counts.iter().sum::<usize>() >= 48, "saved slots of 24: {saved_counts:?}");
}

/// A6. The paced copies keep a home uplink busy for several slots.
#[test]
fn late_large_proof_costs_no_later_slot_under_whole_gossip() {
    let rows = run_scenario(
        "seed = 14\nslots = 40\nvalidators.count = 10\nbuilders.count = 11\nnetwork.gossip = 'whole'
         payload.size = '20kB'\nprover.proof_wire_size = '4MB'
         faults = [
             { kind = 'delay', amount = '85ms' },
             { kind = 'withhold-proof', slots = 4, every = 3, release_at = '860ms' },
         ]",
    );
    assert_no_row(&rows, |row| row.outcome == RowOutcome::Empty);
}

/// A2. The next slot's `proven` block fails because of a pause, and every builder still holds the payload.
#[test]
fn split_block_is_proven_after_two_slots_without_a_quorum() {
    let rows = run_scenario(
        "slots = 24
         validators.count = 16
         builders.count = 4
         prover.cost = '420ms'
         protocol = { voting_rule = 'view-merge-unsigned', availability = 'sampling', sample_count = 6 }
         faults = [
             { kind = 'delay', amount = '50ms' },
             { kind = 'pause', slots = 3, every = 6, offset = '30%', duration = '50%', validators = 'random:50%' },
             { kind = 'pause', slots = '4-5', every = 6, duration = '1700ms', validators = 'random:40%' },
         ]",
    );
    assert_eq!(rows[2].outcome, RowOutcome::Proven);
    assert_no_row(&rows, |row| row.outcome == RowOutcome::Noop);
}

/// C6. Builder 3 is ahead of the other three, so it does not pause for them. The order of simultaneous events
/// changes the count of one seed by up to 10, so the limit also applies to the mean.
#[test]
#[ignore = "needs much CPU time"]
fn builders_on_lossy_links_cost_at_most_15_slots() {
    const SEED_COUNT: usize = 40;
    let text = "slots = 90\nvalidators.count = 4\nbuilders.count = 4\npayload.size = '2MB'
         prover.proof_wire_size = '1.5MB'\nnetwork = { gossip = 'announced', packet_loss = '0.1%' }
         protocol = { voting_rule = 'committee', proposer_selection = 'skip-absent', shard_message_limit = 6 }
         faults = [
             { kind = 'false-sync', validators = 'random:1' },
             { kind = 'crash', slots = '50', builders = 'all', disk = 'empty' },
             { kind = 'loss', amount = '30%', slots = '50-90', groups = [{ builders = '0-2' }] },
         ]";
    let count_empty_slots = |seed| {
        run_scenario(&format!("seed = {seed}\n{text}")).iter().filter(|row| row.outcome == RowOutcome::Empty).count()
    };
    let empty_counts = Vec::from_iter((100739..).take(SEED_COUNT).map(count_empty_slots));
    assert!(empty_counts[0] <= 15, "{} slots are empty", empty_counts[0]);
    let empty_count: usize = empty_counts.iter().sum();
    assert!(empty_count <= 15 * SEED_COUNT, "{empty_count} slots of {SEED_COUNT} runs are empty");
}

/// A1. The pause keeps the proof of block 4 from every validator, and the observations from the builder.
#[test]
fn pause_of_all_validators_costs_no_further_slot_and_proves_no_late_proof_under_committee() {
    for (hop_delay, builders) in [("40ms", ""), ("90ms", ""), ("40ms", ", builders = 'all'")] {
        for seed in 1..=6 {
            let rows = run_scenario(&format!(
                "seed = {seed}\nslots = 8\nvalidators.count = 4\nbuilders.count = 1\npayload.size = '20kB'
                 protocol.voting_rule = 'committee'\nprover = {{ proof_wire_size = '300kB', cost = '440ms' }}
                 faults = [
                     {{ kind = 'delay', amount = '{hop_delay}' }},
                     {{ kind = 'pause', slots = '4-5', offset = '500ms', validators = 'all'{builders} }},
                 ]"
            ));
            let outcomes: Vec<_> = rows[3..6].iter().map(|row| row.outcome).collect();
            assert_eq!(
                outcomes,
                [RowOutcome::Noop, RowOutcome::Empty, RowOutcome::Proven],
                "seed = {seed}, hop_delay = {hop_delay}{builders}"
            );
        }
    }
}

/// The roots of the stripes are down, and builder 0 loses its subscribers. Only its next payload needs a repair.
#[test]
fn subscriptions_return_to_a_restarted_builder_after_one_payload() {
    let rows = run_scenario(
        "seed = 70\nslots = 32\nvalidators.count = 40\nbuilders.count = 4\npayload.size = '2MB'
         faults = [
             { kind = 'delay', amount = '100ms' },
             { kind = 'crash', slots = '1-32', validators = 'fastest:12' },
             { kind = 'crash', slots = '17', builders = '0-0', offset = '80%' },
         ]",
    );
    let outcomes: Vec<_> = rows[17..].iter().filter(|row| row.builder == Some(0)).map(|row| row.outcome).collect();
    assert_eq!(outcomes[1..], [RowOutcome::Proven; 3]);
}
