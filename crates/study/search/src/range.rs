//! The syntax `KEY=LOW..HIGH:STEP`, and the values of such a range.

use anyhow::{Context, Result, bail, ensure};
use slotsim_sweep::{Axis, AxisType, Dimension};
use std::str::FromStr;

/// The default step is the largest round number that divides a range into at least this many steps.
const MIN_DEFAULT_STEP_COUNT: f64 = 40.0;
const MAX_STEP_COUNT: f64 = 100_000.0;

/// A key that a search varies.
#[derive(Clone, Debug)]
pub enum Variable {
    Range(ValueRange),
    /// The values are listed, as in a sweep.
    List(Dimension),
}

#[derive(Clone, Debug)]
pub struct ValueRange {
    pub(crate) key: String,
    /// LOW, HIGH and, if it is given, STEP.
    texts: Vec<String>,
}

impl Variable {
    /// Returns the assignments of each listed value, or of both ends of a range.
    pub(crate) fn list_given_assignments(&self) -> Vec<Vec<String>> {
        match self {
            Variable::List(dimension) => dimension.values.iter().map(|value| value.assignments.clone()).collect(),
            Variable::Range(range) => {
                range.texts[..2].iter().map(|text| vec![format!("{}={text}", range.key)]).collect()
            }
        }
    }
}

impl FromStr for Variable {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Variable> {
        let (key, values) = text.split_once('=').context("expected KEY=LOW..HIGH or KEY=A,B,...")?;
        let Some((low, remainder)) = values.split_once("..").filter(|_| !values.contains(',')) else {
            return text.parse().map(Variable::List);
        };
        // A colon that follows no number belongs to a selector, as in `random:40%`.
        let parts = remainder.rsplit_once(':').filter(|(high, _)| split_number(high).is_some());
        let texts = parts.map_or(vec![low, remainder], |(high, step)| vec![low, high, step]);
        let texts = texts.into_iter().map(|text| text.trim().into()).collect();
        Ok(Variable::Range(ValueRange { key: key.trim().into(), texts }))
    }
}

impl ValueRange {
    /// Returns the values in ascending order, as text for `--set`. `slot_ms` and `speedup` convert times in mixed
    /// units. `is_valid` tells whether the key accepts a value, and so whether it accepts fractions.
    pub(crate) fn list_labels(
        &self,
        slot_ms: f64,
        speedup: f64,
        is_valid: impl Fn(&str) -> bool,
    ) -> Result<Vec<String>> {
        let (prefix, numbers, suffix) = self.parse_numbers(slot_ms, speedup)?;
        let (low, high) = (numbers[0], numbers[1]);
        ensure!(low < high, "LOW `{}` is not below HIGH `{}`", self.texts[0], self.texts[1]);
        // After a selector such as `random:`, an integer is a count of nodes and a decimal number is a share.
        let is_selector = prefix.contains(':') && suffix.is_empty();
        let is_share = is_selector && self.texts.iter().any(|text| text.contains('.'));
        ensure!(
            !is_share || self.texts.iter().zip([low, high]).all(|(text, end)| end == 0.0 || text.contains('.')),
            "`{}` mix counts of nodes and shares; write only integers, or only percentages",
            self.texts.join("`, `")
        );
        let format_label = |value: f64| {
            // Adding 0 turns -0 into 0.
            let value = (value * 1e9).round() / 1e9 + 0.0;
            if is_share { format!("{prefix}{value:?}") } else { format!("{prefix}{value}{suffix}") }
        };
        let accepts_fraction =
            |value| if is_selector { is_share } else { suffix == "%" || is_valid(&format_label(value)) };
        let step = match (numbers.get(2), round_down((high - low) / MIN_DEFAULT_STEP_COUNT)) {
            (Some(&step), _) => step,
            (None, step) if step < 1.0 && !accepts_fraction(low + step) => 1.0,
            (None, step) => step,
        };
        ensure!(
            step > 0.0 && (high - low) / step <= MAX_STEP_COUNT,
            "STEP {step} must be positive, and divide the range into at most {MAX_STEP_COUNT} steps"
        );
        let step_count = ((high - low) / step - 1e-9).ceil() as usize;
        // The smallest shares above zero may round down to no node.
        let inner_values =
            (1..step_count).map(|index| low + index as f64 * step).skip_while(|&value| !is_valid(&format_label(value)));
        Ok([low].into_iter().chain(inner_values).chain([high]).map(format_label).collect())
    }

