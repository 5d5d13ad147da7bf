//! Compares the seeded draws of nodes with uniform samples without replacement.

use slotsim_backend::ModelledBackend;
use slotsim_gossip::{Overlay, PayloadGossip};
use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_spec::{ProposerRules, draws, voting};
use slotsim_types::{
    Aggregate, Bitmap, BlockRef, Config, Context, Digest, GossipMode, NodeId, Output, Permutation, Slot,
};
use slotsim_virtual::{RunOptions, run_in_memory};
use statrs::distribution::{Binomial, ChiSquared, ContinuousCDF, Discrete, DiscreteCDF};
use statrs::function::factorial::ln_binomial;
use std::{collections::BTreeMap, sync::Arc};

/// Powers of two, primes and round numbers.
const NODE_COUNTS: [u32; 9] = [16, 128, 1024, 17, 127, 1009, 20, 100, 1000];
const DRAW_COUNT: u64 = 2000;
/// The tests make about a thousand comparisons.
const MIN_P_VALUE: f64 = 1e-6;

fn parse_scenario(text: &str) -> Scenario {
    Scenario::parse("test", text, &Overrides::default(), &voting::list_rule_names()).unwrap()
}

/// Returns the probability that `size` of `node_count` nodes include exactly `overlap` of `marked_count` given ones.
fn compute_hypergeometric_mass(node_count: usize, marked_count: usize, size: usize, overlap: usize) -> f64 {
    let count_subsets = |total: usize, size: usize| ln_binomial(total as u64, size as u64);
    (count_subsets(marked_count, overlap) + count_subsets(node_count - marked_count, size - overlap)
        - count_subsets(node_count, size))
    .exp()
}

fn assert_chi_squared(name: &str, statistic: f64, cell_count: usize) {
    let p_value = ChiSquared::new(cell_count as f64 - 1.0).unwrap().sf(statistic);
    assert!(p_value > MIN_P_VALUE, "{name}: chi-squared is {statistic} for {cell_count} cells");
}

/// Pearson's test. Adjacent cells are merged until each expects 10 observations.
fn assert_frequencies(name: &str, observed_counts: &[f64], expected_counts: &[f64]) {
    let (mut cells, mut open_cell) = (Vec::new(), (0.0, 0.0));
    for (observed, expected) in observed_counts.iter().zip(expected_counts) {
        open_cell = (open_cell.0 + observed, open_cell.1 + expected);
        if open_cell.1 >= 10.0 {
            cells.push(std::mem::take(&mut open_cell));
        }
    }
    match &mut cells[..] {
        [_, .., last_cell] => *last_cell = (last_cell.0 + open_cell.0, last_cell.1 + open_cell.1),
        _ => cells.push(open_cell),
    }
    let statistic = cells.iter().map(|(observed, expected)| (observed - expected).powi(2) / expected).sum();
    assert_chi_squared(name, statistic, cells.len());
}

/// Asserts that every node is equally frequent in `samples`, and that their overlaps with the lowest third of the
/// nodes, with the even nodes and with the previous sample are hypergeometric.
fn assert_uniform_samples(name: &str, node_count: u32, samples: &[Bitmap]) {
    let mut counts = vec![0.0; node_count as usize];
    samples.iter().flat_map(Bitmap::iter).for_each(|node| counts[node.as_usize()] += 1.0);
    let mean = counts.iter().sum::<f64>() / f64::from(node_count);
    let variance = mean * (1.0 - mean / samples.len() as f64) * f64::from(node_count) / f64::from(node_count - 1);
    let statistic = counts.iter().map(|count| (count - mean).powi(2) / variance).sum();
    assert_chi_squared(&format!("{name} of {node_count} nodes, frequencies"), statistic, counts.len());

    let lowest_third: Bitmap = (0..node_count / 3).map(NodeId).collect();
    let even_nodes: Bitmap = (0..node_count).step_by(2).map(NodeId).collect();
    for (label, fixed_set) in [("lowest third", Some(lowest_third)), ("even", Some(even_nodes)), ("previous", None)] {
        let mut observed_counts = vec![0.0; counts.len() + 1];
        let (mut expected_counts, mut size_counts) = (observed_counts.clone(), BTreeMap::new());
        for pair in samples.windows(2) {
            let (marked, sample) = (fixed_set.as_ref().unwrap_or(&pair[0]), &pair[1]);
            observed_counts[sample.len() - sample.subtract(marked).len()] += 1.0;
            *size_counts.entry((marked.len(), sample.len())).or_insert(0.0) += 1.0;
        }
        for ((marked_count, size), sample_count) in size_counts {
            for (overlap, expected) in expected_counts[..=size].iter_mut().enumerate() {
                *expected += sample_count * compute_hypergeometric_mass(counts.len(), marked_count, size, overlap);
            }
        }
        assert_frequencies(&format!("{name} of {node_count} nodes, {label}"), &observed_counts, &expected_counts);
    }
}

