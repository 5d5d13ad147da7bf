//! Faults whose outcomes depend on timing are the same on both engines.

use crate::cluster::Workspace;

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
