//! `search` on the virtual engine.

use std::fs;

use crate::cluster::{Workspace, assert_output};
use crate::sweep::assert_virtual_run_continues;

fn read_result(workspace: &Workspace, directory: &str) -> serde_json::Value {
    let bytes = fs::read(workspace.get_path(directory).join("search.json")).unwrap();
    serde_json::from_slice::<serde_json::Value>(&bytes).unwrap()["result"].take()
}

#[test]
#[ignore = "needs much CPU time"]
fn finds_the_limit_that_a_constant_proving_time_implies_with_any_thread_count() {
    let workspace = Workspace::new(20, "");
    let command = "search small.toml --set prover.cost=310ms --subject-to noop_percent<10";
    for thread_count in [1, 3] {
        let options = format!("--minimize timing.observation_deadline=220ms..0.44s:20ms --threads {thread_count}");
        assert_output(&workspace.execute(&format!("{command} {options} --output {thread_count}")), 0, "(300ms, 320ms]");
    }
    assert_eq!(read_result(&workspace, "1")["satisfied_value"], "320ms");
    let [first, second] = ["1/trials.csv", "3/trials.csv"].map(|name| fs::read(workspace.get_path(name)).unwrap());
    assert_eq!(first, second);
    assert_output(&workspace.execute(&format!("{command} --maximize prover.cost=0..500ms:50ms")), 0, "[350ms, 400ms)");
    let output = workspace.execute(&format!("{command} --minimize timing.observation_deadline=45%..55% --output none"));
    assert_output(&output, 3, "even 55% fails");
    assert!(!workspace.get_path("none/scenario.toml").exists());
}

#[test]
fn writes_the_worst_attack_as_a_scenario_that_reproduces_it() {
    let workspace = Workspace::new(12, "faults = [{ kind = 'withhold-proof', slots = '2', every = 4 }]");
    let output = workspace.execute(
        "search small.toml --maximize late_proof_accepted_percent --candidates 24 --output attack \
         --vary faults.0.release_at=10%..150% protocol.voting_rule=view-merge,view-merge-unsigned",
    );
    assert_output(&output, 1, "The first violated validity");
    let result = read_result(&workspace, "attack");
    assert_eq!((&result["values"][1], &result["estimate"]["mean"]), (&"view-merge-unsigned".into(), &25.0.into()));
    assert_output(&workspace.execute("run attack/scenario.toml --engine virtual --output out"), 1, "");
    assert_eq!(workspace.open_run().read_summary().unwrap().slots.late_proofs_accepted, 3);
}

#[test]
fn rejects_invalid_options_before_it_creates_a_directory() {
    let workspace = Workspace::new(5, "");
    for (options, expected) in [
        ("--minimize prover.cost=1ms..2ms", "--subject-to"),
        ("--minimize noop_percent --subject-to noop_percent<1", "expected KEY=LOW..HIGH"),
        ("--minimize prover.costs=1ms..2ms --subject-to noop_percent<1", "costs"),
        ("--minimize timing.observation_deadline=10%..90% --subject-to noop_percent<1", "deadlines are out of order"),
        ("--maximize noops --vary prover.cost=1ms..2ms", "unknown metric `noops`"),
        ("--maximize noop_percent --vary seed=1..9", "`seed` cannot be varied"),
        ("--maximize noop_percent --vary prover.cost=1ms..2ms prover.cost=3ms,4ms", "varied twice"),
        ("--maximize noop_percent --vary prover.cost=1ms..2ms --seeds 1", "--seeds is 1"),
        ("--maximize noop_percent --vary prover.cost=1ms..2ms --output .", "not empty"),
    ] {
        assert_output(&workspace.execute(&format!("search small.toml {options}")), 2, expected);
    }
    assert!(!workspace.get_path("runs").exists());
}

#[test]
fn value_at_which_no_slot_is_saved_fails_the_constraint() {
    let output = Workspace::new(20, "")
        .execute("search small.toml --minimize timing.prevote_deadline=1us,25% --subject-to noop_percent<30");
    assert_output(&output, 0, "25% satisfies it, and 1us does not");
    assert_output(&output, 0, "The first had timing.prevote_deadline=1us");
}

#[test]
fn metric_without_a_value_is_not_reported_as_exceeding_the_threshold() {
    let output = Workspace::new(12, "faults = [{ kind = 'delay', amount = '1ms' }]")
        .execute("search small.toml --maximize faults.0.amount=1ms,2ms --subject-to fault_free_noop_percent<30");
    assert_output(&output, 3, "No faults.0.amount in the range is confirmed to satisfy");
    assert_output(&output, 3, "fault_free_noop_percent has no value at faults.0.amount=1ms");
}

#[test]
fn exploration_that_ends_inside_a_fault_does_not_fail_the_value() {
    let faults = "faults = [{ kind = 'slow-disk', validators = 'all', slots = '99-100', amount = '12s' }]";
    let output = Workspace::new(300, faults)
        .execute("search small.toml --maximize prover.cost=10ms,900ms --subject-to noop_percent<20");
    assert_output(&output, 0, "10ms satisfies it, and 900ms does not");
}

#[test]
fn names_the_fault_that_slots_dropped() {
    let workspace = Workspace::new(100, "faults = [{ kind = 'vanish', slots = '99' }]");
    let command = "search small.toml --slots 20 --subject-to noop_percent<30 --maximize";
    let output = workspace.execute(&format!("{command} prover.cost=1ms,2ms"));
    assert_output(&output, 0, "Not injected: --slots dropped vanish in slots 99");
    assert_output(&workspace.execute(&format!("{command} faults.0.probability=50%,100%")), 2, "it needs --slots");
}

#[test]
fn keep_summary_changes_no_trial_and_keeps_violating_runs() {
    let workspace = Workspace::new(8, "faults = [{ kind = 'split-view', recipients = 0, slots = '4' }]");
    let command = "search small.toml --maximize late_proof_accepted_percent --seeds 2 \
        --vary protocol.voting_rule=view-merge,view-merge-unsigned";
    assert_output(&workspace.execute(&format!("{command} --output memory")), 1, "");
    assert_output(&workspace.execute(&format!("{command} --output out --keep summary")), 1, "");
    let [expected, table] =
        ["memory/trials.csv", "out/trials.csv"].map(|name| fs::read_to_string(workspace.get_path(name)).unwrap());
    assert_eq!(table, expected);
    assert!(!workspace.get_path("memory/runs").exists());
    for (number, line) in table.lines().enumerate().skip(1) {
        let path = workspace.get_path(&format!("out/runs/trial-{number:05}"));
        assert!(path.join("summary.json").exists());
        assert_eq!(path.join("evidence.bin").exists(), line.ends_with("validity"), "{line}");
    }
}

#[test]
fn interrupted_search_continues_its_running_run() {
    let command = "search small.toml --maximize noop_percent --vary prover.cost=1ms,2ms --threads 1 --output out";
    assert_virtual_run_continues(command, "out/runs/trial-00001");
}
