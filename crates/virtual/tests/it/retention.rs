//! Under the shortest custody retention, the chain survives whatever happens to the builders' states.

use crate::common::format_fault;
use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

fn run_faults(faults: &[String]) -> RunOutcome {
    let text = format!(
        "slots = 160\nextra_slots = 2\nvalidators.count = 10\nbuilders.count = 3\npayload.max_size = \"200kB\"\n\
         protocol.custody_retention_slots = 1\n{}",
        faults.concat()
    );
    run_scenario(&text)
}

fn run_scenario(text: &str) -> RunOutcome {
    let rule_names = slotsim_core::voting::list_rule_names();
    run_in_memory(&Scenario::parse("test", text, &Overrides::default(), &rule_names).unwrap(), RunOptions::default())
        .unwrap()
}

/// Asserts that the promises hold, and that the last 20 slots are proven.
fn assert_chain_survives(faults: &[String]) {
    let RunOutcome { summary, rows, statuses, .. } = run_faults(faults);
    assert_eq!(summary.get_exit_status(), 0, "{faults:?}\n{summary}");
    assert_eq!(summary.promises.recovery.examined["recovered_states"], 1);
    assert!(rows[140..].iter().all(|row| row.outcome == RowOutcome::Proven), "{faults:?}\n{summary}");
    assert!(statuses.last().unwrap().iter().all(|status| status.is_some_and(|status| status.is_ready)), "{faults:?}");
}

fn crash_builders(slots: &str, disk: &str) -> String {
    format_fault("crash", slots, &format!("builders = \"all\"\ndisk = \"{disk}\""))
}

#[test]
fn builders_restart_once_repeatedly_and_after_a_long_outage() {
    for disk in ["keep", "drop-unsynced", "stale", "corrupt", "empty"] {
        assert_chain_survives(&[crash_builders("110", disk)]);
        assert_chain_survives(&[crash_builders("40-120", disk)]);
        for period in [5, 16, 17] {
            assert_chain_survives(&[crash_builders("33", disk) + &format!("every = {period}\nuntil = 125\n")]);
        }
    }
}

#[test]
fn builders_lose_their_disks_after_a_long_noop_run() {
    assert_chain_survives(&[format_fault("withhold-proof", "40-120", ""), crash_builders("121", "empty")]);
}

#[test]
fn builders_attack_snapshots_and_then_lose_their_disks() {
    let recipients = [0, 4, 6, 7].map(|count| format!("recipients = {count}"));
    let attacks = recipients.iter().map(|keys| ("withhold-snapshot", keys.as_str()));
    for (kind, keys) in attacks.chain([("false-snapshot", ""), ("false-snapshot", "builders = \"0-1\"")]) {
        assert_chain_survives(&[format_fault(kind, "30-160", keys), crash_builders("120", "empty")]);
    }
}

#[test]
fn validators_lose_their_disks_in_turn_while_no_builder_is_up() {
    for disk in ["stale", "corrupt", "empty"] {
        let crash_validators = |(slots, validators)| {
            format_fault("crash", slots, &format!("validators = \"{validators}\"\ndisk = \"{disk}\""))
        };
        let mut faults = [("62", "0-2"), ("76", "3-5"), ("90", "6-8"), ("104", "9")].map(crash_validators).to_vec();
        faults.push(crash_builders("60-120", "empty"));
        assert_chain_survives(&faults);
    }
}

#[test]
fn checker_reports_a_state_that_disk_losses_have_destroyed() {
    let crash_validators = format_fault("crash", "62", "validators = \"0-7\"\ndisk = \"empty\"");
    // The validators' chains come back from the builders, whose snapshots would restore the state.
    let summary = run_faults(&[crash_validators, format_fault("withhold-snapshot", "62-160", "")]).summary;
    assert_eq!(summary.get_exit_status(), 1);
    assert!(summary.to_string().contains("state lost"), "{summary}");
}

