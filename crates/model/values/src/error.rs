//! The errors of an invalid setting and of a scenario, and the checks that produce them.

use std::{fmt::Display, io, ops::RangeInclusive, path::PathBuf};

/// Names at least this similar, by normalized Damerau-Levenshtein distance, are suggested.
const MIN_SUGGESTION_SIMILARITY: f64 = 0.5;

/// An invalid value, before its key has been traced to a line or an option.
#[derive(Debug)]
pub struct SettingError {
    /// A dotted path such as `faults.1.slots`.
    pub key: String,
    pub message: String,
}

pub type SettingResult<T = ()> = Result<T, SettingError>;

impl SettingError {
    pub fn new(key: impl Display, message: impl Display) -> SettingError {
        SettingError { key: key.to_string(), message: message.to_string() }
    }

    /// Attributes the error to `location`, and quotes `source_line`.
    pub fn locate_at(self, location: impl Display, source_line: Option<&str>) -> ScenarioError {
        ScenarioError::Invalid {
            location: location.to_string(),
            message: if self.key.is_empty() { self.message } else { format!("{}: {}", self.key, self.message) },
            source_line: source_line.map(str::to_owned),
        }
    }

    /// Makes the key relative to the table that contains `parent_key`.
    pub fn prefix_key(self, parent_key: impl Display) -> SettingError {
        let key = if self.key.is_empty() { parent_key.to_string() } else { format!("{parent_key}.{}", self.key) };
        SettingError { key, ..self }
    }
}

/// Why a scenario or a fault command was rejected. Every variant is invalid input.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("cannot read scenario file {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("scenario file {} sets no key; for the standard run, name the built-in scenario `standard`", .0.display())]
    Empty(PathBuf),
    #[error("{0}")]
    UnknownScenario(String),
    /// `location` is `FILE:LINE`, a file name or a command-line option.
    #[error("{location}: {message}{}", source_line.as_ref().map(|line| format!("\n    {line}")).unwrap_or_default())]
    Invalid { location: String, message: String, source_line: Option<String> },
}

/// Returns `value` if it is in `range`.
pub fn check_range<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> SettingResult<T> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(SettingError::new(key, format!("{value} is out of range; expected {} to {}", range.start(), range.end())))
}

/// Returns the index of `name` in `names`. `noun` says what the names are, for the error.
pub fn find_name(key: &str, noun: &str, name: &str, names: &[impl AsRef<str>]) -> SettingResult<usize> {
    let names: Vec<&str> = names.iter().map(AsRef::as_ref).collect();
    let index = names.iter().position(|candidate| *candidate == name);
    index.ok_or_else(|| SettingError::new(key, describe_unknown_name(noun, name, &names)))
}

/// Words an error about `name`, with the most similar of `candidates` as a suggestion.
pub fn describe_unknown_name(noun: &str, name: &str, candidates: &[&str]) -> String {
    let lowercase_name = name.to_lowercase();
    let suggestion = candidates
        .iter()
        .map(|candidate| {
            let similarity = strsim::normalized_damerau_levenshtein(&lowercase_name, candidate);
            let is_substring = candidate.contains(&lowercase_name) || lowercase_name.contains(candidate);
            (if is_substring { similarity.max(MIN_SUGGESTION_SIMILARITY) } else { similarity }, candidate)
        })
        .filter(|(similarity, _)| *similarity >= MIN_SUGGESTION_SIMILARITY)
        .max_by(|left, right| left.0.total_cmp(&right.0))
        .map(|(_, candidate)| format!("; did you mean `{candidate}`?"));
    format!("unknown {noun} `{name}`{} (expected one of: {})", suggestion.unwrap_or_default(), candidates.join(", "))
}