/// Checks the samples of `size` nodes that `draw_sample` returns for consecutive counters, at each of [`NODE_COUNTS`].
fn assert_uniform_draw(name: &str, size: usize, draw_sample: impl Fn(&Config, u64) -> Bitmap) {
    for node_count in NODE_COUNTS {
        let config = Config::new_uniform(node_count, node_count);
        let samples: Vec<_> = (0..DRAW_COUNT).map(|counter| draw_sample(&config, counter)).collect();
        assert!(samples.iter().all(|sample| sample.len() == size), "{name} of {node_count} nodes repeats a node");
        assert_uniform_samples(name, node_count, &samples);
    }
}

#[test]
fn permutation_contains_each_item_once() {
    for length in (0..300).chain([1000, 1024, 65_537, 100_000]) {
        let mut items: Vec<_> = Permutation::new(1, "test", &[length.into()], length).iter().collect();
        items.sort_unstable();
        assert!(items.into_iter().eq(0..length), "length {length}");
    }
    assert_eq!(Permutation::new(1, "test", &[], u32::MAX).iter().take(3).count(), 3);
}

#[test]
fn every_order_of_six_items_is_equally_frequent() {
    let mut counts = BTreeMap::new();
    for counter in 0..72_000 {
        *counts.entry(Permutation::new(1, "test", &[counter], 6).iter().collect::<Vec<_>>()).or_insert(0.0) += 1.0;
    }
    assert_eq!(counts.len(), 720);
    assert_frequencies("orders", &counts.into_values().collect::<Vec<_>>(), &[100.0; 720]);
}

#[test]
fn items_at_related_indices_are_independent() {
    const PAIR_COUNT: u32 = 500_000;
    for (length, other_index) in [(256, 1), (256, 16), (1000, 1), (1009, 32), (1024, 32)] {
        let mut difference_counts = vec![0.0; length as usize];
        for counter in 0..PAIR_COUNT {
            let permutation = Permutation::new(1, "test", &[counter.into()], length);
            let difference = (length + permutation.get_item(0) - permutation.get_item(other_index)) % length;
            difference_counts[difference as usize] += 1.0;
        }
        let expected_counts = vec![f64::from(PAIR_COUNT) / f64::from(length - 1); length as usize - 1];
        assert_frequencies(&format!("index {other_index} of {length}"), &difference_counts[1..], &expected_counts);
    }
}

#[test]
fn committee_is_a_uniform_sample_with_replacement() {
    let rule = voting::find_rule("committee").unwrap();
    for (node_count, divisor) in NODE_COUNTS.into_iter().flat_map(|node_count| [(node_count, 2), (node_count, 8)]) {
        let (mut config, size) = (Config::new_uniform(node_count, 1), node_count / divisor);
        config.voting_rule.committee_size = size;
        // Given their number, the members are a sample without replacement.
        let list_members =
            |slot| config.iter_validators().filter(|&node| rule.is_observer(&config, Slot(slot), node)).collect();
        assert_uniform_samples("committee", node_count, &(0..DRAW_COUNT).map(list_members).collect::<Vec<_>>());

        let mut observed_counts = vec![0.0; size as usize + 1];
        for slot in (0..DRAW_COUNT).map(Slot) {
            let claim = Aggregate::new_genesis_certificate(BlockRef { slot, ..BlockRef::default() });
            let claim = Aggregate { signers: (0..node_count / 3).map(NodeId).collect(), ..claim };
            observed_counts[rule.count_observers(&config, &claim) as usize] += 1.0;
        }
        let seats = Binomial::new(f64::from(node_count / 3) / f64::from(node_count), size.into()).unwrap();
        let expected_counts = Vec::from_iter((0..=size).map(|count| DRAW_COUNT as f64 * seats.pmf(count.into())));
        assert_frequencies(&format!("seats of a third of {node_count} nodes"), &observed_counts, &expected_counts);
    }
}

