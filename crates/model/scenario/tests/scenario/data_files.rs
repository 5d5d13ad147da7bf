//! Workload and latency files.

use crate::*;
use slotsim_scenario::remove_workload_tables;
use slotsim_types::{MILLISECOND, NodeId, Slot, Workload};
use std::collections::BTreeSet;

const WORKLOAD: &str = "workload = { file = 'data.csv', order = 'sequence' }\n";
const LATENCY: &str = "network.latency_file = 'data.csv'\n";
const BLOCKS: &str =
    "proving_ms,payload_bytes,block_value\n6600.5,1200000,45000000\n810,64000,1250000\n7100,950,9000\n";
/// The cost in a 1.2 s slot, the size and the value of each row of `BLOCKS`.
const EXPECTED_BLOCKS: [(i64, u32, u64); 3] =
    [(660_050_000, 1_200_000, 45_000_000), (81_000_000, 64_000, 1_250_000), (710_000_000, 950, 9000)];

/// Loads the scenario `text` from a directory in which `data.csv` has `contents`, and which is then deleted.
pub fn load_with_file(text: &str, contents: impl AsRef<[u8]>, assignments: &[&str]) -> Result<Scenario, ScenarioError> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("data.csv"), contents).unwrap();
    std::fs::write(directory.path().join("study.toml"), text).unwrap();
    Scenario::load(directory.path().join("study.toml"), &create_overrides(assignments), &VOTING_RULES)
}

#[track_caller]
pub fn assert_refused(text: &str, contents: impl AsRef<[u8]>, expected: &str) {
    let message = load_with_file(text, contents, &[]).map(|_| ()).unwrap_err().to_string();
    assert!(message.contains("study.toml:1: ") && message.contains(expected), "{message}");
}

fn list_blocks(scenario: &Scenario, slot_count: u64) -> Vec<(i64, u32, u64)> {
    let workload = create_workload(scenario);
    let get_block = |slot| {
        let plan = workload.get_bid_plan(slot, FIRST_BUILDER, Default::default());
        (plan.proving_cost, plan.payload_bytes, workload.get_block_value(slot))
    };
    (1..=slot_count).map(Slot).map(get_block).collect()
}

/// Returns the region names, followed by the rows of the matrix.
fn describe_network(scenario: &Scenario) -> Vec<String> {
    let network = &scenario.get_settings().network;
    let names = network.regions.iter().flatten().map(|region| format!("{}={}", region.name, region.share));
    let rows = network.round_trip_times.iter().flatten();
    names.chain(rows.map(|row| row.iter().map(ToString::to_string).collect::<Vec<_>>().join(","))).collect()
}

#[test]
fn rows_repeat_in_sequence_and_follow_the_slot_length() {
    assert_eq!(list_blocks(&load_with_file(WORKLOAD, BLOCKS, &[]).unwrap(), 6), EXPECTED_BLOCKS.repeat(2));
    let real_time = load_with_file(WORKLOAD, BLOCKS, &["timing.slot=12s"]).unwrap();
    assert_eq!(list_blocks(&real_time, 3), EXPECTED_BLOCKS.map(|(cost, size, value)| (10 * cost, size, value)));
}

#[test]
fn random_order_draws_whole_rows_from_the_seed() {
    let draw_blocks =
        |seed| list_blocks(&load_with_file(WORKLOAD, BLOCKS, &["workload.order=random", seed]).unwrap(), 3000);
    let blocks = draw_blocks("seed=1");
    let counts = EXPECTED_BLOCKS.map(|expected| blocks.iter().filter(|&&block| block == expected).count());
    assert!(counts.iter().sum::<usize>() == 3000 && counts.iter().all(|&count| count > 900), "{counts:?}");
    assert_ne!(draw_blocks("seed=2"), blocks);
}

#[test]
fn default_order_takes_each_row_once_in_each_pass_from_format_version_7_on() {
    let rows: String = (1..=500).map(|index| format!("{},{index}\n", 1000 + index)).collect();
    let list_sizes = |assignments: &[&str]| {
        let scenario =
            load_with_file("workload.file = 'data.csv'", format!("proving_ms,payload_bytes\n{rows}"), assignments);
        let stored_scenario = parse_scenario(&scenario.unwrap().to_toml());
        Vec::from_iter(list_blocks(&stored_scenario, 1000).into_iter().map(|(_, size, _)| size))
    };
    let (sizes, expected) = (list_sizes(&[]), Vec::from_iter(1..=500));
    let mean_size = sizes[..100].iter().sum::<u32>() / 100;
    assert!((200..300).contains(&mean_size) && sizes[..500] != sizes[500..], "{mean_size}");
    for pass in sizes.chunks(500) {
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(pass.iter().copied())), expected);
    }
    assert_ne!(list_sizes(&["seed=2"]), sizes);
    assert_eq!(list_sizes(&["format_version=6"]), expected.repeat(2));
    let blocks = list_blocks(&load_with_file("workload.file = 'data.csv'", BLOCKS, &[]).unwrap(), 300);
    let orders = BTreeSet::from_iter(blocks.chunks(3));
    assert!(orders.len() == 6 && orders.iter().all(|order| EXPECTED_BLOCKS.iter().all(|it| order.contains(it))));
}

#[test]
fn failed_row_declares_the_median_cost_and_gets_no_proof() {
    let contents = "proving_ms,payload_bytes\n1000,10\nFailed,20\n3000,30\n9000,40\n";
    let scenario = load_with_file(WORKLOAD, contents, &["prover.overrides=[{ slots = 6, cost = '7ms' }]"]).unwrap();
    assert!(scenario.get_settings().data_files[0].description.contains("4 rows, of which 1 `failed`"));
    let workload = create_workload(&parse_scenario(&scenario.to_toml()));
    let get_block = |slot| {
        let plan = workload.get_bid_plan(Slot(slot), FIRST_BUILDER, Default::default());
        let proof_count = workload.list_proving_times(Slot(slot), FIRST_BUILDER, plan.proving_cost).len();
        (plan.proving_cost / MILLISECOND, plan.payload_bytes, proof_count)
    };
    assert_eq!([1, 2, 6, 10].map(get_block), [(100, 10, 1), (300, 20, 0), (7, 20, 1), (300, 20, 0)]);
    assert_refused(WORKLOAD, "proving_ms,payload_bytes\nfailed,1\n", "`failed` in every row");
    for footer in ["13000,100", "4333.3,25"] {
        assert_refused(WORKLOAD, format!("{contents}{footer}\n"), "line 6: the row has the sums or means");
    }
}

