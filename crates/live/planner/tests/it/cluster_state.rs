//! The holdings and the hash of a canonical state.

use crate::support::{Plan, create_inputs, list_slots, read_case};
use slotsim_planner::{ClusterState, export_cluster};
use slotsim_regeneration::NodeHoldings;
use slotsim_state::SavedState;
use slotsim_store::CommittedBlock;
use slotsim_types::{NodeId, Slot};
use slotsim_virtual::planning::{NextReport, PlanningEngine};
use std::{collections::BTreeMap, sync::Arc};

fn list_own_blocks(chain: &[CommittedBlock], holdings: &NodeHoldings) -> Vec<CommittedBlock> {
    let mut entries = BTreeMap::from_iter(chain.iter().map(|entry| (entry.block.slot, Some(entry.clone()))));
    entries.extend(holdings.variants.clone());
    entries.range(..=holdings.extent.tip_slot).filter_map(|(_, entry)| entry.clone()).collect()
}

/// Calls `check_state` at the start of every slot of the case `name`.
fn check_each_state(name: &str, mut check_state: impl FnMut(ClusterState, Vec<CommittedBlock>)) {
    let scenario = read_case(name);
    let (engine, slots) = (PlanningEngine::new(&scenario).unwrap(), list_slots(&scenario, 1, 1));
    let result = engine.run(None, (1, &|| false), slots.iter().copied(), |report| {
        let (state, chain) = export_cluster(&engine, &report.cluster).unwrap();
        check_state(state, chain);
        if report.cluster.get_slot() < scenario.get_final_slot() {
            NextReport::AtDesiredSlot
        } else {
            NextReport::Never
        }
    });
    result.unwrap();
}

#[test]
fn holdings_give_each_node_one_chain_from_genesis_to_its_tip() {
    for name in ["coalitions.toml", "node-faults.toml"] {
        let mut variant_count = 0;
        check_each_state(name, |state, chain| {
            assert!(chain.windows(2).all(|pair| pair[1].block.get_parent() == pair[0].block.get_ref()));
            for (node, holdings) in state.nodes.iter().zip(state.holdings.values()) {
                let (blocks, tip) = (list_own_blocks(&chain, holdings), node.decode_disk().unwrap().0.working_set.tip);
                assert!(blocks.first().is_none_or(|first| first.block.get_parent().slot == Slot::GENESIS));
                assert!(blocks.windows(2).all(|pair| pair[1].block.get_parent() == pair[0].block.get_ref()));
                assert!(
                    blocks.last() == tip.as_ref().and_then(|tip| CommittedBlock::iter_segment(tip).last()).as_ref()
                );
                variant_count += holdings.variants.len();
            }
        });
        assert!(variant_count > 0, "{name}");
    }
}

#[test]
fn hash_does_not_depend_on_the_common_chain() {
    check_each_state("coalitions.toml", |mut state, chain| {
        let expected = state.compute_digest(&chain);
        for holdings in state.holdings.values_mut() {
            holdings.variants =
                list_own_blocks(&chain, holdings).into_iter().map(|it| (it.block.slot, Some(it))).collect();
        }
        assert_eq!(state.compute_digest(&[]), expected);
    });
}

#[test]
fn difference_names_the_node_and_the_field() {
    let scenario = read_case("builder-faults.toml");
    let (inputs, mut plan) = (create_inputs(&scenario, 1), Plan::default());
    plan.extend(&inputs, &[Slot(9), Slot(10)], 1);
    let expansion = plan.expand_boundary(&inputs, 0);
    let (state, chain) = (&expansion.state, &expansion.chain);
    let expected = state.compute_digest(chain);
    let describe_difference = |state: &ClusterState, chain: &[CommittedBlock]| {
        let digest = state.compute_digest(chain);
        assert_ne!(digest.get_hash(), expected.get_hash());
        digest.describe_difference(&expected).unwrap()
    };
    assert_eq!(expected.describe_difference(&plan.compute_digest(&inputs, 0)), None);
    assert_eq!(
        expected.describe_difference(&plan.compute_digest(&inputs, 1)).unwrap(),
        "one state has 7 nodes at slot 9, and the other 7 nodes at slot 10"
    );

    // The longest value of a builder is its execution state.
    let mut changed = state.clone();
    let SavedState { shared_values, .. } = &mut changed.nodes[6].state;
    let value = shared_values.iter_mut().rev().max_by_key(|value| value.len()).unwrap();
    *value = slotsim_types::Blob(value.clone()).corrupt_last_byte().0;
    assert_eq!(describe_difference(&changed, chain), "node 6 differs in `process` (1 of 7 nodes at slot 9 differ)");

    let mut changed = state.clone();
    let variant = CommittedBlock { vote_certificate: None, ..chain[0].clone() };
    changed.holdings.get_mut(&NodeId(2)).unwrap().variants.insert(variant.block.slot, Some(variant));
    assert_eq!(describe_difference(&changed, chain), "node 2 differs in `chain` (1 of 7 nodes at slot 9 differ)");

    let mut changed_chain = chain.clone();
    Arc::make_mut(&mut changed_chain[0].block).signature.0[0] ^= 1;
    assert_eq!(describe_difference(state, &changed_chain), "node 0 differs in `chain` (7 of 7 nodes at slot 9 differ)");
}
