//! Values as scripts, papers and spreadsheets write them give the result of the clean file, or an error with its cause.

use crate::diagnostics::assert_error;
use crate::*;
use slotsim_scenario::units::{Bandwidth, Duration, Size};
use slotsim_types::{MILLISECOND, Nanos, NodeId};

/// Returns a scenario in which validator `i` is in region `i`, and a latency is half of the matrix's entry.
fn format_network(matrix: &str) -> String {
    format!(
        "[network]
         time_scale = 1
         pair_spread = 0
         regions = [{{ name = 'a', share = 1 }}, {{ name = 'b', share = 0 }}, {{ name = 'c', share = 0 }}]
         classes = [{{ name = 'x', share = 1, uplink = '1Gbps', downlink = '1Gbps' }}]
         overrides = [{{ validators = 1, region = 'b' }}, {{ validators = 2, region = 'c' }}]
         round_trip_times = {matrix}"
    )
}

/// Returns the matrix in ms, after the scenario has been written and read again.
fn resolve_matrix(text: &str) -> [[Nanos; 3]; 3] {
    let scenario = parse_scenario(&parse_scenario(text).to_toml());
    let get_time = |from, to| 2 * scenario.get_topology().get_latency(NodeId(from), NodeId(to)) / MILLISECOND;
    [0, 1, 2].map(|from| [0, 1, 2].map(|to| get_time(from, to)))
}

#[test]
fn triangles_are_mirrored() {
    for matrix in [
        "[['2ms', '40ms', '60ms'], ['4ms', '80ms'], ['6ms']]",
        "[['2ms'], ['40ms', '4ms'], ['60ms', '80ms', '6ms']]",
        "[['2ms', '40ms', '60ms'], ['0ms', '4ms', '80ms'], ['0ms', '0ms', '6ms']]",
        "[['2ms', 0, 0], ['40ms', '4ms', 0.0], ['60ms', '80ms', '6ms']]",
        "[['2ms', '40ms', '60ms'], ['', '4ms', '80ms'], ['-', ' ', '6ms']]",
        "[['2ms', '', '60ms'], ['40ms', '4ms', '80ms'], ['60ms', '', '6ms']]",
    ] {
        assert_eq!(resolve_matrix(&format_network(matrix)), [[2, 40, 60], [40, 4, 80], [60, 80, 6]], "{matrix}");
    }
}

#[test]
fn asymmetric_times_and_intended_zeros_are_kept() {
    let matrix = "[['0ms', '40ms', '60ms'], ['42ms', '0ms', '80ms'], ['62ms', '82ms', '0ms']]";
    assert_eq!(resolve_matrix(&format_network(matrix)), [[0, 40, 60], [42, 0, 80], [62, 82, 0]]);
    assert_eq!(resolve_matrix(&format_network("[['0ms', '0ms', '0ms'], ['0ms', '0ms'], ['0ms']]")), [[0; 3]; 3]);
}

#[test]
fn recorded_scenario_of_version_1_keeps_its_zero_triangle() {
    let network = format_network("[['2ms', '40ms', '60ms'], ['0ms', '4ms', '80ms'], ['0ms', '0ms', '6ms']]");
    assert_eq!(resolve_matrix(&format!("format_version = 1\n{network}")), [[2, 40, 60], [0, 4, 80], [0, 0, 6]]);
}

#[test]
fn incomplete_matrices_name_the_missing_entry() {
    for (matrix, expected) in [
        ("[['2ms', '40ms', '60ms'], ['0ms', '4ms', '80ms'], ['60ms', '80ms', '6ms']]", "from `b` to `a` is zero"),
        ("[['2ms', '0ms', '60ms'], ['4ms', '80ms'], ['6ms']]", "from `a` to `b` is zero"),
        ("[['2ms', '40ms', ''], ['4ms', '80ms'], ['6ms']]", "between `a` and `c` is missing"),
        ("[['2ms', '40ms', '60ms'], ['-', '80ms'], ['6ms']]", "within `b` is missing"),
        ("[['40ms', '60ms'], ['80ms']]", "the time within its region"),
        ("[['40ms', '60ms'], ['80ms'], []]", "diagonal included"),
        ("[['2ms', '40ms', '60ms'], ['40ms', '4ms'], ['60ms', '80ms', '6ms']]", "expected 3 in this row of a square"),
        ("[[2, 40, 60], [4, 80], [6]]", "write, for example, \"2ms\""),
    ] {
        assert_error(&format_network(matrix), &[], &["study.toml:7: network.round_trip_times", expected]);
    }
}

