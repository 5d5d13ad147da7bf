//! A coalition attacks a live cluster of 7 validators, of which 3 are a third.

use slotsim_results::{PromiseStatus, RowOutcome, RunDirectory};

use crate::cluster::{Workspace, assert_output};

const PARTITION: &str = "{ kind = 'partition', slots = '3-12', groups = [{ validators = '3-4', builders = '0' }] }";

#[test]
fn promises_hold_under_every_strategy_of_less_than_a_third() {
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
    let workspace = Workspace::new(52, &format!("faults = [{PARTITION}, {}]", faults.join(", ")));
    let rows = workspace.assert_promises_hold(&workspace.execute("run small.toml --clock fast --output out"));
    let attacks = workspace.open_run().read_summary().unwrap().attacks;
    assert_eq!(attacks.len(), 5, "{attacks:#?}");
    assert!(attacks.values().all(|attack| attack.first_miss.is_none()), "{attacks:#?}");
    assert_output(&workspace.execute("run small.toml --engine virtual --output virtual"), 0, "");
    assert_eq!(RunDirectory::open(&workspace.get_path("virtual")).unwrap().read_summary().unwrap().attacks, attacks);
    assert!(rows[44..48].iter().all(|row| row.fault == "replay-messages"));
    assert!(rows[35..].iter().all(|row| row.outcome == RowOutcome::Proven));
}

#[test]
fn third_of_the_validators_forks_the_chain() {
    let faults = format!("faults = [{PARTITION}, {{ kind = 'fork', slots = '3-12', validators = '0-2' }}]");
    let workspace = Workspace::new(16, &faults);
    for command in ["run small.toml --clock fast --output out", "check out"] {
        assert_output(&workspace.execute(command), 1, "3 Byzantine (validators 0-2)");
        assert_eq!(workspace.open_run().read_summary().unwrap().promises.agreement.status, PromiseStatus::Violated);
    }
}
