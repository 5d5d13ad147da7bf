//! Quantities that a scenario writes with a unit.

use slotsim_types::{MICROSECOND, MILLISECOND, Nanos, SECOND, Stake};
use std::{fmt, str::FromStr};

pub const BANDWIDTH_RANGE: std::ops::RangeInclusive<Bandwidth> = Bandwidth(10_000)..=Bandwidth(1_000_000_000_000);
/// The valid proving costs.
pub const COST_RANGE: std::ops::RangeInclusive<Duration> = Duration(0)..=Duration(3600 * slotsim_types::SECOND);

/// The slot length in which real-world values, such as latencies and CPU times, apply unscaled.
pub const REAL_WORLD_SLOT: Duration = Duration(12 * SECOND);

/// The longest duration that a scenario may contain: one week.
const MAX_DURATION: Nanos = 7 * 24 * 3600 * SECOND;

/// The largest share, as a multiple of 100%.
const MAX_SHARE: f64 = 1000.0;

const BILLION: u64 = 1_000_000_000;

/// Implements serde and JSON Schema for a type through `FromStr` and `Display`. A TOML number is parsed as its text,
/// so that the type's own error message names the missing unit.
macro_rules! impl_text_value {
    ($name:ident, $json_types:expr, $description:literal) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                match toml::Value::deserialize(deserializer)? {
                    toml::Value::String(text) => text.trim().parse(),
                    number @ (toml::Value::Integer(_) | toml::Value::Float(_)) => number.to_string().parse(),
                    other => Err(format!("invalid value {other}; expected {}", $description)),
                }
                .map_err(serde::de::Error::custom)
            }
        }

        impl schemars::JsonSchema for $name {
            fn schema_name() -> std::borrow::Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
                let json_types = $json_types;
                schemars::json_schema!({ "type": json_types, "description": $description })
            }
        }
    };
}
pub(crate) use impl_text_value;

/// A signed duration, such as `900ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Duration(pub Nanos);

/// A size, such as `2MB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

/// A rate in bits per second, such as `50Mbit/s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bandwidth(pub u64);

/// A non-negative ratio in parts per billion, written `25%` or `0.25`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share(pub u64);

/// A time that follows the slot length, such as `25%` or `3s/12s`, or a fixed duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotTime {
    Share(Share),
    /// `time` in a slot of length `slot`, which is positive, and in proportion in any other slot.
    Ratio {
        time: Duration,
        slot: Duration,
    },
    Duration(Duration),
}

/// The strength of a fault. The fault's kind decides whether it must be a time or a probability.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amount {
    Number(Share),
    Time(SlotTime),
}

/// An entry of a matrix of times. `None` is a blank one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MatrixEntry(pub Option<Duration>);

/// The nodes of one region or class. The other entries of its list decide whether a number is a share or a count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Proportion {
    Percentage(Share),
    Number(f64),
}

/// How much faster than the real world the network and the nodes are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Speedup {
    /// A real-world slot divided by the slot.
    Auto,
    Factor(f64),
}

impl FromStr for Speedup {
    type Err = String;

    fn from_str(text: &str) -> Result<Speedup, String> {
        match text.parse() {
            Ok(factor @ 0.01..=10_000.0) => Ok(Speedup::Factor(factor)),
            _ if text == "auto" => Ok(Speedup::Auto),
            _ => Err(format!("`{text}` is no speedup; expected \"auto\" or a number from 0.01 to 10000")),
        }
    }
}

impl fmt::Display for Speedup {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Speedup::Auto => formatter.write_str("auto"),
            Speedup::Factor(factor) => write!(formatter, "{factor}"),
        }
    }
}

impl_text_value!(Speedup, ["string", "number"], "\"auto\" or a number such as 10");
impl_text_value!(MatrixEntry, "string", "a duration such as \"90ms\", or \"\" for that of the opposite direction");
impl_text_value!(Proportion, ["string", "number"], "a share such as \"25%\" or 0.25, or a node count");
impl_text_value!(Duration, "string", "a duration such as \"900ms\" or \"1.2s\"");
impl_text_value!(Size, "string", "a size such as \"50kB\", \"2MB\" or \"64KiB\"");
impl_text_value!(Bandwidth, "string", "a bandwidth such as \"50Mbit/s\" or \"1Gbit/s\"");
impl_text_value!(Share, ["string", "number"], "a share such as \"25%\" or 0.25");
impl_text_value!(
    SlotTime,
    "string",
    "a share of the slot such as \"25%\" or \"3s/12s\", or a duration such as \"300ms\""
);
impl_text_value!(Amount, ["string", "number"], "a duration such as \"300ms\", or a share such as \"10%\"");

impl Share {
    pub const ZERO: Share = Share(0);
    pub const ONE: Share = Share(BILLION);

    pub const fn from_percent(percent: u64) -> Share {
        Share(percent * (BILLION / 100))
    }

