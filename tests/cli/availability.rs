//! A live cluster with another coding rate and custody count, under the faults that attack its shards.

use nix::sys::signal::Signal;
use slotsim_history::{Genesis, Record, compute_commitment};
use slotsim_results::{Reason, RowOutcome};

use crate::cluster::{Workspace, assert_output, wait_until};

/// Any three validators hold the five shards that rebuild a payload.
const SETTINGS: &str = r#"
protocol = { coding_rate = "5/7", custody_count = 3, availability = "sampling", sample_count = 1 }
faults = [{ kind = "bad-encoding", slots = "3" }, { kind = "withhold-shards", slots = "4-6" }]
"#;

#[test]
fn three_validators_of_which_two_were_repaired_serve_the_payloads() {
    let workspace = Workspace::new(5000, SETTINGS);
    let run = workspace.spawn("run small.toml --output out --set timing.slot=100ms");
    let inject_fault = |keys| assert_output(&workspace.execute(&format!("fault out crash {keys}")), 0, "accepted");
    workspace.wait_for_saved_slot(0, 8);
    inject_fault("--validators 0-1 --disk empty");
    wait_until("validators 0 and 1 are down", || (0..2).all(|index| workspace.read_pid(index).is_none()));
    inject_fault("--end");
    let is_ready = |index| workspace.fetch_json(index, "/v1/status").is_some_and(|status| status["ready"] == true);
    wait_until("validators 0 and 1 are ready", || (0..2).all(is_ready));
    inject_fault("--validators 3-6 --builders all");
    wait_until("the other nodes are down", || (3..9).all(|index| workspace.read_pid(index).is_none()));

    let genesis: Genesis = serde_json::from_value(workspace.fetch_json(0, "/v1/genesis").unwrap()).unwrap();
    for slot in [1, 2, 7] {
        let path = format!("/v1/slots/{slot}");
        let record: Record = serde_json::from_value(workspace.fetch_json(0, &path).unwrap()).unwrap();
        let payload = workspace.fetch_bytes(0, &format!("{path}/payload")).unwrap();
        assert_eq!(Some(compute_commitment(&genesis, slot, &payload).unwrap()), record.payload_commitment);
    }
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "retrievable with any 2 of the validators down or Byzantine");

    let rows = workspace.open_run().read_rows().unwrap();
    assert_eq!((rows[2].reason, rows[2].false_acceptance_count), (Reason::PayloadMiscoded, Some(7)));
    assert!(rows[3..6].iter().all(|row| row.outcome == RowOutcome::Noop && row.false_acceptance_count.is_some()));
    let mut nodes = csv::Reader::from_path(workspace.get_path("out/nodes.csv")).unwrap();
    let column_index = nodes.headers().unwrap().iter().position(|name| name == "false_acceptance_count").unwrap();
    let node_total: u32 = nodes.records().map(|record| record.unwrap()[column_index].parse::<u32>().unwrap()).sum();
    assert_eq!(node_total, rows.iter().filter_map(|row| row.false_acceptance_count).sum::<u32>());
}