#[test]
fn value_that_can_only_be_missing_is_refused_with_its_line_and_the_remedy() {
    for cell in ["0", "0.0", "-1", "", "NA", "NaN", "null", "inf", "timeout", "9999", "99999.9", "65535", "2147483647"]
    {
        let contents = format!("block,proving_ms,payload_bytes\n1,1200,10\n2,{cell},20\n3,3100,35\n");
        assert_refused(WORKLOAD, &contents, "line 3: proving_ms: ");
        assert_refused(WORKLOAD, &contents, "write `failed` if the block got no proof");
    }
    assert_refused(WORKLOAD, "proving_ms,payload_bytes\n5,10\n6,999999\n", "line 3: payload_bytes: 999999 stands for");
    for cell in ["0", "-1", "999", "9999.0", "timeout"] {
        let contents = format!(",a,b,c\na,1,20,30\nb,20,2,{cell}\nc,30,40,3\n");
        assert_refused(LATENCY, &contents, "line 3: ");
        assert_refused(LATENCY, &contents, "leave a failed measurement blank");
    }
    load_with_file(WORKLOAD, "proving_ms,payload_bytes\n9999,0\n8200,5\n", &[]).unwrap();
    parse_scenario("workload.table = { source = 'stored.csv', csv = \"proving_ms,payload_bytes\\n0,5\" }");
}

#[test]
fn columns_of_a_matrix_match_by_name_in_any_order() {
    let names = ["eu-1", "us-1", "us-2"];
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    let expected = ["eu-1=1", "us-1=1", "us-2=1", "0us,20ms,30ms", "20ms,0us,40ms", "30ms,40ms,0us"];
    for (row_order, column_order) in orders.into_iter().flat_map(|rows| orders.map(|columns| (rows, columns))) {
        for (is_triangle, name_index, has_ids) in
            [(false, 0, false), (true, 0, false), (false, 0, true), (false, 1, false), (false, 3, false)]
        {
            // A triangle has no row for the first region, and no column for the last.
            let columns = column_order.into_iter().filter(|&column| !is_triangle || column < 2);
            let format_row = |id: &str, name: &str, mut cells: Vec<String>| {
                cells.insert(name_index, name.into());
                format!("{}{}\n", if has_ids { id } else { "" }, cells.join(","))
            };
            // R replaces the hyphens of a header.
            let header = columns.clone().map(|column| names[column].replace('-', if has_ids { "." } else { "-" }));
            let mut contents = format_row("id,", "region", header.collect());
            for row in row_order.into_iter().filter(|&row| !is_triangle || row > 0) {
                let has_time = |column| column < row || (column > row && !is_triangle);
                let cells =
                    columns.clone().map(|it| if has_time(it) { format!("{}0", 1 + row + it) } else { String::new() });
                contents += &format_row(&format!("{row},"), names[row], cells.collect());
            }
            let scenario = load_with_file(LATENCY, &contents, &[]).unwrap_or_else(|error| panic!("{contents}{error}"));
            let mirrored = parse_scenario(&scenario.to_toml());
            let expected_scenario =
                load_with_file(LATENCY, ",eu-1,us-1,us-2\neu-1,,20,30\nus-1,20,,40\nus-2,30,40,\n", &[]).unwrap();
            assert_eq!(describe_network(&expected_scenario), expected);
            assert_eq!(create_config(&mirrored), create_config(&expected_scenario), "{contents}");
            let times = |scenario: &Scenario| {
                [1, 2, 3, 4, 5].map(|node| scenario.get_topology().get_latency(NodeId(0), NodeId(node)))
            };
            assert_eq!(times(&mirrored), times(&expected_scenario), "{contents}");
        }
    }
    assert_refused(LATENCY, "1,20,30,a\n20,2,40,b\n30,40,3,c\n", "expected the columns");
}

#[test]
fn overrides_replace_rows_and_prover_killers_use_their_median() {
    let text = "payload.overrides = [{ slots = 1, size = '5B' }]\n\
                faults = [{ kind = 'prover-killer', slots = 2, cost_factor = 2, spread = 0 }]";
    let blocks = list_blocks(&load_with_file(&format!("{WORKLOAD}{text}"), BLOCKS, &[]).unwrap(), 2);
    assert_eq!(blocks, [(660_050_000, 5, 45_000_000), (1_320_100_000, 64_000, 1_250_000)]);
    let error = load_with_file(WORKLOAD, BLOCKS, &["prover.cost=1ms"]).map(|_| ()).unwrap_err().to_string();
    assert!(error.starts_with("--set prover.cost=1ms: ") && error.contains("has no effect"), "{error}");
}

#[test]
fn resolved_scenario_holds_the_rows_and_its_validator_part_does_not() {
    let rows: String = (1..=50_000).map(|index| format!("{index}0,{index}\n")).collect();
    let text = load_with_file(WORKLOAD, format!("proving_ms,payload_bytes\n{rows}"), &[]).unwrap().to_toml();
    let blocks = list_blocks(&parse_scenario(&text), 50_000);
    assert!((1..).zip(blocks).all(|(index, (cost, size, _))| (cost, size) == (i64::from(index) * MILLISECOND, index)));
    let text_without_rows = parse_scenario("workload.order = 'sequence'").to_toml();
    assert_eq!(remove_workload_tables(&text), remove_workload_tables(&text_without_rows));
    let replaced = load_with_file(&text, BLOCKS, &["workload.file=data.csv"]).unwrap();
    assert_eq!(list_blocks(&replaced, 3), EXPECTED_BLOCKS);
}

