//! Applies `KEY=VALUE` assignments to a TOML tree, and deserializes the tree.

use crate::error::{SettingError, SettingResult, describe_unknown_name};
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;
use toml::{Table, Value};

/// The keys that name a distribution. A table holds one of them, so setting one removes the others.
pub const DISTRIBUTION_KEYS: [&str; 4] = ["uniform", "lognormal", "pareto", "mixture"];

/// Turns `faults[0].slots` into `faults.0.slots`.
pub fn normalize_key(key: &str) -> String {
    key.trim().replace('[', ".").replace(']', "")
}

/// Applies `KEY=VALUE` to `tree`, and returns the key in dotted form.
pub fn apply_assignment(tree: &mut Value, assignment: &str) -> SettingResult<String> {
    let (key, text) = assignment.split_once('=').ok_or_else(|| SettingError::new("", "expected KEY=VALUE"))?;
    let key = normalize_key(key);
    let mut node = tree;
    for segment in key.split('.') {
        let index = segment.parse::<usize>();
        if !node.is_table() && !node.is_array() {
            *node = Table::new().into();
        }
        if index.is_ok() && node.as_table().is_some_and(Table::is_empty) {
            *node = Value::Array(Vec::new());
        }
        node = match node {
            Value::Array(entries) => {
                let length = entries.len();
                let index = index.ok().filter(|index| *index <= length).ok_or_else(|| {
                    let message =
                        format!("`{segment}` is not an index of this list of {length}; {length} adds an entry");
                    SettingError::new(&key, message)
                })?;
                entries.resize(length.max(index + 1), Table::new().into());
                &mut entries[index]
            }
            Value::Table(table) => {
                if DISTRIBUTION_KEYS.contains(&segment) {
                    table.retain(|name, _| name == segment || !DISTRIBUTION_KEYS.contains(&name));
                }
                table.entry(segment).or_insert_with(|| Table::new().into())
            }
            _ => unreachable!("a scalar was replaced by a table above"),
        };
    }
    *node = text.trim().parse().unwrap_or_else(|_| text.trim().into());
    Ok(key)
}

/// Says where else an unknown key is valid.
pub type KeyLocator = fn(&str) -> Option<String>;

/// Deserializes `value`. An error names the key, and suggests a replacement for an unknown key or name.
pub fn deserialize_value<T: DeserializeOwned>(value: Value, describe_key_location: KeyLocator) -> SettingResult<T> {
    serde_path_to_error::deserialize(value).map_err(|error| {
        let segments = error.path().iter().filter_map(|segment| match segment {
            Segment::Seq { index } => Some(index.to_string()),
            Segment::Map { key } | Segment::Enum { variant: key } => Some(key.clone()),
            Segment::Unknown => None,
        });
        let message = error.inner().message();
        // serde words these as "unknown field `a`, expected one of `b`, `c`".
        let quoted_names: Vec<&str> = message.split('`').skip(1).step_by(2).collect();
        let message = match (message.split(" `").next(), quoted_names.split_first()) {
            (Some("unknown field"), Some((name, candidates))) => {
                describe_unknown_name("key", name, candidates) + &describe_key_location(name).unwrap_or_default()
            }
            (Some("unknown variant"), Some((name, candidates))) => describe_unknown_name("name", name, candidates),
            _ => message
                .replace(
                    "map, expected a sequence",
                    "table, expected a list; start each entry with [[double brackets]]",
                )
                .replace("expected u32", "expected a non-negative integer")
                .replace("expected u64", "expected a non-negative integer")
                .replace("expected f64", "expected a number"),
        };
        SettingError::new(segments.collect::<Vec<_>>().join("."), message)
    })
}
