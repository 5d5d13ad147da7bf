//! Stakes as a scenario gives them, which can have more digits than an `f64` or a TOML integer.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_types::{MAX_TOTAL_STAKE, Stake};
use std::{fmt, str::FromStr};

/// A positive number. Write it as a string if it exceeds 2^63, as stakes in wei do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(untagged, expecting = "expected a number, or a string of digits")]
pub enum StakeEntry {
    Integer(i64),
    Float(f64),
    Digits(String),
}

/// The exact value `mantissa` x 10^`exponent`. The mantissa is positive, and does not end with 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecimalStake {
    mantissa: Stake,
    exponent: i32,
}

impl fmt::Display for StakeEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            StakeEntry::Integer(number) => number.fmt(formatter),
            StakeEntry::Float(number) => number.fmt(formatter),
            StakeEntry::Digits(text) => text.fmt(formatter),
        }
    }
}

impl FromStr for DecimalStake {
    type Err = String;

    /// Accepts a decimal point and an exponent.
    fn from_str(text: &str) -> Result<DecimalStake, String> {
        let number = text.parse::<f64>().ok().filter(|number| number.is_finite());
        match number.ok_or_else(|| format!("`{text}` is not a number"))? {
            ..=0.0 => return Err(format!("{text} is out of range; expected a stake above 0")),
            number if number > MAX_TOTAL_STAKE as f64 => {
                return Err(format!("{text} is out of range; expected at most {MAX_TOTAL_STAKE:e}"));
            }
            _ => {}
        }
        let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (integer, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let digits = format!("{integer}{fraction}");
        let significant_digits = digits.trim_end_matches('0');
        let shift = (digits.len() - significant_digits.len()) as i32 - fraction.len() as i32;
        match (significant_digits.parse(), exponent.parse::<i32>()) {
            (Ok(mantissa), Ok(exponent)) => Ok(DecimalStake { mantissa, exponent: exponent + shift }),
            _ => Err(format!("`{text}` has too many digits; expected at most {}", MAX_TOTAL_STAKE.ilog10())),
        }
    }
}

impl From<DecimalStake> for StakeEntry {
    fn from(stake: DecimalStake) -> StakeEntry {
        let DecimalStake { mantissa, exponent } = stake;
        match stake.scale(0) {
            Some(amount) => {
                amount.try_into().map_or_else(|_| StakeEntry::Digits(amount.to_string()), StakeEntry::Integer)
            }
            None => StakeEntry::Digits(format!("{mantissa}e{exponent}")),
        }
    }
}

impl DecimalStake {
    /// Returns the number of units of 10^`unit_exponent`; `None` if it is a fraction or overflows.
    fn scale(self, unit_exponent: i32) -> Option<Stake> {
        self.mantissa.checked_mul(Stake::checked_pow(10, (self.exponent - unit_exponent).try_into().ok()?)?)
    }
}

/// Returns `stakes` as whole numbers, in units of their smallest decimal. Fails if their total exceeds [`MAX_TOTAL_STAKE`].
pub fn convert_to_integers(stakes: &[DecimalStake]) -> Result<Vec<Stake>, String> {
    let unit_exponent = stakes.iter().map(|stake| stake.exponent).fold(0, i32::min);
    let amounts: Option<Vec<Stake>> = stakes.iter().map(|stake| stake.scale(unit_exponent)).collect();
    let is_within_limit =
        |amounts: &Vec<Stake>| amounts.iter().copied().fold(0, Stake::saturating_add) <= MAX_TOTAL_STAKE;
    amounts.filter(is_within_limit).ok_or_else(|| {
        format!(
            "the total stake exceeds {MAX_TOTAL_STAKE:e} units of 1e{unit_exponent}, the limit for exact stakes; \
             give the stakes with fewer digits"
        )
    })
}