#[test]
fn spreadsheet_forms_give_the_same_blocks() {
    let utf16 = format!("\u{feff}{}", BLOCKS.replace(',', "\t")).encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        format!("\u{feff}Blocks, July\n\n{BLOCKS},,\n# end\nTotal,1,2\n").replace('\n', "\r\n"),
        BLOCKS.replace('\n', "\r"),
        "sep=;\n#;Block Value (gwei);Proving (ms);PAYLOAD_BYTES;note\n1;45.000.000;6.600,5;1.200.000;\"a;\nb\"\n\
         2;1 250 000;810;64.000;\n3;9,0E+03;7.100;950"
            .into(),
        "proving_ms, payload_bytes, block_value,\n\"6,600.5\",\"1,200,000\",4.5e7,\n 810 ,\"64,000\",1250000.0,\n\
         proving_ms, payload_bytes, block_value,\n7100, \"950\", 9000,"
            .into(),
    ];
    for contents in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        assert_eq!(list_blocks(&load_with_file(WORKLOAD, contents, &[]).unwrap(), 6), EXPECTED_BLOCKS.repeat(2));
    }
}

#[test]
fn unambiguous_labels_and_comments_lose_no_block() {
    for contents in [
        ",block,proving_ms,payload_bytes\n,1,5,10\n,#2,5,15\n,3,5,20\n,Total,10,30",
        "block,proving_ms,payload_bytes\n1 Total,5,10\n2 Total,5,20\nGrand Total,10,30",
        "block,proving_ms,payload_bytes\n1 Average,5,10\n2 Average,5,20\nGrand Average,5,15",
        "block,proving_ms,payload_bytes\n1 Max,5,10\n2 Max,5,20\nGrand Max,5,20",
        "chunk,block,proving_ms,payload_bytes\n,1 Total,5,10\n,2 Total,5,20",
        "proving_ms,payload_bytes,statistic\n5,10,mean\n5,20,mean",
        "proving_ms,payload_bytes\n5,10\n\"# measured again\non GPU 1, twice\",\n5,20",
        "proving_ms,payload_bytes\n5,10\n5,20\n# é,\" a \"\"slow\"\"\nGPU, twice\n\"",
    ] {
        let blocks = list_blocks(&load_with_file(WORKLOAD, contents, &[]).unwrap(), 4);
        assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.1)), [10, 20, 10, 20], "{contents}");
    }
}

#[test]
fn row_that_may_be_an_aggregate_is_refused() {
    for (labels, expected) in [
        (["1", "2", "Total"], "line 4: `Total` may label an aggregate"),
        (["Total", "2", "Total"], "line 4: `Total`"),
        (["p99", "mean", "median"], "line 4: `median`"),
        (["a", "a Total", "b"], "line 3: `a Total`"),
        (["a Total", "b Total", "Grand Total"], "line 4: `Grand Total`"),
    ] {
        let rows = labels.map(|label| format!("5,10,{label}\n")).concat();
        assert_refused(WORKLOAD, format!("proving_ms,payload_bytes,case\n{rows}"), expected);
    }
}

#[test]
fn comment_with_an_unclosed_quote_is_refused() {
    for rows in ["\"# slow\n3,4\n", "\"# slow\n3,4\n\"# fast\n5,6", "\"# slow\n3,\"4\"\n5,6", "Total,\"2\n3,4"] {
        assert_refused(WORKLOAD, format!("proving_ms,payload_bytes\n1,2\n{rows}"), "line 3: a quoted cell");
    }
}

#[test]
fn rows_between_two_stray_quotes_are_refused() {
    for rows in [
        "\"# slow\n3,4\n# 12\"",
        "# a,\"b\n3,4,c\n# d,\"",
        "3,4,\"a\n5,6\n# b\"",
        "Total,2,\"a\n3,4,b\"",
        "\"# slow\n\n3 ms,4\"",
    ] {
        assert_refused(WORKLOAD, format!("proving_ms,payload_bytes,note\n1,2\n{rows}\n7,8"), "line 3: a quoted cell");
    }
    for contents in [
        "# run,\"a\nproving_ms,payload_bytes\n1,2\n# run,\"b\nproving_ms,payload_bytes\n3,4",
        "proving_ms,payload_bytes,\"note\n1,2,a\"\n3,4,b",
    ] {
        assert_refused(WORKLOAD, contents, "line 1: a quoted cell");
    }
    assert_refused(LATENCY, "source,destination,round_trip_ms\na,b,9\n\"# c\na,b,7\n# d\"", "line 3: a quoted cell");
}

#[test]
fn average_in_a_rating_column_is_data() {
    for contents in [
        "proving_ms,payload_bytes,load\n5,10,low\n5,20,average\n5,30,high",
        "block,proving_ms,payload_bytes,load\n1,5,10,Average\n2,5,20,High\n3,5,30,Average",
    ] {
        let blocks = list_blocks(&load_with_file(WORKLOAD, contents, &[]).unwrap(), 3);
        assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.1)), [10, 20, 30], "{contents}");
    }
    for contents in [
        "proving_ms,payload_bytes,load\n5,10,low\n5,30,high\n5,20,average",
        "proving_ms,payload_bytes,load\n5,10,low\n5,10,Average\n5,30,high",
        "block,proving_ms,payload_bytes,load\n1,5,10,low\n,5,10,average\n2,5,30,high",
    ] {
        assert_refused(WORKLOAD, contents, "may label an aggregate");
    }
}

#[test]
fn margins_of_a_pivot_table_are_no_region() {
    let pivot_table = ",a,b,All\na,3,90,46\nb,90,4,47\nAll,46,47,47";
    assert_refused(LATENCY, pivot_table, "line 4: `All` may label an aggregate");
    assert_refused(LATENCY, "source,destination,round_trip_ms\na,b,9\na,All,9\nb,All,9", "line 4: `All`");
    let text = format!("{LATENCY}network.regions = [{{ name = 'a', share = 1 }}, {{ name = 'b', share = 1 }}]");
    let load_network = |contents| describe_network(&load_with_file(&text, contents, &[]).unwrap());
    assert_eq!(load_network(pivot_table), load_network(",a,b\na,3,90\nb,90,4"));
}

