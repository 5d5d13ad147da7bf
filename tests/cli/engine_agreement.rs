//! A live run has the same rows as a virtual one.

use crate::cluster::{Workspace, assert_output, wait_until};
use crate::hosts::{create_host_options, spawn_cluster};
use slotsim_fuzz::find_row_difference;
use slotsim_results::RunDirectory;
use std::{fs, process::Output};

/// Every node fault and disk mode, most of them beginning while the slot's block is voted on.
pub const NODE_FAULTS: &str = r#"protocol.custody_retention_slots = 8
faults = [
    { kind = "slow-disk", validators = "0-1", slots = "2-4", amount = "40ms" },
    { kind = "crash", validators = "0", slots = "3", offset = "20ms", disk = "keep" },
    { kind = "crash", validators = "1", slots = "3", offset = "20ms", disk = "drop-unsynced" },
    { kind = "clock-offset", validators = "6", slots = "5-7", amount = "60ms" },
    { kind = "disk-full", validators = "2", builders = "0", slots = "9-10" },
    { kind = "pause", validators = "3", slots = "12-15", offset = "2ms" },
    { kind = "crash", validators = "3", slots = "14", duration = "1ms" },
    { kind = "crash", validators = "4", builders = "1", slots = "19", offset = "1ms", disk = "corrupt" },
    { kind = "crash", validators = "5", slots = "24", offset = "3ms", disk = "stale" },
    { kind = "crash", validators = "6", builders = "0", slots = "30", disk = "empty" },
]"#;

/// Compares the live run in `out`, which has ended with `output`, with a virtual run of the same scenario.
fn assert_equals_virtual_run(workspace: &Workspace, output: &Output) {
    let live_rows = workspace.assert_promises_hold(output);
    assert_output(&workspace.execute("run small.toml --output virtual --engine virtual"), 0, "proven");
    let virtual_run = RunDirectory::open(&workspace.get_path("virtual")).unwrap();
    assert_eq!(find_row_difference(&virtual_run.read_rows().unwrap(), &live_rows), None);
    let [expected, digest] =
        [virtual_run, workspace.open_run()].map(|run| run.read_summary().unwrap().model_digest.unwrap());
    assert_eq!(digest, expected);
}

pub fn assert_engines_agree(workspace: &Workspace, live_options: &str) {
    assert_equals_virtual_run(workspace, &workspace.execute(&format!("run small.toml --output out {live_options}")));
}

#[test]
fn node_faults_give_the_virtual_rows_on_the_fast_clock() {
    assert_engines_agree(&Workspace::new(40, NODE_FAULTS), "--clock fast");
}

#[test]
fn node_that_restarts_in_a_pause_reports_no_status_before_its_start() {
    let settings = "faults = [{ kind = 'crash', validators = '1', slots = '3,8' }, { kind = 'pause', validators = '1', slots = '8-10' }]";
    assert_engines_agree(&Workspace::new(16, settings), "--clock fast");
}

#[test]
fn simple_strategy_with_unpaced_gossip_gives_the_virtual_rows() {
    let settings = "protocol.strategy = 'simple'\nnetwork.gossip = 'whole'\nnetwork.mesh.pace_forwards = false
        faults = [{ kind = 'split-view', slots = '3' }, { kind = 'withhold-payload', slots = '6', release_at = '74%' }]";
    assert_engines_agree(&Workspace::new(8, settings), "--clock fast");
}

#[test]
fn backlog_payload_deadline_and_growing_penalty_give_the_virtual_rows() {
    let settings = "transactions.rate = 3\nprotocol.noop_target = '1%'\ntiming.payload_deadline = '40%'
        faults = [
            { kind = 'withhold-payload', slots = '3-4', release_at = '50%' },
            { kind = 'crash', validators = '1', builders = 'all', slots = '7' },
        ]";
    assert_engines_agree(&Workspace::new(14, settings), "--clock fast");
}

#[test]
fn two_of_three_proof_systems_give_the_virtual_rows() {
    let settings = "prover.systems = [
            { name = 'a', cost_sigma = 0.3 },
            { name = 'b', proof_wire_size = '20kB', verification_time = '1%' },
            { name = 'c', cost_factor = 0.5 },
        ]
        faults = [
            { kind = 'prover-outage', systems = ['a'], slots = '2-4' },
            { kind = 'prover-outage', systems = ['c'], slots = '4-6' },
            { kind = 'crash', validators = '1', slots = '5' },
        ]";
    assert_engines_agree(&Workspace::new(12, settings), "--clock fast");
}

