//! `network.seed` and `builders.regions`.

use crate::*;

const OVERRIDES: &str =
    "network.overrides = [{ validators = 'random:30', region = 'australia', class = 'datacenter' }]";

/// Returns each node's region, its class and its latency to validator 0.
fn list_links(keys: &str) -> Vec<(String, String, i64)> {
    let scenario = parse_scenario(&parse_scenario(keys).to_toml());
    let topology = scenario.get_topology();
    let get_link = |node| {
        (
            topology.get_region_name(node).into(),
            topology.get_class_name(node).into(),
            topology.get_latency(node, NodeId(0)),
        )
    };
    (0..1040).map(NodeId).map(get_link).collect()
}

#[test]
fn network_seed_alone_decides_the_links() {
    let expected = list_links(&format!("seed = 5\n{OVERRIDES}"));
    assert_eq!(list_links(&format!("seed = 6\nnetwork.seed = 5\n{OVERRIDES}")), expected);
    assert_ne!(list_links(&format!("seed = 5\nnetwork.seed = 6\n{OVERRIDES}")), expected);
    let get_size = |keys| create_workload(&parse_scenario(keys)).get_payload_bytes(slotsim_types::Slot(1));
    assert_eq!(get_size("seed = 6\nnetwork.seed = 5"), get_size("seed = 6"));
}

#[test]
fn listed_builders_have_their_regions_and_no_other_node_moves() {
    for seed in 1..=5 {
        let list_regions =
            |keys| Vec::from_iter(list_links(&format!("seed = {seed}\n{keys}")).into_iter().map(|link| link.0));
        let mut expected = list_regions("");
        expected.splice(1000..1002, ["australia", "na-west"].map(String::from));
        assert_eq!(list_regions("builders.regions = ['australia', 'NA-West']"), expected);
        expected[1001] = "europe".into();
        let keys = "builders.regions = ['australia', 'na-west']\nnetwork.overrides = [{ builders = '1-1', region = 'europe' }]";
        assert_eq!(list_regions(keys), expected);
    }
}

#[test]
fn unknown_region_and_excess_entries_are_refused() {
    for (keys, expected) in [
        ("builders.regions = ['europe', 'asia']", "builders.regions.1: unknown region `asia`"),
        ("builders = { count = 1, regions = ['europe', 'europe'] }", "2 entries exceed builders.count, 1"),
    ] {
        let error = try_parse_scenario(keys, &[]).map(|_| ()).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
