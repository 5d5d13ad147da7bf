//! The data in a page, and the live server. `browser/` tests what a browser draws from them.

use crate::VirtualFiles;
use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::{Value, json};
use slotsim_report::{LiveServer, write_report};
use slotsim_results::{Findings, RunDirectory, SLOTS_CSV_FILE, SUMMARY_FILE};
use slotsim_scenario::{Overrides, Scenario};
use std::{fs, path::Path};

const SCENARIO_NAME: &str = "</script><b>name";

fn create_directory(path: &Path) -> (Scenario, RunDirectory) {
    let scenario = Scenario::load("quickstart", &Overrides::default(), &["view-merge"]).unwrap();
    let directory = RunDirectory::create(Some(path), SCENARIO_NAME, "virtual", &scenario.to_toml()).unwrap();
    (scenario, directory)
}

fn decode_data(encoded: &str) -> Value {
    serde_json::from_reader(flate2::read::GzDecoder::new(&STANDARD.decode(encoded).unwrap()[..])).unwrap()
}

fn write_and_decode_report(path: &Path) -> Value {
    let page = fs::read_to_string(write_report(path, &VirtualFiles).unwrap()).unwrap();
    assert!(!page.contains(SCENARIO_NAME));
    decode_data(page.split_once(r#"<script id="data" type="text/plain">"#).unwrap().1.split_once('<').unwrap().0)
}

#[test]
fn page_holds_the_rows_and_totals_with_or_without_a_summary() {
    let output = tempfile::tempdir().unwrap();
    let (scenario, directory) = create_directory(output.path());
    let summary = slotsim_virtual::run(&scenario, &directory, Default::default()).unwrap();
    let (data, rows) = (write_and_decode_report(output.path()), directory.read_rows().unwrap());
    assert_eq!(data["manifest"]["scenario"], SCENARIO_NAME);
    assert_eq!(data["summary"], json!(summary));
    assert_eq!(data["columns"]["reason"], json!(rows.iter().map(|row| row.reason).collect::<Vec<_>>()));

    // A killed run has no summary, and may end in a partial row.
    fs::remove_file(output.path().join(SUMMARY_FILE)).unwrap();
    let csv_path = output.path().join(SLOTS_CSV_FILE);
    fs::write(&csv_path, fs::read_to_string(&csv_path).unwrap() + "23,ab").unwrap();
    let killed_data = write_and_decode_report(output.path());
    assert_eq!((&data["state"], &killed_data["state"]), (&json!("ended"), &json!("replayed")));
    assert_eq!(killed_data["summary"]["promises"], data["summary"]["promises"]);
    assert_eq!((&killed_data["statistics"], &killed_data["columns"]), (&data["statistics"], &data["columns"]));
}

#[test]
fn run_that_recorded_nothing_has_a_page() {
    let output = tempfile::tempdir().unwrap();
    create_directory(output.path());
    assert_eq!(write_and_decode_report(output.path())["state"], "not-started");
}

#[test]
fn page_omits_a_fork_after_the_last_slot() {
    let scenario = Scenario::load("quickstart", &Overrides::default(), &["view-merge"]).unwrap();
    let fork = scenario.fork_at(10, &["prover.cost=1ms".into()], &["view-merge"], &Default::default()).unwrap();
    for (slot_count, expected) in [(9, json!([])), (10, json!([10]))] {
        let output = tempfile::tempdir().unwrap();
        let text = fork.clone().truncate_slots(slot_count, &["view-merge"]).unwrap().to_toml();
        RunDirectory::create(Some(output.path()), SCENARIO_NAME, "virtual", &text).unwrap();
        assert_eq!(write_and_decode_report(output.path())["parameters"]["fork_slots"], expected);
    }
}

#[test]
fn rejects_a_directory_without_results() {
    let output = tempfile::tempdir().unwrap();
    assert!(write_report(output.path(), &VirtualFiles).unwrap_err().to_string().contains("neither a run nor a sweep"));
}

#[test]
fn server_follows_the_run_and_refuses_other_host_names() {
    let output = tempfile::tempdir().unwrap();
    let (scenario, directory) = create_directory(output.path());
    let server = LiveServer::start(&directory, &VirtualFiles).unwrap();
    let url = server.get_url();
    assert!(url.starts_with("http://127.0.0.1:"), "{url}");
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let fetch_text = |path: &str| agent.get(format!("{url}{path}")).call()?.body_mut().read_to_string();
    assert!(fetch_text("").unwrap().contains(r#"type="text/plain"></script>"#));
    assert_eq!(decode_data(&fetch_text("data").unwrap())["columns"]["slot"], json!([]));
    assert!(matches!(fetch_text("scenario.toml"), Err(ureq::Error::StatusCode(404))));
    assert!(matches!(agent.get(&url).header("Host", "name.invalid").call(), Err(ureq::Error::StatusCode(403))));

    slotsim_virtual::run(&scenario, &directory, Default::default()).unwrap();
    server.set_progress(slotsim_types::Slot(22), Findings { lost_payload_count: 3, ..Default::default() });
    let wait_for_data = |is_expected: fn(&Value) -> bool| {
        let mut responses = (0..60).map(|_| decode_data(&fetch_text("next-data").unwrap()));
        responses.find(is_expected).expect("the cache expires within a minute")
    };
    // A summary does not end the page, because a resumed run starts with that of its earlier attempt.
    let data = wait_for_data(|data| data["saved_slot"] == 22);
    assert_eq!((&data["state"], &data["findings"]["lost_payload_count"]), (&json!("live"), &json!(3)));
    assert_eq!((&data["columns"]["slot"][21], &data["columns"]["save_count"][0]), (&json!(22), &json!(11)));
}

#[test]
fn truncated_table_is_an_error_and_keeps_the_earlier_report() {
    let output = tempfile::tempdir().unwrap();
    let (scenario, directory) = create_directory(output.path());
    slotsim_virtual::run(&scenario, &directory, Default::default()).unwrap();
    let (report_path, csv_path) =
        (write_report(output.path(), &VirtualFiles).unwrap(), output.path().join(SLOTS_CSV_FILE));
    let (page, table) = (fs::read(&report_path).unwrap(), fs::read(&csv_path).unwrap());
    for (length, row_count) in [(table.len() - 9, 21), (0, 0)] {
        fs::write(&csv_path, &table[..length]).unwrap();
        let error = format!("{:#}", write_report(output.path(), &VirtualFiles).unwrap_err());
        assert!(
            error.contains(SLOTS_CSV_FILE) && error.contains(&format!("has {row_count} rows; expected 22")),
            "{error}"
        );
        assert!(fs::read(&report_path).unwrap() == page);
    }
}

#[test]
fn server_has_the_recorded_saved_slot_before_the_first_progress() {
    let output = tempfile::tempdir().unwrap();
    let (scenario, directory) = create_directory(output.path());
    slotsim_virtual::run(&scenario, &directory, Default::default()).unwrap();
    let server = LiveServer::start(&directory, &VirtualFiles).unwrap();
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let text = agent.get(server.get_url() + "data").call().unwrap().body_mut().read_to_string().unwrap();
    assert_eq!(decode_data(&text)["saved_slot"], 22);
}