#[test]
fn false_observers_capture_committees_with_the_binomial_tail() {
    for (node_count, size, slot_count) in [(128, 64, 100), (64, 9, 600), (61, 9, 600), (60, 9, 600)] {
        let faulty_count = node_count * 3 / 10;
        let scenario = parse_scenario(&format!(
            "slots = {slot_count}\nvalidators.count = {node_count}\nbuilders.count = 2\npayload.size = '1kB'
             protocol = {{ voting_rule = 'committee', committee_size = {size} }}
             faults = [{{ kind = 'false-observation', validators = '30%' }}]"
        ));
        let rows = run_in_memory(&scenario, RunOptions::default()).unwrap().rows;
        let noop_count = rows.iter().filter(|row| row.outcome == RowOutcome::Noop).count() as u64;
        let faulty_seats = Binomial::new(f64::from(faulty_count) / f64::from(node_count), size).unwrap();
        let expected = Binomial::new(faulty_seats.sf(size / 2), slot_count).unwrap();
        let upper_tail = noop_count.checked_sub(1).map_or(1.0, |count| expected.sf(count));
        assert!(expected.cdf(noop_count).min(upper_tail) > 1e-3, "{noop_count} no-ops of {node_count}: {expected:?}");
    }
}

/// Half of the validators get the proof in time, so the four seats are often tied.
#[test]
fn block_is_a_noop_exactly_if_most_seats_are_late() {
    for strategy in ["adaptive", "simple"] {
        let scenario = parse_scenario(&format!(
            "slots = 80\nvalidators.count = 16\nbuilders.count = 2\npayload.size = '1kB'
             protocol = {{ voting_rule = 'committee', committee_size = 4, strategy = '{strategy}' }}
             faults = [{{ kind = 'split-view', slots = 2, every = 2, recipients = '0-7' }}]"
        ));
        let (rule, config) = (voting::find_rule("committee").unwrap(), scenario.create_config(Default::default()));
        let mut tie_count = 0;
        for row in run_in_memory(&scenario, RunOptions::default()).unwrap().rows {
            let claim = Aggregate::new_genesis_certificate(BlockRef { slot: Slot(row.slot), ..BlockRef::default() });
            let late_validators = (8..16).filter(|_| row.slot % 2 == 0).map(NodeId).collect();
            let late_seat_count = rule.count_observers(&config, &Aggregate { signers: late_validators, ..claim });
            tie_count += usize::from(late_seat_count == 2);
            let expected = if late_seat_count > 2 { RowOutcome::Noop } else { RowOutcome::Proven };
            assert_eq!(row.outcome, expected, "slot {} under {strategy} has {late_seat_count} late seats", row.slot);
        }
        assert!(tie_count >= 8, "{tie_count} ties");
    }
}

#[test]
fn samples_that_all_nodes_share_are_uniform() {
    assert_uniform_draw("proposer", 1, |config, slot| Bitmap::from_iter([config.get_scheduled_proposer(Slot(slot))]));
    assert_uniform_draw("rebuilders", 6, |config, slot| draws::iter_rebuilders(config, Slot(slot)).take(6).collect());
    assert_uniform_draw("shard relays", 3, |config, slot| {
        let relays = draws::iter_shard_relays(config, Slot(slot), 64..64 + config.validator_count);
        relays.take(3).map(|relay| NodeId(relay.0 - 64)).collect()
    });
    assert_uniform_draw("inventory sources", 8, |config, slot| {
        draws::iter_inventory_sources(config, Slot(slot)).take(8).collect()
    });
}

#[test]
fn samples_of_each_node_and_slot_are_uniform_and_independent() {
    // An id above every node's excludes none from the sample.
    let get_requester = |counter| NodeId(10_000 + counter as u32);
    assert_uniform_draw("head sources", 8, |config, counter| {
        draws::iter_head_sources(config, get_requester(counter)).take(8).collect()
    });
    fn collect_builder_indices(config: &Config, builders: impl Iterator<Item = NodeId>) -> Bitmap {
        builders.take(8).map(|builder| NodeId(builder.0 - config.validator_count)).collect()
    }
    type DrawSample = fn(&Config, NodeId, Slot) -> Bitmap;
    let cases: [(_, DrawSample); _] = [
        ("custodians", |config, node, slot| {
            draws::draw_custodians(config, node, slot, &Bitmap::default(), 8).into_iter().collect()
        }),
        ("proof sources", |config, node, slot| draws::iter_proof_sources(config, node, slot).take(8).collect()),
        ("shard holders", |config, node, slot| draws::iter_shard_holders(config, node, slot.0).take(8).collect()),
        ("shard sources", |config, node, slot| {
            collect_builder_indices(config, draws::iter_shard_sources(config, node, slot))
        }),
        ("snapshot sources", |config, node, slot| {
            collect_builder_indices(config, draws::iter_snapshot_sources(config, node, slot))
        }),
    ];
    for (name, draw_sample) in cases {
        assert_uniform_draw(name, 8, |config, counter| draw_sample(config, get_requester(counter), Slot(1)));
        assert_uniform_draw(name, 8, |config, counter| draw_sample(config, get_requester(0), Slot(counter)));
    }
}

