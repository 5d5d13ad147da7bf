//! A backlog on a slow downlink drains, although it is longer than the request timeout of gossip.

use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

fn run_with_slow_links(gossip: &str, seed: u64, slow_percent: u32, slow_rate: &str) -> RunOutcome {
    run_scenario(&format_scenario(gossip, seed, slow_percent, slow_rate))
}

/// Returns a scenario of ten validators without faults. `slow_percent` of them have links of `slow_rate`.
fn format_scenario(gossip: &str, seed: u64, slow_percent: u32, slow_rate: &str) -> String {
    let fast_percent = 100 - slow_percent;
    format!(
        r#"
        seed = {seed}
        slots = 150
        validators.count = 10
        builders.count = 2
        payload.size = "2MB"
        prover.cost = "2%"
        network.gossip = "{gossip}"
        network.classes = [
            {{ name = "home", share = "{slow_percent}%", uplink = "{slow_rate}", downlink = "{slow_rate}", access_latency = "10ms" }},
            {{ name = "hosted", share = "{fast_percent}%", uplink = "1Gbit/s", downlink = "1Gbit/s", access_latency = "1ms" }},
        ]
        "#
    )
}

fn run_scenario(text: &str) -> RunOutcome {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
    run_in_memory(&scenario.unwrap(), RunOptions::default()).unwrap()
}

/// Three of the ten validators have links that carry 4.5 payloads a slot.
fn assert_backlog_drains(gossip: &str) {
    let run = run_with_slow_links(gossip, 1, 30, "6Mbit/s");
    // With a permanent backlog, at most nine validators are timely in any later slot.
    let timely_counts: Vec<u32> = run.rows[130..].iter().map(|row| row.timely_count).collect();
    assert!(timely_counts.contains(&10), "timely_count in the last 20 slots: {timely_counts:?}");
    assert_eq!(run.summary.promises.availability.violation_count, 0);
}

#[test]
fn backlog_drains_under_segmented_gossip() {
    assert_backlog_drains("segmented");
}

#[test]
fn backlog_drains_under_announced_gossip() {
    assert_backlog_drains("announced");
}

#[test]
fn backlog_of_announced_pushes_keeps_payloads_available() {
    for seed in 1..=3 {
        let run = run_with_slow_links("announced", seed, 60, "4Mbit/s");
        assert_eq!(run.summary.promises.availability.violation_count, 0, "seed {seed}");
    }
}