    /// Rounds a non-negative `ratio` to a share.
    pub fn from_f64(ratio: f64) -> Share {
        Share((ratio * BILLION as f64).round() as u64)
    }

    pub fn as_f64(self) -> f64 {
        self.0 as f64 / BILLION as f64
    }

    /// Returns this share of `value`, rounded toward zero.
    pub fn multiply(self, value: i64) -> i64 {
        (i128::from(value) * i128::from(self.0) / i128::from(BILLION)) as i64
    }

    /// Returns this share of `stake`, rounded down. The share is at most 100%.
    pub fn multiply_stake(self, stake: Stake) -> Stake {
        let (numerator, denominator) = (Stake::from(self.0), Stake::from(BILLION));
        stake / denominator * numerator + stake % denominator * numerator / denominator
    }
}

impl SlotTime {
    pub const fn from_percent(percent: u64) -> SlotTime {
        SlotTime::Share(Share::from_percent(percent))
    }

    /// Returns the time that is `time` in a real-world slot.
    pub const fn from_real_world(time: Nanos) -> SlotTime {
        SlotTime::Ratio { time: Duration(time), slot: REAL_WORLD_SLOT }
    }

    /// Resolves a time that hardware decides. Unlike in a deadline, a ratio such as `3s/12s` follows the speedup there.
    pub fn to_physical_duration(self, slot_duration: Nanos, scaled_real_world_slot: Duration) -> Duration {
        self.to_duration(if matches!(self, SlotTime::Ratio { .. }) { scaled_real_world_slot.0 } else { slot_duration })
    }

    pub fn to_duration(self, slot_duration: Nanos) -> Duration {
        match self {
            SlotTime::Share(share) => Duration(share.multiply(slot_duration)),
            SlotTime::Ratio { time, slot } => {
                Duration((i128::from(time.0) * i128::from(slot_duration) / i128::from(slot.0)) as Nanos)
            }
            SlotTime::Duration(duration) => duration,
        }
    }
}

/// Rejects a bare number. `example_unit` completes it in the error message.
fn require_unit(text: &str, example_unit: &str) -> Result<(), String> {
    match text.parse::<f64>() {
        Ok(_) => Err(format!("`{text}` has no unit; write, for example, \"{text}{example_unit}\"")),
        Err(_) => Ok(()),
    }
}

/// Writes `value` in the first of `units` that it reaches, or in the last one.
fn format_with_unit(formatter: &mut fmt::Formatter, value: i128, units: &[(i128, &str)]) -> fmt::Result {
    let (scale, unit) = units.iter().find(|(scale, _)| value.abs() >= *scale).unwrap_or(&units[units.len() - 1]);
    let sign = if value < 0 { "-" } else { "" };
    let decimal = format!("{}.{:02$}", value.abs() / scale, value.abs() % scale, scale.ilog10() as usize);
    write!(formatter, "{sign}{}{unit}", decimal.trim_end_matches('0').trim_end_matches('.'))
}

/// Splits `text` into a finite, non-negative number, which may have an exponent, and the letters that follow it.
fn split_quantity(text: &str) -> Option<(f64, &str)> {
    let (number, unit) = text.split_at(text.trim_end_matches(char::is_alphabetic).len());
    Some((parse_number(number)?, unit))
}

fn parse_number(text: &str) -> Option<f64> {
    text.trim().parse().ok().filter(|number: &f64| number.is_finite() && number.is_sign_positive())
}

/// Returns the nanoseconds of an unsigned duration. One number is rounded, where `humantime` would refuse a fraction of
/// a nanosecond.
fn parse_nanos(text: &str) -> Option<f64> {
    let parse_exactly = |text: &str| humantime::parse_duration(&text.to_lowercase()).ok();
    match split_quantity(text) {
        Some((number, unit)) => Some((number * parse_exactly(&format!("1{unit}"))?.as_nanos() as f64).round()),
        None => Some(parse_exactly(text)?.as_nanos() as f64),
    }
}

/// Parses a number with a decimal or binary prefix. The result is rounded, where `bytesize` would truncate `4.1MB`.
fn parse_prefixed_number(text: &str) -> Option<u64> {
    let (number, unit) = split_quantity(text)?;
    let scale = format!("1{unit}").parse::<bytesize::ByteSize>().ok()?.as_u64();
    Some((number * scale as f64).round() as u64)
}

impl FromStr for Duration {
    type Err = String;

    fn from_str(text: &str) -> Result<Duration, String> {
        require_unit(text, "ms")?;
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let nanos = parse_nanos(text.strip_prefix(['-', '+']).unwrap_or(text))
            .ok_or_else(|| format!("`{text}` is not a duration; expected a form such as \"900ms\" or \"1.2s\""))?;
        if nanos > MAX_DURATION as f64 {
            return Err(format!("`{text}` exceeds the longest supported duration of 7 days"));
        }
        Ok(Duration(sign * nanos as Nanos))
    }
}