#[test]
fn invalid_workload_file_is_refused_with_its_line() {
    for (rows, expected) in [
        ("", "line 1: no data row"),
        ("1,2\r\n\r\n,3", "line 4: proving_ms: the cell is empty"),
        ("NaN,2", "line 2: proving_ms: `NaN` is not a number"),
        ("-1,2", "line 2: proving_ms: -1 is out of range"),
        ("1,2.5", "line 2: payload_bytes: found 2.5; expected a whole number"),
        ("1,2000001", "payload.max_size, which is 2MB"),
        ("1,64,000", "line 2: the row has 3 cells"),
        ("\"6,600\",2", "line 2: `6,600` may be 6600 or 6.6"),
        ("1.5,2\n\"2,5\",2", "line 3: proving_ms: `2,5` is not a number"),
    ] {
        assert_refused(WORKLOAD, format!("proving_ms,payload_bytes\n{rows}"), expected);
    }
    for (contents, expected) in [
        ("", "no header row"),
        ("PK\u{3}\u{4}\0\0", "not CSV text"),
        ("proving_s,payload_bytes\n1,2", "the column `proving_ms` is missing; the header has: proving_s"),
        ("proving_ms,Proving ms,payload_bytes\n1,2,3", "more than one column `proving_ms`"),
        ("proving_ms;payload_bytes\n6.600;2", "`6.600` may be 6.6 or 6600"),
        ("proving_ms,payload_bytes,note\n1,2,\"a\n3,4,b\n", "line 2: a quoted cell contains the following rows"),
        ("proving_ms,payload_bytes,block_value\n1,2,0.045", "appears to be in ETH"),
        ("proving_ms,payload_bytes,block_value\n1,2,45000000000000000", "expected 0 to 10000000000000 gwei"),
    ] {
        assert_refused(WORKLOAD, contents, expected);
    }
    assert_refused("workload.file = 'absent.csv'", "", "absent.csv: No such file");
}

#[test]
fn matrix_and_pairs_give_the_same_network() {
    for contents in [
        "source,Oslo,Lima\nOslo,2,200.5\nLima,210,0\n",
        ",Oslo,Lima,Remarks\nOslo,2ms,200.5 ms,checked\nＬｉｍａ,210 ms,,",
        "Pings\n;Lima;Oslo\nOslo;200,5;2\nlima;-;210\n",
        "Destination,Source,Round trip (ms)\nOslo,Lima,210\nLima,Oslo,900\nLima,Oslo,200.5\nLima,OSLO,190\n\
         Oslo,Oslo,2\nLima,Oslo,N/A",
    ] {
        let scenario = load_with_file(LATENCY, contents, &[]).unwrap();
        assert_eq!(describe_network(&scenario), ["Lima=1", "Oslo=1", "0us,210ms", "200.5ms,2ms"], "{contents}");
        assert_eq!(create_config(&parse_scenario(&scenario.to_toml())), create_config(&scenario));
    }
}

#[test]
fn listed_regions_select_from_the_file_and_latencies_are_scaled() {
    let text = "network.profile = 'lan'\nnetwork.pair_spread = 0\n\
                network.regions = [{ name = 'c', share = '30%' }, { name = 'a', share = '70%' }]\n\
                network.overrides = [{ validators = 0, region = 'a' }, { validators = 1, region = 'c' }]";
    let scenario = load_with_file(&format!("{LATENCY}{text}"), ",A,B,C\nA,1,,99\nB,,1,\nC,,,1", &[]).unwrap();
    // Half of the round trip and two access latencies of 0.25 ms, at a time scale of 10.
    assert_eq!(scenario.get_topology().get_latency(NodeId(1), NodeId(0)), 5 * MILLISECOND);
}

#[test]
fn overrides_and_selections_ignore_the_case_of_a_region() {
    let overrides = "[{ validators = 'region:LIMA', builders = 'region:lima', region = 'oslo' }]";
    let text = format!("{LATENCY}network.overrides = {overrides}");
    let scenario = load_with_file(&text, ",Oslo,Lima\nOslo,2,200\nLima,200,3", &[]).unwrap();
    assert!(create_config(&scenario).placements.iter().all(|placement| placement.region == 1));
}

#[test]
fn file_with_the_regions_of_the_profile_keeps_their_shares() {
    let names = ["na-east", "na-west", "europe", "east-asia", "australia", "southeast-asia", "south-america"];
    let rows: String = names.iter().map(|name| format!("{name}{}\n", ",50".repeat(7))).collect();
    let scenario = load_with_file(LATENCY, format!(",{}\n{rows}", names.join(",")), &[]).unwrap();
    assert_eq!(create_config(&scenario).placements, create_config(&parse_scenario("")).placements);
}

#[test]
fn invalid_latency_file_is_refused() {
    let many_regions: String = (0..257).map(|index| format!("r{index},r{index},1\n")).collect();
    for (rows, expected) in [
        ("a,b,5\nb,c,5", "the time between `a` and `c` is missing in both directions"),
        ("a,b,5\nb,c,5\na,c,0", "the time from `a` to `c` is zero"),
        ("a,b,fast", "line 2: round_trip_ms: `fast` is not a number"),
        ("a,,5", "line 2: column 2 has no region name"),
        (&many_regions, "257 regions exceed the limit of 256"),
    ] {
        assert_refused(LATENCY, format!("source,destination,round_trip_ms\n{rows}"), expected);
    }
    assert_refused(LATENCY, "source,destination,rtt\na,b,5", "the column `round_trip_ms` is missing");
    assert_refused(LATENCY, "0,5\n5,0", "a matrix with the same region names");
    assert_refused(LATENCY, b",S\xe3o Paulo\nS\xe3o Paulo,1", "is not UTF-8");
    assert_refused(
        &format!("{LATENCY}network.regions = [{{ name = 'olso', share = 1 }}]"),
        ",oslo\noslo,1",
        "mean `oslo`",
    );
    assert_refused(&format!("{LATENCY}network.round_trip_times = []"), ",a\na,1", "not both");
}

#[test]
fn commented_rows_are_skipped_and_numbered_rows_are_not() {
    let rows = ["1,6600.5,1200000,45000000", "2,810,64000,1250000", "3,7100,950,9000"];
    let header = "block,proving_ms,payload_bytes,block_value";
    for contents in [
        format!("{header}\n{}\n", rows.join("\n# 9,99000,2000000,1\n#9,1,1,1\n# a, b, c, d, and e\n")),
        format!("# columns: {header}\n{header}\n{}\n", rows.join("\n")),
        format!("# {header}\n{}\n#4,1,1,1", rows.join("\n")),
        format!("{header}\n#{}\n# checked, twice", rows.join("\n#")),
    ] {
        assert_eq!(list_blocks(&load_with_file(WORKLOAD, contents, &[]).unwrap(), 6), EXPECTED_BLOCKS.repeat(2));
    }
    assert_refused(WORKLOAD, format!("{BLOCKS}#N/A,1,1"), "line 5: proving_ms: `#N/A` is not a number");
}

