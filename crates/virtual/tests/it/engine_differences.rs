//! Outcomes must not depend on what differs between the two engines.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};

fn list_outcomes(text: &str) -> Vec<RowOutcome> {
    list_rows(text).iter().map(|row| row.outcome).collect()
}

fn list_rows(text: &str) -> Vec<SlotRow> {
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    slotsim_virtual::run_in_memory(&scenario, Default::default()).unwrap().rows
}

#[test]
fn slot_after_the_restart_of_the_only_builder_does_not_depend_on_cpu_time() {
    let [modelled, slower] = [0.1, 0.2].map(|factor| {
        list_outcomes(&format!(
            "slots = 120\nvalidators.count = 10\nbuilders = {{ count = 1, win_shares = [1] }}\nprover.cost = '2%'\n\
             payload.size = '10kB'\nvirtual.work_time_factor = {factor}\n\
             faults = [{{ kind = 'crash', builders = 'all', slots = '5-6', every = 6 }}]"
        ))
    });
    assert!(modelled == slower, "the outcomes depend on the CPU time");
}

/// The end of a broadcast must not end the collection.
#[test]
fn proposer_collects_prevotes_after_its_broadcast_has_ended() {
    let rows = list_rows(
        "slots = 20\nvalidators.count = 7\nfaults = [{ kind = 'slow-disk', validators = 'all', amount = '700ms' }]",
    );
    assert!(rows.iter().any(|row| row.prevote_certificate_ms > Some(1200.0)));
}

/// Two blocks of a slot tie in their prevotes, or have builders with different faults. The backends order their ids differently.
#[test]
fn row_of_a_slot_with_two_blocks_does_not_depend_on_their_ids() {
    for (validator_count, faults) in [
        (17, "{ kind = 'equivocate', validators = '5,6,8,12,14' }"),
        (10, "{ kind = 'equivocate', validators = '3,7,9' }, { kind = 'invalid-proof', builders = '5' }"),
    ] {
        let [modelled, real] = [false, true].map(|is_real| {
            let rows = list_rows(&format!(
                "seed = 4\nslots = 24\nextra_slots = 2\nvalidators.count = {validator_count}\nbuilders.count = 6
                 payload.size = '1kB'\ntiming.slot = '4s'\nnetwork.profile = 'lan'\nfaults = [{faults}]
                 virtual = {{ work_time_factor = 0.0, real_backend = {is_real} }}"
            ));
            rows.iter().fold(Default::default(), |digest, row| row.extend_model_digest(digest))
        });
        assert_eq!(modelled, real, "{faults}");
    }
}

#[test]
fn row_of_simultaneous_proposals_does_not_depend_on_their_ids() {
    let [modelled, real] = [false, true].map(|is_real| {
        let text = include_str!("../cases/simultaneous-proposals.toml");
        let rows = list_rows(&text.replace("virtual = {", &format!("virtual = {{ real_backend = {is_real},")));
        rows[89].extend_model_digest(Default::default())
    });
    assert_eq!(modelled, real);
}

/// A builder that has executed one of two sibling blocks finds the other's post-state by its root, if they are equal.
#[test]
fn post_states_of_two_payloads_are_equal_on_both_backends_or_on_neither() {
    use slotsim_backend::{ModelledBackend, RealBackend};
    use slotsim_types::{Backend, Config, NodeId, Slot};
    let config = std::sync::Arc::new(Config::new_uniform(4, 2));
    let list_equalities = |backend: &dyn Backend| {
        let state = backend.create_genesis_state();
        let roots = [(1, 4, 1000), (2, 5, 1000), (1, 5, 1001), (2, 4, 1000), (1, 4, 2000), (1, 4, 0), (2, 5, 50)].map(
            |(slot, builder, length)| {
                state
                    .execute(&backend.build_payload(&*state, Slot(slot), NodeId(builder), length, &[]).get_payload())
                    .get_root()
            },
        );
        roots.map(|root| roots.map(|other| root == other))
    };
    assert_eq!(
        list_equalities(&ModelledBackend::new(config.clone())),
        list_equalities(&RealBackend::from_seed(config).unwrap())
    );
}

#[test]
fn outcomes_of_a_split_view_beside_equivocators_do_not_depend_on_cpu_time() {
    let [modelled, slower] = [0.1, 0.2].map(|factor| {
        list_outcomes(&format!(
            "slots = 150\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '5kB'\nprover.cost = '5ms'\n\
             virtual.work_time_factor = {factor}\nfaults = [{{ kind = 'equivocate', validators = '0-1' }}, \
             {{ kind = 'split-view', margin = '40ms', recipients = 'random:80%' }}]"
        ))
    });
    assert!(modelled == slower, "the outcomes depend on the CPU time");
}

#[test]
fn outcomes_of_equivocation_beside_full_disks_do_not_depend_on_cpu_time() {
    let [modelled, slower] = [0.1, 0.13].map(|factor| {
        list_outcomes(&format!(
            "seed = 4\nslots = 100\nvalidators.count = 7\nbuilders.count = 3\npayload.size = '5kB'\nprover.cost = '2ms'\n\
             virtual.work_time_factor = {factor}\nfaults = [{{ kind = 'equivocate', validators = '0-1' }}, \
             {{ kind = 'disk-full', validators = 'random:1', slots = '3-4', every = 5, offset = '751ms' }}]"
        ))
    });
    assert!(modelled == slower, "the outcomes depend on the CPU time");
}

/// A proposer whose clock is this far ahead receives every bid after its last timeout.
#[test]
fn late_noop_bid_that_overtakes_the_proven_bid_costs_no_slot() {
    for factor in [0.0, 0.06, 0.1] {
        let rows = list_rows(&format!(
            "seed = 51\nslots = 100\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '5kB'\nprover.cost = '2ms'\n\
             virtual.work_time_factor = {factor}\n\
             faults = [{{ kind = 'clock-offset', slots = '3-6', every = 10, validators = 'random:2', amount = '390ms' }}]"
        ));
        let rejected_row = rows.iter().find(|row| row.reason == slotsim_results::Reason::OutcomeRejected);
        assert!(rejected_row.is_none(), "factor {factor}: {rejected_row:?}");
    }
}
