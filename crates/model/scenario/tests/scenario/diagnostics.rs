use crate::*;

#[track_caller]
pub fn assert_error(text: &str, assignments: &[&str], expected_parts: &[&str]) {
    let message = try_parse_scenario(text, assignments).map(|_| ()).expect_err(text).to_string();
    for part in expected_parts {
        assert!(message.contains(part), "`{part}` is missing from: {message}");
    }
}

#[test]
fn misspelled_keys_and_names_get_a_suggestion() {
    assert_error(
        "[timing]\r\n\r\nprevote_dedline = '1%'\r\n",
        &[],
        &["study.toml:3:", "did you mean `prevote_deadline`"],
    );
    assert_error("seed = 1\n[validator]\ncount = 4", &[], &["study.toml:2:", "did you mean `validators`"]);
    assert_error("protocol.voting_rule = 'view_merge'", &[], &["study.toml:1:", "did you mean `view-merge`"]);
    assert_error(
        "[[faults]]\nkind = 'crash'\n[[faults]]\nkind = 'withold-proof'",
        &[],
        &[":4:", "mean `withhold-proof`"],
    );
    assert_error("[prover.cost.lognormal]\nmedian = '1s'\nsigm = 1", &[], &[":3:", "mean `sigma`"]);
    assert_error("prover.cost = { lognormall = 1 }", &[], &[":1:", "mean `lognormal`"]);
    assert_error("network.overrides = [{ builders = 0, class = 'Home' }]", &[], &["mean `home`"]);
    let error = Scenario::load("standart", &Overrides::default(), &VOTING_RULES).unwrap_err();
    assert!(error.to_string().contains("did you mean `standard`"), "{error}");
}

#[test]
fn key_in_the_wrong_table_names_its_table() {
    assert_error("voting_rule = 'committee'", &[], &["study.toml:1:", "valid as `protocol.voting_rule`"]);
    assert_error("", &["custody_retention_slots=9"], &["valid as `protocol.custody_retention_slots`"]);
    assert_error("count = 4", &[], &["`validators.count`", "`builders.count`"]);
    assert_error("[timing]\nseed = 2", &[], &["study.toml:2:", "`seed` is valid before the first table"]);
}

#[test]
fn toml_mistakes_name_the_correct_syntax() {
    assert_error("[payload]\nsize = 2 MB", &[], &["study.toml:2: invalid TOML", "need straight quotes"]);
    assert_error("[faults]\nkind = 'crash'", &[], &["study.toml:1: faults", "[[double brackets]]"]);
}

#[test]
fn missing_units_and_ambiguous_values_are_rejected() {
    assert_error("\n[timing]\nslot = 1200", &[], &["study.toml:3: timing.slot", "`1200` has no unit"]);
    assert_error("timing.prevote_deadline = 0.25", &[], &["`0.25` has no unit"]);
    assert_error("payload.size = 2000", &[], &["payload.size", "2000", "unit"]);
    assert_error("payload.size = '2000'", &[], &["`2000` has no unit"]);
    assert_error("payload.size = '1,5MB'", &[], &["`1,5MB` is not a size"]);
    assert_error("\ntiming.slot = 1.2s", &[], &["study.toml:2:", "timing.slot = 1.2s"]);
    assert_error("faults = [{ kind = 'delay', amount = 1 }]", &[], &["`1` has no unit"]);
    assert_error("faults = [{ kind = 'loss', amount = '5ms' }]", &[], &["`5ms` is not a share"]);
    assert_error(
        "network.classes = [{ name = 'a', share = 1, uplink = '5MB/s', downlink = '1Gbps' }]",
        &[],
        &["`5MB/s`"],
    );
    assert_error(
        "payload.size = { uniform = ['1kB', '2kB'], mixture = [] }",
        &[],
        &["payload.size", "one of the keys"],
    );
}

#[test]
fn values_out_of_range_name_line_and_value() {
    assert_error("[timing]\nprevote_deadline = '80%'", &[], &[":2:", "out of order", "80% (960ms)", "75% (900ms)"]);
    assert_error("[timing]\nobservation_deadline = '200ms'", &[], &[":2:", "out of order", "200ms"]);
    assert_error("timing.observation_deadline = '2s'", &[], &["2s must be", "1.2s"]);
    assert_error("[payload]\nsize = { uniform = ['1MB',\n'3MB'] }", &[], &[":3:", "3MB", "max_size is 2MB"]);
    assert_error("builders.win_shares = [0.7, 0.7]", &[], &["140%"]);
    assert_error("validators.count = 0", &[], &["validators.count: 0 is out of range"]);
    assert_error("network.time_scale = nan", &[], &["NaN is out of range"]);
    assert_error("network.round_trip_times = [['1ms']]", &[], &["found 1 entries", "7"]);
    assert_error("format_version = 99", &[], &["version 99 is not supported"]);
}

#[test]
fn invalid_faults_name_line_and_value() {
    for (fault, expected) in [
        ("kind = 'crash'\nvalidators = '990-1000'", "validator 1000 of `990-1000` does not exist"),
        ("kind = 'vanish'\nbuilders = 40", "builder 40"),
        ("kind = 'vanish'\nslots = '90-101'", "slot 101 of `90-101` does not exist"),
        ("kind = 'vanish'\nslots = 0", "slot 0"),
        ("kind = 'vanish'\nslots = '9-7'", "reversed"),
        ("kind = 'vanish'\nprobability = 2", "200%"),
        ("kind = 'vanish'\nfactor = 2", "`vanish` does not take `factor`"),
        ("kind = 'vanish'\nevery = 5", "needs the `slots`"),
        ("kind = 'split-view'\nrecipients = 1001", "selects 1001 validators"),
        ("kind = 'partition'\ngroups = [{ validators = '0-5' }, { validators = '5-9' }]", "validator 5"),
        ("kind = 'delay'\namount = '-1ms'", "-1ms is negative"),
    ] {
        assert_error(&format!("slots = 100\n[[faults]]\n{fault}"), &[], &["study.toml:4: faults.0.", expected]);
    }
    assert_error("\n[[faults]]\nkind = 'crash'", &[], &["study.toml:2: faults.0: no node is selected"]);
    assert_error("\n[[faults]]\nslots = 1", &[], &["study.toml:2:", "`kind`"]);
}

#[test]
fn errors_in_overrides_name_the_option() {
    assert_error("", &["timing.slto=1s"], &["--set timing.slto=1s", "did you mean `slot`"]);
    assert_error("slots = 5", &["slots=0"], &["--set slots=0", "out of range"]);
    assert_error("", &["slots"], &["--set slots: expected KEY=VALUE"]);
    assert_error("", &["faults.3.slots=1"], &["`3` is not an index"]);
    assert_error(
        "\nfaults = [{ kind = 'crash', validators = 99 }]",
        &["validators.count=10"],
        &["study.toml:2:", "0 to 9"],
    );
}