#[test]
fn comments_aggregates_and_a_triangle_of_zeros_do_not_change_the_network() {
    let load_network = |contents| describe_network(&load_with_file(LATENCY, contents, &[]).unwrap());
    for contents in [
        ",b,c,a\nb,4,93,230\nc,0,6,150\na,0,0,3",
        ",b,c,a,Grand Total\n# measured, twice\nb,4,93,230,327\nc,,6,150,156\na,,,3,3\nGrand Total,4,99,383,486",
        "source,destination,round_trip_ms\nb,b,4\nb,c,93\n#b,c,9\nb,a,230\nb,Average,109\nc,c,6\nc,a,150\na,a,3",
    ] {
        assert_eq!(load_network(contents), load_network(",b,c,a\nb,4,93,230\nc,,6,150\na,,,3"), "{contents}");
    }
}

#[test]
fn failed_ping_and_column_without_a_row_are_refused() {
    assert_refused(LATENCY, "source,destination,round_trip_ms\na,b,200\na,b,0\na,b,204", "line 3: the time is zero");
    assert_refused(LATENCY, ",a,b\na,1,5\nb,5,1\nb,0,1", "line 4: the time is zero");
    assert_refused(LATENCY, ",a,b,samples\na,1,5,100\nb,5,1,100", "no row has the name of the column `samples`");
}

#[test]
fn no_data_row_is_taken_for_a_comment() {
    let header = "block,proving_ms,payload_bytes";
    for (contents, expected) in [
        (format!("# {header}\n1,1,1\n{header}\n2,2,2"), "line 3: payload_bytes"),
        (format!("{BLOCKS}#ERROR!,1,1"), "line 5: proving_ms: `#ERROR!` is not a number"),
        (format!("{BLOCKS}####,1,1"), "line 5: proving_ms: `####` is not a number"),
        (format!("{header}\n1,1,1\n# disk,\"3.5\n2,2,2\n\n3,3,3"), "line 3: a quoted cell"),
        (format!("{header}\n#1,1,1\n#2,2,2\n3,3,3"), "line 4: most other rows start with `#`"),
    ] {
        assert_refused(WORKLOAD, contents, expected);
    }
}

#[test]
fn triangle_without_a_diagonal_and_region_named_min_are_read() {
    for contents in [",a,b\nb,20,\nmin,30,40", "source,destination,round_trip_ms\nb,a,20\nmin,a,30\nmin,b,40"] {
        assert_eq!(describe_network(&load_with_file(LATENCY, contents, &[]).unwrap())[..3], ["a=1", "b=1", "min=1"]);
    }
}

#[test]
fn formula_error_in_mixed_case_is_refused_in_a_numeric_column() {
    for cell in ["#Div/0!", "#Name?", "#Error", "#n/a"] {
        assert_refused(WORKLOAD, format!("proving_ms,payload_bytes\n1,1000\n{cell},2000\n3,3000"), "line 3");
    }
}

#[test]
fn commented_labels_are_skipped_and_formatted_row_numbers_and_errors_are_not() {
    let header = "block,proving_ms,payload_bytes";
    for rows in [
        "3fa9,1,1000\n#ab12,9,9000\nc0de,2,2000",
        "1,1,1000\n##2,9,9000\n#outlier:2,9,9000\n#outliers, 3 removed\n3,2,2000",
        "#999,1,1000\n##7,9,9000\n\"#1,000\",2,2000",
        "a,1,1000\n#US,9,9000\n#N/A,2,2000",
        "a,1,1000\n#REF!,2,2000",
        "1,1,1000\n#NV,2,2000",
    ] {
        let blocks = list_blocks(&load_with_file(WORKLOAD, format!("{header}\n{rows}"), &[]).unwrap(), 30);
        let sizes = std::collections::BTreeSet::from_iter(blocks.iter().map(|block| block.1));
        assert_eq!(sizes, [1000, 2000].into(), "{rows}");
    }
    assert_refused(WORKLOAD, format!("{header}\n#1234,1,1\n#3fa9,2,2"), "line 3: every row starts with `#`");
}

#[test]
fn row_and_column_named_avg_are_no_region() {
    let scenario = load_with_file(LATENCY, ",a,b,Avg\na,2,20,11\nb,20,2,11\nAvg,11,11,11", &[]).unwrap();
    assert_eq!(scenario.get_settings().network.regions.as_ref().unwrap().len(), 2);
}

/// Asserts that the blocks of the workload file `contents` have `expected` sizes.
#[track_caller]
fn assert_sizes(contents: &str, expected: &[u32]) {
    let blocks = list_blocks(&load_with_file(WORKLOAD, contents, &[]).unwrap(), 2 * expected.len() as u64);
    assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.1)), expected.repeat(2), "{contents}");
}

#[test]
fn matrix_row_without_a_column_is_refused() {
    for (contents, expected) in [
        (",a,b\na,4,90\nb,90,5\nAverage,47,47\nMax,90,90", "line 5: no column has the name of the row `Max`"),
        (",a,b\na,4,\nb,90,5\nValidators,300,500", "line 4: no column"),
        (",a,b\nb,20,\nc,30,40\np95,30,40", "line 4: no column"),
        (",us-est,b\nus east,4,90\nb,90,5", "line 1: no row has the name of the column `us-est`"),
        (",us-est,b\nus east,4,\nb,90,5", "line 1: no row"),
        (",nodes,a,b\na,300,4,90\nb,500,90,5\nMax,500,90,90", "line 1: no row"),
    ] {
        assert_refused(LATENCY, contents, expected);
    }
}