    /// Returns `texts` as numbers between a common prefix and suffix.
    fn parse_numbers(&self, slot_ms: f64, speedup: f64) -> Result<(&str, Vec<f64>, String)> {
        let parts = (self.texts.iter())
            .map(|text| split_number(text).with_context(|| format!("`{text}` has no number; expected LOW..HIGH")))
            .collect::<Result<Vec<_>>>()?;
        // Zero needs no unit.
        let nonzero_parts = || parts.iter().zip(&self.texts).filter(|((_, number, _), _)| *number != 0.0);
        let (prefix, _, suffix) = *nonzero_parts().next().map_or(&parts[0], |(part, _)| part);
        if parts[0].0 == parts[1].0 && nonzero_parts().all(|(part, _)| part.2 == suffix) {
            return Ok((prefix, parts.iter().map(|part| part.1).collect(), suffix.into()));
        }
        let axis = Axis { key: self.key.clone(), labels: nonzero_parts().map(|(_, text)| text.clone()).collect() };
        let has_units = nonzero_parts().all(|(part, _)| !part.2.is_empty());
        let axis_type = AxisType::from_axis(&axis);
        let Some(unit) = axis_type.unit.filter(|_| has_units) else {
            bail!("`{}` are not quantities of one kind; give each its unit, as in 25%..75%", self.texts.join("`, `"));
        };
        Ok((
            "",
            self.texts.iter().map(|text| axis_type.parse_label(text, slot_ms, speedup).unwrap_or(0.0)).collect(),
            unit.to_string(),
        ))
    }
}

/// Splits `text` around its first number.
fn split_number(text: &str) -> Option<(&str, f64, &str)> {
    let (prefix, remainder) =
        text.split_at(text.find(|character: char| character.is_ascii_digit() || "-.".contains(character))?);
    let parse_prefix = |length| Some((remainder.get(..length)?.replace('_', "").parse::<f64>().ok()?, length));
    let (number, length) = (1..=remainder.len()).rev().find_map(parse_prefix)?;
    number.is_finite().then_some((prefix, number, remainder[length..].trim()))
}

/// Rounds down to 1, 2 or 5 times a power of ten.
fn round_down(value: f64) -> f64 {
    let power = 10f64.powf(value.log10().floor());
    [5.0, 2.0].into_iter().map(|factor| factor * power).find(|&step| step <= value * (1.0 + 1e-9)).unwrap_or(power)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_range(text: &str) -> String {
        let Ok(Variable::Range(range)) = text.parse() else { panic!("{text} is not a range") };
        let is_valid = |label: &str| range.key != "validators.count" || !label.contains('.');
        match range.list_labels(1200.0, 10.0, is_valid) {
            Ok(labels) => format!("{} {} .. {} ({})", labels[0], labels[1], labels[labels.len() - 1], labels.len()),
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn lists_the_values_of_a_range_or_names_the_cause_of_an_error() {
        for (text, expected) in [
            ("timing.observation_deadline=26%..95%", "26% 27% .. 95% (70)"),
            ("timing.observation_deadline = 4s/12s .. 9s/12s", "4s/12s 4.1s/12s .. 9s/12s (51)"),
            ("prover.cost=25%..1s", "300ms 310ms .. 1000ms (71)"),
            ("faults.0.amount=0..100ms:30ms", "0ms 30ms .. 100ms (5)"),
            ("faults.0.amount=-1s..0", "-1s -0.98s .. 0s (51)"),
            ("payload.size=500kB..2 MB:0.5MB", "500000B 1000000B .. 2000000B (4)"),
            ("faults.0.recipients=random:10%..random:50%", "random:10% random:11% .. random:50% (41)"),
            ("faults.0.validators=random:0..random:15", "random:0 random:1 .. random:15 (16)"),
            ("faults.0.validators=slowest:0.5..slowest:1.0", "slowest:0.5 slowest:0.51 .. slowest:1.0 (51)"),
            ("faults.0.validators=random:0.5..random:1", "mix counts of nodes and shares"),
            ("faults.0.validators=random:0..random:4:0.5", "mix counts of nodes and shares"),
            ("validators.count=4..10", "4 5 .. 10 (7)"),
            ("faults.0.factor=1..2", "1 1.02 .. 2 (51)"),
            ("network.packet_loss=1..20%", "give each its unit"),
            ("prover.cost=2s..1s", "is not below"),
            ("prover.cost=..1s", "has no number"),
            ("prover.cost=1s..2s:0", "must be positive"),
            ("prover.cost=1s..2s:1ns", "at most 100000 steps"),
        ] {
            assert!(describe_range(text).contains(expected), "{text}: {}", describe_range(text));
        }
    }
}