#[test]
fn unequal_stakes_give_the_virtual_rows() {
    let settings = "validators.stakes = [4, 1, 3, 2]
        faults = [{ kind = 'crash', validators = 'stake:30%', slots = '4', disk = 'empty' }]";
    assert_engines_agree(&Workspace::new(16, settings), "--clock fast");
}

#[test]
fn stakes_in_wei_give_the_virtual_rows() {
    let settings = "validators.stakes = ['40000000000000000001', '7', '30000000000000000003', 25e18]
        faults = [{ kind = 'crash', validators = 'stake:33%', slots = '4', disk = 'empty' }]";
    assert_engines_agree(&Workspace::new(16, settings), "--clock fast");
}

#[test]
fn fixed_placement_gives_the_virtual_rows() {
    let settings = "network.seed = 9\nbuilders.regions = ['west', 'west']
        network.regions = [{ name = 'east', share = 1 }, { name = 'west', share = 1 }]
        network.round_trip_times = [['10ms', '80ms'], ['10ms']]";
    assert_engines_agree(&Workspace::new(8, settings), "--clock fast");
}

#[test]
fn warmup_is_left_out_by_both_engines_by_check_and_by_sweeps() {
    let workspace = Workspace::new(8, "warmup_slots = 4\nfaults = [{ kind = 'prover-outage', slots = '2-3,6' }]");
    assert_engines_agree(&workspace, "--clock fast");
    for name in ["out", "virtual"] {
        let slots = RunDirectory::open(&workspace.get_path(name)).unwrap().read_summary().unwrap().slots;
        assert_eq!((slots.warmup_outcomes.noop, slots.noop_reasons.values().sum::<u64>()), (2, 1));
        assert_output(&workspace.execute(&format!("check {name}")), 0, "warm-up");
    }
    assert_output(&workspace.execute("sweep small.toml --vary warmup_slots=0,4 --seeds 1 --output sweep"), 0, "");
    let means = fs::read_to_string(workspace.get_path("sweep/means.csv")).unwrap();
    let noop_rows = means.lines().filter(|line| line.contains(",noop_percent,"));
    assert!(
        noop_rows.zip([",37.5,", ",25"]).filter(|(line, expected)| line.contains(expected)).count() == 2,
        "{means}"
    );
    assert_output(&workspace.execute("run small.toml --slots 4"), 2, "leaves none of the 4 slots");
}

#[test]
fn blocks_that_fit_the_deadline_give_the_virtual_rows() {
    let settings = "builders.strategies = [{ builders = 'all', strategy = 'fit-deadline' }]
        builders.safety_margin = '97%'\nprover.estimate_error = 0.5";
    assert_engines_agree(&Workspace::new(8, settings), "--clock fast");
}

#[test]
fn clock_step_at_a_restart_reaches_no_node() {
    let settings = "faults = [
        { kind = 'crash', validators = '1', builders = '0', slots = '3' },
        { kind = 'clock-offset', validators = '1', builders = '0', slots = '3', amount = '20ms' },
        { kind = 'withhold-proof', slots = '4' },
    ]";
    assert_engines_agree(&Workspace::new(8, settings), "--clock fast");
}

#[test]
fn empty_payloads_of_two_builders_are_one_payload_on_both_engines() {
    let settings =
        "payload.overrides = [{ slots = '1-14', size = '0B' }]\nfaults = [{ kind = 'equivocate', validators = '0-1' }]";
    assert_engines_agree(&Workspace::new(14, settings), "--clock fast");
}

/// After a clock step, the demand timer of a slot is due when the next block is the tip. It is obsolete only until then.
#[test]
#[ignore = "needs much CPU time"]
fn timer_that_was_obsolete_for_a_while_is_delivered() {
    assert_engines_agree_on_scenario(
        "seed = 7000023
         slots = 32
         extra_slots = 2
         validators.count = 15
         builders = { count = 3, win_shares = [] }
         timing = { slot = '300ms', prevote_deadline = '37%', observation_deadline = '79%', bid_cutoff = '6%' }
         payload.size = '1kB'
         prover.cost = '1ms'
         network = { profile = 'lan', time_scale = 120 }
         faults = [{ kind = 'clock-offset', slots = '18-19', validators = 'all', builders = 'all', amount = '-149400us', offset = '9ms', every = 2, until = 28 }]",
    );
}

fn assert_engines_agree_on_scenario(text: &str) {
    let workspace = Workspace::new(1, "");
    std::fs::write(workspace.get_path("small.toml"), text).unwrap();
    assert_output(&workspace.execute("fuzz --engine live --replay small.toml"), 0, "passed");
}

