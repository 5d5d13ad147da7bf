//! A validator that has prevoted without its shard stays faulty for that payload until it has the shard.

use slotsim_results::{ExcessCause, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// Of 4 validators, only 2 and 3 get their shards of slot 10, and validator 0 prevotes without its own. Validators 0 and 1 are
/// then down until `restart_slot`, and validator 2 loses its disk in slot 17. K is 2 at the default `coding_rate`.
fn run_disk_loss(restart_slot: u64, settings: &str) -> Summary {
    let last_slot = restart_slot - 1;
    let text = format!(
        "seed = 8\nslots = 30\nvalidators.count = 4\nbuilders.count = 2\n{settings}
        economics.proving_budget = {{ mean = '70%', deviation = '0%' }}
        faults = [
            {{ kind = 'withhold-payload', slots = '10', release_at = '30%' }},
            {{ kind = 'partition', groups = [{{ validators = '1-1' }}], slots = '10-11' }},
            {{ kind = 'partition', groups = [{{ validators = '0-0' }}], slots = '10', offset = '20%' }},
            {{ kind = 'crash', validators = '0-0', slots = '11-{last_slot}', offset = '12%' }},
            {{ kind = 'crash', validators = '1-1', slots = '12-20', offset = '25%' }},
            {{ kind = 'crash', validators = '2-2', disk = 'empty', slots = '16' }},
            {{ kind = 'equivocate', validators = '0-0', slots = '11' }},
        ]"
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
    run_in_memory(&scenario, RunOptions::default()).unwrap().summary
}

#[test]
fn loss_of_a_payload_names_the_former_byzantine_validator_without_a_shard() {
    let summary = run_disk_loss(21, "");
    assert_eq!((summary.get_exit_status(), summary.lost_payload_count), (1, 1), "{summary}");
    let [excess] = &summary.fault_model_excesses[..] else { panic!("expected one excess: {summary}") };
    assert_eq!((excess.cause, excess.first_slot), (ExcessCause::FaultyValidators, 17));
    assert_eq!(
        excess.message,
        "2 validators were faulty, and 1 are tolerated: 1 formerly Byzantine, with a shard that was not yet repaired \
         (validators 0); 1 with a lost disk that was not yet repaired (validators 2)"
    );
}

#[test]
fn payload_survives_after_the_repair_or_with_full_replication() {
    for (restart_slot, settings) in [(12, ""), (21, "protocol.coding_rate = 0.25")] {
        let summary = run_disk_loss(restart_slot, settings);
        assert_eq!((summary.lost_payload_count, summary.fault_model_excesses.len()), (0, 0), "{summary}");
    }
}
