//! Exact stakes, their shards, and `validators.stake_file`.

use crate::data_files::{assert_refused, load_with_file};
use crate::*;
use slotsim_types::{Bitmap, Stake, derive_index};

const STAKE_FILE: &str = "validators.stake_file = 'data.csv'\n";
const WEI_STAKES: [Stake; 4] =
    [9_314_000_000_000_000_000_000_001, 32_000_000_000_000_000_007, 2_048_000_000_000_000_000_000, 1];

fn list_stakes(scenario: &Scenario) -> Vec<Stake> {
    let config = create_config(scenario);
    config.iter_validators().map(|validator| config.get_stake(validator)).collect()
}

fn list_shard_counts(text: &str) -> Vec<u32> {
    create_config(&parse_scenario(text)).stakes.unwrap().list_shard_counts()
}

#[test]
fn stakes_keep_every_digit() {
    for (keys, expected) in [
        ("stakes = [9007199254740993, 9007199254740992]", [9_007_199_254_740_993, 9_007_199_254_740_992, 1]),
        ("stakes = ['32000000000000000001', '1e30']", [32_000_000_000_000_000_001, Stake::pow(10, 30), 1]),
        ("stakes = [32.000000001, 0.5], stake = 2048", [32_000_000_001, 500_000_000, 2_048_000_000_000]),
        ("stakes = [1], stake = 32e18", [1, 32 * Stake::pow(10, 18), 32 * Stake::pow(10, 18)]),
    ] {
        let scenario = parse_scenario(&format!("validators = {{ count = 3, {keys} }}"));
        assert_eq!(list_stakes(&scenario), expected);
        assert_eq!(list_stakes(&parse_scenario(&scenario.to_toml())), expected);
        let config = create_config(&scenario);
        assert_eq!(serde_json::from_str::<Config>(&serde_json::to_string(&config).unwrap()).unwrap(), config);
    }
}

