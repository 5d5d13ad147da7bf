use crate::*;
use slotsim_scenario::{BUILTIN_SCENARIOS, Settings, generate_json_schema};
use slotsim_types::{Availability, MILLISECOND, NodeId, Slot, TransportModel, Workload};

const MANUAL: &str = include_str!("../../../../../docs/reference/scenarios.md");
const FAULTS_MANUAL: &str = include_str!("../../../../../docs/reference/faults.md");
const NETWORK_MANUAL: &str = include_str!("../../../../../docs/concepts/network-model.md");

#[test]
fn defaults_are_the_standard_run_without_faults() {
    let (default, standard) = (parse_scenario(""), load_builtin("standard", &[]));
    assert_eq!(default.get_settings(), &Settings { faults: Vec::new(), ..standard.get_settings().clone() });
    let config = create_config(&default);
    let mut expected = Config {
        chain_id: config.chain_id,
        placements: config.placements.clone(),
        transport: TransportModel::Tcp,
        ..Config::new_uniform(1000, 40)
    };
    assert!((10 * MILLISECOND..15 * MILLISECOND).contains(&config.gossip.round_trip_time));
    expected.gossip.round_trip_time = config.gossip.round_trip_time;
    assert_eq!(config, expected);
}

#[test]
fn builtin_scenarios_round_trip_at_several_sizes() {
    for builtin in BUILTIN_SCENARIOS {
        for validator_count in ["validators.count=1000", "validators.count=16", "validators.count=10000"] {
            let scenario = load_builtin(builtin.name, &[validator_count]);
            assert_eq!(parse_scenario(&scenario.to_toml()).get_settings(), scenario.get_settings(), "{}", builtin.name);
        }
    }
}

#[test]
fn examples_in_the_manuals_are_valid_and_round_trip() {
    let examples: Vec<&str> = [MANUAL, FAULTS_MANUAL, NETWORK_MANUAL]
        .iter()
        .flat_map(|manual| manual.split("```toml\n").skip(1))
        .map(|text| text.split("```").next().unwrap())
        .collect();
    assert!(examples.len() >= 4);
    for scenario in examples.into_iter().map(parse_scenario) {
        assert_eq!(parse_scenario(&scenario.to_toml()).get_settings(), scenario.get_settings());
    }
}

#[test]
fn committed_schema_is_current() {
    assert!(
        generate_json_schema() == include_str!("../../../../../docs/scenario.schema.json"),
        "run: cargo run -- scenarios --schema > docs/scenario.schema.json"
    );
}

#[test]
fn units_accept_common_spellings() {
    for (size, expected) in
        [("2 MB", 2_000_000), ("2mb", 2_000_000), ("4.1MB", 4_100_000), (" 64 KiB ", 65_536), ("999B", 999)]
    {
        assert_eq!(create_config(&parse_scenario(&format!("payload.max_size = '{size}'"))).max_payload_bytes, expected);
    }
    for deadline in ["900 ms", "900MS", "0.9s", "0.9 s", "75%", "75 %", "900000us"] {
        let config = create_config(&parse_scenario(&format!("timing.observation_deadline = '{deadline}'")));
        assert_eq!(config.timing.observation_deadline, 900 * MILLISECOND, "{deadline}");
    }
}