#[test]
fn payloads_stay_available_on_links_near_the_payload_rate() {
    let violations = run_with_slow_links("announced", 16, 60, "3Mbit/s").summary.promises.availability.violations;
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn payloads_stay_available_with_a_slow_majority_under_segmented_gossip() {
    let violations = run_with_slow_links("segmented", 20, 60, "4Mbit/s").summary.promises.availability.violations;
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn payloads_stay_available_on_one_slow_validator() {
    let violations = run_with_slow_links("segmented", 3, 10, "2Mbit/s").summary.promises.availability.violations;
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn blocks_are_proven_with_slow_uplinks_and_fast_downlinks() {
    let mut unproven_count = 0;
    for seed in 1..=3 {
        let run = run_scenario(&format!(
            r#"
            seed = {seed}
            slots = 50
            validators.count = 16
            builders.count = 2
            payload.size = "2MB"
            prover.cost = "2%"
            network.gossip = "announced"
            network.classes = [
                {{ name = "home", share = "60%", uplink = "4Mbit/s", downlink = "1Gbit/s", access_latency = "10ms" }},
                {{ name = "hosted", share = "40%", uplink = "1Gbit/s", downlink = "1Gbit/s", access_latency = "1ms" }},
            ]
            "#
        ));
        unproven_count += run.rows.iter().filter(|row| row.outcome != RowOutcome::Proven).count();
    }
    // Seed 1 has one unproven slot even without the detection of saturation.
    assert!(unproven_count <= 1, "{unproven_count} of 150 slots are not proven");
}

#[test]
fn blocks_are_proven_if_slow_validators_have_short_pauses() {
    let fault = "kind = 'pause', validators = 'class:home', slots = 1, every = 2, offset = '1000ms', duration = '30ms'";
    let runs = (1..=3).map(|seed| {
        run_scenario(&format!("{}faults = [{{ {fault} }}]", format_scenario("announced", seed, 60, "4Mbit/s")))
    });
    let unproven_count = runs.flat_map(|run| run.rows).filter(|row| row.outcome != RowOutcome::Proven).count();
    // The pauses cost 54 slots without the detection of bursts, and 161 if their batches count as bursts.
    assert!(unproven_count <= 90, "{unproven_count} of 450 slots are not proven");
}

#[test]
fn builder_regains_its_state_over_a_downlink_that_is_slower_than_every_uplink() {
    for (seed, downlink_megabits, slot_count) in [(1, 3, 400), (2, 3, 400), (2, 5, 400), (6, 2, 1000)] {
        let run = run_scenario(&format!(
            "seed = {seed}\nslots = {slot_count}\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '20kB'\nprover.cost = '2ms'
            timing = {{ slot = '400ms', prevote_deadline = '40%', speedup = 1 }}\nnetwork.profile = 'lan'
            network.classes = [{{ name = 'slow', share = '100%', uplink = '1Gbit/s', downlink = '{downlink_megabits}Mbit/s' }}]
            faults = [{{ kind = 'crash', builders = '0', slots = '52', disk = 'empty' }}]"
        ));
        assert_eq!(run.summary.get_exit_status(), 0, "{}", run.summary);
    }
}

/// Runs 7 validators and 3 builders with `settings`. In slots 10 to 44, three downlinks carry 300 kB a slot.
fn assert_available_on_slow_downlinks(settings: &str) {
    for seed in 1..=3 {
        let run = run_scenario(&format!(
            "seed = {seed}\nslots = 55\nvalidators.count = 7\nbuilders.count = 3\nprover.cost = '10%'\n{settings}
            faults = [{{ kind = 'bandwidth', slots = '10-44', validators = '0-1', builders = '0', downlink = '200kbit/s' }}]"
        ));
        assert_eq!(run.summary.get_exit_status(), 0, "seed {seed}, {settings}: {}", run.summary);
    }
}

#[test]
fn payloads_stay_available_on_a_downlink_that_pushes_fill() {
    for gossip in ["segmented", "announced", "whole"] {
        assert_available_on_slow_downlinks(&format!("payload.size = '200kB'\nnetwork.gossip = '{gossip}'"));
    }
}

/// A shard of 200 kB and its payload take two and a half slots of the link.
#[test]
fn payloads_stay_available_on_a_downlink_below_the_payload_rate() {
    for gossip in ["segmented", "announced"] {
        assert_available_on_slow_downlinks(&format!("payload.size = '600kB'\nnetwork.gossip = '{gossip}'"));
    }
}

/// See journal/bugs/gossip-and-links/fuzz-retrieval-on-slow-downlink.md.
#[test]
fn payloads_stay_available_on_a_downlink_below_the_payload_rate_under_whole_gossip() {
    for setting in ["", "network.congestion_control = 'cubic'", "protocol.availability = 'sampling'"] {
        assert_available_on_slow_downlinks(&format!("payload.size = '600kB'\nnetwork.gossip = 'whole'\n{setting}"));
    }
}

/// The holders' downlinks are saturated too, so each request for a whole shard takes about a slot or is dropped.
#[test]
fn payloads_stay_available_if_every_downlink_is_slow_under_whole_gossip() {
    for (seed, downlink) in
        [(1, "500kbit/s"), (1, "1500kbit/s"), (2, "1500kbit/s"), (1, "2Mbit/s"), (2, "2Mbit/s"), (1, "3Mbit/s")]
    {
        let run = run_scenario(&format!(
            "seed = {seed}\nslots = 40\nvalidators.count = 13\nbuilders = {{ count = 4, win_shares = [] }}
            network.gossip = 'whole'\npayload.size = '2MB'
            faults = [{{ kind = 'bandwidth', slots = '5-35', validators = 'all', downlink = '{downlink}' }}]"
        ));
        assert_eq!(run.summary.get_exit_status(), 0, "seed {seed}, {downlink}: {}", run.summary);
    }
}

#[test]
fn payloads_stay_available_if_every_downlink_is_slow_under_unpaced_whole_gossip() {
    for seed in 1..=6 {
        let run = run_scenario(&format!(
            "seed = {seed}\nslots = 40\nvalidators.count = 7\nbuilders = {{ count = 4, win_shares = [] }}
            network = {{ gossip = 'whole', mesh.pace_forwards = false }}\npayload.size = '2MB'
            faults = [{{ kind = 'bandwidth', slots = '5-35', validators = 'all', downlink = '1200kbit/s' }}]"
        ));
        let violations = run.summary.promises.availability.violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

/// The link carries at least 3 payloads in a timeout. See journal/bugs/gossip-and-links/unpaced-whole-pushes-starve-retrieval.md.
#[test]
fn parts_overtake_the_pushes_of_unpaced_whole_gossip() {
    for (seed, downlink) in [(7, "1200kbit/s"), (15, "1200kbit/s"), (1, "700kbit/s"), (1, "500kbit/s")] {
        assert_retrievals_succeed(&format!(
            "seed = {seed}\nslots = 40\nvalidators.count = 7\nbuilders = {{ count = 4, win_shares = [] }}
            network = {{ gossip = 'whole', mesh.pace_forwards = false }}\npayload.size = '2MB'
            faults = [{{ kind = 'bandwidth', slots = '5-35', validators = 'all', downlink = '{downlink}' }}]"
        ));
    }
}

#[test]
fn requests_for_withheld_payloads_starve_no_retrieval() {
    let run = run_scenario(
        "slots = 70\nvalidators.count = 7\nbuilders.count = 12\nprotocol.availability = 'sampling'
        economics.proving_budget = { mean = '70%', deviation = '0%' }
        faults = [{ kind = 'delay', amount = '200ms', slots = '41-70' }, { kind = 'withhold-payload', slots = '41-70' }]",
    );
    assert_eq!(run.summary.get_exit_status(), 0, "{}", run.summary);
}

/// The link carries 150 kB a slot, which is at most 1.35 MB in a retrieval. A payload that would fit fails beside other retrievals.
#[test]
fn violation_says_whether_the_downlink_could_not_carry_the_payload_alone() {
    for (size, gossip, is_impossible) in [("2MB", "segmented", true), ("1MB", "whole", false)] {
        let run = run_scenario(&format!(
            "slots = 45\nvalidators.count = 7\nbuilders.count = 3\nprover.cost = '10%'\npayload.size = '{size}'
            network = {{ gossip = '{gossip}', transport = 'ideal' }}
            faults = [{{ kind = 'bandwidth', slots = '10-45', builders = '0', downlink = '100kbit/s' }}]"
        ));
        let violation = run.summary.promises.availability.first_violation.expect("availability holds");
        let capacity = violation.message.split_once("it lacked 2000000 bytes, and its downlink could carry only ");
        let capacity = capacity.map(|(_, rest)| rest.split(' ').next().unwrap().parse::<u64>().unwrap());
        assert_eq!(violation.message.contains("in that time"), is_impossible, "{}", violation.message);
        assert_eq!(capacity.is_some_and(|it| (1_200_000..=1_350_000).contains(&it)), is_impossible, "{capacity:?}");
    }
}

/// The link carries 150 kB a slot, so one payload fits in a timeout. Two fit only if their requests are over 5 slots apart.
#[test]
fn violation_says_that_the_downlink_could_not_carry_the_payloads_together() {
    let run = run_scenario(
        "slots = 45\nvalidators.count = 7\nbuilders.count = 3\nprover.cost = '10%'\npayload.size = '1MB'
        faults = [{ kind = 'bandwidth', slots = '10-45', builders = '0', downlink = '100kbit/s' }]",
    );
    let violations = run.summary.promises.availability.violations;
    let clause =
        "it lacked 2000000 bytes of this payload and of 1 more that it returned, and its downlink could carry only ";
    let parse_capacity = |message: &str| message.split_once(clause)?.1.split(' ').next()?.parse::<u64>().ok();
    let capacities = Vec::from_iter(violations.iter().filter_map(|violation| parse_capacity(&violation.message)));
    assert!(!capacities.is_empty(), "{violations:?}");
    assert!(capacities.iter().all(|capacity| (1_100_000..2_000_000).contains(capacity)), "{violations:?}");
}

/// Every retrieval needs the shards of validator 0, which also proposes most blocks.
#[test]
fn parts_of_retrievals_cost_no_slot_on_a_slow_uplink() {
    for seed in 1..=4 {
        let run = run_scenario(&format!(
            "seed = {seed}\nslots = 40\nvalidators = {{ count = 16, stakes = [80] }}\nbuilders.count = 4
            payload.size = {{ uniform = ['1kB', '100kB'] }}
            faults = [{{ kind = 'bandwidth', validators = '0', uplink = '100kbit/s', slots = '11-40' }}]"
        ));
        assert!(run.rows.iter().all(|row| row.outcome == RowOutcome::Proven), "seed {seed}: {}", run.summary);
    }
}

#[test]
fn large_payloads_stay_available_over_long_round_trips() {
    for seed in 1..=12 {
        let run = run_scenario(&format!(
            "seed = {seed}\nslots = 60\nextra_slots = 12\nvalidators.count = 7\nbuilders.count = 4\nprover.cost = '200ms'
            timing = {{ slot = '3s', speedup = 1 }}\npayload = {{ max_size = '8MB', size = '8MB' }}
            faults = [{{ kind = 'crash', validators = '0-1', slots = '10-60' }}]"
        ));
        assert_eq!(run.summary.get_exit_status(), 0, "seed {seed}: {}", run.summary);
    }
}

/// Asserts that no retrieval fails, and first that none exceeds the capacity of its downlink.
fn assert_retrievals_succeed(scenario_text: &str) {
    let violations = run_scenario(scenario_text).summary.promises.availability.violations;
    let messages = Vec::from_iter(violations.into_iter().map(|violation| violation.message));
    assert!(!messages.iter().any(|it| it.contains("in that time")), "a payload exceeds its link: {messages:?}");
    assert!(messages.is_empty(), "retrievals fail: {messages:?} in {scenario_text}");
}

/// The link carries 2.4 MB in 8 slots, and `retrieval_capacity.rs` shows that these requests exceed that.
/// See journal/bugs/gossip-and-links/fuzz-retrieval-on-slow-downlink.md.
#[test]
#[should_panic(expected = "retrievals fail")]
fn payloads_stay_available_on_a_downlink_that_could_carry_each_alone() {
    for seed in 1..=10 {
        assert_retrievals_succeed(&format!(
            "seed = {seed}\nslots = 55\nvalidators.count = 7\nbuilders.count = 3\nprover.cost = '10%'
            payload.size = '1MB'\nnetwork.gossip = 'segmented'
            faults = [{{ kind = 'bandwidth', slots = '10-44', validators = '0-1', builders = '0', downlink = '200kbit/s' }}]"
        ));
    }
}

/// Every retrieval needs the shards of validator 0. See journal/bugs/gossip-and-links/tcore-parts-starve-holder-uplink.md.
fn format_slow_holder_scenario(seed: u64, uplink: &str) -> String {
    format!(
        "seed = {seed}\nslots = 40\nextra_slots = 20\nvalidators = {{ count = 16, stakes = [80] }}\nbuilders.count = 4
        payload.size = {{ uniform = ['1kB', '100kB'] }}
        faults = [{{ kind = 'bandwidth', validators = '0', uplink = '{uplink}', slots = '11-40' }}]"
    )
}

#[test]
fn payloads_stay_available_if_a_needed_holder_has_a_slow_uplink() {
    (1..=12).for_each(|seed| assert_retrievals_succeed(&format_slow_holder_scenario(seed, "100kbit/s")));
}

/// These seeds have bursts of requests, which the holder could serve in time in the order of their arrival.
#[test]
#[should_panic(expected = "retrievals fail")]
fn payloads_stay_available_in_a_burst_of_requests_to_a_slow_holder() {
    for seed in [37, 225, 230, 298, 376, 378] {
        assert_retrievals_succeed(&format_slow_holder_scenario(seed, "100kbit/s"));
    }
}

/// The round trips differ by more than `relay_timeout`, or exceed a quarter of a slot, so the parts leave the downlink idle.
#[test]
fn large_payloads_stay_available_on_short_slots() {
    for settings in [
        "validators.count = 12\ntiming = { slot = '2s', speedup = 1 }\npayload.max_size = '16MB'",
        "validators.count = 40\ntiming = { slot = '1200ms', speedup = 1 }\npayload = { max_size = '4MB', size = '4MB' }
        prover.cost = '10%'",
    ] {
        for seed in 1..=6 {
            assert_retrievals_succeed(&format!(
                "seed = {seed}\nslots = 80\nbuilders.count = 3\n{settings}
                economics.proving_budget = {{ mean = '100%', deviation = '0%' }}
                faults = [{{ kind = 'crash', validators = '0' }}]"
            ));
        }
    }
}

/// Every round trip exceeds a quarter of a slot, and two holders must each send 1 MB.
#[test]
fn payloads_stay_available_on_a_slow_downlink_under_a_delay() {
    for (delay, downlink) in [("160ms", "4Mbit/s"), ("300ms", "4Mbit/s"), ("160ms", "1500kbit/s")] {
        for seed in 1..=6 {
            assert_retrievals_succeed(&format!(
                "seed = {seed}\nslots = 40\nextra_slots = 12\nvalidators.count = 4\nbuilders.count = 3\npayload.size = '2MB'
                economics.proving_budget = {{ mean = '100%', deviation = '0%' }}
                faults = [
                    {{ kind = 'delay', amount = '{delay}', slots = '15-40' }},
                    {{ kind = 'bandwidth', validators = '3', downlink = '{downlink}', slots = '6-40' }},
                ]"
            ));
        }
    }
}

/// The delay begins while validator 0, whose downlink is slow, may have an overdue retrieval.
fn format_late_delay_scenario(seed: u64, downlink: &str, delay: &str) -> String {
    format!(
        "seed = {seed}\nslots = 40\nextra_slots = 12\nvalidators.count = 7\nbuilders.count = 3\nprover.cost = '10%'
        payload.size = '2MB'\neconomics.proving_budget = {{ mean = '100%', deviation = '0%' }}
        faults = [
            {{ kind = 'bandwidth', validators = '0', downlink = '{downlink}', slots = '6-40' }},
            {{ kind = 'delay', amount = '{delay}', slots = '15-40' }},
        ]"
    )
}

#[test]
fn payloads_stay_available_if_a_delay_begins_during_a_retrieval() {
    (1..=12).for_each(|seed| assert_retrievals_succeed(&format_late_delay_scenario(seed, "1Mbit/s", "160ms")));
}

/// The link carries 750 kB a slot, and a retrieval lacks 1.33 MB.
/// See journal/bugs/gossip-and-links/tretr-delay-after-first-part-starves-retrieval.md.
#[test]
#[should_panic(expected = "retrievals fail")]
fn payloads_stay_available_on_a_very_slow_downlink_under_a_long_delay() {
    (1..=12).for_each(|seed| assert_retrievals_succeed(&format_late_delay_scenario(seed, "500kbit/s", "300ms")));
}

/// In slots 3 to 18, four validators have a slow `downlink`, and every link has a delay of 300 ms and `loss`.
fn format_loss_scenario(seed: u64, network: &str, downlink: &str, loss: &str) -> String {
    format!(
        "seed = {seed}\nslots = 30\nvalidators.count = 13\nbuilders = {{ count = 4, win_shares = [] }}
        payload.size = '2MB'\nnetwork = {{ {network} }}
        faults = [
            {{ kind = 'bandwidth', slots = '3-18', validators = '0-3', downlink = '{downlink}' }},
            {{ kind = 'loss', slots = '3-18', amount = '{loss}' }},
            {{ kind = 'delay', slots = '3-18', amount = '300ms' }},
        ]"
    )
}

const SEGMENTED_NETWORK: &str = "gossip = 'segmented'";
const UNPACED_WHOLE_NETWORK: &str = "gossip = 'whole', mesh.pace_forwards = false";

/// The control of the next two tests.
#[test]
fn payloads_stay_available_on_slow_downlinks_without_packet_loss() {
    assert_retrievals_succeed(&format_loss_scenario(1, SEGMENTED_NETWORK, "1200kbit/s", "0%"));
    assert_retrievals_succeed(&format_loss_scenario(1, UNPACED_WHOLE_NETWORK, "700kbit/s", "0%"));
}

/// The link carries 14.4 MB in 8 slots. See journal/bugs/gossip-and-links/tpush-loss-starves-parts.md.
#[test]
#[should_panic(expected = "retrievals fail")]
fn payloads_stay_available_on_slow_downlinks_with_packet_loss() {
    for seed in 1..=12 {
        assert_retrievals_succeed(&format_loss_scenario(seed, SEGMENTED_NETWORK, "1200kbit/s", "10%"));
    }
}

/// The link carries 8.4 MB in 8 slots. See journal/bugs/gossip-and-links/tpush-unpaced-parts-fail-under-loss.md.
#[test]
#[should_panic(expected = "retrievals fail")]
fn payloads_stay_available_with_packet_loss_under_unpaced_whole_gossip() {
    for seed in 1..=16 {
        assert_retrievals_succeed(&format_loss_scenario(seed, UNPACED_WHOLE_NETWORK, "700kbit/s", "10%"));
    }
}