#[test]
fn numbers_with_many_digits_or_an_exponent_are_rounded() {
    for (text, expected) in [
        ("5.782000000000001ms", 5_782_000),
        ("5.781999999999999 ms", 5_782_000),
        ("0.30000000000000004s", 300_000_000),
        ("-1.23456789012345678901234567890s", -1_234_567_890),
        ("5.782e-3s", 5_782_000),
        ("1.5E+2MS", 150_000_000),
        (".5s", 500_000_000),
        ("1.6ns", 2),
        ("604799.999999999s", 604_799_999_999_999),
        ("1m 30s", 90_000_000_000),
    ] {
        assert_eq!(text.parse(), Ok(Duration(expected)), "{text}");
    }
    assert_eq!("2e6B".parse(), Ok(Size(2_000_000)));
    assert_eq!("1.9999999999999998 MB".parse(), Ok(Size(2_000_000)));
    assert_eq!("5e+07bit/s".parse(), Ok(Bandwidth(50_000_000)));
    for text in ["nan ms", "inf s", "1,5ms", "--1ms", "1e30s", "ms"] {
        assert!(text.parse::<Duration>().unwrap_err().contains(text), "{text}");
    }
    parse_scenario("builders.win_shares = [0.6666666666666666, 0.16666666666666666, 0.16666666666666666]");
}

fn format_regions(shares: [&str; 2]) -> String {
    format!(
        "network.round_trip_times = [['1ms', '9ms'], ['1ms']]
         network.regions = [{{ name = 'a', share = {} }}, {{ name = 'b', share = {} }}]",
        shares[0], shares[1]
    )
}

#[test]
fn counts_and_bare_percentages_are_proportions() {
    let expected = create_config(&parse_scenario(&format_regions(["'62.5%'", "'37.5%'"]))).placements;
    assert_eq!(expected[..1000].iter().filter(|placement| placement.region == 0).count(), 625);
    for shares in [["5", "3"], ["5_000_000", "3e6"], ["62.5", "37.5"], ["0.625", "'37.5%'"]] {
        let scenario = parse_scenario(&parse_scenario(&format_regions(shares)).to_toml());
        assert_eq!(create_config(&scenario).placements, expected, "{shares:?}");
    }
    let classes = "network.classes = [{ name = 'a', share = 8000, uplink = '1Mbps', downlink = '1Mbps' },
                                      { name = 'b', share = 2000, uplink = '2Mbps', downlink = '2Mbps' }]";
    let placements = create_config(&parse_scenario(classes)).placements;
    assert_eq!(placements.iter().filter(|placement| placement.uplink_bits_per_second == 10_000_000).count(), 800);
}

#[test]
fn ambiguous_shares_are_refused() {
    for shares in [["5599", "'50%'"], ["0.5", "0.3"], ["0.5", "20"], ["0", "0"]] {
        assert_error(&format_regions(shares), &[], &["study.toml:2: network.regions", "node counts"]);
    }
    assert_error(&format_regions(["-5", "3"]), &[], &["`-5`"]);
    assert_error("builders.win_shares = [5599, 2894]", &[], &["`5599` is not a share"]);
}

#[test]
fn pasted_invisible_characters_are_named() {
    assert_error("seed = 1\nslots =\u{a0}6", &[], &["study.toml:2:", "U+00A0"]);
    assert_error("\u{200b}slots = 6", &[], &["study.toml:1:", "U+200B"]);
}

#[test]
fn file_without_a_key_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("study.toml");
    for text in ["", "\u{feff}", " \r\n\t\n", "# slots = 20\n", "[validators]\n# count = 4\n[timing]\n"] {
        std::fs::write(&path, text).unwrap();
        let message = Scenario::load(&path, &Overrides::default(), &VOTING_RULES).unwrap_err().to_string();
        assert!(message.contains("study.toml sets no key"), "{text:?}: {message}");
    }
    std::fs::write(&path, "[trace]").unwrap();
    assert!(Scenario::load(&path, &Overrides::default(), &VOTING_RULES).unwrap().get_trace_filter().is_some());
}