#[test]
fn files_saved_on_windows_load() {
    let text = "\u{feff}# Größe\r\nslots = 7\r\n[payload]\r\nsize = \"1 MB\"\r\n";
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("study.toml");
    for bytes in [text.as_bytes().to_vec(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()] {
        std::fs::write(&path, bytes).unwrap();
        let scenario = Scenario::load(&path, &Overrides::default(), &VOTING_RULES).unwrap();
        assert_eq!(scenario.get_settings(), parse_scenario("slots = 7\npayload.size = '1MB'").get_settings());
    }
}

#[test]
fn assignments_equal_the_same_keys_in_a_file() {
    let assignments = [
        "protocol.availability=sampling",
        "timing.observation_deadline=800 ms",
        "prover.cost.lognormal.median=300ms",
        "payload.size=1MB",
        "builders.win_shares=[0.5, 0.25]",
        "faults[0].slots=7,9",
        "faults.1.kind=crash",
        "faults.1.validators=3",
    ];
    let scenario = try_parse_scenario("faults = [{ kind = 'vanish' }]", &assignments).unwrap();
    let expected = parse_scenario(
        "protocol.availability = 'sampling'
         timing.observation_deadline = '800ms'
         prover.cost = { lognormal = { median = '300ms', sigma = 0.2 } }
         payload.size = '1MB'
         builders.win_shares = ['50%', '25%']
         faults = [{ kind = 'vanish', slots = '7,9' }, { kind = 'crash', validators = '3' }]",
    );
    assert_eq!(scenario.get_settings(), expected.get_settings());
    assert_eq!(create_config(&scenario).availability, Availability::Sampling { sample_count: 16 });
}

#[test]
fn assignment_replaces_the_kind_of_a_distribution() {
    let scenario = try_parse_scenario("", &["prover.cost.uniform=['1ms', '2ms']"]).unwrap();
    assert_eq!(scenario.get_settings(), parse_scenario("prover.cost = { uniform = ['1ms', '2ms'] }").get_settings());
}

#[test]
fn fewer_slots_drop_later_faults_and_keep_earlier_draws() {
    for builtin in BUILTIN_SCENARIOS {
        let full = load_builtin(builtin.name, &[]);
        for slot_count in [1, 12, 82, 310].into_iter().filter(|count| *count <= full.get_slot_count()) {
            let overrides = Overrides { slots: Some(slot_count), ..Overrides::default() };
            let short = Scenario::load(builtin.name, &overrides, &VOTING_RULES).unwrap();
            assert_eq!(parse_scenario(&short.to_toml()).get_settings(), short.get_settings());
            for slot in 1..=short.get_final_slot().0 {
                let get_label = |scenario: &Scenario| scenario.get_fault_schedule().get_slot_label(Slot(slot), None);
                assert_eq!(get_label(&short), if slot <= slot_count { get_label(&full) } else { String::new() });
            }
        }
    }
}

#[test]
fn fewer_slots_list_the_faults_that_they_drop() {
    let text = "slots = 100\n".to_owned()
        + &["slots = '5'", "slots = '8-12'", "slots = '20-30'", "slots = '2'\nevery = 4\nuntil = 50", ""]
            .map(|keys| format!("[[faults]]\nkind = 'omit-proof'\n{keys}\n"))
            .concat();
    let overrides = Overrides { slots: Some(10), ..Overrides::default() };
    let scenario = Scenario::parse("test", &text, &overrides, &VOTING_RULES).unwrap();
    let expected = ["omit-proof after slot 10", "omit-proof in slots 20-30", "omit-proof after slot 10"];
    assert_eq!(parse_scenario(&scenario.to_toml()).get_settings().dropped_faults, expected);
}

#[test]
fn shorter_slot_scales_every_timer() {
    let get_timers = |text| {
        let Config { timing, gossip, .. } = create_config(&parse_scenario(text));
        let deadlines = [timing.prevote_deadline, timing.observation_deadline, timing.bid_cutoff];
        [&deadlines[..], &[timing.relay_timeout, timing.aggregator_timeout, gossip.heartbeat, gossip.forward_timeout]]
            .concat()
    };
    assert_eq!(get_timers("timing.slot = '120ms'").iter().map(|time| time * 10).collect::<Vec<_>>(), get_timers(""));
}

#[test]
fn timers_of_gossipsub_follow_the_speedup_from_version_7() {
    for (format_version, expected_ms) in [(7, [700, 1000, 3000]), (6, [350, 500, 1500])] {
        let text = format!("format_version = {format_version}\ntiming = {{ slot = '6s', speedup = 1 }}");
        let Config { timing, gossip, .. } = create_config(&parse_scenario(&text));
        let timers = [gossip.heartbeat, gossip.forward_timeout, gossip.scale_milliseconds(&timing, 3000)];
        assert_eq!(timers.map(|time| time / 1_000_000), expected_ms, "format_version = {format_version}");
    }
}

#[test]
fn node_can_have_the_200_peers_of_published_studies() {
    assert_eq!(create_config(&parse_scenario("network.mesh.peer_count = 200")).gossip.peer_count, 200);
}

#[test]
fn custom_network_sets_latency_and_per_node_bandwidth() {
    let scenario = parse_scenario(
        "[network]
         time_scale = 1
         pair_spread = 0
         regions = [{ name = 'a', share = 1.0 }, { name = 'b', share = 0 }]
         round_trip_times = [['100ms', '300ms'], ['300ms', '2ms']]
         classes = [{ name = 'home', share = '100%', uplink = '50 Mbps', downlink = '100Mbit/s' },
                    { name = 'fast', share = '0%', uplink = '1Gbit/s', downlink = '1Gbit/s', access_latency = '1ms' }]
         overrides = [{ validators = 5, class = 'fast', region = 'b' }]",
    );
    let topology = scenario.get_topology();
    assert_eq!([1, 5].map(|to| topology.get_latency(NodeId(0), NodeId(to)) / MILLISECOND), [50, 151]);
    let placements = create_config(&scenario).placements;
    assert_eq!([0, 5, 1000].map(|node| placements[node].uplink_bits_per_second / 1_000_000), [50, 1000, 1000]);
}

#[test]
fn clock_skew_spans_its_bound() {
    let scenario = parse_scenario("");
    let skews = (0..1040).map(|node| scenario.get_clock_skew(NodeId(node)));
    assert!((-2_000_000..-1_900_000).contains(&skews.clone().min().unwrap()));
    assert!((1_900_000..=2_000_000).contains(&skews.max().unwrap()));
    assert_eq!(parse_scenario("timing.clock_skew = '0ms'").get_clock_skew(NodeId(3)), 0);
}

#[test]
fn trace_is_opt_in_by_node_and_slot() {
    assert_eq!(parse_scenario("").get_trace_filter(), None);
    let scenario = parse_scenario("trace = { builders = '1', slots = '5-6' }");
    let filter = scenario.get_trace_filter().unwrap();
    let is_traced = [(1001, 5), (1001, 7), (1, 5)].map(|(node, slot)| filter.contains(NodeId(node), Slot(slot)));
    assert_eq!(is_traced, [true, false, false]);
}

#[test]
fn only_format_version_1_defaults_to_the_ideal_transport() {
    for (text, expected) in [
        ("", TransportModel::Tcp),
        ("format_version = 1", TransportModel::Ideal),
        ("format_version = 1\nnetwork.transport = 'tcp-warm'", TransportModel::TcpWarm),
    ] {
        let resolved_text = parse_scenario(text).to_toml();
        assert_eq!(create_config(&parse_scenario(&resolved_text)).transport, expected, "{text}");
    }
}

#[test]
fn packet_loss_needs_tcp_and_has_a_limit() {
    for (assignment, expected) in [("network.transport=ideal", "has no packets"), ("network.packet_loss=21%", "20%")] {
        let error = try_parse_scenario("network.packet_loss = '1%'", &[assignment]).map(|_| ()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

/// Returns the time scale of links, the work time factor, and the proving cost and the highest clock skew in ms.
fn get_scaled_values(scenario: &Scenario) -> (f64, f64, i64, i64) {
    let settings = scenario.get_settings();
    let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
    let cost = workload.get_bid_plan(Slot(1), NodeId(1000), Default::default()).proving_cost;
    let skew = (0..1040).map(|node| scenario.get_clock_skew(NodeId(node))).max().unwrap();
    let round_time = |time| (time + MILLISECOND / 2) / MILLISECOND;
    (settings.get_network_time_scale(), settings.get_work_time_factor(), round_time(cost), round_time(skew))
}

#[test]
fn defaults_follow_the_slot_also_in_a_recorded_scenario() {
    let scenario = try_parse_scenario("", &["prover.cost.lognormal.sigma=0"]).unwrap();
    assert_eq!(get_scaled_values(&scenario), (10.0, 0.1, 172, 2));
    let scenario = try_parse_scenario(&scenario.to_toml(), &["timing.slot=12s"]).unwrap();
    assert_eq!(get_scaled_values(&scenario), (1.0, 1.0, 1720, 20));
}

#[test]
fn speedup_decides_the_speed_of_the_network_and_the_nodes_and_no_deadline() {
    let text = "prover.cost.lognormal = { median = '1.72s/12s', sigma = 0 }\ntiming.observation_deadline = '9s/12s'";
    for (speedup, expected) in [("1", (1.0, 1.0, 1720, 20)), ("10", (10.0, 0.1, 172, 2)), ("auto", (2.0, 0.5, 860, 10))]
    {
        let scenario = try_parse_scenario(text, &["timing.slot=6s", &format!("timing.speedup={speedup}")]).unwrap();
        assert_eq!(get_scaled_values(&parse_scenario(&scenario.to_toml())), expected);
        assert_eq!(create_config(&scenario).timing.observation_deadline, 4500 * MILLISECOND);
    }
    let text = "timing = { slot = '6s', speedup = 1 }\nfaults = [{ kind = 'prover-killer', cost = '5s/12s' }]";
    assert_eq!(get_scaled_values(&parse_scenario(text)).2, 5000);
    assert!(try_parse_scenario("timing.speedup = 0", &[]).unwrap_err().to_string().contains("no speedup"));
}

#[test]
fn explicit_keys_do_not_follow_the_slot() {
    // Version 0.2.0 recorded these four keys in every run directory.
    let text = "timing.clock_skew = '2ms'\nprover.cost = { lognormal = { median = '172ms', sigma = 0.0 } }
                network.time_scale = 10.0\nvirtual.work_time_factor = 1.0";
    for slot in ["timing.slot=500ms", "timing.slot=12s"] {
        assert_eq!(get_scaled_values(&try_parse_scenario(text, &[slot]).unwrap()), (10.0, 1.0, 172, 2));
    }
    let scenario = try_parse_scenario("network.time_scale = 3", &["prover.cost.lognormal.sigma=0"]).unwrap();
    assert_eq!(get_scaled_values(&scenario), (3.0, 0.1, 172, 2));
    assert!(try_parse_scenario("prover.cost = '1s/0s'", &[]).unwrap_err().to_string().contains("a positive slot"));
}

#[test]
fn flood_publishing_follows_the_library_unless_it_is_set() {
    let library = "network.mesh.library=go-libp2p";
    for (assignments, expected) in
        [(&[][..], true), (&[library], false), (&[library, "network.mesh.flood_publish=true"], true)]
    {
        assert_eq!(create_config(&try_parse_scenario("", assignments).unwrap()).gossip.has_flood_publishing, expected);
    }
}