#[test]
fn every_layout_of_a_triangle_is_read() {
    let load_network = |contents| describe_network(&load_with_file(LATENCY, contents, &[]).unwrap());
    for contents in [
        ",a,b,c\nb,20,,\nc,30,40,\nd,50,60,70",
        ",a,b,c\nb,20,0,0\nc,30,40,0\nd,50,60,70",
        ",a,b,c,d\nb,20\nc,30,40\nd,50,60,70",
        ",a,b,c\nb,20\nd,50,60,70\nc,30,40",
    ] {
        assert_eq!(load_network(contents), load_network(",a,b,c,d\na,-\nb,20\nc,30,40\nd,50,60,70"), "{contents}");
    }
}

#[test]
fn row_with_a_statistic_of_other_rows_is_refused() {
    for (rows, expected) in [
        ("a,5,10\na,6,20\na Max,6,20\nb,7,10\nb Max,7,10\nGrand Max,7,20", "line 4: `a Max` may label an aggregate"),
        ("a,9,90\nb,5,10\nb,6,20\nb Sum,11,30", "line 5: `b Sum`"),
        ("a Min,5,10\na,5,20\na,6,10\nb,1,1", "line 2: `a Min`"),
        ("a,5,10\na,6,21\na Result,5.5,16", "line 4: `a Result`"),
        ("a,5,10\nb,6,20\nMax:,6,20\nc,7,10\nd,8,5\nMax:,8,10", "line 4: `Max:`"),
        ("a,5,10\nb,6,20\nCount,2,2", "line 4: `Count`"),
        ("1,5,10\n2,6,20\n,,\nAverage,5.5,15\nMin,5,10\nMax,6,20\nCount,2,2", "line 6: `Min`"),
        ("1,5,10\n2,6,20\nSumme,11,30", "line 4: `Summe`"),
        ("1,5,10\n2,6,20\np95,5.9,19", "line 4: `p95`"),
        ("a,5,10\nb,6,20\n,11,30", "line 4: a row without a label"),
    ] {
        assert_refused(WORKLOAD, format!("block,proving_ms,payload_bytes\n{rows}"), expected);
    }
    assert_refused(WORKLOAD, "proving_ms,payload_bytes,note\n5,10\n6,20\n6,20,max", "line 4: `max`");
}

#[test]
fn label_that_only_resembles_a_statistic_is_data() {
    for rows in [
        "min,1,10\ntypical,2,20\nmax,3,30",
        "small,1,10\nmedium,2,20\nmax gas,3,30",
        "M3,9,10\nM3,8,20\nM3 Max,5,30",
        "p50,1,10\np90,2,20\np99,3,30",
        "1,5,10\n2,6,20\nsynthetic,90,30",
        "1,5,10\n2,6,20\n,7,30",
        "1 Sum,5,10\n2 Sum,6,20\n3 Sum,7,30\nGrand Sum,18,60\nTotal Result,18,60",
    ] {
        assert_sizes(&format!("block,proving_ms,payload_bytes\n{rows}"), &[10, 20, 30]);
    }
    assert_sizes("cpu,proving_ms,payload_bytes\nM3,5,10\nM2 Max,5,10\nM3,6,20\nM2 Max,7,20", &[10, 10, 20, 20]);
}

#[test]
fn average_among_text_labels_in_the_first_column_is_not_dropped() {
    let header = "load,proving_ms,payload_bytes";
    for rows in [
        "low,5,10\naverage,6,20\nhigh,7,30\nTotal,18,60",
        "low,5,10\nlow,6,20\nhigh,7,30\nAverage,6,20",
        "a,5,10\na,6,20\nAverage,5.5,15\nb,7,30\nAverage,7,30",
        "Mean,6,20\n1,5,10\n2,6,20\n3,7,30",
    ] {
        assert_sizes(&format!("{header}\n{rows}"), &[10, 20, 30]);
    }
    for (rows, expected) in [
        ("low,5,10\nhigh,7,30\naverage,6,20", "line 4: `average` may label an aggregate"),
        ("best,5,10\naverage,6,20\nworst,7,30", "line 3: `average`"),
        ("best,5,10\naverage,6,20\nworst,7,30\nAverage,6,20", "line 5: `Average`"),
        ("best,500,1000\nworst,9000,90000\naverage,1500,20000", "line 4: `average` may label an aggregate"),
        ("best,500,1000\nworst,9000,1000\nmean,1500,1000\nTotal,11000,3000", "line 4: `mean`"),
        ("min,5,10\nmedian,6,20\nmax,7,30", "line 3: `median`"),
    ] {
        assert_refused(WORKLOAD, format!("{header}\n{rows}"), expected);
    }
}

#[test]
fn annotated_row_number_is_not_taken_for_a_comment() {
    let create_file = |label| format!("block,proving_ms,payload_bytes\n#100,5,10\n{label},6,20\n#102,7,30");
    for label in ["#101 (reorg)", "# 101 reorg"] {
        assert_sizes(&create_file(label), &[10, 20, 30]);
    }
    for label in ["#101b (reorg)", "# 101b", "#block 101"] {
        assert_refused(WORKLOAD, create_file(label), "line 3: every row starts with `#`");
    }
    assert_sizes(&create_file("# outlier 101"), &[10, 30]);
}

#[test]
fn quotes_that_merge_rows_or_split_a_cell_are_refused() {
    for (contents, expected) in [
        ("block,prover,proving_ms,payload_bytes\n1,a,5,10\n2,\",6,20\n3,\",7,30", "line 3: a quoted cell contains"),
        ("name,proving_ms,payload_bytes\n\"b,6 ms,20\nc\",7 ms,30", "line 2: a quoted cell contains"),
        ("proving_ms,prover,payload_bytes\n6,\",20\n7,\",30", "line 2: a quoted cell contains"),
        ("proving_ms, payload_bytes, note\n812.5, \"64,020\", ", "line 2: a space precedes the quote"),
        ("name, proving_ms, payload_bytes, note\n \"a,7\", 5, 10", "line 2: a space precedes the quote"),
    ] {
        assert_refused(WORKLOAD, contents, expected);
    }
    assert_refused(LATENCY, "source,destination,round_trip_ms\na,b,9\n\",c,8\n\",d,7", "line 3: a quoted cell");
    assert_sizes("note,proving_ms,payload_bytes\n\"gas 1,000\nagain\",5,10\n3.5\" disk,6,20", &[10, 20]);
    assert_sizes("proving_ms,note,payload_bytes\n5,\"slow, 2 GPUs\nagain\",10\n6, \"a\", 20", &[10, 20]);
}