#[test]
fn custodians_are_uniform_among_the_other_signers() {
    for node_count in NODE_COUNTS {
        let (config, signers) = (Config::new_uniform(node_count * 3 / 2, 1), (0..=node_count).map(NodeId).collect());
        let draw_sample =
            |slot| Bitmap::from_iter(draws::draw_custodians(&config, NodeId(node_count), Slot(slot), &signers, 8));
        assert_uniform_samples("custodians", node_count, &(0..DRAW_COUNT).map(draw_sample).collect::<Vec<_>>());
    }
}

#[test]
fn substitute_proposers_are_uniform_and_independent() {
    for node_count in NODE_COUNTS {
        let text = format!("validators.count = {node_count}\nprotocol.proposer_selection = 'skip-absent'");
        let config = parse_scenario(&text).create_config(Digest::default());
        let candidates = (0..DRAW_COUNT).flat_map(|slot| config.iter_proposer_candidates(Slot(slot)));
        let samples: Vec<_> = candidates.map(|candidate| Bitmap::from_iter([candidate])).collect();
        assert_uniform_samples("candidates", node_count, &samples);
    }
}

/// A group's relays rotate through its members in this order.
#[test]
fn first_members_of_a_group_are_uniform() {
    assert_uniform_draw("group", 3, |config, seed| {
        Config { seed, ..config.clone() }.list_validator_groups()[1][..3].iter().copied().collect()
    });
}

#[test]
fn mesh_peers_are_uniform() {
    for node_count in [128, 127, 100] {
        let draw_sample = |seed| {
            let mut config = Config { seed, ..Config::new_uniform(node_count, 1) };
            config.gossip.mode = GossipMode::Whole;
            let (config, node, mut outputs) = (Arc::new(config), NodeId(seed as u32 % node_count), Vec::new());
            let (backend, now) = (ModelledBackend::new(config.clone()), config.get_slot_start(Slot(1)));
            // A node that starts after genesis sends each peer of its mesh a GRAFT.
            PayloadGossip::new(Arc::new(Overlay::new(&config)), &config, node).start(&mut Context {
                now,
                node,
                config: &config,
                backend: &backend,
                outputs: &mut outputs,
            });
            let get_peer_index = |output: &Output| match *output {
                Output::Send { to, .. } if config.is_validator(to) => Some(NodeId(to.0 - u32::from(to > node))),
                _ => None,
            };
            outputs.iter().filter_map(get_peer_index).collect()
        };
        assert_uniform_samples("mesh", node_count - 1, &(0..DRAW_COUNT).map(draw_sample).collect::<Vec<_>>());
    }
}

#[test]
fn random_selectors_are_uniform() {
    for node_count in NODE_COUNTS {
        let scenario = parse_scenario(&format!(
            "slots = 1000\nvalidators.count = {node_count}
             faults = [{{ kind = 'disk-full', validators = 'random:8', slots = 1, every = 1 }}]"
        ));
        let (config, schedule) = (scenario.create_config(Digest::default()), scenario.get_fault_schedule());
        let list_selected = |slot| {
            let time = config.get_slot_start(Slot(slot));
            config.iter_validators().filter(|&node| schedule.get_local_faults(node, time).is_disk_full).collect()
        };
        assert_uniform_samples("random:8", node_count, &(1..=1000).map(list_selected).collect::<Vec<_>>());
    }
}

#[test]
fn regions_are_uniform_samples() {
    for node_count in [128, 127, 100] {
        let list_first_region = |seed| {
            let scenario = parse_scenario(&format!("seed = {seed}\nvalidators.count = {node_count}"));
            let placements = scenario.get_topology().get_placements();
            (0..node_count).map(NodeId).filter(|node| placements[node.as_usize()].region == 0).collect()
        };
        assert_uniform_samples("region", node_count, &(0..300).map(list_first_region).collect::<Vec<_>>());
    }
}