#[test]
fn validator_without_its_snapshot_shard_counts_as_faulty() {
    // The loss destroys the snapshot, and the builders' attack prevents another. Payloads alone expire.
    let crash_validators = format_fault("crash", "62", "validators = \"0-7\"\ndisk = \"empty\"");
    for (attack_slots, last_slots) in [("62-160", 160..=162), ("62-100", 100..=120)] {
        let summary =
            run_faults(&[crash_validators.clone(), format_fault("withhold-snapshot", attack_slots, "")]).summary;
        let (first_slot, last_slot) = summary.fault_model_excesses[0].slots.last_range.unwrap();
        assert!(first_slot <= 63 && last_slots.contains(&last_slot), "{first_slot} to {last_slot}\n{summary}");
    }
}

/// Returns a scenario of 400 slots in which the validators' links have these rates, and payloads are small.
fn format_slow_scenario(uplink: &str, downlink: &str) -> String {
    format!(
        "slots = 400\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '1kB'
        protocol.custody_retention_slots = 32
        network.classes = [
            {{ name = 'home', share = '100%', uplink = '{uplink}', downlink = '{downlink}', access_latency = '20ms' }},
            {{ name = 'hosted', share = '0%', uplink = '1Gbit/s', downlink = '1Gbit/s', access_latency = '1ms' }},
        ]\n"
    )
}

#[test]
fn slow_links_carry_each_snapshot_about_once_and_builders_recover_from_it() {
    // 25 snapshots of 1.6 MB go to 7 validators.
    const SNAPSHOT_TRAFFIC_BYTES: u64 = 280_000_000;
    for (uplink, downlink) in [("1Mbit/s", "1Mbit/s"), ("200kbit/s", "200kbit/s"), ("10Mbit/s", "200kbit/s")] {
        let summary = run_scenario(&(format_slow_scenario(uplink, downlink) + &crash_builders("300", "empty"))).summary;
        assert_eq!(summary.get_exit_status(), 0, "{summary}");
        assert!(summary.slots.traffic.bytes < SNAPSHOT_TRAFFIC_BYTES * 5 / 4, "{:?}", summary.slots.traffic);
        assert!(summary.finality_stalls.slot_count <= 30, "{summary}");
        assert!(summary.slots.overdue_deletion_slots.ranges.iter().all(|range| range.0 > 300), "{summary}");
    }
}

#[test]
fn builders_recover_within_30_slots_without_retention() {
    // The snapshot of slot 1,280 is not certified yet in slot 1,283, so the replay is the longest possible.
    let summary = run_scenario(&format!(
        "slots = 1330\nvalidators.count = 10\nbuilders.count = 3\nnetwork.packet_loss = '0.1%'\n{}",
        crash_builders("1283", "empty")
    ))
    .summary;
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    assert!((1..=30).contains(&summary.finality_stalls.slot_count), "{summary}");
}

#[test]
fn summary_names_the_slots_in_which_deletion_is_overdue() {
    let summary = run_faults(&[format_fault("withhold-snapshot", "30-100", "")]).summary;
    // The last certified snapshot is that of slot 16, and the next one that of slot 96.
    let [(first_slot, last_slot)] = summary.slots.overdue_deletion_slots.ranges[..] else { panic!("{summary}") };
    assert!(first_slot == 50 && (101..=106).contains(&last_slot), "{summary}");
    assert!(summary.to_string().contains("deletion      overdue in"), "{summary}");
    assert!(!run_faults(&[]).summary.to_string().contains("deletion"));
}

#[test]
fn snapshot_shard_that_takes_many_slots_blocks_no_link() {
    // A shard of 533 kB takes 7 slots at this rate.
    for crash_slot in ["500", "510"] {
        let text = format_slow_scenario("50kbit/s", "50kbit/s").replace("slots = 400", "slots = 600");
        let summary = run_scenario(&(text + &crash_builders(crash_slot, "empty"))).summary;
        assert_eq!(summary.get_exit_status(), 0, "{summary}");
        assert!(summary.finality_stalls.slot_count <= 30, "{summary}");
    }
}
