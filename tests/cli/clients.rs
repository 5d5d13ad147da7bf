//! Clients' downloads and transfers in live runs.

use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::cluster::{Workspace, assert_output, erase_directory, has_threads, wait_until};
use crate::hosts::{create_host_options, spawn_cluster};
use crate::store_damage::OPTIONS;

const BUILDER_INDICES: [usize; 2] = [7, 8];

/// Returns the status and the body; `None` if the node does not answer.
fn send_request(workspace: &Workspace, node_index: usize, path: &str, body: Option<Value>) -> Option<(u16, Value)> {
    let url = format!("{}{path}", workspace.read_endpoints().get(node_index)?.url);
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent = config.timeout_global(Some(Duration::from_secs(60))).build().new_agent();
    let mut response = match body {
        Some(body) => agent.post(url).content_type("application/json").send(body.to_string()).ok()?,
        None => agent.get(url).call().ok()?,
    };
    let body = response.body_mut().read_to_vec().ok()?;
    Some((response.status().as_u16(), serde_json::from_slice(&body).unwrap_or_default()))
}

/// Returns the path of the receipt.
fn submit_transfer(workspace: &Workspace, nonce: u64) -> String {
    let (transfer, mut id) = (json!({"from": 1, "to": 2, "amount": 5, "nonce": nonce}), None);
    wait_until("a builder acknowledges the transfer", || {
        let response = send_request(workspace, BUILDER_INDICES[0], "/v1/transactions", Some(transfer.clone()));
        id = response.filter(|(status, _)| *status == 202).map(|(_, body)| body["id"].clone());
        id.is_some()
    });
    format!("/v1/transactions/{}", id.unwrap().as_str().unwrap())
}

fn wait_for_transfer_status(workspace: &Workspace, path: &str, expected_status: &str) {
    wait_until(&format!("every builder calls the transfer {expected_status}"), || {
        let fetch_status = |index| Some(workspace.fetch_json(index, path)?["status"].clone());
        BUILDER_INDICES.into_iter().all(|index| fetch_status(index) == Some(expected_status.into()))
    });
}

#[test]
#[ignore = "runs in real time"]
fn acknowledged_transfer_survives_a_killed_run() {
    let workspace = Workspace::new(30, "");
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(BUILDER_INDICES[0], 1);
    // It cannot execute before nonce 0.
    let path = submit_transfer(&workspace, 1);
    run.send_signal(Signal::SIGKILL);
    run.wait_for_output();
    wait_until("the builder has ended", || workspace.fetch_json(BUILDER_INDICES[0], "/v1/status").is_none());
    let run = workspace.spawn("resume out");
    wait_for_transfer_status(&workspace, &path, "pending");
    submit_transfer(&workspace, 0);
    wait_for_transfer_status(&workspace, &path, "executed");
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
    let log = slotsim_input_log::InputLog::read_directory(&workspace.get_path("out")).unwrap();
    assert_eq!(log.find_failure_time(), None);
}

#[test]
fn surviving_nodes_answer_during_a_replay_and_new_ones_give_them_shards() {
    let workspace = Workspace::new(24, "");
    let run = workspace.spawn("run small.toml --output out --failover-timeout 100s --checkpoint-interval 1h");
    workspace.wait_for_saved_slot(BUILDER_INDICES[0], 6);
    let executed_path = submit_transfer(&workspace, 0);
    wait_for_transfer_status(&workspace, &executed_path, "executed");
    let records = workspace.fetch_json(0, "/v1/slots").unwrap();

    // The stopped validator holds the replay at genesis. W is 3, and only validator 0 survives besides it.
    let pids = Vec::from_iter((0..7).map(|index| Pid::from_raw(workspace.read_pid(index).unwrap())));
    kill(pids[6], Signal::SIGSTOP).unwrap();
    pids[1..6].iter().for_each(|&pid| kill(pid, Signal::SIGKILL).unwrap());
    wait_until("the new processes answer that they are not caught up", || {
        (1..6).all(|index| workspace.fetch_json(index, "/v1/status").is_some_and(|it| it["is_caught_up"] == false))
    });
    assert_eq!(send_request(&workspace, 1, "/v1/slots/latest", None).unwrap().1["error"], "not_ready");
    let replay_records = workspace.fetch_json(0, "/v1/slots").unwrap();
    assert!(replay_records.as_array().unwrap().starts_with(records.as_array().unwrap()));
    assert_eq!(workspace.fetch_json(0, "/v1/status").unwrap()["ready"], true);
    for slot in 1..=5 {
        assert_eq!(send_request(&workspace, 0, &format!("/v1/slots/{slot}/payload"), None).unwrap().0, 200);
    }
    assert_eq!(workspace.fetch_json(BUILDER_INDICES[1], &executed_path).unwrap()["status"], "executed");
    let path = submit_transfer(&workspace, 1);

    kill(pids[6], Signal::SIGCONT).unwrap();
    let mut saved_slot = replay_records.as_array().unwrap().len() as u64;
    wait_until("the second transfer has executed", || {
        let status = workspace.fetch_json(0, "/v1/status").unwrap();
        assert!(std::mem::replace(&mut saved_slot, status["saved_slot"].as_u64().unwrap()) <= saved_slot, "{status}");
        workspace.fetch_json(BUILDER_INDICES[0], &path).unwrap()["status"] == "executed"
    });
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

#[test]
#[ignore = "needs many processes"]
fn builder_of_a_lagging_host_never_denies_an_acknowledged_transfer() {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (_run, hosts) = spawn_cluster(&workspace, &format!("{options} --failover-timeout 100s"));
    BUILDER_INDICES.into_iter().for_each(|index| workspace.wait_for_saved_slot(index, 2));
    let fetch_status_code = |path: &str| send_request(&workspace, BUILDER_INDICES[1], path, None).unwrap().0;
    assert_eq!(fetch_status_code(&format!("/v1/transactions/{}", "0".repeat(64))), 404);
    assert_eq!(slotsim_input_log::InputLog::read_directory(&workspace.get_path("disks/host-3")).unwrap().entries, []);

    // Host 3 has the second builder, whose process keeps running.
    hosts[3].send_signal(Signal::SIGSTOP);
    let path = submit_transfer(&workspace, 1);
    let status_code = fetch_status_code(&path);
    hosts[3].send_signal(Signal::SIGCONT);
    assert_eq!(status_code, 503);
    wait_until("the second builder has the transfer", || {
        let status_code = fetch_status_code(&path);
        assert_ne!(status_code, 404);
        status_code == 200
    });
}

#[test]
#[ignore = "runs in real time"]
fn download_needs_w_validators_that_are_up_and_reachable() {
    let workspace = Workspace::new(1000, "");
    let _run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 8);
    let download = |slot| send_request(&workspace, 0, &format!("/v1/slots/{slot}/payload"), None).unwrap();
    // W is 3. Commands take effect in their order.
    for arguments in ["partition groups.0.validators=5-6", "crash --validators 3-4"] {
        assert_output(&workspace.execute(&format!("fault out {arguments}")), 0, "accepted");
    }
    wait_until("validator 3 is down", || workspace.read_pid(3).is_none());
    assert_eq!(download(1).0, 200);
    assert_output(&workspace.execute("fault out crash --validators 2"), 0, "accepted");
    wait_until("validator 2 is down", || workspace.read_pid(2).is_none());
    // The run's own retrievals leave a few payloads in the node's memory.
    let failure = (2..=6).map(download).find(|(status, _)| *status != 200);
    assert_eq!(failure.unwrap().1["error"], "payload_timeout");
}