impl fmt::Display for Duration {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let units = [(SECOND.into(), "s"), (MILLISECOND.into(), "ms"), (MICROSECOND.into(), "us")];
        format_with_unit(formatter, self.0.into(), &units)
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Size, String> {
        require_unit(text, "B")?;
        let error = || format!("`{text}` is not a size; expected a form such as \"256B\", \"50kB\" or \"1.5MB\"");
        parse_prefixed_number(text).map(Size).ok_or_else(error)
    }
}

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        format_with_unit(formatter, self.0.into(), &[(1_000_000, "MB"), (1_000, "kB"), (1, "B")])
    }
}

impl FromStr for Bandwidth {
    type Err = String;

    fn from_str(text: &str) -> Result<Bandwidth, String> {
        require_unit(text, "Mbit/s")?;
        // The suffix is case-sensitive, because `MBps` means megabytes.
        let number = ["bit/s", "bit", "bps", "b/s"].iter().find_map(|suffix| text.strip_suffix(suffix));
        let error = || format!("`{text}` is not a rate in bits; expected a form such as \"50Mbit/s\" or \"1Gbps\"");
        number.and_then(parse_prefixed_number).map(Bandwidth).ok_or_else(error)
    }
}

impl fmt::Display for Bandwidth {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let units = [(1_000_000_000, "Gbit/s"), (1_000_000, "Mbit/s"), (1_000, "kbit/s"), (1, "bit/s")];
        format_with_unit(formatter, self.0.into(), &units)
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Share, String> {
        let (number, divisor) = text.strip_suffix('%').map_or((text, 1.0), |number| (number.trim(), 100.0));
        match number.parse::<f64>().map(|number| number / divisor) {
            Ok(share) if (0.0..=MAX_SHARE).contains(&share) => Ok(Share::from_f64(share)),
            _ => Err(format!(
                "`{text}` is not a share; expected a percentage such as \"25%\", or a fraction such as 0.25"
            )),
        }
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        format_with_unit(formatter, self.0.into(), &[((BILLION / 100).into(), "%")])
    }
}

impl FromStr for SlotTime {
    type Err = String;

    fn from_str(text: &str) -> Result<SlotTime, String> {
        if text.parse::<f64>().is_ok() {
            return Err(format!(
                "`{text}` has no unit; write a duration (\"{text}ms\") or a share of the slot (\"25%\")"
            ));
        }
        if let Some((time, slot)) = text.split_once('/') {
            let (time, slot): (Duration, Duration) = (time.trim().parse()?, slot.trim().parse()?);
            if slot.0 <= 0 || time.0.abs() as f64 > MAX_SHARE * slot.0 as f64 {
                return Err(format!("`{text}` is out of range; expected at most {MAX_SHARE} times a positive slot"));
            }
            return Ok(SlotTime::Ratio { time, slot });
        }
        if let Some(magnitude) = text.strip_prefix('-').filter(|magnitude| magnitude.ends_with('%')) {
            // A `Share` is not negative, so a clock offset of `-30%` is the ratio `-300ms/1s`.
            let slot = Duration(BILLION as Nanos);
            return Ok(SlotTime::Ratio { time: Duration(-magnitude.parse::<Share>()?.multiply(slot.0)), slot });
        }
        if text.ends_with('%') { text.parse().map(SlotTime::Share) } else { text.parse().map(SlotTime::Duration) }
    }
}

impl fmt::Display for SlotTime {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            SlotTime::Share(share) => share.fmt(formatter),
            SlotTime::Ratio { time, slot } => write!(formatter, "{time}/{slot}"),
            SlotTime::Duration(duration) => duration.fmt(formatter),
        }
    }
}

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Amount, String> {
        text.parse().map(Amount::Time).or_else(|error| text.parse().map(Amount::Number).map_err(|_| error))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Amount::Number(share) => share.as_f64().fmt(formatter),
            Amount::Time(time) => time.fmt(formatter),
        }
    }
}

impl FromStr for MatrixEntry {
    type Err = String;

    fn from_str(text: &str) -> Result<MatrixEntry, String> {
        match text {
            "" | "-" => Ok(MatrixEntry(None)),
            _ if parse_number(text) == Some(0.0) => Ok(MatrixEntry(Some(Duration(0)))),
            _ => text.parse().map(|time| MatrixEntry(Some(time))),
        }
    }
}

impl fmt::Display for MatrixEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.map_or(Ok(()), |time| time.fmt(formatter))
    }
}

impl FromStr for Proportion {
    type Err = String;

    fn from_str(text: &str) -> Result<Proportion, String> {
        parse_number(text)
            .map_or_else(|| text.parse().map(Proportion::Percentage), |number| Ok(Proportion::Number(number)))
    }
}

impl fmt::Display for Proportion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Proportion::Percentage(share) => share.fmt(formatter),
            Proportion::Number(number) => number.fmt(formatter),
        }
    }
}
