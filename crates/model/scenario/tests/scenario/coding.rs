use crate::{diagnostics::assert_error, *};

#[test]
fn coding_rate_rounds_up_to_whole_shards() {
    for (validator_count, rate, expected) in [
        (1000, "'1/3'", 334),
        (999, "'1/3'", 333),
        (999, "'2 / 3'", 666),
        (1000, "'50%'", 500),
        (7, "0.5", 4),
        (7, "1", 7),
    ] {
        let scenario = parse_scenario(&format!("validators.count = {validator_count}\nprotocol.coding_rate = {rate}"));
        assert_eq!(create_config(&scenario).get_data_shard_count(), expected, "{rate}");
        assert_eq!(create_config(&parse_scenario(&scenario.to_toml())), create_config(&scenario));
    }
}

#[test]
fn impossible_coding_settings_name_the_limit() {
    for (keys, expected) in [
        ("coding_rate = 0", "above 0 and at most 1"),
        ("coding_rate = '4/3'", "above 0 and at most 1"),
        ("coding_rate = '1/0'", "above 0 and at most 1"),
        ("coding_rate = 'half'", "`half` is not a rate"),
        ("coding_rate = '1/500'", "would store 500.0 times each payload"),
        ("custody_count = 0", "expected 1 to 334"),
        ("custody_count = 4294967295", "expected 1 to 334"),
        ("custody_count = 43", "at most 128"),
        ("custody_count = 8\nshard_message_limit = 16", "raise protocol.shard_message_limit to 32"),
    ] {
        assert_error(&format!("[protocol]\n{keys}"), &[], &["study.toml:2:", expected]);
    }
    parse_scenario("[protocol]\ncustody_count = 8\nshard_message_limit = 32");
    parse_scenario("[protocol]\ncustody_count = 42");
}

#[test]
fn real_code_has_the_limits_that_its_error_states() {
    let is_supported = |count: u32, keys: &str| {
        parse_scenario(&format!("validators.count = {count}\n{keys}")).require_real_code().is_ok()
    };
    assert_eq!([49_153, 49_154].map(|count| is_supported(count, "")), [true, false]);
    for rate in ["1/8", "1/3", "1/2", "2/3", "7/8"] {
        assert!(is_supported(32_768, &format!("protocol.coding_rate = '{rate}'")), "{rate}");
    }
    assert_eq!([65_536, 65_537].map(|count| is_supported(count, "protocol.coding_rate = '1/2'")), [true, false]);
    assert!(is_supported(12_000, "validators.stakes = [1e9]"));
}