#[test]
#[ignore = "runs in real time"]
fn downloads_and_transfers_change_no_model_column() {
    let settings = r#"protocol.custody_retention_slots = 32
        faults = [{ kind = "crash", builders = "all", slots = "24", disk = "empty" }]"#;
    let workspace = Workspace::new(36, settings);
    let run = workspace.spawn_run();
    workspace.wait_for_saved_slot(0, 7);
    let paths = Vec::from_iter((0..5).map(|nonce| submit_transfer(&workspace, nonce)));
    for node_index in 0..9 {
        assert_eq!(send_request(&workspace, node_index, "/v1/slots/3/payload", None).unwrap().0, 200);
    }
    wait_for_transfer_status(&workspace, &paths[4], "executed");
    workspace.assert_promises_hold(&run.wait_for_output());
    assert_output(&workspace.execute("run small.toml --engine virtual --output expected"), 0, "promises hold");
    let expected = slotsim_results::RunDirectory::open(&workspace.get_path("expected")).unwrap();
    let [digest, expected_digest] =
        [workspace.open_run(), expected].map(|run| run.read_summary().unwrap().model_digest.unwrap());
    assert_eq!(digest, expected_digest);
}

#[test]
fn payloads_with_transfers_and_a_snapshot_survive_the_loss_of_every_store() {
    // Each later state depends on the payloads of the rewritten bids. The empty disks make the nodes
    // read the regenerated chain, shards and snapshot.
    let settings = r#"protocol.custody_retention_slots = 32
faults = [
    { kind = "withhold-proof", slots = "3-6", every = 10, until = 130 },
    { kind = "omit-proof", builders = "0", slots = "60-130" },
    { kind = "crash", validators = "5-6", builders = "0-1", slots = "170-171", disk = "empty" },
]"#;
    let workspace = Workspace::new(185, settings);
    let run = workspace.spawn(&format!("run small.toml --output out {OPTIONS} --checkpoint-interval 100ms"));
    // Under this retention, the second checkpoint begins by slot 160.
    let mut path = String::new();
    for (nonce, slot) in (0..).zip((5..=165).step_by(10)) {
        run.hold_clock_at(slot);
        workspace.wait_for_saved_slot(BUILDER_INDICES[0], slot - 3);
        path = submit_transfer(&workspace, nonce);
    }
    let fetch_payloads =
        || Vec::from_iter((140..160).map(|slot| workspace.fetch_bytes(0, &format!("/v1/slots/{slot}/payload"))));
    let expected_payloads = fetch_payloads();
    assert!(expected_payloads.iter().all(Option::is_some));
    let endpoints = workspace.read_endpoints();
    run.send_signal(Signal::SIGKILL);
    run.wait_for_output();
    wait_until("the nodes have ended", || endpoints.iter().all(|it| !has_threads(it.pid.unwrap())));
    endpoints.iter().for_each(|it| erase_directory(&workspace.get_path("").join(&it.data_directory)));

    let run = workspace.spawn("resume out");
    run.hold_clock_at(169);
    wait_for_transfer_status(&workspace, &path, "executed");
    wait_until("the payloads are served", || fetch_payloads() == expected_payloads);
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
    let counts = workspace.open_run().read_summary().unwrap().regenerated_shards;
    assert!(counts.unplanned_failure > 0 && counts.store_damage == 0, "{counts:?}");
    workspace.assert_promises_hold(&workspace.execute("check out"));
}