#[test]
fn stakes_that_cannot_stay_exact_are_refused() {
    for (stakes, expected) in [
        ("['4e33', '2e33']", "total stake exceeds 5e33 units of 1e0"),
        ("[1e30, 1e-6]", "total stake exceeds 5e33 units of 1e-6"),
        ("['1e40']", "stakes.0: 1e40 is out of range"),
        ("[1, 0]", "stakes.1: 0 is out of range"),
        ("[-1.5]", "above 0"),
        ("[nan]", "`NaN` is not a number"),
        ("['32 ETH']", "`32 ETH` is not a number"),
        ("['1.0000000000000000000000000000000000000001']", "too many digits"),
    ] {
        let error = try_parse_scenario(&format!("validators.stakes = {stakes}"), &[]).map(|_| ()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn common_factor_of_whole_stakes_changes_no_shard() {
    let expected = list_shard_counts("validators.stakes = [492]");
    assert_eq!(list_shard_counts("validators = { stake = 32e9, stakes = [15744e9] }"), expected);
    assert_eq!(expected[..2], [492, 1]);
}

#[test]
fn third_of_the_stake_with_the_fewest_shards_rebuilds_a_payload() {
    for (seed, validator_count) in (0..20).zip([10, 100, 1000, 12_000].into_iter().cycle()) {
        let shape = [0.5, 1.2, 3.0][derive_index(seed, "shape", &[], 3)];
        let stake = format!("{{ pareto = {{ minimum = 32e9, shape = {shape} }} }}");
        let text = format!("seed = {seed}\nvalidators = {{ count = {validator_count}, stake = {stake} }}");
        let config = create_config(&parse_scenario(&text));
        let mut validators = Vec::from_iter(config.iter_validators());
        validators.sort_by_key(|&it| std::cmp::Reverse(config.get_stake(it) / config.count_owned_shards(it) as Stake));
        let (mut holders, mut holder_stake) = (Bitmap::default(), 0);
        for validator in validators {
            if 3 * holder_stake < config.get_total_stake() {
                holders.insert(validator);
                holder_stake += config.get_stake(validator);
            }
        }
        assert!(config.can_rebuild(&holders), "{text}");
        assert!(config.get_storage_factor() < 3.75, "{text}");
    }
}

/// The stores of a run hold one shard for each unit, so its units must never change.
#[test]
fn stored_run_of_format_version_5_keeps_its_units() {
    let units = list_stakes(&parse_scenario("format_version = 5\nvalidators = { stake = 32, stakes = [15744] }"));
    assert_eq!((units[0], units.iter().filter(|&&count| count == 5).count()), (2706, 700));
}

#[test]
fn stored_run_of_format_version_6_keeps_its_genesis_and_a_new_run_of_its_file_is_exact() {
    let text = "format_version = 6\nvalidators = { count = 4, stakes = [100000, 100000, 32, 32] }";
    let stored_run = parse_scenario(text);
    assert_eq!(list_stakes(&stored_run), [63, 63, 1, 1]);
    assert_eq!(serde_json::to_value(create_config(&stored_run)).unwrap()["stakes"], serde_json::json!([63, 63, 1, 1]));
    let fork = stored_run.fork_at(5, &["prover.cost=1ms".into()], &VOTING_RULES, &Default::default()).unwrap();
    assert_eq!(list_stakes(&fork), [63, 63, 1, 1]);
    let new_run = load_with_file(text, "", &[]).unwrap();
    for scenario in [&new_run, &parse_scenario(&new_run.to_toml())] {
        assert_eq!(list_stakes(scenario), [100_000, 100_000, 32, 32]);
    }
}

#[test]
fn stake_file_gives_the_same_exact_stakes_in_any_form() {
    let [first, second, third, fourth] = WEI_STAKES;
    for contents in [
        format!("stake\n{first}\n{second}\n{third}\n{fourth}\n"),
        format!(
            "Epoch 7\r\n\r\nName;Stake (wei)\r\nA;{first}\r\nB;{second}\r\nC;2,048E+21\r\nD;{fourth}\r\nTotal;9,3E+24\r\n"
        ),
        format!("stake,commission\n\"9,314,000,000,000,000,000,000,001 wei\",5\n{second} wei,0\n{third},1\n1.0,7"),
        "name\tstake_eth\na\t9314000.000000000000000001\nb\t32.000000000000000007\nc\t2048\nd\t1e-18".into(),
    ] {
        let scenario = load_with_file(STAKE_FILE, &contents, &[]).unwrap_or_else(|error| panic!("{error}"));
        assert_eq!(list_stakes(&scenario), WEI_STAKES, "{contents}");
        assert_eq!(list_stakes(&parse_scenario(&scenario.to_toml())), WEI_STAKES, "{contents}");
        assert_eq!(&*scenario.get_settings().data_files[0].bytes, contents.as_bytes());
    }
}

#[test]
fn invalid_stake_file_is_refused_with_its_line() {
    for (contents, expected) in [
        ("balance\n1\n2\n3\n", "no header row has the column `stake`"),
        ("stake_eth,stake_gwei\n1,1000000000\n", "line 1: the header has more than one column `stake`"),
        ("name,stake\na,5\nb,0\nc,7\n", "line 3: stake: 0 is out of range; expected a stake above 0; delete the row"),
        ("name,stake\na,5\nb,\nc,7\n", "line 3: stake: the cell is empty"),
        ("name,stake\na,5 ETH\nb,6 gwei\nc,7\n", "line 3: stake: `6 gwei` is not a number"),
        ("name;stake\na;5\nb;1,234\nc;7\n", "line 3: `1,234` may be 1234 or 1.234"),
        ("stake\n5\n6\n7\n18\n", "line 5: the row has the sum of the rows above it"),
        ("name,stake\na,5\nb,6\nc,7\nMittelwert,6\n", "line 5: `Mittelwert` may label an aggregate"),
        ("name,stake\na,32\n#1 Staking,64\nb,2048\nc,1\n", "line 3: the row has a stake, and starts with `#`"),
        ("name,stake\na,32\nb,2048\nc,1\n#pool,64\n", "line 5: the row has a stake, and starts with `#`"),
        ("name,stake\na,32\nTotal,64\nb,2048\nc,1\n", "line 3: `Total` may label an aggregate"),
        ("name,stake\na,32\nb,2048\nc,1\nSum,7\n", "line 5: `Sum` may label an aggregate"),
    ] {
        assert_refused(STAKE_FILE, contents, expected);
    }
}

#[test]
fn stake_file_sets_the_count_unless_another_is_given_with_it() {
    let load_stakes = |text: &str, assignments| {
        let result = load_with_file(text, "stake\n5\n6\n7\n", assignments);
        result.map(|scenario| list_stakes(&scenario)).map_err(|error| error.to_string())
    };
    assert_eq!(load_stakes(STAKE_FILE, &["validators.count=3"]), Ok(vec![5, 6, 7]));
    assert_eq!(load_stakes(STAKE_FILE, &["validators.count=4", "validators.stake=2"]), Ok(vec![5, 6, 7, 2]));
    let assignments = ["validators.stake_file=data.csv"];
    assert_eq!(load_stakes("validators = { count = 9, stakes = [2] }", &assignments), Ok(vec![5, 6, 7]));
    for (text, assignments, expected) in [
        (STAKE_FILE.into(), &["validators.count=4"][..], "4 differs from the 3 rows"),
        (format!("{STAKE_FILE}validators.count = 1000"), &[], "1000 differs from the 3 rows"),
        (format!("{STAKE_FILE}validators.stakes = [2]"), &[], "not both"),
    ] {
        let error = load_stakes(&text, assignments).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}