/// A difference of 0.1 ms in the time of an fsync changes the outcomes here.
#[test]
#[ignore = "takes minutes"]
fn saturated_disks_give_the_virtual_rows() {
    for amount in ["699.8ms", "699.9ms", "700ms", "700.1ms", "700.2ms"] {
        assert_engines_agree_on_scenario(&format!(
            "slots = 120\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '5kB'\nprover.cost = '1ms'\n\
             faults = [{{ kind = 'slow-disk', validators = 'all', amount = '{amount}' }}]"
        ));
    }
}

/// A connection carries any difference in its messages into all later slots here.
#[test]
#[ignore = "takes minutes"]
fn connections_that_packet_loss_overloads_give_the_virtual_rows() {
    for seed in 81..=100 {
        for crash in ["", "{ kind = 'crash', validators = '1', slots = '5' }"] {
            assert_engines_agree_on_scenario(&format!(
                "seed = {seed}\nslots = 36\nvalidators.count = 4\nbuilders.count = 1\npayload.size = '300kB'\nprover.cost = '2ms'\n\
                 network = {{ time_scale = 3, packet_loss = '1%' }}\nfaults = [{crash}]"
            ));
        }
    }
}

#[test]
#[ignore = "runs in real time"]
fn node_faults_give_the_virtual_rows_on_the_paced_clock() {
    assert_engines_agree(&Workspace::new(40, NODE_FAULTS), "--clock paced");
}

#[test]
#[ignore = "needs many processes"]
fn node_faults_give_the_virtual_rows_on_five_hosts() {
    let (workspace, (options, _ports)) = (Workspace::new(40, NODE_FAULTS), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} --clock fast"));
    assert_equals_virtual_run(&workspace, &run.wait_for_output());
}

/// Runs 8 slots with `settings` on each engine, and compares the `timely_count` of each slot with `expected`.
fn assert_timely_counts(settings: &str, expected: [u32; 8]) {
    for option in ["--engine virtual", "--clock fast"] {
        let workspace = Workspace::new(8, settings);
        let rows = workspace.assert_promises_hold(&workspace.execute(&format!("run small.toml --output out {option}")));
        assert_eq!(rows.iter().map(|row| row.timely_count).collect::<Vec<_>>(), expected, "{option}");
    }
}

#[test]
fn paused_node_receives_nothing_and_its_prover_continues() {
    // The proof is computed at 200 ms, and the deadline is at 375 ms.
    let settings = r#"prover.overrides = [{ slots = "1-8", cost = "200ms" }]
    faults = [
        { kind = "pause", validators = "all", slots = "2", offset = "150ms", duration = "235ms" },
        { kind = "pause", validators = "all", slots = "4", offset = "150ms", duration = "150ms" },
        { kind = "pause", builders = "all", slots = "6", offset = "80ms", duration = "220ms" },
        { kind = "pause", builders = "all", slots = "8", offset = "80ms", duration = "305ms" },
    ]"#;
    assert_timely_counts(settings, [7, 0, 7, 7, 7, 7, 7, 0]);
}

#[test]
fn split_view_of_a_large_proof_makes_only_its_recipients_timely() {
    let settings = r#"prover.proof_wire_size = "300kB"
    network.classes = [{ name = "slow", share = "100%", uplink = "5Mbit/s", downlink = "1Gbit/s" }]
    faults = [{ kind = "split-view", slots = "2", recipients = 1 }, { kind = "split-view", slots = "5", recipients = 5 }]"#;
    assert_timely_counts(settings, [7, 1, 7, 7, 5, 7, 7, 7]);
}

#[test]
fn messages_after_the_deadline_count_toward_their_own_slot() {
    for option in ["--engine virtual", "--clock fast"] {
        let workspace = Workspace::new(4, "trace = {}\nfaults = [{ kind = 'withhold-proof', slots = '2' }]");
        let rows = workspace.assert_promises_hold(&workspace.execute(&format!("run small.toml --output out {option}")));
        let trace = std::fs::read_to_string(workspace.get_path("out/trace.jsonl")).unwrap();
        let events = trace.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let sends = events.filter(|event| event["event"] == "message_sent" && event["to"] != event["node"]);
        let send_slots: Vec<_> = sends.map(|event| event["time_ms"].as_f64().unwrap() as u64 / 500).collect();
        for row in &rows {
            let send_count = send_slots.iter().filter(|&&slot| slot == row.slot).count();
            assert_eq!(row.messages, send_count as u64, "messages of slot {} with {option}", row.slot);
        }
    }
}

