//! The error of a scenario, with the location of its cause.

use slotsim_values::error::SettingError;
use std::{fmt::Display, io, path::PathBuf};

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

pub(crate) trait LocateError {
    /// Attributes the error to `location`, and quotes `source_line`.
    fn locate_at(self, location: impl Display, source_line: Option<&str>) -> ScenarioError;
}

impl LocateError for SettingError {
    fn locate_at(self, location: impl Display, source_line: Option<&str>) -> ScenarioError {
        ScenarioError::Invalid {
            location: location.to_string(),
            message: if self.key.is_empty() { self.message } else { format!("{}: {}", self.key, self.message) },
            source_line: source_line.map(str::to_owned),
        }
    }
}
