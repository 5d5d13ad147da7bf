//! Every builder and validator fault at once, each in random slots.

use crate::{Fixture, VALIDATOR_COUNT};
use slotsim_types::{Event, NodeId, Outcome, View};

const FAULTS: &str = "
    { kind = 'slow-builder', slots = '1-30', probability = 0.1, factor = 5.1 },
    { kind = 'vanish', slots = '1-30', probability = 0.05, after = 'payload' },
    { kind = 'withhold-payload', slots = '1-30', probability = 0.1, recipients = 1, release_at = '880ms' },
    { kind = 'withhold-payload', slots = '1-30', probability = 0.1 },
    { kind = 'withhold-proof', slots = '1-30', probability = 0.1, recipients = '0-2' },
    { kind = 'split-view', slots = '1-30', probability = 0.3, recipients = 5 },
    { kind = 'invalid-proof', slots = '1-30', probability = 0.05 },
    { kind = 'replay-proof', slots = '1-30', probability = 0.05 },
    { kind = 'omit-proof', slots = '1-30', probability = 0.15 },
    { kind = 'equivocate', slots = '1-30', probability = 0.6, validators = '0-2' },
    { kind = 'false-observation', slots = '1-30', probability = 0.6, validators = '0-2' },
    { kind = 'false-sync', slots = '1-30', validators = '0-2' },
    { kind = 'invalid-signature', slots = '1-30', probability = 0.3, validators = '0-2' },
";

#[test]
fn honest_validators_agree_prove_only_timely_blocks_and_resume() {
    for seed in 1..=200 {
        let mut fixture = Fixture::with_options(FAULTS, &[&format!("seed={seed}")], false);
        let outcomes = fixture.run_slots(34);
        assert!(outcomes.ends_with("PPP"), "seed {seed}: {outcomes}");
        let honest_events = fixture.cluster.hosts[3..VALIDATOR_COUNT as usize].iter().flat_map(|host| &host.events);
        let select_timely_block = |event: &Event| match event {
            Event::ViewFrozen(view) if view.view == View::Timely => Some(view.block.id),
            _ => None,
        };
        let timely_blocks: Vec<_> = honest_events.filter_map(select_timely_block).collect();
        for record in fixture.cluster.get_records(NodeId(3)).iter().filter(|record| record.outcome == Outcome::Proven) {
            assert!(timely_blocks.contains(&record.block_id.unwrap()), "seed {seed}: slot {} was late", record.slot);
        }
    }
}