/// A bid takes the builders' cores several slots, and their handlers run that far ahead of the clock.
#[test]
#[ignore = "needs much CPU time"]
fn fault_command_takes_effect_after_the_work_that_nodes_have_begun() {
    let workspace = Workspace::new(40, "virtual.work_time_factor = 300");
    let scenario = fs::read_to_string(workspace.get_path("small.toml")).unwrap();
    let scenario = scenario.replace("500ms", "150ms").replace(r#"{ uniform = ["1kB", "20kB"] }"#, "'1MB'");
    fs::write(workspace.get_path("small.toml"), scenario).unwrap();
    let run = workspace.spawn_run();
    wait_until("slot 3 has begun", || {
        workspace.fetch_json(0, "/v1/status").is_some_and(|it| it["slot"].as_u64() >= Some(3))
    });
    assert_output(&workspace.execute("fault out crash --builders all --duration 500ms"), 0, "accepted");
    run.wait_for_output();
    workspace.execute("fork out --slot 1 --output virtual");
    let [digest, expected] = ["out", "virtual"].map(|name| {
        RunDirectory::open(&workspace.get_path(name)).unwrap().read_summary().unwrap().model_digest.unwrap()
    });
    assert_eq!(digest, expected);
}

#[test]
#[ignore = "needs much CPU time"]
fn another_code_with_withheld_shards_and_impaired_validators_gives_the_virtual_rows() {
    let settings = "protocol = { coding_rate = '5/7', custody_count = 3, availability = 'sampling', sample_count = 1 }
        faults = [
            { kind = 'withhold-shards', slots = '3-5' },
            { kind = 'late-proposer', validators = 'all', slots = '7', amount = '10%' },
            { kind = 'no-forward', validators = '0-1', slots = '6-9' },
            { kind = 'clock-drift', validators = '2', slots = '4-9', amount = '3%' },
            { kind = 'bandwidth', validators = '3', builders = '0', slots = '8-10', uplink = '1Mbit/s', downlink = '1Mbit/s' },
            { kind = 'crash', validators = '4', builders = '1', slots = '11', disk = 'empty' },
        ]";
    let workspace = Workspace::new(20, settings);
    assert_engines_agree(&workspace, "--clock fast");
    assert_eq!(workspace.open_run().read_summary().unwrap().slots.false_acceptances.unwrap().block_count, 3);
}

const FORK_PARTITION: &str =
    "{ kind = 'partition', slots = '3-12', groups = [{ validators = '3-4', builders = '0' }] }";

#[test]
#[ignore = "needs much CPU time"]
fn every_strategy_of_less_than_a_third_gives_the_virtual_rows() {
    let strategies = [
        ("fork", "3-12", ""),
        ("choose-winner", "14-16", ", builders = '1'"),
        ("withhold-block", "17-25", ", builders = '1'"),
        ("secret-proof", "26-34", ", builders = '1'"),
        ("withhold-certificate", "36-44", ", builders = '1', certificate = 'prevote'"),
        ("replay-messages", "45-48", ", builders = '1', share = '100%'"),
    ];
    let faults = strategies
        .map(|(kind, slots, keys)| format!("{{ kind = '{kind}', slots = '{slots}', validators = '0-1'{keys} }}"));
    let workspace = Workspace::new(52, &format!("faults = [{FORK_PARTITION}, {}]", faults.join(", ")));
    assert_engines_agree(&workspace, "--clock fast");
    let attacks = workspace.open_run().read_summary().unwrap().attacks;
    assert!(attacks.len() == 5 && attacks.values().all(|attack| attack.first_miss.is_none()), "{attacks:#?}");
}

#[test]
#[ignore = "needs much CPU time"]
fn third_of_the_validators_forks_the_chain_on_both_engines() {
    let faults = format!("faults = [{FORK_PARTITION}, {{ kind = 'fork', slots = '3-12', validators = '0-2' }}]");
    let workspace = Workspace::new(16, &faults);
    let [live, virtual_run] = [("out", "--clock fast"), ("virtual", "--engine virtual")].map(|(name, options)| {
        for command in [format!("run small.toml --output {name} {options}"), format!("check {name}")] {
            assert_output(&workspace.execute(&command), 1, "3 Byzantine (validators 0-2)");
        }
        let agreement =
            RunDirectory::open(&workspace.get_path(name)).unwrap().read_summary().unwrap().promises.agreement;
        agreement.first_violation.unwrap().slot
    });
    assert_eq!(live, virtual_run);
}
