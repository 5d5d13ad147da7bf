//! Resolves `protocol.rule_parameters` against the parameters that the voting rule declares.

use slotsim_spec::voting::{Parameter, Unit};
use slotsim_types::Config;
use slotsim_values::error::{SettingError, SettingResult, check_range, find_name};
use slotsim_values::units::{Duration, Share, SlotTime};
use std::collections::BTreeMap;

/// A value that only another rule declares, in `all_parameters`, is ignored, so that a sweep can compare the rules.
pub(crate) fn resolve_rule_parameters(
    config: &Config,
    parameters: &[Parameter],
    all_parameters: &[&[Parameter]],
    values: &BTreeMap<String, SlotTime>,
) -> SettingResult<BTreeMap<String, i64>> {
    if let Some(parameter) = parameters.iter().find(|parameter| parameter.unit == Unit::Validators)
        && i64::try_from(config.get_total_stake()).is_err()
    {
        let message = "a share of the stake needs a total below 2^63; give the stakes with fewer digits";
        return Err(SettingError::new(format!("protocol.rule_parameters.{}", parameter.name), message));
    }
    let declares = |parameters: &[Parameter], name: &str| parameters.iter().any(|parameter| parameter.name == name);
    let is_foreign =
        |name: &str| !declares(parameters, name) && all_parameters.iter().any(|other| declares(other, name));
    values
        .iter()
        .filter(|(name, _)| !is_foreign(name))
        .map(|(name, &value)| Ok((name.clone(), resolve_value(config, parameters, name, value)?)))
        .collect()
}

fn resolve_value(config: &Config, parameters: &[Parameter], name: &str, value: SlotTime) -> SettingResult<i64> {
    let key = &format!("protocol.rule_parameters.{name}");
    if parameters.is_empty() {
        return Err(SettingError::new(key, format!("the voting rule `{}` has no parameters", config.voting_rule.name)));
    }
    let names: Vec<_> = parameters.iter().map(|parameter| parameter.name).collect();
    let unit = parameters[find_name(key, "parameter", name, &names)?].unit;
    let maximum = unit.get_maximum(config);
    match (unit, value) {
        (Unit::Time, _) => Ok(check_range(key, value.to_duration(maximum), Duration(0)..=Duration(maximum))?.0),
        (Unit::Validators, SlotTime::Share(share)) => {
            Ok(check_range(key, share, Share::ZERO..=Share::ONE)?.multiply(maximum))
        }
        (Unit::Validators, _) => Err(SettingError::new(
            key,
            format!("`{value}` is a time; expected a share of the validators such as \"50%\""),
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARAMETERS: &[Parameter] = &[
        Parameter { name: "deadline", unit: Unit::Time, default_percent: 50 },
        Parameter { name: "threshold", unit: Unit::Validators, default_percent: 50 },
    ];

    fn resolve_text(parameters: &[Parameter], name: &str, text: &str) -> Result<i64, String> {
        resolve_value(&Config::new_uniform(10, 1), parameters, name, text.parse().unwrap())
            .map_err(|error| error.locate_at("test", None).to_string())
    }

    #[test]
    fn resolves_each_value_in_its_unit() {
        assert_eq!(resolve_text(PARAMETERS, "deadline", "25%"), Ok(300_000_000));
        assert_eq!(resolve_text(PARAMETERS, "deadline", "1s"), Ok(1_000_000_000));
        assert_eq!(resolve_text(PARAMETERS, "threshold", "25%"), Ok(2));
    }

    #[test]
    fn ignores_only_the_parameters_of_other_rules() {
        let resolve_name = |name: &str| {
            let values = [(name.into(), SlotTime::from_percent(5))].into();
            resolve_rule_parameters(&Config::new_uniform(10, 1), &[], &[&[], PARAMETERS], &values).ok()
        };
        assert_eq!([resolve_name("deadline"), resolve_name("dedline")], [Some(BTreeMap::new()), None]);
    }

    #[test]
    fn names_the_key_and_the_cause_of_an_error() {
        for (parameters, name, text, expected) in [
            (&[][..], "deadline", "1s", "`view-merge` has no parameters"),
            (PARAMETERS, "dedline", "1s", "`deadline`"),
            (PARAMETERS, "deadline", "2s", "1.2s"),
            (PARAMETERS, "threshold", "101%", "100%"),
            (PARAMETERS, "threshold", "1s", "share of the validators"),
        ] {
            let message = resolve_text(parameters, name, text).unwrap_err();
            assert!(message.contains(&format!("rule_parameters.{name}")) && message.contains(expected), "{message}");
        }
    }
}