#[test]
fn table_option_that_the_rows_replace_is_refused() {
    for assignment in ["prover={cost='1ms'}", "payload={size='5B'}"] {
        let error = load_with_file(WORKLOAD, BLOCKS, &[assignment]).map(|_| ()).unwrap_err().to_string();
        assert!(error.starts_with(&format!("--set {assignment}: ")) && error.contains("has no effect"), "{error}");
    }
    load_with_file(WORKLOAD, BLOCKS, &["payload={max_size='3MB'}"]).unwrap();
}

#[test]
fn footer_with_outdated_numbers_is_no_block() {
    let contents = "name,proving_ms,payload_bytes\na,5,10\nb,6,20\nc,7,30\nMax,9,40";
    if let Ok(scenario) = load_with_file(WORKLOAD, contents, &[]) {
        assert!(list_blocks(&scenario, 4).iter().all(|block| block.1 != 40), "the footer is a block");
    }
}

/// Returns a workload file with a block for each of `labels`, followed by `footer`. Its sizes are 10, 70, 20 and 50.
fn create_labelled_file(labels: [&str; 4], footer: &str) -> String {
    let rows =
        labels.iter().zip(["500,10", "900,70", "600,20", "700,50"]).map(|(label, row)| format!("{label},{row}\n"));
    format!("name,proving_ms,payload_bytes\n{}{footer}", String::from_iter(rows))
}

#[test]
fn footer_with_the_name_of_a_statistic_is_refused_whatever_its_numbers() {
    let names = "95th percentile|95%|99.9 %|p95|P99.9|SD|Std. Dev.|STDEV.S|Variance|Q1|1st Qu.|Upper quartile|IQR|\
                 Max|max|Max (ms)|Overall max|Count|Summe|Écart type|Итого|平均";
    for labels in
        [["1", "2", "3", "4"], ["a", "b", "c", "d"], ["M3", "M3 Max", "M3", "M3 Max"], ["0x1f", "ab", "3c", "d"]]
    {
        for name in names.split('|') {
            for next_row in ["", "Target,1,1", "5,1,1"] {
                let contents = create_labelled_file(labels, &format!("{name},333,33\n{next_row}"));
                assert_refused(WORKLOAD, contents, &format!("line 6: `{name}` may label an aggregate"));
            }
        }
    }
    for (contents, expected) in [
        ("proving_ms,payload_bytes,note\n5,10\n6,20,slow\n1,7,SD\n5,12,Q1", "line 4: `SD`"),
        ("block,proving_ms,payload_bytes\nSD,1,7\n1,5,10\n2,6,20", "line 2: `SD`"),
        ("block,proving_ms,payload_bytes\n1,5,10\n2,6,20\n0.95,6,19", "line 4: `0.95`"),
        ("block,proving_ms,payload_bytes\n1,5,10\n2,6,20\n60%,6,16", "line 4: `60%`"),
        ("name,proving_ms,payload_bytes\na,5,10\na,6,20\np95,6,19\nb,7,10\nb,9,20\np95,9,19", "line 4: `p95`"),
        ("name,proving_ms,payload_bytes\na,5,10\na,6,20\na StdDev,1,7\nb,7,10", "line 4: `a StdDev`"),
        ("name,proving_ms,payload_bytes\nsmall,1,10\nmedium,2,20\nmax,3,30", "line 4: `max`"),
    ] {
        assert_refused(WORKLOAD, contents, expected);
    }
}

#[test]
fn footer_with_a_statistic_of_all_rows_is_refused_below_any_labels() {
    for labels in [["a", "b", "c", "d"], ["M3", "M3 Max", "M3", "M3 Max"], ["M1 Max", "M2 Max", "M3 Max", "M4 Max"]] {
        for (footer, expected) in [
            ("Max of both runs,900,70", "line 6: `Max of both runs`"),
            ("Yhteensä,2700,150", "line 6: `Yhteensä`"),
            ("Suurin,900,70\nKeskiarvo,675,38", "line 7: `Keskiarvo`"),
        ] {
            assert_refused(WORKLOAD, create_labelled_file(labels, footer), expected);
        }
    }
    let contents = create_labelled_file(["M3", "M3", "M3 Max", "M3 Max"], "M3 Max Sum,1300,70\nM4,1,1\nM4,2,2");
    assert_refused(WORKLOAD, contents, "line 6: `M3 Max Sum`");
}

#[test]
fn series_and_categories_with_the_name_of_a_statistic_are_data() {
    for labels in [
        ["P3", "P4", "P5", "P6"],
        ["T4", "P40", "P100", "M3 Max"],
        ["Q1", "Q2", "Q3", "Q4"],
        ["Q4", "Q1", "Q2", "Q3"],
        ["0%", "25%", "50%", "95%"],
        ["25%", "50%", "75%", "100%"],
        ["0", "0.25", "0.5", "0.95"],
        ["2", "1", "0.9", "0.5"],
        ["default", "max", "default", "max"],
        ["default", "default", "max", "max"],
        ["M1 Max", "M2 Max", "M3 Max", "M4 Max"],
        ["1", "2", "3 (reorg)", "4b"],
        ["transfers", "swaps", "social media", "high variance"],
    ] {
        let contents = create_labelled_file(labels, "");
        assert_sizes(&contents, &[10, 70, 20, 50]);
        assert_sizes(&String::from_iter(contents.lines().map(|line| format!("7,{line}\n"))), &[10, 70, 20, 50]);
    }
    assert_sizes("name,proving_ms,payload_bytes\na,5,10\nb,5,10\nc,5,10\nd,5,10", &[10; 4]);
}

