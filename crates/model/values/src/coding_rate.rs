//! The value of `protocol.coding_rate`.

use crate::units::{Share, impl_text_value};
use std::{fmt, str::FromStr};

/// The share of a payload's shards that rebuilds it: above 0 and at most 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CodingRate {
    /// Kept exact, because a [`Share`] would round `2/3` up and then require one more shard.
    Fraction {
        numerator: u32,
        denominator: u32,
    },
    Share(Share),
}

impl_text_value!(CodingRate, ["string", "number"], "a fraction such as \"1/3\", or a share such as \"50%\" or 0.5");

impl CodingRate {
    /// Returns the numerator and the denominator.
    pub fn to_ratio(self) -> (u64, u64) {
        match self {
            CodingRate::Fraction { numerator, denominator } => (numerator.into(), denominator.into()),
            CodingRate::Share(share) => (share.0, Share::ONE.0),
        }
    }
}

impl FromStr for CodingRate {
    type Err = String;

    fn from_str(text: &str) -> Result<CodingRate, String> {
        let rate = match text.split_once('/') {
            Some((numerator, denominator)) => (numerator.trim().parse().ok())
                .zip(denominator.trim().parse().ok())
                .map(|(numerator, denominator)| CodingRate::Fraction { numerator, denominator }),
            None => text.parse().ok().map(CodingRate::Share),
        };
        let rate = rate.ok_or_else(|| format!("`{text}` is not a rate; expected a form such as \"1/3\" or \"50%\""))?;
        let (numerator, denominator) = rate.to_ratio();
        if !(1..=denominator).contains(&numerator) {
            return Err(format!("`{text}` is out of range; expected a rate above 0 and at most 1, such as \"1/3\""));
        }
        Ok(rate)
    }
}

impl fmt::Display for CodingRate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            CodingRate::Fraction { numerator, denominator } => write!(formatter, "{numerator}/{denominator}"),
            CodingRate::Share(share) => share.fmt(formatter),
        }
    }
}