#[test]
fn region_with_the_name_of_a_statistic_is_refused_unless_regions_are_listed() {
    let text = format!("{LATENCY}network.regions = [{{ name = 'a', share = 1 }}, {{ name = 'b', share = 1 }}]");
    let load_network = |text, contents: &str| describe_network(&load_with_file(text, contents, &[]).unwrap());
    for (name, time) in [("Max", 90), ("Max", 70), ("Min", 4), ("Max RTT", 90), ("SD", 61), ("p95", 86), ("Worst", 90)]
    {
        for contents in [
            format!(",a,b,{name}\na,4,90,{time}\nb,90,4,{time}\n{name},{time},{time},"),
            format!("source,destination,round_trip_ms\na,a,4\na,b,90\na,{name},{time}\nb,a,90\nb,b,4\nb,{name},{time}"),
        ] {
            assert_refused(LATENCY, &contents, &format!("line 4: `{name}` may label an aggregate"));
            assert_eq!(load_network(&text, &contents), load_network(LATENCY, ",a,b\na,4,90\nb,90,4"));
        }
    }
    assert_eq!(load_network(LATENCY, ",P4,P5\nP4,4,90\nP5,90,4")[..2], ["P4=1", "P5=1"]);
}

#[test]
fn footer_with_an_unknown_label_and_outdated_numbers_is_no_block() {
    if let Ok(scenario) = load_with_file(WORKLOAD, create_labelled_file(["a", "b", "c", "d"], "Keskiarvo,650,33"), &[])
    {
        assert!(list_blocks(&scenario, 5).iter().all(|block| block.1 != 33), "the footer is a block");
    }
}

#[test]
fn frequent_category_with_the_name_of_a_statistic_is_data() {
    let create_file = |labels: [&str; 3]| {
        let rows = (0..12).map(|index| format!("{},{},{}\n", labels[index % 3], 5 + index * 7 % 11, 10 + index));
        format!("tier,proving_ms,payload_bytes\n{}", rows.collect::<String>())
    };
    for labels in [["fast", "std", "slow"], ["g6e", "p5", "p4d"], ["baja", "media", "alta"]] {
        assert_sizes(&create_file(labels), &Vec::from_iter(10..22));
    }
    assert_refused(WORKLOAD, create_file(["run", "run", "p95"]), "line 4: `p95`");
}

#[test]
fn last_row_whose_label_has_another_form_is_refused() {
    for labels in
        [["9", "10", "11", "12"], ["b-9", "b-10", "b-11", "b-12"], ["3fa9", "ab12", "c0de", "0042"], ["sp1"; 4]]
    {
        assert_sizes(&create_labelled_file(labels, ""), &[10, 70, 20, 50]);
        assert_refused(WORKLOAD, create_labelled_file(labels, "Suurin,333,33\nPienin,9,9"), "line 6: `Suurin`");
        assert_refused(WORKLOAD, create_labelled_file(labels, ",333,33"), "line 6: a row without a label");
    }
    assert_sizes(&create_labelled_file(["sp1"; 4], "risc0,5,1\nrisc0,6,2"), &[10, 70, 20, 50, 1, 2]);
}

#[test]
fn totals_are_refused_with_a_number_for_a_label_and_without_labels() {
    for footer in ["4,2700,150", "10,2700,150", "2.5,675,38", "5,2700,37\n6,900,70"] {
        assert_refused(WORKLOAD, create_labelled_file(["1", "2", "3", "4"], footer), "line 6: the row has the sums");
    }
    let contents = "proving_ms,payload_bytes\n500,10\n900,70\n600,20\n2000,100\n";
    assert_refused(WORKLOAD, contents, "line 5: the row has the sums");
    let stored_scenario = parse_scenario(&format!(
        "workload.order = 'sequence'\nworkload.table = {{ source = 'a.csv', csv = {contents:?} }}"
    ));
    assert_eq!(list_blocks(&stored_scenario, 4)[3].1, 100);
}

#[test]
fn row_names_without_a_header_cell_are_refused() {
    let expected = "add a header cell for the row names";
    assert_refused(WORKLOAD, "count,proving_ms,payload_bytes,error\n1,180,96,10,\n2,142,51,20,", expected);
    assert_refused(LATENCY, "a,b,c\nb,20,,\nc,30,40,", expected);
    assert_refused(LATENCY, "site,source,destination,round_trip_ms,error\n1,x,7,8,90,", expected);
    assert_sizes("block,proving_ms,payload_bytes\n1,96,10,\n2,51,20,", &[10, 20]);
}

#[test]
fn header_with_another_unit_is_refused() {
    for name in ["Block value (ETH)", "block_value_wei", "block_value ($)"] {
        assert_refused(WORKLOAD, format!("proving_ms,payload_bytes,{name}\n5,10,3100"), "in another unit");
    }
    for corner in ["RTT (s)", "rtt_us", "RTT [µs]", "seconds", "Round trips in seconds\n", "# RTT (ns)\nfrom"] {
        assert_refused(LATENCY, format!("{corner},a,b\na,1,93\nb,94,2"), "line 1: `");
    }
}

#[test]
fn label_in_the_corner_does_not_change_a_matrix() {
    let load_network = |corner: &str| {
        describe_network(&load_with_file(LATENCY, format!("{corner},a,b\na,1,93\nb,94,2"), &[]).unwrap())
    };
    let corners = "RTT (ms)|Round trip (ms)|round_trip_ms|destination|2025|Median|from/to|US|-|#|\
                   round_trip_ms,destination\nsource|Regions (US)\nname|One ping every 10 seconds\nms";
    for corner in corners.split('|') {
        assert_eq!(load_network(corner), load_network(""), "{corner}");
    }
    assert_refused(LATENCY, "from,to,round_trip_ms\na,b,5\nb,a,5", "the column `source` is missing");
    assert_refused(LATENCY, "from,to,rtt\na,b,5\nb,a,5", "`a` is not a number");
}

#[test]
fn description_has_the_columns_and_their_figures() {
    let describe_file =
        |text, contents| load_with_file(text, contents, &[]).unwrap().get_settings().data_files[0].description.clone();
    assert_eq!(
        describe_file(WORKLOAD, "block,Proving (ms),payload_bytes,note\n1,500,10\n2,900.5,70\n3,600,20"),
        "data.csv: 3 rows\n  Proving (ms): median 600 ms, maximum 900.5 ms\n  \
         payload_bytes: median 20 bytes, maximum 70 bytes\n  ignored columns: block, note"
    );
    assert_eq!(
        describe_file(LATENCY, ",a,b,note\na,1,93.5,slow\nb,,2"),
        "data.csv: 2 rows, with 2 regions of which 2 are used: a, b\n  round trip: median 2 ms, maximum 93.5 ms\n  \
         ignored columns: note"
    );
}
